package dev.keelson.planner.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.common.reflect.ClassPath;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.analysis.StatementRegistry;
import dev.keelson.planner.script.Statement;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.plan.CatalogExportHeader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans each script of {@code privileges.txt} for each level of access. */
class PrivilegeTest {
  /** Each user has the name of its level, and all privileges on schema {@code own}. */
  enum Level {
    NONE,
    SELECT,
    MODIFY,
    DDL,
    DEVELOPER,
    OPERATOR
  }

  /** {@code expectedError} is that of a user with the {@code requiredLevel}. */
  record Case(Level requiredLevel, String script, Optional<String> expectedError) {}

  @TempDir static Path directory;
  private static LocalCatalog catalog;

  @BeforeAll
  static void createCatalog() {
    catalog = new LocalCatalog(directory);
    var _ =
        catalog.runScript(
            """
        CREATE SCHEMA s; CREATE SCHEMA own;
        CREATE TABLE s.t AS SELECT 1 AS k;
        CREATE TABLE own.t AS SELECT 1 AS k;
        CREATE TABLE own.events WITH ('source.monitor-interval' = '1 s') AS SELECT 1 AS k;
        CREATE TABLE s.files WITH ('connector' = 'delta', 'path' = 'files') AS SELECT 1 AS k;
        CREATE TABLE s.errors WITH ('connector' = 'delta', 'path' = 'errors');
        CREATE TABLE own.counts (k INT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED);
            CREATE VIEW s.v AS SELECT 1 AS k;
        CREATE VIEW own.v AS TABLE s.t;
        GRANT ALL PRIVILEGES ON SCHEMA own TO ROLE staff;
        GRANT MODIFY, DDL ON SCHEMA s TO USER 'NONE';
        GRANT SELECT, DDL ON SCHEMA s TO USER 'SELECT';
        GRANT SELECT, MODIFY ON SCHEMA s TO USER 'MODIFY';
        GRANT ALL ON SCHEMA s TO USER "DDL";
        GRANT ALL ON SCHEMA s TO USER DEVELOPER
        """);
    catalog.createEmptyMaterializedView("s.m", "TABLE s.t");
    catalog.createEmptyMaterializedView("own.m", "TABLE s.t");
  }

  static Stream<Case> listCases() throws IOException {
    return Resources.readLines(Resources.getResource("privileges.txt"), UTF_8).stream()
        .filter(line -> !line.startsWith("#"))
        .map(Splitter.on(" | ")::splitToList)
        .map(
            fields ->
                new Case(
                    Level.valueOf(fields.getFirst()),
                    fields.get(1),
                    fields.stream().skip(2).findFirst()));
  }

  private static UserIdentity createUser(Level level) {
    return UserIdentity.newBuilder()
        .setName(level.name())
        .addRoleNames(
            switch (level) {
              case OPERATOR -> Users.OPERATOR_ROLE;
              case DEVELOPER -> Users.DEVELOPER_ROLE;
              default -> Users.SUBMITTER_ROLE;
            })
        .addRoleNames("staff")
        .build();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void refusesScriptOnlyBelowItsLevel(Case testCase) {
    for (Level level : Level.values()) {
      KeelsonException error =
          catchThrowableOfType(
              KeelsonException.class,
              () -> catalog.planScript(testCase.script(), createUser(level)));
      String description = level + ": " + testCase.script();
      if (level.compareTo(testCase.requiredLevel()) < 0) {
        assertThat(error).as(description).hasMessageContaining("User '%s'", level);
        assertThat(error.getErrorCode()).as(description).isEqualTo(ErrorCode.ACCESS_DENIED);
      } else if (testCase.expectedError().isPresent()) {
        assertThat(error).as(description).hasMessageContaining(testCase.expectedError().get());
      } else {
        assertThat(error).as(description).isNull();
      }
    }
  }

  @Test
  void hasCaseForEveryStatement() throws IOException {
    List<Class<?>> testedTypes =
        listCases()
            .flatMap(
                testCase ->
                    StatementRegistry.parseScript(testCase.script(), _ -> Optional.empty())
                        .stream())
            .<Class<?>>map(Statement::getClass)
            .toList();
    assertThat(
            ClassPath.from(Statement.class.getClassLoader()).getAllClasses().stream()
                .filter(type -> type.getPackageName().equals(Statement.class.getPackageName()))
                .<Class<?>>map(ClassPath.ClassInfo::load)
                .filter(type -> type.isRecord() && Statement.class.isAssignableFrom(type)))
        .hasSizeGreaterThan(30)
        .isSubsetOf(testedTypes);
  }

  @Test
  void doesNotDiscloseWhetherANameExists() {
    for (String name : List.of("s.t", "s.missing", "missing.t")) {
      assertThatThrownBy(() -> catalog.planScript("TABLE " + name, createUser(Level.NONE)))
          .hasMessageContaining("User 'NONE' lacks SELECT on schema ");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "schema_name FROM information_schema.schemata",
        "table_schema FROM information_schema.tables",
        "table_schema FROM information_schema.views",
        "table_schema FROM information_schema.columns",
        "table_schem FROM system.jdbc.tables"
      })
  void listsOnlySchemasWithSelect(String query) {
    assertThat(catalog.runScript("SELECT " + query, createUser(Level.NONE)))
        .contains("own")
        .doesNotContain("s");
    assertThat(catalog.runScript("SELECT " + query, createUser(Level.SELECT))).contains("own", "s");
  }

  @Test
  void importsGrantsOnlyWithANewSchema() {
    CatalogExport export =
        CatalogExport.createForCluster(
            LocalJobRunner.createContext(directory).objectStore(),
            LocalJobRunner.createContext(directory).storageUri(),
            "exported");
    var _ =
        export.writeFile(
            1, 1, CatalogExportHeader.newBuilder(), catalog.getSnapshot().listEntries());
    LocalCatalog restored = new LocalCatalog(directory);

    var _ =
        restored.runScript(
            "CREATE SCHEMA own; IMPORT CATALOG FROM '%s'".formatted(export.directoryUri()));

    assertThat(restored.runScript("SHOW GRANTS"))
        .hasSize(12)
        .isEqualTo(catalog.runScript("SHOW GRANTS ON SCHEMA s"));
  }
}
