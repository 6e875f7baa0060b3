package dev.keelson.connectors.kafka.write;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.write.ColumnConstraints;
import dev.keelson.formats.json.JsonEncoder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows as JSON records. With a primary key, a record's key is a JSON object of the key
 * columns, and a deleted key has no value.
 */
public final class RecordEncoder {
  private final int[] keyIndexes;
  private final boolean isUpsert;
  private final ColumnConstraints constraints;
  private final JsonEncoder keyEncoder;
  private final JsonEncoder valueEncoder;

  public RecordEncoder(
      List<Field> columns, ColumnConstraints constraints, int[] keyIndexes, boolean isUpsert) {
    this.constraints = constraints;
    this.keyIndexes = keyIndexes;
    this.isUpsert = isUpsert;
    keyEncoder = new JsonEncoder(Arrays.stream(keyIndexes).mapToObj(columns::get).toList());
    valueEncoder = new JsonEncoder(columns);
  }

  /** Returns a key column, a value column and, if there are constraints, each row's violation. */
  public RowBatch encodeRecords(RowBatch rows) {
    RowBatch keyRows = rows.selectColumns(keyIndexes);
    BytesColumnBuilder keys = new BytesColumnBuilder(rows.getRowCount());
    BytesColumnBuilder values = new BytesColumnBuilder(rows.getRowCount());
    BytesColumnBuilder violations = new BytesColumnBuilder(rows.getRowCount());
    ByteWriter text = new ByteWriter(0);
    for (int row = 0; row < rows.getRowCount(); row++) {
      boolean isDeleted =
          isUpsert && rows.getLongColumn(rows.getColumnCount() - 1).getLong(row) != 0;
      text.setSize(0);
      appendText(keyIndexes.length == 0 ? null : keyEncoder, keyRows, row, text, keys);
      appendText(isDeleted ? null : valueEncoder, rows, row, text, values);
      constraints
          .findViolation(rows, row)
          .filter(_ -> !isDeleted)
          .ifPresentOrElse(violations::appendString, violations::appendNull);
    }
    return constraints.isEmpty()
        ? new RowBatch(rows.getRowCount(), keys.build(), values.build())
        : new RowBatch(rows.getRowCount(), keys.build(), values.build(), violations.build());
  }

  private static void appendText(
      @Nullable JsonEncoder encoder,
      RowBatch rows,
      int row,
      ByteWriter text,
      BytesColumnBuilder output) {
    if (encoder == null) {
      output.appendNull();
    } else {
      int start = text.getSize();
      encoder.encodeRow(rows, row, text);
      output.appendBytes(text.getArray(), start, text.getSize());
    }
  }
}
