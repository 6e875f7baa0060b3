package dev.keelson.planner.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.planner.SqlException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random scripts as jobs and as transactions of DuckDB. Both must refuse the same ones, and
 * have the same content.
 */
class CatalogModelTest {
  private static final int SCRIPT_COUNT = 40;

  /** Each S, T and V becomes the name of a schema, a table and a view, and each N a number. */
  private static final List<String> DEFINITIONS =
      List.of(
          "CREATE SCHEMA IF NOT EXISTS $S",
          "CREATE SCHEMA $S",
          "DROP SCHEMA $S",
          "CREATE TABLE $T (n INT)",
          "CREATE TABLE IF NOT EXISTS $T (n INT)",
          "DROP TABLE $T",
          "DROP TABLE IF EXISTS $T",
          "ALTER TABLE $T RENAME TO t0",
          "ALTER TABLE IF EXISTS $T RENAME TO t1",
          "CREATE VIEW $V AS SELECT n FROM $T",
          "CREATE OR REPLACE VIEW $V AS SELECT n + $N AS n FROM $T",
          "DROP VIEW IF EXISTS $V",
          "DROP SCHEMA IF EXISTS s1 CASCADE; CREATE SCHEMA s1");

  private static final List<String> WRITES =
      List.of(
          "INSERT INTO $T VALUES ($N)",
          "INSERT INTO $T SELECT n FROM $T",
          "CREATE TABLE $T AS SELECT $N AS n",
          "CREATE OR REPLACE TABLE $T AS SELECT n FROM $T UNION ALL SELECT $N",
          "CREATE OR REPLACE TABLE $T (n INT)",
          "DELETE FROM $T WHERE n < $N",
          "UPDATE $T SET n = n + $N");

  private SplittableRandom random;

  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("random.first-seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("random.queries", 5));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void equalsModelAfterEachScript(long seed, @TempDir Path directory) throws SQLException {
    random = new SplittableRandom(seed);
    LocalCatalog catalog = new LocalCatalog(directory);
    try (Connection model = DriverManager.getConnection("jdbc:duckdb:")) {
      assertThat(tryRunScript(model, "SET autoinstall_known_extensions = false")).isTrue();
      for (int index = 0; index < SCRIPT_COUNT; index++) {
        String script = index == 0 ? "CREATE SCHEMA s0; CREATE SCHEMA s1" : generateScript();

        Throwable failure = catchThrowable(() -> catalog.runScript(script));

        if (tryRunScript(model, script)) {
          assertThat(failure).as(script).isNull();
        } else {
          assertThat(failure).as(script).isInstanceOf(SqlException.class);
        }
        assertSameContent(catalog, model, script);
      }
    }
  }

  private static void assertSameContent(LocalCatalog catalog, Connection model, String script) {
    String listing =
        "SELECT table_schema || '.' || table_name FROM information_schema.columns WHERE table_schema LIKE 's_' ORDER BY 1";
    List<String> names = catalog.runScript(listing);
    assertThat(queryModel(model, listing)).as(script).contains(names);
    for (String name : names) {
      String query = "SELECT n FROM %s ORDER BY n".formatted(name);
      queryModel(model, query)
          .ifPresentOrElse(
              rows ->
                  assertThat(catalog.runScript(query))
                      .as("%s after %s", name, script)
                      .isEqualTo(rows),
              () ->
                  assertThatThrownBy(() -> catalog.runScript(query), script)
                      .hasMessageContaining("not found"));
    }
  }

  private String generateScript() {
    List<String> statements = new ArrayList<>();
    random
        .ints(random.nextInt(3), 0, DEFINITIONS.size())
        .mapToObj(DEFINITIONS::get)
        .forEach(statements::add);
    if (statements.isEmpty() || random.nextBoolean()) {
      statements.add(
          random.nextInt(statements.size() + 1), WRITES.get(random.nextInt(WRITES.size())));
    }
    String script =
        Pattern.compile("\\$(\\w)")
            .matcher(String.join("; ", statements))
            .replaceAll(match -> generateValue(match.group(1)));
    // DuckDB accepts a rename to the same name.
    return script.matches(".*(t\\d) RENAME TO \\1.*") ? generateScript() : script;
  }

  private String generateValue(String kind) {
    String schema = "s" + random.nextInt(4) / 3;
    return switch (kind) {
      case "S" -> schema;
      case "T" -> schema + ".t" + random.nextInt(3);
      case "V" -> schema + ".v" + random.nextInt(2);
      default -> String.valueOf(random.nextInt(100));
    };
  }

  private static boolean tryRunScript(Connection model, String script) throws SQLException {
    model.setAutoCommit(false);
    try (Statement statement = model.createStatement()) {
      statement.execute(script);
      model.commit();
      return true;
    } catch (SQLException _) {
      model.rollback();
      return false;
    } finally {
      model.setAutoCommit(true);
    }
  }

  /** Returns nothing if the query fails. */
  private static Optional<List<String>> queryModel(Connection model, String query) {
    try (Statement statement = model.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      List<String> values = new ArrayList<>();
      while (result.next()) {
        values.add(result.getString(1));
      }
      return Optional.of(values);
    } catch (SQLException _) {
      return Optional.empty();
    }
  }
}
