package dev.keelson.systemtests.trino;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static dev.keelson.systemtests.trino.ProtocolClient.getNextUri;
import static dev.keelson.systemtests.trino.ProtocolClient.replaceMaster;
import static dev.keelson.systemtests.trino.ProtocolClient.sendRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Resources;
import dev.keelson.api.client.JobState;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.TrinoClients;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs Trino's clients against one cluster of three masters. */
@Timeout(400)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TrinoClientTest {
  private static final int LEADER_KILL_COUNT = Integer.getInteger("random.queries", 2);
  private static final String ENDLESS_QUERY =
      "SELECT count(*) FROM s.numbers a, s.numbers b, s.numbers c, s.numbers d WHERE (a.n * b.n + c.n * d.n) % 7 = 9";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static ProcessCluster cluster;
  private static ProtocolClient protocol;

  @BeforeAll
  static void startCluster() throws Exception {
    MemorySize memory = MemorySize.parse("1g");
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            new ClusterSettings(3, 1, 1, 2, memory, memory, null, false, List.of(), Map.of()),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of());
    protocol =
        new ProtocolClient(
            cluster.getLocalCluster().getCredentials().findSubmitterToken().orElseThrow());
    runStatement("CREATE SCHEMA s");
    runStatement("CREATE TABLE s.numbers AS SELECT n FROM UNNEST(sequence(1, 2000)) t(n)");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void runsPythonClientsAndDbtStatements() throws Exception {
    Path script =
        Files.write(
            directory.resolve("python_clients.py"),
            Resources.toByteArray(Resources.getResource(getClass(), "python_clients.py")));
    Path tokenFile = Files.writeString(directory.resolve("token"), protocol.token());
    assertThat(
            TrinoClients.runPython(
                directory,
                script.toString(),
                String.valueOf(getFollowerUrl().getPort()),
                tokenFile.toString()))
        .isEmpty();
  }

  @Test
  void runsCli() throws Exception {
    assertThat(
            TrinoClients.runCli(
                    directory,
                    "--server",
                    getFollowerUrl().toString(),
                    "--user",
                    "ada",
                    "--extra-credential",
                    "token=" + protocol.token(),
                    "--output-format",
                    "CSV_UNQUOTED",
                    "--execute",
"""
USE s; SET TIME ZONE '+02:00'; SET SESSION batch_shuffle_partitions = 3;
PREPARE p FROM SELECT sum(n), current_user, current_schema, current_catalog, version(), from_unixtime(0) FROM numbers WHERE n <= ?;
EXECUTE p USING 4; DESCRIBE INPUT p; DEALLOCATE PREPARE p; SHOW TABLES LIKE 'num%'; SHOW SESSION; SHOW FUNCTIONS;
SET SESSION sql_dialect = 'keelson'; SELECT concat('skips', NULL); RESET SESSION sql_dialect; SELECT 'null', concat('a', NULL)
""")
                .lines())
        .containsSubsequence(
            "10,ada,s,keelson,476,1970-01-01 02:00:00.000 +02:00",
            "0,unknown",
            "numbers",
            "batch_shuffle_partitions,3",
            "md5,varbinary,varbinary,scalar",
            "skips",
            "null,");
  }

  @Test
  void writesAndCountsRowsThroughJdbc() throws Exception {
    List<Object> values =
        List.of(
            true,
            (byte) 1,
            (short) 2,
            3,
            4L,
            1.5f,
            Double.NaN,
            new BigDecimal("1.50"),
            "it's ${env:X}",
            new byte[] {1, -1},
            java.sql.Date.valueOf("2024-01-02"),
            java.sql.Timestamp.valueOf("2024-01-02 03:04:05.123"));
    try (Connection connection = openConnection(getFollowerUrl(), "");
        Statement statement = connection.createStatement();
        PreparedStatement insert =
            connection.prepareStatement(
                "INSERT INTO typed VALUES (?" + ", ?".repeat(values.size()) + ")");
        PreparedStatement select =
            connection.prepareStatement("SELECT * FROM typed WHERE d = ? ORDER BY ? LIMIT ?")) {
      assertThat(
              statement.executeUpdate(
                  "CREATE TABLE typed (a boolean, b tinyint, c smallint, d integer, e bigint, f real, g double, h decimal(5, 2), i varchar, j varbinary, k date, l timestamp, m array(row(x integer)))"))
          .isZero();
      for (int index = 0; index < values.size(); index++) {
        insert.setObject(index + 1, values.get(index));
      }
      insert.setNull(values.size() + 1, Types.NULL);
      insert.addBatch();
      insert.addBatch();
      assertThat(insert.executeBatch()).containsExactly(1, 1);

      select.setInt(1, 3);
      select.setInt(2, 99);
      select.setLong(3, 1);
      assertThat(select.getMetaData().getColumnTypeName(8)).isEqualTo("decimal(5,2)");
      assertThat(readRows(select.executeQuery()))
          .singleElement()
          .satisfies(row -> assertThat(row).startsWith(values.toArray()));
      assertThat(statement.executeUpdate("UPDATE typed SET d = 5, m = ARRAY[ROW(1)]")).isEqualTo(2);
      assertThat(
              statement.executeUpdate(
                  "MERGE INTO typed USING (VALUES 5, 6) s(x) ON d = x WHEN MATCHED THEN UPDATE SET e = 0 WHEN NOT MATCHED THEN INSERT (d) VALUES (x)"))
          .isEqualTo(3);
      assertThat(statement.executeUpdate("DELETE FROM typed WHERE d = 6")).isEqualTo(1);
    }
  }

  @Test
  void describesCatalogThroughJdbc() throws Exception {
    runStatement(
        "CREATE TABLE s.described (fee decimal(7, 2) NOT NULL COMMENT 'cents', at timestamp with time zone, tags map(varchar, array(int)))");
    try (Connection connection =
        openConnection(getFollowerUrl(), "&validateConnection=true&explicitPrepare=false")) {
      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(connection.isValid(60)).isTrue();
      assertThat(metadata.getDatabaseMajorVersion()).isEqualTo(476);
      assertThat(metadata.getUserName()).isEqualTo("ada");
      assertThat(readRows(metadata.getCatalogs())).containsExactly(List.of("keelson"));
      assertThat(readRows(metadata.getSchemas())).contains(List.of("s", "keelson"));
      assertThat(readRows(metadata.getTableTypes())).hasSize(2);
      assertThat(readRows(metadata.getTypeInfo())).extracting(List::getFirst).contains("bigint");
      assertThat(readRows(metadata.getTables("keelson", "s", "descr_b%", new String[] {"TABLE"})))
          .extracting(row -> row.get(2))
          .containsExactly("described");
      assertThat(readRows(metadata.getColumns(null, "s", "described", "%")))
          .extracting(row -> row.subList(3, 12).toString())
          .containsExactly(
              "[fee, 3, decimal(7,2), 7, 0, 2, 10, 0, cents]",
              "[at, 2014, timestamp(6) with time zone, 62, 0, 6, null, 1, null]",
              "[tags, 2000, map(varchar, array(integer)), null, 0, null, null, 1, null]");
      for (ResultSet rows :
          List.of(
              metadata.getPrimaryKeys(null, "s", "described"),
              metadata.getImportedKeys(null, "s", "described"),
              metadata.getProcedures(null, null, null),
              metadata.getProcedureColumns(null, null, null, null),
              metadata.getUDTs(null, null, null, null),
              metadata.getSuperTypes(null, null, null),
              metadata.getSuperTables(null, null, null),
              metadata.getAttributes(null, null, null, null),
              metadata.getPseudoColumns(null, null, null, null))) {
        assertThat(readRows(rows)).isEmpty();
      }
    }
  }

  @Test
  void waitsForMaterializedView() throws Exception {
    runStatement("CREATE MATERIALIZED VIEW s.mean AS SELECT avg(TRY(1.0 * n)) AS n FROM s.numbers");

    assertThat(runStatement("TABLE s.mean")).isEqualTo("[[\"1000.5\"]]");
  }

  @Test
  void refreshesMaterializedViewInTheTimeZoneOfItsCreation() throws Exception {
    try (Connection connection = openConnection(getFollowerUrl(), "&timezone=Asia/Tokyo");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE MATERIALIZED VIEW last_hour AS SELECT max(hour(from_unixtime(n))) AS n FROM numbers");
    }

    for (String mode : List.of("", "FULL", "")) {
      runStatement("REFRESH MATERIALIZED VIEW s.last_hour " + mode);
      assertThat(runStatement("TABLE s.last_hour")).as(mode).isEqualTo("[[9]]");
    }
    runStatement("DROP MATERIALIZED VIEW s.last_hour");
  }

  @Test
  void refusesWritesInTransaction() throws Exception {
    try (Connection connection = openConnection(getFollowerUrl(), "");
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      for (String sql :
          List.of(
              "DELETE FROM numbers",
              "EXPLAIN ANALYZE DELETE FROM numbers",
              "EXECUTE IMMEDIATE '/* /* */ DROP TABLE numbers -- */ SELECT 1'")) {
        assertThatThrownBy(() -> statement.execute(sql))
            .hasMessageContaining("ROLLBACK could not undo");
      }
      assertThatThrownBy(() -> statement.execute("SELECT 1; DELETE FROM numbers"))
          .hasMessageContaining("one statement per request");
      assertThat(readRows(statement.executeQuery("SELECT count(*) FROM numbers")))
          .containsExactly(List.of(2000L));
      connection.rollback();
    }
  }

  @Test
  void reportsRefusalsAsUserErrors() throws Exception {
    for (Map.Entry<String, String> refusal :
        Map.of(
                "SELECT 1 FROM s.missing",
                "TABLE_NOT_FOUND",
                "USE missing",
                "SCHEMA_NOT_FOUND",
                "SELECT 1 +",
                "SYNTAX_ERROR",
                "SELECT nvl(1, 2)",
                "NOT_SUPPORTED",
                "SELECT 1 / (n - 5) FROM s.numbers",
                "DIVISION_BY_ZERO",
                "SELECT MAP(ARRAY[ARRAY[1]], ARRAY[1])",
                "NOT_SUPPORTED")
            .entrySet()) {
      JsonNode error =
          protocol
              .waitForData(protocol.postStatement(getFollowerUrl(), refusal.getKey()))
              .path("error");
      assertThat(error.path("errorType").asText() + " " + error.path("errorName").asText())
          .as(error::toString)
          .isEqualTo("USER_ERROR " + refusal.getValue());
    }
    for (String sql :
        List.of(
            "CREATE VIEW v AS SELECT 1",
            "SET SESSION unknown = 1",
            "SET SESSION batch_load_key = 'monday'",
            "EXECUTE missing",
            "ROLLBACK",
            "START TRANSACTION ISOLATION LEVEL SERIALIZABLE",
            "")) {
      assertThat(
              sendRequest(
                      "POST",
                      getFollowerUrl().resolve("/v1/statement"),
                      sql,
                      "Authorization",
                      "Bearer " + protocol.token())
                  .body())
          .contains("USER_ERROR")
          .doesNotContain("nextUri");
    }
  }

  @Test
  void requiresSubmitterToken() throws Exception {
    URI uri = getFollowerUrl().resolve("/v1/statement");
    String viewerToken = cluster.getLocalCluster().getCredentials().findViewerToken().orElseThrow();
    assertThat(sendRequest("POST", uri, "SELECT 1").statusCode()).isEqualTo(401);
    assertThat(
            sendRequest("POST", uri, "SELECT 1", "X-Trino-Extra-Credential", "token=wrong")
                .statusCode())
        .isEqualTo(401);
    assertThat(
            sendRequest("POST", uri, "SELECT 1", "Authorization", "Bearer " + viewerToken)
                .statusCode())
        .isEqualTo(403);

    String[] password = {
      "Authorization",
      "Basic " + Base64.getEncoder().encodeToString(("ada:" + protocol.token()).getBytes(UTF_8))
    };
    URI nextUri =
        getNextUri(
            new ObjectMapper().readTree(sendRequest("POST", uri, "SELECT 1", password).body()));
    assertThat(nextUri.getAuthority()).isEqualTo(uri.getAuthority());
    assertThat(sendRequest("GET", nextUri, "").statusCode()).isEqualTo(401);
    assertThat(sendRequest("GET", URI.create(nextUri + "AAAA"), "", password).statusCode())
        .isEqualTo(404);
    assertThat(sendRequest("GET", nextUri, "", password).statusCode()).isEqualTo(200);
  }

  @Test
  void runsEachPostOnceAndOnlyAfterItsFirstGet() throws Exception {
    String insert = "INSERT INTO s.once VALUES 1 -- " + "too long for a URI ".repeat(1000);
    URI refused = protocol.postStatement(getFollowerUrl(), insert);
    JsonNode error = protocol.waitForData(refused).get("error");
    runStatement("CREATE TABLE s.once (n integer)");
    assertThat(protocol.waitForData(refused).get("error")).isNotNull().isEqualTo(error);

    var _ = protocol.postStatement(getFollowerUrl(), insert);
    for (int postCount = 0; postCount < 2; postCount++) {
      URI uri = protocol.postStatement(getFollowerUrl(), insert);
      for (URI master : listMasterUrls()) {
        assertThat(protocol.waitForData(replaceMaster(uri, master)).path("updateCount").asLong())
            .isEqualTo(1);
      }
    }
    assertThat(runStatement("SELECT count(*) FROM s.once")).isEqualTo("[[2]]");
  }

  @Test
  void cancelsOnRequestAndAtTimeLimit() throws Exception {
    URI uri = protocol.postStatement(getFollowerUrl(), ENDLESS_QUERY);
    String jobId = waitForJobId(uri);
    assertThat(protocol.cancelStatement(uri).statusCode()).isEqualTo(204);
    assertThat(cluster.getClient().waitForJob(jobId, _ -> {}).state())
        .isEqualTo(JobState.CANCELLED);
    assertThat(protocol.waitForData(uri).at("/error/errorName").asText())
        .isEqualTo("USER_CANCELED");

    try (Connection connection = openConnection(getFollowerUrl(), "");
        Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> readRows(statement.executeQuery(ENDLESS_QUERY)))
          .hasMessageContaining("time limit of 1000 ms");
    }
  }

  @Test
  void neverStartsACancelledWrite() throws Exception {
    runStatement("CREATE TABLE s.cancelled (n integer)");
    for (String sql : List.of("INSERT INTO s.cancelled VALUES 1", "DROP TABLE s.cancelled")) {
      URI uri = protocol.postStatement(getFollowerUrl(), sql);

      assertThat(protocol.cancelStatement(uri).statusCode()).isEqualTo(204);

      assertThat(protocol.waitForData(uri).at("/error/errorName").asText())
          .isEqualTo("USER_CANCELED");
    }
    assertThat(runStatement("SELECT count(*) FROM s.cancelled")).isEqualTo("[[0]]");
  }

  @Test
  void refusesCancellationOfCommittedWriteUntilItsResultIsOpened() throws Exception {
    runStatement("CREATE TABLE s.profiled (n integer)");
    URI uri =
        protocol.postStatement(getFollowerUrl(), "EXPLAIN ANALYZE INSERT INTO s.profiled VALUES 1");
    assertThat(protocol.waitForData(uri).has("data")).isTrue();

    assertThat(protocol.cancelStatement(uri).statusCode()).isEqualTo(409);

    assertThat(protocol.cancelStatement(URI.create(uri + "?page=0-0")).statusCode()).isEqualTo(204);
    assertThat(runStatement("SELECT count(*) FROM s.profiled")).isEqualTo("[[1]]");
  }

  @Test
  void acknowledgesCancellationOnlyOfWritesThatDoNotCommit() throws Exception {
    runStatement("CREATE TABLE s.raced (n integer)");
    Random random = new Random(1);
    List<List<Object>> expectedRows = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int number = 0; number < 12; number++) {
        URI uri = protocol.postStatement(getFollowerUrl(), "INSERT INTO s.raced VALUES " + number);
        Future<JsonNode> result = threads.submit(() -> protocol.waitForData(uri));
        if (number == 0) {
          result.get();
        }
        Thread.sleep(random.nextInt(1 << random.nextInt(10)));
        int status = protocol.cancelStatement(uri).statusCode();

        assertThat(status).isEqualTo(result.get().has("error") ? 204 : 409);
        if (status == 409) {
          expectedRows.add(List.of(number));
        }
      }
    }
    try (Connection connection = openConnection(getFollowerUrl(), "")) {
      assertThat(
              readRows(connection.createStatement().executeQuery("SELECT n FROM raced ORDER BY n")))
          .isEqualTo(expectedRows);
    }
  }

  @Test
  void requiresCookieOrTokenAfterAnExtraCredential() throws Exception {
    HttpResponse<String> response =
        sendRequest(
            "POST",
            getFollowerUrl().resolve("/v1/statement"),
            "SELECT 1",
            "X-Trino-Extra-Credential",
            "token=" + protocol.token());
    URI uri = getNextUri(new ObjectMapper().readTree(response.body()));

    for (URI master : listMasterUrls()) {
      URI nextUri = replaceMaster(uri, master);
      assertThat(sendRequest("GET", nextUri, "").statusCode()).isEqualTo(401);
      assertThat(sendRequest("DELETE", nextUri, "").statusCode()).isEqualTo(401);
      assertThat(sendRequest("GET", nextUri, "", "Cookie", "keelson-statement=0").statusCode())
          .isEqualTo(401);
      String cookie =
          response.headers().firstValue("Set-Cookie").orElseThrow().replaceFirst(";.*", "");
      assertThat(sendRequest("GET", nextUri, "", "Cookie", "other=1; " + cookie).statusCode())
          .isEqualTo(200);
    }
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  void requiresCookieForAStatementOfAMasterThatHasNotAppliedItsLog() throws Exception {
    URI statementUrl = listMasterUrls().getFirst().resolve("/v1/statement");
    AtomicReference<HttpResponse<String>> response = new AtomicReference<>();
    cluster.killNodes(List.of("master-2", "master-3"));
    try {
      cluster.restartNode("master-1");
      waitUntil(
          "master-1 answers a POST",
          () -> {
            try {
              response.set(
                  sendRequest(
                      "POST",
                      statementUrl,
                      "SELECT 1",
                      "X-Trino-Extra-Credential",
                      "token=" + protocol.token()));
              return response.get().statusCode() == 200;
            } catch (IOException _) {
              return false;
            } catch (InterruptedException e) {
              throw new IllegalStateException(e);
            }
          });
    } finally {
      cluster.restoreAllNodes();
    }

    URI uri = getNextUri(new ObjectMapper().readTree(response.get().body()));
    for (URI master : listMasterUrls()) {
      assertThat(sendRequest("GET", replaceMaster(uri, master), "").statusCode()).isEqualTo(401);
    }
    String cookie =
        response.get().headers().firstValue("Set-Cookie").orElseThrow().replaceFirst(";.*", "");
    assertThat(sendRequest("GET", uri, "", "Cookie", cookie).statusCode()).isEqualTo(200);
  }

  @Test
  void keepsTheTextOfRandomParameters() throws Exception {
    List<String> parts =
        List.of(
            "${sql.schema}",
            "${sql.dialect}",
            "${dollar_sign}",
            "${other}",
            "${a:-b}",
            "${",
            "}",
            "$",
            "'",
            "\\",
            "?",
            " ");
    Random random = new Random(1);
    for (String dialect : List.of("trino", "keelson")) {
      for (boolean isExplicit : List.of(true, false)) {
        try (Connection connection =
                openConnection(
                    getFollowerUrl(),
                    "&sessionProperties=sql_dialect:%s&explicitPrepare=%s"
                        .formatted(dialect, isExplicit));
            PreparedStatement select = connection.prepareStatement("SELECT '${sql.schema}', ?")) {
          for (int count = 0; count < 8; count++) {
            String text =
                random.ints(6, 0, parts.size()).mapToObj(parts::get).collect(Collectors.joining());
            select.setString(1, text);
            assertThat(readRows(select.executeQuery()))
                .containsExactly(List.of("${sql.schema}", text));
          }
        }
      }
    }
  }

  @Test
  void treatsDeadLettersAsAnUncountedWrite() throws Exception {
    Path input = Files.writeString(directory.resolve("input.csv"), "1\n2\nx\ny\nz\n");
    runStatement(
        "CREATE TABLE s.input (n integer) WITH ('connector' = 'filesystem', 'format' = 'csv', 'csv.header' = 'false', 'path' = '%s')"
            .formatted(input));
    runStatement(
        "CREATE TABLE s.dead_letters WITH ('connector' = 'delta', 'path' = '%s')"
            .formatted(directory.resolve("dead_letters")));
    runStatement("CREATE TABLE s.valid (n integer)");
    try (Connection connection =
            openConnection(
                getFollowerUrl(), "&sessionProperties=batch_dead_letter_table:s.dead_letters");
        Statement statement = connection.createStatement()) {
      assertThat(statement.executeUpdate("INSERT INTO valid SELECT n FROM input")).isEqualTo(2);
      assertThat(statement.executeUpdate("DELETE FROM valid WHERE n IN (SELECT n + 1 FROM input)"))
          .isEqualTo(1);

      connection.setAutoCommit(false);
      assertThatThrownBy(() -> statement.execute("SELECT n FROM input"))
          .hasMessageContaining("reset batch_dead_letter_table");
      assertThat(readRows(statement.executeQuery("SHOW TABLES LIKE 'valid'"))).hasSize(1);
    }
    assertThat(runStatement("SELECT count(*) FROM s.dead_letters")).isEqualTo("[[6]]");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void keepsStatementsAndResultsThroughLeaderKills() throws Exception {
    URI refused = protocol.postStatement(getFollowerUrl(), "INSERT INTO s.events VALUES (-2, 0)");
    assertThat(protocol.waitForData(refused).has("error")).isTrue();
    runStatement("CREATE TABLE s.events (client_index integer, n integer)");
    URI cancelled = protocol.postStatement(getLeaderUrl(), "INSERT INTO s.events VALUES (-3, 0)");
    assertThat(protocol.cancelStatement(cancelled).statusCode()).isEqualTo(204);
    URI unstarted = protocol.postStatement(getLeaderUrl(), "INSERT INTO s.events VALUES (-1, 0)");
    URI secondPageUri =
        getNextUri(
            protocol.waitForData(
                protocol.postStatement(
                    getLeaderUrl(), "SELECT n, lpad('', 2000, 'x') FROM s.numbers ORDER BY n")));
    JsonNode secondPage = protocol.getPage(secondPageUri).get("data");

    List<List<Object>> expectedRows = insertThroughLeaderKills();

    assertThat(protocol.waitForData(refused).at("/error/errorType").asText())
        .isEqualTo("USER_ERROR");
    assertThat(protocol.waitForData(cancelled).has("error")).isTrue();
    assertThat(protocol.waitForData(unstarted).path("updateCount").asLong()).isEqualTo(1);
    expectedRows.add(List.of(-1, 0));
    try (Connection connection = openConnection(getFollowerUrl(), "")) {
      assertThat(readRows(connection.createStatement().executeQuery("SELECT * FROM events")))
          .containsExactlyInAnyOrderElementsOf(expectedRows);
    }
    JsonNode page = protocol.getPage(secondPageUri);
    assertThat(page.get("data").equals(secondPage)).isTrue();
    List<Integer> numbers = new ArrayList<>();
    for (; page != null; page = page.has("nextUri") ? protocol.getPage(getNextUri(page)) : null) {
      page.path("data").forEach(row -> numbers.add(row.get(0).asInt()));
    }
    assertThat(numbers)
        .isEqualTo(IntStream.rangeClosed(secondPage.at("/0/0").asInt(), 2000).boxed().toList());
  }

  /** Returns the acknowledged rows. Every insert must succeed. */
  private static List<List<Object>> insertThroughLeaderKills() throws Exception {
    List<List<Object>> rows = Collections.synchronizedList(new ArrayList<>());
    AtomicBoolean isStopping = new AtomicBoolean();
    List<Future<?>> clients = new ArrayList<>();
    try (RepeatingLoadBalancer balancer = new RepeatingLoadBalancer(listMasterUrls());
        ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int clientIndex : List.of(0, 1, 2)) {
        clients.add(
            threads.submit(
                () -> {
                  try (Connection connection = openConnection(balancer.getUrl(), "");
                      PreparedStatement insert =
                          connection.prepareStatement(
                              "INSERT INTO events VALUES (" + clientIndex + ", ?)")) {
                    for (int number = 0; !isStopping.get(); number++) {
                      // Consecutive statements have the same text.
                      insert.setInt(1, number / 2);
                      assertThat(insert.executeUpdate()).isEqualTo(1);
                      rows.add(List.of(clientIndex, number / 2));
                    }
                  }
                  return true;
                }));
      }
      try {
        for (int killCount = 0; killCount <= LEADER_KILL_COUNT; killCount++) {
          for (int goal = rows.size() + 4;
              rows.size() < goal && clients.stream().noneMatch(Future::isDone); ) {
            Thread.sleep(10);
          }
          if (killCount < LEADER_KILL_COUNT) {
            cluster.restartNode(cluster.getLeaderId());
          }
        }
      } finally {
        isStopping.set(true);
      }
      for (Future<?> client : clients) {
        client.get();
      }
    }
    return rows;
  }

  private static String waitForJobId(URI uri) throws Exception {
    String infoUri = protocol.getPage(uri).get("infoUri").asText();
    return infoUri.endsWith("/")
        ? waitForJobId(uri)
        : infoUri.substring(infoUri.lastIndexOf('/') + 1);
  }

  /** Returns the JSON of the first rows. */
  private static String runStatement(String sql) throws Exception {
    JsonNode page = protocol.waitForData(protocol.postStatement(getLeaderUrl(), sql));
    assertThat(page.get("error")).isNull();
    return page.path("data").toString();
  }

  private static Connection openConnection(URI server, String parameters) throws SQLException {
    return TrinoClients.getJdbcDriver()
        .connect(
            "jdbc:trino://%s/keelson/s?user=ada&extraCredentials=token:%s%s"
                .formatted(server.getAuthority(), protocol.token(), parameters),
            new Properties());
  }

  private static List<List<Object>> readRows(ResultSet result) throws SQLException {
    List<List<Object>> rows = new ArrayList<>();
    try (result) {
      while (result.next()) {
        rows.add(new ArrayList<>());
        for (int number = 1; number <= result.getMetaData().getColumnCount(); number++) {
          rows.getLast().add(result.getObject(number));
        }
      }
    }
    return rows;
  }

  private static List<URI> listMasterUrls() {
    return cluster.getLocalCluster().getServerUrls();
  }

  private static URI getLeaderUrl() {
    return listMasterUrls()
        .get(List.of("master-1", "master-2", "master-3").indexOf(cluster.getLeaderId()));
  }

  private static URI getFollowerUrl() {
    return listMasterUrls().get((listMasterUrls().indexOf(getLeaderUrl()) + 1) % 3);
  }
}
