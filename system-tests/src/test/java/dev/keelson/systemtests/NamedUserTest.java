package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.examples.JobRunner;
import dev.keelson.planner.access.Users;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.JwtIssuer;
import dev.keelson.testservices.TrinoClients;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses JWTs and grants on three masters, through the Java client, JDBC and the web UI. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class NamedUserTest {
  private static final JwtIssuer ISSUER = new JwtIssuer("key");
  private static final String TOKEN = ISSUER.createToken("ann", Users.SUBMITTER_ROLE, "analysts");

  /** Exceeds any election, also on an overloaded machine. */
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static ProcessCluster cluster;
  private static JobRunner operator;
  private static JobRunner ann;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(3, 1)
                .withWorkerSize(4, MemorySize.parse("1g"))
                .withOptions(ISSUER.createMasterOptions(directory)),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of());
    operator = createRunner(ISSUER.createToken("olga", Users.OPERATOR_ROLE));
    ann = createRunner(TOKEN);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (ProcessCluster _ = cluster) {
      operator.client().close();
      ann.client().close();
    }
  }

  private static List<URI> listMasterUrls() {
    return cluster.getLocalCluster().getServerUrls();
  }

  private static JobRunner createRunner(String token) {
    return new JobRunner(new KeelsonClient(listMasterUrls(), token, RETRY_TIMEOUT, null));
  }

  private static void runScript(JobRunner runner, String script) {
    runner.runJob(SubmitJobRequest.forScript(script));
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void revocationHoldsForACachedPlanAndAfterAFailover() throws IOException {
    runScript(
        operator,
        "CREATE SCHEMA kept; CREATE SCHEMA revoked; CREATE TABLE kept.t AS SELECT 1 AS k; CREATE TABLE revoked.t AS SELECT 2 AS k");
    runScript(
        operator,
        "GRANT SELECT ON SCHEMA kept TO ROLE analysts; GRANT SELECT ON SCHEMA revoked TO USER ann");
    for (int queryCount = 0; queryCount < 3; queryCount++) {
      assertThat(ann.runQuery("TABLE revoked.t")).containsExactly(List.of("2"));
    }

    runScript(operator, "REVOKE SELECT ON SCHEMA revoked FROM USER ann");
    assertThatThrownBy(() -> ann.runQuery("TABLE revoked.t")).hasMessageContaining("lacks SELECT");
    cluster.restartNode(operator.client().getCluster().getLeaderId());

    assertThatThrownBy(() -> ann.runQuery("TABLE revoked.t")).hasMessageContaining("lacks SELECT");
    assertThat(ann.runQuery("TABLE kept.t")).containsExactly(List.of("1"));
  }

  @Test
  void revocationFailsStreamJobAndRefusesItsResume() throws InterruptedException {
    runScript(
        operator,
        """
        CREATE SCHEMA events; CREATE SCHEMA totals;
        CREATE TABLE events.t WITH ('source.monitor-interval' = '100 ms') AS SELECT 1 AS k;
        CREATE TABLE totals.t (k INT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED);
        GRANT SELECT ON SCHEMA events TO ROLE analysts; GRANT ALL ON SCHEMA totals TO USER ann
        """);
    SubmitJobRequest request =
        SubmitJobRequest.forScript(
            "SET 'parallelism.default' = '1'; INSERT INTO totals.t SELECT k, COUNT(*) FROM events.t GROUP BY k");
    String jobId = ann.client().submitJob(request);
    runScript(
        ann,
        "SET 'parallelism.default' = '1'; CREATE MATERIALIZED VIEW totals.m WITH ('freshness' = '1 s') AS SELECT SUM(k) AS n FROM events.t");
    waitUntil("the leader maintains the view", () -> listRunningJobIds().size() == 2);
    runScript(operator, "REFRESH MATERIALIZED VIEW totals.m");
    waitUntil(
        "the leader maintains the view as its creator", () -> listRunningJobIds().size() == 2);
    List<String> jobIds = listRunningJobIds();

    runScript(operator, "REVOKE SELECT ON SCHEMA events FROM ROLE analysts");

    assertThat(jobIds)
        .map(id -> ann.client().waitForJob(id, _ -> {}).error().message())
        .containsOnly("User 'ann' lacks SELECT on schema events");
    assertThatThrownBy(() -> runScript(ann, "REFRESH MATERIALIZED VIEW totals.m"))
        .hasMessageContaining("lacks SELECT");
    SubmitJobRequest resume = request.withRequestId("resume").withResumeJobId(jobId);
    assertThatThrownBy(() -> ann.client().submitJob(resume)).hasMessageContaining("lacks SELECT");
    runScript(
        operator, "GRANT SELECT ON SCHEMA events TO USER ann; INSERT INTO events.t VALUES (1)");
    String resumedJobId = ann.client().submitJob(resume);
    waitUntil(
        "the job has counted both rows",
        () -> ann.runQuery("TABLE totals.t").equals(List.of(List.of("1", "2"))));
    ann.client().cancelJob(resumedJobId);
  }

  @ParameterizedTest
  @CsvSource({
    "a, ALTER TABLE source RENAME TO closed.t, lacks SELECT on schema closed",
    "b, ALTER TABLE sink RENAME TO readable.t, lacks MODIFY on schema readable",
    "c, DROP TABLE source, no grant of user"
  })
  void failsStreamJobWhoseTableLeavesItsGrants(
      String schemaName, String statement, String expectedError) {
    runScript(
        operator,
        """
    CREATE SCHEMA IF NOT EXISTS closed; CREATE SCHEMA IF NOT EXISTS readable;
    CREATE SCHEMA %1$s; USE %1$s;
    CREATE TABLE source WITH ('source.monitor-interval' = '100 ms') AS SELECT 1 AS k;
    CREATE TABLE sink (k INT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED);
    GRANT ALL ON SCHEMA %1$s TO USER ann; GRANT SELECT ON SCHEMA readable TO USER ann
    """
            .formatted(schemaName));
    String jobId =
        ann.client()
            .submitJob(
                SubmitJobRequest.forScript(
                    "SET 'parallelism.default' = '1'; USE %s; INSERT INTO sink SELECT k, COUNT(*) FROM source GROUP BY k"
                        .formatted(schemaName)));

    runScript(operator, "USE %s; %s".formatted(schemaName, statement));

    assertThat(ann.client().waitForJob(jobId, _ -> {}).error().message()).contains(expectedError);
  }

  private static List<String> listRunningJobIds() {
    return ann.client().searchJobs("totals.", JobState.RUNNING).jobs().stream()
        .map(JobStatus::id)
        .toList();
  }

  @Test
  void refusesLoadKeyOfAnotherUser() {
    runScript(
        operator,
        "CREATE SCHEMA loads; CREATE TABLE loads.t (k INT); GRANT ALL ON SCHEMA loads TO USER ann");
    String script = "SET 'batch.load-key' = 'day-1'; INSERT INTO loads.t VALUES (1)";
    runScript(ann, script);
    runScript(ann, script);

    assertThatThrownBy(() -> runScript(operator, script)).hasMessageContaining("of another user");
    assertThat(ann.runQuery("TABLE loads.t")).hasSize(1);
  }

  @Test
  void jdbcHasTheUserOfItsTokenOnEveryMaster() throws SQLException {
    runScript(
        operator,
        "CREATE SCHEMA reports; CREATE TABLE reports.t AS SELECT 1 AS k; GRANT SELECT ON SCHEMA reports TO ROLE analysts");
    for (URI master : listMasterUrls()) {
      String url =
          "jdbc:trino://%s/keelson/reports?user=olga&extraCredentials=token:%s"
              .formatted(master.getAuthority(), TOKEN);
      try (Connection connection = TrinoClients.getJdbcDriver().connect(url, new Properties());
          Statement statement = connection.createStatement();
          ResultSet result = statement.executeQuery("SELECT current_user FROM t")) {
        assertThat(result.next()).isTrue();
        assertThat(result.getString(1)).isEqualTo("ann");
        // The statement is too long for its ticket, so it and its user come from the storage.
        assertThatThrownBy(() -> statement.execute("DROP" + " ".repeat(5000) + "TABLE t"))
            .hasMessageContaining("User 'ann' lacks MODIFY, DDL on schema reports");
      }
    }
  }

  @Test
  void webUiShowsTheUserAndOnlyItsJobs() throws Exception {
    runScript(operator, "SHOW SCHEMAS");
    runScript(ann, "SHOW SCHEMAS");
    try (WebUiBrowser browser = new WebUiBrowser(cluster, directory)) {
      browser.signIn(operator.client().getCluster().getLeaderId(), TOKEN);

      browser.waitForText(" by ann");
      assertThat(browser.listTexts("#sign-out")).containsExactly("Sign out ann");
      assertThat(browser.listTexts("[data-key=Jobs] td"))
          .isNotEmpty()
          .noneMatch(text -> text.contains("olga"));
    }
  }
}
