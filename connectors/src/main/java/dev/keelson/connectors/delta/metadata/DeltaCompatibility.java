package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.protocol.connector.StagedFile;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that rows can be added to an existing Delta table. */
public final class DeltaCompatibility {
  private DeltaCompatibility() {}

  /** Requires the same columns, in any order, and the same partitioning. */
  public static void checkLayout(DeltaSnapshot snapshot, TableLayout layout) {
    List<Field> tableColumns = DeltaSchema.decodeColumns(snapshot.getSchema());
    // The round trip normalizes the names of array elements and map entries.
    List<Field> columns = DeltaSchema.decodeColumns(DeltaSchema.encodeColumns(layout.columns()));
    if (!Set.copyOf(tableColumns).equals(Set.copyOf(columns))) {
      throw createMismatchError(
          snapshot, "columns", formatColumns(tableColumns), formatColumns(columns));
    }
    List<String> partitionNames = layout.getPartitionColumns().stream().map(Field::name).toList();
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
  }

  /** Enforces the NOT NULL constraints of a table that another engine created. */
  public static void checkNulls(DeltaSnapshot snapshot, List<StagedFile> files) {
    for (JsonNode field : snapshot.getSchema().path("fields")) {
      String name = field.path("name").asText();
      if (!field.path("nullable").asBoolean(true)
          && files.stream().anyMatch(file -> hasNulls(file, name))) {
        throw new KeelsonException(
            ErrorCode.SCHEMA_MISMATCH,
            "Column %s of Delta table %s is NOT NULL, but the job writes NULL to it"
                .formatted(name, snapshot.getTableUri()));
      }
    }
  }

  private static boolean hasNulls(StagedFile file, String column) {
    return file.getColumnsWithNullsList().contains(column)
        || file.getPartitionValuesList().contains(PartitionPaths.createValue(column, null));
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
