package dev.keelson.columnar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Moves the words of packed batches to their partitions. It orders a group of batches in a buffer
 * that fits the L2 cache, and copies each partition's range from there. Storing single words in a
 * larger array takes about twice as long; see journal/exchange-memory-traffic.md.
 */
final class WordScatterer {
  private static final int MIN_GROUP_ROW_COUNT = 28 << 10;

  /** A shorter range is not worth a copy of its own. */
  private static final int MIN_MEAN_RANGE_LENGTH = 24;

  private static final int MAX_GROUPED_PARTITION_COUNT = 4096;

  private final int wordCount;
  private final RowWords target;
  private final int[] nextPositions;

  /** {@code startRows} has the first position of each partition, and then the row count. */
  WordScatterer(int[] startRows, int wordCount) {
    this.wordCount = wordCount;
    this.target = new RowWords(startRows[startRows.length - 1]);
    this.nextPositions = Arrays.copyOf(startRows, startRows.length - 1);
  }

  /** Returns the row count at which a group ends. */
  static int getGroupRowCount(int partitionCount) {
    return partitionCount > MAX_GROUPED_PARTITION_COUNT
        ? Integer.MAX_VALUE
        : Math.max(MIN_GROUP_ROW_COUNT, MIN_MEAN_RANGE_LENGTH * partitionCount);
  }

  RowWords getRows() {
    return target;
  }

  /**
   * Moves the next group, which has {@code rowCounts} rows per partition, and replaces each row's
   * partition in {@code destinations} by its position.
   */
  void addGroup(List<PackedBatch> batches, List<int[]> destinations, int[] rowCounts) {
    int groupRowCount = batches.stream().mapToInt(PackedBatch::getRowCount).sum();
    if (groupRowCount == target.getRowCapacity()) {
      scatterDirectly(batches, destinations);
      return;
    }
    int[] nextOffsets = new int[rowCounts.length];
    int[] shifts = new int[rowCounts.length];
    for (int partition = 0, offset = 0;
        partition < rowCounts.length;
        offset += rowCounts[partition++]) {
      nextOffsets[partition] = offset;
      shifts[partition] = nextPositions[partition] - offset;
    }
    List<int[]> offsets = new ArrayList<>();
    for (PackedBatch batch : batches) {
      int[] batchOffsets = ArrayPool.INTS.acquireArray(batch.getRowCount());
      assignOffsets(
          destinations.get(offsets.size()), batch.getRowCount(), nextOffsets, shifts, batchOffsets);
      offsets.add(batchOffsets);
    }
    long[] buffer = ArrayPool.LONGS.acquireArray(groupRowCount);
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      scatterBatches(batches, wordIndex, offsets, buffer);
      copyRanges(buffer, rowCounts, nextPositions, target.getWords(wordIndex));
    }
    ArrayPool.LONGS.releaseArray(buffer);
    offsets.forEach(ArrayPool.INTS::releaseArray);
    for (int partition = 0; partition < rowCounts.length; partition++) {
      nextPositions[partition] += rowCounts[partition];
    }
  }

  /** Moves one word of all rows at a time, so that the cache holds only one line per partition. */
  private void scatterDirectly(List<PackedBatch> batches, List<int[]> destinations) {
    for (int index = 0; index < batches.size(); index++) {
      assignPositions(destinations.get(index), batches.get(index).getRowCount(), nextPositions);
    }
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      long[] words = target.getWords(wordIndex);
      // Sequential stores load the array into the cache faster than the scattered ones would.
      Arrays.fill(words, 0, target.getRowCapacity(), 0);
      scatterBatches(batches, wordIndex, destinations, words);
    }
  }

  private static void assignPositions(int[] partitions, int count, int[] nextPositions) {
    for (int row = 0; row < count; row++) {
      partitions[row] = nextPositions[partitions[row]]++;
    }
  }

  private static void assignOffsets(
      int[] partitions, int count, int[] nextOffsets, int[] shifts, int[] offsets) {
    for (int row = 0; row < count; row++) {
      int partition = partitions[row];
      int offset = nextOffsets[partition]++;
      offsets[row] = offset;
      partitions[row] = offset + shifts[partition];
    }
  }

  private static void scatterBatches(
      List<PackedBatch> batches, int wordIndex, List<int[]> positions, long[] words) {
    for (int index = 0; index < batches.size(); index++) {
      PackedBatch batch = batches.get(index);
      scatterWords(
          batch.getRows().getWords(wordIndex), batch.getRowCount(), positions.get(index), words);
    }
  }

  static void scatterWords(long[] source, int count, int[] positions, long[] target) {
    for (int row = 0; row < count; row++) {
      target[positions[row]] = source[row];
    }
  }

  private static void copyRanges(long[] source, int[] lengths, int[] positions, long[] target) {
    for (int partition = 0, offset = 0;
        partition < lengths.length;
        offset += lengths[partition++]) {
      System.arraycopy(source, offset, target, positions[partition], lengths[partition]);
    }
  }
}
