package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.hash.ArrayGrowth;
import java.util.List;

/** The rows of several {@link BucketedRows} in one spill file, readable by bucket. */
final class SpilledBuckets implements AutoCloseable {
  /** Each bucket of the file is a range of those in memory, so that its batches are larger. */
  static final int BUCKET_COUNT = 64;

  private final OperatorContext context;
  private final SpillFile file;
  private final long[] rowCounts = new long[BUCKET_COUNT];

  /** The bucket of each batch of the file. */
  private byte[] batchBuckets = {};

  private int batchCount;

  SpilledBuckets(List<DataType> types, OperatorContext context) {
    this.context = context;
    this.file = context.createSpillFile(types);
  }

  void addBuckets(BucketedRows buckets) {
    int width = BucketedRows.BUCKET_COUNT / BUCKET_COUNT;
    for (int index = 0; index < BUCKET_COUNT; index++) {
      int bucket = index;
      buckets.readBuckets(bucket * width, (bucket + 1) * width, batch -> addBatch(bucket, batch));
    }
  }

  private void addBatch(int bucket, RowBatch batch) {
    context.checkCancellation();
    file.addBatch(batch);
    rowCounts[bucket] += batch.getRowCount();
    batchBuckets = ArrayGrowth.ensureLength(batchBuckets, batchCount + 1L);
    batchBuckets[batchCount++] = (byte) bucket;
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
