package dev.keelson.systemtests.stream;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.testservices.DeltaRs;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A resume keeps the meaning of positions and of * after the columns of a table have changed. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ResumedColumnsTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static TestCluster cluster;
  private static PostgresServer postgres;

  private Path inputDirectory;
  private String jobId = "";

  @BeforeAll
  static void startServers() throws IOException {
    cluster = new TestCluster(directory);
    postgres = PostgresServer.start();
  }

  @BeforeEach
  void createInput() throws IOException {
    inputDirectory = Files.createTempDirectory(directory, "scans");
  }

  @AfterEach
  void cancelJobs() throws InterruptedException {
    cluster.getClient().listJobs().stream()
        .filter(job -> !job.state().isTerminal())
        .forEach(job -> cluster.getClient().cancelJob(job.id()));
    cluster.waitUntilIdle();
  }

  @AfterAll
  static void stopServers() throws IOException {
    try (PostgresServer _ = postgres) {
      cluster.close();
    }
  }

  @Test
  void writesEachTotalToItsColumnAfterMigrationOfSink() throws Exception {
    runPostgresStatement("CREATE TABLE totals (depot int PRIMARY KEY, cents int, n bigint)");
    String sink = declareTable("totals", "(PRIMARY KEY (depot) NOT ENFORCED)", "");
    String insert =
        "INSERT INTO totals %s SELECT depot, SUM(cents), COUNT(*) FROM scans %s GROUP BY depot";
    String script = sink + insert.formatted("", "");
    String query = sink + "SELECT cents, n FROM totals";
    startJob(script);
    writeEvent(500);
    cluster.waitForRows(query, "500,1");
    stopJob();
    replaceColumn("totals", "cents", "bigint");

    resumeJob(script);
    writeEvent(700);
    cluster.waitForRows(query, "1200,2");

    stopJob();
    assertThatThrownBy(() -> resumeJob(sink + insert.formatted("", "WHERE cents > 0")))
        .hasMessageContaining("name the columns");
    resumeJob(sink + insert.formatted("(depot, cents, n)", "WHERE cents > 0"));
    writeEvent(1);
    cluster.waitForRows(query, "1201,3");
  }

  @Test
  void expandsAsteriskToFormerColumnsOfInput() throws Exception {
    runPostgresStatement(
        "CREATE TABLE routes (depot int, origin text, destination text); INSERT INTO routes VALUES (1, 'Kiel', 'Oslo')");
    String sink =
        "CREATE TABLE shipments (cents INT, depot INT, origin VARCHAR, destination VARCHAR) WITH ('connector' = 'delta', 'path' = '%s');"
            .formatted(directory.resolve("shipments"));
    String script =
        declareTable(
                "routes",
                "",
                ", 'lookup.cache' = 'FULL', 'lookup.full-cache.periodic-reload.interval' = '1 min'")
            + sink
            + "INSERT INTO shipments SELECT s.cents, r.* FROM scans s JOIN routes r ON s.depot = r.depot";
    String query = sink + "SELECT origin, destination, COUNT(*) FROM shipments GROUP BY 1, 2";
    startJob(script);
    stopJob();
    replaceColumn("routes", "origin", "varchar(80)");

    for (int count = 1; count <= 2; count++) {
      resumeJob(script);
      writeEvent(count);
      cluster.waitForRows(query, "Kiel,Oslo," + count);
      stopJob();
      runPostgresStatement("ALTER TABLE routes ADD COLUMN note%d text".formatted(count));
    }
  }

  @Test
  void continuesWhenJoinedTablesLoseUnreadColumns() throws Exception {
    runPostgresStatement(
        "CREATE TABLE tariffs (note text, depot int, rate int); INSERT INTO tariffs VALUES ('a', 1, 2)");
    String refresh =
        ", 'lookup.cache' = 'FULL', 'lookup.full-cache.periodic-reload.interval' = '100 ms'";
    String zones =
        "CREATE TABLE zones WITH ('connector' = 'delta', 'path' = '%s'%s)"
            .formatted(directory.resolve("zones"), refresh);
    String sink =
        "CREATE TABLE charges (cents INT) WITH ('connector' = 'delta', 'path' = '%s');"
            .formatted(directory.resolve("charges"));
    cluster.runJob(zones + " AS SELECT 'a' AS note, 1 AS depot, 10 AS factor");
    startJob(
        declareTable("tariffs", "", refresh)
            + zones
            + ";"
            + sink
            + "INSERT INTO charges SELECT cents * rate * factor FROM scans JOIN tariffs USING (depot) JOIN zones USING (depot) WHERE factor > 5");

    runPostgresStatement("ALTER TABLE tariffs DROP COLUMN note");
    cluster.runJob(zones + "; ALTER TABLE zones DROP COLUMN note");
    writeEvent(1);

    cluster.waitForRows(sink + "TABLE charges", "20");
  }

  @Test
  void resumesScriptThatAlsoReadsVersionWithFewerColumns() throws Exception {
    String rates =
        "CREATE TABLE rates WITH ('connector' = 'delta', 'path' = '%s')"
            .formatted(directory.resolve("rates"));
    String sink =
        "CREATE TABLE compared (cents INT) WITH ('connector' = 'delta', 'path' = '%s');"
            .formatted(directory.resolve("compared"));
    cluster.runJob(rates + " AS SELECT 1 AS depot, 2 AS rate");
    cluster.runJob(rates + "; ALTER TABLE rates ADD COLUMN fee INT");
    String script =
        rates
            + "; SET 'stream.snapshot-tables' = 'rates';"
            + sink
            + """
            INSERT INTO compared SELECT cents * rate FROM scans JOIN rates FOR VERSION AS OF 0 USING (depot)
            UNION ALL SELECT COALESCE(fee, 7) FROM scans JOIN rates USING (depot)""";
    startJob(script);
    stopJob();

    resumeJob(script);

    writeEvent(1);
    cluster.waitForRows(sink + "TABLE compared", "2", "7");
  }

  @Test
  void expandsAsteriskToFormerColumnsOfInputThatIsAlsoReadAtFixedVersion() throws Exception {
    String lanes =
        "TABLE lanes WITH ('connector' = 'delta', 'path' = '%s')"
            .formatted(directory.resolve("lanes"));
    String sink =
        "CREATE TABLE trips (cents INT, depot INT, origin VARCHAR, destination VARCHAR) WITH ('connector' = 'delta', 'path' = '%s');"
            .formatted(directory.resolve("trips"));
    String replacement = "CREATE OR REPLACE " + lanes + " AS SELECT 1 AS depot, ";
    cluster.runJob(replacement + "'Bonn' AS source, 'Rome' AS destination");
    cluster.runJob(replacement + "'Kiel' AS origin, 'Oslo' AS destination");
    String script =
        """
        CREATE %s; SET 'stream.snapshot-tables' = 'lanes'; SET 'stream.resume.reload-tables' = 'true'; %s
        INSERT INTO trips SELECT cents, l.* FROM scans s JOIN lanes FOR VERSION AS OF 0 AS l ON s.depot = l.depot
        UNION ALL SELECT cents, l.* FROM scans s JOIN lanes l ON s.depot = l.depot"""
            .formatted(lanes, sink);
    startJob(script);
    stopJob();
    cluster.runJob(replacement + "'Oslo' AS destination, 'Kiel' AS origin");

    for (int count = 1; count <= 2; count++) {
      resumeJob(script);
      writeEvent(count);
      cluster.waitForRows(
          sink + "SELECT origin, destination, COUNT(*) FROM trips GROUP BY 1, 2 ORDER BY 1",
          "Bonn,Rome," + count,
          "Kiel,Oslo," + count);
      stopJob();
    }
  }

  @Test
  void publishesUnpublishedRowsAfterUnwrittenSinkColumnsAreDropped() throws Exception {
    cluster.runJob(
        """
        CREATE SCHEMA unpublished;
        CREATE TABLE unpublished.totals (depot INT PRIMARY KEY NOT ENFORCED, cents BIGINT);
        CREATE TABLE unpublished.charges (cents INT)""");
    String script =
        """
        INSERT INTO unpublished.totals SELECT depot, SUM(cents) FROM scans GROUP BY depot;
        INSERT INTO unpublished.charges SELECT cents FROM scans""";
    String query =
        "SELECT cents, c FROM unpublished.totals, (SELECT SUM(cents) c FROM unpublished.charges)";
    String alterations =
        "ALTER TABLE unpublished.totals %1$s; ALTER TABLE unpublished.charges %1$s";
    startJob(script);
    writeEvent(1);
    cluster.waitForRows(query, "1,1");
    cluster.runJob(alterations.formatted("ADD COLUMN note VARCHAR"));
    cluster.runJob("ALTER TABLE unpublished.totals SET ('delta.appendOnly' = 'true')");
    writeEvent(20);
    assertThat(waitForError()).contains("keeps its unpublished checkpoints");
    cluster.runJob("ALTER TABLE unpublished.totals SET ('delta.appendOnly' = 'false')");
    cluster.runJob(alterations.formatted("DROP COLUMN note"));

    resumeJob(script);

    cluster.waitForRows(query, "21,21");
    writeEvent(300);
    cluster.waitForRows(query, "321,321");
  }

  /** The expected failure of the known issue drops-1. The edit should be accepted. */
  @Test
  void refusesEditWithUnpublishedRowsAfterSinkGainsColumn() throws Exception {
    cluster.runJob(
        """
        CREATE SCHEMA widened;
        CREATE TABLE widened.totals (depot INT PRIMARY KEY NOT ENFORCED, cents BIGINT)""");
    String script =
        "INSERT INTO widened.totals (depot, cents) SELECT depot, SUM(cents) FROM scans GROUP BY depot";
    String query = "SELECT cents FROM widened.totals";
    startJob(script);
    writeEvent(1);
    cluster.waitForRows(query, "1");
    cluster.runJob("ALTER TABLE widened.totals SET ('delta.appendOnly' = 'true')");
    writeEvent(20);
    assertThat(waitForError()).contains("keeps its unpublished checkpoints");
    cluster.runJob("ALTER TABLE widened.totals SET ('delta.appendOnly' = 'false')");
    cluster.runJob("ALTER TABLE widened.totals ADD COLUMN note VARCHAR");

    assertThatThrownBy(() -> resumeJob("SET 'pipeline.name' = 'edited';" + script))
        .hasMessageContaining("unpublished rows");

    resumeJob(script);
    cluster.waitForRows(query, "21");
  }

  @Test
  void checksUnpublishedRowsAgainstAddedConstraint() throws Exception {
    String sinks =
        """
        CREATE TABLE appended (cents INT) WITH ('connector' = 'delta', 'path' = '%s');
        CREATE TABLE upserted (cents INT PRIMARY KEY NOT ENFORCED, depot INT) WITH ('connector' = 'delta', 'path' = '%s');"""
            .formatted(directory.resolve("appended"), directory.resolve("upserted"));
    String script =
        sinks
            + "INSERT INTO appended SELECT cents FROM scans; INSERT INTO upserted SELECT cents, MAX(depot) FROM scans GROUP BY cents";
    String query = sinks + "SELECT cents FROM appended UNION ALL SELECT cents FROM upserted";
    startJob(script);
    writeEvent(1);
    cluster.waitForRows(query, "1", "1");
    DeltaRs.addConstraint(directory.resolve("appended"), "small", "cents < 100");
    DeltaRs.addConstraint(directory.resolve("upserted"), "small", "cents < 100");
    writeEvents(30, 500);
    assertThat(waitForError()).contains("resume the job again");

    resumeJob(script);
    assertThat(waitForError()).contains("violates its CHECK constraint");
    resumeJob("SET 'stream.rejected-rows' = 'skip';" + script);

    writeEvent(2);
    cluster.waitForRows(query, "1", "1", "2", "2", "30", "30");
  }

  private String waitForError() {
    return requireNonNull(cluster.getClient().waitForJob(jobId, _ -> {}).error()).message();
  }

  private static String declareTable(String name, String clauses, String options) {
    return "CREATE TABLE %1$s %2$s WITH ('connector' = 'jdbc', 'table-name' = '%1$s', 'url' = '%3$s', 'username' = '%4$s', 'password' = '%5$s'%6$s);"
        .formatted(
            name,
            clauses,
            postgres.getJdbcUrl(),
            PostgresServer.USERNAME,
            PostgresServer.PASSWORD,
            options);
  }

  /** Gives the column another type and the last position, as an online migration does. */
  private static void replaceColumn(String table, String column, String type) throws SQLException {
    runPostgresStatement(
        "ALTER TABLE %1$s ADD COLUMN copied %3$s; UPDATE %1$s SET copied = %2$s; ALTER TABLE %1$s DROP COLUMN %2$s; ALTER TABLE %1$s RENAME COLUMN copied TO %2$s"
            .formatted(table, column, type));
  }

  private static void runPostgresStatement(String sql) throws SQLException {
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private SubmitJobRequest createRequest(String script) {
    return SubmitJobRequest.forScript(
        """
        SET 'execution.checkpointing.interval' = '200 ms'; SET 'parallelism.default' = '1';
        CREATE TABLE scans (depot INT, cents INT)
          WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = '%s', 'source.monitor-interval' = '50 ms');
        %s"""
            .formatted(inputDirectory, script));
  }

  private void startJob(String script) throws InterruptedException {
    jobId = cluster.getClient().submitJob(createRequest(script));
    cluster.waitUntil(jobId, "a checkpoint", status -> status.checkpointId() > 1);
  }

  private void stopJob() {
    cluster.getClient().stopJob(jobId);
    cluster.getClient().waitForJob(jobId, _ -> {});
  }

  private void resumeJob(String script) {
    jobId = cluster.getClient().submitJob(createRequest(script).withResumeJobId(jobId));
  }

  private void writeEvent(int cents) throws IOException {
    writeEvents(cents);
  }

  private void writeEvents(int... amounts) throws IOException {
    Files.move(
        Files.write(
            directory.resolve("next.json"),
            Arrays.stream(amounts).mapToObj("{\"depot\":1,\"cents\":%d}"::formatted).toList()),
        inputDirectory.resolve(amounts[0] + ".json"));
  }
}
