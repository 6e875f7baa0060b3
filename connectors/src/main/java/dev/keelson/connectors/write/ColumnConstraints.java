package dev.keelson.connectors.write;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The lengths and NOT NULL constraints that a script declares for the columns of a sink. */
public final class ColumnConstraints {
  private record Constraint(int columnIndex, Field column, boolean isNotNull, int maxLength) {}

  private final String tableName;
  private final List<Constraint> constraints = new ArrayList<>();

  public ColumnConstraints(TableDefinition table) {
    tableName = table.getName();
    List<Field> columns = TypeCodec.decodeFields(table.getColumnsList());
    for (int index = 0; index < columns.size(); index++) {
      String name = columns.get(index).name();
      boolean isNotNull = table.getNotNullColumnsList().contains(name);
      if (isNotNull || table.containsMaxLengths(name)) {
        constraints.add(
            new Constraint(
                index,
                columns.get(index),
                isNotNull,
                table.getMaxLengthsOrDefault(name, Integer.MAX_VALUE)));
      }
    }
  }

  public static ColumnConstraints ofLengths(TableDefinition table) {
    return new ColumnConstraints(table.toBuilder().clearNotNullColumns().build());
  }

  public boolean isEmpty() {
    return constraints.isEmpty();
  }

  public boolean hasViolation(RowBatch rows) {
    return !isEmpty()
        && IntStream.range(0, rows.getRowCount())
            .anyMatch(rowIndex -> findViolation(rows, rowIndex).isPresent());
  }

  /** Returns why the row is rejected, if it is. */
  public Optional<String> findViolation(RowBatch rows, int rowIndex) {
    for (Constraint constraint : constraints) {
      Column values = rows.getColumn(constraint.columnIndex());
      if (values.isNull(rowIndex)) {
        if (constraint.isNotNull()) {
          return Optional.of(
              "Column %s.%s is declared NOT NULL, but the job writes NULL to it"
                  .formatted(tableName, constraint.column().name()));
        }
      } else if (values instanceof BytesColumn strings
          && strings.getLength(rowIndex) > constraint.maxLength()) {
        long length =
            constraint.column().type().kind() == TypeKind.VARBINARY
                ? strings.getLength(rowIndex)
                : strings.getString(rowIndex).codePoints().count();
        if (length > constraint.maxLength()) {
          return Optional.of(
              "Column %s.%s is declared with length %d, but the job writes a value of length %d"
                  .formatted(
                      tableName, constraint.column().name(), constraint.maxLength(), length));
        }
      }
    }
    return Optional.empty();
  }
}
