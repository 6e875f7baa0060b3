package dev.keelson.planner.binder;

import dev.keelson.planner.logical.Nodes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Generates queries over the views of {@link QueryStructureTest} that are valid in both engines and
 * have one possible result. Every output is an integer, so that any two queries can be combined.
 */
final class StructureGenerator {
  private static final int MAX_DEPTH = 3;

  private record Table(String name, List<String> columns) {}

  /** A FROM item. {@code starColumns} are the names that {@code *} expands to, with repeats. */
  private record Source(String sql, List<String> qualifiedColumns, List<String> starColumns) {
    List<String> listUnambiguousNames() {
      return starColumns.stream()
          .filter(name -> Collections.frequency(starColumns, name) == 1)
          .toList();
    }

    /** Returns this item's references, and those of {@code outerColumns} that it does not hide. */
    List<String> listReferences(List<String> outerColumns) {
      List<String> visibleOuterColumns =
          outerColumns.stream().filter(name -> !starColumns.contains(name)).toList();
      return Nodes.concatenate(
          Nodes.concatenate(qualifiedColumns, listUnambiguousNames()), visibleOuterColumns);
    }
  }

  private final Random random;
  private final List<Table> tables =
      new ArrayList<>(
          List.of(
              new Table("t1", List.of("k", "a")),
              new Table("t2", List.of("k", "b")),
              new Table("t3", List.of("k", "c"))));
  private int aliasCount;

  StructureGenerator(long seed) {
    // Consecutive seeds give Random similar first values.
    this.random = new Random(new Random(seed).nextLong());
  }

  String generateStatement() {
    return generateQuery(List.of("k", "x", "y"), List.of(), 1 + random.nextInt(MAX_DEPTH));
  }

  private String chooseText(String... choices) {
    return chooseElement(List.of(choices));
  }

  private <T> T chooseElement(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String generateOptional(int percent, Supplier<String> clause) {
    return random.nextInt(100) < percent ? clause.get() : "";
  }

  private String generateQuery(List<String> names, List<String> outerColumns, int depth) {
    return switch (depth <= 0 ? -1 : random.nextInt(9)) {
      case 0 -> generateSetOperation(names, outerColumns, depth - 1);
      case 1 -> {
        Table table = new Table("w" + aliasCount++, List.of("k", "x"));
        String definition = generateQuery(table.columns(), outerColumns, depth - 1);
        tables.add(table);
        String body = generateSelect(names, outerColumns, depth - 1);
        tables.remove(table);
        yield "WITH %s AS (%s) %s".formatted(table.name(), definition, body);
      }
      case 2 -> generateSelect(names, outerColumns, depth) + generateLimit(names);
      default -> generateSelect(names, outerColumns, depth);
    };
  }

  private String generateSetOperation(List<String> names, List<String> outerColumns, int depth) {
    Supplier<String> operator =
        () -> chooseText(" UNION ", " INTERSECT ", " EXCEPT ") + chooseText("", "ALL ");
    return generateSelect(names, outerColumns, depth)
        + operator.get()
        + "("
        + generateQuery(names, outerColumns, depth)
        + ")"
        + generateOptional(40, () -> operator.get() + generateSelect(names, outerColumns, 0))
        + generateOptional(20, () -> generateLimit(names));
  }

  /** Orders by every output, so that the rows within the limit are determined. */
  private String generateLimit(List<String> names) {
    List<String> keys = new ArrayList<>();
    names.forEach(
        name -> keys.add(chooseText(name, String.valueOf(keys.size() + 1)) + generateDirection()));
    Collections.shuffle(keys, random);
    return " ORDER BY "
        + String.join(", ", keys)
        + chooseText(" LIMIT 2", " OFFSET 1", " LIMIT 3 OFFSET 2", " FETCH FIRST ROW ONLY", "");
  }

  private String generateDirection() {
    return chooseText("", " DESC") + chooseText("", "", " NULLS FIRST", " NULLS LAST");
  }

  private String generateSelect(List<String> names, List<String> outerColumns, int depth) {
    Source source = generateSource(outerColumns, List.of(), depth);
    if (random.nextInt(8) == 0) {
      source =
          combineSources(
              source,
              ", ",
              generateSource(outerColumns, List.of(source), depth - 1),
              "",
              List.of());
    }
    List<String> ownColumns = source.listReferences(List.of());
    List<String> columns = source.listReferences(outerColumns);
    String clauses = generateOptional(45, () -> " WHERE " + generateCondition(columns, depth));
    List<String> operands = new ArrayList<>(columns);
    int operandDepth = depth;
    if (random.nextInt(3) == 0) {
      operands.removeAll(ownColumns);
      clauses += generateGrouping(ownColumns, operands, depth);
      // A subquery could put one of these aggregates into another.
      operandDepth = 0;
    }
    boolean hasWindow = random.nextInt(5) == 0;
    List<String> items = new ArrayList<>();
    for (String name : names) {
      String value =
          hasWindow && random.nextBoolean()
              ? generateWindowCall(operands)
              : generateValue(operands, operandDepth);
      items.add(value + " AS " + name);
    }
    if (hasWindow) {
      clauses +=
          " WINDOW p AS (%s), o AS (p ORDER BY %s%s)"
              .formatted(
                  generateOptional(60, () -> "PARTITION BY " + chooseElement(operands)),
                  chooseElement(operands),
                  generateDirection());
    }
    return "SELECT %s%s FROM %s%s"
        .formatted(
            generateOptional(15, () -> "DISTINCT "),
            String.join(", ", items),
            source.sql(),
            clauses);
  }

  /** Returns GROUP BY and HAVING, and adds the values that a group has to {@code operands}. */
  private String generateGrouping(List<String> columns, List<String> operands, int depth) {
    String groupBy = "";
    if (random.nextInt(4) > 0) {
      String first = chooseElement(columns);
      String second = chooseElement(columns);
      groupBy =
          " GROUP BY "
              + chooseText(
                      "%s, %s",
                      "%s, %s",
                      "ROLLUP (%s, %s)",
                      "CUBE (%s, %s)",
                      "%s, ROLLUP (%s)",
                      "GROUPING SETS ((%s), (%s, %1$s), (), ())",
                      "DISTINCT ROLLUP (%s), CUBE (%s, %1$s)")
                  .formatted(first, second);
      operands.addAll(List.of(first, second));
      groupBy += generateOptional(30, () -> " HAVING " + generateCondition(operands, depth));
      operands.add("GROUPING(%s, %s)::BIGINT".formatted(first, second));
    }
    operands.addAll(List.of(generateAggregate(columns, depth), generateAggregate(columns, 0)));
    return groupBy
        + generateOptional(
            groupBy.contains("HAVING") ? 0 : 25, () -> " HAVING " + generateCondition(operands, 0));
  }

  private String generateAggregate(List<String> columns, int depth) {
    return "%s(%s%s + %s)%s::BIGINT"
        .formatted(
            chooseText("COUNT", "SUM", "MIN", "MAX"),
            generateOptional(20, () -> "DISTINCT "),
            chooseElement(columns),
            generateValue(columns, depth - 1),
            generateOptional(
                20, () -> " FILTER (WHERE %s)".formatted(generateCondition(columns, depth - 1))));
  }

  /** Uses only functions and frames that give all peers the same multiset of values. */
  private String generateWindowCall(List<String> operands) {
    if (random.nextInt(4) == 0) {
      return chooseText("RANK", "DENSE_RANK")
          + "() OVER "
          + chooseText("o", "p", "(o ROWS 1 PRECEDING)");
    }
    String frame =
        "(o %s BETWEEN %s AND %s%s)"
            .formatted(
                chooseText("RANGE", "GROUPS"),
                chooseText("UNBOUNDED PRECEDING", "1 PRECEDING", "0 PRECEDING", "CURRENT ROW"),
                chooseText("UNBOUNDED FOLLOWING", "2 FOLLOWING", "CURRENT ROW"),
                chooseText("", "", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES"));
    return "%s(%s) OVER %s::BIGINT"
        .formatted(
            chooseText("COUNT", "SUM", "MIN", "MAX"),
            chooseElement(operands),
            chooseText("p", "o", "()", frame, frame));
  }

  /** {@code leftSources} are the items that a lateral subquery sees. */
  private Source generateSource(List<String> outerColumns, List<Source> leftSources, int depth) {
    String alias = "s" + aliasCount++;
    int choice = depth <= 0 ? -1 : random.nextInt(8);
    if (choice >= 5) {
      return generateJoin(outerColumns, leftSources, depth);
    }
    Table table = random.nextInt(3) == 0 ? tables.getLast() : chooseElement(tables);
    if (choice >= 3) {
      List<String> names = List.of("k", chooseText("a", "x", "y"));
      boolean isLateral = !leftSources.isEmpty() && random.nextBoolean();
      List<String> columns = new ArrayList<>(outerColumns);
      for (Source left : isLateral ? leftSources : List.<Source>of()) {
        columns.removeAll(left.starColumns());
        columns.addAll(left.qualifiedColumns());
      }
      table =
          new Table(
              "%s(%s)"
                  .formatted(isLateral ? "LATERAL " : "", generateQuery(names, columns, depth - 1)),
              names);
    }
    return new Source(
        table.name() + " " + alias,
        table.columns().stream().map(name -> alias + "." + name).toList(),
        table.columns());
  }

  private Source generateJoin(List<String> outerColumns, List<Source> leftSources, int depth) {
    String type = chooseText(" JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN ");
    Source left = generateSource(outerColumns, leftSources, depth - 1);
    // The right input of these joins cannot read the left one, which still hides outer names.
    Source lateral =
        type.matches(" (RIGHT|FULL).*") ? new Source("", List.of(), left.starColumns()) : left;
    Source right =
        generateSource(outerColumns, Nodes.concatenate(leftSources, List.of(lateral)), depth - 1);
    if (right.qualifiedColumns().size() > 2) {
      right = new Source("(" + right.sql() + ")", right.qualifiedColumns(), right.starColumns());
    }
    List<String> commonNames =
        left.starColumns().stream().filter(right.starColumns()::contains).toList();
    if (random.nextBoolean()
        && left.listUnambiguousNames().containsAll(commonNames)
        && right.listUnambiguousNames().containsAll(commonNames)) {
      return random.nextInt(3) == 0
          ? combineSources(left, " NATURAL" + type, right, "", commonNames)
          : combineSources(left, type, right, " USING (k)", List.of("k"));
    }
    List<String> columns =
        combineSources(left, type, right, "", List.of()).listReferences(outerColumns);
    // PostgreSQL needs an equality in a full join. A subquery of an outer join may read one input.
    String condition =
        " ON %s = %s"
                .formatted(
                    chooseElement(left.qualifiedColumns()), chooseElement(right.qualifiedColumns()))
            + generateOptional(
                30,
                () ->
                    " AND (%s)"
                        .formatted(generateCondition(columns, type.equals(" JOIN ") ? depth : 0)))
            + generateOptional(
                15, () -> " AND (%s)".formatted(generateCondition(left.qualifiedColumns(), depth)));
    return combineSources(left, type, right, condition, List.of());
  }

  private static Source combineSources(
      Source left, String operator, Source right, String condition, List<String> mergedNames) {
    return new Source(
        left.sql() + operator + right.sql() + condition,
        Nodes.concatenate(left.qualifiedColumns(), right.qualifiedColumns()),
        Nodes.concatenate(
            left.starColumns(),
            right.starColumns().stream().filter(name -> !mergedNames.contains(name)).toList()));
  }

  /** Omits parentheses, so that the result depends on the precedence of the operators. */
  private String generateValue(List<String> columns, int depth) {
    return switch (random.nextInt(depth > 0 ? 13 : 11)) {
      case 0 -> String.valueOf(random.nextInt(4));
      case 1, 2 ->
          chooseElement(columns)
              + chooseText(" + ", " - ", " % 3 * ", " / 2 - - ", "::BIGINT + ")
              + generateValue(columns, depth);
      case 3 -> "COALESCE(%s, %s)".formatted(chooseElement(columns), generateValue(columns, depth));
      case 11 ->
          "CASE (%s) WHEN TRUE THEN 1 WHEN FALSE THEN 0 END"
              .formatted(generateCondition(columns, depth));
      case 12 ->
          "(%s ORDER BY 1%s LIMIT 1)"
              .formatted(generateSelect(List.of("x"), columns, depth - 1), generateDirection());
      default -> chooseElement(columns);
    };
  }

  private String generateCondition(List<String> columns, int depth) {
    String column = chooseElement(columns);
    String comparison = chooseText(" = ", " <> ", " < ", " <= ", " > ", " >= ");
    String quantifier = chooseText(" IN ", " NOT IN ", comparison + "ANY ", comparison + "ALL ");
    return switch (random.nextInt(depth > 0 ? 12 : 8)) {
      case 0 ->
          generateCondition(columns, depth - 1)
              + chooseText(" AND ", " OR ", " OR NOT ")
              + generateCondition(columns, depth);
      case 1 -> "NOT " + generateCondition(columns, depth);
      case 2 ->
          column
              + chooseText(
                  " IS NOT NULL",
                  " IN (1, 2)",
                  " NOT IN (0, 3)",
                  " BETWEEN 1 AND 1 + 2",
                  " > 1 IS NOT TRUE");
      case 3 ->
          column
              + chooseText(" IS DISTINCT FROM ", " IS NOT DISTINCT FROM ")
              + generateValue(columns, 0);
      case 8, 9 -> "EXISTS (%s)".formatted(generateQuery(List.of("x"), columns, depth - 1));
      case 10 ->
          "%s%s(%s)".formatted(column, quantifier, generateQuery(List.of("x"), columns, depth - 1));
      case 11 ->
          "(%s, %s)%s(%s)"
              .formatted(
                  column,
                  chooseElement(columns),
                  quantifier,
                  generateQuery(List.of("x", "y"), columns, depth - 1));
      default -> column + comparison + generateValue(columns, depth);
    };
  }
}
