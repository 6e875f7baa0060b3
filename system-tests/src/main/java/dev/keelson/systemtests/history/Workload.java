package dev.keelson.systemtests.history;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.SinkTable.Connector;
import dev.keelson.systemtests.history.SinkTable.Schema;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.jspecify.annotations.Nullable;

/** The tables and scripts of one round. Their names start with a prefix that no other round has. */
final class Workload {
  private final Services services;
  private final String prefix;
  private final List<SinkTable> batchTables;
  private final List<SinkTable> streamTables;
  private final SinkTable input;

  Workload(Services services, String prefix) {
    this.services = services;
    this.prefix = prefix;
    batchTables =
        List.of(
            defineTable("delta_left", Connector.DELTA, Schema.BATCH_RESULTS),
            defineTable("postgres_results", Connector.POSTGRES, Schema.BATCH_RESULTS),
            defineTable("kafka_results", Connector.KAFKA, Schema.BATCH_RESULTS),
            defineTable("delta_right", Connector.DELTA, Schema.BATCH_RESULTS));
    streamTables =
        List.of(
            defineTable("delta_totals", Connector.DELTA, Schema.TOTALS),
            defineTable("postgres_totals", Connector.POSTGRES, Schema.TOTALS),
            defineTable("kafka_events", Connector.KAFKA, Schema.EVENTS),
            defineTable("delta_events", Connector.DELTA, Schema.EVENTS),
            defineTable("dead_letters", Connector.DELTA, Schema.DEAD_LETTERS));
    input = defineTable("events", Connector.KAFKA, Schema.EVENTS);
  }

  Services getServices() {
    return services;
  }

  String getInputTopic() {
    return input.location();
  }

  List<SinkTable> listBatchTables() {
    return batchTables;
  }

  List<SinkTable> listTables() {
    return Stream.concat(batchTables.stream(), streamTables.stream()).toList();
  }

  List<SinkTable> listDeltaTables(Content content) {
    return listTables().stream()
        .filter(table -> table.connector() == Connector.DELTA && table.getContent() == content)
        .toList();
  }

  /** An output topic has one partition, so that its last stable offset ends a transaction. */
  void createTopics() throws ExecutionException, InterruptedException {
    try (Admin admin = services.createAdmin()) {
      admin
          .createTopics(
              listTopics().stream()
                  .map(
                      topic ->
                          new NewTopic(
                              topic,
                              Optional.of(
                                  topic.equals(getInputTopic()) ? StreamModel.PARTITION_COUNT : 1),
                              Optional.empty()))
                  .toList())
          .all()
          .get();
    }
  }

  void deleteTables() throws ExecutionException, InterruptedException, SQLException {
    try (Admin admin = services.createAdmin();
        Connection connection = services.openConnection();
        Statement statement = connection.createStatement()) {
      admin.deleteTopics(listTopics()).all().get();
      for (SinkTable table : listTables()) {
        if (table.connector() == Connector.POSTGRES) {
          statement.execute("DROP TABLE IF EXISTS " + table.location());
        }
      }
    }
    services.store().deleteDirectory(services.dataUri() + "/" + prefix, Set.of());
  }

  SubmitJobRequest createBatchRequest(long batchNumber) {
    StringBuilder script = new StringBuilder(createStatements(batchTables));
    script.append(BatchModel.createViews(batchNumber));
    batchTables.forEach(
        table -> script.append("INSERT INTO %s SELECT * FROM results;\n".formatted(table.name())));
    return SubmitJobRequest.forScript(script.toString())
        .withRequestId(prefix + "-batch-" + batchNumber);
  }

  SubmitJobRequest createStreamRequest(int parallelism, @Nullable String resumeJobId) {
    StringBuilder script = new StringBuilder(createStatements(streamTables));
    script.append(input.createStatement(services));
    for (SinkTable table : streamTables) {
      if (table.schema() != Schema.DEAD_LETTERS) {
        String query =
            table.schema() == Schema.TOTALS
                ? StreamModel.createTotalsQuery("events")
                : "SELECT * FROM events";
        script.append("INSERT INTO %s %s;\n".formatted(table.name(), query));
      }
    }
    return SubmitJobRequest.forScript(script.toString())
        .withOptions(
            Map.of(
                "execution.checkpointing.interval", "500 ms",
                "stream.dead-letter-table", "dead_letters",
                "parallelism.default", Integer.toString(parallelism)))
        .withResumeJobId(resumeJobId);
  }

  /** Returns a query for the rows of {@code tables}, each preceded by its table's index. */
  SubmitJobRequest createQueryRequest(List<SinkTable> tables) {
    StringJoiner query = new StringJoiner(" UNION ALL ", createStatements(tables), "");
    for (SinkTable table : tables) {
      query.add(
          "SELECT %d, t.* FROM (%s) AS t"
              .formatted(
                  tables.indexOf(table),
                  table.schema() == Schema.EVENTS
                      ? StreamModel.createTotalsQuery(table.name())
                      : "SELECT * FROM " + table.name()));
    }
    return SubmitJobRequest.forScript(query.toString());
  }

  private List<String> listTopics() {
    return Stream.concat(listTables().stream(), Stream.of(input))
        .filter(table -> table.connector() == Connector.KAFKA)
        .map(SinkTable::location)
        .toList();
  }

  private String createStatements(List<SinkTable> tables) {
    return tables.stream()
        .map(table -> table.createStatement(services))
        .collect(Collectors.joining());
  }

  private SinkTable defineTable(String name, Connector connector, Schema schema) {
    return new SinkTable(
        name,
        connector,
        schema,
        connector == Connector.DELTA
            ? "%s/%s/%s".formatted(services.dataUri(), prefix, name)
            : prefix + "_" + name);
  }
}
