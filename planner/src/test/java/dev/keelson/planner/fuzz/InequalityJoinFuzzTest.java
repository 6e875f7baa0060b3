package dev.keelson.planner.fuzz;

import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.PlanSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares joins on inequalities, prefixes, memberships and disjunctions with DuckDB, under random
 * plan settings; see {@link FuzzRuns}. DuckDB tests every pair, so it shares no algorithm.
 */
final class InequalityJoinFuzzTest {
  private static final int QUERIES_PER_SEED = 12;

  /** Each is the name of a value, and the name of the end of its interval without the suffix. */
  private static final List<String> ORDERED_COLUMNS = List.of("n", "d", "m", "t", "dt", "s");

  private static final List<String> OPERATORS = List.of("<", "<=", ">", ">=");

  @TempDir Path parentDirectory;

  /** {@code referenceSql} is the same query for DuckDB. */
  private record Query(String sql, String referenceSql) {}

  @TestFactory
  Stream<DynamicTest> givesRowsOfDuckDb() {
    return createTests(8, 30, 1000);
  }

  /** A task with 1 MiB spills inputs of this size. */
  @TestFactory
  Stream<DynamicTest> givesRowsOfDuckDbForOneLargeTable() {
    return createTests(1, 12_000, 25_000);
  }

  private Stream<DynamicTest> createTests(int seedCount, int minRowCount, int maxRowCount) {
    return FuzzRuns.createTests(
        seedCount,
        parentDirectory,
        (random, directory, description) -> {
          ExpressionFuzzer choices = new ExpressionFuzzer(random);
          try (DuckDbOracle duckDb = new DuckDbOracle(directory)) {
            int rowCount = FuzzRuns.drawLogUniform(random, minRowCount, maxRowCount);
            int otherRowCount =
                choices.drawPercent(5)
                    ? 0
                    : FuzzRuns.drawLogUniform(random, 20, 2_000_000 / maxRowCount / 2 + 40);
            List<String> names = random.nextBoolean() ? List.of("a", "b") : List.of("b", "a");
            int valueCount = choices.chooseElement(List.of(8, 200, 5000));
            duckDb.execute(generateTable(names.getFirst(), rowCount, valueCount, choices));
            duckDb.execute(generateTable(names.getLast(), otherRowCount, valueCount, choices));
            duckDb.exportTables();
            for (int index = 0; index < QUERIES_PER_SEED; index++) {
              Query query = generateQuery(choices);
              PlanSettings settings = generateSettings(choices);
              description.setLength(0);
              description.append(query.sql).append('\n').append(settings);
              FuzzRuns.assertSameRows(
                  "The query",
                  LocalJobRunner.runScript(
                          duckDb.getDeclarations() + query.sql,
                          directory,
                          settings,
                          random.nextLong())
                      .getRows(),
                  duckDb.queryRows(query.referenceSql));
            }
          }
        });
  }

  private static PlanSettings generateSettings(ExpressionFuzzer choices) {
    Map<String, String> options = new TreeMap<>();
    options.put("batch.shuffle.partitions", choices.chooseText("", "1", "3", "7", "16"));
    options.put("batch.join.broadcast.max-rows", choices.chooseText("", "0", "0", "700"));
    options.put("batch.skew.min-rows", choices.chooseText("", "1", "1"));
    options.values().removeIf(String::isEmpty);
    return new PlanSettings(
        options,
        new ClusterShape(4, 8, choices.chooseElement(List.of(1L, 256L)) << 20),
        choices.drawPercent(30),
        choices.drawPercent(30) ? OptionalDouble.of(6) : OptionalDouble.empty());
  }

  /** The intervals are mostly short. Some enclose all others, and some end before they start. */
  private static String generateTable(
      String name, int rowCount, int valueCount, ExpressionFuzzer choices) {
    IntFunction<String> uniform =
        bound ->
            "CAST(HASH(id + %d) %% %d AS BIGINT)"
                .formatted(choices.random().nextLong(1L << 60), bound);
    UnaryOperator<String> addNulls =
        value ->
            "CASE WHEN %s >= %s THEN %s END"
                .formatted(uniform.apply(100), choices.chooseText("0", "2", "30"), value);
    StringBuilder columns = new StringBuilder();
    for (String suffix : List.of("", "_end")) {
      String value = suffix.isEmpty() ? "low" : "high";
      columns.append(
          """
          , %2$s AS n%1$s,
          CASE %3$s WHEN 0 THEN 'NaN' WHEN 1 THEN 'Infinity' WHEN 2 THEN '-Infinity' ELSE CAST(%4$s AS DOUBLE) / 10 END AS d%1$s,
          CAST(%5$s * 1000000.25 AS DECIMAL(38, 18)) AS m%1$s,
          TIMESTAMP '1969-12-31 23:59:00' + TO_MILLISECONDS(%6$s * 700) AS t%1$s,
          DATE '2024-01-01' + CAST(%7$s AS INTEGER) AS dt%1$s,
          'a common prefix ń' || %8$s AS s%1$s
          """
              .formatted(
                  suffix,
                  addNulls.apply(value),
                  uniform.apply(60),
                  addNulls.apply(value),
                  addNulls.apply(value),
                  addNulls.apply(value),
                  addNulls.apply(value),
                  addNulls.apply(value)));
    }
    return """
        CREATE TABLE %s AS SELECT id, %s AS k, %s AS radius, %s = 0 AS is_open, [low, %s, low, high] AS tags %s
        FROM (SELECT id, low, low + CASE %s WHEN 0 THEN %d WHEN 1 THEN -2 ELSE %s END AS high
          FROM (SELECT id, %s - 3 AS low FROM RANGE(%d) ids (id)))
        """
        .formatted(
            name,
            addNulls.apply("LEAST(%s, 1) * %s".formatted(uniform.apply(2), uniform.apply(30))),
            addNulls.apply(uniform.apply(6) + " - 1"),
            uniform.apply(50),
            addNulls.apply(uniform.apply(valueCount)),
            columns,
            uniform.apply(choices.chooseElement(List.of(10, 100))),
            valueCount,
            uniform.apply(4),
            choices.chooseText(
                uniform.apply(valueCount), "id * %d / %d".formatted(valueCount, rowCount + 1)),
            rowCount);
  }

  private static Query generateQuery(ExpressionFuzzer choices) {
    String key = choices.chooseText("", "", "a.k = b.k AND ", "a.k IS NOT DISTINCT FROM b.k AND ");
    if (choices.drawPercent(25)) {
      return generateNearestMatchQuery(key, choices);
    }
    String condition =
        key
            + generateCondition(choices)
            + choices.chooseText("", "", "", " AND (a.id + b.id) % 3 > 0");
    // This form keeps DuckDB from its own range joins.
    String reference = "COALESCE(%s, FALSE)".formatted(condition);
    String matches =
        "WITH pairs AS MATERIALIZED (SELECT a.id AS x, b.id AS y FROM a, b WHERE %s) "
            .formatted(reference);
    String type = choices.chooseText("INNER", "LEFT", "RIGHT", "FULL", "EXISTS", "NOT EXISTS");
    if (type.endsWith("EXISTS")) {
      return new Query(
          "SELECT id FROM a WHERE %s (SELECT 1 FROM b WHERE %s)".formatted(type, condition),
          matches
              + "SELECT id FROM a WHERE id %s IN (SELECT x FROM pairs)"
                  .formatted(type.equals("EXISTS") ? "" : "NOT"));
    }
    String totals = "SELECT COUNT(*), COUNT(x), SUM(x), SUM(y), SUM(x * y % 1009) FROM ";
    return new Query(
        totals + "(SELECT a.id AS x, b.id AS y FROM a %s JOIN b ON %s)".formatted(type, condition),
        matches
            + totals
            + """
            (FROM pairs
            UNION ALL SELECT id, NULL FROM a WHERE '%s' IN ('LEFT', 'FULL') AND id NOT IN (SELECT x FROM pairs)
            UNION ALL SELECT NULL, id FROM b WHERE '%1$s' IN ('RIGHT', 'FULL') AND id NOT IN (SELECT y FROM pairs))
            """
                .formatted(type));
  }

  private static String generateCondition(ExpressionFuzzer choices) {
    String column = choices.chooseElement(ORDERED_COLUMNS);
    String number = choices.chooseText("n", "d", "m");
    String condition =
        choices.chooseText(
            "X.# BETWEEN Y.# AND Y.#_end",
            "X.# >= Y.# AND (Y.#_end IS NULL OR X.# LESS Y.#_end)",
            "(Y.# IS NULL OR Y.# LESS X.#) AND (X.# LESS Y.#_end OR Y.is_open OR Y.#_end IS NULL)",
            "X.# >= Y.# AND X.# LESS COALESCE(Y.#_end, X.#)",
            "(X.is_open OR X.# LESS Y.#_end) AND NOT (X.# LESS Y.#)",
            "X.# LESS Y.#_end AND Y.# LESS X.#_end",
            "(X.#_end IS NULL OR Y.# LESS X.#_end) AND (Y.#_end IS NULL OR X.# LESS Y.#_end)",
            "X.# LESS Y.#",
            "(X.# LESS Y.# OR Y.is_open OR X.# IS NULL)",
            "X.# LESS Y.# AND X.radius > Y.n",
            "ABS(X.$ - Y.$) LESS " + choices.chooseText("2", "0.3", "X.radius", "Y.d"),
            "X.$ - Y.$ BETWEEN " + choices.chooseText("-1 AND 0.2", "Y.radius AND 3", "X.d AND 9"),
            "X.t - Y.t BETWEEN INTERVAL '1' SECOND AND INTERVAL '7' SECOND",
            "Y.radius <> 0 AND X.n BETWEEN Y.n AND Y.n + 8 % Y.radius",
            "ABS(X.dt - Y.dt) LESS 2",
            "X.t BETWEEN Y.t AND Y.t + INTERVAL '7' SECOND",
            "STARTS_WITH(X.s, Y.s)",
            "X.s LIKE Y.s || " + choices.chooseText("'%'", "'_'", "'%1'"),
            "SUBSTR(X.s, 1, LENGTH(Y.s)) = Y.s",
            "ARRAY_CONTAINS(X.tags, Y.n)",
            "X.# IN (Y.#, Y.#_end)",
            "(X.n = Y.n OR X.s = Y.s_end)",
            "(X.# = Y.# OR (X.# IS NULL AND Y.# IS NULL))");
    boolean isMirrored = choices.random().nextBoolean();
    return condition
        .replace("X.", isMirrored ? "b." : "a.")
        .replace("Y.", isMirrored ? "a." : "b.")
        .replace("#", column)
        .replace("$", number)
        .replaceFirst("LESS", choices.chooseText("<", "<="))
        .replace("LESS", choices.chooseText("<", "<="));
  }

  /** Returns an ASOF JOIN, or one of the other spellings that the optimizer restricts like it. */
  private static Query generateNearestMatchQuery(String key, ExpressionFuzzer choices) {
    String time = "b." + choices.chooseElement(ORDERED_COLUMNS);
    String operator = choices.chooseElement(OPERATORS);
    String condition = "%s%s %s a.%s".formatted(key, time, operator, time.substring(2));
    boolean isAsOf = choices.drawPercent(40);
    boolean isDescending = operator.startsWith("<") != (!isAsOf && choices.drawPercent(10));
    String order =
        time
            + (isDescending ? " DESC" : "")
            + choices.chooseText(", b.id", ", b.radius DESC, a.k, b.id");
    String type = choices.chooseText("INNER", "LEFT");
    int limit = isAsOf ? 1 : choices.chooseElement(List.of(1, 1, 3));
    String rank = choices.chooseText("ROW_NUMBER", "RANK", "DENSE_RANK");
    int form = isAsOf ? -1 : choices.random().nextInt(3);
    if (isAsOf) {
      condition += choices.chooseText("", "", " AND b.radius > 0", " AND a.radius > 0");
    } else if (choices.drawPercent(30)) {
      condition +=
          choices.chooseText(
              " AND b.radius <> a.radius",
              " AND %s %s a.%s_end"
                  .formatted(time, choices.chooseElement(OPERATORS), time.substring(2)));
    }
    // Rows with equal times are equally near, so only a total order determines their ids.
    String value = form == 0 || form == 1 ? "b.id" : time;
    String ranking =
        "SELECT a.id, %s AS v FROM a %s JOIN b ON %%s QUALIFY %s() OVER (PARTITION BY a.id ORDER BY %s) <= %d"
            .formatted(
                value,
                form == 2 ? "LEFT" : type,
                form == 0 ? rank : "ROW_NUMBER",
                form == 0 && !rank.equals("ROW_NUMBER") ? order.split(",", 2)[0] : order,
                form == 2 ? 1 : limit);
    String sql =
        switch (form) {
          case 0 -> ranking.formatted(condition);
          case 1 ->
              "SELECT a.id, v FROM a %s JOIN LATERAL (SELECT b.id AS v FROM b WHERE %s ORDER BY %s LIMIT %d) l ON TRUE"
                  .formatted(type, condition, order, limit);
          case 2 ->
              "SELECT a.id, (SELECT %s(%s) FROM b WHERE %s) AS v FROM a"
                  .formatted(isDescending ? "MAX" : "MIN", time, condition);
          default ->
              "SELECT a.id, %s AS v FROM a ASOF %s JOIN b ON %s".formatted(time, type, condition);
        };
    String totals =
        "SELECT COUNT(*), SUM(p.id), COUNT(v), SUM(p.id * o.r %% 1009) FROM (%s) p LEFT JOIN (SELECT w, RANK() OVER (ORDER BY w) AS r FROM (SELECT DISTINCT %s AS w FROM b)) o ON v = w";
    return new Query(
        totals.formatted(sql, value),
        totals.formatted(ranking.formatted("COALESCE(%s, FALSE)".formatted(condition)), value));
  }
}
