package dev.keelson.connectors.file.read;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.keelson.protocol.connector.FilePosition;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the read and unread files that have one text. Only the scanner's thread calls it. */
final class TextOccurrences {
  record Occurrence(String name, String version) {}

  private final FilePositions positions;

  /** The files of the current listing that have no position, by head checksum and name. */
  private final Table<Integer, String, Occurrence> unreadFiles = HashBasedTable.create();

  TextOccurrences(FilePositions positions) {
    this.positions = positions;
  }

  void clearUnreadFiles() {
    unreadFiles.clear();
  }

  void addUnreadFile(ListedFile file) {

    unreadFiles.put(
        file.head().getChecksum(),
        file.name(),
        new Occurrence(file.name(), FilePositions.getVersion(file.metadata())));
  }

  void removeUnreadFile(ListedFile file) {
    unreadFiles.remove(file.head().getChecksum(), file.name());
  }

  /**
   * Returns a function that lists the files other than {@code file} and an original that have the
   * original's text, or that start with it if it is one line, such as a header record.
   */
  Function<FilePosition, Stream<Occurrence>> indexThirdFiles(ListedFile file) {
    FileHead head = file.head();
    Supplier<Map<Integer, List<FilePosition>>> positionsByChecksum =
        Suppliers.memoize(
            () ->
                positions
                    .listPositions(head.getFirstLineChecksum())
                    .collect(Collectors.groupingBy(FilePosition::getHeadChecksum)));
    return original -> {
      boolean isShort = original.getOffset() < FileHead.MAX_LENGTH;
      Stream<FilePosition> readFiles =
          original.getOffset() <= head.getLength() && head.hasSingleLineBefore(original.getOffset())
              ? positions.listPositions(head.getFirstLineChecksum())
              : positionsByChecksum
                  .get()
                  .getOrDefault(original.getHeadChecksum(), List.of())
                  .stream();
      return Stream.concat(
          readFiles
              .filter(other -> other.getOffset() > 0 && !other.equals(original))
              .filter(
                  other -> isShort || other.getContentChecksum() == original.getContentChecksum())
              .map(other -> new Occurrence(other.getName(), other.getCompletedVersion())),
          unreadFiles.row(original.getHeadChecksum()).values().stream()
              // The head and the length stand for the text of a long unread file.
              .filter(
                  other -> isShort || other.version().startsWith(file.metadata().length() + ":"))
              .filter(
                  other ->
                      !FileNames.isDerivedFrom(other.name(), original.getName())
                          && !FileNames.isDerivedFrom(other.name(), file.name())
                          && !FileNames.isDerivedFrom(file.name(), other.name())));
    };
  }
}
