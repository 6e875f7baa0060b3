package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sorts rows within their partitions, leaving the order of the partitions unspecified.
 *
 * <p>It packs the rows, divides them into buckets by the hash of the partition columns, and sorts
 * one bucket at a time. The sort and the gathers that follow it then stay in the CPU cache, and
 * input that exceeds memory needs no merge unless one bucket does.
 */
public final class PartitionSorter implements BatchConsumer, AutoCloseable {
  /** An open run of this size is finished, which frees most of its memory. */
  private static final long MAX_OPEN_RUN_BYTES = 256L << 20;

  private final List<DataType> types;
  private final int[] partitionColumns;
  private final SortOrder order;
  private final OperatorContext context;
  private final MemoryReservation reservation;

  /**
   * Sorts the buckets that are spilled, large or in several runs, or all rows if there are no
   * partition columns.
   */
  private final ExternalSorter externalSorter;

  private final BucketedRows buckets;
  private @Nullable SpilledBuckets spilledBuckets;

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
    this.buckets = new BucketedRows(types, partitionColumns);
    reservation.setRevocationHandler(this::spillBuckets);
  }

  @Override
  public void addBatch(RowBatch batch) {
    if (partitionColumns.length == 0) {
      externalSorter.addBatch(batch);
      return;
    }
    buckets.addBatch(batch);
    if (buckets.getOpenRunBytes() > MAX_OPEN_RUN_BYTES
        || !reservation.tryResize(buckets.getRetainedBytes())) {
      buckets.finishRun();
      // With less room than this for the next run, the runs would become ever smaller.
      if (!reservation.tryResize(2 * buckets.getRetainedBytes())) {
        spillBuckets();
      }
    }
  }

  @Override
  public boolean retainsBatches() {
    return false;
  }

  /** Passes each sorted bucket to {@code reader}, which must not keep it. */
  public void drainBuckets(Consumer<SortedRows> reader) {
    if (spilledBuckets != null) {
      spillBuckets();
      for (int bucket = 0; bucket < SpilledBuckets.BUCKET_COUNT; bucket++) {
        externalSorter.expectRows(spilledBuckets.getRowCount(bucket));
        spilledBuckets.readBucket(bucket, externalSorter);
        externalSorter.drainRows(reader);
      }
    } else if (buckets.isEmpty()) {
      externalSorter.drainRows(reader);
    } else {
      drainBufferedBuckets(reader);
    }
  }

  private void drainBufferedBuckets(Consumer<SortedRows> reader) {
    buckets.finishRun();
    long bufferedBytes = buckets.getRetainedBytes();
    reservation.resize(Math.min(bufferedBytes, reservation.getReservedBytes()));
    RowSorter sorter = new RowSorter(order);
    for (int start = 0, end; start < BucketedRows.BUCKET_COUNT; start = end) {
      context.checkCancellation();
      // Small buckets are combined into one batch.
      end = start + 1;
      while (end < BucketedRows.BUCKET_COUNT
          && buckets.countRows(start, end + 1) <= RowBatch.TARGET_ROW_COUNT) {
        end++;
      }
      long rowCount = buckets.countRows(start, end);
      if (buckets.getRunCount() == 1 && tryReserveSort(bufferedBytes, rowCount)) {
        reader.accept(sorter.sortRows(buckets.unpackBuckets(start, end)));
      } else {
        externalSorter.expectRows(rowCount);
        buckets.readBuckets(start, end, externalSorter);
        externalSorter.drainRows(reader);
      }
    }
  }

  /** Reserves the memory to unpack and sort {@code rowCount} rows, unless they are one batch. */
  private boolean tryReserveSort(long bufferedBytes, long rowCount) {
    // The packed words of a row are at most as large as its columns.
    long byteCount =
        bufferedBytes + rowCount * (2L * buckets.getUnpackedRowBytes() + RowSorter.BYTES_PER_ROW);
    return rowCount <= RowBatch.TARGET_ROW_COUNT
        || byteCount <= reservation.getReservedBytes()
        || reservation.tryResize(byteCount);
  }

  private void spillBuckets() {
    if (buckets.isEmpty()) {
      return;
    }
    if (spilledBuckets == null) {
      spilledBuckets = new SpilledBuckets(types, context);
    }
    buckets.finishRun();
    spilledBuckets.addBuckets(buckets);
    buckets.removeRows();
    reservation.resize(0);
  }

  @Override
  public void close() {
    buckets.removeRows();
    if (spilledBuckets != null) {
      spilledBuckets.close();
    }
    externalSorter.close();
    reservation.close();
  }
}
