package dev.keelson.connectors.jdbc.publish.copy;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import java.util.HexFormat;

/** The codecs of text and binary strings. */
final class StringCodecs {
  private StringCodecs() {}

  private static void copyValue(Column column, int rowIndex, ByteWriter output) {
    BytesColumn strings = (BytesColumn) column;
    output.writeBytes(strings.getData(), strings.getStart(rowIndex), strings.getLength(rowIndex));
  }

  /** The server silently removes trailing spaces beyond {@code maxLength} characters. */
  record TextCodec(int maxLength) implements ValueCodec {
    /** By byte value, whether a field of a row's text that has it is quoted. */
    private static final boolean[] NEEDS_QUOTES = new boolean[1 << Byte.SIZE];

    static {
      "\"\\(), \t\n\013\f\r".chars().forEach(value -> NEEDS_QUOTES[value] = true);
    }

    @Override
    public boolean supportsValue(Column column, int rowIndex) {
      return ((BytesColumn) column).getLength(rowIndex) <= maxLength;
    }

    @Override
    public void writeBinary(Column column, int rowIndex, ByteWriter output) {
      copyValue(column, rowIndex, output);
    }

    @Override
    public void writeText(Column column, int rowIndex, ByteWriter output) {
      BytesColumn strings = (BytesColumn) column;
      byte[] data = strings.getData();
      int start = strings.getStart(rowIndex);
      int end = strings.getEnd(rowIndex);
      boolean needsQuotes = start == end;
      for (int offset = start; offset < end; offset++) {
        needsQuotes |= NEEDS_QUOTES[data[offset] & 0xFF];
      }
      if (!needsQuotes) {
        output.writeBytes(data, start, end - start);
        return;
      }
      output.writeByte('"');
      for (int offset = start; offset < end; offset++) {
        if (data[offset] == '"' || data[offset] == '\\') {
          // The character also starts the next piece, which doubles it.
          output.writeBytes(data, start, offset + 1 - start);
          start = offset;
        }
      }
      output.writeBytes(data, start, end - start);
      output.writeByte('"');
    }
  }

  record BinaryCodec() implements ValueCodec {
    private static final byte[] TEXT_PREFIX = {'"', '\\', '\\', 'x'};

    @Override
    public void writeBinary(Column column, int rowIndex, ByteWriter output) {
      copyValue(column, rowIndex, output);
    }

    @Override
    public void writeText(Column column, int rowIndex, ByteWriter output) {
      BytesColumn strings = (BytesColumn) column;
      output.writeBytes(TEXT_PREFIX, 0, TEXT_PREFIX.length);
      for (int offset = strings.getStart(rowIndex); offset < strings.getEnd(rowIndex); offset++) {
        output.writeByte(HexFormat.of().toHighHexDigit(strings.getData()[offset]));
        output.writeByte(HexFormat.of().toLowHexDigit(strings.getData()[offset]));
      }
      output.writeByte('"');
    }
  }

  /** Supports only the spelling that the server writes. */
  record UuidCodec() implements ValueCodec {
    private static final String PATTERN = "00000000-0000-0000-0000-000000000000";

    @Override
    public boolean supportsValue(Column column, int rowIndex) {
      BytesColumn strings = (BytesColumn) column;
      boolean isMatch = strings.getLength(rowIndex) == PATTERN.length();
      for (int index = 0; index < PATTERN.length() && isMatch; index++) {
        int value = strings.getData()[strings.getStart(rowIndex) + index];
        isMatch =
            PATTERN.charAt(index) == '-'
                ? value == '-'
                : HexFormat.isHexDigit(value) && !Character.isUpperCase(value);
      }
      return isMatch;
    }

    @Override
    public void writeBinary(Column column, int rowIndex, ByteWriter output) {
      BytesColumn strings = (BytesColumn) column;
      byte[] data = strings.getData();
      for (int offset = strings.getStart(rowIndex);
          offset < strings.getEnd(rowIndex);
          offset += 2) {
        offset += data[offset] == '-' ? 1 : 0;
        output.writeByte(
            (HexFormat.fromHexDigit(data[offset]) << 4) | HexFormat.fromHexDigit(data[offset + 1]));
      }
    }

    @Override
    public void writeText(Column column, int rowIndex, ByteWriter output) {
      copyValue(column, rowIndex, output);
    }
  }
}
