package dev.keelson.connectors.file.migration;

import dev.keelson.columnar.BatchCodec;
import dev.keelson.connectors.file.fingerprint.ListedFile;
import dev.keelson.formats.text.TextInput;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;

/** The first KiB of a monitored file, by which releases up to 6661d097 identified it. */
final class LegacyHead {
  private static final int MAX_LENGTH = 1024;

  private final byte[] storedBytes;
  private final byte[] text;
  private final int firstLineChecksum;

  private LegacyHead(byte[] storedBytes, byte[] text) {
    this.storedBytes = storedBytes;
    this.text = text;
    firstLineChecksum = BatchCodec.computeChecksum(text, 0, findFirstRecordEnd(text));
  }

  static LegacyHead readHead(ObjectStore store, ListedFile file) {
    byte[] storedBytes = new byte[(int) Math.min(file.metadata().length(), MAX_LENGTH)];
    store.readRange(file.metadata().allowAppends(), 0, ByteBuffer.wrap(storedBytes));
    if (file.isPlainText()) {
      return new LegacyHead(storedBytes, storedBytes);
    }
    try (TextInput input = file.openText(0, MAX_LENGTH)) {
      int length = input.hasBytes() ? Math.min(input.getLimit(), MAX_LENGTH) : 0;
      return new LegacyHead(storedBytes, Arrays.copyOf(input.getBuffer(), length));
    }
  }

  int getFirstLineChecksum() {
    return firstLineChecksum;
  }

  /** Returns the checksums of the first {@code length} bytes of the text and of the stored file. */
  Stream<Integer> listChecksums(int length) {
    return Stream.of(text, storedBytes)
        .filter(bytes -> bytes.length >= length)
        .map(bytes -> BatchCodec.computeChecksum(bytes, 0, length));
  }

  boolean matchesPosition(FilePosition position) {
    return listChecksums(position.getHeadLength())
        .anyMatch(checksum -> checksum == position.getHeadChecksum());
  }

  /**
   * Returns whether the file is shorter than the head of {@code position}, and may be its start.
   */
  boolean mayBeStartOf(FilePosition position) {
    int checksumIndex = 0;
    for (int index = 0, lineCount = 0;
        index < text.length && checksumIndex < position.getPrefixChecksumsCount();
        index++) {
      if (text[index] == '\n' && ++lineCount == 2 << checksumIndex) {
        if (BatchCodec.computeChecksum(text, 0, index)
            != position.getPrefixChecksums(checksumIndex)) {
          return false;
        }
        checksumIndex++;
      }
    }
    return text.length < position.getHeadLength()
        && position.getFirstLineChecksum() == firstLineChecksum;
  }

  private static int findFirstRecordEnd(byte[] text) {
    int end = 0;
    while (end < text.length && Character.isWhitespace(text[end])) {
      end++;
    }
    while (end < text.length && text[end] != '\n') {
      end++;
    }
    while (end > 0 && Character.isWhitespace(text[end - 1])) {
      end--;
    }
    return end;
  }
}
