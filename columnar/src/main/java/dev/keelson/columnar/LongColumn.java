package dev.keelson.columnar;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Values of every type that fits 64 bits, as {@link TypeKind} defines them.
 *
 * <p>Invariant: floating-point values are canonical (see {@link #encodeDouble}), so two values of
 * any type are equal exactly when their bits are.
 */
public final class LongColumn extends Column {
  private final long[] values;

  public LongColumn(int rowCount, long[] values, boolean @Nullable [] nulls) {
    super(rowCount, nulls);
    this.values = values;
  }

  /** Returns the bits of {@code value}, with one NaN and with -0.0 replaced by 0.0. */
  public static long encodeDouble(double value) {
    return Double.doubleToLongBits(value + 0.0);
  }

  public long[] getValues() {
    return values;
  }

  public long getLong(int rowIndex) {
    return values[rowIndex];
  }

  public double getDouble(int rowIndex) {
    return Double.longBitsToDouble(values[rowIndex]);
  }

  @Override
  public ColumnLayout getLayout() {
    return ColumnLayout.LONG;
  }

  @Override
  public LongColumn gather(int[] rowIndexes, int offset, int count) {
    return gather(rowIndexes, offset, count, ArrayArena.NO_REUSE);
  }

  @Override
  public LongColumn gather(int[] rowIndexes, int offset, int count, ArrayArena arena) {
    return new LongColumn(
        count,
        gatherLongs(values, rowIndexes, offset, count, arena.allocateLongs(count)),
        gatherNulls(rowIndexes, offset, count));
  }

  @Override
  public LongColumn slice(int offset, int count) {
    return new LongColumn(
        count, Arrays.copyOfRange(values, offset, offset + count), sliceNulls(offset, count));
  }

  @Override
  public long getRetainedBytes() {
    return (long) Long.BYTES * values.length + getNullBytes();
  }
}
