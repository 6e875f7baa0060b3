package dev.keelson.connectors.kafka.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.kafka.metadata.RecordLayout;
import dev.keelson.connectors.write.ColumnConstraints;
import dev.keelson.formats.json.JsonEncoder;
import java.util.List;
import java.util.Optional;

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

  public RecordEncoder(RecordLayout layout, ColumnConstraints constraints, boolean isUpsert) {
    List<Field> columns = layout.getColumns();
    List<Field> keyColumns = layout.resolveWrittenKeyColumns();
    this.constraints = constraints;
    this.keyIndexes = keyColumns.stream().mapToInt(columns::indexOf).toArray();
    this.isUpsert = isUpsert;
    keyEncoder =
        new JsonEncoder(
            Lists.transform(
                columns,
                column -> keyColumns.contains(column) ? layout.getKeyField(column) : column),
            keyIndexes);
    valueEncoder =
        new JsonEncoder(
            columns, layout.getValueColumns().stream().mapToInt(columns::indexOf).toArray());
  }

  boolean hasKeys() {
    return keyIndexes.length > 0;
  }

  /** Returns the record of a row, in {@code text}. */
  SinkRecord encodeRecord(RowBatch rows, int rowIndex, ByteWriter text) {
    text.setSize(0);
    if (hasKeys()) {
      keyEncoder.encodeRow(rows, rowIndex, text);
    }
    return appendValue(rows, rowIndex, text);
  }

  /** If a row violates a constraint, returns a record with the reason as its key. */
  Optional<SinkRecord> encodeRejection(RowBatch rows, int rowIndex, ByteWriter text) {
    if (constraints.isEmpty() || isDeleted(rows, rowIndex)) {
      return Optional.empty();
    }
    return constraints
        .findViolation(rows, rowIndex)
        .map(
            reason -> {
              byte[] key = reason.getBytes(UTF_8);
              text.setSize(0);
              text.writeBytes(key, 0, key.length);
              return appendValue(rows, rowIndex, text);
            });
  }

  /** {@code text} has the key, or is empty. */
  private SinkRecord appendValue(RowBatch rows, int rowIndex, ByteWriter text) {
    int valueStart = text.getSize();
    int valueLength = SinkRecord.ABSENT;
    if (!isDeleted(rows, rowIndex)) {
      valueEncoder.encodeRow(rows, rowIndex, text);
      valueLength = text.getSize() - valueStart;
    }
    int keyLength = valueStart == 0 ? SinkRecord.ABSENT : valueStart;
    return new SinkRecord(text.getArray(), 0, keyLength, valueStart, valueLength);
  }

  private boolean isDeleted(RowBatch rows, int rowIndex) {
    return isUpsert && rows.getLongColumn(rows.getColumnCount() - 1).getLong(rowIndex) != 0;
  }
}
