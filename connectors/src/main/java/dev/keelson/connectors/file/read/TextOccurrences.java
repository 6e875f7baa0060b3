package dev.keelson.connectors.file.read;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.ObjectMetadata;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the read and unread files that have one text. Only the scanner's thread calls it. */
final class TextOccurrences {
  record Occurrence(String name, String version) {}

  private static final int MAX_CACHED_CHECKSUM_COUNT = 4096;

  private final MonitoredPath directory;
  private final FilePositions positions;

  /** The files of the current listing that have no position, by head checksum and name. */
  private final Table<Integer, String, ObjectMetadata> unreadFiles = HashBasedTable.create();

  /** Keeps a long file that waits from being read again at every listing. */
  private final Cache<ObjectMetadata, Integer> checksums =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_CHECKSUM_COUNT).build();

  TextOccurrences(MonitoredPath directory, FilePositions positions) {
    this.directory = directory;
    this.positions = positions;
  }

  void clearUnreadFiles() {
    unreadFiles.clear();
  }

  void addUnreadFile(ListedFile file) {

    unreadFiles.put(file.head().getChecksum(), file.name(), file.metadata());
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
          unreadFiles.row(original.getHeadChecksum()).entrySet().stream()
              .filter(
                  other ->
                      !FileNames.isDerivedFrom(other.getKey(), original.getName())
                          && !FileNames.isDerivedFrom(other.getKey(), file.name())
                          && !FileNames.isDerivedFrom(file.name(), other.getKey()))
              .filter(other -> isShort || hasText(other.getValue(), original))
              .map(
                  other ->
                      new Occurrence(other.getKey(), FilePositions.getVersion(other.getValue()))));
    };
  }

  private boolean hasText(ObjectMetadata file, FilePosition original) {
    try {
      return original.getContentChecksum()
          == checksums
              .asMap()
              .computeIfAbsent(
                  file,
                  _ ->
                      ContentChecksums.readPrefix(
                              directory, file, ContentChecksums.Prefix.EMPTY, Long.MAX_VALUE)
                          .checksum());
    } catch (KeelsonException e) {
      // A changed or unfinished file is no evidence, and its own read reports the cause.
      if (e.getErrorCode() != ErrorCode.INPUT_CHANGED
          && e.getErrorCode() != ErrorCode.MALFORMED_INPUT) {
        throw e;
      }
      return false;
    }
  }
}
