package dev.keelson.connectors.file.metadata;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableColumns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Divides a table's columns into those that files store and those that partition the table. */
public record TableLayout(List<Field> columns, List<Integer> partitionIndexes) {
  public static TableLayout createLayout(TableDefinition table) {
    List<Field> columns = TypeCodec.decodeFields(table.getColumnsList());
    List<Integer> partitionIndexes =
        Arrays.stream(TableColumns.findIndexes(table, table.getPartitionColumnsList()))
            .boxed()
            .toList();
    TableLayout layout = new TableLayout(columns, partitionIndexes);
    for (Field column : layout.getPartitionColumns()) {
      if (!column.type().fields().isEmpty() || column.type().kind() == TypeKind.VARBINARY) {
        throw new KeelsonException(
            ErrorCode.UNSUPPORTED,
            "Table %s cannot be partitioned by column %s of type %s"
                .formatted(table.getName(), column.name(), column.type()));
      }
    }
    if (layout.getStoredColumns().isEmpty()) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "Table %s needs a column that is not a partition column".formatted(table.getName()));
    }
    return layout;
  }

  public List<Field> getPartitionColumns() {
    return partitionIndexes.stream().map(columns::get).toList();
  }

  public int[] getStoredIndexes() {
    return IntStream.range(0, columns.size())
        .filter(index -> !partitionIndexes.contains(index))
        .toArray();
  }

  public List<Field> getStoredColumns() {
    return Arrays.stream(getStoredIndexes()).mapToObj(columns::get).toList();
  }

  public List<PartitionValue> getPartitionValues(RowBatch batch, int rowIndex) {
    List<PartitionValue> values = new ArrayList<>();
    for (int index : partitionIndexes) {
      Field column = columns.get(index);
      values.add(
          PartitionPaths.createValue(
              column.name(), formatValue(column.type(), batch.getColumn(index), rowIndex)));
    }
    return values;
  }

  /** Spark reads an instant without a zone suffix in the time zone of its session. */
  private static @Nullable String formatValue(DataType type, Column column, int rowIndex) {
    if (type.kind() != TypeKind.TIMESTAMP_TZ) {
      return ColumnValues.getText(type, column, rowIndex);
    }
    String text = ColumnValues.getText(DataType.TIMESTAMP, column, rowIndex);
    return text == null ? null : text.replace(' ', 'T') + "Z";
  }
}
