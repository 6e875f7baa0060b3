package dev.keelson.execution.sort;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.PartitionedRows;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowPacker;
import dev.keelson.columnar.RowScatterer;
import dev.keelson.execution.hash.ArrayGrowth;
import java.util.ArrayList;
import java.util.List;

/**
 * Packed rows in memory, divided into buckets by the hash of their keys. Rows are added to an open
 * run, and can be read once {@link #finishRun} has ordered them by bucket.
 */
final class BucketedRows {
  static final int BUCKET_COUNT = 256;

  /** Bits that neither exchanges (the highest) nor spilling operators (the lowest) have used. */
  private static final int HASH_SHIFT = 24;

  private final RowScatterer scatterer;
  private final int unpackedRowBytes;
  private final List<PartitionedRows> runs = new ArrayList<>();
  private final ArrayArena arena = ArrayArena.createReusing();
  private long finishedRunBytes;
  private int[] buckets = {};

  BucketedRows(List<DataType> types) {
    RowPacker packer = RowPacker.forMemory(types);
    this.scatterer = new RowScatterer(packer, BUCKET_COUNT);
    this.unpackedRowBytes = packer.getUnpackedRowBytes();
  }

  void addBatch(RowBatch batch, long[] hashes) {
    int count = batch.getRowCount();
    buckets = ArrayGrowth.ensureLength(buckets, count);
    findBuckets(hashes, count, buckets);
    scatterer.addRows(batch, buckets);
  }

  private static void findBuckets(long[] hashes, int count, int[] buckets) {
    for (int row = 0; row < count; row++) {
      buckets[row] = (int) (hashes[row] >>> HASH_SHIFT) & (BUCKET_COUNT - 1);
    }
  }

  boolean isEmpty() {
    return runs.isEmpty() && scatterer.getRowCount() == 0;
  }

  int getUnpackedRowBytes() {
    return unpackedRowBytes;
  }

  /** Returns the memory that the open run needs, which is several times its finished size. */
  long getOpenRunBytes() {
    return scatterer.getRetainedBytes();
  }

  long getRetainedBytes() {
    return finishedRunBytes + getOpenRunBytes();
  }

  void finishRun() {
    if (scatterer.getRowCount() > 0) {
      runs.add(scatterer.sortRows());
      finishedRunBytes += runs.getLast().getRetainedBytes();
    }
  }

  int getRunCount() {
    return runs.size();
  }

  /** Returns the number of rows in the buckets {@code [startBucket, endBucket)}. */
  long countRows(int startBucket, int endBucket) {
    long rowCount = 0;
    for (PartitionedRows run : runs) {
      rowCount += run.getStartRow(endBucket) - run.getStartRow(startBucket);
    }
    return rowCount;
  }

  /** Passes a range of buckets to {@code consumer}, which must not retain its batches. */
  void readBuckets(int startBucket, int endBucket, BatchConsumer consumer) {
    for (PartitionedRows run : runs) {
      for (int row = run.getStartRow(startBucket); row < run.getStartRow(endBucket); ) {
        int count = run.countBatchRows(row, run.getStartRow(endBucket));
        arena.releaseArrays();
        consumer.addBatch(run.unpackRows(row, count, arena));
        row += count;
      }
    }
  }

  /** Returns a range of buckets of the only run as one batch, valid until the next read. */
  RowBatch unpackBuckets(int startBucket, int endBucket) {
    PartitionedRows run = runs.getFirst();
    arena.releaseArrays();
    return run.copyPackedRows(
        run.getStartRow(startBucket), (int) countRows(startBucket, endBucket), arena);
  }

  void removeRows() {
    scatterer.removeRows();
    runs.forEach(PartitionedRows::close);
    runs.clear();
    arena.releaseArrays();
    finishedRunBytes = 0;
  }
}
