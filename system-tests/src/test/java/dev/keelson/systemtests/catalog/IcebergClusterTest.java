package dev.keelson.systemtests.catalog;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.spi.option.StreamOptions;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.HttpProxy;
import dev.keelson.testservices.HttpProxy.Request;
import dev.keelson.testservices.HttpProxy.Response;
import dev.keelson.testservices.IcebergCatalogServer;
import dev.keelson.testservices.MinioServer;
import dev.keelson.testservices.TrinoClients;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Uses an Iceberg catalog on real processes. The nodes have no S3 credentials, except for those
 * that the catalog vends.
 */
@Timeout(240)
class IcebergClusterTest {
  private static final String TOKEN = "swordfish-token";
  private static final int ROW_COUNT = 200_000;
  private static final String NUMBERS =
      "CREATE TEMPORARY TABLE numbers WITH ('connector' = 'range', 'end' = '%d');"
          .formatted(ROW_COUNT);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static MinioServer storage;
  private static IcebergCatalogServer server;
  private static HttpProxy proxy;
  private static ProcessCluster cluster;

  /** If not null, gets the next commit instead of the server. */
  private static final AtomicReference<Function<Request, Response>> NEXT_COMMIT_HANDLER =
      new AtomicReference<>();

  enum Fault {
    KILLED_PUBLISHER,
    PAUSED_PUBLISHER,
    KILLED_LEADER
  }

  @BeforeAll
  static void startCluster() throws IOException {
    storage = MinioServer.start();
    server = IcebergCatalogServer.start(storage);
    proxy = new HttpProxy(server.getUri());
    proxy.setHandler(IcebergClusterTest::handleRequest);
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(3, 2).withWorkerSize(2, MemorySize.parse("640m")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of());
    runJob(
        "CREATE CATALOG lake WITH ('type' = 'iceberg', 'uri' = '%s', 'token' = '%s'); CREATE SCHEMA lake.db; CREATE SCHEMA s"
            .formatted(proxy.getUri(), TOKEN));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
    proxy.close();
    server.close();
    storage.close();
  }

  @AfterEach
  void assertNoStoredSecret() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file :
          files
              .filter(
                  path ->
                      path.toString().matches(".*(\\.log|/raft/.*|/storage/.*)")
                          && Files.isRegularFile(path))
              .toList()) {
        try {
          String content = Files.readString(file, StandardCharsets.ISO_8859_1);
          assertThat(content.contains(TOKEN) || content.contains(MinioServer.SECRET_KEY))
              .as("whether %s has a secret", file)
              .isFalse();
        } catch (NoSuchFileException _) {
          // The garbage collector has deleted it.
        }
      }
    }
  }

  private static Response handleRequest(Request request) {
    if (!("Bearer " + TOKEN).equals(request.headers().get("authorization"))) {
      return new Response(401, "");
    }
    if (request.body().contains("keelson.marker")
        && NEXT_COMMIT_HANDLER.getAndSet(null) instanceof Function<Request, Response> handler) {
      return handler.apply(request);
    }
    Response response = proxy.forwardRequest(request);
    String credentials =
        "{\"config\": {\"s3.endpoint\": \"%s\", \"s3.access-key-id\": \"%s\", \"s3.secret-access-key\": \"%s\"}, "
            .formatted(storage.getEndpoint(), MinioServer.ACCESS_KEY, MinioServer.SECRET_KEY);
    return response.body().contains("\"metadata\":")
        ? new Response(response.status(), credentials + response.body().substring(1))
        : response;
  }

  /** The fault occurs while the proxy holds a commit, which the catalog has or has not applied. */
  @ParameterizedTest
  @CsvSource({
    "KILLED_PUBLISHER, true",
    "PAUSED_PUBLISHER, false",
    "KILLED_LEADER, false",
    "KILLED_LEADER, true"
  })
  void commitsOnceTogetherWithDeltaTable(Fault fault, boolean isApplied) throws Exception {
    String name = (fault + "_" + isApplied).toLowerCase(Locale.ROOT);
    runJob(
        NUMBERS
            + "CREATE TABLE lake.db.%s PARTITIONED BY (bucket(3, id)) WITH ('format-version' = '%d') AS SELECT id, id AS n FROM numbers; CREATE TABLE s.%1$s (id BIGINT)"
                .formatted(name, isApplied ? 2 : 3));
    CompletableFuture<Request> heldRequest = new CompletableFuture<>();
    CompletableFuture<Response> response = new CompletableFuture<>();
    NEXT_COMMIT_HANDLER.set(
        request -> {
          if (isApplied) {
            var _ = proxy.forwardRequest(request);
          }
          heldRequest.complete(request);
          return response.join();
        });
    String jobId =
        cluster
            .getClient()
            .submitJob(
                SubmitJobRequest.forScript(
                    "UPDATE lake.db.%s SET n = n + 1 WHERE MOD(id, 4) = 0; INSERT INTO s.%1$s VALUES (1)"
                        .formatted(name)));
    Request delayed = heldRequest.get();

    Supplier<List<String>> publisherIds =
        () ->
            Pattern.compile("worker-\\d+")
                .matcher(cluster.getClient().getJob(jobId).waitCauses().toString())
                .results()
                .map(MatchResult::group)
                .limit(1)
                .toList();
    waitUntil("the job names its publisher", () -> !publisherIds.get().isEmpty());
    List<String> nodeIds =
        fault == Fault.KILLED_LEADER ? List.of(cluster.getLeaderId()) : publisherIds.get();
    if (fault == Fault.PAUSED_PUBLISHER) {
      cluster.pauseNodes(nodeIds);
    } else {
      cluster.killNodes(nodeIds);
    }
    assertThat(cluster.getClient().waitForJob(jobId, _ -> {}).state())
        .isEqualTo(JobState.SUCCEEDED);
    cluster.resumeNodes(nodeIds);
    cluster.restoreAllNodes();
    Response lateResponse = proxy.forwardRequest(delayed);
    response.complete(lateResponse);

    assertThat(lateResponse.status()).isEqualTo(409);
    assertThat(
            cluster
                .getRunner()
                .runQuery(
                    "SELECT COUNT(*), SUM(n - id), (SELECT COUNT(*) FROM s.%s) FROM lake.db.%1$s"
                        .formatted(name)))
        .containsExactly(
            List.of(Integer.toString(ROW_COUNT), Integer.toString(ROW_COUNT / 4), "1"));
  }

  @Test
  void showsAllOrNoneOfTheTablesOfAJob() throws Exception {
    runJob("CREATE TABLE lake.db.debits (id BIGINT); CREATE TABLE lake.db.credits (id BIGINT)");
    CompletableFuture<?> writer =
        CompletableFuture.runAsync(
            () ->
                IntStream.range(0, 8)
                    .forEach(
                        _ ->
                            runJob(
                                "INSERT INTO lake.db.debits VALUES (1); INSERT INTO lake.db.credits VALUES (1)")));
    String query =
        "SELECT (SELECT COUNT(*) FROM lake.db.debits), (SELECT COUNT(*) FROM lake.db.credits)";
    while (!writer.isDone()) {
      List<String> counts = cluster.getRunner().runQuery(query).getFirst();
      assertThat(counts.getFirst()).isEqualTo(counts.getLast());
    }
    writer.get();

    assertThat(cluster.getRunner().runQuery(query)).containsExactly(List.of("8", "8"));
    assertThatThrownBy(
            () ->
                runJob(
                    "DROP TABLE lake.db.credits; CREATE TABLE lake.db.ratios AS SELECT 1 / (id - 1) AS r FROM lake.db.debits"))
        .hasMessageContaining("zero");
    assertThat(cluster.getRunner().runQuery("SHOW TABLES FROM lake.db"))
        .contains(List.of("credits"))
        .doesNotContain(List.of("ratios"));
  }

  @Test
  void joinsSnapshotInStreamJobButNotInMaterializedView() throws Exception {
    runJob(
        "CREATE TABLE lake.db.rates AS SELECT 1 AS id, 5 AS rate; CREATE TABLE s.fees (id INT PRIMARY KEY, fee BIGINT); CREATE TABLE s.trips WITH ('source.monitor-interval' = '1 s') AS SELECT 1 AS id");
    String query =
        "SELECT id, SUM(rate) AS fee FROM s.trips JOIN lake.db.rates USING (id) GROUP BY id";
    String jobId =
        cluster
            .getClient()
            .submitJob(
                SubmitJobRequest.forScript(
                    "SET '%s' = 'lake.db.rates'; INSERT INTO s.fees %s"
                        .formatted(StreamOptions.SNAPSHOT_TABLES.key(), query)));

    waitUntil(
        "the joined row is visible",
        () -> cluster.getRunner().runQuery("TABLE s.fees").equals(List.of(List.of("1", "5"))));

    cluster.getClient().stopJob(jobId);
    assertThat(cluster.getClient().waitForJob(jobId, _ -> {}).state()).isEqualTo(JobState.STOPPED);
    assertThatThrownBy(() -> runJob("CREATE MATERIALIZED VIEW s.v AS " + query))
        .hasMessageContaining("cannot follow the changes of table lake.db.rates");
  }

  @Test
  void servesTrinosJdbcDriver() throws SQLException, IOException {
    String url =
        "jdbc:trino://%s/lake?user=ada&extraCredentials=token:%s"
            .formatted(
                cluster.getLocalCluster().getServerUrls().getFirst().getAuthority(),
                cluster.getLocalCluster().getCredentials().findSubmitterToken().orElseThrow());
    try (Connection connection = TrinoClients.getJdbcDriver().connect(url, new Properties());
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE SCHEMA jdbc");
      assertThat(statement.executeUpdate("CREATE TABLE jdbc.t AS SELECT 7 AS id")).isEqualTo(1);
      statement.execute("USE jdbc");
      statement.execute("ALTER TABLE t RENAME TO u");

      assertThat(List.of(connection.getCatalog(), connection.getSchema()))
          .containsExactly("lake", "jdbc");
      assertThat(readColumn(statement.executeQuery("SELECT id FROM u"), "id")).containsExactly("7");
      assertThat(readColumn(connection.getMetaData().getCatalogs(), "TABLE_CAT"))
          .containsExactly("keelson", "lake");
      assertThat(
              readColumn(
                  connection.getMetaData().getColumns("lake", "jdbc", "%", null), "COLUMN_NAME"))
          .containsExactly("id");
      statement.execute("DROP TABLE u");
      statement.execute("USE keelson.s");
      statement.execute("DROP SCHEMA lake.jdbc");
      assertThat(connection.getCatalog()).isEqualTo("keelson");
      assertThat(readColumn(connection.getMetaData().getSchemas("lake", null), "TABLE_SCHEM"))
          .containsExactly("db", "information_schema");
    }
  }

  private static List<String> readColumn(ResultSet result, String name) throws SQLException {
    List<String> values = new ArrayList<>();
    while (result.next()) {
      values.add(result.getString(name));
    }
    return values;
  }

  private static void runJob(String script) {
    cluster.getRunner().runJob(SubmitJobRequest.forScript(script));
  }
}
