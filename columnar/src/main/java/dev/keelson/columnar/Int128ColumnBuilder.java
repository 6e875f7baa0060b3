package dev.keelson.columnar;

import java.math.BigInteger;
import java.util.Arrays;

/** Builds an {@link Int128Column}. */
public final class Int128ColumnBuilder extends ColumnBuilder {
  private static final long[] NO_WORDS = {};

  long[] highWords = NO_WORDS;
  long[] lowWords = NO_WORDS;

  public Int128ColumnBuilder(int expectedRowCount) {
    super(expectedRowCount);
  }

  public void appendInt128(long highWord, long lowWord) {
    reserveRows(1);
    highWords[rowCount] = highWord;
    lowWords[rowCount++] = lowWord;
  }

  /** Appends {@code value}, which must fit 128 bits. */
  public void appendBigInteger(BigInteger value) {
    appendInt128(value.shiftRight(Long.SIZE).longValueExact(), value.longValue());
  }

  @Override
  public ColumnLayout getLayout() {
    return ColumnLayout.INT128;
  }

  @Override
  public void appendNull() {
    appendInt128(0, 0);
    getWritableNulls()[rowCount - 1] = true;
  }

  @Override
  public void appendRow(Column source, int rowIndex) {
    appendRange(source, rowIndex, 1);
  }

  @Override
  public void appendRange(Column source, int offset, int count) {
    reserveRows(count);
    Int128Column column = (Int128Column) source;
    System.arraycopy(column.getHighWords(), offset, highWords, rowCount, count);
    System.arraycopy(column.getLowWords(), offset, lowWords, rowCount, count);
    copyNulls(source, offset, count);
    rowCount += count;
  }

  @Override
  public void appendRows(Column source, int[] rowIndexes, int offset, int count) {
    appendRange(source.gather(rowIndexes, offset, count), 0, count);
  }

  @Override
  public Int128Column build() {
    Int128Column column = new Int128Column(rowCount, highWords, lowWords, finishRows());
    highWords = NO_WORDS;
    lowWords = NO_WORDS;
    return column;
  }

  @Override
  public long getRetainedBytes() {
    return 2L * Long.BYTES * lowWords.length + getNullBytes();
  }

  @Override
  void appendEmptyValues(int count) {
    Arrays.fill(highWords, rowCount, rowCount + count, 0);
    Arrays.fill(lowWords, rowCount, rowCount + count, 0);
    rowCount += count;
  }

  @Override
  void resizeArrays(int newCapacity) {
    if (Math.min(highWords.length, lowWords.length) < newCapacity) {
      highWords = Arrays.copyOf(highWords, newCapacity);
      lowWords = Arrays.copyOf(lowWords, newCapacity);
    }
  }

  @Override
  void reserveCapacity(int totalRowCount, ArrayArena arena) {
    if (lowWords.length == 0) {
      highWords = arena.allocateLongs(totalRowCount);
      lowWords = arena.allocateLongs(totalRowCount);
    }
    reserveCapacity(totalRowCount);
  }
}
