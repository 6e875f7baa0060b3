package dev.keelson.execution.fingerprint;

import com.google.common.math.LongMath;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.sort.RadixSort;
import dev.keelson.protocol.plan.FingerprintNode;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the repeated fingerprints of its blocks. The blocks stay compressed, and it decodes one
 * range of fingerprints at a time. Two bitmaps select the few that are worth sorting.
 *
 * <p>If the blocks exceed its memory, it spills them, and reads them again for each of a few large
 * ranges.
 */
public final class FingerprintMergeOperator implements Operator {
  /** A range of this many fingerprints fits the cache. */
  private static final int MIN_RANGE_VALUE_COUNT = 16 << 10;

  /** With fewer fingerprints per block and range, the cache misses of the cursors dominate. */
  private static final int MIN_RANGE_VALUES_PER_BLOCK = 32;

  /** With bitmaps of this size, up to 6% of the unique fingerprints are sorted. */
  private static final int MIN_BITS_PER_VALUE = 16;

  // An entry has a fingerprint's offset in its range above the index of its task.
  private static final int TASK_INDEX_BIT_COUNT = 28;
  private static final int MAX_RANGE_BIT_COUNT = Long.SIZE - 1 - TASK_INDEX_BIT_COUNT;

  /** A block's cursor, and its share of both arrays of entries. */
  private static final int BLOCK_OVERHEAD_BYTES = 64 + 4 * Long.BYTES * MIN_RANGE_VALUES_PER_BLOCK;

  /** Both arrays of entries and the bitmaps, for a range of up to twice the intended size. */
  private static final int SPILLED_RANGE_BYTES_PER_VALUE = 64;

  private static final int MAX_SPILLED_RANGE_VALUE_COUNT = 16 << 20;

  private final FingerprintFormat format;
  private final int mapsPerPartition;
  private final OperatorContext context;
  private final BatchConsumer output;
  private final MemoryReservation reservation;
  private final List<RowBatch> batches = new ArrayList<>();
  private final SpillFile file;
  private byte[] lastData = {};
  private long valueCount;
  private long[] entries = {};
  private int entryCount;
  private long[] bitmaps = {};
  private long[] outputFingerprints = new long[RowBatch.TARGET_ROW_COUNT];
  private long[] outputPartitions = new long[RowBatch.TARGET_ROW_COUNT];
  private int outputRowCount;

  public FingerprintMergeOperator(
      FingerprintNode node, OperatorContext context, BatchConsumer output) {
    this.format = new FingerprintFormat(node);
    this.mapsPerPartition = node.getMapsPerPartition();
    this.context = context;
    this.output = output;
    this.reservation = context.createReservation("Fingerprint merge");
    this.file = context.createSpillFile(FingerprintFormat.BLOCK_TYPES);
    reservation.setRevocationHandler(this::spillBlocks);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    long[] valueCounts = batch.getLongColumn(FingerprintFormat.VALUE_COUNT_COLUMN).getValues();
    valueCount += Arrays.stream(valueCounts, 0, batch.getRowCount()).sum();
    batches.add(batch);
    // The slices of a batch share its array.
    byte[] data = batch.getBytesColumn(FingerprintFormat.DATA_COLUMN).getData();
    long byteCount =
        (data == lastData ? 0 : data.length) + (long) BLOCK_OVERHEAD_BYTES * batch.getRowCount();
    lastData = data;
    if (file.getRowCount() > 0
        || !reservation.tryResize(reservation.getReservedBytes() + byteCount)) {
      spillBlocks();
    }
  }

  private void spillBlocks() {
    batches.forEach(file::addBatch);
    batches.clear();
    reservation.resize(0);
  }

  @Override
  public void finishInput(int inputIndex) {
    List<BlockCursor> cursors = batches.stream().flatMap(this::createCursors).toList();
    int rangeBitCount =
        chooseRangeBitCount(
            file.getRowCount() > 0
                ? reserveSpilledRange()
                : (long) MIN_RANGE_VALUES_PER_BLOCK * cursors.size());
    RadixSort sort = new RadixSort();
    long[] scratch = {};
    // The first range is empty, and only finds the smallest fingerprint.
    long minValue = decodeRange(cursors, 0, 0);
    while (minValue != BlockCursor.END) {
      long rangeStart = minValue >>> rangeBitCount << rangeBitCount;
      minValue = decodeRange(cursors, rangeStart, rangeStart + (1L << rangeBitCount));
      retainCloseEntries(rangeBitCount);
      scratch = ArrayGrowth.ensureLength(scratch, entryCount);
      if (rangeBitCount > 0) {
        sort.sortValues(
            entries,
            scratch,
            0,
            entryCount,
            TASK_INDEX_BIT_COUNT,
            TASK_INDEX_BIT_COUNT + rangeBitCount);
      }
      emitRepeatedValues(rangeStart);
    }
    flushRows();
  }

  private Stream<BlockCursor> createCursors(RowBatch blocks) {
    return IntStream.range(0, blocks.getRowCount()).mapToObj(row -> new BlockCursor(blocks, row));
  }

  /** Returns the most fingerprints for which a range gets memory. */
  private long reserveSpilledRange() {
    long count = Math.min(valueCount, MAX_SPILLED_RANGE_VALUE_COUNT);
    while (count > MIN_RANGE_VALUE_COUNT
        && !reservation.tryResize(SPILLED_RANGE_BYTES_PER_VALUE * count)) {
      count /= 2;
    }
    return count;
  }

  /** A range must not divide the fingerprints that a block has in no particular order. */
  private int chooseRangeBitCount(long rangeValueCount) {
    long rangeCount = Math.max(1, valueCount / Math.max(MIN_RANGE_VALUE_COUNT, rangeValueCount));
    return Math.clamp(
        format.getPartitionBitCount() - LongMath.log2(rangeCount, RoundingMode.FLOOR),
        format.getUnsortedBitCount(),
        MAX_RANGE_BIT_COUNT);
  }

  /** Makes the fingerprints in {@code [start, end)} the entries, and returns the next one. */
  private long decodeRange(List<BlockCursor> cursors, long start, long end) {
    context.checkCancellation();
    entryCount = 0;
    long minValue = BlockCursor.END;
    for (BlockCursor cursor : cursors) {
      minValue = Math.min(minValue, decodeBlock(cursor, start, end));
    }
    for (Iterator<RowBatch> spilled = file.readBatches(); spilled.hasNext(); ) {
      context.checkCancellation();
      for (BlockCursor cursor : createCursors(spilled.next()).toList()) {
        while (cursor.getValue() < start) {
          cursor.advanceValue();
        }
        minValue = Math.min(minValue, decodeBlock(cursor, start, end));
      }
    }
    return minValue;
  }

  private long decodeBlock(BlockCursor cursor, long start, long end) {
    while (cursor.getValue() < end) {
      entries = ArrayGrowth.ensureLength(entries, entryCount + 1L);
      int firstIndex = entryCount;
      entryCount = cursor.readValues(end, entries, entryCount);
      for (int index = firstIndex; index < entryCount; index++) {
        entries[index] = (entries[index] - start) << TASK_INDEX_BIT_COUNT | cursor.getTaskIndex();
      }
    }
    return cursor.getValue();
  }

  /** Keeps the entries whose leading bits equal those of another. */
  private void retainCloseEntries(int rangeBitCount) {
    int bitCount =
        Math.min(
            rangeBitCount,
            LongMath.log2((long) MIN_BITS_PER_VALUE * entryCount, RoundingMode.CEILING));
    int shift = TASK_INDEX_BIT_COUNT + rangeBitCount - bitCount;
    // The words of the bits that occur alternate with those of the bits that occur again.
    int wordCount = 2 * (int) Math.ceilDiv(1L << bitCount, Long.SIZE);
    bitmaps = ArrayGrowth.ensureLength(bitmaps, wordCount);
    long[] words = bitmaps;
    long[] values = entries;
    Arrays.fill(words, 0, wordCount, 0);
    for (int index = 0; index < entryCount; index++) {
      long position = values[index] >>> shift;
      int wordIndex = 2 * (int) (position >>> 6);
      words[wordIndex + 1] |= words[wordIndex] & (1L << position);
      words[wordIndex] |= 1L << position;
    }
    int retainedCount = 0;
    for (int index = 0; index < entryCount; index++) {
      long position = values[index] >>> shift;
      values[retainedCount] = values[index];
      retainedCount += (int) (words[2 * (int) (position >>> 6) + 1] >>> position) & 1;
    }
    entryCount = retainedCount;
  }

  private void emitRepeatedValues(long rangeStart) {
    long emittedEntry = -1;
    for (int index = 1; index < entryCount; index++) {
      if ((entries[index - 1] ^ entries[index]) >>> TASK_INDEX_BIT_COUNT == 0) {
        for (int position = index - 1; position <= index; position++) {
          if (entries[position] != emittedEntry) {
            emittedEntry = entries[position];
            emitValue(
                rangeStart + (emittedEntry >>> TASK_INDEX_BIT_COUNT),
                (int) emittedEntry & ((1 << TASK_INDEX_BIT_COUNT) - 1));
          }
        }
      }
    }
  }

  private void emitValue(long fingerprint, int taskIndex) {
    outputFingerprints[outputRowCount] = fingerprint;
    outputPartitions[outputRowCount] = taskIndex / mapsPerPartition;
    if (++outputRowCount == outputFingerprints.length) {
      flushRows();
    }
  }

  private void flushRows() {
    RowBatch batch =
        new RowBatch(
            outputRowCount,
            new LongColumn(outputRowCount, outputFingerprints, null),
            new LongColumn(outputRowCount, outputPartitions, null));
    outputFingerprints = new long[RowBatch.TARGET_ROW_COUNT];
    outputPartitions = new long[RowBatch.TARGET_ROW_COUNT];
    outputRowCount = 0;
    output.addBatch(batch);
  }

  @Override
  public void close() {
    reservation.close();
    file.close();
  }
}
