package dev.keelson.connectors.file.metadata;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * The columns that are declared with METADATA FROM. A scan reads and prunes them as partition
 * values.
 */
public record MetadataColumns(Map<String, String> keysByColumn) {
  private record Property(DataType type, Function<ObjectMetadata, String> formatter) {}

  private static final ImmutableMap<String, Property> PROPERTIES_BY_KEY =
      ImmutableMap.of(
          "file.path", new Property(DataType.VARCHAR, ObjectMetadata::uri),
          "file.name", new Property(DataType.VARCHAR, file -> ObjectUris.getFileName(file.uri())),
          "file.size", new Property(DataType.BIGINT, file -> Long.toString(file.length())));

  public static MetadataColumns parseColumns(TableDefinition table) {
    Map<String, String> keysByColumn = new LinkedHashMap<>();
    for (Field column : TypeCodec.decodeFields(table.getColumnsList())) {
      if (table.getMetadataKeysMap().get(column.name()) instanceof String key) {
        Property property = PROPERTIES_BY_KEY.get(key);
        if (property == null || !property.type().equals(column.type())) {
          throw new KeelsonException(
              ErrorCode.INVALID_OPTION,
              "Column %s is %s METADATA FROM '%s'; expected a key and its type from %s"
                  .formatted(
                      column.name(),
                      column.type(),
                      key,
                      Maps.transformValues(PROPERTIES_BY_KEY, Property::type)));
        }
        keysByColumn.put(column.name(), key);
      }
    }
    if (!keysByColumn.isEmpty() && keysByColumn.size() == table.getColumnsCount()) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "Table %s needs a column without METADATA".formatted(table.getName()));
    }
    return new MetadataColumns(keysByColumn);
  }

  /** Returns {@code table} with only the columns that its files and directories store. */
  public static TableDefinition removeColumns(TableDefinition table) {
    return table.toBuilder()
        .clearColumns()
        .addAllColumns(
            Iterables.filter(
                table.getColumnsList(), column -> !table.containsMetadataKeys(column.getName())))
        .build();
  }

  /**
   * Throws if {@code table} has a metadata column. {@code usage} tells how the job uses the table.
   */
  public static void rejectColumns(TableDefinition table, String usage) {
    if (table.getMetadataKeysCount() > 0) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "Table %s has a METADATA column, so it cannot be %s".formatted(table.getName(), usage));
    }
  }

  DataFile addValues(DataFile file) {
    if (keysByColumn.isEmpty()) {
      return file;
    }
    List<PartitionValue> values = new ArrayList<>();
    keysByColumn.forEach(
        (column, key) ->
            values.add(
                PartitionPaths.createValue(
                    column,
                    Objects.requireNonNull(PROPERTIES_BY_KEY.get(key))
                        .formatter()
                        .apply(file.object()))));
    values.addAll(file.partitionValues());
    return new DataFile(file.object(), values);
  }
}
