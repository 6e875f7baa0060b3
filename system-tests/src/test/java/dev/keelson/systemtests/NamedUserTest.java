package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.JobLog;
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
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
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
import org.openqa.selenium.Keys;

/** Uses JWTs and grants on three masters, through the Java client, JDBC and the web UI. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class NamedUserTest {
  private static final JwtIssuer ISSUER = new JwtIssuer("key");
  private static final Instant START_TIME = Instant.now();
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

  private static JobRunner createRunner(String userName, Instant issueTime, String... roleNames) {
    return createRunner(
        ISSUER.signClaims(
            JwtIssuer.createClaims(userName, roleNames).issueTime(Date.from(issueTime))));
  }

  private static void sendToken(String userName, Instant issueTime, String... roleNames) {
    try (KeelsonClient client = createRunner(userName, issueTime, roleNames).client()) {
      var _ = client.searchJobs("notes.", JobState.RUNNING);
    }
  }

  /**
   * Creates a table {@code schemaName.t} with one row. Only {@code roleName} and ann have grants.
   */
  private static void createSchemaForRole(String schemaName, String roleName) {
    runScript(
        operator,
        """
        CREATE SCHEMA %1$s;
        CREATE TABLE %1$s.t WITH ('source.monitor-interval' = '100 ms') AS SELECT 1 AS k;
        GRANT ALL ON SCHEMA %1$s TO ROLE %2$s; GRANT SELECT ON SCHEMA %1$s TO USER ann
        """
            .formatted(schemaName, roleName));
  }

  @Test
  void ordersTokensByTheProvidersClockAndIgnoresFutureIssueTimes() throws InterruptedException {
    createSchemaForRole("skew", "clerks");
    runScript(operator, "CREATE TABLE skew.counts (k INT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED)");
    Instant providerTime = Instant.now().plusSeconds(55);
    try (KeelsonClient client =
        createRunner("cleo", providerTime, Users.SUBMITTER_ROLE, "clerks", "staff").client()) {
      String jobId =
          client.submitJob(
              SubmitJobRequest.forScript(
                  "SET 'parallelism.default' = '1'; INSERT INTO skew.counts SELECT k, COUNT(*) FROM skew.t GROUP BY k"));

      sendToken("cleo", providerTime.minusSeconds(1), Users.SUBMITTER_ROLE);
      sendToken("cleo", providerTime.plus(Duration.ofDays(1)), Users.SUBMITTER_ROLE);
      waitForRows("TABLE skew.counts", "1", "1");
      sendToken("cleo", providerTime.plusSeconds(1), Users.SUBMITTER_ROLE, "staff");

      waitUntil("the job has ended", () -> client.getJob(jobId).state().isTerminal());
      // Only the last token has the role staff.
      assertThat(client.getJob(jobId).error().message()).contains("lacks the roles [clerks];");
    }
  }

  @Test
  void viewNeedsNoRoleThatItsCreatorHadTemporarily() throws InterruptedException {
    createSchemaForRole("loans", "tellers");
    runScript(
        operator, "CREATE TABLE loans.counts (k INT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED)");
    JobRunner creator =
        createRunner("dora", START_TIME.minusSeconds(10), Users.SUBMITTER_ROLE, "tellers");
    try (KeelsonClient client = creator.client()) {
      runScript(
          creator,
          "SET 'parallelism.default' = '1'; CREATE MATERIALIZED VIEW loans.m WITH ('freshness' = '1 s') AS SELECT SUM(k) AS n FROM loans.t");
      insertAndWaitForSum(2);

      // The failure of this job shows that the leader has checked the jobs with the next token.
      String developerJobId;
      try (KeelsonClient developer =
          createRunner(
                  "dora",
                  START_TIME.minusSeconds(9),
                  Users.DEVELOPER_ROLE,
                  Users.OPERATOR_ROLE,
                  "tellers")
              .client()) {
        developerJobId =
            developer.submitJob(
                SubmitJobRequest.forScript(
                    "SET 'parallelism.default' = '1'; INSERT INTO loans.counts SELECT k, COUNT(*) FROM loans.t GROUP BY k"));
      }
      refreshAndWaitForMaintenance();
      sendToken("dora", START_TIME.minusSeconds(8), Users.SUBMITTER_ROLE, "tellers");
      waitUntil(
          "the developer's job has ended",
          () -> client.getJob(developerJobId).state().isTerminal());
      insertAndWaitForSum(3);

      // Without the role tellers, the view does need the gained role.
      sendToken("dora", START_TIME.minusSeconds(7), Users.OPERATOR_ROLE);
      refreshAndWaitForMaintenance();
      insertAndWaitForSum(4);

      assertThat(client.searchJobs("loans.m", JobState.FAILED).matchCount()).isZero();
      runScript(operator, "DROP SCHEMA loans CASCADE");
    }
  }

  private static void refreshAndWaitForMaintenance() throws InterruptedException {
    runScript(operator, "REFRESH MATERIALIZED VIEW loans.m");
    waitUntil(
        "the leader maintains the view",
        () -> operator.client().searchJobs("loans.m", JobState.RUNNING).matchCount() == 1);
  }

  /** Inserts a row into the input of loans.m, and waits until the view has {@code expectedSum}. */
  private static void insertAndWaitForSum(int expectedSum) throws InterruptedException {
    runScript(operator, "INSERT INTO loans.t VALUES (1)");
    waitForRows("TABLE loans.m", String.valueOf(expectedSum));
  }

  @Test
  void laterTokenWithoutTheRoleFailsStreamJobAndView() throws InterruptedException {
    runScript(
        operator,
        """
        CREATE SCHEMA salaries; CREATE SCHEMA notes;
        CREATE TABLE salaries.t WITH ('source.monitor-interval' = '100 ms') AS SELECT 1 AS k;
        CREATE TABLE notes.t (k INT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED);
        GRANT SELECT ON SCHEMA salaries TO ROLE accountants; GRANT SELECT ON SCHEMA salaries TO ROLE auditors;
        GRANT ALL ON SCHEMA notes TO USER ben; GRANT SELECT ON SCHEMA notes TO USER ann
        """);
    JobRunner member =
        createRunner("ben", START_TIME.minusSeconds(10), Users.SUBMITTER_ROLE, "accountants");
    try (KeelsonClient client = member.client()) {
      var _ =
          client.submitJob(
              SubmitJobRequest.forScript(
                  "SET 'parallelism.default' = '1'; INSERT INTO notes.t SELECT k, COUNT(*) FROM salaries.t GROUP BY k"));
      runScript(
          member,
          "SET 'parallelism.default' = '1'; CREATE MATERIALIZED VIEW notes.m WITH ('freshness' = '1 s') AS SELECT SUM(k) AS n FROM salaries.t");
      waitUntil(
          "the leader maintains the view",
          () -> client.searchJobs("notes.", JobState.RUNNING).matchCount() == 2);
      List<JobStatus> jobs = client.searchJobs("notes.", JobState.RUNNING).jobs();

      // Neither an earlier token nor a move to another role with the grant ends them.
      sendToken("ben", START_TIME.minusSeconds(20), Users.SUBMITTER_ROLE);
      sendToken("ben", START_TIME.minusSeconds(6), Users.SUBMITTER_ROLE, "auditors");
      sendToken("ben", START_TIME.minusSeconds(8), Users.SUBMITTER_ROLE);
      runScript(operator, "INSERT INTO salaries.t VALUES (1)");
      waitForRows("TABLE notes.t", "1", "2");
      waitForRows("TABLE notes.m", "2");

      sendToken("ben", START_TIME.minusSeconds(4), Users.SUBMITTER_ROLE);

      for (JobStatus job : jobs) {
        waitUntil("the job has ended", () -> client.getJob(job.id()).state().isTerminal());
        assertThat(client.getJob(job.id()).error().message())
            .contains("lacks SELECT on schema salaries", "lacks the roles [accountants]");
      }
      // After another user's refresh, the leader does not return to the creator's former roles.
      runScript(operator, "REFRESH MATERIALIZED VIEW notes.m");
      waitUntil(
          "the maintenance is refused",
          () -> client.searchJobs("notes.m", JobState.FAILED).matchCount() == 2);
      runScript(operator, "DROP SCHEMA notes CASCADE");
    }
  }

  /**
   * The earlier token of erin has more privileges than the view's creator, and that of fay fewer.
   */
  @ParameterizedTest
  @CsvSource({
    "erin, keelson-operator, true",
    "fay, keelson-submitter, true",
    "gus, keelson-operator, false"
  })
  void viewOfTokenWithoutIssueTimeTakesRolesOfLaterTokensOnly(
      String userName, String earlierRoleName, boolean revokesGrant) throws InterruptedException {
    createSchemaForRole(userName, "cashiers");
    runScript(
        operator,
        """
        CREATE SCHEMA %1$s_own; USE %1$s_own; GRANT ALL ON SCHEMA %1$s_own TO USER %1$s;
        CREATE TABLE t WITH ('source.monitor-interval' = '100 ms') AS SELECT 1 AS k;
        CREATE TABLE counts (k INT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED)"""
            .formatted(userName));
    try (KeelsonClient client = createRunner(userName, START_TIME, earlierRoleName).client()) {
      client.cancelJob(
          client.submitJob(
              SubmitJobRequest.forScript(
                  "SET 'parallelism.default' = '1'; USE %s_own; INSERT INTO counts SELECT k, COUNT(*) FROM t GROUP BY k"
                      .formatted(userName))));
    }
    String viewName = userName + ".m";
    JobRunner creator =
        createRunner(ISSUER.createToken(userName, Users.SUBMITTER_ROLE, "cashiers"));
    try (KeelsonClient client = creator.client()) {
      runScript(
          creator,
          "SET 'parallelism.default' = '1'; CREATE MATERIALIZED VIEW %s WITH ('freshness' = '1 s') AS SELECT SUM(k) AS n FROM %s.t"
              .formatted(viewName, userName));
      runScript(operator, "INSERT INTO %s.t VALUES (1)".formatted(userName));
      waitForRows("TABLE " + viewName, "2");
      String jobId = client.searchJobs(viewName, JobState.RUNNING).jobs().getFirst().id();

      if (revokesGrant) {
        runScript(operator, "REVOKE ALL ON SCHEMA %s FROM ROLE cashiers".formatted(userName));
      } else {
        // An iat has whole seconds, and must be over 60 s after the creation.
        Thread.sleep(1001);
        sendToken(userName, Instant.now().plusSeconds(60), Users.SUBMITTER_ROLE);
      }

      waitUntil("the job has ended", () -> client.getJob(jobId).state().isTerminal());
      assertThat(client.getJob(jobId).error().message()).contains("on schema " + userName);
    } finally {
      runScript(
          operator, "DROP SCHEMA %1$s CASCADE; DROP SCHEMA %1$s_own CASCADE".formatted(userName));
    }
  }

  @Test
  void storesNoCellValueOfAStreamJobInTheMastersLog() throws Exception {
    Path input = Files.createDirectory(directory.resolve("memos"));
    Files.writeString(input.resolve("a.json"), "{\"memo\": \"confidential\"}\n");
    runScript(
        operator,
        "CREATE SCHEMA memos; CREATE TABLE memos.t (memo VARCHAR); GRANT SELECT ON SCHEMA memos TO USER ann");
    String jobId =
        operator
            .client()
            .submitJob(
                SubmitJobRequest.forScript(
                    """
                    SET 'parallelism.default' = '1';
                    CREATE TABLE events (memo VARCHAR)
                      WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = '%s', 'source.monitor-interval' = '100 ms');
                    INSERT INTO memos.t TABLE events"""
                        .formatted(input)));
    waitForRows("TABLE memos.t", "confidential");
    operator.client().cancelJob(jobId);

    List<String> segments = new ArrayList<>();
    try (Stream<Path> files =
        Files.find(
            directory.resolve("cluster").resolve("nodes"),
            Integer.MAX_VALUE,
            (file, _) -> file.getFileName().toString().startsWith("log_"))) {
      for (Path file : files.toList()) {
        segments.add(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
    }
    assertThat(segments.stream().anyMatch(segment -> segment.contains(jobId))).isTrue();
    assertThat(segments.stream().anyMatch(segment -> segment.contains("confidential"))).isFalse();
  }

  private static List<String> listRunningJobIds() {
    return ann.client().searchJobs("totals.", JobState.RUNNING).jobs().stream()
        .map(JobStatus::id)
        .toList();
  }

  @Test
  void refusesLoadKeyOfAnotherUserAfterItsTableIsRebuilt() {
    runScript(
        operator,
        "CREATE SCHEMA fees; CREATE TABLE fees.t (k INT); GRANT ALL ON SCHEMA fees TO USER ann");
    String script = "SET 'batch.load-key' = 'monday'; INSERT INTO fees.t VALUES (1)";
    runScript(ann, script);
    runScript(operator, "CREATE TABLE fees.rebuilt AS TABLE fees.t");
    runScript(operator, "DROP TABLE fees.t; ALTER TABLE fees.rebuilt RENAME TO t");

    assertThatThrownBy(() -> runScript(operator, script)).hasMessageContaining("of another user");
    assertThat(operator.runQuery("TABLE fees.t")).hasSize(1);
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

  private static void createOpenAndClosedSchemas(String name) {
    runScript(
        operator,
        "CREATE SCHEMA %1$s; CREATE SCHEMA %1$s_closed; GRANT ALL ON SCHEMA %1$s TO USER ann"
            .formatted(name));
  }

  private static String formatDeltaOptions(String directoryName) {
    return "WITH ('connector' = 'delta', 'path' = '%s', 'source.monitor-interval' = '100 ms')"
        .formatted(directory.resolve(directoryName));
  }

  private static void waitForRows(String query, String... values) throws InterruptedException {
    waitUntil(
        query + " has the expected row",
        () -> ann.runQuery(query).equals(List.of(List.of(values))));
  }

  @Test
  void failsViewJobWhoseInputIsDroppedAndRefreshesItFromTheSuccessor() throws InterruptedException {
    createOpenAndClosedSchemas("viewed");
    runScript(
        operator,
        "CREATE TABLE viewed.t %s AS SELECT 1 AS k".formatted(formatDeltaOptions("viewed")));
    runScript(
        ann,
        "SET 'parallelism.default' = '1'; CREATE MATERIALIZED VIEW viewed.m WITH ('freshness' = '1 s') AS SELECT SUM(k) AS n FROM viewed.t");
    waitUntil(
        "the leader maintains the view",
        () -> ann.client().searchJobs("viewed.m", JobState.RUNNING).matchCount() == 1);
    String jobId = ann.client().searchJobs("viewed.m", JobState.RUNNING).jobs().getFirst().id();

    // The successor has no log yet, so the view cannot be refreshed.
    runScript(
        operator,
        "DROP TABLE viewed.t; CREATE TABLE viewed_closed.t %s; CREATE TABLE viewed.t %s"
            .formatted(formatDeltaOptions("viewed"), formatDeltaOptions("successor")));

    waitUntil("the view's job has ended", () -> ann.client().getJob(jobId).state().isTerminal());
    assertThat(ann.client().getJob(jobId).error().code()).isEqualTo("ACCESS_DENIED");
    runScript(
        operator,
        "CREATE TABLE viewed_closed.successor %s AS SELECT 7 AS k"
            .formatted(formatDeltaOptions("successor")));
    waitForRows("TABLE viewed.m", "7");
    runScript(ann, "DROP MATERIALIZED VIEW viewed.m");
  }

  @Test
  void refusesResumeThatKeepsRowsOfTableInClosedSchema() throws Exception {
    createOpenAndClosedSchemas("joined");
    runScript(
        operator,
        """
        CREATE TABLE joined.names (k INT, name VARCHAR);
        INSERT INTO joined.names VALUES (1, 'one'), (2, 'two');
        CREATE TABLE joined.events WITH ('source.monitor-interval' = '100 ms') AS SELECT 1 AS k;
        CREATE TABLE joined.sink (k INT, name VARCHAR, n BIGINT, PRIMARY KEY (k) NOT ENFORCED)
        """);
    String script =
        "SET 'parallelism.default' = '1'; SET 'stream.snapshot-tables' = 'joined.names'; SET 'stream.snapshot-tables.on-change' = 'fail-on-drop'; INSERT INTO joined.sink SELECT k, MAX(name), COUNT(*) FROM joined.events JOIN joined.names USING (k) GROUP BY k";
    String jobId = ann.client().submitJob(SubmitJobRequest.forScript(script));
    waitForRows("SELECT name FROM joined.sink", "one");
    runScript(operator, "ALTER TABLE joined.names RENAME TO joined_closed.names");
    runScript(
        operator,
        "CREATE TABLE joined.names (k INT, name VARCHAR); INSERT INTO joined.names SELECT k, 'masked' FROM joined_closed.names");
    ann.client().waitForJob(jobId, _ -> {});

    assertThatThrownBy(
            () -> ann.client().submitJob(SubmitJobRequest.forScript(script).withResumeJobId(jobId)))
        .hasMessageContaining("lacks SELECT on schema joined_closed")
        .hasMessageContaining("stream.resume.reload-tables");
    runScript(operator, "GRANT SELECT ON SCHEMA joined_closed TO USER ann");
    String grantedJobId =
        ann.client().submitJob(SubmitJobRequest.forScript(script).withResumeJobId(jobId));
    runScript(ann, "INSERT INTO joined.events VALUES (2)");
    waitForRows("SELECT name FROM joined.sink WHERE k = 2", "two");
    runScript(operator, "REVOKE SELECT ON SCHEMA joined_closed FROM USER ann");
    assertThat(ann.client().waitForJob(grantedJobId, _ -> {}).error().code())
        .isEqualTo("ACCESS_DENIED");
  }

  @Test
  void refusesStreamScriptThatDropsItsInput() {
    createOpenAndClosedSchemas("dropping");
    runScript(
        operator,
        "CREATE TABLE dropping.t %s AS SELECT 1 AS k; CREATE TABLE dropping.sink (k INT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED)"
            .formatted(formatDeltaOptions("dropping")));

    assertThatThrownBy(
            () ->
                ann.client()
                    .submitJob(
                        SubmitJobRequest.forScript(
                            "INSERT INTO dropping.sink SELECT k, COUNT(*) FROM dropping.t GROUP BY k; DROP TABLE dropping.t")))
        .hasMessageContaining("no grant of user 'ann' applies");
  }

  @Test
  void createsViewOverPublishedViewOfClosedView() {
    createOpenAndClosedSchemas("published");
    runScript(operator, "CREATE TABLE published_closed.t AS SELECT 1 AS k");
    String template =
        "SET 'parallelism.default' = '1'; CREATE MATERIALIZED VIEW %s AS SELECT k FROM %s";
    runScript(operator, template.formatted("published_closed.m", "published_closed.t"));
    runScript(operator, template.formatted("published.m", "published_closed.m"));

    runScript(ann, template.formatted("published.own", "published.m"));

    assertThat(ann.runQuery("TABLE published.own")).containsExactly(List.of("1"));
  }

  @Test
  void continuesStreamJobAfterItsFormerSchemaIsDropped() throws InterruptedException {
    runScript(
        operator,
        """
        CREATE SCHEMA former; CREATE SCHEMA later; CREATE SCHEMA queries;
        CREATE TABLE former.t WITH ('source.monitor-interval' = '100 ms') AS SELECT 1 AS k;
        CREATE VIEW queries.v AS SELECT k FROM former.t; CREATE TABLE later.sink (k INT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED);
        GRANT SELECT ON SCHEMA former TO USER ann; GRANT SELECT ON SCHEMA queries TO USER ann; GRANT ALL ON SCHEMA later TO USER ann
        """);
    String jobId =
        ann.client()
            .submitJob(
                SubmitJobRequest.forScript(
                    "SET 'parallelism.default' = '1'; INSERT INTO later.sink SELECT k, COUNT(*) FROM queries.v GROUP BY k"));

    runScript(operator, "ALTER TABLE former.t RENAME TO later.t; DROP SCHEMA former");
    runScript(ann, "INSERT INTO later.t VALUES (2)");

    waitForRows("SELECT SUM(k) FROM later.sink", "3");
    runScript(operator, "REVOKE SELECT ON SCHEMA queries FROM USER ann");
    assertThat(ann.client().waitForJob(jobId, _ -> {}).error().message())
        .contains("lacks SELECT on schema queries");
  }

  @Test
  void hidesMessagesFromViewerToken() throws IOException {
    String jobId =
        operator
            .client()
            .submitJob(
                SubmitJobRequest.forScript(
                    "CREATE TEMPORARY TABLE ids WITH ('connector' = 'range', 'end' = '1'); SELECT CAST('account-' || id AS INT) FROM ids"));
    assertThat(operator.client().waitForJob(jobId, _ -> {}).error().message())
        .contains("account-0");
    String token = cluster.getLocalCluster().getCredentials().findViewerToken().orElseThrow();

    try (KeelsonClient viewer = createRunner(token).client()) {
      assertThat(viewer.getJob(jobId).error().code()).isEqualTo("INVALID_CAST");
      assertThat(
              List.of(viewer.getJob(jobId), viewer.getJobLog(jobId), viewer.listJobs()).toString())
          .doesNotContain("account-0");
      assertThat(viewer.searchJobs("account-0", JobState.FAILED).jobs()).isEmpty();
    }
  }

  @Test
  void hidesMessagesOfOtherUsersFromViewer() {
    createOpenAndClosedSchemas("payroll");
    runScript(ann, "CREATE TABLE payroll.t AS SELECT 'account-17' AS k");
    String jobId =
        ann.client().submitJob(SubmitJobRequest.forScript("SELECT CAST(k AS INT) FROM payroll.t"));
    assertThat(ann.client().waitForJob(jobId, _ -> {}).error().message()).contains("account-17");

    try (KeelsonClient viewer =
            createRunner(ISSUER.createToken("vic", Users.VIEWER_ROLE)).client();
        KeelsonClient submitter =
            createRunner(ISSUER.createToken("bob", Users.SUBMITTER_ROLE)).client()) {
      assertThat(viewer.getJob(jobId).error().code()).isEqualTo("INVALID_CAST");
      assertThat(
              List.of(viewer.getJob(jobId), viewer.getJobLog(jobId), viewer.listJobs()).toString())
          .doesNotContain("account-17");
      assertThat(viewer.searchJobs("account-17", JobState.FAILED).jobs()).isEmpty();
      assertThat(submitter.searchJobs("", JobState.FAILED).countsByState())
          .containsEntry(JobState.FAILED, 0);
    }
    for (JobRunner runner : List.of(ann, operator)) {
      assertThat(runner.client().getJobLog(jobId))
          .map(JobLog.Entry::message)
          .anyMatch(message -> message.contains("account-17"));
      assertThat(runner.client().searchJobs("account-17", JobState.FAILED).jobs()).hasSize(1);
    }
  }

  @Test
  void webUiClearsTheEditorWhenTheTokenExpires() throws Exception {
    createOpenAndClosedSchemas("private");
    runScript(ann, "CREATE TABLE private.salaries AS SELECT 4700 AS k");
    try (WebUiBrowser browser = new WebUiBrowser(cluster, directory.resolve("expiry"))) {
      browser.signIn(operator.client().getCluster().getLeaderId(), TOKEN);
      browser.openEditor();
      browser.findElement("#script").sendKeys("SELECT k + 11 AS total FROM private.salaries");
      browser.clickButton("Run");
      waitUntil("the row is shown", () -> browser.listTexts("#result td").equals(List.of("4711")));

      browser.driver.executeScript(
          "sessionStorage.setItem('keelson-token', arguments[0])",
          ISSUER.signClaims(
              JwtIssuer.createClaims("ann", Users.SUBMITTER_ROLE)
                  .expirationTime(Date.from(Instant.EPOCH))));
      browser.waitForText("Wrong token");
      browser
          .findElement("#token")
          .sendKeys(ISSUER.createToken("eve", Users.SUBMITTER_ROLE), Keys.ENTER);
      browser.waitForText("tables and views");

      assertThat(browser.listTexts("#result td, .editor li")).isEmpty();
      assertThat(browser.findElement("#script").getDomProperty("value")).isEmpty();
    }
  }
}
