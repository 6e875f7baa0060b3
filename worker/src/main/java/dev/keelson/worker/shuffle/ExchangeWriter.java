package dev.keelson.worker.shuffle;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.PartitionedRows;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.columnar.RowPacker;
import dev.keelson.columnar.RowScatterer;
import dev.keelson.execution.Operator;
import dev.keelson.execution.hash.BoundsSampler;
import dev.keelson.protocol.control.ExchangeSize;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes one exchange of a task. It sorts rows by partition in runs that fit the cache, and writes
 * the runs as a segment once its partitions are large or memory is refused.
 */
public final class ExchangeWriter implements Operator {
  // Smaller runs stay in the cache, but each block has a fixed cost; see journal/packed-rows.md.
  private static final int TARGET_BLOCK_ROW_COUNT = 1024;
  private static final int MIN_RUN_ROW_COUNT = 32 << 10;
  private static final int MAX_RUN_ROW_COUNT = 1 << 20;
  private static final int MIN_UNMERGED_ROW_COUNT = 1024;
  private static final int MAX_RUN_BYTES = 64 << 20;

  private static final int TARGET_PARTITION_BYTES = 64 << 10;
  private static final int MIN_SEGMENT_BYTES = 1 << 20;
  private static final int MAX_SEGMENT_BYTES = 64 << 20;

  /** Used without a reservation, since smaller runs would multiply the size of the index. */
  private static final int UNRESERVED_BYTES = 1 << 20;

  private final int nodeIndex;
  private final int partitionCount;
  private final int runRowCount;
  private final int[] hashColumns;
  private final boolean hasPartitionColumn;
  private final int storedColumnCount;
  private final boolean allowsGrouping;
  private final OutputFileWriter file;
  private final MemoryReservation reservation;
  private final RowScatterer scatterer;
  private final SegmentBuffer segment;
  private final long[] partitionRowCounts;
  private final BoundsSampler boundsSampler;
  // The first batches, if they are too small to choose the encodings of a whole run from.
  private final List<RowBatch> deferredBatches = new ArrayList<>();
  private long[] hashes = {};
  private int[] partitions = {};
  private long rowCount;
  private long groupedBytes;

  /** Bounds the encoded size of the segment, in which rows no longer share their strings. */
  private long maxSegmentBytes;

  /**
   * Creates a writer that appends its segments to {@code file}.
   *
   * @param allowsGrouping whether a worker runs enough tasks of the stage to gain by merging them
   */
  public ExchangeWriter(
      int nodeIndex,
      ExchangeWriteNode node,
      List<DataType> inputTypes,
      boolean allowsGrouping,
      OutputFileWriter file,
      MemoryReservation reservation) {
    this.nodeIndex = nodeIndex;
    this.partitionCount = node.getPartitionCount();
    this.runRowCount =
        partitionCount == 1
            ? MIN_UNMERGED_ROW_COUNT
            : Math.clamp(
                (long) partitionCount * TARGET_BLOCK_ROW_COUNT,
                MIN_RUN_ROW_COUNT,
                MAX_RUN_ROW_COUNT);
    this.hashColumns = node.getHashColumnsList().stream().mapToInt(Integer::intValue).toArray();
    this.hasPartitionColumn = node.getHasPartitionColumn();
    this.storedColumnCount = inputTypes.size() - (hasPartitionColumn ? 1 : 0);
    this.allowsGrouping = allowsGrouping;
    this.file = file;
    this.reservation = reservation;
    List<ColumnLayout> layouts =
        inputTypes.stream().limit(storedColumnCount).map(DataType::getLayout).toList();
    this.scatterer =
        new RowScatterer(
            partitionCount == 1
                ? RowPacker.forOrderedBlocks(layouts)
                : RowPacker.forBlocks(layouts),
            partitionCount);
    this.segment = new SegmentBuffer(nodeIndex, partitionCount, file);
    this.partitionRowCounts = new long[partitionCount];
    this.boundsSampler = new BoundsSampler(inputTypes.subList(0, storedColumnCount));
    reservation.setRevocationHandler(this::releaseMemory);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    rowCount += batch.getRowCount();
    boundsSampler.addBatch(batch);
    if (rowCount < RowPacker.MIN_SAMPLE_ROW_COUNT && canDefer(batch)) {
      deferredBatches.add(
          batch.gather(IntStream.range(0, batch.getRowCount()).toArray(), 0, batch.getRowCount()));
      return;
    }
    addRows(batch);
    addDeferredRows();
  }

  /** The order of a hash partition's rows does not matter. */
  private boolean canDefer(RowBatch batch) {
    return hashColumns.length > 0
        && batch.getRowCount() > 0
        && partitionCount > 1
        && batch.getRetainedBytes()
                + deferredBatches.stream().mapToLong(RowBatch::getRetainedBytes).sum()
            <= UNRESERVED_BYTES;
  }

  private void addDeferredRows() {
    while (!deferredBatches.isEmpty()) {
      addRows(deferredBatches.removeLast());
    }
  }

  private void addRows(RowBatch batch) {
    scatterer.addRows(batch, computePartitions(batch));
    long runBytes = scatterer.getRetainedBytes();
    if (!tryReserve(runBytes + segment.getRetainedBytes())) {
      releaseMemory();
    } else if (runBytes >= MAX_RUN_BYTES || scatterer.getRowCount() >= runRowCount) {
      flushRun();
    }
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return false;
  }

  @Override
  public boolean prefersPackedRows() {
    return true;
  }

  private void releaseMemory() {
    flushRun();
    writeSegment();
    segment.releaseBuffers();
    reservation.resize(0);
  }

  private boolean tryReserve(long byteCount) {
    long requiredBytes = byteCount - UNRESERVED_BYTES;
    return requiredBytes <= reservation.getReservedBytes() || reservation.tryResize(requiredBytes);
  }

  private int[] computePartitions(RowBatch batch) {
    int count = batch.getRowCount();
    if (partitions.length < count) {
      partitions = new int[count + count / 8];
      hashes = new long[partitionCount > 1 ? partitions.length : 0];
    }
    if (hasPartitionColumn) {
      long[] values = batch.getLongColumn(storedColumnCount).getValues();
      for (int row = 0; row < count; row++) {
        partitions[row] = (int) values[row];
      }
    } else if (partitionCount > 1) {
      RowHasher.hashRows(batch, hashColumns, hashes);
      for (int row = 0; row < count; row++) {
        partitions[row] = RowHasher.getPartition(hashes[row], partitionCount);
      }
    }
    return partitions;
  }

  private void flushRun() {
    if (scatterer.getRowCount() == 0) {
      return;
    }
    maxSegmentBytes += scatterer.getRetainedBytes();
    segment.addRun(sortRows());
    long targetBytes = Math.max(MIN_SEGMENT_BYTES, (long) partitionCount * TARGET_PARTITION_BYTES);
    if (segment.getEstimatedBytes() >= targetBytes
        || segment.getRetainedBytes() >= MAX_SEGMENT_BYTES
        || maxSegmentBytes > Integer.MAX_VALUE / 4) {
      writeSegment();
    }
  }

  private PartitionedRows sortRows() {
    PartitionedRows rows = scatterer.sortRows();
    for (int partition = 0; partition < partitionCount; partition++) {
      partitionRowCounts[partition] += rows.getRowCount(partition);
    }
    return rows;
  }

  private void writeSegment() {
    if (segment.getRowCount() > 0) {
      segment.writeSegment();
      maxSegmentBytes = 0;
    }
  }

  @Override
  public void finishPass() {
    if (partitionCount == 1) {
      flushRun();
      writeSegment();
    }
  }

  @Override
  public void finishInput(int inputIndex) {
    addDeferredRows();
    int bufferedRowCount = scatterer.getRowCount();
    if (allowsGrouping
        && bufferedRowCount == rowCount
        && PartitionGrouping.isWorthGrouping(
            partitionCount, bufferedRowCount, scatterer.getRetainedBytes())) {
      try (PartitionedRows rows = sortRows()) {
        groupedBytes = PartitionGrouping.writeSegment(nodeIndex, rows, file);
      }
    } else {
      flushRun();
      // An exchange without rows gets a segment too, so that empty differs from missing.
      if (segment.getRowCount() > 0 || rowCount == 0) {
        segment.writeSegment();
      }
    }
    close();
  }

  public ExchangeSize getSize() {
    return ExchangeSize.newBuilder()
        .setNodeIndex(nodeIndex)
        .setRowCount(rowCount)
        .setValueBounds(boundsSampler.getBounds())
        .setByteCount(segment.getWrittenBytes() + groupedBytes)
        .build();
  }

  public long[] getPartitionRowCounts() {
    return partitionRowCounts;
  }

  @Override
  public void close() {
    scatterer.removeRows();
    segment.releaseBuffers();
    reservation.close();
  }
}
