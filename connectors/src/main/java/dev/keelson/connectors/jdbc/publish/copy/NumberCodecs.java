package dev.keelson.connectors.jdbc.publish.copy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import dev.keelson.formats.text.ValueWriter;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;

/** The codecs of numbers, times and Boolean values. */
final class NumberCodecs {
  private NumberCodecs() {}

  /** Writes the low {@code byteCount} bytes of {@code value}, the most significant first. */
  static void writeBigEndian(long value, int byteCount, ByteWriter output) {
    output.writeLong(Long.reverseBytes(value << (Long.SIZE - Byte.SIZE * byteCount)));
    output.setSize(output.getSize() - Long.BYTES + byteCount);
  }

  private static long getLong(Column column, int rowIndex) {
    return ((LongColumn) column).getLong(rowIndex);
  }

  /** Removes the trailing zeros of a number with a decimal point, and then a trailing point. */
  private static void trimFraction(ByteWriter output) {
    byte[] text = output.getArray();
    int end = output.getSize();
    while (text[end - 1] == '0') {
      end--;
    }
    output.setSize(text[end - 1] == '.' ? end - 1 : end);
  }

  record BooleanCodec() implements ValueCodec {
    @Override
    public void writeBinary(Column column, int rowIndex, ByteWriter output) {
      output.writeByte((int) getLong(column, rowIndex));
    }

    @Override
    public void writeText(Column column, int rowIndex, ByteWriter output) {
      output.writeByte(getLong(column, rowIndex) == 0 ? 'f' : 't');
    }
  }

  record IntegerCodec(int byteCount) implements ValueCodec {
    @Override
    public boolean supportsValue(Column column, int rowIndex) {
      long signBits = getLong(column, rowIndex) >> (Byte.SIZE * byteCount - 1);
      return signBits == signBits >> 1;
    }

    @Override
    public void writeBinary(Column column, int rowIndex, ByteWriter output) {
      writeBigEndian(getLong(column, rowIndex), byteCount, output);
    }

    @Override
    public void writeText(Column column, int rowIndex, ByteWriter output) {
      ValueWriter.writeValue(DataType.BIGINT, column, rowIndex, output);
    }
  }

  /** Supports the values that the server writes without an exponent. */
  record FloatCodec(boolean isDouble) implements ValueCodec {
    @Override
    public boolean supportsValue(Column column, int rowIndex) {
      double magnitude = Math.abs(((LongColumn) column).getDouble(rowIndex));
      return getLong(column, rowIndex) == 0 || (magnitude >= 1e-4 && magnitude < 1e15);
    }

    @Override
    public void writeBinary(Column column, int rowIndex, ByteWriter output) {
      if (isDouble) {
        writeBigEndian(getLong(column, rowIndex), Double.BYTES, output);
      } else {
        float value = (float) ((LongColumn) column).getDouble(rowIndex);
        writeBigEndian(Float.floatToIntBits(value), Float.BYTES, output);
      }
    }

    @Override
    public void writeText(Column column, int rowIndex, ByteWriter output) {
      double value = ((LongColumn) column).getDouble(rowIndex);
      // Java writes an exponent outside this range.
      if (Math.abs(value) >= 1e-3 && Math.abs(value) < 1e7) {
        ValueWriter.writeValue(DataType.DOUBLE, column, rowIndex, output);
        trimFraction(output);
      } else {
        byte[] text =
            BigDecimal.valueOf(value).stripTrailingZeros().toPlainString().getBytes(US_ASCII);
        output.writeBytes(text, 0, text.length);
      }
    }
  }

  /** The binary format has four 16-bit header fields, followed by digits of base 10,000. */
  static final class DecimalCodec implements ValueCodec {
    private static final int GROUP_DIGIT_COUNT = 4;
    private static final int NEGATIVE_SIGN = 0x4000;

    private final DataType type;
    private final ByteWriter text = new ByteWriter(0);

    DecimalCodec(DataType type) {
      this.type = type;
    }

    @Override
    public void writeBinary(Column column, int rowIndex, ByteWriter output) {
      text.setSize(0);
      ValueWriter.writeValue(type, column, rowIndex, text);
      int start = text.getArray()[0] == '-' ? 1 : 0;
      int pointOffset = text.getSize() - (type.scale() == 0 ? 0 : type.scale() + 1);
      int integerGroupCount = Math.ceilDiv(pointOffset - start, GROUP_DIGIT_COUNT);
      int fractionGroupCount = Math.ceilDiv(type.scale(), GROUP_DIGIT_COUNT);
      writeBigEndian(integerGroupCount + (long) fractionGroupCount, Short.BYTES, output);
      writeBigEndian(integerGroupCount - 1L, Short.BYTES, output);
      writeBigEndian(start == 0 ? 0 : NEGATIVE_SIGN, Short.BYTES, output);
      writeBigEndian(type.scale(), Short.BYTES, output);
      for (int index = integerGroupCount; index > 0; index--) {
        writeGroup(pointOffset - index * GROUP_DIGIT_COUNT, start, output);
      }
      for (int index = 0; index < fractionGroupCount; index++) {
        writeGroup(pointOffset + 1 + index * GROUP_DIGIT_COUNT, start, output);
      }
    }

    /** Offsets before {@code digitsStart} or after the text count as zeros. */
    private void writeGroup(int groupStart, int digitsStart, ByteWriter output) {
      int group = 0;
      for (int offset = groupStart; offset < groupStart + GROUP_DIGIT_COUNT; offset++) {
        boolean isDigit = offset >= digitsStart && offset < text.getSize();
        group = 10 * group + (isDigit ? text.getArray()[offset] - '0' : 0);
      }
      writeBigEndian(group, Short.BYTES, output);
    }

    @Override
    public void writeText(Column column, int rowIndex, ByteWriter output) {
      ValueWriter.writeValue(type, column, rowIndex, output);
      if (type.scale() > 0) {
        trimFraction(output);
      }
    }
  }

  /** Supports dates and timestamps of the years 1 to 9999. */
  record TimeCodec(DataType type) implements ValueCodec {
    private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long END_DAY = LocalDate.of(10_000, 1, 1).toEpochDay();
    private static final long SERVER_EPOCH_DAY = LocalDate.of(2000, 1, 1).toEpochDay();
    private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

    private boolean isDate() {
      return type.kind() == TypeKind.DATE;
    }

    @Override
    public boolean supportsValue(Column column, int rowIndex) {
      long unitsPerDay = isDate() ? 1 : MICROS_PER_DAY;
      long value = getLong(column, rowIndex);
      return value >= FIRST_DAY * unitsPerDay && value < END_DAY * unitsPerDay;
    }

    @Override
    public void writeBinary(Column column, int rowIndex, ByteWriter output) {
      if (isDate()) {
        writeBigEndian(getLong(column, rowIndex) - SERVER_EPOCH_DAY, Integer.BYTES, output);
      } else {
        writeBigEndian(
            getLong(column, rowIndex) - SERVER_EPOCH_DAY * MICROS_PER_DAY, Long.BYTES, output);
      }
    }

    @Override
    public void writeText(Column column, int rowIndex, ByteWriter output) {
      if (isDate()) {
        ValueWriter.writeValue(type, column, rowIndex, output);
      } else {
        output.writeByte('"');
        ValueWriter.writeValue(DataType.TIMESTAMP, column, rowIndex, output);
        output.writeByte('"');
      }
    }
  }
}
