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
 * A table that the workload writes.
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
    DEAD_LETTERS
  }

  List<String> getColumnNames() {
    return switch (schema) {
      case BATCH_RESULTS -> BatchModel.COLUMNS;
      case EVENTS -> StreamModel.EVENT_COLUMNS;
      case TOTALS -> StreamModel.TOTAL_COLUMNS;
      case DEAD_LETTERS -> List.of("source_offset");
    };
  }

  List<Field> getColumns() {
    return getColumnNames().stream()
        .map(
            column ->
                new Field(
                    column, column.equals("quotient_sum") ? DataType.DOUBLE : DataType.BIGINT))
        .toList();
  }

  Content getContent() {
    return switch (schema) {
      case BATCH_RESULTS -> Content.BATCH_RESULTS;
      case EVENTS, TOTALS -> Content.STREAM_TOTALS;
      case DEAD_LETTERS -> Content.DEAD_LETTERS;
    };
  }

  /** Returns the table's rows in the form that {@link #getContent} defines. */
  List<List<Long>> summarizeRows(List<double[]> rows) {
    return switch (schema) {
      case BATCH_RESULTS -> BatchModel.summarizeRows(rows);
      case EVENTS -> StreamModel.aggregateEvents(rows);
      case TOTALS, DEAD_LETTERS -> StreamModel.sortRows(rows);
    };
  }

  Map<String, String> createOptions(Services services) {
    return new TreeMap<>(
        switch (connector) {
          case DELTA -> Map.of("connector", "delta", "path", location);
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

  String createStatement(Services services) {
    String columns =
        getColumns().stream()
            .map(column -> column.name() + " " + column.type())
            .collect(
                Collectors.joining(
                    ", ",
                    "(",
                    schema == Schema.TOTALS ? ", PRIMARY KEY (p, g) NOT ENFORCED)" : ")"));
    return "CREATE TABLE %s %s WITH (%s);\n"
        .formatted(
            name,
            schema == Schema.DEAD_LETTERS ? "" : columns,
            createOptions(services).entrySet().stream()
                .map(
                    option ->
                        "'%s' = '%s'"
                            .formatted(option.getKey(), option.getValue().replace("'", "''")))
                .collect(Collectors.joining(", ")));
  }
}
