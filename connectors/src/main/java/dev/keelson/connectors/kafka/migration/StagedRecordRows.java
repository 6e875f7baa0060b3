package dev.keelson.connectors.kafka.migration;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.ResultFile;
import dev.keelson.columnar.RowBatch;
import java.io.ByteArrayInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pending writes of 6661d097 and earlier releases, which have a key column, a value
 * column and, if the table has constraints, each row's violation.
 */
public final class StagedRecordRows {
  /** Receives one row. */
  public interface RowConsumer {
    void acceptRow(byte @Nullable [] key, byte @Nullable [] value, byte @Nullable [] violation);
  }

  private StagedRecordRows() {}

  public static void readRows(byte[] content, RowConsumer output) {
    new ResultFile.Reader(new ByteArrayInputStream(content))
        .readBatches(
            batch -> {
              for (int row = 0; row < batch.getRowCount(); row++) {
                output.acceptRow(
                    getValue(batch, 0, row), getValue(batch, 1, row), getValue(batch, 2, row));
              }
            });
  }

  private static byte @Nullable [] getValue(RowBatch batch, int columnIndex, int rowIndex) {
    if (columnIndex >= batch.getColumnCount()) {
      return null;
    }
    BytesColumn column = batch.getBytesColumn(columnIndex);
    return column.isNull(rowIndex) ? null : column.getBytes(rowIndex);
  }
}
