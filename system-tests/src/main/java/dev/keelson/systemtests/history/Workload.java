package dev.keelson.systemtests.history;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.SinkTable.Connector;
import dev.keelson.systemtests.history.SinkTable.Schema;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private final Map<StreamJob, List<SinkTable>> streamTables = new EnumMap<>(StreamJob.class);
  private final SinkTable leftInput;
  private final SinkTable rightInput;
  private final SinkTable input;
  private final SinkTable ledger;
  private final SinkTable repairedTable;
  private final List<SinkTable> resolutionTables;
  private final Map<String, String> streamOptions = new HashMap<>();

  Workload(Services services, String prefix, int extraTableCount) {
    this.services = services;
    this.prefix = prefix;
    batchTables =
        new ArrayList<>(
            List.of(
                defineTable("delta_left", Connector.DELTA, Schema.BATCH_RESULTS),
                defineTable("postgres_results", Connector.POSTGRES, Schema.BATCH_RESULTS),
                defineTable("kafka_results", Connector.KAFKA, Schema.BATCH_RESULTS),
                defineTable("delta_right", Connector.DELTA, Schema.BATCH_RESULTS)));
    for (int index = 0; index < extraTableCount; index++) {
      batchTables.addFirst(
          defineTable("delta_extra_" + index, Connector.DELTA, Schema.BATCH_RESULTS));
    }
    streamTables.put(
        StreamJob.TOTALS,
        List.of(
            defineTable("delta_totals", Connector.DELTA, Schema.TOTALS),
            defineTable("postgres_totals", Connector.POSTGRES, Schema.TOTALS),
            defineTable("kafka_events", Connector.KAFKA, Schema.EVENTS),
            defineTable("delta_events", Connector.DELTA, Schema.EVENTS),
            defineTable("dead_letters", Connector.DELTA, Schema.DEAD_LETTERS)));
    streamTables.put(
        StreamJob.OPERATORS,
        List.of(
            defineTable("delta_operators", Connector.DELTA, Schema.OPERATOR_TOTALS),
            defineTable("postgres_operators", Connector.POSTGRES, Schema.OPERATOR_TOTALS),
            defineTable("kafka_operators", Connector.KAFKA, Schema.OPERATOR_TOTALS)));
    streamTables.put(
        StreamJob.EVENT_TIME,
        List.of(
            defineTable(StreamQuery.TUMBLE.getFinalTableName(), Connector.KAFKA, Schema.FINAL_ROWS),
            defineTable(StreamQuery.HOP.getFinalTableName(), Connector.DELTA, Schema.FINAL_ROWS),
            defineTable(
                StreamQuery.SESSION.getFinalTableName(), Connector.POSTGRES, Schema.FINAL_ROWS),
            defineTable(
                StreamQuery.INTERVAL_JOIN.getFinalTableName(), Connector.DELTA, Schema.FINAL_ROWS),
            defineTable("late_events", Connector.DELTA, Schema.LATE_EVENTS)));
    ledger = defineTable("ledger", Connector.DELTA, Schema.LEDGER);
    streamTables.put(StreamJob.LEDGER, List.of(ledger));
    streamTables.put(
        StreamJob.REJECTIONS,
        List.of(
            defineTable("postgres_accepted", Connector.POSTGRES, Schema.ACCEPTED_EVENTS),
            defineTable("delta_accepted", Connector.DELTA, Schema.ACCEPTED_EVENTS),
            defineTable("rejected_events", Connector.DELTA, Schema.REJECTED_EVENTS)));
    repairedTable = defineTable("postgres_sample", Connector.POSTGRES, Schema.SAMPLED_EVENTS);
    // A checkpoint that the second sink refuses is already in the first, and not in the third.
    streamTables.put(
        StreamJob.REPAIRS,
        List.of(
            defineTable("kafka_sample", Connector.KAFKA, Schema.SAMPLED_EVENTS),
            repairedTable,
            defineTable("delta_sample", Connector.DELTA, Schema.SAMPLED_EVENTS)));
    resolutionTables =
        List.of(
            defineTable("postgres_jobs", Connector.POSTGRES, Schema.JOB_NUMBERS),
            defineTable("delta_jobs", Connector.DELTA, Schema.JOB_NUMBERS),
            defineTable("kafka_jobs", Connector.KAFKA, Schema.JOB_NUMBERS));
    leftInput = defineTable("left_events", Connector.KAFKA, Schema.TIMED_EVENTS);
    rightInput = defineTable("right_events", Connector.KAFKA, Schema.TIMED_EVENTS);
    input = defineTable("events", Connector.KAFKA, Schema.EVENTS);
  }

  Services getServices() {
    return services;
  }

  String getInputTopic() {
    return input.location();
  }

  String getTopic(TimedEvent event) {
    return (event.isLeft() ? leftInput : rightInput).location();
  }

  SinkTable getLedger() {
    return ledger;
  }

  SinkTable getRepairedTable() {
    return repairedTable;
  }

  List<SinkTable> listBatchTables() {
    return batchTables;
  }

  /** The first is the PostgreSQL table. */
  List<SinkTable> listResolutionTables() {
    return resolutionTables;
  }

  /** Returns the PostgreSQL table to which the first resolution table has a foreign key. */
  String getReferencedTableName() {
    return prefix + "_allowed_jobs";
  }

  List<SinkTable> listTables() {
    return Stream.concat(Stream.of(batchTables, resolutionTables), streamTables.values().stream())
        .flatMap(List::stream)
        .toList();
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
                              topic, Optional.of(getPartitionCount(topic)), Optional.empty()))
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
      statement.execute(
          "DROP TABLE IF EXISTS %1$s; DROP FUNCTION IF EXISTS %1$s_delay"
              .formatted(getReferencedTableName()));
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

  SubmitJobRequest createResolutionRequest(long jobNumber) {
    StringBuilder script = new StringBuilder(createStatements(resolutionTables));
    resolutionTables.forEach(
        table -> script.append("INSERT INTO %s VALUES (%d);\n".formatted(table.name(), jobNumber)));
    return SubmitJobRequest.forScript(script.toString());
  }

  String getSchemaName() {
    return prefix;
  }

  SubmitJobRequest createLedgerRequest(String statement) {
    return SubmitJobRequest.forScript(ledger.createStatement(services) + statement);
  }

  SubmitJobRequest createStreamRequest(
      StreamJob job, int parallelism, @Nullable String resumeJobId) {
    List<SinkTable> tables = Objects.requireNonNull(streamTables.get(job));
    StringBuilder script = new StringBuilder(createStatements(tables));
    script.append(createStatements(List.of(input, leftInput, rightInput)));
    script.append(
        "CREATE VIEW all_events AS SELECT * FROM left_events UNION ALL SELECT * FROM right_events;\n");
    Map<String, String> options = new HashMap<>(streamOptions);
    options.put("execution.checkpointing.interval", "500 ms");
    options.put("table.exec.source.idle-timeout", EventAppender.IDLE_TIMEOUT.toSeconds() + " s");
    options.put("parallelism.default", Integer.toString(parallelism));
    for (SinkTable table : tables) {
      if (table.holdsDeadLetters()) {
        options.put("stream.dead-letter-table", table.name());
      } else {
        script.append("INSERT INTO %s %s;\n".formatted(table.name(), createStreamQuery(table)));
      }
    }
    return SubmitJobRequest.forScript(script.toString())
        .withOptions(options)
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

  private static String createStreamQuery(SinkTable table) {
    return switch (table.schema()) {
      case TOTALS -> StreamModel.createTotalsQuery("events");
      case OPERATOR_TOTALS -> OperatorModel.createQuery();
      case FINAL_ROWS ->
          EventTimeChecker.QUERIES.stream()
              .filter(query -> query.getFinalTableName().equals(table.name()))
              .findFirst()
              .orElseThrow()
              .getSql();
      case ACCEPTED_EVENTS ->
          SampledEvents.createQuery("id, " + SampledEvents.ACCEPTED_ID_EXPRESSION);
      case SAMPLED_EVENTS -> SampledEvents.createQuery("id");
      case LEDGER -> SampledEvents.createQuery(LedgerRow.STREAM_NUMBER + ", id, 0, 0");
      default -> "SELECT * FROM events";
    };
  }

  private int getPartitionCount(String topic) {
    if (topic.equals(leftInput.location()) || topic.equals(rightInput.location())) {
      return TimedEvent.PARTITIONS_PER_TABLE;
    }
    return topic.equals(getInputTopic()) ? StreamModel.PARTITION_COUNT : 1;
  }

  private List<String> listTopics() {
    return Stream.concat(listTables().stream(), Stream.of(input, leftInput, rightInput))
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

  /** Adds an option to all stream jobs. It must precede the first request. */
  void setStreamOption(String key, String value) {
    streamOptions.put(key, value);
  }
}
