package dev.keelson.planner.fuzz;

import dev.keelson.planner.fuzz.FuzzColumn.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** Generates expressions and clauses that cannot fail, and whose values SQL determines exactly. */
record ExpressionFuzzer(Random random) {
  static String formatList(List<FuzzColumn> columns) {
    return String.join(", ", columns.stream().map(FuzzColumn::sql).toList());
  }

  <T> T chooseElement(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  String chooseText(String... choices) {
    return chooseElement(List.of(choices));
  }

  boolean drawPercent(int percent) {
    return random.nextInt(100) < percent;
  }

  Optional<FuzzColumn> findColumn(List<FuzzColumn> columns, Kind kind) {
    List<FuzzColumn> matches = columns.stream().filter(column -> column.kind() == kind).toList();
    return matches.isEmpty() ? Optional.empty() : Optional.of(chooseKey(matches));
  }

  /** Prefers the first columns, so that consecutive operators often share their keys. */
  FuzzColumn chooseKey(List<FuzzColumn> columns) {
    return drawPercent(35) ? columns.getFirst() : chooseElement(columns);
  }

  List<FuzzColumn> chooseKeys(List<FuzzColumn> columns) {
    int keyCount = chooseElement(List.of(0, 1, 1, 1, 1, 2, 2, 2, 3));
    return Stream.generate(() -> chooseKey(columns)).limit(keyCount).distinct().toList();
  }

  /** Returns the first {@code keptCount} of {@code columns}, and most of the others. */
  List<FuzzColumn> chooseSubset(List<FuzzColumn> columns, int keptCount) {
    List<FuzzColumn> subset = new ArrayList<>(columns.subList(0, keptCount));
    for (FuzzColumn column : columns.subList(keptCount, columns.size())) {
      if (drawPercent(column.kind() == Kind.TIMESTAMP ? 85 : 500 / (columns.size() + 2))) {
        subset.add(column);
      }
    }
    if (subset.isEmpty()) {
      subset.add(chooseElement(columns));
    }
    return subset;
  }

  FuzzColumn generateScalar(List<FuzzColumn> columns) {
    FuzzColumn column = chooseElement(columns);
    String other = findColumn(columns, column.kind()).orElseThrow().sql();
    if (drawPercent(25)) {
      return column.applyTemplate(
          chooseText(
              "COALESCE(#, %s)".formatted(other),
              "CASE WHEN %s THEN # END".formatted(generateCondition(columns)),
              "CASE WHEN %s THEN # ELSE %s END".formatted(generateCondition(columns), other)));
    }
    return column.applyTemplate(
        switch (column.kind()) {
          case INTEGER ->
              chooseText("MOD(#, 7)", "(# / 3)", "COALESCE(#, 0)", "ABS(#)", "(# - " + other + ")");
          case TEXT -> chooseText("SUBSTRING(#, 1, 2)", "(# || 'z')", "COALESCE(#, '')");
          case DECIMAL -> chooseText("ABS(#)", "(-#)", "CAST(# AS DECIMAL(36, 2))");
          case DOUBLE -> chooseText("ABS(#)", "(# + " + other + ")");
          case TIMESTAMP ->
              chooseText(
                  "DATE_TRUNC('minute', #)",
                  "(# + INTERVAL '7' SECOND)",
                  "(# - INTERVAL '20' SECOND)");
        });
  }

  String generateCondition(List<FuzzColumn> columns) {
    FuzzColumn column = chooseElement(columns);
    return switch (random.nextInt(8)) {
      case 0 ->
          "(%s %s %s)"
              .formatted(
                  generateCondition(columns), chooseText("AND", "OR"), generateCondition(columns));
      case 1 -> "(%s IS NULL OR %s)".formatted(column.sql(), generateCondition(columns));
      case 2 -> generateComparison(List.of(column), columns);
      default ->
          column
              .applyTemplate(
                  switch (column.kind()) {
                    case INTEGER ->
                        chooseText("MOD(#, 3) <> 0", "MOD(#, 2) = 0", "# > 1", "# NOT IN (0, 2)");
                    case TEXT -> chooseText("# > '3'", "# LIKE '%1%'", "LENGTH(#) < 9");
                    case DECIMAL, DOUBLE -> chooseText("# > 0", "# <= 20");
                    case TIMESTAMP -> chooseText("# IS NOT NULL", "EXTRACT(MINUTE FROM #) <> 1");
                  })
              .sql();
    };
  }

  String generateComparison(List<FuzzColumn> leftColumns, List<FuzzColumn> rightColumns) {
    FuzzColumn left = chooseElement(leftColumns);
    return findColumn(rightColumns, left.kind())
        .map(right -> left.sql() + chooseText(" <= ", " >= ", " < ", " <> ") + right.sql())
        .orElse(left.sql() + " IS NOT NULL");
  }

  FuzzColumn generateAggregate(List<FuzzColumn> columns, boolean allowsDistinct) {
    String filter =
        drawPercent(30) ? " FILTER (WHERE %s)".formatted(generateCondition(columns)) : "";
    if (allowsDistinct && drawPercent(60)) {
      // Few candidates make several calls share their argument.
      FuzzColumn argument = chooseKey(columns.reversed());
      return generateCall(argument.applyTemplate("DISTINCT #"), filter);
    }
    return generateCall(drawPercent(20) ? generateScalar(columns) : chooseElement(columns), filter);
  }

  /** {@code suffix} is the FILTER or OVER clause. */
  FuzzColumn generateCall(FuzzColumn argument, String suffix) {
    String operands = "(%s)%s".formatted(argument.sql(), suffix);
    if (drawPercent(30)) {
      return FuzzColumn.ofInteger("COUNT" + (drawPercent(40) ? "(*)" + suffix : operands));
    }
    String extremum = chooseText("MIN#", "MAX#");
    String template =
        switch (drawPercent(30) ? Kind.TEXT : argument.kind()) {
          case INTEGER -> chooseText("CAST(SUM# AS BIGINT)", "CAST(SIGN(AVG# - 2) AS BIGINT)");
          case DECIMAL, DOUBLE -> "SUM#";
          case TEXT, TIMESTAMP -> extremum;
        };
    return new FuzzColumn(operands, argument.kind()).applyTemplate(template);
  }

  FuzzColumn generateWindowCall(List<FuzzColumn> columns, String partition, boolean allowsRows) {
    FuzzColumn argument = chooseElement(columns);
    if (allowsRows && drawPercent(50)) {
      String window = " OVER (%s ORDER BY %s".formatted(partition, generateTotalOrder(columns));
      return switch (random.nextInt(4)) {
        case 0 -> FuzzColumn.ofInteger(chooseText("ROW_NUMBER()", "NTILE(3)") + window + ")");
        case 1 ->
            argument.applyTemplate(
                chooseText("LAG(#)", "LEAD(#, 2)", "FIRST_VALUE(#)") + window + ")");
        default ->
            generateCall(
                argument,
                "%s ROWS BETWEEN %s PRECEDING AND %s)"
                    .formatted(
                        window,
                        chooseText("2", "30", "UNBOUNDED"),
                        chooseText("CURRENT ROW", "1 PRECEDING", "3 FOLLOWING")));
      };
    }
    FuzzColumn order = chooseOrderColumn(columns);
    String window = " OVER (%s ORDER BY %s".formatted(partition, order.sql());
    String frame =
        switch (order.kind()) {
          case TIMESTAMP -> " RANGE BETWEEN INTERVAL '9' SECOND PRECEDING AND CURRENT ROW";
          case INTEGER -> " RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING";
          default -> " DESC";
        };
    return switch (random.nextInt(4)) {
      case 0 -> FuzzColumn.ofInteger(chooseText("RANK()", "DENSE_RANK()") + window + ")");
      case 1 -> generateCall(argument, " OVER (%s)".formatted(partition));
      case 2 -> generateCall(argument, window + ")");
      default -> generateCall(argument, window + frame + ")");
    };
  }

  /** Returns an order in which only equal rows tie. */
  String generateTotalOrder(List<FuzzColumn> columns) {
    List<FuzzColumn> order = new ArrayList<>(columns);
    Collections.shuffle(order, random);
    order.addFirst(chooseOrderColumn(columns));
    return String.join(", ", order.stream().distinct().map(this::generateSortKey).toList());
  }

  String generateSortKey(FuzzColumn column) {
    return column.sql() + chooseText("", "", "", " DESC", " DESC NULLS LAST", " NULLS FIRST");
  }

  private FuzzColumn chooseOrderColumn(List<FuzzColumn> columns) {
    return findColumn(columns, Kind.TIMESTAMP)
        .filter(_ -> drawPercent(40))
        .orElseGet(() -> chooseElement(columns));
  }
}
