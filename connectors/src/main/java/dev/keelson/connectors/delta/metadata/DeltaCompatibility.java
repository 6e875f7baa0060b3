package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.TableLayout;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that rows can be added to an existing Delta table. */
public final class DeltaCompatibility {
  private DeltaCompatibility() {}

  /**
   * Returns {@code layout}, followed by the table's other columns. Requires the same partitioning
   * and the same columns in any order, except that with {@code allowsOmittedColumns} the table may
   * have more nullable ones.
   */
  public static TableLayout resolveLayout(
      DeltaSnapshot snapshot, TableLayout layout, boolean allowsOmittedColumns) {
    List<Field> tableColumns = DeltaSchema.decodeColumns(snapshot.getSchema());
    List<Field> columns = normalizeColumns(layout);
    List<Field> omittedColumns =
        tableColumns.stream().filter(column -> !columns.contains(column)).toList();
    List<String> requiredNames = listNotNullColumns(snapshot);
    if (!tableColumns.containsAll(columns)
        || omittedColumns.stream()
            .anyMatch(column -> !allowsOmittedColumns || requiredNames.contains(column.name()))) {
      throw createMismatchError(
          snapshot, "columns", formatColumns(tableColumns), formatColumns(columns));
    }
    List<String> partitionNames = Lists.transform(layout.getPartitionColumns(), Field::name);
    if (!Set.copyOf(snapshot.getPartitionColumnNames()).equals(Set.copyOf(partitionNames))) {
      throw createMismatchError(
          snapshot, "PARTITIONED BY", snapshot.getPartitionColumnNames(), partitionNames);
    }
    for (JsonNode field : snapshot.getSchema().path("fields")) {
      if (Stream.of("nullable", "containsNull", "valueContainsNull")
          .flatMap(key -> field.path("type").findValues(key).stream())
          .anyMatch(flag -> !flag.asBoolean(true))) {
        throw new KeelsonException(
            ErrorCode.UNSUPPORTED,
            "Cannot write Delta table %s: column %s has a nested NOT NULL constraint"
                .formatted(snapshot.getTableUri(), field.path("name")));
      }
    }
    return new TableLayout(
        Stream.concat(layout.columns().stream(), omittedColumns.stream()).toList(),
        layout.partitionIndexes());
  }

  public static boolean hasSameLayout(DeltaSnapshot snapshot, TableLayout layout) {
    return Set.copyOf(DeltaSchema.decodeColumns(snapshot.getSchema()))
            .equals(Set.copyOf(normalizeColumns(layout)))
        && snapshot
            .getPartitionColumnNames()
            .equals(Lists.transform(layout.getPartitionColumns(), Field::name));
  }

  /** Returns the NOT NULL constraints of a table that another engine created. */
  public static List<String> listNotNullColumns(DeltaSnapshot snapshot) {
    return snapshot
        .getSchema()
        .path("fields")
        .valueStream()
        .filter(field -> !field.path("nullable").asBoolean(true))
        .map(field -> field.path("name").asText())
        .toList();
  }

  /** The round trip normalizes the names of array elements and map entries. */
  private static List<Field> normalizeColumns(TableLayout layout) {
    return DeltaSchema.decodeColumns(DeltaSchema.encodeColumns(layout.columns()));
  }

  private static List<String> formatColumns(List<Field> columns) {
    return columns.stream().map(column -> column.name() + " " + column.type()).toList();
  }

  private static KeelsonException createMismatchError(
      DeltaSnapshot snapshot, String aspect, List<String> actual, List<String> declared) {
    return new KeelsonException(
        ErrorCode.SCHEMA_MISMATCH,
        "Delta table %s has %s %s, but the job declares %s"
            .formatted(snapshot.getTableUri(), aspect, actual, declared));
  }
}
