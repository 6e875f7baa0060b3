package dev.keelson.systemtests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.testservices.DebeziumServer;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares stream and batch jobs on a real Debezium's topics with the tables in PostgreSQL. The
 * system property {@code debezium.seed} selects the transactions and the times of the faults.
 */
final class DebeziumTableTest {
  private static final long SEED = Long.getLong("debezium.seed", 1);
  private static final int KEY_COUNT = 12;

  /** The tables, each named after its replica identity. */
  private static final List<String> TABLES = List.of("by_default", "by_full", "by_index");

  /** A duplicate key and a deadlock. */
  private static final Set<String> CONFLICT_STATES = Set.of("23505", "40P01");

  /** Has no date[], which Debezium 3.7.1 can send as null when two snapshots overlap. */
  private static final String DATABASE_COLUMNS =
"""
id int PRIMARY KEY, cents bigint, terms text DEFAULT repeat('x', 3000), parts bytea[] DEFAULT '{a, b}',
is_open boolean DEFAULT true, zone smallint DEFAULT -3, weight float8 DEFAULT 1.5, ratio real DEFAULT 0.25,
fee numeric(10, 2) DEFAULT -12.34, rebate numeric DEFAULT 0.125, due date DEFAULT '1969-12-31',
cutoff time DEFAULT '23:59:58', edited timestamp DEFAULT '2027-01-31 01:02:03',
sent timestamptz DEFAULT '2027-01-31 01:02:03Z', digest bytea DEFAULT '\\xdeadbeef',
token uuid DEFAULT gen_random_uuid(), fees numeric(10, 2)[] DEFAULT '{-26588.24}'
""";

  private static final String DECLARED_COLUMNS =
"""
id INT PRIMARY KEY NOT ENFORCED, cents BIGINT, terms VARCHAR, parts ARRAY<VARBINARY>, is_open BOOLEAN, zone SMALLINT,
weight DOUBLE, ratio REAL, fee VARCHAR, rebate DECIMAL(6, 3), due DATE, cutoff TIME, edited TIMESTAMP(6),
sent TIMESTAMP_LTZ(6), digest VARBINARY, token VARCHAR, fees ARRAY<DECIMAL(10, 2)>
""";

  /** Expressions that give the same text in Keelson and in PostgreSQL. */
  private static final List<String> EXPRESSIONS =
      List.of(
          "cents",
          "SUBSTRING(terms, 1, 8)",
          "CHAR_LENGTH(terms)",
          "CARDINALITY(parts)",
          "CASE WHEN is_open THEN 1 ELSE 0 END",
          "zone",
          "weight",
          "ratio",
          "fee",
          "rebate",
          "due",
          "cutoff",
          "edited",
          "CAST(EXTRACT(MINUTE FROM sent) AS INT)",
          "OCTET_LENGTH(digest)",
          "token",
          "fees[1]");

  private static final String QUERY =
      TABLES.stream()
          .map(
              table ->
                  "SELECT '%s:' || CAST(id AS VARCHAR), %s FROM %1$s"
                      .formatted(
                          table,
                          EXPRESSIONS.stream()
                              .map("CAST(%s AS VARCHAR)"::formatted)
                              .collect(Collectors.joining(" || '/' || "))))
          .collect(Collectors.joining(" UNION ALL "));

  private static final String COPY_STATEMENT =
      "INSERT INTO copies SELECT row_key, MAX(row_text) FROM (%s) q (row_key, row_text) GROUP BY row_key"
          .formatted(QUERY);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private volatile boolean isLoadStopped;

  @Test
  @Timeout(600)
  void equalsTablesAfterConcurrentTransactionsSnapshotsAndCrashes() throws Exception {
    Random random = new Random(SEED);
    try (KafkaServer kafka = KafkaServer.start();
        PostgresServer postgres = PostgresServer.start();
        Connection connection = postgres.openConnection();
        TestCluster cluster = new TestCluster(directory);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      createTables(connection, kafka);
      try (DebeziumServer debezium =
          DebeziumServer.start(
              postgres,
              kafka,
              Map.of("erp", "signal.data.collection=public.signals\nskipped.operations=none"))) {
        cluster.runJob(declareTables(kafka, "latest-offset") + COPY_STATEMENT + " LIMIT 0");
        String jobId =
            cluster
                .getClient()
                .submitJob(
                    SubmitJobRequest.forScript(
                        declareTables(kafka, "unbounded")
                            + "SET 'execution.checkpointing.interval' = '200 ms'; SET 'parallelism.default' = '2';"
                            + COPY_STATEMENT));
        // Debezium streams no deletion that precedes a repeated initial snapshot.
        Conditions.waitUntil(
            "Debezium has stored its offsets",
            () -> {
              runSql(connection, "UPDATE by_full SET cents = cents + 1 WHERE id = 1");
              return debezium.countResumableConnectors() == 1;
            });

        List<Future<?>> sessions =
            IntStream.range(0, 4)
                .<Future<?>>mapToObj(
                    index ->
                        executor.submit(
                            () -> runTransactions(postgres, new Random(10 * SEED + index))))
                .toList();
        try {
          for (String type : List.of("blocking", "incremental", "blocking")) {
            requestSnapshot(connection, type, random);
            Thread.sleep(random.nextInt(2500));
            debezium.kill();
            debezium.restart();
            waitForMarker(cluster, kafka, connection, jobId, random);
          }
        } finally {
          isLoadStopped = true;
        }
        for (Future<?> session : sessions) {
          session.get();
        }
        for (String table : TABLES) {
          insertDuringDeletion(postgres, connection, executor, table);
        }

        List<String> expectedRows = runQuery(connection, QUERY);
        try {
          waitForRows(cluster, kafka, jobId, expectedRows);
          assertThat(cluster.runQuery(declareTables(kafka, "latest-offset") + QUERY))
              .isEqualTo(expectedRows);
        } catch (AssertionError e) {
          copyTopicSegments(kafka);
          throw new AssertionError("The logs and the topics' segments are in " + directory, e);
        }
      }
    }
  }

  /** Prints the rows that differ at each poll, so that a timeout shows whether they converged. */
  private void waitForRows(
      TestCluster cluster, KafkaServer kafka, String jobId, List<String> expectedRows)
      throws InterruptedException {
    Set<String> expectedSet = new TreeSet<>(expectedRows);
    cluster.waitUntil(
        jobId,
        "table copies has PostgreSQL's rows; the output lists the differences",
        status -> {
          List<String> rows =
              cluster.runQuery(declareTables(kafka, "latest-offset") + "TABLE copies");
          Set<String> actualSet = new TreeSet<>(rows);
          System.out.printf(
              "%s: checkpoint %d, %d events, backlog %s, %d rows, missing %s, unexpected %s%n",
              Instant.now(),
              status.checkpointId(),
              status.eventCount(),
              status.backlogEventCount(),
              rows.size(),
              Sets.difference(expectedSet, actualSet),
              Sets.difference(actualSet, expectedSet));
          return rows.equals(expectedRows);
        });
  }

  /** Copies the segments of Debezium's topics, which the broker deletes when it closes. */
  private void copyTopicSegments(KafkaServer kafka) throws IOException {
    try (Stream<Path> files = Files.walk(kafka.getDataDirectory())) {
      for (Path file : files.toList()) {
        String name = kafka.getDataDirectory().relativize(file).toString();
        if (name.startsWith("erp.") && name.endsWith(".log")) {
          Files.copy(file, directory.resolve(name.replace('/', '-')));
        }
      }
    }
  }

  private static void createTables(Connection connection, KafkaServer kafka) {
    for (String table : TABLES) {
      kafka.createTopic("erp.public." + table, 2);
      runSql(
          connection,
"""
CREATE TABLE %1$s (%2$s);
ALTER TABLE %1$s ALTER terms SET STORAGE EXTERNAL, ALTER parts SET STORAGE EXTERNAL;
INSERT INTO %1$s SELECT generate_series(-1, %3$d), 0"""
              .formatted(table, DATABASE_COLUMNS, KEY_COUNT));
    }
    kafka.createTopic("erp.public.signals", 1);
    runSql(
        connection,
"""
ALTER TABLE by_full REPLICA IDENTITY FULL;
ALTER TABLE by_index REPLICA IDENTITY USING INDEX by_index_pkey;
CREATE TABLE signals (id varchar(42) PRIMARY KEY, type varchar(32), data varchar(2048))""");
  }

  private String declareTables(KafkaServer kafka, String boundedMode) {
    return TABLES.stream()
            .map(
                table ->
"""
CREATE TABLE %1$s (%2$s) WITH ('connector' = 'kafka', 'topic' = 'erp.public.%1$s', 'format' = 'debezium-json', 'debezium-json.replace-null-with-default' = 'true',
  'properties.bootstrap.servers' = '%3$s', 'scan.bounded.mode' = '%4$s');
"""
                        .formatted(
                            table, DECLARED_COLUMNS, kafka.getBootstrapServers(), boundedMode))
            .collect(Collectors.joining())
        + "CREATE TABLE copies (row_key VARCHAR PRIMARY KEY NOT ENFORCED, row_text VARCHAR) WITH ('connector' = 'delta', 'path' = '%s');"
            .formatted(directory.resolve("copies"));
  }

  /** Returns the count of committed transactions. */
  private int runTransactions(PostgresServer postgres, Random random) throws Exception {
    int commitCount = 0;
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("SET deadlock_timeout = '20 ms'");
      while (!isLoadStopped) {
        String table = TABLES.get(random.nextInt(TABLES.size()));
        try {
          statement.execute(
              IntStream.rangeClosed(0, random.nextInt(4))
                  .mapToObj(_ -> createStatement(table, random))
                  .collect(Collectors.joining("; ")));
          commitCount++;
        } catch (SQLException e) {
          if (!CONFLICT_STATES.contains(e.getSQLState())) {
            throw e;
          }
        }
        Thread.sleep(20);
      }
    }
    assertThat(commitCount).isPositive();
    return commitCount;
  }

  private static String createStatement(String table, Random random) {
    List<String> templates =
        List.of(
            "INSERT INTO %1$s VALUES (%2$d, %3$d)",
            "INSERT INTO %1$s VALUES (%2$d, %3$d) ON CONFLICT (id) DO UPDATE SET cents = %3$d",
            "UPDATE %1$s SET cents = %3$d, fee = 0.01 * %3$d WHERE id = %2$d",
            "UPDATE %1$s SET terms = repeat('%3$d', 700) WHERE id = %2$d",
            "UPDATE %1$s SET parts = array_fill('a'::bytea, ARRAY[400 + %3$d %% 100]) WHERE id = %2$d",
            "DELETE FROM %1$s WHERE id = %2$d",
            "SELECT pg_sleep(0.02)");
    return templates
        .get(random.nextInt(templates.size()))
        .formatted(table, random.nextInt(KEY_COUNT), random.nextInt(1_000_000));
  }

  private static void requestSnapshot(Connection connection, String type, Random random) {
    runSql(
        connection,
        "INSERT INTO signals VALUES ('%d', 'execute-snapshot', '{\"data-collections\": [\"public.by_.*\"], \"type\": \"%s\"}')"
            .formatted(random.nextLong(), type));
  }

  /** Waits until the job has published an update of a row that the load does not change. */
  private void waitForMarker(
      TestCluster cluster, KafkaServer kafka, Connection connection, String jobId, Random random)
      throws InterruptedException {
    int cents = random.nextInt();
    runSql(connection, "UPDATE by_default SET cents = %d WHERE id = -1".formatted(cents));
    cluster.waitUntil(
        jobId,
        "the marker has %d cents".formatted(cents),
        _ ->
            cluster.runQuery(declareTables(kafka, "latest-offset") + "TABLE copies").stream()
                .anyMatch(row -> row.startsWith("by_default:-1,%d/".formatted(cents))));
  }

  /** PostgreSQL logs the insertion first, but commits it last. */
  private static void insertDuringDeletion(
      PostgresServer postgres, Connection connection, ExecutorService executor, String table)
      throws Exception {
    try (Connection deleter = postgres.openConnection();
        Connection inserter = postgres.openConnection()) {
      runSql(deleter, "BEGIN; UPDATE %s SET cents = 1 WHERE id = %d".formatted(table, KEY_COUNT));
      Future<?> insertion =
          executor.submit(
              () ->
                  runSql(inserter, "INSERT INTO %s VALUES (%d, 700)".formatted(table, KEY_COUNT)));
      Conditions.waitUntil(
          "the insertion waits for the key",
          () ->
              !runQuery(connection, "SELECT pid, mode FROM pg_locks WHERE NOT granted").isEmpty());
      runSql(deleter, "DELETE FROM %s WHERE id = %d; COMMIT".formatted(table, KEY_COUNT));
      insertion.get();
    }
  }

  /** Returns the sorted rows of a query with two columns, as {@link TestCluster#runQuery} does. */
  private static List<String> runQuery(Connection connection, String query) {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(result.getString(1) + "," + result.getString(2));
      }
      return rows.stream().sorted().toList();
    } catch (SQLException e) {
      throw new IllegalStateException(query, e);
    }
  }

  private static void runSql(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException(sql, e);
    }
  }
}
