package dev.keelson.connectors.file.read;

import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.formats.text.TextFiles;
import dev.keelson.formats.text.TextInput;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.ObjectMetadata;
import java.util.zip.CRC32C;

/** The CRC-32C of all text that has been read from a monitored file. */
final class ContentChecksums {
  private static final int REVERSED_POLYNOMIAL = 0x82F63B78;

  /** How the text of a file relates to the text before a position. */
  enum Comparison {
    /** The file ends before the position, as an unfinished copy does. */
    SHORTER,
    EQUAL,
    /** The file has the same text before the position, and more after it. */
    EXTENDED,
    DIFFERENT
  }

  /** The text of a file before {@code offset}. */
  record Prefix(long offset, int checksum, boolean hasMoreText) {
    static final Prefix EMPTY = new Prefix(0, 0, true);

    boolean matchesPosition(FilePosition position) {
      return offset >= position.getOffset()
          && (!position.hasContentChecksum() || checksum == position.getContentChecksum());
    }
  }

  private ContentChecksums() {}

  /**
   * Returns the checksum of the text with {@code checksum}, followed by {@code bytes[0..length)}.
   */
  static int extendChecksum(int checksum, byte[] bytes, int length) {
    CRC32C crc = restoreChecksum(checksum);
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }

  private static CRC32C restoreChecksum(int checksum) {
    // CRC32C cannot be initialized with a value. Running its register backward for 32 bits gives
    // the four input bytes that bring a new instance to that value.
    int register = ~checksum;
    for (int bit = 0; bit < Integer.SIZE; bit++) {
      register = register < 0 ? ((register ^ REVERSED_POLYNOMIAL) << 1) | 1 : register << 1;
    }
    CRC32C crc = new CRC32C();
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      crc.update(~register >>> shift);
    }
    return crc;
  }

  /** Compares a file with a position whose head it has, or may be a short part of. */
  static Comparison compareContent(
      MonitoredPath directory, ListedFile listed, FilePosition position) {
    FileHead head = listed.head();
    if (head.getLength() < Math.min(position.getOffset(), FileHead.MAX_LENGTH)) {
      return Comparison.SHORTER;
    }
    if (position.getOffset() < FileHead.MAX_LENGTH
        && position.getOffset() <= position.getHeadLength()
        && head.matchesPosition(position)) {
      return head.getLength() == position.getOffset() ? Comparison.EQUAL : Comparison.EXTENDED;
    }
    ObjectMetadata file = listed.metadata();
    TextFiles files = directory.files();
    if (files.isSplittable(file) && file.length() < position.getOffset()) {
      return Comparison.SHORTER;
    }
    Prefix prefix = readPrefix(directory, file, Prefix.EMPTY, position.getOffset());
    if (prefix.offset < position.getOffset()) {
      return Comparison.SHORTER;
    }
    if (!prefix.matchesPosition(position)) {
      return Comparison.DIFFERENT;
    }
    return prefix.hasMoreText ? Comparison.EXTENDED : Comparison.EQUAL;
  }

  /**
   * Extends {@code start} by the text of {@code file} up to {@code endOffset} or the file's end.
   */
  static Prefix readPrefix(
      MonitoredPath directory, ObjectMetadata file, Prefix start, long endOffset) {
    try (TextInput input =
        directory.files().openFile(directory.getReadableVersion(file), start.offset, endOffset)) {
      input.skipByteOrderMark();
      CRC32C crc = restoreChecksum(start.checksum);
      while (input.getPosition() < endOffset && input.hasBytes()) {
        int length =
            (int) Math.min(input.getLimit() - input.getOffset(), endOffset - input.getPosition());
        crc.update(input.getBuffer(), input.getOffset(), length);
        input.setOffset(input.getOffset() + length);
      }
      return new Prefix(input.getPosition(), (int) crc.getValue(), input.hasBytes());
    }
  }
}
