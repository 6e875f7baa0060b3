package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.hash.ArrayGrowth;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Sorts rows within their partitions, leaving the order of the partitions unspecified.
 *
 * <p>It packs the rows, divides them into buckets by the hash of the partition columns, and sorts
 * one bucket at a time. The sort and the gathers that follow it then stay in the CPU cache, and
 * input that exceeds memory needs no merge unless one bucket does.
 */
public final class PartitionSorter implements BatchConsumer, AutoCloseable {
  private static final long MAX_OPEN_RUN_BYTES = 256L << 20;

  private final int[] partitionColumns;
  private final SortOrder order;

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
    this.buckets = new BucketBuffer(ownerName, types, MAX_OPEN_RUN_BYTES, context);
    this.externalSorter = new ExternalSorter(ownerName, types, order, context);
  }

  @Override
  public void addBatch(RowBatch batch) {
    if (partitionColumns.length == 0) {
      externalSorter.addBatch(batch);
      return;
    }
    hashes = ArrayGrowth.ensureLength(hashes, batch.getRowCount());
    RowHasher.hashRows(batch, partitionColumns, hashes);
    buckets.addBatch(batch, hashes);
  }

  @Override
  public boolean retainsBatches() {
    return false;
  }

  /** Passes each sorted bucket to {@code reader}, which must not keep it. */
  public void drainBuckets(Consumer<SortedRows> reader) {
    if (partitionColumns.length == 0) {
      externalSorter.drainRows(reader);
      return;
    }
    RowSorter sorter = new RowSorter(order);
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
  }

  @Override
  public void close() {
    buckets.close();
    externalSorter.close();
  }
}
