package dev.keelson.execution.fingerprint;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.protocol.plan.FingerprintNode;
import java.util.stream.IntStream;

/**
 * Emits the rows of input 0 whose fingerprint is in input 1, and a few others. Input 1 must end
 * first.
 */
public final class FingerprintFilterOperator implements Operator {
  private final FingerprintFormat format;
  private final BloomFilter filter;
  private final BatchConsumer output;
  private long[] fingerprints = {};
  private int[] rowIndexes = {};
  private boolean hasAllFingerprints;

  public FingerprintFilterOperator(
      FingerprintNode node, OperatorContext context, BatchConsumer output) {
    this.format = new FingerprintFormat(node);
    this.filter = new BloomFilter(context.createReservation("Fingerprint filter"));
    this.output = output;
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return false;
  }

  @Override
  public boolean prefersPackedRows() {
    return true;
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    int rowCount = batch.getRowCount();
    if (inputIndex == 1) {
      filter.addValues(batch.getLongColumn(0).getValues(), rowCount);
      return;
    }
    if (!hasAllFingerprints) {
      throw new IllegalStateException("A fingerprint filter has rows before input 1 has ended");
    }
    fingerprints = ArrayGrowth.ensureLength(fingerprints, rowCount);
    rowIndexes = ArrayGrowth.ensureLength(rowIndexes, rowCount);
    format.computeFingerprints(batch, fingerprints);
    int foundCount = filter.findValues(fingerprints, rowCount, rowIndexes);
    if (foundCount > 0) {
      int[] columns = IntStream.range(0, batch.getColumnCount()).toArray();
      output.addBatch(batch.gatherColumns(columns, rowIndexes, 0, foundCount, ArrayArena.NO_REUSE));
    }
  }

  @Override
  public void finishInput(int inputIndex) {
    if (inputIndex == 1) {
      filter.finishValues();
      hasAllFingerprints = true;
    }
  }

  @Override
  public void close() {
    filter.close();
  }
}
