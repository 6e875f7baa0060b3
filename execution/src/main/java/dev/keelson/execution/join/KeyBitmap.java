package dev.keelson.execution.join;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.KeyFilter;
import dev.keelson.execution.hash.ConcurrentBits;
import dev.keelson.execution.hash.RowBounds;
import dev.keelson.spi.read.RowFilter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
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

  /** Keys that fill little of their range probably remain after a selective filter. */
  private static final int MAX_SPARSE_ROW_COUNT = 1 << 23;

  private static final int MIN_SPARSE_BITS_PER_ROW = 16;
  private static final int MAX_DENSE_BITS_PER_ROW = 128;

  /** A larger Bloom filter would miss the cache almost as often as the table. */
  private static final int MAX_HASHED_ROW_COUNT = 1 << 20;

  private static final int MIN_HASHED_BITS_PER_ROW = 32;
  private static final int MIN_HASHED_BIT_COUNT = 1 << 16;
  private static final long HASH_MULTIPLIER = 0x9fb21c651e98df25L;

  /** Values that differ only in this many low bits get adjacent bits, as sorted probes need. */
  private static final int UNHASHED_BIT_COUNT = 9;

  /** The rows that are tested by one method, which depends on the candidates among those before. */
  private static final int CHUNK_ROW_COUNT = 512;

  /** With fewer candidates per chunk, a branch is predicted well enough to beat a store per row. */
  private static final int MAX_BRANCHING_CANDIDATE_COUNT = CHUNK_ROW_COUNT / 8;

  /**
   * How values map to bits.
   *
   * @param keyIndex the index of the column among the join's keys
   * @param minimum the value of bit 1, unless the values are hashed. Values outside the range read
   *     bit 0, which is never set.
   */
  record Layout(int keyIndex, long minimum, long bitCount, boolean isHashed) {
    int getWordCount() {
      return (int) (bitCount / Long.SIZE) + 1;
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
    long span = keyBounds.getSpan(keyIndex);
    boolean isSparse = Long.compareUnsigned(span, MIN_SPARSE_BITS_PER_ROW * rowCount) >= 0;
    if (rowCount > (isSparse ? MAX_SPARSE_ROW_COUNT : MAX_ROW_COUNT)) {
      return Optional.empty();
    }
    long maxDenseBitCount = Math.max(MAX_DENSE_BITS_PER_ROW * rowCount, MAX_CACHED_BIT_COUNT);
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

  /** Returns one thread's function that adds the keys of reduced build batches. */
  Consumer<RowBatch> createKeyAdder(boolean isShared) {
    return build -> {
      LongColumn keys = build.getLongColumn(buildColumn);
      int[] bitIndexes = new int[keys.getRowCount()];
      computeBitIndexes(keys, bitIndexes);
      int count = keys.getNulls() == null ? bitIndexes.length : 0;
      for (int row = count; row < bitIndexes.length; row++) {
        bitIndexes[count] = bitIndexes[row];
        count += keys.isNull(row) ? 0 : 1;
      }
      ConcurrentBits.setBits(
          words, Integer.numberOfTrailingZeros(Long.SIZE), bitIndexes, count, isShared);
    };
  }

  /** These loops are vectorized only while they are separate from those that access the bits. */
  private void computeBitIndexes(LongColumn keys, int[] bitIndexes) {
    if (layout.isHashed) {
      hashValues(keys.getValues(), keys.getRowCount(), layout.bitCount - 1, bitIndexes);
    } else {
      subtractMinimum(
          keys.getValues(), keys.getRowCount(), layout.minimum, layout.bitCount - 1, bitIndexes);
    }
  }

  private static void hashValues(long[] values, int rowCount, long mask, int[] bitIndexes) {
    int shift = Long.numberOfLeadingZeros(mask);
    for (int row = 0; row < rowCount; row++) {
      long blockHash = (values[row] >>> UNHASHED_BIT_COUNT) * HASH_MULTIPLIER;
      bitIndexes[row] = (int) (((blockHash >>> shift) + values[row]) & mask);
    }
  }

  private static void subtractMinimum(
      long[] values, int rowCount, long minimum, long span, int[] bitIndexes) {
    for (int row = 0; row < rowCount; row++) {
      long offset = values[row] - minimum;
      long outsideMask = (offset | (span - offset)) >> 63;
      bitIndexes[row] = (int) ((offset + 1) & ~outsideMask);
    }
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
    // The selected rows overwrite only bit indexes that have been read.
    computeBitIndexes(keys, rows);
    int count = 0;
    boolean isSparse = true;
    for (int start = 0; start < keys.getRowCount(); start += CHUNK_ROW_COUNT) {
      int end = Math.min(keys.getRowCount(), start + CHUNK_ROW_COUNT);
      int newCount =
          isSparse
              ? selectFewRows(words, rows, start, end, count)
              : selectManyRows(words, rows, start, end, count);
      isSparse = newCount - count <= MAX_BRANCHING_CANDIDATE_COUNT;
      count = newCount;
    }
    return count;
  }

  private static int selectFewRows(
      long[] words, int[] rows, int start, int end, int previousCount) {
    int count = previousCount;
    for (int row = start; row < end; row++) {
      if (getBit(words, rows[row]) != 0) {
        rows[count++] = row;
      }
    }
    return count;
  }

  private static int selectManyRows(
      long[] words, int[] rows, int start, int end, int previousCount) {
    int count = previousCount;
    for (int row = start; row < end; row++) {
      int bit = getBit(words, rows[row]);
      rows[count] = row;
      count += bit;
    }
    return count;
  }

  private static int getBit(long[] words, int bitIndex) {
    return (int) (words[bitIndex >>> 6] >>> bitIndex) & 1;
  }

  long getRetainedBytes() {
    return (long) Long.BYTES * words.length;
  }
}
