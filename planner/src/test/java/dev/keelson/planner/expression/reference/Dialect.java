package dev.keelson.planner.expression.reference;

import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import java.util.List;
import java.util.stream.Collectors;

/** Writes types and values as the SQL of one engine. */
enum Dialect {
  KEELSON,
  POSTGRES,
  DUCKDB,
  SPARK;

  private String selectText(String keelson, String postgres, String duckDb, String spark) {
    return List.of(keelson, postgres, duckDb, spark).get(ordinal());
  }

  String formatType(DataType type) {
    Object[] components = type.fields().stream().map(field -> formatType(field.type())).toArray();
    return switch (type.kind()) {
      case TINYINT -> this == POSTGRES ? "SMALLINT" : "TINYINT";
      case DOUBLE -> this == POSTGRES ? "FLOAT8" : "DOUBLE";
      case VARCHAR -> selectText("VARCHAR", "TEXT", "VARCHAR", "STRING");
      case VARBINARY -> selectText("VARBINARY", "BYTEA", "BLOB", "BINARY");
      case TIMESTAMP -> this == SPARK ? "TIMESTAMP_NTZ" : "TIMESTAMP";
      case TIMESTAMP_TZ -> this == SPARK ? "TIMESTAMP_LTZ" : "TIMESTAMPTZ";
      case INTERVAL_DAY -> this == DUCKDB ? "INTERVAL" : "INTERVAL DAY TO SECOND";
      case INTERVAL_MONTH -> this == DUCKDB ? "INTERVAL" : "INTERVAL YEAR TO MONTH";
      case ARRAY -> selectText("ARRAY<%s>", "%s[]", "%s[]", "ARRAY<%s>").formatted(components);
      case MAP -> (this == DUCKDB ? "MAP(%s, %s)" : "MAP<%s, %s>").formatted(components);
      case ROW ->
          selectText("ROW(%s)", "ROW(%s)", "STRUCT(%s)", "STRUCT<%s>")
              .formatted(
                  type.fields().stream()
                      .map(field -> field.name() + " " + formatType(field.type()))
                      .collect(Collectors.joining(", ")));
      default -> type.toString();
    };
  }

  /** PostgreSQL's multidimensional arrays are not arrays of arrays, and it has no maps. */
  boolean hasType(DataType type) {
    return this != POSTGRES
        || type.fields().isEmpty()
        || (type.kind() == TypeKind.ARRAY && type.fields().getFirst().type().fields().isEmpty());
  }

  String formatValue(SampleValue value) {
    return "CAST(%s AS %s)".formatted(formatUntypedValue(value), formatType(value.type()));
  }

  private String formatUntypedValue(SampleValue value) {
    if (value.isNull()) {
      return "NULL";
    }
    if (value.components() != null) {
      return formatConstructor(
          value.type().kind(), value.components().stream().map(this::formatValue).toList());
    }
    String format =
        switch (value.type().kind()) {
          case VARBINARY -> selectText("X'%s'", "'\\x%s'", "UNHEX('%s')", "X'%s'");
          case INTERVAL_DAY ->
              selectText(
                  "INTERVAL '%s' SECOND",
                  "JUSTIFY_HOURS('%s s')", "INTERVAL '%s seconds'", "INTERVAL '%s' SECOND");
          case INTERVAL_MONTH -> "INTERVAL '%s' MONTH";
          default -> "'%s'";
        };
    return format.formatted(
        this == SPARK
            ? value.text().replaceAll("['\\\\]", "\\\\$0")
            : value.text().replace("'", "''"));
  }

  private String formatConstructor(TypeKind kind, List<String> components) {
    if (kind == TypeKind.MAP && this == DUCKDB) {
      return Lists.partition(components, 2).stream()
          .map(entry -> String.join(": ", entry))
          .collect(Collectors.joining(", ", "MAP {", "}"));
    }
    String format =
        switch (kind) {
          case ARRAY -> this == SPARK ? "ARRAY(%s)" : "ARRAY[%s]";
          case MAP -> "MAP(%s)";
          default -> this == SPARK ? "STRUCT(%s)" : "ROW(%s)";
        };
    return format.formatted(String.join(", ", components));
  }
}
