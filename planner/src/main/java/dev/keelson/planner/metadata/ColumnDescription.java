package dev.keelson.planner.metadata;

import dev.keelson.columnar.Field;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * What DESCRIBE and the information schema show of a column.
 *
 * @param extraInfo names the keys that the column belongs to
 */
public record ColumnDescription(
    String name, String typeName, boolean isNullable, String extraInfo, String comment) {
  public static List<ColumnDescription> listColumns(TableDefinition table) {
    List<FieldDescriptor> columns = new ArrayList<>(table.getColumnsList());
    table
        .getComputedColumnsList()
        .forEach(column -> columns.add(column.getColumnIndex(), column.getColumn()));
    return TypeCodec.decodeFields(columns).stream()
        .map(column -> describeColumn(table, column))
        .toList();
  }

  private static ColumnDescription describeColumn(TableDefinition table, Field column) {
    String name = column.name();
    StringJoiner keys = new StringJoiner(", ");
    if (TableColumns.findName(table.getPrimaryKeyList(), name).isPresent()) {
      keys.add("primary key");
    }
    if (TableColumns.findName(table.getPartitionColumnsList(), name).isPresent()) {
      keys.add("partition key");
    }
    String length =
        table.containsMaxLengths(name) ? "(%d)".formatted(table.getMaxLengthsOrThrow(name)) : "";
    return new ColumnDescription(
        name,
        DdlText.formatType(column.type()) + length,
        !table.getNotNullColumnsList().contains(name),
        keys.toString(),
        table.getColumnCommentsOrDefault(name, ""));
  }
}
