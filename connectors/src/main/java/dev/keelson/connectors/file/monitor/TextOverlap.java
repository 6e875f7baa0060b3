package dev.keelson.connectors.file.monitor;

import dev.keelson.connectors.file.fingerprint.ListedFile;
import dev.keelson.connectors.file.fingerprint.RecordHashes;
import dev.keelson.connectors.file.fingerprint.TextPrefix;
import dev.keelson.formats.text.TextInput;
import dev.keelson.protocol.connector.FilePosition;
import java.util.Arrays;

/**
 * How much of a file is text that has been read from an original with a compatible head.
 *
 * @param endOffset the file's text before this offset is known to be the original's
 */
record TextOverlap(Kind kind, long endOffset) {
  enum Kind {
    /** The file starts with all text that was read from the original. */
    EXTENDS_ORIGINAL,
    /** The original's text starts with all complete records of the file. */
    PART_OF_ORIGINAL,
    /** The texts differ in the line at {@code endOffset}. */
    DIVERGES,
    /** The file is shorter or differs somewhere, and the original's text no longer exists. */
    UNKNOWN
  }

  static TextOverlap compareTexts(
      MonitoredPath directory, ListedFile file, RecordHashes head, FilePosition original) {
    int originalRecordCount = original.getHeadRecordHashesCount();
    if (head.getRecordCount() < originalRecordCount) {
      return new TextOverlap(Kind.PART_OF_ORIGINAL, head.getEndOffset(head.getRecordCount() - 1));
    }
    if (originalRecordCount < RecordHashes.HEAD_RECORD_COUNT) {
      return new TextOverlap(Kind.EXTENDS_ORIGINAL, head.getEndOffset(originalRecordCount - 1));
    }
    if (TextPrefix.EMPTY.readUpTo(file, original.getOffset()).matchesPosition(original)) {
      return new TextOverlap(Kind.EXTENDS_ORIGINAL, original.getOffset());
    }
    return original.hasMissingSinceMillis()
        ? new TextOverlap(Kind.UNKNOWN, 0)
        : compareLines(
            file,
            directory.getCurrentFile(original.getName(), original.getIdentity()),
            original.getOffset());
  }

  private static TextOverlap compareLines(ListedFile file, ListedFile original, long endOffset) {
    try (TextInput input = file.openText(0, endOffset);
        TextInput originalInput = original.openText(0, endOffset)) {
      while (originalInput.getPosition() < endOffset) {
        int end = input.findLineEnd();
        if (end == input.getOffset() && end == input.getLimit()) {
          return new TextOverlap(Kind.PART_OF_ORIGINAL, input.getPosition());
        }
        int originalEnd = originalInput.findLineEnd();
        if (!Arrays.equals(
            input.getBuffer(),
            input.getOffset(),
            end,
            originalInput.getBuffer(),
            originalInput.getOffset(),
            originalEnd)) {
          boolean isComplete =
              end < input.getLimit()
                  || RecordHashes.isCompleteRecord(input.getBuffer(), input.getOffset(), end);
          return new TextOverlap(
              isComplete ? Kind.DIVERGES : Kind.PART_OF_ORIGINAL, input.getPosition());
        }
        input.skipLine();
        originalInput.skipLine();
      }
      return new TextOverlap(Kind.DIVERGES, input.getPosition());
    }
  }

  boolean isCopy() {
    return kind == Kind.EXTENDS_ORIGINAL || kind == Kind.PART_OF_ORIGINAL;
  }
}
