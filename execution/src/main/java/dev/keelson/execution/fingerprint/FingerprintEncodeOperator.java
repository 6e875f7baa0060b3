package dev.keelson.execution.fingerprint;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.sort.RadixSort;
import dev.keelson.protocol.plan.FingerprintNode;

/**
 * Emits the fingerprints of its input as blocks. It sorts them in runs that are as long as its
 * memory allows, because each doubling of a run saves one bit per fingerprint.
 */
public final class FingerprintEncodeOperator implements Operator {
  private static final int MAX_RUN_VALUE_COUNT = 8 << 20;
  private static final int UNRESERVED_BYTES = 1 << 20;

  private final FingerprintFormat format;
  private final int taskIndex;
  private final OperatorContext context;
  private final BatchConsumer output;
  private final MemoryReservation reservation;
  private final FingerprintBuckets buckets;
  private long[] fingerprints = {};
  private int valueCount;

  public FingerprintEncodeOperator(
      FingerprintNode node, int taskIndex, OperatorContext context, BatchConsumer output) {
    this.format = new FingerprintFormat(node);
    this.taskIndex = taskIndex;
    this.context = context;
    this.output = output;
    this.buckets = new FingerprintBuckets(format.getBitCount());
    this.reservation = context.createReservation("Fingerprint encoder");
    reservation.setRevocationHandler(this::flushRun);
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return false;
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    int rowCount = batch.getRowCount();
    fingerprints = ArrayGrowth.ensureLength(fingerprints, rowCount);
    format.computeFingerprints(batch, fingerprints);
    buckets.addValues(fingerprints, rowCount);
    valueCount += rowCount;
    long requiredBytes = buckets.getRetainedBytes() - UNRESERVED_BYTES;
    if (valueCount >= MAX_RUN_VALUE_COUNT
        || (requiredBytes > reservation.getReservedBytes()
            && !reservation.tryResize(requiredBytes))) {
      flushRun();
    }
  }

  private void flushRun() {
    if (valueCount == 0) {
      return;
    }
    BlockEncoder encoder = new BlockEncoder(format, valueCount, taskIndex, output);
    valueCount = 0;
    RadixSort sort = new RadixSort();
    long[] values = {};
    long[] scratch = {};
    for (int bucket = 0; bucket < FingerprintBuckets.BUCKET_COUNT; bucket++) {
      context.checkCancellation();
      int count = buckets.getSize(bucket);
      values = ArrayGrowth.ensureLength(values, count);
      scratch = ArrayGrowth.ensureLength(scratch, count);
      buckets.removeValues(bucket, values);
      if (format.getUnsortedBitCount() < buckets.getShift()) {
        sort.sortValues(
            values, scratch, 0, count, format.getUnsortedBitCount(), buckets.getShift());
      }
      encoder.addValues(values, count);
    }
    encoder.finishRun();
    reservation.resize(0);
  }

  @Override
  public void finishInput(int inputIndex) {
    flushRun();
  }

  @Override
  public void close() {
    reservation.close();
  }
}
