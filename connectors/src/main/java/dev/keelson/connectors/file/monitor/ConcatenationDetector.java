package dev.keelson.connectors.file.monitor;

import dev.keelson.connectors.file.fingerprint.HeadIndex;
import dev.keelson.connectors.file.fingerprint.ListedFile;
import dev.keelson.connectors.file.fingerprint.RecordHashes;
import java.util.Arrays;
import java.util.Optional;

/** Looks for the head of another file at every record that one scan reads. */
final class ConcatenationDetector {
  private final KnownFiles knownFiles;

  /** By name, the heads of the listing's files that are yet to be read. */
  private final HeadIndex unreadHeads = new HeadIndex();

  ConcatenationDetector(KnownFiles knownFiles) {
    this.knownFiles = knownFiles;
  }

  void addUnreadFile(ListedFile file) {
    unreadHeads.addHead(RecordHashes.readHead(file, 0).getHead(0), file.name());
  }

  /**
   * Checks the {@code records} that follow {@code startOffset} in a file with {@code head}.
   *
   * @throws AmbiguousTextException if another file starts with some of them
   */
  void checkRecords(ListedFile file, long[] head, long startOffset, RecordHashes records) {
    long[] checkedWindow = {};
    for (int index = 0; index < records.getRecordCount(); index++) {
      long hash = records.getHash(index);
      if (!knownFiles.getHeadIndex().mayContainFirstHash(hash)
          && !unreadHeads.mayContainFirstHash(hash)) {
        continue;
      }
      long[] window = records.getHead(index);
      if (Arrays.equals(window, checkedWindow)) {
        continue;
      }
      checkedWindow = window;
      long offset = index == 0 ? startOffset : records.getEndOffset(index - 1);
      // The end of the chunk may have cut the window, so the file confirms a match.
      Optional<String> name =
          findOtherFile(head, window, /* isWindowComplete= */ false)
              .flatMap(
                  _ ->
                      findOtherFile(
                          head,
                          RecordHashes.readHead(file, offset).getHead(0),
                          /* isWindowComplete= */ true));
      if (name.isPresent()) {
        throw new AmbiguousTextException(
            "%s repeats the text of %s after byte %d, as a concatenation does, so that text would count twice. Remove the repeated lines, or the whole file if it has no unread line of its own; if they are new input, set the table option '%s' to 'read' instead. Then resume the job"
                .formatted(file.metadata().uri(), name.get(), offset, RepeatedTextPolicy.OPTION));
      }
    }
  }

  /**
   * Returns the name of a file that starts with {@code window}, and does not start like the file
   * with {@code head}. A part of a known head suffices, since a concatenation may be unfinished.
   */
  private Optional<String> findOtherFile(long[] head, long[] window, boolean isWindowComplete) {
    if (Arrays.equals(window, head)) {
      return Optional.empty();
    }
    return knownFiles
        .getHeadIndex()
        .findCompatibleHeads(window)
        .filter(entry -> !RecordHashes.areCompatible(entry.head(), head))
        .map(entry -> knownFiles.getPosition(entry.key()).getName())
        .findFirst()
        .or(
            () ->
                unreadHeads
                    .findCompatibleHeads(window)
                    .filter(entry -> !RecordHashes.areCompatible(entry.head(), head))
                    .filter(entry -> !isWindowComplete || entry.head().length <= window.length)
                    .map(HeadIndex.Entry::key)
                    .findFirst());
  }
}
