package dev.keelson.formats.parquet;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.LongColumn;
import dev.keelson.formats.parquet.encoding.DeltaIntegerEncoder;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/** Writes integers as bit-packed deltas, and floating-point values and booleans in PLAIN. */
final class LongEncoder extends ValueEncoder {
  private final Type type;
  private long[] values = new long[0];
  private int valueCount;
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;
  // These become NaN if a value is.
  private double minDouble = Double.POSITIVE_INFINITY;
  private double maxDouble = Double.NEGATIVE_INFINITY;

  LongEncoder(Type type) {
    this.type = type;
  }

  @Override
  void addValues(Column column) {
    int rowCount = column.getRowCount();
    if (values.length - valueCount < rowCount) {
      values = Arrays.copyOf(values, Math.max(valueCount + rowCount, 2 * values.length));
    }
    long[] source = ((LongColumn) column).getValues();
    boolean[] nulls = column.getNulls();
    if (nulls == null) {
      System.arraycopy(source, 0, values, valueCount, rowCount);
      valueCount += rowCount;
      return;
    }
    int count = valueCount;
    for (int index = 0; index < rowCount; index++) {
      values[count] = source[index];
      count += nulls[index] ? 0 : 1;
    }
    valueCount = count;
  }

  @Override
  int getPageBytes() {
    return valueCount * Long.BYTES;
  }

  @Override
  Encoding flushPage(ByteWriter output) {
    int count = valueCount;
    valueCount = 0;
    if (type == Type.INT32 || type == Type.INT64) {
      updateBounds(count);
      DeltaIntegerEncoder.encodeValues(values, count, type == Type.INT32, output);
      return Encoding.DELTA_BINARY_PACKED;
    }
    if (type == Type.BOOLEAN) {
      writeBooleans(count, output);
      return Encoding.PLAIN;
    }
    updateDoubleBounds(count);
    if (type == Type.FLOAT) {
      for (int index = 0; index < count; index++) {
        output.writeInt(Float.floatToRawIntBits((float) Double.longBitsToDouble(values[index])));
      }
    } else {
      for (int index = 0; index < count; index++) {
        output.writeLong(values[index]);
      }
    }
    return Encoding.PLAIN;
  }

  @Override
  void setBounds(Statistics statistics) {
    if (min <= max) {
      statistics.setMin_value(encodeBound(min)).setMax_value(encodeBound(max));
    } else if (minDouble <= maxDouble) {
      statistics
          .setMin_value(encodeDoubleBound(minDouble))
          .setMax_value(encodeDoubleBound(maxDouble));
    }
  }

  private void updateDoubleBounds(int count) {
    for (int index = 0; index < count; index++) {
      double value = Double.longBitsToDouble(values[index]);
      if (!(value > minDouble && value < maxDouble)) {
        minDouble = Math.min(minDouble, value);
        maxDouble = Math.max(maxDouble, value);
      }
    }
  }

  private byte[] encodeDoubleBound(double value) {
    return encodeBound(
        type == Type.FLOAT ? Float.floatToIntBits((float) value) : Double.doubleToLongBits(value));
  }

  private void updateBounds(int count) {
    long pageMin = min;
    long pageMax = max;
    for (int index = 0; index < count; index++) {
      pageMin = Math.min(pageMin, values[index]);
      pageMax = Math.max(pageMax, values[index]);
    }
    if (type == Type.INT32 && (pageMin < Integer.MIN_VALUE || pageMax > Integer.MAX_VALUE)) {
      throw new KeelsonException(
          ErrorCode.NUMERIC_OVERFLOW,
          "Cannot write the value %d, such as the day number of a DATE, to a Parquet column of 32 bits"
              .formatted(pageMax > Integer.MAX_VALUE ? pageMax : pageMin));
    }
    min = pageMin;
    max = pageMax;
  }

  private void writeBooleans(int count, ByteWriter output) {
    for (int start = 0; start < count; start += Byte.SIZE) {
      int bits = 0;
      for (int index = start; index < Math.min(count, start + Byte.SIZE); index++) {
        bits |= (int) values[index] << (index - start);
      }
      output.writeByte(bits);
    }
  }

  private byte[] encodeBound(long value) {
    byte[] bytes = new byte[Long.BYTES];
    LittleEndian.setLong(bytes, 0, value);
    return type == Type.INT32 || type == Type.FLOAT ? Arrays.copyOf(bytes, Integer.BYTES) : bytes;
  }
}
