package dev.keelson.execution.memory;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;

/** The sizes of batches once they are copied, when rows no longer share their byte strings. */
public final class BatchSizes {

  private BatchSizes() {}

  /** Returns how many rows of {@code rowBytes} a batch may have: from 1 to {@code maxRowCount}. */
  public static int limitRowCount(int maxRowCount, long rowBytes) {
    return Math.clamp(RowBatch.TARGET_BYTE_COUNT / Math.max(1, rowBytes), 1, maxRowCount);
  }

  public static long computeCopyBytes(RowBatch batch) {
    long byteCount = 0;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      Column column = batch.getColumn(index);
      long rowCount = column.getRowCount();
      byteCount += column.getNulls() == null ? 0 : rowCount;
      byteCount +=
          switch (column) {
            case LongColumn _ -> Long.BYTES * rowCount;
            case Int128Column _ -> 2 * Long.BYTES * rowCount;
            case BytesColumn bytes -> Integer.BYTES * rowCount + bytes.computeValueBytes();
          };
    }
    return byteCount;
  }
}
