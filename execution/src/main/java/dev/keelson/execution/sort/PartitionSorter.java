package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.hash.ArrayGrowth;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sorts rows within their partitions, leaving the order of the partitions unspecified.
 *
 * <p>It packs the rows, divides them into buckets by the hash of the partition columns, and sorts
 * one bucket at a time. The sort and the gathers that follow it then stay in the CPU cache, and
 * input that exceeds memory needs no merge unless one bucket does. Few rows, such as those between
 * two group boundaries of the producer, are sorted without packing.
 */
public final class PartitionSorter implements BatchConsumer, AutoCloseable {
  private static final long MAX_OPEN_RUN_BYTES = 256L << 20;
  private static final int MAX_UNPACKED_ROW_COUNT = 1 << 15;
  private static final long MAX_UNPACKED_BYTES = 4 << 20;

  /** Growing the buffer further costs more than packing, unless later groups reuse it. */
  private static final int MAX_FIRST_UNPACKED_ROW_COUNT = 1 << 13;

  private final int[] partitionColumns;
  private final List<DataType> types;
  private final SortOrder order;
  private final MemoryReservation unpackedReservation;
  private ReusedRowBuffer unpackedRows;
  private @Nullable BucketSorter bucketSorter;
  private boolean usesBuckets;
  private int maxUnpackedRowCount = MAX_FIRST_UNPACKED_ROW_COUNT;

  /**
   * Sorts the buckets that are spilled, large or in several runs, or all rows if there are no
   * partition columns.
   */
  private final ExternalSorter externalSorter;

  private final BucketBuffer buckets;
  private long[] hashes = {};

  public PartitionSorter(
      String ownerName,
      List<DataType> types,
      int[] partitionColumns,
      SortOrder order,
      OperatorContext context) {
    this.partitionColumns = partitionColumns;
    this.order = order;
    this.types = types;
    this.unpackedRows = new ReusedRowBuffer(types);
    this.unpackedReservation = context.createReservation(ownerName);
    this.buckets = new BucketBuffer(ownerName, types, MAX_OPEN_RUN_BYTES, context);
    this.externalSorter = new ExternalSorter(ownerName, types, order, context);
    unpackedReservation.setRevocationHandler(this::moveRowsToBuckets);
  }

  @Override
  public void addBatch(RowBatch batch) {
    if (partitionColumns.length == 0) {
      externalSorter.addBatch(batch);
      return;
    }
    if (!usesBuckets && unpackedRows.getRowCount() + batch.getRowCount() <= maxUnpackedRowCount) {
      unpackedRows.addBatch(batch);
      long byteCount =
          unpackedRows.getRetainedBytes()
              + (long) RowSorter.BYTES_PER_ROW * unpackedRows.getRowCount();
      if (byteCount > MAX_UNPACKED_BYTES || !unpackedReservation.tryResize(byteCount)) {
        moveRowsToBuckets();
      }
      return;
    }
    // The buckets take their layout from their first batch, and this one may still be packed.
    ReusedRowBuffer earlierRows = usesBuckets ? null : takeUnpackedRows();
    addToBuckets(batch);
    if (earlierRows != null) {
      earlierRows.drainRows(this::addToBuckets);
    }
  }

  /** Returns whether the rows so far are enough to repay the fixed cost of a bucket. */
  public boolean hasEnoughRows() {
    return usesBuckets || unpackedRows.getRowCount() >= RowBatch.TARGET_ROW_COUNT / 2;
  }

  private void moveRowsToBuckets() {
    takeUnpackedRows().drainRows(this::addToBuckets);
  }

  private ReusedRowBuffer takeUnpackedRows() {
    ReusedRowBuffer rows = unpackedRows;
    usesBuckets = true;
    unpackedRows = new ReusedRowBuffer(types);
    unpackedReservation.resize(0);
    return rows;
  }

  private void addToBuckets(RowBatch batch) {
    hashes = ArrayGrowth.ensureLength(hashes, batch.getRowCount());
    RowHasher.hashRowsLocally(batch, partitionColumns, hashes);
    buckets.addBatch(batch, hashes);
  }

  @Override
  public boolean retainsBatches() {
    return false;
  }

  /**
   * Passes each sorted bucket to {@code reader}, which must not keep it, and makes the sorter
   * empty.
   */
  public void drainBuckets(Consumer<SortedRows> reader) {
    if (partitionColumns.length == 0) {
      externalSorter.drainRows(reader);
      return;
    }
    maxUnpackedRowCount = MAX_UNPACKED_ROW_COUNT;
    BucketSorter sorter =
        bucketSorter == null ? new BucketSorter(types, partitionColumns, order) : bucketSorter;
    // The buffers of a sorter of large buckets are not reserved afterwards.
    bucketSorter = usesBuckets ? null : sorter;
    if (!usesBuckets) {
      unpackedRows.drainRows(batch -> reader.accept(sorter.sortRows(batch)));
      return;
    }
    buckets.drainBuckets(
        RowBatch.TARGET_ROW_COUNT,
        bucket -> {
          Optional<RowBatch> rows = bucket.tryUnpackRows(RowSorter.BYTES_PER_ROW);
          if (rows.isPresent()) {
            reader.accept(sorter.sortRows(rows.get()));
          } else {
            externalSorter.expectRows(bucket.getRowCount());
            bucket.readRows(externalSorter);
            externalSorter.drainRows(reader);
          }
        });
    buckets.clear();
    externalSorter.releaseBuffers();
    usesBuckets = false;
  }

  @Override
  public void close() {
    unpackedRows = new ReusedRowBuffer(types);
    unpackedReservation.close();
    buckets.close();
    externalSorter.close();
  }
}
