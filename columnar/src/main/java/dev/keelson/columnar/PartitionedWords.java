package dev.keelson.columnar;

import java.util.List;

/**
 * The words of a run in the order of their partitions. They stay in the arrays of the run's {@link
 * SortedGroup}s, since joining the ranges of a partition costs least just before they are used.
 */
final class PartitionedWords {
  private static final int WORDS_PER_CACHE_LINE = 8;

  private final RowWords[] groupWords;
  private final int[][] groupStartOffsets;
  private final int[] startRows;
  private final int wordCount;

  /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  /** {@code startRows} has the first position of each partition, and then the row count. */
  PartitionedWords(List<SortedGroup> groups, int[] startRows, int wordCount) {
    this.groupWords = groups.stream().map(SortedGroup::getWords).toArray(RowWords[]::new);
    this.groupStartOffsets =
        groups.stream().map(SortedGroup::getStartOffsets).toArray(int[][]::new);
    this.startRows = startRows;
    this.wordCount = wordCount;
  }

  /** Takes words that are already in order. */
  PartitionedWords(RowWords words, int[] startRows, int wordCount) {
    this.groupWords = new RowWords[] {words};
    this.groupStartOffsets = new int[][] {startRows};
    this.startRows = startRows;
    this.wordCount = wordCount;
  }

  /** Returns the partition of the row at {@code position}, given the start of each partition. */
  static int findPartition(int[] starts, int position) {
    int partition = 0;
    for (int length = starts.length - 1; length > 1; length -= length >>> 1) {
      int middle = partition + (length >>> 1);
      partition = starts[middle] <= position ? middle : partition;
    }
    return partition;
  }

  /** Copies the rows {@code [offset, offset + count)} to the first rows of {@code target}. */
  void copyRows(int offset, int count, RowWords target) {
    if (groupWords.length == 1) {
      copyRange(groupWords[0], offset, count, target, 0);
      return;
    }
    int partition = findPartition(startRows, offset);
    if (offset == startRows[partition]) {
      prefetchRows(partition, offset + count);
    }
    int skippedCount = offset - startRows[partition];
    for (int copiedCount = 0; copiedCount < count; partition++) {
      for (int group = 0; group < groupWords.length && copiedCount < count; group++) {
        int start = groupStartOffsets[group][partition] + skippedCount;
        int length = groupStartOffsets[group][partition + 1] - start;
        skippedCount = Math.max(0, -length);
        if (length > 0) {
          length = Math.min(length, count - copiedCount);
          copyRange(groupWords[group], start, length, target, copiedCount);
          copiedCount += length;
        }
      }
    }
  }

  /**
   * Loads the partitions from {@code startPartition} that end by row {@code endRow} into the CPU
   * cache. These loads overlap their cache misses, whereas each short copy would wait for its own.
   */
  private void prefetchRows(int startPartition, int endRow) {
    int endPartition = startPartition;
    while (endPartition < startRows.length - 1 && startRows[endPartition + 1] <= endRow) {
      endPartition++;
    }
    long checksum = 0;
    for (int group = 0; group < groupWords.length; group++) {
      int start = groupStartOffsets[group][startPartition];
      int end = groupStartOffsets[group][endPartition];
      for (int index = 0; index < wordCount; index++) {
        long[] words = groupWords[group].getWords(index);
        for (int row = end - 1; row >= start; row -= WORDS_PER_CACHE_LINE) {
          checksum += words[row];
        }
      }
    }
    prefetchChecksum = checksum;
  }

  private void copyRange(RowWords source, int start, int length, RowWords target, int position) {
    for (int index = 0; index < wordCount; index++) {
      System.arraycopy(source.getWords(index), start, target.getWords(index), position, length);
    }
  }

  /** Like {@link RowWords#writeRows}. */
  void writeRows(int offset, int count, int bitCount, ByteWriter output) {
    if (groupWords.length == 1) {
      groupWords[0].writeRows(offset, count, bitCount, output);
    } else {
      // The pool has arrays of this length in the CPU cache.
      RowWords buffer = new RowWords(Math.max(count, RowBatch.TARGET_ROW_COUNT));
      copyRows(offset, count, buffer);
      buffer.writeRows(0, count, bitCount, output);
      buffer.releaseArrays();
    }
  }

  long getRetainedBytes() {
    long byteCount = (long) Integer.BYTES * startRows.length * (groupWords.length + 1);
    for (RowWords words : groupWords) {
      byteCount += words.getRetainedBytes();
    }
    return byteCount;
  }

  void releaseArrays() {
    for (RowWords words : groupWords) {
      words.releaseArrays();
    }
  }
}
