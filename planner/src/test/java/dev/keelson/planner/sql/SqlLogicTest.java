package dev.keelson.planner.sql;

import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.PlanConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs each query in {@code src/test/resources/sql} on the tables of {@code tables.sql}, in every
 * plan configuration, and expects DuckDB's rows.
 */
class SqlLogicTest {
  private static final Path RESOURCES = Path.of("src/test/resources");

  private static DuckDbOracle oracle;

  static DuckDbOracle createOracle(Path directory) throws IOException, SQLException {
    DuckDbOracle newOracle = new DuckDbOracle(directory);
    // With two threads, DuckDB sometimes misses the rows of a WITH item in a recursion's subquery.
    newOracle.execute("SET threads = 1");
    newOracle.execute(Files.readString(RESOURCES.resolve("tables.sql")));
    newOracle.exportTables();
    return newOracle;
  }

  @BeforeAll
  static void createTables(@TempDir Path directory) throws IOException, SQLException {
    oracle = createOracle(directory);
  }

  @AfterAll
  static void closeOracle() throws SQLException {
    oracle.close();
  }

  @TestFactory
  List<DynamicTest> givesSameRowsAsDuckDb() throws IOException {
    List<DynamicTest> tests = new ArrayList<>();
    try (Stream<Path> files = Files.list(RESOURCES.resolve("sql"))) {
      for (Path file : files.sorted().toList()) {
        for (String query : Files.readString(file).split(";\\s*\n", 0)) {
          tests.add(
              DynamicTest.dynamicTest(
                  file.getFileName() + ": " + query,
                  () -> oracle.assertSameRows(query, PlanConfiguration.ALL)));
        }
      }
    }
    return tests;
  }
}
