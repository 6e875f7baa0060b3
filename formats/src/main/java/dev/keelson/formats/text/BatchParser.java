package dev.keelson.formats.text;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import java.util.Arrays;
import java.util.List;

/** Collects parsed records into batches. Set every column of the current row, then finish it. */
public final class BatchParser {
  private static final long MAX_BATCH_BYTES = 2 << 20;

  private final ColumnParser[] columns;
  private int rowCount;
  private long recordBytes;

  public BatchParser(List<Field> columns) {
    this.columns = columns.stream().map(ColumnParser::new).toArray(ColumnParser[]::new);
  }

  public ColumnParser getColumn(int columnIndex) {
    return columns[columnIndex];
  }

  public int getColumnCount() {
    return columns.length;
  }

  public int getRowIndex() {
    return rowCount;
  }

  /** Accepts the current row, which came from {@code byteCount} bytes of input. */
  public void finishRow(int byteCount) {
    finishRows(1, byteCount);
  }

  /** Accepts {@code count} rows, which came from {@code byteCount} bytes of input in total. */
  public void finishRows(int count, int byteCount) {
    rowCount += count;
    recordBytes += byteCount;
  }

  /** Must be called after each row. */
  public void flushIfFull(BatchConsumer output) {
    if (rowCount == RowBatch.TARGET_ROW_COUNT || recordBytes >= MAX_BATCH_BYTES) {
      flushRows(output);
    }
  }

  public void flushRows(BatchConsumer output) {
    int count = rowCount;
    rowCount = 0;
    recordBytes = 0;
    if (count > 0) {
      output.addBatch(
          new RowBatch(
              count,
              Arrays.stream(columns)
                  .map(column -> column.buildColumn(count))
                  .toArray(Column[]::new)));
    }
  }
}
