package dev.keelson.columnar;

import java.util.Arrays;
import java.util.List;

/**
 * Consecutive batches of a run, whose words are ordered by partition while they are in the CPU
 * cache. The values beside the rows stay in their batches. See journal/row-layouts.md.
 */
final class SortedGroup {
  private final List<PackedBatch> batches;

  /** For each batch, each row's index in {@link #words}. */
  private final List<int[]> offsets;

  /** The first index of each partition, and then the row count. */
  private final int[] startOffsets;

  private final RowWords words;

  /**
   * Takes {@code batches}, which must have one layout, and the partition of each of their rows.
   *
   * @param rowCounts the number of rows of each partition; it is overwritten
   */
  SortedGroup(List<PackedBatch> batches, List<int[]> partitions, int[] rowCounts) {
    this.batches = batches;
    this.offsets = partitions;
    this.startOffsets = new int[rowCounts.length + 1];
    for (int partition = 0; partition < rowCounts.length; partition++) {
      startOffsets[partition + 1] = startOffsets[partition] + rowCounts[partition];
      rowCounts[partition] = startOffsets[partition];
    }
    for (int index = 0; index < batches.size(); index++) {
      assignOffsets(partitions.get(index), batches.get(index).getRowCount(), rowCounts);
    }
    this.words = new RowWords(startOffsets[rowCounts.length]);
    scatterBatches();
  }

  private static void assignOffsets(int[] partitions, int count, int[] nextOffsets) {
    for (int row = 0; row < count; row++) {
      partitions[row] = nextOffsets[partitions[row]]++;
    }
  }

  /** Moves one word of all rows at a time, so that the cache holds only one line per partition. */
  private void scatterBatches() {
    for (int wordIndex = 0; wordIndex < batches.getLast().getWordCount(); wordIndex++) {
      long[] target = words.getWords(wordIndex);
      // Sequential stores load the array into the cache faster than the scattered ones would.
      Arrays.fill(target, 0, words.getRowCapacity(), 0);
      for (int index = 0; index < batches.size(); index++) {
        PackedBatch batch = batches.get(index);
        scatterWords(
            batch.getRows().getWords(wordIndex), batch.getRowCount(), offsets.get(index), target);
      }
    }
    batches.forEach(PackedBatch::releaseArrays);
  }

  static void scatterWords(long[] source, int count, int[] positions, long[] target) {
    for (int row = 0; row < count; row++) {
      target[positions[row]] = source[row];
    }
  }

  /** Packs the rows again if their layout is not that of {@code last}, a later batch of the run. */
  void unifyLayout(RowPacker packer, PackedBatch last) {
    if (RowPacker.haveEqualLayouts(batches.getLast(), last)) {
      return;
    }
    for (int index = 0; index < batches.size(); index++) {
      PackedBatch batch = batches.get(index);
      for (int wordIndex = 0; wordIndex < batch.getWordCount(); wordIndex++) {
        Column.gatherLongs(
            words.getWords(wordIndex),
            offsets.get(index),
            0,
            batch.getRowCount(),
            batch.getRows().getWords(wordIndex));
      }
    }
    words.releaseArrays();
    packer.unifyLayouts(batches, last);
    scatterBatches();
  }

  /** Returns the batches, which have no words. */
  List<PackedBatch> getBatches() {
    return batches;
  }

  List<int[]> getOffsets() {
    return offsets;
  }

  int[] getStartOffsets() {
    return startOffsets;
  }

  RowWords getWords() {
    return words;
  }

  /** Passes all arrays other than the words to {@link ArrayPool}. */
  void releaseOffsets() {
    offsets.forEach(ArrayPool.INTS::releaseArray);
    offsets.clear();
  }
}
