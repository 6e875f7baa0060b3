package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.examples.nightrun.PeriodicTask;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A Kafka topic under load and the PostgreSQL table of its totals. The totals are per partition, so
 * a reader can check that every state of the table is the result over a prefix of each partition,
 * and that the prefixes only grow.
 */
final class PrefixCheckedStream implements AutoCloseable {
  static final int PARTITION_COUNT = 4;
  static final String TOTALS_QUERY =
      "SELECT p, MOD(id, 7), COUNT(*), SUM(id), COUNT(DISTINCT id) FROM %s GROUP BY p, MOD(id, 7)";

  private static final int GROUP_COUNT = 7;
  private static final int APPEND_EVENT_COUNT = 100;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final AtomicInteger STREAM_COUNT = new AtomicInteger();

  private final String name = "events_" + STREAM_COUNT.incrementAndGet();
  private final KafkaServer kafka;
  private final PostgresServer postgres;
  private final KafkaProducer<String, String> producer;
  private final AtomicLongArray appendedCounts = new AtomicLongArray(PARTITION_COUNT);
  private final AtomicLongArray visibleCounts = new AtomicLongArray(PARTITION_COUNT);
  private final Set<Integer> stalledPartitions = ConcurrentHashMap.newKeySet();
  private final AtomicReference<Exception> sendFailure = new AtomicReference<>();
  private final PeriodicTask appender;
  private final PeriodicTask reader;
  private Duration checkpointInterval = Duration.ofMillis(500);

  /** The count, sum and distinct count of each partition and group, over the visible prefixes. */
  private final long[][][] expectedTotals = new long[PARTITION_COUNT][GROUP_COUNT][3];

  PrefixCheckedStream(KafkaServer kafka, PostgresServer postgres) throws SQLException {
    this.kafka = kafka;
    this.postgres = postgres;
    kafka.createTopic(name, PARTITION_COUNT);
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE "
              + name
              + " (p INT, g INT, n BIGINT, total BIGINT, d BIGINT, PRIMARY KEY (p, g))");
    }
    producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                kafka.getBootstrapServers(),
                "max.block.ms",
                5 * TIMEOUT.toMillis(),
                "delivery.timeout.ms",
                (int) (5 * TIMEOUT.toMillis()),
                "max.in.flight.requests.per.connection",
                1),
            new StringSerializer(),
            new StringSerializer());
    appender = new PeriodicTask("appender", Duration.ofMillis(20), this::appendEvents);
    reader = new PeriodicTask("prefix checker", Duration.ofMillis(30), this::readTable);
  }

  String getName() {
    return name;
  }

  /**
   * Returns a job that runs {@code statements} with the tables {@code events} and {@code totals}.
   */
  SubmitJobRequest createRequest(String statements) {
    return SubmitJobRequest.forScript(
        """
        SET 'execution.checkpointing.interval' = '%d ms';
        CREATE TABLE events (p INT, id BIGINT) WITH ('connector' = 'kafka', 'topic' = '%s',
          'properties.bootstrap.servers' = '%s', 'scan.startup.mode' = 'earliest-offset', 'format' = 'json');
        CREATE TABLE totals (p INT, g INT, n BIGINT, total BIGINT, d BIGINT, PRIMARY KEY (p, g) NOT ENFORCED) WITH (
          'connector' = 'jdbc', 'url' = '%s', 'table-name' = '%s', 'username' = '%s', 'password' = '${env:%s}');
        %s
        """
            .formatted(
                checkpointInterval.toMillis(),
                name,
                kafka.getBootstrapServers(),
                postgres.getJdbcUrl(),
                name,
                PostgresServer.USERNAME,
                KafkaBillingEndpoints.PASSWORD_VARIABLE,
                statements));
  }

  SubmitJobRequest createRequest() {
    return createRequest("INSERT INTO totals " + TOTALS_QUERY.formatted("events"));
  }

  void setCheckpointInterval(Duration interval) {
    checkpointInterval = interval;
  }

  /** Returns a number of events that Kafka has acknowledged. */
  long flushEvents() {
    long count = IntStream.range(0, PARTITION_COUNT).mapToLong(appendedCounts::get).sum();
    producer.flush();
    // The appender counts an event just before it sends it.
    return count - 1;
  }

  /** Reads the table now, unlike {@link #getVisibleCount}. */
  long readVisibleCount() throws SQLException {
    return Arrays.stream(readTotals()).flatMap(Arrays::stream).mapToLong(group -> group[0]).sum();
  }

  void setStalled(int partition, boolean isStalled) {
    var _ = isStalled ? stalledPartitions.add(partition) : stalledPartitions.remove(partition);
  }

  /** Appends a record that does not count as an event, and returns its offset. */
  long appendRecord(int partition, String record) throws Exception {
    return producer.send(new ProducerRecord<>(name, partition, null, record)).get().offset();
  }

  long getVisibleCount() {
    return IntStream.range(0, PARTITION_COUNT).mapToLong(visibleCounts::get).sum();
  }

  /** Returns the table's rows in the order of their keys, formatted like a list of lists. */
  String describeTotals() throws SQLException {
    long[][][] totals = readTotals();
    List<List<Long>> rows = new ArrayList<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      for (int group = 0; group < GROUP_COUNT; group++) {
        long[] values = totals[partition][group];
        rows.add(List.of((long) partition, (long) group, values[0], values[1], values[2]));
      }
    }
    return rows.toString();
  }

  /** Returns when the table shows every event that has been appended so far. */
  void waitUntilCaughtUp() throws InterruptedException {
    long[] counts = IntStream.range(0, PARTITION_COUNT).mapToLong(appendedCounts::get).toArray();
    waitUntil(
        () ->
            IntStream.range(0, PARTITION_COUNT)
                .allMatch(
                    index ->
                        visibleCounts.get(index) > counts[index]
                            || (stalledPartitions.contains(index)
                                && visibleCounts.get(index) == counts[index])));
  }

  /** Waits for {@code condition}, and throws as soon as the table has shown a wrong state. */
  void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      appender.checkFailure();
      reader.checkFailure();
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("the wait with %s of %s events visible", visibleCounts, appendedCounts)
          .isLessThan(TIMEOUT);
      Thread.sleep(20);
    }
  }

  /** Every tenth event repeats the id of its predecessor. */
  private static long getId(long offset) {
    return offset % 10 == 9 ? offset - 1 : offset;
  }

  /** A lost event would make the reader reject a correct table. */
  private void appendEvents() throws Exception {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      for (int count = 0;
          count < APPEND_EVENT_COUNT && !stalledPartitions.contains(partition);
          count++) {
        String event =
            "{\"p\":%d,\"id\":%d}"
                .formatted(partition, getId(appendedCounts.getAndIncrement(partition)));
        var _ =
            producer.send(
                new ProducerRecord<>(name, partition, null, event),
                (_, failure) -> sendFailure.compareAndSet(null, failure));
      }
    }
    Exception failure = sendFailure.get();
    if (failure != null) {
      throw failure;
    }
  }

  private long[][][] readTotals() throws SQLException {
    long[][][] totals = new long[PARTITION_COUNT][GROUP_COUNT][3];
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT p, g, n, total, d FROM " + name)) {
      while (rows.next()) {
        totals[rows.getInt(1)][rows.getInt(2)] =
            new long[] {rows.getLong(3), rows.getLong(4), rows.getLong(5)};
      }
    }
    return totals;
  }

  private void readTable() {
    try {
      checkPrefixes(readTotals());
    } catch (SQLException _) {
      // A test has stopped the server. A table that stays unreadable makes the test time out.
    } catch (AssertionError e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  private void checkPrefixes(long[][][] totals) {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      long count = Arrays.stream(totals[partition]).mapToLong(group -> group[0]).sum();
      assertThat(count)
          .as("the prefix of partition %d", partition)
          .isBetween(visibleCounts.get(partition), appendedCounts.get(partition));
      for (long offset = visibleCounts.get(partition); offset < count; offset++) {
        long[] group = expectedTotals[partition][(int) (getId(offset) % GROUP_COUNT)];
        group[0]++;
        group[1] += getId(offset);
        group[2] += getId(offset) == offset ? 1 : 0;
      }
      assertThat(totals[partition])
          .as("the totals of partition %d", partition)
          .isDeepEqualTo(expectedTotals[partition]);
      visibleCounts.set(partition, count);
    }
  }

  @Override
  public void close() {
    appender.close();
    reader.close();
    producer.close(Duration.ZERO);
    reader.checkFailure();
  }
}
