package dev.keelson.planner.sql;

import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.PlanConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The system properties {@code random.first-seed} and {@code random.queries} select the seeds. */
class RandomQueryTest {
  private static DuckDbOracle oracle;

  @BeforeAll
  static void createTables(@TempDir Path directory) throws IOException, SQLException {
    oracle = SqlLogicTest.createOracle(directory);
  }

  @AfterAll
  static void closeOracle() throws SQLException {
    oracle.close();
  }

  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("random.first-seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("random.queries", 60));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void givesSameRowsAsDuckDb(long seed) throws SQLException {
    oracle.assertSameRows(new RandomQueryGenerator(seed).generateQuery(), PlanConfiguration.ALL);
  }
}
