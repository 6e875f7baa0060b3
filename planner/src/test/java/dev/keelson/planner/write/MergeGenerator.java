package dev.keelson.planner.write;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A random MERGE into the table of {@link CorrectionModelTest}, and plain queries that have its
 * effect.
 */
final class MergeGenerator {
  private static final List<String> COLUMNS = List.of("id", "amount", "email", "day", "region");
  private static final List<String> JOIN_CONDITIONS =
      List.of(
          "t.id = s.id",
          "t.id = s.id",
          "t.id = s.id AND t.day = s.day",
          "t.id = s.id AND t.day = DATE '2027-01-02'",
          "t.id = s.id AND s.amount > 2",
          "t.id BETWEEN s.id AND s.id",
          "t.id = s.id AND t.amount IN (SELECT k FROM listed)",
          "t.id = s.id OR (t.id < 3 AND s.amount = 1)");

  /** In these two lists, each {@code @} becomes a visible alias. */
  private static final List<String> CONDITIONS =
      List.of(
          "@.amount > 3",
          "@.amount < @.id % 7",
          "@.day IS NULL",
          "@.region <> 'north'",
          "@.amount NOT IN (SELECT k FROM listed WHERE k > 1)",
          "EXISTS (SELECT 1 FROM listed WHERE address = @.email OR k = @.amount)",
          "@.amount > (SELECT AVG(amount) FROM t)");

  private static final List<String> AMOUNTS =
      List.of(
          "NULL",
          "@.amount + @.amount",
          "CASE WHEN @.day IS NULL THEN 1 ELSE 2 END",
          "(SELECT MAX(k) FROM listed WHERE k < @.amount)");

  private final SplittableRandom random;
  private final String source;
  private final String joinCondition;
  private final List<String> clauses = new ArrayList<>();
  private final List<String> removedIdQueries = new ArrayList<>(List.of("SELECT -1"));
  private final List<String> newRowQueries = new ArrayList<>();

  /** {@code source} has the alias {@code s}. */
  MergeGenerator(SplittableRandom random, String source) {
    this.random = random;
    this.source = source;
    joinCondition = chooseElement(JOIN_CONDITIONS);
    while (clauses.isEmpty()) {
      addClauses("NOT MATCHED", List.of("s"), "%s WHERE NOT EXISTS (SELECT 1 FROM t WHERE %s)");
      addClauses("MATCHED", List.of("t", "s"), "t, %s WHERE (%s)");
      addClauses(
          "NOT MATCHED BY SOURCE", List.of("t"), "t WHERE NOT EXISTS (SELECT 1 FROM %s WHERE %s)");
    }
  }

  private void addClauses(String match, List<String> aliases, String rowsTemplate) {
    String remainingRows = " FROM " + rowsTemplate.formatted(source, joinCondition);
    for (int count = random.nextInt(4); count > 0; count--) {
      boolean hasCondition = count > 1 || random.nextBoolean();
      String condition = hasCondition ? fillAliases(chooseElement(CONDITIONS), aliases) : "TRUE";
      String action = addAction(aliases, "%s AND (%s)".formatted(remainingRows, condition));
      clauses.add(
          "WHEN %s %s THEN %s".formatted(match, hasCondition ? "AND " + condition : "", action));
      remainingRows += " AND (%s) IS NOT TRUE".formatted(condition);
    }
  }

  private String addAction(List<String> aliases, String rows) {
    String amount = fillAliases(chooseElement(AMOUNTS), aliases);
    if (!aliases.contains("t")) {
      // The model identifies a row by its id, which a stored row without a match may also have.
      String id = "id + " + random.nextLong(1, 1 << 30) * 1000;
      newRowQueries.add("SELECT %s, %s, NULL, day, region %s".formatted(id, amount, rows));
      return "INSERT (region, day, amount, id) VALUES (region, s.day, %s, %s)"
          .formatted(amount, id);
    }
    removedIdQueries.add("SELECT t.id" + rows);
    int choice = random.nextInt(3);
    if (choice == 0) {
      return "DELETE";
    }
    if (choice == 1 && aliases.contains("s") && !joinCondition.contains(" OR ")) {
      newRowQueries.add("SELECT s." + String.join(", s.", COLUMNS) + rows);
      return "UPDATE SET *";
    }
    String region = fillAliases("@.email", aliases);
    newRowQueries.add("SELECT t.id, %s, t.email, t.day, %s %s".formatted(amount, region, rows));
    return "UPDATE SET region = %s, amount = %s".formatted(region, amount);
  }

  String getStatement() {
    return "MERGE INTO t USING %s ON %s %s"
        .formatted(source, joinCondition, String.join(" ", clauses));
  }

  String getAmbiguousRowQuery() {
    return "SELECT t.id FROM t, %s WHERE %s GROUP BY t.id HAVING COUNT(*) > 1"
        .formatted(source, joinCondition);
  }

  String getAffectedRowCondition() {
    return "id IN (%s)".formatted(String.join(" UNION ALL ", removedIdQueries));
  }

  String getModelScript() {
    return "CREATE OR REPLACE TABLE merged AS SELECT * FROM t WHERE NOT %s %s; DELETE FROM t; INSERT INTO t FROM merged"
        .formatted(
            getAffectedRowCondition(),
            newRowQueries.stream().map(" UNION ALL "::concat).collect(Collectors.joining()));
  }

  private String fillAliases(String template, List<String> aliases) {
    return Pattern.compile("@").matcher(template).replaceAll(_ -> chooseElement(aliases));
  }

  private String chooseElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
