package dev.keelson.worker.shuffle;

import dev.keelson.columnar.PackedBlockEncoder;
import dev.keelson.columnar.PartitionedRows;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds runs of packed rows and interleaves them into one segment, so that a partition is one range
 * of the file however many runs a task makes.
 */
final class SegmentBuffer {
  private final int nodeIndex;
  private final int partitionCount;
  private final OutputFileWriter file;
  private final List<PartitionedRows> runs = new ArrayList<>();
  private PackedBlockEncoder encoder = new PackedBlockEncoder();
  private int rowCount;
  private long estimatedBytes;
  private long retainedBytes;
  private long writtenBytes;

  SegmentBuffer(int nodeIndex, int partitionCount, OutputFileWriter file) {
    this.nodeIndex = nodeIndex;
    this.partitionCount = partitionCount;
    this.file = file;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns roughly the size that the runs will have in the file. */
  long getEstimatedBytes() {
    return estimatedBytes;
  }

  long getRetainedBytes() {
    return retainedBytes + encoder.getRetainedBytes();
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  /** Takes ownership of {@code run}. */
  void addRun(PartitionedRows run) {
    runs.add(run);
    rowCount += run.getRowCount();
    estimatedBytes += run.estimateEncodedBytes();
    retainedBytes += run.getRetainedBytes();
  }

  void writeSegment() {
    int[] byteOffsets = new int[partitionCount + 1];
    int[] rowOffsets = new int[partitionCount + 1];
    PackedBlockEncoder.BlockConsumer output = (bytes, length) -> file.appendBytes(bytes, 0, length);
    for (int partition = 0; partition < partitionCount; partition++) {
      long endByte = byteOffsets[partition];
      for (PartitionedRows run : runs) {
        endByte += encoder.writeBlocks(run, partition, partition + 1, output);
        rowOffsets[partition + 1] += run.getStartRow(partition + 1);
      }
      byteOffsets[partition + 1] = Math.toIntExact(endByte);
    }
    file.finishSegment(nodeIndex, new SegmentIndex(null, byteOffsets, rowOffsets));
    writtenBytes += byteOffsets[partitionCount];
    removeRuns();
  }

  /** Discards the runs and frees all buffers. */
  void releaseBuffers() {
    removeRuns();
    encoder = new PackedBlockEncoder();
  }

  private void removeRuns() {
    runs.forEach(PartitionedRows::close);
    runs.clear();
    rowCount = 0;
    estimatedBytes = 0;
    retainedBytes = 0;
  }
}
