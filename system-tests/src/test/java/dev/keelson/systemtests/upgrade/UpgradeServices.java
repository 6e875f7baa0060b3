package dev.keelson.systemtests.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.keelson.api.client.JobState;
import dev.keelson.storage.ObjectStores;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.systemtests.harness.TcpProxy;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.MinioServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.URI;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** The servers around an upgraded cluster. Their content is exported to and imported from files. */
final class UpgradeServices implements AutoCloseable {
  // Stored plans contain these ports, so proxies bind them. No other test takes a port above 32000.
  static final int POSTGRES_PORT = 32_101;
  static final int KAFKA_PORT = 32_102;

  static final int EVENTS_PER_FILE = 200;
  static final List<JobState> FIXTURE_STATES = List.of(JobState.RUNNING, JobState.STOPPED);

  /** Covers several whole runs on a busy machine. */
  private static final Duration PORT_TIMEOUT = Duration.ofMinutes(20);

  private static final LocalDateTime START_TIME = LocalDateTime.of(2020, 1, 1, 0, 0);
  private static final String POSTGRES_FILE = "postgres.sql";
  private static final String KAFKA_FILE = "kafka-offsets.tsv";

  private final MinioServer minio = MinioServer.start();
  private final PostgresServer postgres = PostgresServer.start();
  private final KafkaServer kafka = KafkaServer.start();
  private final ObjectStores store = new ObjectStores(minio.getClientEnvironment());
  private final List<TcpProxy> proxies = new ArrayList<>();
  private final SourceTopic sourceTopic;

  /** {@code fixtureFiles} is empty for a new fixture. */
  UpgradeServices(Map<String, byte[]> fixtureFiles)
      throws IOException, InterruptedException, SQLException {
    sourceTopic = new SourceTopic(kafka, fixtureFiles);
    for (String table : InterruptedJobs.PARTIAL_JOBS) {
      executeSql("CREATE TABLE %s (k int)".formatted(table));
    }
    executeSql("CREATE TABLE %s (k int)".formatted(InterruptedJobs.UNDECIDED_LOAD));
    startProxy(POSTGRES_PORT, postgres.getJdbcUrl().substring("jdbc:".length()));
    startProxy(KAFKA_PORT, "kafka://" + kafka.getBootstrapServers());
    executeSql(
        "CREATE TABLE tariffs AS SELECT 'L' || i AS lane, i + 2 AS rate FROM generate_series(0, 2) i");
    for (JobState state : FIXTURE_STATES) {
      executeSql(
          "CREATE TABLE %s (k int PRIMARY KEY, amount bigint)".formatted(getSinkTable(state)));
      kafka.createTopic(getSinkPartition(state).topic(), 1);
    }
  }

  /** Waits for a concurrent run of the same test to release {@code port}. */
  private void startProxy(int port, String targetUri) throws InterruptedException {
    Conditions.waitUntil(
        "port %d is free".formatted(port),
        PORT_TIMEOUT,
        () -> {
          try {
            return proxies.add(new TcpProxy(port, URI.create(targetUri).getPort()));
          } catch (UncheckedIOException e) {
            return false;
          }
        });
  }

  SourceTopic getSourceTopic() {
    return sourceTopic;
  }

  Connection openConnection() throws SQLException {
    return postgres.openConnection();
  }

  Map<String, String> getNodeEnvironment() {
    return minio.getClientEnvironment();
  }

  /** Adds a file of events, one per second, that follow those of {@code fileIndex - 1}. */
  void writeEvents(int fileIndex) {
    Random random = new Random(fileIndex);
    StringBuilder lines = new StringBuilder();
    for (long index = 0; index < EVENTS_PER_FILE; index++) {
      lines.append(
          formatEvent(random, random.nextInt(7), (long) fileIndex * EVENTS_PER_FILE + index));
    }
    writeEventFile(fileIndex, lines.toString());
  }

  /** Adds an event with the key -1 that closes the windows of all earlier events. */
  void writeClosingEvent(int fileIndex) {
    writeEventFile(fileIndex, formatEvent(new Random(0), -1, (fileIndex + 1L) * EVENTS_PER_FILE));
  }

  private void writeEventFile(int fileIndex, String lines) {
    store.writeObject(
        "%s/%d.json".formatted(UpgradeJob.EVENTS_URI, fileIndex), lines.getBytes(UTF_8));
  }

  ObjectStores getStore() {
    return store;
  }

  private static String formatEvent(Random random, int key, long timeSeconds) {
    return """
        {"id": %d, "k": %d, "lane": "L%d", "weight": %d, "fee": %s, "t": "%s"}
        """
        .formatted(
            random.nextInt(60),
            key,
            random.nextInt(3),
            random.nextInt(40),
            BigDecimal.valueOf(random.nextInt(500), 2),
            DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(START_TIME.plusSeconds(timeSeconds)));
  }

  /** Returns the objects, the sinks' rows and commit markers, as file contents by name. */
  Map<String, byte[]> exportFiles()
      throws IOException, SQLException, ExecutionException, InterruptedException {
    Map<String, byte[]> files = new TreeMap<>(sourceTopic.exportBrokerFiles());
    new UpgradeFixture(files).putObjects(store);
    files.put(POSTGRES_FILE, exportPostgresRows().getBytes(UTF_8));
    files.put(KAFKA_FILE, exportKafkaOffsets().getBytes(UTF_8));
    return files;
  }

  private String exportPostgresRows() throws SQLException {
    String markerTable = "keelson_commits_v1";
    StringBuilder script =
        new StringBuilder(
            queryText(
                """
                SELECT 'CREATE TABLE %s (' || string_agg(attname || ' ' || atttypid::regtype, ', ' ORDER BY attnum)
                  || ', ' || (SELECT pg_get_constraintdef(oid) FROM pg_constraint
                    WHERE conrelid = '%1$s'::regclass AND contype = 'p') || ');'
                FROM pg_attribute WHERE attrelid = '%1$s'::regclass AND attnum > 0"""
                    .formatted(markerTable)));
    for (String table :
        List.of(
            markerTable,
            getSinkTable(JobState.RUNNING),
            getSinkTable(JobState.STOPPED),
            InterruptedJobs.PARTIAL_STREAM)) {
      script.append(
          "\nINSERT INTO %1$s SELECT * FROM json_populate_recordset(NULL::%1$s, '%2$s');"
              .formatted(table, queryText("SELECT json_agg(t) FROM %s t".formatted(table))));
    }
    return script.toString();
  }

  private String exportKafkaOffsets() throws ExecutionException, InterruptedException {
    StringBuilder lines = new StringBuilder();
    try (Admin admin = kafka.createAdmin()) {
      for (GroupListing group : admin.listGroups().all().get()) {
        admin
            .listConsumerGroupOffsets(group.groupId())
            .partitionsToOffsetAndMetadata()
            .get()
            .forEach(
                (partition, offset) ->
                    lines.append(
                        "%s\t%s\t%d\t%s\n"
                            .formatted(
                                group.groupId(),
                                partition.topic(),
                                offset.offset(),
                                offset.metadata())));
      }
    }
    return lines.toString();
  }

  /** Restores the result of {@link #exportFiles}. The Kafka topics get no records. */
  void importFiles(Map<String, byte[]> files)
      throws SQLException, ExecutionException, InterruptedException {
    new UpgradeFixture(files).extractObjects(store);
    executeSql(new String(requireNonNull(files.get(POSTGRES_FILE)), UTF_8));
    try (Admin admin = kafka.createAdmin()) {
      for (String line :
          new String(requireNonNull(files.get(KAFKA_FILE)), UTF_8).lines().toList()) {
        String[] fields = line.split("\t", -1);
        OffsetAndMetadata offset = new OffsetAndMetadata(Long.parseLong(fields[2]), fields[3]);
        admin
            .alterConsumerGroupOffsets(fields[0], Map.of(new TopicPartition(fields[1], 0), offset))
            .all()
            .get();
      }
    }
  }

  /** Returns the count of committed records in the Kafka sink of a billing job. */
  long countSinkRecords(JobState state) {
    TopicPartition partition = getSinkPartition(state);
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                kafka.getBootstrapServers(),
                "isolation.level",
                "read_committed"),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seekToEnd(List.of(partition));
      long endOffset = consumer.position(partition);
      consumer.seek(partition, 0);
      long recordCount = 0;
      while (consumer.position(partition) < endOffset) {
        recordCount += consumer.poll(Duration.ofMillis(100)).count();
      }
      return recordCount;
    }
  }

  void executeSql(String sql) throws SQLException {
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  String queryText(String sql) throws SQLException {
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      return rows.getString(1);
    }
  }

  private static String getSinkTable(JobState state) {
    return UpgradeJob.BILLING.getTableName(state, UpgradeJob.Output.POSTGRES_NAME);
  }

  private static TopicPartition getSinkPartition(JobState state) {
    return new TopicPartition(
        UpgradeJob.BILLING.getTableName(state, UpgradeJob.Output.KAFKA_NAME), 0);
  }

  @Override
  public void close() throws IOException {
    try (minio;
        postgres;
        kafka) {
      for (TcpProxy proxy : proxies) {
        proxy.close();
      }
    }
  }
}
