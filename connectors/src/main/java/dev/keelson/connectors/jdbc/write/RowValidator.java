package dev.keelson.connectors.jdbc.write;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import java.util.stream.IntStream;

/** Refuses values that no PostgreSQL table can store, before a commit is decided. */
public record RowValidator(PostgresSinkDefinition sink) {
  public RowBatch validateRows(RowBatch rows) {
    for (int index = 0; index < sink.columns().size(); index++) {
      Column column = rows.getColumn(index);
      if (sink.keyIndexes().contains(index)
          && IntStream.range(0, rows.getRowCount()).anyMatch(column::isNull)) {
        throw createValueError(index, "a NULL, which a primary key cannot hold");
      }
      if (sink.columns().get(index).type().kind() == TypeKind.VARCHAR
          && containsZeroByte((BytesColumn) column)) {
        throw createValueError(index, "the character U+0000, which PostgreSQL cannot store");
      }
    }
    return rows;
  }

  private static boolean containsZeroByte(BytesColumn strings) {
    for (int row = 0; row < strings.getRowCount(); row++) {
      for (int offset = strings.getStart(row); offset < strings.getEnd(row); offset++) {
        if (strings.getData()[offset] == 0) {
          return true;
        }
      }
    }
    return false;
  }

  private KeelsonException createValueError(int columnIndex, String value) {
    return new KeelsonException(
        ErrorCode.INVALID_ARGUMENT,
        "A row for %s has, in column %s, %s"
            .formatted(sink.getTableIdentity(), sink.columns().get(columnIndex).name(), value));
  }
}
