package dev.keelson.worker.shuffle;

import dev.keelson.protocol.shuffle.OutputFooter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The index of one segment of an output file. The segment is a sequence of entries that each hold
 * one partition or, in a grouped segment, a range of partitions.
 */
final class Segment {
  private final int nodeIndex;
  private final int partitionCount;
  private final SharedFile file;
  private final long position;
  // Each has one element per entry, and one for the end.
  private final int @Nullable [] partitionStarts;
  private final int[] byteOffsets;
  private final int[] rowOffsets;

  Segment(OutputFooter.Segment description, SharedFile file, long position) {
    int entryCount = description.getByteCountsCount();
    this.nodeIndex = description.getNodeIndex();
    this.file = file;
    this.position = position;
    this.partitionStarts =
        description.getPartitionStartsCount() == 0
            ? null
            : description.getPartitionStartsList().stream().mapToInt(Integer::intValue).toArray();
    this.partitionCount = partitionStarts == null ? entryCount : partitionStarts[entryCount];
    this.byteOffsets = new int[entryCount + 1];
    this.rowOffsets = new int[entryCount + 1];
    for (int entry = 0; entry < entryCount; entry++) {
      byteOffsets[entry + 1] = Math.addExact(byteOffsets[entry], description.getByteCounts(entry));
      rowOffsets[entry + 1] = Math.addExact(rowOffsets[entry], description.getRowCounts(entry));
    }
  }

  int getNodeIndex() {
    return nodeIndex;
  }

  int getPartitionCount() {
    return partitionCount;
  }

  boolean isGrouped() {
    return partitionStarts != null;
  }

  boolean isDeleted() {
    return file.isClosed();
  }

  int getByteCount() {
    return byteOffsets[byteOffsets.length - 1];
  }

  int getRowCount() {
    return rowOffsets[rowOffsets.length - 1];
  }

  /** Returns the entry that holds {@code partition}, or the entry count if none does. */
  int findEntry(int partition) {
    int boundedPartition = Math.min(partition, partitionCount);
    if (partitionStarts == null) {
      return boundedPartition;
    }
    int index = Arrays.binarySearch(partitionStarts, boundedPartition);
    return index >= 0 ? index : -index - 2;
  }

  /** Returns the first partition of {@code entry}, or the partition count for the entry count. */
  int getPartitionStart(int entry) {
    return partitionStarts == null ? entry : partitionStarts[entry];
  }

  /** Appends the bytes of the entries {@code [start, end)} to {@code target}. */
  void appendEntries(int start, int end, SliceData target) {
    int byteCount = byteOffsets[end] - byteOffsets[start];
    if (byteCount > 0) {
      target.addChunk(new Chunk.InFile(file, position + byteOffsets[start], byteCount));
      target.addRows(rowOffsets[end] - rowOffsets[start]);
    }
  }
}
