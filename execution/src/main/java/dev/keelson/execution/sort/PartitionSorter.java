package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.columnar.RowBatches;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.memory.BatchSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sorts rows within their partitions, leaving the order of the partitions unspecified.
 *
 * <p>It divides a large input into buckets by the hash of the partition columns, and sorts one
 * bucket at a time. The sort and the gathers that follow it then stay in the CPU cache, and input
 * that exceeds memory needs no merge unless one bucket does.
 */
public final class PartitionSorter implements BatchConsumer, AutoCloseable {
  private static final int BUCKET_COUNT = 64;

  /** Up to this many rows are sorted as one bucket. */
  private static final int MAX_UNDIVIDED_ROW_COUNT = 1 << 15;

  /** Bucket {@code b} is the rows {@code [offsets[b], offsets[b + 1])}. */
  private record BucketedBatch(RowBatch batch, int[] offsets) {}

  private final List<DataType> types;
  private final int[] partitionColumns;
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final ExternalSorter sorter;
  private final List<RowBatch> pendingBatches = new ArrayList<>();
  private final List<BucketedBatch> bucketedBatches = new ArrayList<>();
  private final List<SpillFile> bucketFiles = new ArrayList<>();
  private final long[] bucketRowCounts = new long[BUCKET_COUNT];
  private int pendingRowCount;
  private long retainedBytes;
  private boolean isDivided;

  public PartitionSorter(
      String ownerName,
      List<DataType> types,
      int[] partitionColumns,
      SortOrder order,
      OperatorContext context) {
    this.types = types;
    this.partitionColumns = partitionColumns;
    this.context = context;
    this.reservation = context.createReservation(ownerName);
    this.sorter = new ExternalSorter(ownerName, types, order, context);
  }

  @Override
  public void addBatch(RowBatch batch) {
    if (partitionColumns.length == 0) {
      sorter.addBatch(batch);
      return;
    }
    RowBatch compactBatch = RetainedBatches.compactIfSparse(batch);
    pendingBatches.add(compactBatch);
    pendingRowCount += batch.getRowCount();
    retainedBytes += compactBatch.getRetainedBytes();
    if (!reservation.tryResize(retainedBytes)) {
      spillBuckets();
    } else if (pendingRowCount
        > (isDivided ? RowBatch.TARGET_ROW_COUNT / 2 : MAX_UNDIVIDED_ROW_COUNT)) {
      dividePendingBatches();
    }
  }

  /** Passes each sorted bucket to {@code reader}, which must not keep it. */
  public void drainBuckets(Consumer<SortedRows> reader) {
    if (!isDivided) {
      if (pendingRowCount > 0) {
        sorter.expectRows(pendingRowCount);
      }
      pendingBatches.forEach(sorter::addBatch);
      pendingBatches.clear();
      reservation.resize(0);
      sorter.drainRows(reader);
      return;
    }
    if (bucketFiles.isEmpty()) {
      dividePendingBatches();
    } else {
      spillBuckets();
    }
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      if (bucketRowCounts[bucket] > 0) {
        loadBucket(bucket);
        sorter.drainRows(reader);
      }
    }
  }

  private void loadBucket(int bucket) {
    context.checkCancellation();
    sorter.expectRows(bucketRowCounts[bucket]);
    if (!bucketFiles.isEmpty()) {
      try (SpillFile file = bucketFiles.get(bucket)) {
        file.readBatches().forEachRemaining(sorter::addBatch);
      }
    }
    for (BucketedBatch bucketed : bucketedBatches) {
      int start = bucketed.offsets()[bucket];
      sorter.addRange(bucketed.batch(), start, bucketed.offsets()[bucket + 1] - start);
    }
  }

  private void dividePendingBatches() {
    isDivided = true;
    if (!pendingBatches.isEmpty()) {
      bucketedBatches.add(divideBatch(RowBatches.concatenate(pendingBatches)));
      pendingBatches.clear();
      pendingRowCount = 0;
    }
  }

  private BucketedBatch divideBatch(RowBatch batch) {
    long[] hashes = RowHasher.hashRows(batch, partitionColumns);
    int[] offsets = new int[BUCKET_COUNT + 1];
    for (long hash : hashes) {
      offsets[getBucket(hash) + 1]++;
    }
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      bucketRowCounts[bucket] += offsets[bucket + 1];
      offsets[bucket + 1] += offsets[bucket];
    }
    int[] positions = offsets.clone();
    int[] rowIndexes = new int[hashes.length];
    for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
      rowIndexes[positions[getBucket(hashes[rowIndex])]++] = rowIndex;
    }
    return new BucketedBatch(batch.gather(rowIndexes, 0, rowIndexes.length), offsets);
  }

  /**
   * Uses bits that neither exchanges (the highest) nor spilling operators (the lowest) have used.
   */
  private static int getBucket(long hash) {
    return (int) (hash >>> 24) & (BUCKET_COUNT - 1);
  }

  private void spillBuckets() {
    dividePendingBatches();
    while (bucketFiles.size() < BUCKET_COUNT) {
      bucketFiles.add(context.createSpillFile(types));
    }
    RowBatchBuilder builder = RowBatchBuilder.forTypes(types, 0);
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      context.checkCancellation();
      for (BucketedBatch bucketed : bucketedBatches) {
        int start = bucketed.offsets()[bucket];
        builder.appendRange(bucketed.batch(), start, bucketed.offsets()[bucket + 1] - start);
        if (builder.isFull() || builder.getRetainedBytes() > BatchSizes.MAX_BATCH_BYTES) {
          bucketFiles.get(bucket).addBatch(builder.build());
        }
      }
      bucketFiles.get(bucket).addBatch(builder.build());
    }
    bucketedBatches.clear();
    retainedBytes = 0;
    reservation.resize(0);
  }

  @Override
  public void close() {
    pendingBatches.clear();
    bucketedBatches.clear();
    bucketFiles.forEach(SpillFile::close);
    sorter.close();
    reservation.close();
  }
}
