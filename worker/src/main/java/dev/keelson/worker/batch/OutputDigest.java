package dev.keelson.worker.batch;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.Operator;
import java.util.Arrays;

/**
 * An order-independent digest of the rows that a task outputs: the sum of a hash of each row and
 * its node. A row's values determine its partition, so the digest covers that too.
 */
final class OutputDigest {
  private long sum;

  long getValue() {
    return sum;
  }

  /** Returns an operator that adds its rows to this digest and passes them to {@code target}. */
  Operator wrapOperator(int nodeIndex, Operator target) {
    return new Operator() {
      @Override
      public void addBatch(int inputIndex, RowBatch batch) {
        addRows(nodeIndex, batch);
        target.addBatch(inputIndex, batch);
      }

      @Override
      public void finishInput(int inputIndex) {
        target.finishInput(inputIndex);
      }

      @Override
      public void finishPass() {
        target.finishPass();
      }

      @Override
      public void close() {
        target.close();
      }
    };
  }

  private void addRows(int nodeIndex, RowBatch batch) {
    long[] hashes = new long[batch.getRowCount()];
    Arrays.fill(hashes, RowHasher.hashLong(nodeIndex));
    for (Column column : batch.getColumns()) {
      RowHasher.combineColumn(column, hashes);
      for (int row = 0; row < hashes.length; row++) {
        // RowHasher does not distinguish NULL from zero.
        hashes[row] = column.isNull(row) ? RowHasher.hashLong(hashes[row]) : hashes[row];
      }
    }
    for (long hash : hashes) {
      sum += hash;
    }
  }
}
