package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.hash.ArrayGrowth;
import java.util.List;

/** The rows of several {@link BucketedRows} in one spill file, readable by bucket. */
final class SpilledBuckets implements AutoCloseable {
  private final OperatorContext context;
  private final SpillFile file;
  private final long[] rowCounts = new long[BucketedRows.BUCKET_COUNT];

  /** The bucket of each batch of the file. */
  private byte[] batchBuckets = {};

  private int batchCount;

  SpilledBuckets(List<DataType> types, OperatorContext context) {
    this.context = context;
    this.file = context.createSpillFile(types);
  }

  void addBuckets(BucketedRows buckets) {
    RowBatch batch = buckets.getBatch();
    for (int bucket = 0; bucket < BucketedRows.BUCKET_COUNT; bucket++) {
      context.checkCancellation();
      rowCounts[bucket] += buckets.getEnd(bucket) - buckets.getStart(bucket);
      for (int start = buckets.getStart(bucket); start < buckets.getEnd(bucket); ) {
        int maxCount = Math.min(RowBatch.TARGET_ROW_COUNT, buckets.getEnd(bucket) - start);
        int count = RowBatches.countRowsWithinTargetBytes(batch, start, maxCount);
        file.addBatch(batch.slice(start, count));
        batchBuckets = ArrayGrowth.ensureLength(batchBuckets, batchCount + 1L);
        batchBuckets[batchCount++] = (byte) bucket;
        start += count;
      }
    }
  }

  long getRowCount(int bucket) {
    return rowCounts[bucket];
  }

  void readBucket(int bucket, BatchConsumer output) {
    for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
      if (batchBuckets[batchIndex] == bucket) {
        context.checkCancellation();
        output.addBatch(file.readBatch(batchIndex));
      }
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
