package dev.keelson.planner.fuzz;

import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.PlanConfiguration;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares windows, sets, percentiles and full joins whose hot partitions are divided with DuckDB;
 * see {@link FuzzRuns}.
 */
final class HotPartitionFuzzTest {
  private static final int QUERIES_PER_SEED = 12;

  @TempDir Path parentDirectory;

  @TestFactory
  Stream<DynamicTest> givesRowsOfDuckDb() {
    return FuzzRuns.createTests(
        6,
        parentDirectory,
        (random, directory, description) -> {
          ExpressionFuzzer choices = new ExpressionFuzzer(random);
          try (DuckDbOracle duckDb = new DuckDbOracle(directory)) {
            duckDb.execute(generateTable(choices));
            duckDb.exportTables();
            for (int index = 0; index < QUERIES_PER_SEED; index++) {
              String query = generateQuery(choices);
              description.setLength(0);
              description.append(query);
              duckDb.assertSameRows(query, List.of(PlanConfiguration.SKEW_SPLITS));
            }
          }
        });
  }

  /** The key is 0 or NULL in most rows. The values have long runs of NULL. */
  private static String generateTable(ExpressionFuzzer choices) {
    return """
        CREATE TABLE t AS SELECT id,
          CASE WHEN h %% 10 < 7 THEN %s ELSE NULLIF(h %% 90, 8) END AS k, NULLIF(h / 7 %% %s, 1) AS o,
          CASE WHEN h / 11 %% %s = 0 AND id / 300 %% 3 <> 1 THEN h / 13 %% 40 END AS v,
          CAST(NULLIF(h / 17 %% 9, 2) AS VARCHAR) AS s, CAST(h / 19 %% 1000 AS DOUBLE) / 8 AS d
        FROM (SELECT id, CAST(HASH(id + %d) >> 2 AS BIGINT) AS h FROM RANGE(%d) ids (id))
        """
        .formatted(
            choices.chooseText("0", "NULL"),
            choices.chooseText("3", "50", "5000"),
            choices.chooseText("1", "5", "200"),
            choices.random().nextLong(1L << 60),
            FuzzRuns.drawLogUniform(choices.random(), 50, 3000));
  }

  private static String generateQuery(ExpressionFuzzer choices) {
    return switch (choices.random().nextInt(8)) {
      case 0 ->
          """
          SELECT x.id, y.id FROM t x FULL JOIN (SELECT * FROM t WHERE id %% %s = 0 AND (k > 0 OR id < 60)) y
          ON x.k %s y.k%s"""
              .formatted(
                  choices.chooseText("7", "31"),
                  choices.chooseText("=", "IS NOT DISTINCT FROM"),
                  choices.chooseText("", " AND x.s = y.s", " AND x.o + y.v > 20"));
      case 1 -> generateSetQuery(choices);
      case 2, 3 -> generatePercentileQuery(choices);
      default -> generateWindowQuery(choices);
    };
  }

  private static String generateSetQuery(ExpressionFuzzer choices) {
    String filter = choices.chooseText("", " FILTER (WHERE d > 100)");
    String query =
        "SELECT %s, CARDINALITY(ARRAY_AGG(DISTINCT v)%s), STRING_AGG(DISTINCT s, ',' ORDER BY s DESC)%s, %s, %%s FROM t GROUP BY 1"
            .formatted(
                choices.chooseText("k", "k * 0"),
                filter,
                choices.chooseText("", filter),
                choices.chooseText("SUM(o)", "COUNT(DISTINCT v)"));
    return query.formatted("NULLIF(ARRAY_JOIN(COLLECT_SET(s), ','), '')")
        + "\n-- DuckDB:\n"
        + query.replace("CARDINALITY", "LEN").formatted("STRING_AGG(DISTINCT s, ',' ORDER BY s)");
  }

  private static String generatePercentileQuery(ExpressionFuzzer choices) {
    List<String> calls = new ArrayList<>();
    List<String> referenceCalls = new ArrayList<>();
    for (int count = choices.random().nextInt(1, 5); count > 0; count--) {
      String value = choices.chooseText("v", "o", "d", "d");
      String fraction = choices.chooseText("0", "0.25", "0.5", "0.96875", "1");
      String filter = choices.chooseText("", "", " FILTER (WHERE s > '4')");
      String call =
          choices.chooseText(
              "%s(%s) WITHIN GROUP (ORDER BY %s)"
                  .formatted(
                      choices.chooseText("PERCENTILE_CONT", "PERCENTILE_DISC"),
                      fraction,
                      // DuckDB ignores DESC for the fraction 0.
                      value + choices.chooseText("", "", fraction.equals("0") ? "" : " DESC")),
              choices
                  .chooseText("MEDIAN(%s)", "MEDIAN(%s)", "AVG(%s)", "COUNT(DISTINCT %s)")
                  .formatted(value));
      calls.add(call + filter);
      referenceCalls.add(call + filter);
    }
    boolean hasKey = choices.drawPercent(60);
    if (choices.drawPercent(30)) {
      // DuckDB's MODE returns any of the most frequent values.
      calls.add("MODE(v)");
      referenceCalls.add(
          "(SELECT u.v FROM t u WHERE u.v IS NOT NULL AND %s GROUP BY 1 ORDER BY COUNT(*) DESC, 1 LIMIT 1)"
              .formatted(hasKey ? "u.k IS NOT DISTINCT FROM t.k" : "TRUE"));
    }
    String query = hasKey ? "SELECT k, %s FROM t GROUP BY k" : "SELECT %s FROM t";
    return query.formatted(String.join(", ", calls))
        + "\n-- DuckDB:\n"
        + query.formatted(String.join(", ", referenceCalls));
  }

  private static String generateWindowQuery(ExpressionFuzzer choices) {
    String partition = choices.chooseText("", "PARTITION BY k");
    String order = partition + " ORDER BY o" + choices.chooseText("", " DESC", " NULLS FIRST");
    boolean isTotalOrder = choices.drawPercent(70);
    String window = order + (isTotalOrder ? ", id" : "");
    List<String> calls = new ArrayList<>();
    for (int count = choices.random().nextInt(1, 4); count > 0; count--) {
      String call =
          choices.chooseText(
              choices.chooseText(
                      "DENSE_RANK()", "PERCENT_RANK()", "CUME_DIST()", "RANK()", "COUNT(v)")
                  + " OVER (%s)".formatted(window),
              choices.chooseText("SUM(d)", "AVG(v)", "COUNT(DISTINCT s)", "MAX(s)")
                  + " OVER (%s)".formatted(partition));
      calls.add(isTotalOrder && choices.drawPercent(70) ? generateRowCall(window, choices) : call);
    }
    return "SELECT id, %s FROM t".formatted(String.join(", ", calls));
  }

  private static String generateRowCall(String window, ExpressionFuzzer choices) {
    String nulls = choices.chooseText("", " IGNORE NULLS", " IGNORE NULLS");
    String bound = choices.chooseText("CURRENT ROW", "1 PRECEDING", "4 PRECEDING", "2 FOLLOWING");
    String frame =
        choices.chooseText(
            "",
            "ROWS BETWEEN UNBOUNDED PRECEDING AND " + bound,
            "ROWS BETWEEN %s AND UNBOUNDED FOLLOWING".formatted(bound),
            "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING");
    String value =
        "%s(v%s) OVER (%s %s)"
            .formatted(choices.chooseText("FIRST_VALUE", "LAST_VALUE"), nulls, window, frame);
    return choices.chooseText(
        value,
        value,
        "%s(v, %s%s) OVER (%s)"
            .formatted(
                choices.chooseText("LAG", "LEAD"), choices.chooseText("1", "3"), nulls, window),
        "NTILE(%s) OVER (%s)".formatted(choices.chooseText("1", "7", "10000"), window));
  }
}
