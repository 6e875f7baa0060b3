package dev.keelson.planner.catalog;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Applies ADD, RENAME and DROP COLUMN to the clauses of a definition that name columns. */
public final class ColumnChanges {
  private ColumnChanges() {}

  public static CatalogDefinition applyCommand(CatalogDefinition definition, TableCommand command) {
    TableDefinition table =
        applyCommand(
            definition.getTable().toBuilder()
                .putAllColumnComments(definition.getColumnCommentsMap())
                .build(),
            command);
    return definition.toBuilder()
        .clearColumnComments()
        .putAllColumnComments(table.getColumnCommentsMap())
        .setTable(table.toBuilder().clearColumnComments())
        .build();
  }

  public static TableDefinition applyCommand(TableDefinition table, TableCommand command) {
    return switch (command.getKindCase()) {
      case ADD_COLUMN -> addColumn(table, command.getAddColumn());
      case RENAME_COLUMN ->
          replaceName(
              table,
              command.getRenameColumn().getName(),
              Optional.of(command.getRenameColumn().getNewName()));
      case DROP_COLUMN -> dropColumn(table, command.getDropColumn().getName());
      default -> table;
    };
  }

  private static TableDefinition addColumn(TableDefinition table, TableCommand.AddColumn addition) {
    String name = addition.getColumn().getName();
    if (table.getColumnsCount() == 0
        || table.getColumnsList().stream()
            .anyMatch(column -> column.getName().equalsIgnoreCase(name))) {
      return table;
    }
    TableDefinition.Builder result = table.toBuilder().addColumns(addition.getColumn());
    if (addition.hasMaxLength()) {
      result.putMaxLengths(name, addition.getMaxLength());
    }
    if (addition.hasComment()) {
      result.putColumnComments(name, addition.getComment());
    }
    return result.build();
  }

  private static TableDefinition dropColumn(TableDefinition table, String name) {
    TableDefinition result = replaceName(table, name, Optional.empty());
    if (!result.getWatermarkColumn().equals(table.getWatermarkColumn())
        || result.getPrimaryKeyCount() < table.getPrimaryKeyCount()
        || (result.getColumnsCount() == 0 && table.getColumnsCount() > 0)) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "Column %s cannot be dropped, because it is in the table's WATERMARK or PRIMARY KEY, or is its only column"
              .formatted(name));
    }
    return result;
  }

  private static TableDefinition replaceName(
      TableDefinition table, String oldName, Optional<String> newName) {
    Function<String, Optional<String>> mapping =
        name -> name.equalsIgnoreCase(oldName) ? newName : Optional.of(name);
    TableDefinition.Builder result =
        table.toBuilder()
            .clearColumns()
            .clearPrimaryKey()
            .clearPartitionColumns()
            .clearNotNullColumns()
            .clearMaxLengths()
            .clearColumnComments()
            .setWatermarkColumn(mapping.apply(table.getWatermarkColumn()).orElse(""));
    for (FieldDescriptor column : table.getColumnsList()) {
      mapping
          .apply(column.getName())
          .map(column.toBuilder()::setName)
          .ifPresent(result::addColumns);
    }
    table.getPrimaryKeyList().forEach(name -> mapping.apply(name).ifPresent(result::addPrimaryKey));
    table
        .getPartitionColumnsList()
        .forEach(name -> mapping.apply(name).ifPresent(result::addPartitionColumns));
    table
        .getNotNullColumnsList()
        .forEach(name -> mapping.apply(name).ifPresent(result::addNotNullColumns));
    return result
        .putAllMaxLengths(mapKeys(table.getMaxLengthsMap(), mapping))
        .putAllColumnComments(mapKeys(table.getColumnCommentsMap(), mapping))
        .build();
  }

  private static <V> Map<String, V> mapKeys(
      Map<String, V> valuesByName, Function<String, Optional<String>> mapping) {
    Map<String, V> result = new LinkedHashMap<>();
    valuesByName.forEach(
        (name, value) -> mapping.apply(name).ifPresent(key -> result.put(key, value)));
    return result;
  }
}
