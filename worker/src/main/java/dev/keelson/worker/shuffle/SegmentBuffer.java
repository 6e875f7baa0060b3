package dev.keelson.worker.shuffle;

import dev.keelson.columnar.BatchEncoder;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.PartitionedRows;
import dev.keelson.columnar.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Holds encoded runs, each ordered by partition, and interleaves them into one segment, so that a
 * partition is one range of the file however many runs a task makes.
 */
final class SegmentBuffer {
  private final int nodeIndex;
  private final int partitionCount;
  private final OutputFileWriter file;
  private final BatchEncoder encoder = new BatchEncoder();
  private final int[] segmentRowCounts;
  // For each run, the offset in `bytes` of each partition and of the run's end.
  private final List<int[]> runOffsets = new ArrayList<>();
  private final ByteWriter bytes = ByteWriter.createPooled();
  private long writtenBytes;

  SegmentBuffer(int nodeIndex, int partitionCount, OutputFileWriter file) {
    this.nodeIndex = nodeIndex;
    this.partitionCount = partitionCount;
    this.file = file;
    this.segmentRowCounts = new int[partitionCount];
  }

  int getBufferedBytes() {
    return bytes.getSize();
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  long getRetainedBytes() {
    return bytes.getArray().length + (long) Integer.BYTES * partitionCount * runOffsets.size();
  }

  void addRun(PartitionedRows rows) {
    int[] offsets = new int[partitionCount + 1];
    offsets[0] = bytes.getSize();
    for (int partition = 0; partition < partitionCount; partition++) {
      segmentRowCounts[partition] += rows.getRowCount(partition);
      rows.writeBlocks(partition, partition + 1, bytes);
      offsets[partition + 1] = bytes.getSize();
    }
    runOffsets.add(offsets);
  }

  /** Adds a run to a segment that has only one partition. */
  void addRun(RowBatch batch) {
    int start = bytes.getSize();
    segmentRowCounts[0] += batch.getRowCount();
    encoder.writeBlocks(batch, 0, batch.getRowCount(), bytes);
    runOffsets.add(new int[] {start, bytes.getSize()});
  }

  void writeSegment() {
    int[] byteOffsets = new int[partitionCount + 1];
    int[] rowOffsets = new int[partitionCount + 1];
    for (int partition = 0; partition < partitionCount; partition++) {
      int byteCount = 0;
      for (int[] offsets : runOffsets) {
        file.appendBytes(bytes.getArray(), offsets[partition], offsets[partition + 1]);
        byteCount += offsets[partition + 1] - offsets[partition];
      }
      byteOffsets[partition + 1] = byteOffsets[partition] + byteCount;
      rowOffsets[partition + 1] = rowOffsets[partition] + segmentRowCounts[partition];
    }
    file.finishSegment(nodeIndex, new SegmentIndex(null, byteOffsets, rowOffsets));
    writtenBytes += bytes.getSize();
    bytes.setSize(0);
    runOffsets.clear();
    Arrays.fill(segmentRowCounts, 0);
  }

  /** Frees the buffer, which must be empty. */
  void releaseBuffer() {
    bytes.releaseArray();
  }
}
