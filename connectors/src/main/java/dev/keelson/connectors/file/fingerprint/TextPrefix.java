package dev.keelson.connectors.file.fingerprint;

import dev.keelson.formats.text.TextInput;
import dev.keelson.protocol.connector.FilePosition;
import java.util.zip.CRC32C;

/** The text of a monitored file before {@code offset}, represented by its CRC-32C. */
public record TextPrefix(long offset, int checksum, boolean hasMoreText) {
  public static final TextPrefix EMPTY = new TextPrefix(0, 0, true);

  private static final int REVERSED_POLYNOMIAL = 0x82F63B78;

  /** Returns whether this is the text that was read before {@code position}. */
  public boolean matchesPosition(FilePosition position) {
    return offset >= position.getOffset() && checksum == position.getContentChecksum();
  }

  /** Extends this prefix by the text of {@code file} up to {@code endOffset} or the file's end. */
  public TextPrefix readUpTo(ListedFile file, long endOffset) {
    try (TextInput input = file.openText(offset, endOffset)) {
      input.skipByteOrderMark();
      CRC32C crc = restoreChecksum(checksum);
      while (input.getPosition() < endOffset && input.hasBytes()) {
        int length =
            (int) Math.min(input.getLimit() - input.getOffset(), endOffset - input.getPosition());
        crc.update(input.getBuffer(), input.getOffset(), length);
        input.setOffset(input.getOffset() + length);
      }
      return new TextPrefix(input.getPosition(), (int) crc.getValue(), input.hasBytes());
    }
  }

  /**
   * Returns the checksum of the text with {@code checksum}, followed by {@code bytes[0..length)}.
   */
  public static int extendChecksum(int checksum, byte[] bytes, int length) {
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
}
