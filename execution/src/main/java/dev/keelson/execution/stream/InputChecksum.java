package dev.keelson.execution.stream;

import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import java.util.stream.IntStream;

/**
 * A checksum of a multiset of rows. The checksums of the parts of any partitioning add up to that
 * of the whole, so a replay can compare it at any parallelism.
 */
final class InputChecksum {
  private final int[] columnIndexes;
  private long[] hashes = new long[0];
  private long value;

  InputChecksum(int columnCount) {
    columnIndexes = IntStream.range(0, columnCount).toArray();
  }

  void addRows(RowBatch rows) {
    int rowCount = rows.getRowCount();
    if (hashes.length < rowCount) {
      hashes = new long[rowCount];
    }
    RowHasher.hashRows(rows, columnIndexes, hashes);
    long sum = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      sum += hashes[rowIndex];
    }
    value += sum;
  }

  /** Returns the checksum of the rows since the previous call. */
  long takeValue() {
    long result = value;
    value = 0;
    return result;
  }
}
