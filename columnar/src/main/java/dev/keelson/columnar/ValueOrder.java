package dev.keelson.columnar;

import java.util.Arrays;

/**
 * The SQL order of values that are not NULL. NaN is greater than every other number, and byte
 * strings compare as unsigned.
 */
public final class ValueOrder {
  private ValueOrder() {}

  /** Returns the {@code flipMask} of {@link #toOrderedLong} for a type with the LONG layout. */
  public static long getFlipMask(DataType type) {
    return type.isFloatingPoint() ? Long.MAX_VALUE : 0;
  }

  /** Maps a stored value to a long with the same signed order. The function is its own inverse. */
  public static long toOrderedLong(long value, long flipMask) {
    return value ^ ((value >> 63) & flipMask);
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
      return Arrays.compareUnsigned(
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
