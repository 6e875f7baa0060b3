package dev.keelson.execution.fingerprint;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.protocol.plan.FingerprintNode;
import java.util.List;

/**
 * Computes fingerprints, and describes their blocks. See journal/fingerprints.md.
 *
 * <p>A block is one row with the fingerprints of one partition and one task. It stores each as the
 * unary difference of its high bits from those of its predecessor, followed by its low bits. The
 * fingerprints of a block ascend, except in their lowest {@link #getUnsortedBitCount} bits.
 */
public final class FingerprintFormat {
  /** The columns of a block. */
  public static final List<DataType> BLOCK_TYPES =
      List.of(
          DataType.BIGINT, DataType.BIGINT, DataType.BIGINT, DataType.BIGINT, DataType.VARBINARY);

  public static final int MAX_PARTITION_BIT_COUNT = 40;

  static final int TASK_INDEX_COLUMN = 0;
  // The predecessor of the first fingerprint.
  static final int START_COLUMN = 1;
  static final int VALUE_COUNT_COLUMN = 2;
  static final int LOW_BIT_COUNT_COLUMN = 3;
  static final int DATA_COLUMN = 4;

  /** The largest scan task has about one row for each value of this many bits. */
  private static final int SORTED_BIT_COUNT = 22;

  private final int[] keyColumns;
  private final int partitionBitCount;
  private final long limit;

  FingerprintFormat(FingerprintNode node) {
    this.keyColumns = ColumnIndexes.toArray(node.getKeyColumnsList());
    this.partitionBitCount = node.getPartitionBitCount();
    this.limit = (long) node.getPartitionCount() << partitionBitCount;
  }

  /** Stores the fingerprint of row r of {@code batch} in {@code fingerprints[r]}. */
  void computeFingerprints(RowBatch batch, long[] fingerprints) {
    RowHasher.hashRows(batch, keyColumns, fingerprints);
    for (int row = 0; row < batch.getRowCount(); row++) {
      fingerprints[row] = Math.multiplyHigh(fingerprints[row] >>> 1, 2 * limit);
    }
  }

  /** Returns the exclusive upper bound of the fingerprints. */
  long getLimit() {
    return limit;
  }

  int getBitCount() {
    return Long.SIZE - Long.numberOfLeadingZeros(limit - 1);
  }

  /** Returns the bits of a fingerprint within its partition. */
  int getPartitionBitCount() {
    return partitionBitCount;
  }

  int getUnsortedBitCount() {
    return Math.clamp(getBitCount() - SORTED_BIT_COUNT, 0, partitionBitCount);
  }
}
