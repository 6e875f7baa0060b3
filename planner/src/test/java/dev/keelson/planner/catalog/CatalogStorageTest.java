package dev.keelson.planner.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.ResumeContext;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.job.ScriptPlanner;
import dev.keelson.planner.logical.PlanningRules;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogRead;
import dev.keelson.protocol.plan.CatalogTransaction;
import dev.keelson.protocol.plan.JobPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A catalog entry whose table's storage has changed or is gone. */
class CatalogStorageTest {

  private static final String OPTIONS = "'connector' = 'delta', 'path' = 'external'";
  private static final String LOCAL_TABLE = "CREATE TABLE l WITH (%s);".formatted(OPTIONS);
  private static final String EXTENSION =
      " SET ('delta.deletedFileRetentionDuration' = '366 days')";

  @TempDir Path directory;
  private LocalCatalog catalog;

  @BeforeEach
  void createCatalog() {
    catalog = new LocalCatalog(directory);
    catalog.runScript("CREATE SCHEMA s");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE", "CREATE OR REPLACE"})
  void resumedScriptKeepsTheDialectOfAComputedColumnOfAnEarlierRelease(String verb) {
    String options = "WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'scans')";
    String table = " TABLE s.t (code VARCHAR, label AS concat(code, NULL)) " + options;
    catalog.runScript("CREATE TABLE t %s AS SELECT 'HAM' AS code".formatted(options));
    // e39a200f stored this entry for both dialects.
    catalog.runScript("CREATE" + table);
    String script = "SET 'sql.dialect' = 'trino'; " + verb + table + "; SELECT label FROM s.t";

    JobPlan plan =
        ScriptPlanner.planScript(
            catalog.createRequest(script, Users.UNNAMED).withResume(ResumeContext.EMPTY),
            LocalJobRunner.createContext(directory));

    assertThat(plan.getCatalogTransaction().getChangesList()).isEmpty();
    assertThat(LocalJobRunner.runPlan(plan, directory).getRows()).containsExactly(List.of("HAM"));
  }

  @Test
  void readsTableWithColumnsOfKeptPlan() {
    catalog.runScript("CREATE TABLE s.t AS SELECT 1 AS kept, 2 AS added");
    ResumeContext resume =
        new ResumeContext(
            List.of(),
            List.of(),
            true,
            true,
            PlanningRules.CURRENT,
            Map.of("s.t", TypeCodec.encodeFields(List.of(new Field("kept", DataType.INTEGER)))),
            Map.of(),
            Map.of(),
            Map.of());

    JobPlan plan =
        ScriptPlanner.planScript(
            catalog.createRequest("TABLE s.t", Users.UNNAMED).withResume(resume),
            LocalJobRunner.createContext(directory));

    assertThat(LocalJobRunner.runPlan(plan, directory).getRows()).containsExactly(List.of(1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE s.t SELECT 2 AS day, 20 AS n",
        "INSERT INTO s.t SELECT 2 AS day, 20 AS n",
        "INSERT INTO s.t REPLACE WHERE TRUE SELECT 2 AS day, 20 AS n"
      })
  void refusesWriteOfDeletedTable(String statement) throws IOException {
    String creation =
        "CREATE TABLE IF NOT EXISTS s.t (day INT, n INT) PARTITIONED BY (day) WITH (%s);"
            .formatted(OPTIONS);
    catalog.runScript(creation + "INSERT INTO s.t VALUES (1, 10)");
    MoreFiles.deleteRecursively(
        directory.resolve("external"), RecursiveDeleteOption.ALLOW_INSECURE);

    assertThatThrownBy(() -> catalog.runScript(creation + statement))
        .hasMessageContaining("run DROP TABLE and create the table again");

    catalog.runScript("DROP TABLE s.t;" + creation + statement);
    catalog.runScript("INSERT OVERWRITE s.t VALUES (3, 30)");
    assertThat(catalog.runScript("TABLE s.t")).containsExactlyInAnyOrder("2,20", "3,30");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      'vacuum.retention' = '1 s'                        | 366
      'vacuum.retention' = '400 d'                      | 366
      'delta.deletedFileRetentionDuration' = '1 days'   | 366
      'delta.deletedFileRetentionDuration' = '400 days' | 30
      """)
  void dropsTableWithRetentionOfLatestAlter(String option, int dayCount) {
    catalog.runScript("CREATE TABLE s.t WITH (%s) AS SELECT 1 AS id".formatted(option));
    String change =
        "ALTER TABLE s.t SET ('delta.deletedFileRetentionDuration' = '%d days');"
            .formatted(dayCount);

    assertThat(readDropRetention(change)).hasDays(dayCount);
    catalog.runScript(change);
    assertThat(readDropRetention("")).hasDays(dayCount);
  }

  @Test
  void obeysRetentionThatAnotherWriterHasExtended() {
    catalog.runScript(
        "CREATE TABLE s.t WITH (%s, 'vacuum.retention' = '1 s', 'log.retention' = '2 s') AS SELECT 1 AS id"
            .formatted(OPTIONS));
    assertThat(getSinkOptions()).containsKeys("vacuum.retention", "log.retention");

    catalog.runScript(LOCAL_TABLE + "ALTER TABLE l" + EXTENSION);

    assertThat(getSinkOptions()).containsKey("log.retention").doesNotContainKey("vacuum.retention");
    assertThat(showDefinition()).contains("'366 days'", "'2 s'").doesNotContain("'1 s'");
  }

  @Test
  void obeysOptionThatWasDeclaredAfterProperty() {
    catalog.runScript(LOCAL_TABLE + "INSERT INTO l SELECT 1 AS id");
    catalog.runScript(LOCAL_TABLE + "ALTER TABLE l" + EXTENSION);

    catalog.runScript("CREATE TABLE s.t WITH (%s, 'vacuum.retention' = '1 s')".formatted(OPTIONS));

    assertThat(getSinkOptions()).containsEntry("vacuum.retention", "1 s");
  }

  @Test
  void confirmsCreationOfExternalTableThatHasItsDeclaration() {
    catalog.runScript(
        """
        CREATE TABLE s.t (Id BIGINT PRIMARY KEY COMMENT 'key', code CHAR(3) NOT NULL, tag VARBINARY(2), seen TIMESTAMP(3), day DATE,
          parts ARRAY<ROW<N DECIMAL(5, 2), m MAP<STRING, TIMESTAMP_LTZ>>>, WATERMARK FOR seen AS seen)
        PARTITIONED BY (DAY) WITH (%s, 'delta.APPENDONLY' = 'TRUE')"""
            .formatted(OPTIONS));

    assertThat(catalog.planScript("TABLE s.t").getCatalogTransaction().getReadsList())
        .anyMatch(CatalogRead::getConfirmsCreation);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      CREATE TABLE u AS TABLE t; ALTER TABLE t RENAME TO backup; ALTER TABLE u RENAME TO t | 1
      ALTER TABLE t RENAME TO backup; CREATE TABLE t AS TABLE backup                       | 1
      CREATE TABLE u AS TABLE t; DROP TABLE t; ALTER TABLE u RENAME TO t                   | 1
      ALTER TABLE t RENAME TO backup; CREATE TABLE t AS SELECT 2 AS id                     | 0
      CREATE TABLE u AS TABLE t; ALTER TABLE t RENAME TO backup                            | 0
      """)
  void locksAndValidatesTableWhoseNameItsCopyTakes(String script, int expectedCount) {
    catalog.runScript("CREATE TABLE s.t AS SELECT 1 AS id");

    CatalogTransaction transaction = catalog.planScript("USE s;" + script).getCatalogTransaction();

    assertThat(transaction.getRemovedTablesList()).hasSize(expectedCount);
    assertThat(transaction.getReadVersionsByDirectoryMap()).hasSize(expectedCount);
  }

  @Test
  void showsCurrentProperties() {
    catalog.runScript(
        "CREATE TABLE s.t WITH ('delta.appendOnly' = 'true', 'delta.checkpointInterval' = '5') AS SELECT 1 AS id");
    catalog.runScript(
        "ALTER TABLE s.t RESET ('delta.appendOnly'); ALTER TABLE s.t SET ('delta.checkpointInterval' = '7'); ALTER TABLE s.t RENAME id TO k");

    String definition = showDefinition();

    assertThat(definition)
        .contains("'delta.checkpointInterval' = '7'", "'delta.columnMapping.mode' = 'name'")
        .doesNotContain("appendOnly");
    catalog.runScript("DROP TABLE s.t;" + definition);
    assertThat(showDefinition().lines().skip(1)).isEqualTo(definition.lines().skip(1).toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT * FROM s.t                     | 1
      SELECT * FROM s.t, s.u                |
      SELECT DISTINCT * FROM s.t            |
      SELECT * FROM s.t NATURAL JOIN s.u    |
      SELECT t.id, u.fee FROM s.t, s.u      | 1,100
      """)
  void readsViewOfEarlierReleaseUnlessAddedColumnMayChangeIt(
      String query, @Nullable String expectedRow) {
    catalog.runScript(
        "CREATE TABLE s.t AS SELECT 1 AS id; CREATE TABLE s.u AS SELECT 100 AS fee; CREATE VIEW s.v AS "
            + query);
    var _ = removeViewInputs();
    assertThat(catalog.runScript("TABLE s.v")).hasSize(1);

    catalog.runScript("ALTER TABLE s.t ADD fee INT");

    if (expectedRow == null) {
      assertThatThrownBy(() -> catalog.runScript("TABLE s.v"))
          .hasMessageContaining("replace the view");
    } else {
      assertThat(catalog.runScript("TABLE s.v")).containsExactly(expectedRow);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT COUNT(*) FROM (SELECT DISTINCT * FROM s.t)                       | 1
      SELECT u.fee FROM s.t NATURAL JOIN s.u LIMIT 1                          | 100
      SELECT fee FROM s.u WHERE EXISTS (SELECT * FROM s.t WHERE fee = 100)    | 100
      SELECT DISTINCT * FROM s.t, s.u                                         | 1,100
      """)
  void keepsMeaningOfViewOfEarlierReleaseOnceItsInputsAreRecorded(
      String query, String expectedRow) {
    catalog.runScript(
        "CREATE TABLE s.t AS SELECT 1 AS id; CREATE TABLE s.u AS SELECT 100 AS fee; CREATE VIEW s.v AS "
            + query);
    CatalogEntry view = removeViewInputs();
    catalog.putEntry(
        view.toBuilder()
            .addAllUpgradedViewInputs(
                ScriptPlanner.listViewInputs(
                    view,
                    new Catalog(catalog.getSnapshot(), SecretCipher.NONE),
                    LocalJobRunner.createContext(directory)))
            .build());

    catalog.runScript("COMMENT ON VIEW s.v IS 'fees'; ALTER VIEW s.v RENAME TO w");
    catalog.runScript("ALTER TABLE s.t ADD fee INT");
    catalog.runScript("INSERT INTO s.t VALUES (1, 7)");

    assertThat(catalog.runScript("TABLE s.w")).containsExactly(expectedRow);
  }

  /** The expected failure of the known issue merge-3: both orders leave the same entry. */
  @Test
  void cannotDistinguishEarlierViewFromOneCreatedAfterAddedColumn() {
    String view = "CREATE OR REPLACE VIEW s.v AS SELECT u.fee FROM s.t NATURAL JOIN s.u";
    catalog.runScript(
        "CREATE TABLE s.t AS SELECT 1 AS id; CREATE TABLE s.u AS SELECT 100 AS fee;" + view);
    CatalogEntry earlierView = removeViewInputs();
    assertThat(catalog.runScript("TABLE s.v")).containsExactly("100");

    catalog.runScript("ALTER TABLE s.t ADD fee INT");

    assertThat(catalog.runScript("TABLE s.v")).isEmpty();
    catalog.runScript(view);
    assertThat(removeViewInputs().getDefinition()).isEqualTo(earlierView.getDefinition());
  }

  /** Gives view {@code s.v} the entry that e39a200f stored. */
  private CatalogEntry removeViewInputs() {
    CatalogEntry view = catalog.getSnapshot().findEntry(new TableName("s", "v")).orElseThrow();
    CatalogDefinition.Builder definition =
        CatalogEntries.readDefinition(view, SecretCipher.NONE).toBuilder();
    definition.getViewBuilder().clearInputs();
    CatalogEntry earlierView =
        CatalogEntries.writeDefinition(view.toBuilder(), definition.build(), SecretCipher.NONE);
    catalog.putEntry(earlierView);
    return earlierView;
  }

  private Duration readDropRetention(String earlierStatements) {
    return Duration.ofMillis(
        catalog
            .planScript(earlierStatements + "DROP TABLE s.t")
            .getCatalogTransaction()
            .getDroppedTables(0)
            .getRetentionMillis());
  }

  private Map<String, String> getSinkOptions() {
    return catalog.planScript("VACUUM s.t").getSinks(0).getTable().getOptionsMap();
  }

  private String showDefinition() {
    return catalog.runScript("SHOW CREATE TABLE s.t").getFirst();
  }
}
