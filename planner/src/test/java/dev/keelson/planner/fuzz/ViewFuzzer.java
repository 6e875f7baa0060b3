package dev.keelson.planner.fuzz;

import static dev.keelson.planner.fuzz.ExpressionFuzzer.formatList;

import dev.keelson.planner.fuzz.FuzzColumn.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** Generates a view of one operator over earlier views, which are named v0, v1 and so on. */
final class ViewFuzzer {
  private final Random random;
  private final ExpressionFuzzer expressions;
  private final List<FuzzView> views;
  private final boolean prefersTimeKeys;
  private final FuzzView input;
  private final String inputName;
  private final List<FuzzColumn> columns;

  /** {@code prefersTimeKeys} favors operators whose rows become final in a stream job. */
  ViewFuzzer(Random random, List<FuzzView> views, boolean prefersTimeKeys) {
    this.random = random;
    this.expressions = new ExpressionFuzzer(random);
    this.views = views;
    this.prefersTimeKeys = prefersTimeKeys;
    int inputIndex = expressions.drawPercent(70) ? views.size() - 1 : random.nextInt(views.size());
    input = views.get(inputIndex);
    inputName = "v" + inputIndex;
    columns = input.listColumns("x");
  }

  FuzzView generateView() {
    return switch (random.nextInt(14)) {
      case 0 -> generateProjection();
      case 1, 2, 3 -> generateAggregation(chooseKeys(), inputName + " x", columns);
      case 4, 5 -> generateTimeWindows();
      case 6, 7, 8 -> generateJoin();
      case 9, 10 -> generateTopRows();
      case 11, 12 -> generateWindowCalls();
      default -> generateSetOperation();
    };
  }

  private List<FuzzColumn> chooseKeys() {
    Optional<FuzzColumn> time =
        expressions
            .findColumn(columns, Kind.TIMESTAMP)
            .filter(_ -> prefersTimeKeys && expressions.drawPercent(80));
    return Stream.concat(expressions.chooseKeys(columns).stream(), time.stream())
        .distinct()
        .toList();
  }

  private String generateFilter(String keyword, List<FuzzColumn> operands) {
    return expressions.drawPercent(25) ? keyword + expressions.generateCondition(operands) : "";
  }

  private FuzzView generateProjection() {
    List<FuzzColumn> outputs = expressions.chooseSubset(columns, input.uniqueKeyCount());
    outputs.add(input.uniqueKeyCount(), expressions.generateScalar(columns));
    return FuzzView.createSelect(
            outputs, inputName + " x WHERE " + expressions.generateCondition(columns))
        .withUniqueKey(input.uniqueKeyCount());
  }

  private FuzzView generateAggregation(
      List<FuzzColumn> keys, String source, List<FuzzColumn> operands) {
    List<FuzzColumn> outputs = new ArrayList<>(keys);
    boolean allowsDistinct = expressions.drawPercent(30);
    for (int count = random.nextInt(keys.isEmpty() ? 1 : 0, 5); count > 0; count--) {
      outputs.add(expressions.generateAggregate(operands, allowsDistinct));
    }
    String clauses = source + generateFilter(" WHERE ", operands);
    if (keys.isEmpty()) {
      return FuzzView.createSelect(outputs, clauses);
    }
    if (expressions.drawPercent(8)) {
      return FuzzView.createSelect(
          outputs,
          "%s GROUP BY %s (%s)"
              .formatted(clauses, expressions.chooseText("ROLLUP", "CUBE"), formatList(keys)));
    }
    return FuzzView.createSelect(
            outputs,
            clauses + " GROUP BY " + formatList(keys) + generateFilter(" HAVING ", outputs))
        .withUniqueKey(keys.size());
  }

  private FuzzView generateTimeWindows() {
    FuzzColumn time = expressions.findColumn(columns, Kind.TIMESTAMP).orElse(null);
    if (time == null) {
      return generateView();
    }
    List<FuzzColumn> keys = new ArrayList<>(expressions.chooseKeys(columns));
    TimeWindowSource source =
        !keys.isEmpty() && expressions.drawPercent(20)
            ? TimeWindowSource.createSessions(
                inputName, removeAlias(time), removeAlias(keys.getFirst()), 1 + random.nextInt(9))
            : TimeWindowSource.generateFixedWindows(random, inputName, removeAlias(time));
    FuzzColumn start = new FuzzColumn("x.window_start", Kind.TIMESTAMP);
    FuzzColumn end = new FuzzColumn("x.window_end", Kind.TIMESTAMP);
    for (FuzzColumn bound :
        expressions.chooseElement(List.of(List.of(start), List.of(end), List.of(start, end)))) {
      keys.add(random.nextInt(keys.size() + 1), bound);
    }
    List<FuzzColumn> operands =
        expressions.drawPercent(20) ? concatenate(columns, List.of(start, end)) : columns;
    return generateAggregation(keys, source.sql() + " x", operands)
        .replaceInReference(source.sql(), source.referenceSql());
  }

  private FuzzView generateJoin() {
    int otherIndex = random.nextInt(views.size());
    List<FuzzColumn> otherColumns = views.get(otherIndex).listColumns("y");
    List<FuzzColumn> keys = new ArrayList<>();
    List<FuzzColumn> otherKeys = new ArrayList<>();
    List<String> conjuncts = new ArrayList<>();
    for (FuzzColumn key : chooseKeys()) {
      FuzzColumn otherKey = findJoinKey(key, otherColumns).orElse(null);
      if (otherKey == null) {
        continue;
      }
      if (key.kind() == Kind.TIMESTAMP && !keys.isEmpty() && expressions.drawPercent(60)) {
        conjuncts.add(
            "%s BETWEEN %2$s - INTERVAL '%3$d' SECOND AND %2$s + INTERVAL '%4$d' SECOND"
                .formatted(otherKey.sql(), key.sql(), random.nextInt(20), random.nextInt(20)));
        continue;
      }
      // PostgreSQL needs one equality in a FULL JOIN.
      boolean matchesNulls = !keys.isEmpty() && expressions.drawPercent(30);
      conjuncts.add(
          "(%s %s %s)"
              .formatted(key.sql(), matchesNulls ? "IS NOT DISTINCT FROM" : "=", otherKey.sql()));
      keys.add(key);
      otherKeys.add(otherKey);
    }
    if (keys.isEmpty()) {
      return generateView();
    }
    String condition = String.join(" AND ", conjuncts);
    String referenceCondition = condition;
    if (expressions.drawPercent(35)) {
      String residual =
          random.nextBoolean()
              ? expressions.generateComparison(columns, otherColumns)
              : expressions.generateCondition(concatenate(columns, otherColumns));
      condition += " AND " + residual;
      // In a correlated subquery, DuckDB can evaluate <> as IS DISTINCT FROM.
      referenceCondition += " AND COALESCE(%s, FALSE)".formatted(residual);
    }
    return generateJoinOutput("v" + otherIndex, otherColumns, condition)
        .replaceInReference(condition, referenceCondition)
        .withPairCountQuery(
            """
            SELECT COALESCE(SUM(x.n * y.n), 0)
            FROM (SELECT HASH(%s) AS h, COUNT(*) AS n FROM %s x GROUP BY 1) x
            JOIN (SELECT HASH(%s) AS h, COUNT(%s) AS n FROM v%d y GROUP BY 1) y USING (h)
            """
                .formatted(
                    formatList(keys),
                    inputName,
                    formatList(otherKeys),
                    otherKeys.getFirst().sql(),
                    otherIndex));
  }

  /** Prefers the column at the index of {@code key}, which often has the same values. */
  private Optional<FuzzColumn> findJoinKey(FuzzColumn key, List<FuzzColumn> otherColumns) {
    FuzzColumn counterpart = new FuzzColumn("y." + removeAlias(key), key.kind());
    return otherColumns.contains(counterpart) && expressions.drawPercent(70)
        ? Optional.of(counterpart)
        : expressions.findColumn(otherColumns, key.kind());
  }

  private FuzzView generateJoinOutput(
      String otherName, List<FuzzColumn> otherColumns, String condition) {
    if (expressions.drawPercent(25)) {
      return FuzzView.createSelect(
              expressions.chooseSubset(columns, input.uniqueKeyCount()),
              "%s x WHERE %s (SELECT 1 FROM %s y WHERE %s)%s"
                  .formatted(
                      inputName,
                      expressions.chooseText("EXISTS", "NOT EXISTS"),
                      otherName,
                      condition,
                      generateFilter(" OR ", columns)))
          .withUniqueKey(input.uniqueKeyCount());
    }
    List<FuzzColumn> allColumns = concatenate(columns, otherColumns);
    return FuzzView.createSelect(
        expressions.chooseSubset(
            random.nextBoolean() ? allColumns : concatenate(otherColumns, columns), 1),
        "%s x %s JOIN %s y ON %s%s"
            .formatted(
                inputName,
                expressions.chooseText("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"),
                otherName,
                condition,
                generateFilter(" WHERE ", allColumns)));
  }

  private FuzzView generateTopRows() {
    int limit = expressions.chooseElement(List.of(1, 1, 2, 5, 40, 1500));
    List<FuzzColumn> keys = chooseKeys();
    String order = expressions.generateTotalOrder(columns);
    if (keys.isEmpty() && random.nextBoolean()) {
      return FuzzView.createSelect(
          columns,
          "%s x ORDER BY %s LIMIT %d OFFSET %d"
              .formatted(inputName, order, limit, random.nextInt(3)));
    }
    String function = expressions.chooseText("ROW_NUMBER", "ROW_NUMBER", "RANK", "DENSE_RANK");
    boolean isUnique = function.equals("ROW_NUMBER");
    List<FuzzColumn> uniqueKey = concatenate(keys, List.of(FuzzColumn.ofInteger("x.r")));
    return FuzzView.createSelect(
            expressions.chooseSubset(concatenate(uniqueKey, columns), uniqueKey.size()),
            "(SELECT x.*, %s() OVER (%s ORDER BY %s) AS r FROM %s x) x WHERE r <= %d"
                .formatted(
                    function,
                    formatPartition(keys),
                    isUnique
                        ? order
                        : expressions.generateSortKey(expressions.chooseElement(columns)),
                    inputName,
                    limit))
        .withUniqueKey(isUnique ? uniqueKey.size() : 0);
  }

  private FuzzView generateWindowCalls() {
    List<FuzzColumn> keys = random.nextBoolean() ? chooseKeys() : expressions.chooseKeys(columns);
    List<FuzzColumn> outputs = expressions.chooseSubset(concatenate(keys, columns), keys.size());
    // Two calls that number equal rows could number them differently.
    for (int index = random.nextInt(3); index >= 0; index--) {
      outputs.add(expressions.generateWindowCall(columns, formatPartition(keys), index == 0));
    }
    return FuzzView.createSelect(outputs, inputName + " x");
  }

  private FuzzView generateSetOperation() {
    int otherIndex = random.nextInt(views.size());
    List<FuzzColumn> otherColumns = views.get(otherIndex).listColumns("y");
    List<FuzzColumn> outputs = new ArrayList<>();
    List<FuzzColumn> otherOutputs = new ArrayList<>();
    for (FuzzColumn column : expressions.chooseSubset(columns, 1)) {
      findJoinKey(column, otherColumns)
          .ifPresent(
              other -> {
                outputs.add(column);
                otherOutputs.add(other);
              });
    }
    if (outputs.isEmpty()) {
      return generateView();
    }
    return FuzzView.createSelect(
        outputs,
        "%s x %s%s SELECT %s FROM v%d y"
            .formatted(
                inputName,
                expressions.chooseText("UNION", "UNION", "INTERSECT", "EXCEPT"),
                expressions.chooseText("", " ALL"),
                formatList(otherOutputs),
                otherIndex));
  }

  private static String formatPartition(List<FuzzColumn> keys) {
    return keys.isEmpty() ? "" : "PARTITION BY " + formatList(keys);
  }

  private static String removeAlias(FuzzColumn column) {
    return column.sql().substring("x.".length());
  }

  private static List<FuzzColumn> concatenate(List<FuzzColumn> first, List<FuzzColumn> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
