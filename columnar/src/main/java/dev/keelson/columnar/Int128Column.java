package dev.keelson.columnar;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Unscaled DECIMAL values of more than 18 digits, in two's complement. */
public final class Int128Column extends Column {
  private final long[] highWords;
  private final long[] lowWords;

  public Int128Column(int rowCount, long[] highWords, long[] lowWords, boolean @Nullable [] nulls) {
    super(rowCount, nulls);
    this.highWords = highWords;
    this.lowWords = lowWords;
  }

  /** Returns a column whose low words are the 64-bit {@code values}. */
  public static Int128Column widenValues(
      int rowCount, long[] values, boolean @Nullable [] nulls, ArrayArena arena) {
    long[] highWords = arena.allocateLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      highWords[row] = values[row] >> 63;
    }
    return new Int128Column(rowCount, highWords, values, nulls);
  }

  public long[] getHighWords() {
    return highWords;
  }

  public long[] getLowWords() {
    return lowWords;
  }

  /** Returns the values if each fits 64 bits, which nearly all real data does. */
  public long @Nullable [] tryNarrowValues() {
    long differences = 0;
    int rowCount = getRowCount();
    for (int row = 0; row < rowCount; row++) {
      differences |= highWords[row] ^ (lowWords[row] >> 63);
    }
    return differences == 0 ? lowWords : null;
  }

  public BigInteger getBigInteger(int rowIndex) {
    return new BigInteger(
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(highWords[rowIndex])
            .putLong(lowWords[rowIndex])
            .array());
  }

  @Override
  public ColumnLayout getLayout() {
    return ColumnLayout.INT128;
  }

  @Override
  public Int128Column gather(int[] rowIndexes, int offset, int count) {
    return gather(rowIndexes, offset, count, ArrayArena.NO_REUSE);
  }

  @Override
  public Int128Column gather(int[] rowIndexes, int offset, int count, ArrayArena arena) {
    return new Int128Column(
        count,
        gatherLongs(highWords, rowIndexes, offset, count, arena.allocateLongs(count)),
        gatherLongs(lowWords, rowIndexes, offset, count, arena.allocateLongs(count)),
        gatherNulls(rowIndexes, offset, count));
  }

  @Override
  public Int128Column slice(int offset, int count) {
    return new Int128Column(
        count,
        Arrays.copyOfRange(highWords, offset, offset + count),
        Arrays.copyOfRange(lowWords, offset, offset + count),
        sliceNulls(offset, count));
  }

  @Override
  public long getRetainedBytes() {
    return (long) Long.BYTES * (highWords.length + lowWords.length) + getNullBytes();
  }
}
