package dev.keelson.planner.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.write.LocalTables;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.testservices.HttpProxy;
import dev.keelson.testservices.IcebergCatalogServer;
import dev.keelson.testservices.PyIceberg;
import dev.keelson.testservices.SparkSql;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The statements on an Iceberg catalog, whose tables Spark and PyIceberg read and write too. */
class IcebergCatalogTest {
  private static final AtomicInteger SCHEMA_COUNT = new AtomicInteger();
  private static IcebergCatalogServer server;

  @TempDir Path directory;
  private LocalCatalog catalog;
  private String schemaName;

  @BeforeAll
  static void startServer() throws IOException {
    server = IcebergCatalogServer.start();
    server.registerInSpark("lake");
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void createCatalog() {
    catalog = new LocalCatalog(directory);
    schemaName = "s" + SCHEMA_COUNT.incrementAndGet();
    runLine(
        "CREATE CATALOG lake WITH ('type' = 'iceberg', 'catalog-type' = 'rest', 'uri' = '$uri'); CREATE SCHEMA lake.$s");
  }

  private String replaceVariables(String text) {
    return text.replace("$s", schemaName).replace("$uri", server.getUri().toString());
  }

  private List<String> runLine(String line) {
    String text = replaceVariables(line);
    if (text.startsWith("spark: ")) {
      return Lists.transform(
          SparkSql.runIcebergStatement(text.substring("spark: ".length())), LocalTables::formatRow);
    }
    return text.startsWith("python: ")
        ? new PyIceberg(server.getUri())
            .readRows(text.substring("python: ".length())).stream()
                .map(LocalTables::formatRow)
                .sorted()
                .toList()
        : catalog.runScript(text);
  }

  static Stream<String> listScenarios() {
    return Scenarios.listScenarios("iceberg");
  }

  @ParameterizedTest(name = "[{index}]")
  @MethodSource("listScenarios")
  void runsScenario(String scenario) {
    Scenarios.runScenario(replaceVariables(scenario), this::runLine);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void agreesWithSparkAndPyIceberg(long seed) {
    new IcebergInteropFuzzer(seed, schemaName + ".t", catalog, new PyIceberg(server.getUri()))
        .runSteps();
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("keelson.fuzz.seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("keelson.fuzz.seeds", 2));
  }

  @Test
  void selectsVersionsAsSparkDoes() {
    runLine("CREATE TABLE lake.$s.t AS SELECT 1 AS id");
    new PyIceberg(server.getUri()).appendRows(schemaName + ".t", "[{\"id\": 2}]");
    List<String> history =
        runLine("spark: SELECT snapshot_id, made_current_at FROM lake.$s.t.history ORDER BY 2");
    List<String> first = Splitter.on(',').splitToList(history.getFirst());
    List<String> second = Splitter.on(',').splitToList(history.getLast());
    runLine("spark: CALL lake.system.rollback_to_snapshot('$s.t', %s)".formatted(first.getFirst()));

    String query = "SELECT SUM(id) FROM lake.$s.t FOR ";
    for (int insertCount = 0; insertCount < 2; insertCount++) {
      assertThat(runLine(query + "VERSION AS OF " + first.getFirst())).containsExactly("1");
      assertThat(runLine(query + "VERSION AS OF " + second.getFirst())).containsExactly("3");
      assertThat(runLine(query + "TIMESTAMP AS OF TIMESTAMP '%s'".formatted(second.getLast())))
          .isEqualTo(
              runLine("spark: " + query + "TIMESTAMP AS OF '%s'".formatted(second.getLast())))
          .containsExactly("3");
      runLine("INSERT INTO lake.$s.t VALUES (10)");
    }
    assertThat(runLine("DESCRIBE HISTORY lake.$s.t"))
        .hasSize(3)
        .last()
        .asString()
        .startsWith("1,")
        .contains("CREATE", first.getFirst());
    assertThatThrownBy(() -> runLine(query + "VERSION AS OF 12345"))
        .hasMessageContaining("has no version 12345");
  }

  @Test
  void refusesTwoTablesWithOneUuid() {
    runLine("CREATE TABLE lake.$s.live AS SELECT 1 AS id");
    String metadataUri =
        runLine("spark: SELECT file FROM lake.$s.live.metadata_log_entries ORDER BY timestamp")
            .getLast();
    runLine("spark: CALL lake.system.register_table('$s.backup', '%s')".formatted(metadataUri));
    runLine("INSERT INTO lake.$s.live VALUES (3)");

    for (String script :
        List.of(
            "DELETE FROM live WHERE id IN (SELECT id FROM backup)",
            "TABLE live EXCEPT TABLE backup",
            "INSERT INTO live TABLE backup",
            "INSERT INTO live VALUES (4); INSERT INTO backup VALUES (5)")) {
      assertThatThrownBy(() -> runLine("USE lake.$s; " + script), "%s", script)
          .hasMessageContainingAll(schemaName + ".live", schemaName + ".backup", "same UUID");
    }
    assertThat(runLine("TABLE lake.$s.live")).containsExactlyInAnyOrder("1", "3");
    assertThat(runLine("TABLE lake.$s.backup")).containsExactly("1");
  }

  @Test
  void refusesNamesThatDifferOnlyInCase() {
    runLine("CREATE TABLE lake.$s.mixed AS SELECT 1 AS id");
    runLine("CREATE SCHEMA lake.$s_a; CREATE TABLE lake.$s_a.t AS SELECT 1 AS id");
    runLine("spark: CREATE TABLE lake.$s.Mixed (id INT) USING iceberg");
    runLine("spark: CREATE NAMESPACE lake.$s_A");

    for (String name : List.of("lake.$s.\"Mixed\"", "lake.\"$s_A\".t")) {
      for (String statement : List.of("TABLE ", "DELETE FROM ", "DROP TABLE ")) {
        assertThatThrownBy(() -> runLine(statement + name), "%s%s", statement, name)
            .hasMessageContaining("is ambiguous");
      }
    }
  }

  @Test
  void loadsTableWithoutListingAndOmitsTextOfStatus403() throws IOException {
    runLine("CREATE TABLE lake.$s.t AS SELECT 1 AS id");
    try (HttpProxy proxy = new HttpProxy(server.getUri())) {
      proxy.setHandler(
          request ->
              request.uri().getPath().matches(".*/(namespaces|tables)")
                  ? new HttpProxy.Response(403, "{\"error\": {\"message\": \"swordfish\"}}")
                  : proxy.forwardRequest(request));
      runLine(
          "CREATE CATALOG limited WITH ('type' = 'iceberg', 'uri' = '%s', 'token' = 'swordfish')"
              .formatted(proxy.getUri()));

      assertThat(runLine("TABLE limited.$s.t")).containsExactly("1");
      assertThatThrownBy(() -> runLine("SHOW TABLES FROM limited.$s"))
          .hasMessageContaining("status 403")
          .hasMessageNotContaining("swordfish");
    }
  }

  /** Spark cannot declare defaults or UUIDs, so the test sends the request itself. */
  @Test
  void writesDefaultsAndRefusesUuids() throws IOException {
    try (HttpProxy client = new HttpProxy(server.getUri())) {
      ImmutableMap.of(
              "n",
              "'int', 'write-default': 7",
              "s",
              "'string', 'write-default': 'a\\u0027b'",
              "z",
              "'timestamptz', 'write-default': '2027-01-01T00:00:00+00:00'",
              "u",
              "'uuid'")
          .forEach(
              (name, type) ->
                  assertThat(
                          client
                              .forwardRequest(
                                  new HttpProxy.Request(
                                      "POST",
                                      URI.create("/v1/namespaces/%s/tables".formatted(schemaName)),
                                      Map.of(),
                                      "{'name': '%s', 'properties': {'format-version': '3'}, 'schema': {'type': 'struct', 'fields': [{'id': 1, 'name': 'id', 'required': false, 'type': 'int'}, {'id': 2, 'name': 'v', 'required': false, 'type': %s}]}}"
                                          .formatted(name, type)
                                          .replace('\'', '"')))
                              .status())
                      .isEqualTo(200));
    }

    runLine(
        "USE lake.$s; INSERT INTO n (id) VALUES (1); INSERT INTO s (id) VALUES (1); INSERT INTO z (id) VALUES (1)");

    assertThat(runLine("spark: SELECT n.v, s.v, z.v FROM lake.$s.n, lake.$s.s, lake.$s.z"))
        .containsExactly("7,a'b,2027-01-01 00:00:00");
    assertThatThrownBy(() -> runLine("INSERT INTO lake.$s.u (id) VALUES (1)"))
        .hasMessageContaining("type uuid of v");
  }

  @Test
  void recreatesTableFromShowCreate() {
    runLine(
        "CREATE TABLE lake.$s.t (id BIGINT NOT NULL COMMENT 'key', seen TIMESTAMP, region STRING) COMMENT 'all' PARTITIONED BY (hours(seen), region, bucket(8, id)) WITH ('format-version' = '3')");
    String declared =
        runLine("SHOW CREATE TABLE lake.$s.t").getFirst().replaceAll("  'created-at' = .*\\n", "");
    runLine("DROP TABLE lake.$s.t");
    runLine(declared);

    assertThat(declared)
        .contains(
            "TABLE lake." + schemaName + ".t",
            "(hour(seen), region, bucket(8, id))",
            "'format-version' = '3'",
            "COMMENT 'all'",
            "NOT NULL COMMENT 'key'")
        .doesNotContain("keelson.", "uri");
    assertThat(runLine("spark: SHOW CREATE TABLE lake.$s.t").getFirst())
        .contains("hours(seen), region, bucket(8, id)");
  }

  @Test
  void appliesGrantsToExternalSchemas() {
    UserIdentity user = UserIdentity.newBuilder().setName("ada").build();
    Function<String, List<String>> runner =
        script -> catalog.runScript(replaceVariables(script), user);
    runLine(
        "CREATE TABLE lake.$s.t AS SELECT 1 AS id; CREATE SCHEMA lake.$s_hidden; CREATE TABLE lake.$s_hidden.t AS SELECT 2 AS id");
    Map<String, List<String>> scriptsByPrivilege =
        ImmutableMap.of(
            "SELECT",
                List.of(
                    "TABLE lake.$s.t",
                    "USE lake.$s",
                    "SHOW TABLES FROM lake.$s",
                    "DESCRIBE lake.$s.t",
                    "SHOW CREATE TABLE lake.$s.t",
                    "DESCRIBE HISTORY lake.$s.t"),
            "MODIFY",
                List.of("INSERT INTO lake.$s.t VALUES (3)", "DELETE FROM lake.$s.t WHERE id = 3"),
            "DDL",
                List.of(
                    "ALTER TABLE lake.$s.t ADD COLUMN a INT",
                    "CREATE OR REPLACE TABLE lake.$s.t (id INT)",
                    "CREATE TABLE lake.$s.u AS SELECT 1 AS id",
                    "ALTER TABLE lake.$s.t RENAME TO v",
                    "DROP TABLE lake.$s.u"));
    assertThat(runner.apply("SHOW CATALOGS")).containsExactly("keelson");

    scriptsByPrivilege.forEach(
        (privilege, scripts) -> {
          scripts.forEach(
              script ->
                  assertThatThrownBy(() -> runner.apply(script), "%s", script)
                      .hasMessageContaining("lacks " + privilege));
          runLine("GRANT %s ON SCHEMA lake.$s TO USER ada".formatted(privilege));
          scripts.forEach(script -> catalog.runScript(replaceVariables(script), user));
        });

    assertThat(runner.apply("SHOW SCHEMAS FROM lake"))
        .containsExactly("information_schema", schemaName);
    assertThat(
            runner.apply(
                "SELECT table_schem, table_name FROM system.jdbc.columns WHERE column_name = 'id'"))
        .containsExactly(schemaName + ",v");
    for (String script :
        List.of(
            "TABLE lake.$s_hidden.t",
            "ALTER TABLE lake.$s.v RENAME TO lake.$s_hidden.v",
            "CREATE SCHEMA lake.$s_own",
            "DROP SCHEMA lake.$s",
            "DROP CATALOG lake",
            "CREATE CATALOG own WITH ('type' = 'iceberg', 'uri' = '$uri')")) {
      assertThatThrownBy(() -> runner.apply(script), "%s", script)
          .hasMessageContaining("User 'ada'");
    }
    runLine(
        "CREATE OR REPLACE CATALOG lake WITH ('type' = 'iceberg', 'uri' = '$uri', 'token' = 'swordfish')");
    assertThat(runner.apply("TABLE lake.$s.v")).isEmpty();
    assertThat(runner.apply("EXPLAIN INSERT INTO lake.$s.v TABLE lake.$s.v").toString())
        .doesNotContain("swordfish");
    assertThat(catalog.getSnapshot().listEntries())
        .noneMatch(entry -> entry.getDefinition().toStringUtf8().contains("swordfish"));
    assertThat(runLine("DROP CATALOG lake; SHOW GRANTS")).isEmpty();
  }

  /** The job is planned, and its tasks run, before the other engine's statement. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "UPDATE lake.$s.t SET id = 5 WHERE id = 1 | INSERT INTO lake.$s.t VALUES (3, 'c') | 2 3 5",
        "UPDATE lake.$s.t SET id = 5 WHERE id = 1 | DELETE FROM lake.$s.t WHERE id = 2 | ERROR a concurrent writer",
        "DELETE FROM lake.$s.t WHERE id = 1 | CALL lake.system.rewrite_data_files(table => '$s.t', options => map('rewrite-all', 'true')) | ERROR a concurrent writer",
        "DELETE FROM lake.$s.t WHERE id = 1 | REPLACE TABLE lake.$s.t USING iceberg AS SELECT 1 AS id, 'r' AS note | ERROR a concurrent writer",
        "INSERT INTO lake.$s.t VALUES (3, 'c') | DELETE FROM lake.$s.t WHERE id = 2 | 1 3",
        "INSERT INTO lake.$s.t VALUES (3, 'c') | ALTER TABLE lake.$s.t ADD COLUMN extra INT | 1 2 3",
        "INSERT INTO lake.$s.t VALUES (3, 'c') | ALTER TABLE lake.$s.t ADD PARTITION FIELD bucket(2, id) | ERROR its partitioning was changed",
        "INSERT INTO lake.$s.t VALUES (3, 'c') | ALTER TABLE lake.$s.t DROP COLUMN note; ALTER TABLE lake.$s.t ADD COLUMN note STRING | ERROR renamed or replaced",
        "INSERT INTO lake.$s.t VALUES (3, 'c') | ALTER TABLE lake.$s.t RENAME TO $s.u; CREATE TABLE lake.$s.t (id INT, note STRING) USING iceberg | ERROR dropped or renamed",
        "CREATE TABLE lake.$s.u AS SELECT 1 AS id | CREATE TABLE lake.$s.u (id INT) USING iceberg | ERROR already exists",
        "DROP TABLE lake.$s.t | DROP TABLE lake.$s.t; CREATE TABLE lake.$s.t USING iceberg AS SELECT 9 AS id | 9"
      })
  void serializesCommitAfterConcurrentWriter(String script, String outsideScript, String expected) {
    runLine("CREATE TABLE lake.$s.t AS SELECT * FROM (VALUES (1, 'a'), (2, 'b')) AS v (id, note)");
    LocalJobRunner.JobResult job =
        LocalJobRunner.runPlan(catalog.planScript(replaceVariables(script)), directory);
    Splitter.on("; ").split(outsideScript).forEach(statement -> runLine("spark: " + statement));

    Scenarios.runScenario(
        script + " ==> " + expected,
        _ -> {
          new LocalTables(directory).commitJob(job);
          return runLine("spark: SELECT id FROM lake.$s.t ORDER BY id");
        });
  }
}
