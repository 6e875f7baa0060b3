package dev.keelson.planner.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.PlanConfiguration;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.testservices.TpchData;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the 22 TPC-H queries. The system property {@code tpch.scale} sets the scale factor. */
class TpchTest {
  private static final double SCALE_FACTOR =
      Double.parseDouble(System.getProperty("tpch.scale", "0.01"));

  private static Path directory;
  private static DuckDbOracle oracle;

  @BeforeAll
  static void createTables(@TempDir Path temporaryDirectory) throws IOException, SQLException {
    directory = temporaryDirectory;
    oracle = new DuckDbOracle(directory);
    TpchData.writeTables(SCALE_FACTOR, directory);
    for (String table : TpchData.listTableNames()) {
      oracle.execute(
          "CREATE VIEW %s AS FROM '%s/*.parquet'".formatted(table, directory.resolve(table)));
      oracle.declareTable(table);
    }
  }

  @AfterAll
  static void closeOracle() throws SQLException {
    oracle.close();
  }

  static IntStream listQueryNumbers() {
    return IntStream.rangeClosed(1, TpchData.QUERY_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listQueryNumbers")
  void givesSameRowsAsDuckDb(int number) throws IOException, SQLException {
    oracle.assertSameRows(
        TpchData.readQuery(number),
        List.of(PlanConfiguration.ADAPTIVE, PlanConfiguration.SHUFFLE_JOINS));
  }

  @ParameterizedTest
  @MethodSource("listQueryNumbers")
  void plansNoCrossProductOfTables(int number) throws IOException {
    var job =
        LocalJobRunner.runScript(oracle.getDeclarations() + TpchData.readQuery(number), directory);

    // Query 7 pairs two nations; the others join the one row of an uncorrelated aggregate.
    assertThat(job.listNodes(PlanNode.KindCase.JOIN))
        .filteredOn(node -> node.getJoin().getProbeKeyColumnsCount() == 0)
        .hasSize(List.of(7, 11, 16, 22).contains(number) ? 1 : 0);
  }
}
