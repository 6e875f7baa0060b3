package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Jobs read PostgreSQL through copies that workers make, beside jobs that write the same tables.
 */
@Timeout(300)
class PostgresReadTest extends ServiceClusterFixture {
  PostgresReadTest() {
    super(
        ClusterSettings.create(1, 2).withWorkerSize(4, MemorySize.parse("512m")),
        ProxyNetwork.Scope.NO_LINKS);
  }

  /** A read of the view {@code blocked} lasts as long as a test holds advisory lock 1. */
  @BeforeAll
  void createBlockedView() {
    execute("CREATE VIEW blocked AS SELECT 1 AS id FROM pg_advisory_xact_lock_shared(1)");
  }

  @Test
  void readsBothSinksOfStreamAtOneCheckpointThroughOtherNames() throws Exception {
    client.submitJob(
        SubmitJobRequest.forScript(
            declareEvents("pairs")
                + declareCounts("first_counts")
                + """
        CREATE TABLE second_counts (id INT, n BIGINT, PRIMARY KEY (id) NOT ENFORCED) WITH ('connector' = 'delta', 'path' = '%s');
        INSERT INTO first_counts SELECT id, COUNT(*) FROM events GROUP BY id;
        INSERT INTO second_counts SELECT id, COUNT(*) FROM events GROUP BY id
        """
                    .formatted(directory.resolve("second_counts"))));
    writeEvent("pairs");
    waitForValue("SELECT n FROM first_counts", 1);
    execute("CREATE VIEW counts_view AS TABLE first_counts");
    String query =
        declareTable("counts_view", "").replace("127.0.0.1", "localhost")
            + """
        CREATE TABLE second_counts WITH ('connector' = 'delta', 'path' = '%s');
        SELECT a.n - b.n FROM counts_view a, second_counts b
        """
                .formatted(directory.resolve("second_counts"));

    try (ScheduledExecutorService producer = Executors.newSingleThreadScheduledExecutor()) {
      Future<?> events =
          producer.scheduleAtFixedRate(() -> writeEvent("pairs"), 0, 50, TimeUnit.MILLISECONDS);
      for (int round = 0; round < 30; round++) {
        assertThat(cluster.getRunner().runQuery(query)).containsExactly(List.of("0"));
      }
      assertThat(events).isNotDone();
    }
  }

  @Test
  void blockedReadsDelayNeitherCommitsNorSubmissions() throws Exception {
    client.submitJob(
        SubmitJobRequest.forScript(
            declareEvents("beside")
                + declareCounts("a")
                + declareCounts("b")
                + """
        INSERT INTO a SELECT id, COUNT(*) FROM events GROUP BY id;
        INSERT INTO b SELECT id, COUNT(*) FROM events GROUP BY id
        """));
    writeEvent("beside");
    waitForValue("SELECT a.n FROM a, b", 1);
    String query =
        declareTable("blocked", "")
            + declareTable("a", "")
            + declareTable("b", "")
            + "SELECT a.n, b.n FROM a, b, blocked";

    List<Future<List<List<String>>>> results = new ArrayList<>();
    try (Connection _ = blockView()) {
      // More reads than the leader has planning threads.
      for (int index = 0; index < 9; index++) {
        results.add(startQuery(query));
      }
      waitForBlockedReads(results.size());
      writeEvent("beside");
      waitForValue("SELECT n FROM b", 2);
      assertThat(cluster.getRunner().runQuery(declareTable("a", "") + "SELECT n FROM a"))
          .containsExactly(List.of("2"));
    }

    for (Future<List<List<String>>> result : results) {
      // A submission that overlapped a publication pins its inputs again.
      assertThat(result.get()).singleElement().isIn(List.of("1", "1"), List.of("2", "2"));
    }
  }

  @Test
  void copiesAgainAfterLossOfWorkers() throws Exception {
    Future<List<List<String>>> result;
    try (Connection _ = blockView()) {
      result = startQuery(declareTable("blocked", "") + "SELECT id FROM blocked");
      waitForBlockedReads(1);
      cluster.killNodes(List.of("worker-1", "worker-2"));
      cluster.restoreAllNodes();
    }

    assertThat(result.get()).containsExactly(List.of("1"));
  }

  @Test
  void scansOfDifferentColumnsShareOneCopy() {
    execute(
        "CREATE VIEW random_rows AS SELECT id, random() AS r, 1 / (id - id) AS failing FROM generate_series(1, 400000) id");
    String declaration = declareTable("random_rows", "");

    assertThat(
            cluster
                .getRunner()
                .runQuery(
                    declaration
                        + "SELECT COUNT(*), MAX(id) FROM random_rows WHERE r IN (SELECT r FROM random_rows)"))
        .containsExactly(List.of("400000", "400000"));
    assertThat(cluster.getRunner().runQuery(declaration + "SELECT COUNT(*) FROM random_rows"))
        .containsExactly(List.of("400000"));
    assertThatThrownBy(
            () -> cluster.getRunner().runQuery(declaration + "SELECT failing FROM random_rows"))
        .hasMessageContaining("division by zero");
  }

  @Test
  void overwriteKeepsRowThatWasCommittedAfterItsRead() throws Exception {
    execute("CREATE TABLE fees AS SELECT 1 AS fee");
    String script =
        declareTable("fees", "")
            + declareTable("blocked", "")
            + "INSERT OVERWRITE fees SELECT 10 * fee FROM fees, blocked";
    Future<List<List<String>>> overwrite;
    try (Connection _ = blockView()) {
      overwrite = startQuery(script);
      waitForBlockedReads(1);
      waitForValue("SELECT least(seq_scan, 1) FROM pg_stat_user_tables WHERE relname = 'fees'", 1);
      execute("INSERT INTO fees VALUES (2)");
    }

    assertThatThrownBy(overwrite::get).hasMessageContaining("has changed since the job read it");
    cluster.getRunner().runJob(SubmitJobRequest.forScript(script));

    assertThat(cluster.getRunner().runQuery(declareTable("fees", "") + "SELECT SUM(fee) FROM fees"))
        .containsExactly(List.of("30"));
  }

  @Test
  void refusesTwoSinksThatAreOneTable() {
    String script =
        declareTable("twice", "(id INT)")
            + declareTable("twice", "(id INT)")
                .replace("TABLE twice", "TABLE other")
                .replace("127.0.0.1", "localhost")
            + "INSERT INTO twice VALUES (1); INSERT INTO other VALUES (2)";

    assertThatThrownBy(() -> client.submitJob(SubmitJobRequest.forScript(script)))
        .hasMessageContaining("under two names");
  }

  private Future<List<List<String>>> startQuery(String script) {
    return CompletableFuture.supplyAsync(
        () -> cluster.getRunner().runQuery(script), Thread::startVirtualThread);
  }

  private Connection blockView() throws SQLException {
    Connection connection = postgres.openConnection();
    new SqlSession(connection).execute("SELECT pg_advisory_lock(1)");
    return connection;
  }

  private void waitForBlockedReads(int readCount) throws InterruptedException {
    waitForValue(
        "SELECT least(count(*), %d) FROM pg_locks WHERE objid = 1 AND NOT granted"
            .formatted(readCount),
        readCount);
  }

  private void waitForValue(String sql, long expectedValue) throws InterruptedException {
    Conditions.waitUntil(
        sql + " returns " + expectedValue,
        () -> {
          try (Connection connection = postgres.openConnection()) {
            return new SqlSession(connection)
                .execute(sql)
                .equals(List.of(List.of(Long.toString(expectedValue))));
          } catch (SQLException e) {
            assertThat(e.getSQLState()).as("undefined_table").isEqualTo("42P01");
            return false;
          }
        });
  }

  private void execute(String sql) {
    try (Connection connection = postgres.openConnection()) {
      new SqlSession(connection).execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private void writeEvent(String directoryName) {
    try {
      String fileName = UUID.randomUUID() + ".json";
      Files.move(
          Files.writeString(directory.resolve(fileName), "{\"id\":1}\n"),
          directory.resolve(directoryName).resolve(fileName));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String declareEvents(String directoryName) throws IOException {
    return """
        SET 'execution.checkpointing.interval' = '500 ms';
        CREATE TABLE events (id INT) WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'json', 'source.monitor-interval' = '50 ms',
          'source.on-repeated-text' = 'read');
        """
        .formatted(Files.createDirectories(directory.resolve(directoryName)));
  }

  private String declareCounts(String name) {
    return declareTable(name, "(id INT, n BIGINT, PRIMARY KEY (id) NOT ENFORCED)");
  }

  private String declareTable(String name, String columns) {
    return """
        CREATE TABLE %s %s WITH ('connector' = 'jdbc', 'url' = '%s', 'table-name' = '%s', 'username' = '%s', 'password' = '${env:%s}');
        """
        .formatted(
            name,
            columns,
            postgres.getJdbcUrl(),
            name,
            PostgresServer.USERNAME,
            KafkaBillingEndpoints.PASSWORD_VARIABLE);
  }
}
