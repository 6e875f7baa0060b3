package dev.keelson.execution.join;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.KeyFilter;
import dev.keelson.execution.hash.RowBounds;
import dev.keelson.spi.read.RowFilter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A bitmap of the values of one key column of a join's build rows, which drops most probe rows
 * without a match in one pass. Dense values have a bit each. For sparse values it is a Bloom filter
 * with one hash function. Threads can share it once all keys are added.
 */
final class KeyBitmap {
  /** A bitmap of up to this many bits stays in the cache, however few of them are set. */
  private static final long MAX_CACHED_BIT_COUNT = 1 << 21;

  /** A join with more build rows is rarely selective enough to repay setting their bits. */
  private static final int MAX_ROW_COUNT = 1 << 22;

  private static final int MAX_DENSE_BITS_PER_ROW = 64;

  /** A larger Bloom filter would miss the cache almost as often as the table. */
  private static final int MAX_HASHED_ROW_COUNT = 1 << 20;

  private static final int MIN_HASHED_BITS_PER_ROW = 32;
  private static final int MIN_HASHED_BIT_COUNT = 1 << 16;
  private static final long HASH_MULTIPLIER = 0x9fb21c651e98df25L;

  /**
   * How values map to bits.
   *
   * @param keyIndex the index of the column among the join's keys
   * @param minimum the value of bit 0, unless the values are hashed
   */
  record Layout(int keyIndex, long minimum, long bitCount, boolean isHashed) {
    /** Includes the word that values outside the range read, which has no bit set. */
    int getWordCount() {
      return (int) Math.ceilDiv(bitCount, Long.SIZE) + 1;
    }
  }

  private final Layout layout;
  private final int probeColumn;
  private final int buildColumn;
  private final long[] words;

  KeyBitmap(JoinSchema schema, Layout layout) {
    this.layout = layout;
    this.probeColumn = schema.probe.keyColumns[layout.keyIndex];
    this.buildColumn = schema.build.keyColumns[layout.keyIndex];
    this.words = new long[layout.getWordCount()];
  }

  /** Chooses the 64-bit key with the widest range, if the join drops unmatched probe rows. */
  static Optional<Layout> chooseLayout(JoinSchema schema, RowBounds keyBounds) {
    return IntStream.range(0, schema.probe.keyColumns.length)
        .filter(keyIndex -> canFilter(schema, keyIndex) && keyBounds.hasValues(keyIndex))
        .boxed()
        .max(Comparator.comparing(keyBounds::getSpan, Long::compareUnsigned))
        .flatMap(keyIndex -> createLayout(keyBounds, keyIndex));
  }

  private static boolean canFilter(JoinSchema schema, int keyIndex) {
    int column = schema.probe.keyColumns[keyIndex];
    return !schema.keepsUnmatchedProbeRows()
        && schema.probe.types.get(column).getLayout() == ColumnLayout.LONG
        && Arrays.stream(schema.nullRejectingColumns).anyMatch(other -> other == column);
  }

  private static Optional<Layout> createLayout(RowBounds keyBounds, int keyIndex) {
    long rowCount = keyBounds.getRowCount();
    if (rowCount > MAX_ROW_COUNT) {
      return Optional.empty();
    }
    long maxDenseBitCount = Math.max(MAX_DENSE_BITS_PER_ROW * rowCount, MAX_CACHED_BIT_COUNT);
    long span = keyBounds.getSpan(keyIndex);
    if (Long.compareUnsigned(span, maxDenseBitCount) < 0) {
      return Optional.of(new Layout(keyIndex, keyBounds.getMinimum(keyIndex), span + 1, false));
    }
    long bitCount =
        Math.max(
            MIN_HASHED_BIT_COUNT, Long.highestOneBit(2 * MIN_HASHED_BITS_PER_ROW * rowCount - 1));
    return rowCount <= MAX_HASHED_ROW_COUNT
        ? Optional.of(new Layout(keyIndex, 0, bitCount, true))
        : Optional.empty();
  }

  /** Adds the keys of a reduced build batch. */
  void addKeys(RowBatch build) {
    LongColumn keys = build.getLongColumn(buildColumn);
    long[] values = keys.getValues();
    long multiplier = layout.isHashed ? HASH_MULTIPLIER : 1;
    int shift = layout.isHashed ? getHashShift() : 0;
    for (int row = 0; row < build.getRowCount(); row++) {
      if (!keys.isNull(row)) {
        long bitIndex = ((values[row] - layout.minimum) * multiplier) >>> shift;
        words[(int) (bitIndex >>> 6)] |= 1L << bitIndex;
      }
    }
  }

  private int getHashShift() {
    return Long.numberOfLeadingZeros(layout.bitCount - 1);
  }

  /** Writes the rows of a reduced probe batch that may match to {@code rows}, and counts them. */
  int selectCandidates(RowBatch probe, int[] rows) {
    return selectKeys(probe.getLongColumn(probeColumn), rows);
  }

  /** Lets a scan test this bitmap through the one of {@code filters} that is on the same key. */
  List<KeyFilter> attachToFilters(List<KeyFilter> filters, JoinSchema schema) {
    int inputColumn = schema.probe.inputColumns[probeColumn];
    RowFilter.Selector selector = (batch, rows) -> selectKeys(batch.getLongColumn(0), rows);
    return filters.stream()
        .map(filter -> filter.column() == inputColumn ? filter.withSelector(selector) : filter)
        .toList();
  }

  private int selectKeys(LongColumn keys, int[] rows) {
    return layout.isHashed
        ? selectHashedValues(words, getHashShift(), keys.getValues(), keys.getRowCount(), rows)
        : selectDenseValues(words, layout.minimum, keys.getValues(), keys.getRowCount(), rows);
  }

  private static int selectDenseValues(
      long[] words, long minimum, long[] values, int rowCount, int[] rows) {
    long lastWordIndex = words.length - 1L;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      long bitIndex = values[row] - minimum;
      // The minimum of the two indexes; Math.min may be compiled to a branch.
      long excess = (bitIndex >>> 6) - lastWordIndex;
      long word = words[(int) (lastWordIndex + (excess & (excess >> 63)))];
      rows[count] = row;
      count += (int) (word >>> bitIndex) & 1;
    }
    return count;
  }

  private static int selectHashedValues(
      long[] words, int shift, long[] values, int rowCount, int[] rows) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      long bitIndex = (values[row] * HASH_MULTIPLIER) >>> shift;
      rows[count] = row;
      count += (int) (words[(int) (bitIndex >>> 6)] >>> bitIndex) & 1;
    }
    return count;
  }

  long getRetainedBytes() {
    return (long) Long.BYTES * words.length;
  }
}
