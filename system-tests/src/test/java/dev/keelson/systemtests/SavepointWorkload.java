package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.StreamStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.examples.nightrun.PeriodicTask;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/**
 * A topic under load, a job with a sink of each kind, and a model of the job's results. The ranges
 * of the values change over time, and bursts of delayed events are late or not depending on the
 * timing of the barriers. The model takes only that decision from the dead-letter table.
 */
final class SavepointWorkload implements AutoCloseable {
  private static final int PARTITION_COUNT = 3;
  private static final int APPEND_EVENT_COUNT = 60;
  private static final long WINDOW_SECONDS = 10;
  private static final long START_SECONDS = 1_609_459_200;
  private static final AtomicInteger WORKLOAD_COUNT = new AtomicInteger();

  private record Event(
      long parcel, @Nullable String depot, @Nullable Long fee, long seconds, boolean isMalformed) {}

  private final String name = "scans_" + WORKLOAD_COUNT.incrementAndGet();
  private final KafkaServer kafka;
  private final PostgresServer postgres;
  private final Path directory;
  private final Random random = new Random(57);
  private final List<Event> events = Collections.synchronizedList(new ArrayList<>());
  private final KafkaProducer<String, String> producer;
  private final PeriodicTask appender;

  SavepointWorkload(KafkaServer kafka, PostgresServer postgres, Path parentDirectory)
      throws IOException {
    this.kafka = kafka;
    this.postgres = postgres;
    directory = Files.createDirectories(parentDirectory.resolve(name));
    Files.writeString(
        directory.resolve("rates.json"),
        "{\"digit\": 0, \"rate\": 2}\n{\"digit\": 1, \"rate\": 3}\n");
    kafka.createTopic(name, PARTITION_COUNT);
    kafka.createTopic(name + "_parcels", 2);
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.getBootstrapServers()),
            new StringSerializer(),
            new StringSerializer());
    appender = new PeriodicTask("appender", Duration.ofMillis(20), this::appendEvents);
  }

  String getTopic() {
    return name;
  }

  private String declareTables() {
    String database =
        "'connector' = 'jdbc', 'url' = '%s', 'username' = '%s', 'password' = '${env:%s}'"
            .formatted(
                postgres.getJdbcUrl(),
                PostgresServer.USERNAME,
                KafkaBillingEndpoints.PASSWORD_VARIABLE);
    return """
        CREATE TABLE scans (parcel BIGINT, depot VARCHAR, fee BIGINT, t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '1' SECOND)
          WITH ('topic' = '%1$s', 'scan.startup.mode' = 'earliest-offset', %2$s);
        CREATE TABLE rates (digit BIGINT, rate BIGINT) WITH ('connector' = 'filesystem', 'path' = '%4$s/rates.json', 'format' = 'json');
        CREATE TABLE totals (depot VARCHAR, n BIGINT, fees BIGINT, parcels BIGINT, PRIMARY KEY (depot) NOT ENFORCED)
          WITH ('table-name' = '%1$s_totals', %3$s);
        CREATE TABLE windows (start_time TIMESTAMP(3), n BIGINT, max_fee BIGINT) WITH ('connector' = 'delta', 'path' = '%4$s/windows');
        CREATE TABLE parcels (parcel BIGINT) WITH ('topic' = '%1$s_parcels', %2$s);
        CREATE TABLE dead_letters WITH ('table-name' = '%1$s_dead', %3$s);
        """
        .formatted(
            name,
            "'connector' = 'kafka', 'format' = 'json', 'properties.bootstrap.servers' = '%s'"
                .formatted(kafka.getBootstrapServers()),
            database,
            directory);
  }

  SubmitJobRequest createRequest() {
    return createRequest("fee * rate");
  }

  SubmitJobRequest createRequest(String chargeExpression) {
    return SubmitJobRequest.forScript(
        declareTables()
            + """
            SET 'execution.checkpointing.interval' = '500 ms';
            SET 'stream.dead-letter-table' = 'dead_letters';
            SET 'stream.snapshot-tables' = 'rates';
            INSERT INTO totals SELECT COALESCE(depot, 'none'), COUNT(*), SUM(%s), COUNT(DISTINCT parcel)
            FROM scans JOIN rates ON MOD(parcel, 2) = digit GROUP BY COALESCE(depot, 'none');
            INSERT INTO windows SELECT window_start, COUNT(*), MAX(fee)
            FROM TABLE(TUMBLE(TABLE scans, DESCRIPTOR(t), INTERVAL '10' SECOND)) GROUP BY window_start;
            INSERT INTO parcels SELECT DISTINCT parcel FROM scans;
            """
                .formatted(chargeExpression));
  }

  private void appendEvents() {
    for (int count = 0; count < APPEND_EVENT_COUNT; count++) {
      int index = events.size();
      int phase = index / 4000;
      boolean isBurst = phase % 2 == 1;
      appendEvent(
          new Event(
              random.nextLong(1 + index / 2),
              random.nextInt(50) == 0
                  ? null
                  : "depot".repeat(1 + phase % 5) + random.nextInt(1 + random.nextInt(20)),
              phase % 3 == 2 && random.nextBoolean()
                  ? null
                  : random.nextLong(1L << (4 + phase % 30)),
              START_SECONDS
                  + 60
                  + index / 200
                  - (isBurst && random.nextInt(10) == 0 ? random.nextInt(20) : 0),
              isBurst && random.nextInt(2000) == 0));
    }
  }

  private void appendEvent(Event event) {
    String record =
        "{\"parcel\": %d, \"depot\": %s, \"fee\": %s, \"t\": \"%s\"}"
            .formatted(
                event.parcel(),
                event.depot() == null ? null : '"' + event.depot() + '"',
                event.fee(),
                formatTime(event.seconds()));
    var _ =
        producer.send(
            new ProducerRecord<>(
                name,
                events.size() % PARTITION_COUNT,
                null,
                event.isMalformed() ? record.substring(3) : record));
    events.add(event);
  }

  private static String formatTime(long seconds) {
    return DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss")
        .format(LocalDateTime.ofEpochSecond(seconds, 0, ZoneOffset.UTC));
  }

  /**
   * Returns once the job has published at least {@code minCount} events that follow the current
   * ones.
   */
  void waitForNewEvents(KeelsonClient client, String jobId, int minCount)
      throws InterruptedException {
    long eventCount = events.size() + minCount;
    waitForJob(client, jobId, stream -> stream.eventCount() >= eventCount);
    long checkpointId = client.getJob(jobId).stream().checkpointId();
    waitForJob(client, jobId, stream -> stream.checkpointId() > checkpointId + 3);
  }

  private void waitForJob(KeelsonClient client, String jobId, Predicate<StreamStatus> condition)
      throws InterruptedException {
    Conditions.waitUntil(
        "the progress of job " + jobId,
        Duration.ofMinutes(2),
        () -> {
          JobStatus job = client.getJob(jobId);
          assertThat(job.state()).as("%s", job).isEqualTo(JobState.RUNNING);
          return job.stream() != null && condition.test(job.stream());
        });
  }

  /** Ends the load, closes all windows, and compares every sink with the model. */
  void verifySinks(ProcessCluster cluster, String jobId) throws Exception {
    appender.close();
    appender.checkFailure();
    long endSeconds = START_SECONDS + 1_000_000;
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      appendEvent(new Event(0, "last", 1L, endSeconds, false));
    }
    producer.flush();
    waitForNewEvents(cluster.getClient(), jobId, 0);

    List<Integer> deadIndexes =
        queryRows(
                "SELECT source_offset * %d + CAST(split_part(source_partition, '-', 2) AS INT) FROM %s_dead"
                    .formatted(PARTITION_COUNT, name))
            .stream()
            .map(row -> Integer.valueOf(row.getFirst()))
            .toList();
    assertThat(deadIndexes).isNotEmpty().doesNotHaveDuplicates();
    Set<Integer> rejectedIndexes = Set.copyOf(deadIndexes);
    List<Event> accepted =
        IntStream.range(0, events.size())
            .filter(index -> !rejectedIndexes.contains(index))
            .mapToObj(events::get)
            .toList();
    assertThat(accepted).noneMatch(Event::isMalformed);

    List<List<String>> totals = new ArrayList<>();
    accepted.stream()
        .collect(Collectors.groupingBy(event -> Objects.requireNonNullElse(event.depot(), "none")))
        .forEach(
            (depot, group) ->
                totals.add(
                    formatRow(
                        depot,
                        group.size(),
                        group.stream()
                            .filter(event -> event.fee() != null)
                            .map(event -> event.fee() * (2 + event.parcel() % 2))
                            .reduce(Long::sum)
                            .orElse(null),
                        group.stream().map(Event::parcel).distinct().count())));
    assertThat(queryRows("SELECT * FROM %s_totals".formatted(name)))
        .containsExactlyInAnyOrderElementsOf(totals);

    List<List<String>> windows = new ArrayList<>();
    accepted.stream()
        .filter(event -> event.seconds() < endSeconds)
        .collect(Collectors.groupingBy(event -> event.seconds() / WINDOW_SECONDS))
        .forEach(
            (window, group) ->
                windows.add(
                    formatRow(
                        formatTime(window * WINDOW_SECONDS),
                        group.size(),
                        group.stream()
                            .map(Event::fee)
                            .filter(Objects::nonNull)
                            .reduce(Long::max)
                            .orElse(null))));
    String windowQuery =
        declareTables()
            + "SELECT SUBSTRING(CAST(start_time AS VARCHAR), 1, 19), n, max_fee FROM windows";
    Conditions.waitUntil(
        "the last window",
        () -> cluster.getRunner().runQuery(windowQuery).size() >= windows.size());
    assertThat(cluster.getRunner().runQuery(windowQuery))
        .containsExactlyInAnyOrderElementsOf(windows);

    assertThat(readParcels().stream().sorted().toList())
        .isEqualTo(
            accepted.stream()
                .map(event -> "{\"parcel\":%d}".formatted(event.parcel()))
                .distinct()
                .sorted()
                .toList());
  }

  private static List<String> formatRow(@Nullable Object... values) {
    return Arrays.stream(values).map(value -> value == null ? null : value.toString()).toList();
  }

  List<List<String>> queryRows(String query) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      while (result.next()) {
        rows.add(new ArrayList<>());
        for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
          rows.getLast().add(result.getString(index));
        }
      }
    }
    return rows;
  }

  private List<String> readParcels() {
    List<TopicPartition> partitions =
        List.of(new TopicPartition(name + "_parcels", 0), new TopicPartition(name + "_parcels", 1));
    List<String> values = new ArrayList<>();
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                kafka.getBootstrapServers(),
                "isolation.level",
                "read_committed"),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      while (partitions.stream()
          .anyMatch(partition -> consumer.position(partition) < ends.get(partition))) {
        consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
      }
    }
    return values;
  }

  @Override
  public void close() {
    appender.close();
    producer.close(Duration.ZERO);
  }
}
