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
  private static final String RECORD_ID_EXPRESSION =
      "CAST(regexp_extract(decode(record), '[0-9]{10}') AS BIGINT)";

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
    LATE_EVENTS,
    ACCEPTED_EVENTS,
    REJECTED_EVENTS,
    SAMPLED_EVENTS,
    JOB_NUMBERS,
    LEDGER
  }

  /** Returns the columns that a reader selects; for dead letters, expressions of DuckDB. */
  List<String> getColumnNames() {
    return switch (schema) {
      case BATCH_RESULTS -> BatchModel.COLUMNS;
      case EVENTS -> StreamModel.EVENT_COLUMNS;
      case TOTALS -> StreamModel.TOTAL_COLUMNS;
      case DEAD_LETTERS -> List.of("source_offset");
      case TIMED_EVENTS -> List.of("p", "id", "k", "t");
      case OPERATOR_TOTALS -> OperatorModel.COLUMNS;
      case FINAL_ROWS -> List.of("seconds", "g", "x", "y");
      case LATE_EVENTS -> List.of(RECORD_ID_EXPRESSION);
      case ACCEPTED_EVENTS -> List.of("id", "accepted_id");
      case REJECTED_EVENTS ->
          List.of("CAST(starts_with(source_table, 'delta') AS INT)", RECORD_ID_EXPRESSION);
      case SAMPLED_EVENTS, JOB_NUMBERS -> List.of("id");
      case LEDGER -> LedgerRow.COLUMNS;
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
      case ACCEPTED_EVENTS -> Content.ACCEPTED_EVENTS;
      case REJECTED_EVENTS -> Content.REJECTED_EVENTS;
      case SAMPLED_EVENTS -> Content.SAMPLED_EVENTS;
      case JOB_NUMBERS -> Content.JOB_NUMBERS;
      case LEDGER -> Content.LEDGER;
    };
  }

  boolean hasDefaultRetention() {
    return schema == Schema.LEDGER || schema == Schema.JOB_NUMBERS;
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
              hasDefaultRetention()
                  ? Map.of("connector", "delta", "path", location)
                  : Map.of(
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
    return schema == Schema.DEAD_LETTERS
        || schema == Schema.LATE_EVENTS
        || schema == Schema.REJECTED_EVENTS;
  }

  private String getConstraint() {
    return switch (schema) {
      case TOTALS -> ", PRIMARY KEY (p, g) NOT ENFORCED";
      case OPERATOR_TOTALS -> ", PRIMARY KEY (q, g) NOT ENFORCED";
      case TIMED_EVENTS ->
          ", WATERMARK FOR t AS t - INTERVAL '%d' SECOND"
              .formatted(TimedEvent.WATERMARK_DELAY_SECONDS);
      case ACCEPTED_EVENTS -> " NOT NULL";
      default -> "";
    };
  }

  String createStatement(Services services) {
    String columns =
        getColumns().stream()
            .map(column -> column.name() + " " + column.type())
            .collect(Collectors.joining(", ", "(", getConstraint() + ")"));
    return "CREATE TABLE %s %s WITH (%s);\n"
        .formatted(name, holdsDeadLetters() ? "" : columns, formatOptions(services));
  }

  String formatOptions(Services services) {
    return createOptions(services).entrySet().stream()
        .map(
            option ->
                "'%s' = '%s'".formatted(option.getKey(), option.getValue().replace("'", "''")))
        .collect(Collectors.joining(", "));
  }
}
