package dev.keelson.planner.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Generates queries over the tables of {@code tables.sql} whose rows SQL determines completely.
 * Every relation has the integer columns a, b and c and the string column s, so any relation can be
 * the input of any operator.
 */
final class RandomQueryGenerator {
  private static final List<String> BASE_QUERIES =
      List.of(
          "SELECT customer_id AS a, quantity AS b, id % 9 AS c, status AS s FROM orders WHERE id < 45",
          "SELECT quantity AS a, id % 4 AS b, customer_id AS c, status AS s FROM orders WHERE id > 170",
          "SELECT id AS a, region_id AS b, id % 2 AS c, name AS s FROM customers",
          "SELECT id AS a, id + 1 AS b, 1 AS c, name AS s FROM regions",
          "SELECT small % 5 AS a, large % 3 AS b, id AS c, '📦' AS s FROM extremes",
          "SELECT id AS a, id AS b, id AS c, name AS s FROM no_rows");

  private final Random random;
  private final List<String> definitions = new ArrayList<>();

  RandomQueryGenerator(long seed) {
    random = new Random(seed);
  }

  /** Later views read earlier ones, often the same one several times. */
  String generateQuery() {
    addView(choose(BASE_QUERIES));
    addView(choose(BASE_QUERIES));
    for (int viewCount = 1 + random.nextInt(5); viewCount > 0; viewCount--) {
      addView(generateView());
    }
    String ending = choose(List.of("", "", " ORDER BY 1 DESC, 2"));
    return "WITH %s%nSELECT %s, %s FROM v%d x%s"
        .formatted(
            String.join(",\n", definitions),
            generateInteger("x"),
            choose(List.of("s", "a", "b", "c")),
            definitions.size() - 1,
            ending);
  }

  private void addView(String query) {
    definitions.add("v%d AS (%s)".formatted(definitions.size(), query));
  }

  private String chooseView() {
    return "v"
        + (random.nextBoolean() ? definitions.size() - 1 : random.nextInt(definitions.size()));
  }

  private String generateView() {
    List<Supplier<String>> generators =
        List.of(
            this::generateFilter,
            this::generateJoin,
            this::generateJoin,
            this::generateAggregate,
            this::generateWindow,
            this::generateSubquery,
            () ->
                "SELECT * FROM %s %s SELECT * FROM %s"
                    .formatted(
                        chooseView(),
                        choose(
                            List.of(
                                "UNION",
                                "UNION ALL",
                                "UNION ALL",
                                "INTERSECT",
                                "INTERSECT ALL",
                                "EXCEPT",
                                "EXCEPT ALL")),
                        chooseView()),
            () ->
                "SELECT * FROM %s ORDER BY b DESC, a, c, s LIMIT 12 OFFSET %d"
                    .formatted(chooseView(), random.nextInt(3)));
    return choose(generators).get();
  }

  private String generateFilter() {
    return "SELECT %s AS a, %s AS b, c, s FROM %s x WHERE %s"
        .formatted(
            generateInteger("x"), chooseColumn("x"), chooseView(), generateCondition("x", "x"));
  }

  private String generateJoin() {
    String condition =
        choose(List.of("%s = %s", "%s = %s", "%s = %s + 1", "%s IS NOT DISTINCT FROM %s"))
            .formatted(chooseColumn("x"), chooseColumn("y"));
    // The second input is a base view or grouped, which bounds the row count.
    String right =
        random.nextBoolean()
            ? "v" + random.nextInt(2)
            : "(SELECT a, MIN(b) AS b, COUNT(*) AS c, MAX(s) AS s FROM %s GROUP BY a)"
                .formatted(chooseView());
    return "SELECT %s AS a, %s AS b, %s AS c, %s.s FROM %s x %s JOIN %s y ON %s%s%s"
        .formatted(
            chooseColumn("x"),
            chooseColumn("y"),
            generateInteger(choose(List.of("x", "y"))),
            choose(List.of("x", "y")),
            chooseView(),
            choose(List.of("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL")),
            right,
            condition,
            random.nextBoolean() ? "" : " AND " + generateCondition("x", "y"),
            random.nextInt(3) > 0 ? "" : " WHERE " + generateCondition("x", "y"));
  }

  private String generateAggregate() {
    String call =
        choose(
            List.of(
                "SUM(c)",
                "COUNT(*)",
                "COUNT(DISTINCT c)",
                "COUNT(DISTINCT c) + COUNT(DISTINCT s)",
                "SUM(DISTINCT c) FILTER (WHERE b > 0) + COUNT(*)",
                "MAX_BY(c, c * 100 + LENGTH(s))",
                "CAST(2 * MEDIAN(c) AS BIGINT)",
                "CAST(SUM(c * 0.25e0) * 4 AS BIGINT)",
                "CAST(SUM(CAST(c AS DECIMAL(30, 20))) AS BIGINT)",
                "MAX(c)",
                "COUNT(s) FILTER (WHERE c > 1)"));
    return choose(
            List.of(
                "SELECT a, b, %s AS c, MIN(s) AS s FROM %s GROUP BY a, b",
                "SELECT a, b, %s AS c, s FROM %s GROUP BY s, b, a",
                "SELECT a, COUNT(b) AS b, %s AS c, MAX(s) AS s FROM %s GROUP BY a",
                "SELECT a, b, %s AS c, MIN(s) AS s FROM %s GROUP BY ROLLUP (b, a)",
                "SELECT a, GROUPING(a, s) AS b, %s AS c, s FROM %s GROUP BY CUBE (a, s)",
                "SELECT MIN(a) AS a, COUNT(b) AS b, %s AS c, MAX(s) AS s FROM %s"))
        .formatted(call, chooseView());
  }

  private String generateWindow() {
    String partition = choose(List.of("PARTITION BY a", "PARTITION BY b, a", "PARTITION BY s", ""));
    String call =
        choose(
                List.of(
                    "ROW_NUMBER() OVER (%s ORDER BY c, b, a, s)",
                    "RANK() OVER (%s ORDER BY c DESC)",
                    "DENSE_RANK() OVER (%s ORDER BY b)",
                    "SUM(c) OVER (%s ORDER BY b)",
                    "MIN(c) OVER (%s)",
                    "SUM(c) OVER (%1$s) + ROW_NUMBER() OVER (%1$s ORDER BY c, b, a, s)",
                    "COUNT(s) OVER (%s)",
                    "NTILE(3) OVER (%s ORDER BY c, b, a, s)",
                    "MAX(c) OVER (%s ORDER BY a, b, c, s ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING)",
                    "COUNT(c) OVER (%s ORDER BY b RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING)",
                    "LAG(c) OVER (%s ORDER BY a, b, s, c)"))
            .formatted(partition);
    return "SELECT * FROM (SELECT a, b, %s AS c, s FROM %s) x%s"
        .formatted(
            call,
            chooseView(),
            choose(List.of("", " WHERE c = 1", " WHERE c <= 3", " WHERE a > 1")));
  }

  private String generateSubquery() {
    String source =
        "%s y WHERE %s"
            .formatted(
                chooseView(),
                random.nextBoolean()
                    ? chooseColumn("y") + " = " + chooseColumn("x")
                    : generateCondition(choose(List.of("x", "y")), "y"));
    String test =
        choose(
                List.of(
                    "EXISTS (SELECT 1 FROM %s)",
                    "NOT EXISTS (SELECT 1 FROM %s)",
                    "x.a IN (SELECT y.b FROM %s)",
                    "x.b NOT IN (SELECT y.c FROM %s)",
                    "x.c >= (SELECT COUNT(*) FROM %s)",
                    "x.b = (SELECT MAX(y.b) FROM %s)",
                    "x.c < ANY (SELECT y.a FROM %s)",
                    "x.a > ALL (SELECT y.b FROM %s)"))
            .formatted(source);
    return choose(
            List.of(
                "SELECT * FROM %s x WHERE %s",
                "SELECT a, b, CASE WHEN %2$s THEN 1 WHEN NOT (%2$s) THEN 0 END AS c, s FROM %1$s x"))
        .formatted(chooseView(), test);
  }

  private String generateCondition(String left, String right) {
    String operator = choose(List.of("=", "<>", "<", ">="));
    return switch (random.nextInt(9)) {
      case 0, 1 ->
          "(%s %s %s)"
              .formatted(
                  generateCondition(left, right),
                  choose(List.of("AND", "OR")),
                  generateCondition(right, left));
      case 2 -> "NOT (%s)".formatted(generateCondition(right, left));
      case 3 -> chooseColumn(right) + choose(List.of(" IS NULL", " IS NOT NULL", " IN (0, 1, 4)"));
      case 4 ->
          "%s.s %s %s".formatted(left, operator, choose(List.of("'paid'", "'ﬁ'", right + ".s")));
      case 5, 6 -> "%s %s %d".formatted(generateInteger(left), operator, random.nextInt(4));
      default -> "%s %s %s".formatted(generateInteger(left), operator, generateInteger(right));
    };
  }

  private String generateInteger(String alias) {
    String column = chooseColumn(alias);
    return switch (random.nextInt(9)) {
      case 0 -> "COALESCE(%s, 2)".formatted(column);
      case 1 -> "(%s - %s)".formatted(column, chooseColumn(alias));
      case 2 -> "CASE WHEN %s > 1 THEN %s END".formatted(column, chooseColumn(alias));
      case 3 -> "(6 / NULLIF(%s, 0))".formatted(column);
      case 4 -> "LENGTH(SUBSTRING(%s.s, 1, 3) || %s)".formatted(alias, column);
      default -> column;
    };
  }

  private String chooseColumn(String alias) {
    return alias + "." + choose(List.of("a", "a", "b", "c"));
  }

  private <T> T choose(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
