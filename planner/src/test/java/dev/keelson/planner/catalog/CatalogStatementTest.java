package dev.keelson.planner.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.planner.LocalJobRunner;
import dev.keelson.protocol.plan.CatalogExportHeader;
import dev.keelson.protocol.plan.DroppedTable;
import dev.keelson.spi.ConnectorContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogStatementTest {
  private static final String CSV =
      "WITH ('connector' = 'filesystem', 'format' = 'csv', 'path' = 'csv')";

  @TempDir Path directory;
  private LocalCatalog catalog;

  @BeforeEach
  void createCatalog() {
    catalog = new LocalCatalog(directory);
    catalog.runScript("CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 1 AS id, 'a' AS name");
  }

  static Stream<String> listScenarios() {
    return Scenarios.listScenarios("catalog");
  }

  @ParameterizedTest(name = "[{index}]")
  @MethodSource("listScenarios")
  void runsScenario(String scenario) {
    Scenarios.runScenario(
        scenario,
        script ->
            catalog.runScript(
                script
                    .replace("$delta", "WITH ('connector' = 'delta', 'path' = 'external')")
                    .replace("$trino", "SET 'sql.dialect' = 'trino'")
                    .replace("$csv", CSV)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE s.u (id INT); CREATE VIEW s.v AS TABLE s.t; DROP TABLE s.u",
        "SHOW SCHEMAS",
        "SHOW TABLES FROM s LIKE 't%'",
        "DESCRIBE s.t",
        "SHOW CREATE TABLE s.t",
        "SELECT table_name, COUNT(*) FROM information_schema.columns GROUP BY 1 ORDER BY 2 LIMIT 3"
      })
  void needsNoWorker(String script) {
    assertThat(catalog.planScript(script).hasComputedResults()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'parallelism.default' = '2'", "'stream.dead-letter-table' = 's.dead_letters'"})
  void acceptsStreamOptionsOfAMaterializedViewThatExists(String option) {
    catalog.createEmptyMaterializedView("s.m", "SELECT id FROM s.t");
    catalog.runScript(
        "CREATE TABLE s.dead_letters WITH ('connector' = 'delta', 'path' = 'dead_letters')");

    assertThat(
            catalog
                .planScript(
                    "SET %s; CREATE MATERIALIZED VIEW IF NOT EXISTS s.m AS TABLE s.t"
                        .formatted(option))
                .hasComputedResults())
        .isTrue();
    assertThatThrownBy(() -> catalog.planScript("SET %s; TABLE s.m".formatted(option)))
        .hasMessageContaining("has no effect");
  }

  @Test
  void startsInSchemaOfSession() {
    assertThat(catalog.runScript("TABLE t; SET 'sql.schema' = 'S'")).containsExactly("1,a");
  }

  @Test
  void showsDialectOfViewAndBodiesOfClosures() {
    String trino = "SET 'sql.dialect' = 'trino';";
    catalog.runScript("CREATE VIEW s.k AS SELECT id FROM s.t");
    catalog.runScript(
        trino
            + "CREATE VIEW s.v AS SELECT TRY(1 / id) AS a, transform(ARRAY[id], x -> -x) AS b FROM s.t");

    assertThat(catalog.runScript("SHOW CREATE VIEW s.k").getFirst()).startsWith("CREATE VIEW");
    assertThat(catalog.runScript(trino + "SHOW CREATE VIEW s.k").getFirst())
        .startsWith("-- Dialect: keelson\nCREATE VIEW");
    assertThat(catalog.runScript("SHOW CREATE VIEW s.v").getFirst())
        .startsWith("-- Dialect: trino\nCREATE VIEW");
    assertThat(String.join("\n", catalog.runScript("EXPLAIN SELECT * FROM s.v")))
        .contains("try({divide(1, $0)}, $0)", "array_transform({negate($0)}, array($0))");
  }

  @Test
  void recreatesTableFromShowCreate() {
    catalog.runScript(
        """
        CREATE TABLE s."a b" (id BIGINT NOT NULL PRIMARY KEY COMMENT 'it''s', code VARCHAR(3), seen TIMESTAMP,
          parts ARRAY<ROW<n DECIMAL(5, 2), m MAP<STRING, TIMESTAMP_LTZ>>>, WATERMARK FOR seen AS seen - INTERVAL '1.5' SECOND)
        COMMENT 'all' PARTITIONED BY (code) WITH ('vacuum.retention' = '1 h')""");
    String query = "SHOW CREATE TABLE s.\"A B\"";
    String declared = catalog.runScript(query).getFirst();
    assertThat(catalog.runScript(query)).as("after the table is stored").containsExactly(declared);

    catalog.runScript("DROP TABLE s.\"a b\";" + declared);

    assertThat(catalog.runScript(query).getFirst().lines().skip(1))
        .isEqualTo(declared.lines().skip(1).toList());
    assertThat(declared)
        .contains(
            "/storage/warehouse/s.a_b-",
            "NOT NULL COMMENT 'it''s'",
            "varchar(3)",
            "PRIMARY KEY (id)",
            "'1.5' SECOND",
            "PARTITIONED BY (code)",
            "'1 h'");
  }

  @Test
  void hidesSecretsAndKeepsThemOutOfPublicDefinitions() {
    catalog.runScript(
        """
        CREATE TABLE s.p (id INT) WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:1/d?password=swordfish', 'table-name' = 'rates', 'password' = 'swordfish');
        CREATE VIEW s.v AS SELECT 'swordfish' AS salt""");

    assertThat(catalog.runScript("SHOW CREATE TABLE s.p").getFirst())
        .contains("'rates'")
        .doesNotContain("swordfish");
    assertThat(catalog.getSnapshot().listEntries())
        .noneMatch(entry -> entry.getDefinition().toStringUtf8().contains("swordfish"));
  }

  @Test
  void describesOnlySelectedTablesAndReportsBrokenOnes() {
    catalog.runScript("CREATE TABLE s.broken WITH ('connector' = 'delta', 'path' = 'missing')");
    String query = "SELECT column_name FROM information_schema.columns WHERE table_schema = 's'";

    assertThat(catalog.planScript(query + " AND UPPER(table_name) LIKE 'T%'").getWarningsList())
        .isEmpty();
    assertThat(catalog.planScript(query).getWarningsList())
        .singleElement()
        .asString()
        .contains("s.broken");
    assertThat(catalog.runScript(query)).containsExactly("id", "name");
  }

  @Test
  void listsMoreRowsThanAPlanHolds() {
    catalog.runScript(
        IntStream.range(0, 20_000)
            .mapToObj("CREATE TABLE s.table_%d (a INT, b INT, c INT, d INT);"::formatted)
            .collect(Collectors.joining()));

    assertThat(
            catalog.runScript(
                "SELECT COUNT(DISTINCT table_name), SUM(ordinal_position), COUNT(comment) FROM information_schema.columns WHERE table_schema = 's'"))
        .containsExactly("20001,200003,0");
    assertThat(catalog.runScript("SELECT COUNT(*) > 80000 FROM information_schema.columns"))
        .containsExactly("true");
    assertThat(catalog.runScript("SHOW TABLES FROM s")).hasSize(20_001).isSorted();
  }

  @Test
  void importsManagedTablesOfAnotherStorageAsExternalOnes(@TempDir Path otherDirectory) {
    catalog.runScript("CREATE VIEW s.v AS TABLE s.t; CREATE TABLE s.unused (id INT)");
    ConnectorContext storage = LocalJobRunner.createContext(directory);
    CatalogExport export =
        CatalogExport.createForCluster(storage.objectStore(), storage.storageUri(), "old");
    var _ =
        export.writeFile(
            1, 1, CatalogExportHeader.newBuilder(), catalog.getSnapshot().listEntries());
    LocalCatalog other = new LocalCatalog(otherDirectory);
    String statement = "IMPORT CATALOG FROM '%s';".formatted(export.directoryUri());
    assertThatThrownBy(
            () -> other.runScript("CREATE SCHEMA s; CREATE TABLE s.t (id INT);" + statement))
        .hasMessageContaining("s.t already exists");

    other.runScript(statement);
    other.runScript(statement);

    assertThat(other.runScript("SELECT id FROM s.v UNION ALL TABLE s.unused")).containsExactly("1");
    assertThat(other.planScript("DROP TABLE s.t").getCatalogTransaction().getDroppedTablesList())
        .isEmpty();
    assertThat(catalog.planScript("DROP TABLE s.t").getCatalogTransaction().getDroppedTablesList())
        .extracting(DroppedTable::getRetentionMillis)
        .containsExactly(Duration.ofDays(7).toMillis());
  }
}
