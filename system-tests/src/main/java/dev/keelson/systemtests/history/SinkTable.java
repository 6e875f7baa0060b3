package dev.keelson.systemtests.history;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.history.Event.Content;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A table that the workload reads or writes.
 *
 * @param location the URI of a Delta table, a topic, or the name of a PostgreSQL table
 */
record SinkTable(String name, Connector connector, Schema schema, String location) {
  enum Connector {
    DELTA,
    POSTGRES,
    KAFKA
  }

  enum Schema {
    BATCH_RESULTS,
    EVENTS,
    TOTALS,
    DEAD_LETTERS,
    TIMED_EVENTS,
    OPERATOR_TOTALS,
    FINAL_ROWS,
    LATE_EVENTS
  }

  /** Returns the columns that a reader selects; for late events, an expression of DuckDB. */
  List<String> getColumnNames() {
    return switch (schema) {
      case BATCH_RESULTS -> BatchModel.COLUMNS;
      case EVENTS -> StreamModel.EVENT_COLUMNS;
      case TOTALS -> StreamModel.TOTAL_COLUMNS;
      case DEAD_LETTERS -> List.of("source_offset");
      case TIMED_EVENTS -> List.of("p", "id", "k", "t");
      case OPERATOR_TOTALS -> OperatorModel.COLUMNS;
      case FINAL_ROWS -> List.of("seconds", "g", "x", "y");
      case LATE_EVENTS -> List.of("CAST(regexp_extract(decode(record), '[0-9]{10}') AS BIGINT)");
    };
  }

  List<Field> getColumns() {
    return getColumnNames().stream()
        .map(
            column ->
                new Field(
                    column,
                    switch (column) {
                      case "quotient_sum" -> DataType.DOUBLE;
                      case "t" -> DataType.TIMESTAMP;
                      default -> DataType.BIGINT;
                    }))
        .toList();
  }

  Content getContent() {
    return switch (schema) {
      case BATCH_RESULTS -> Content.BATCH_RESULTS;
      case EVENTS, TOTALS -> Content.STREAM_TOTALS;
      case DEAD_LETTERS -> Content.DEAD_LETTERS;
      case OPERATOR_TOTALS -> Content.OPERATOR_TOTALS;
      case TIMED_EVENTS, FINAL_ROWS -> Content.FINAL_ROWS;
      case LATE_EVENTS -> Content.LATE_EVENTS;
    };
  }

  /** Returns the table's rows in the form that {@link #getContent} defines. */
  List<List<Long>> summarizeRows(List<double[]> rows) {
    return switch (schema) {
      case BATCH_RESULTS -> BatchModel.summarizeRows(rows);
      case EVENTS -> StreamModel.aggregateEvents(rows);
      default -> StreamModel.sortRows(rows);
    };
  }

  Map<String, String> createOptions(Services services) {
    return new TreeMap<>(
        switch (connector) {
          case DELTA ->
              Map.of(
                  "connector",
                  "delta",
                  "path",
                  location,
                  "vacuum.retention",
                  DeltaFileAuditor.RETENTION.toSeconds() + " s",
                  "log.retention",
                  DeltaFileAuditor.RETENTION.toSeconds() + " s");
          case POSTGRES ->
              Map.of(
                  "connector",
                  "jdbc",
                  "url",
                  services.jdbcUrl(),
                  "table-name",
                  location,
                  "username",
                  services.username(),
                  "password",
                  "${env:" + KafkaBillingEndpoints.PASSWORD_VARIABLE + "}");
          case KAFKA ->
              Map.of(
                  "connector",
                  "kafka",
                  "topic",
                  location,
                  "properties.bootstrap.servers",
                  services.bootstrapServers(),
                  "format",
                  "json");
        });
  }

  boolean holdsDeadLetters() {
    return schema == Schema.DEAD_LETTERS || schema == Schema.LATE_EVENTS;
  }

  private String getConstraint() {
    return switch (schema) {
      case TOTALS -> ", PRIMARY KEY (p, g) NOT ENFORCED";
      case OPERATOR_TOTALS -> ", PRIMARY KEY (q, g) NOT ENFORCED";
      case TIMED_EVENTS ->
          ", WATERMARK FOR t AS t - INTERVAL '%d' SECOND"
              .formatted(TimedEvent.WATERMARK_DELAY_SECONDS);
      default -> "";
    };
  }

  String createStatement(Services services) {
    String columns =
        getColumns().stream()
            .map(column -> column.name() + " " + column.type())
            .collect(Collectors.joining(", ", "(", getConstraint() + ")"));
    return "CREATE TABLE %s %s WITH (%s);\n"
        .formatted(
            name,
            holdsDeadLetters() ? "" : columns,
            createOptions(services).entrySet().stream()
                .map(
                    option ->
                        "'%s' = '%s'"
                            .formatted(option.getKey(), option.getValue().replace("'", "''")))
                .collect(Collectors.joining(", ")));
  }
}
