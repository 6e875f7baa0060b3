package dev.keelson.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.keelson.protocol.plan.PlanNode;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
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
    for (TpchTable<?> table : TpchTable.getTables()) {
      List<String> lines = new ArrayList<>();
      for (TpchEntity row : table.createGenerator(SCALE_FACTOR, 1, 1)) {
        lines.add(row.toLine().replaceFirst("\\|$", ""));
      }
      Path file = Files.write(directory.resolve(table.getTableName() + ".tbl"), lines);
      String columns =
          table.getColumns().stream()
              .map(TpchTest::declareColumn)
              .collect(Collectors.joining(", "));
      oracle.execute("CREATE TABLE %s (%s)".formatted(table.getTableName(), columns));
      oracle.execute(
          "COPY %s FROM '%s' (DELIMITER '|', HEADER false)".formatted(table.getTableName(), file));
    }
    oracle.exportTables();
  }

  private static String declareColumn(TpchColumn<?> column) {
    return column.getColumnName()
        + switch (column.getType().getBase()) {
          case IDENTIFIER -> " BIGINT";
          case DOUBLE -> " DECIMAL(12, 2)";
          default -> " " + column.getType().getBase();
        };
  }

  @AfterAll
  static void closeOracle() throws SQLException {
    oracle.close();
  }

  static IntStream listQueryNumbers() {
    return IntStream.rangeClosed(1, 22);
  }

  private static String readQuery(int number) throws IOException {
    return Resources.toString(
        Resources.getResource("io/trino/tpch/queries/q%d.sql".formatted(number)),
        StandardCharsets.UTF_8);
  }

  @ParameterizedTest
  @MethodSource("listQueryNumbers")
  void givesSameRowsAsDuckDb(int number) throws IOException, SQLException {
    oracle.assertSameRows(
        readQuery(number), List.of(PlanConfiguration.ADAPTIVE, PlanConfiguration.SHUFFLE_JOINS));
  }

  @ParameterizedTest
  @MethodSource("listQueryNumbers")
  void plansNoCrossProductOfTables(int number) throws IOException {
    var job = LocalJobRunner.runScript(oracle.getDeclarations() + readQuery(number), directory);

    // Query 7 pairs two nations; the others join the one row of an uncorrelated aggregate.
    assertThat(job.listNodes(PlanNode.KindCase.JOIN))
        .filteredOn(node -> node.getJoin().getProbeKeyColumnsCount() == 0)
        .hasSize(List.of(7, 11, 16, 22).contains(number) ? 1 : 0);
  }
}
