package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.memory.BatchSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sorts rows within their partitions, leaving the order of the partitions unspecified.
 *
 * <p>It divides a large input into buckets by the hash of the partition columns, and sorts one
 * bucket at a time. The sort and the gathers that follow it then stay in the CPU cache, and input
 * that exceeds memory needs no merge unless one bucket does.
 */
public final class PartitionSorter implements BatchConsumer, AutoCloseable {
  /** Up to this many rows are sorted as one bucket. */
  private static final int MAX_UNDIVIDED_ROW_COUNT = 1 << 15;

  private final List<DataType> types;
  private final int[] partitionColumns;
  private final SortOrder order;
  private final OperatorContext context;
  private final MemoryReservation reservation;

  /** Sorts each spilled bucket, or all rows if there are no partition columns. */
  private final ExternalSorter externalSorter;

  private final List<RowBatch> batches = new ArrayList<>();
  private @Nullable SpilledBuckets spilledBuckets;
  private int rowCount;
  private long neededBytes;

  public PartitionSorter(
      String ownerName,
      List<DataType> types,
      int[] partitionColumns,
      SortOrder order,
      OperatorContext context) {
    this.types = types;
    this.partitionColumns = partitionColumns;
    this.order = order;
    this.context = context;
    this.reservation = context.createReservation(ownerName);
    this.externalSorter = new ExternalSorter(ownerName, types, order, context);
    reservation.setRevocationHandler(this::spillBuckets);
  }

  @Override
  public void addBatch(RowBatch batch) {
    if (partitionColumns.length == 0) {
      externalSorter.addBatch(batch);
      return;
    }
    RowBatch compactBatch = RetainedBatches.compactIfSparse(batch);
    batches.add(compactBatch);
    rowCount += batch.getRowCount();
    // The batch, its copy in bucket order, and the sort's buffers if all rows are in one bucket.
    neededBytes +=
        compactBatch.getRetainedBytes()
            + BatchSizes.computeCopyBytes(compactBatch)
            + (long) RowSorter.BYTES_PER_ROW * batch.getRowCount();
    if (neededBytes > ExternalSorter.MAX_BUFFER_BYTES || !reservation.tryResize(neededBytes)) {
      spillBuckets();
    }
  }

  /** Passes each sorted bucket to {@code reader}, which must not keep it. */
  public void drainBuckets(Consumer<SortedRows> reader) {
    if (spilledBuckets != null) {
      spillBuckets();
      for (int bucket = 0; bucket < BucketedRows.BUCKET_COUNT; bucket++) {
        externalSorter.expectRows(spilledBuckets.getRowCount(bucket));
        spilledBuckets.readBucket(bucket, externalSorter);
        externalSorter.drainRows(reader);
      }
    } else if (batches.isEmpty()) {
      externalSorter.drainRows(reader);
    } else if (rowCount <= MAX_UNDIVIDED_ROW_COUNT) {
      reader.accept(new RowSorter(order).sortRows(RowBatches.concatenate(batches)));
    } else {
      BucketedRows buckets = divideBatches();
      RowSorter sorter = new RowSorter(order);
      for (int bucket = 0; bucket < BucketedRows.BUCKET_COUNT; bucket++) {
        context.checkCancellation();
        buckets.prefetchBucket(bucket);
        reader.accept(
            sorter.sortRows(buckets.getBatch(), buckets.getStart(bucket), buckets.getEnd(bucket)));
      }
    }
  }

  private BucketedRows divideBatches() {
    BucketedRows buckets = new BucketedRows(batches, partitionColumns);
    batches.clear();
    rowCount = 0;
    return buckets;
  }

  private void spillBuckets() {
    if (batches.isEmpty()) {
      return;
    }
    if (spilledBuckets == null) {
      spilledBuckets = new SpilledBuckets(types, context);
    }
    spilledBuckets.addBuckets(divideBatches());
    neededBytes = 0;
    reservation.resize(0);
  }

  @Override
  public void close() {
    batches.clear();
    if (spilledBuckets != null) {
      spilledBuckets.close();
    }
    externalSorter.close();
    reservation.close();
  }
}
