package dev.keelson.columnar;

import java.util.Arrays;

/**
 * The SQL order of values that are not NULL. NaN is greater than every other number, and byte
 * strings compare as unsigned.
 */
public final class ValueOrder {
  private static final int MAX_SHORT_VALUE_BYTES = 128;

  private ValueOrder() {}

  /** Returns the {@code flipMask} of {@link #toOrderedLong} for a type with the LONG layout. */
  public static long getFlipMask(DataType type) {
    return type.isFloatingPoint() ? Long.MAX_VALUE : 0;
  }

  /** Maps a stored value to a long with the same signed order. The function is its own inverse. */
  public static long toOrderedLong(long value, long flipMask) {
    return value ^ ((value >> 63) & flipMask);
  }

  /**
   * Stores a long for each row, such that a greater value never has a smaller long. That of NULL is
   * arbitrary.
   */
  public static void computePrefixes(Column column, long flipMask, long[] prefixes) {
    int rowCount = column.getRowCount();
    switch (column) {
      case LongColumn longs -> {
        long[] values = longs.getValues();
        for (int row = 0; row < rowCount; row++) {
          prefixes[row] = toOrderedLong(values[row], flipMask);
        }
      }
      case Int128Column decimals -> {
        for (int row = 0; row < rowCount; row++) {
          long high = decimals.getHighWords()[row];
          long low = decimals.getLowWords()[row];
          prefixes[row] = high == low >> 63 ? low : Long.MAX_VALUE ^ (high >> 63);
        }
      }
      case BytesColumn strings -> {
        for (int row = 0; row < rowCount; row++) {
          long word =
              LittleEndian.getPaddedLong(
                  strings.getData(), strings.getStart(row), strings.getEnd(row));
          prefixes[row] = Long.reverseBytes(word) ^ Long.MIN_VALUE;
        }
      }
    }
  }

  /** Like {@code Arrays.compareUnsigned}, which takes longer to start than short values take. */
  public static int compareBytes(
      byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    int length = Math.min(leftEnd - leftStart, rightEnd - rightStart);
    if (length > MAX_SHORT_VALUE_BYTES
        || leftStart + length > left.length - Long.BYTES
        || rightStart + length > right.length - Long.BYTES) {
      return Arrays.compareUnsigned(left, leftStart, leftEnd, right, rightStart, rightEnd);
    }
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      long leftWord = LittleEndian.getLong(left, leftStart + offset);
      long rightWord = LittleEndian.getLong(right, rightStart + offset);
      if (leftWord != rightWord) {
        int shift = Long.numberOfTrailingZeros(leftWord ^ rightWord) & -Byte.SIZE;
        if (offset + shift / Byte.SIZE < length) {
          return (int) (leftWord >>> shift & 0xFF) - (int) (rightWord >>> shift & 0xFF);
        }
      }
    }
    return (leftEnd - leftStart) - (rightEnd - rightStart);
  }

  /** Compares two rows of columns that have one type. */
  public static int compareValues(
      Column left, int leftRow, Column right, int rightRow, long flipMask) {
    if (left instanceof LongColumn longs) {
      return Long.compare(
          toOrderedLong(longs.getLong(leftRow), flipMask),
          toOrderedLong(((LongColumn) right).getLong(rightRow), flipMask));
    }
    if (left instanceof BytesColumn leftBytes) {
      BytesColumn rightBytes = (BytesColumn) right;
      return compareBytes(
          leftBytes.getData(),
          leftBytes.getStart(leftRow),
          leftBytes.getEnd(leftRow),
          rightBytes.getData(),
          rightBytes.getStart(rightRow),
          rightBytes.getEnd(rightRow));
    }
    Int128Column leftWide = (Int128Column) left;
    Int128Column rightWide = (Int128Column) right;
    int order = Long.compare(leftWide.getHighWords()[leftRow], rightWide.getHighWords()[rightRow]);
    return order != 0
        ? order
        : Long.compareUnsigned(leftWide.getLowWords()[leftRow], rightWide.getLowWords()[rightRow]);
  }
}
