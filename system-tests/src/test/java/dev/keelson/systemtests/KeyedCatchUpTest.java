package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.StreamStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/**
 * A job reads a backlog into two keyed tables and an append table while nodes fail. Each state of
 * the tables must equal a model of growing prefixes of the partitions.
 */
final class KeyedCatchUpTest extends ServiceClusterFixture {
  private static final int PARTITION_COUNT = 2;
  private static final int KEY_COUNT = 300_000;
  private static final int PHASE_EVENT_COUNT = 400_000;
  private static final int PHASE_COUNT = 3;
  private static final int SAMPLE_PERIOD = 20;
  private static final long DIGEST_MODULUS = 1009;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** By partition and offset. */
  private final int[][] keys = new int[PARTITION_COUNT][PHASE_COUNT * PHASE_EVENT_COUNT];

  private final int[] visibleCounts = new int[PARTITION_COUNT];
  private final long[] countsByKey = new long[KEY_COUNT];
  private final long[] totalsByKey = new long[KEY_COUNT];
  private long sampleCount;
  private long sampleSum;
  private int appendedCount;
  private String jobId;

  KeyedCatchUpTest() {
    super(
        ClusterSettings.create(3, 3).withWorkerSize(2, MemorySize.parse("1g")),
        ProxyNetwork.Scope.MASTER_LINKS);
  }

  @Test
  void showsOnlyPrefixesWhileChangesMergeUnderFaults() throws Exception {
    kafka.createTopic("events", PARTITION_COUNT);
    try (Connection reader = postgres.openConnection();
        Connection blocker = postgres.openConnection()) {
      reader
          .createStatement()
          .execute(
              """
              CREATE TABLE totals (k INT PRIMARY KEY, n BIGINT, total BIGINT);
              CREATE TABLE prefixes (p INT PRIMARY KEY, n BIGINT); CREATE TABLE samples (id BIGINT)
              """);
      jobId = client.submitJob(SubmitJobRequest.forScript(createScript()));
      waitUntil(reader, () -> getStatus() != null && getStatus().checkpointId() > 0);
      blocker.setAutoCommit(false);
      for (int phase = 0; phase < PHASE_COUNT; phase++) {
        // While the lock delays a publication, the tasks merge the changes of the further events.
        blocker.createStatement().execute("LOCK totals IN EXCLUSIVE MODE");
        appendEvents(phase);
        if (phase == 0) {
          // The readers go on although no commit succeeds. A stalled job omits a backlog of 0.
          waitUntil(
              reader, () -> Objects.requireNonNullElse(getStatus().backlogEventCount(), 0L) == 0);
        }
        List<String> workerIds = List.of(getStatus().workerIds().getFirst());
        blocker.commit();
        switch (phase) {
          case 0 -> cluster.killNodes(List.of(cluster.getLeaderId()));
          case 1 -> cluster.destroyNodes(workerIds);
          default -> {
            cluster.pauseNodes(workerIds);
            waitUntil(reader, () -> !getStatus().workerIds().containsAll(workerIds));
            cluster.resumeNodes(workerIds);
          }
        }
        waitUntil(reader, () -> Arrays.stream(visibleCounts).allMatch(n -> n == appendedCount));
      }
    }

    assertThat(client.getJob(jobId).state()).isEqualTo(JobState.RUNNING);
  }

  /** HAVING deletes and inserts a key again and again. */
  private String createScript() {
    String options =
        "WITH ('connector' = 'jdbc', 'url' = '%s', 'username' = '%s', 'password' = '${env:%s}', 'table-name' ="
            .formatted(
                postgres.getJdbcUrl(),
                PostgresServer.USERNAME,
                KafkaBillingEndpoints.PASSWORD_VARIABLE);
    return """
        SET 'execution.checkpointing.interval' = '1 s';
        CREATE TABLE events (p INT, id BIGINT, k INT) WITH ('connector' = 'kafka', 'topic' = 'events',
          'properties.bootstrap.servers' = '%1$s', 'scan.startup.mode' = 'earliest-offset', 'format' = 'json');
        CREATE TABLE totals (k INT, n BIGINT, total BIGINT, PRIMARY KEY (k) NOT ENFORCED) %2$s 'totals');
        CREATE TABLE prefixes (p INT, n BIGINT, PRIMARY KEY (p) NOT ENFORCED) %2$s 'prefixes');
        CREATE TABLE samples (id BIGINT) %2$s 'samples');
        INSERT INTO totals SELECT k, COUNT(*), SUM(id) FROM events GROUP BY k HAVING MOD(COUNT(*), 3) <> 0;
        INSERT INTO prefixes SELECT p, COUNT(*) FROM events GROUP BY p;
        INSERT INTO samples SELECT id FROM events WHERE MOD(id, %3$d) = 0
        """
        .formatted(kafka.getBootstrapServers(), options, SAMPLE_PERIOD);
  }

  /** A third of the events have one of ten keys, which differ in each phase. */
  private void appendEvents(int phase) {
    SplittableRandom random = new SplittableRandom(phase);
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                kafka.getBootstrapServers(),
                "batch.size",
                1 << 19,
                "linger.ms",
                50),
            new StringSerializer(),
            new StringSerializer())) {
      for (int count = 0; count < PHASE_EVENT_COUNT; count++, appendedCount++) {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
          int key =
              random.nextInt(3) == 0 ? 10 * phase + random.nextInt(10) : random.nextInt(KEY_COUNT);
          keys[partition][appendedCount] = key;
          String event = "{\"p\":" + partition + ",\"id\":" + appendedCount + ",\"k\":" + key + "}";
          var _ = producer.send(new ProducerRecord<>("events", partition, null, event));
        }
      }
    }
  }

  private void waitUntil(Connection reader, BooleanSupplier condition) throws Exception {
    long startNanos = System.nanoTime();
    for (checkTables(reader); !condition.getAsBoolean(); checkTables(reader)) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("the wait with the prefixes %s visible", Arrays.toString(visibleCounts))
          .isLessThan(TIMEOUT);
      Thread.sleep(200);
    }
  }

  /** One statement reads all tables in one snapshot. */
  private void checkTables(Connection reader) throws SQLException {
    try (Statement statement = reader.createStatement();
        ResultSet row =
            statement.executeQuery(
                """
                SELECT (SELECT n FROM prefixes WHERE p = 0), (SELECT n FROM prefixes WHERE p = 1), * FROM
                  (SELECT count(*), sum(n * (k %% %1$d + 1)), sum(total * (k %% %1$d + 1)) FROM totals) totals,
                  (SELECT count(*), sum(id) FROM samples) samples
                """
                    .formatted(DIGEST_MODULUS))) {
      row.next();
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        advanceModel(partition, row.getInt(partition + 1));
      }
      assertThat(
              new long[] {
                row.getLong(3), row.getLong(4), row.getLong(5), row.getLong(6), row.getLong(7)
              })
          .as("the digest of the prefixes %s", Arrays.toString(visibleCounts))
          .containsExactly(computeDigest());
    }
  }

  private void advanceModel(int partition, int eventCount) {
    assertThat(eventCount).isBetween(visibleCounts[partition], appendedCount);
    for (int offset = visibleCounts[partition]; offset < eventCount; offset++) {
      countsByKey[keys[partition][offset]]++;
      totalsByKey[keys[partition][offset]] += offset;
      if (offset % SAMPLE_PERIOD == 0) {
        sampleCount++;
        sampleSum += offset;
      }
    }
    visibleCounts[partition] = eventCount;
  }

  private long[] computeDigest() {
    long[] digest = {0, 0, 0, sampleCount, sampleSum};
    for (int key = 0; key < KEY_COUNT; key++) {
      if (countsByKey[key] % 3 != 0) {
        digest[0]++;
        digest[1] += countsByKey[key] * (key % DIGEST_MODULUS + 1);
        digest[2] += totalsByKey[key] * (key % DIGEST_MODULUS + 1);
      }
    }
    return digest;
  }

  private StreamStatus getStatus() {
    return client.getJob(jobId).stream();
  }
}
