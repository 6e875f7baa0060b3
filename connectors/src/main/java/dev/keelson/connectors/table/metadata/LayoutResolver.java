package dev.keelson.connectors.table.metadata;

import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.table.format.TableColumn;
import dev.keelson.connectors.table.format.TableMetadata;
import dev.keelson.connectors.table.format.TableSchema;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.SinkModes;
import dev.keelson.spi.TableColumns;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks that rows can be added to an existing table. */
public final class LayoutResolver {

  private LayoutResolver() {}

  /**
   * Returns the target's layout, followed by the table's other columns. Requires the same
   * partitioning and the same columns in any order, except that with {@code allowsOmittedColumns}
   * the table may have more nullable ones, and more fields in ROW types. The result has the table's
   * fields.
   */
  public static TableLayout resolveLayout(
      TableTarget target, TableSchema schema, boolean allowsOmittedColumns) {
    TableLayout layout = target.layout();
    List<Field> tableColumns = schema.getFields();
    List<Field> declaredColumns = normalizeColumns(layout);
    List<Field> columns = new ArrayList<>(declaredColumns);
    if (allowsOmittedColumns) {
      columns.replaceAll(
          column ->
              tableColumns.stream()
                  .filter(stored -> AddedFields.containsField(stored, column))
                  .findFirst()
                  .orElse(column));
    }
    List<Field> omittedColumns =
        tableColumns.stream().filter(column -> !columns.contains(column)).toList();
    List<String> requiredNames = schema.listNotNullColumns();
    if (!tableColumns.containsAll(columns)
        || omittedColumns.stream()
            .anyMatch(column -> !allowsOmittedColumns || requiredNames.contains(column.name()))) {
      throw createMismatchError(
          target, "columns", formatColumns(tableColumns), formatColumns(columns));
    }
    List<String> partitionNames = Lists.transform(layout.getPartitionColumns(), Field::name);
    if (!Set.copyOf(schema.partitionColumnNames()).equals(Set.copyOf(partitionNames))) {
      throw createMismatchError(
          target, "PARTITIONED BY", schema.partitionColumnNames(), partitionNames);
    }
    for (TableColumn column : schema.columns()) {
      if (column.hasNestedNotNull()) {
        throw new KeelsonException(
            ErrorCode.UNSUPPORTED,
            "Cannot write %s: column %s has a nested NOT NULL constraint"
                .formatted(target.getDisplayName(), column.getName()));
      }
    }
    return new TableLayout(
        Stream.concat(
                IntStream.range(0, columns.size())
                    .mapToObj(
                        index ->
                            (columns.get(index).equals(declaredColumns.get(index))
                                    ? layout.columns()
                                    : columns)
                                .get(index)),
                omittedColumns.stream())
            .toList(),
        layout.partitionIndexes());
  }

  /**
   * Returns {@code table} with the letter case that the log gives its columns and their fields,
   * because other engines match the names in a data file exactly.
   */
  public static TableDefinition adoptStoredNames(TableSchema schema, TableDefinition table) {
    List<Field> declaredColumns = TypeCodec.decodeFields(table.getColumnsList());
    List<Field> columns = renameFields(declaredColumns, schema.getFields());
    if (columns.equals(declaredColumns)) {
      return table;
    }
    UnaryOperator<String> renamer =
        name -> columns.get(TableColumns.findIndexes(table, List.of(name))[0]).name();
    TableDefinition.Builder renamed =
        table.toBuilder()
            .clearColumns()
            .addAllColumns(TypeCodec.encodeFields(columns))
            .clearPartitionColumns()
            .addAllPartitionColumns(table.getPartitionColumnsList().stream().map(renamer).toList())
            .clearPrimaryKey()
            .addAllPrimaryKey(table.getPrimaryKeyList().stream().map(renamer).toList())
            .clearNotNullColumns()
            .addAllNotNullColumns(table.getNotNullColumnsList().stream().map(renamer).toList())
            .clearMaxLengths();
    table
        .getMaxLengthsMap()
        .forEach((name, length) -> renamed.putMaxLengths(renamer.apply(name), length));
    return renamed.build();
  }

  private static List<Field> renameFields(List<Field> fields, List<Field> storedFields) {
    return fields.stream().map(field -> renameField(field, storedFields)).toList();
  }

  private static Field renameField(Field field, List<Field> storedFields) {
    OptionalInt index =
        TableColumns.findName(Lists.transform(storedFields, Field::name), field.name());
    if (index.isEmpty()) {
      return field;
    }
    Field stored = storedFields.get(index.getAsInt());
    DataType type = field.type();
    return new Field(
        stored.name(),
        new DataType(
            type.kind(),
            type.precision(),
            type.scale(),
            renameFields(type.fields(), stored.type().fields())));
  }

  /** Throws unless matching the target's columns by name equals matching them by position. */
  public static void checkColumnOrder(TableTarget target, TableSchema schema) {
    List<String> tableNames = Lists.transform(schema.getFields(), Field::name);
    List<String> names = Lists.transform(target.layout().columns(), Field::name);
    if (Collections.indexOfSubList(tableNames, names) != 0) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s was created after the job's submission with the columns %s, but the job's query has %s; submit the job again"
              .formatted(target.getDisplayName(), tableNames, names));
    }
  }

  public static boolean hasSameLayout(TableSchema schema, TableLayout layout) {
    return Set.copyOf(schema.getFields()).equals(Set.copyOf(normalizeColumns(layout)))
        && schema
            .partitionColumnNames()
            .equals(Lists.transform(layout.getPartitionColumns(), Field::name));
  }

  /**
   * Refuses a write with another key than the table's, and one without a key that keeps stored
   * rows.
   */
  public static void checkDeclaredKey(TableTarget target, TableMetadata metadata) {
    List<String> storedKey = metadata.getPrimaryKey();
    List<String> declaredKey = target.getKeyColumnNames();
    boolean replacesAllRows =
        SinkModes.replacesRows(target.mode()) && target.layout().partitionIndexes().isEmpty();
    if (storedKey.isEmpty() || (declaredKey.isEmpty() && replacesAllRows)) {
      return;
    }
    if (!toNameSet(storedKey).equals(toNameSet(declaredKey))) {
      throw new KeelsonException(
          ErrorCode.SCHEMA_MISMATCH,
          "%s has the primary key %s, but the job declares %s. Declare PRIMARY KEY (%s) NOT ENFORCED, or change the key with CREATE OR REPLACE TABLE and a column list"
              .formatted(
                  target.getDisplayName(),
                  storedKey,
                  declaredKey.isEmpty() ? "none" : declaredKey,
                  String.join(", ", storedKey)));
    }
  }

  private static Set<String> toNameSet(List<String> names) {
    Set<String> nameSet = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    nameSet.addAll(names);
    return nameSet;
  }

  /** Gives array elements and map entries the names that a {@link TableSchema} has. */
  private static List<Field> normalizeColumns(TableLayout layout) {
    return layout.columns().stream()
        .map(column -> normalizeField(column.name(), column.type()))
        .toList();
  }

  private static Field normalizeField(String name, DataType type) {
    List<String> childNames =
        switch (type.kind()) {
          case ARRAY -> List.of("element");
          case MAP -> List.of("key", "value");
          default -> Lists.transform(type.fields(), Field::name);
        };
    List<Field> children =
        IntStream.range(0, childNames.size())
            .mapToObj(
                index -> normalizeField(childNames.get(index), type.fields().get(index).type()))
            .toList();
    return new Field(name, new DataType(type.kind(), type.precision(), type.scale(), children));
  }

  private static List<String> formatColumns(List<Field> columns) {
    return columns.stream().map(column -> column.name() + " " + column.type()).toList();
  }

  private static KeelsonException createMismatchError(
      TableTarget target, String aspect, List<String> actual, List<String> declared) {
    return new KeelsonException(
        ErrorCode.SCHEMA_MISMATCH,
        "%s has %s %s, but the job declares %s"
            .formatted(target.getDisplayName(), aspect, actual, declared));
  }
}
