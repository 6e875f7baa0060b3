package dev.keelson.execution.expression;

import static dev.keelson.execution.RandomTable.chooseElement;
import static dev.keelson.execution.expression.TestExpressions.createCall;
import static dev.keelson.execution.expression.TestExpressions.createColumn;
import static dev.keelson.execution.expression.TestExpressions.createCompiler;
import static dev.keelson.execution.expression.TestExpressions.createConstant;
import static dev.keelson.execution.expression.TestExpressions.evaluateRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.RandomTable;
import dev.keelson.protocol.plan.Expression;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class ExpressionCompilerTest {
  private static final List<DataType> NUMBER_TYPES =
      List.of(
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.ofDecimal(9, 2),
          DataType.ofDecimal(18, 5),
          DataType.ofDecimal(38, 0),
          DataType.ofDecimal(38, 10));
  private static final List<String> VALUES =
      Arrays.asList(
          null,
          "0",
          "1",
          "-1",
          "2",
          "7",
          "-2.5",
          "0.01",
          "1234567.89",
          "2147483647",
          "-2147483648",
          "3037000500",
          "9223372036854775807",
          "-9223372036854775808",
          "9999999999999999999999999999");
  private static final List<String> COMPARISONS =
      List.of("equal", "not_equal", "less", "less_or_equal", "greater", "greater_or_equal");

  /** An expression, and a row-at-a-time model of it that throws {@link ArithmeticException}. */
  private record Modeled<T>(Expression expression, Function<List<Object>, T> model) {}

  private static BigDecimal fitValue(BigDecimal value, DataType type) {
    if (value == null) {
      return null;
    }
    BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
    boolean isInRange =
        type.kind() == TypeKind.DECIMAL
            ? rounded.precision() <= type.precision()
            : rounded.toBigInteger().bitLength()
                < (type.kind() == TypeKind.INTEGER ? Integer.SIZE : Long.SIZE);
    if (!isInRange) {
      throw new ArithmeticException("Overflow");
    }
    return rounded;
  }

  private static BigDecimal drawValue(DataType type, Random random) {
    try {
      return fitValue(
          toDecimal(
              chooseElement(random, VALUES.subList(0, random.nextInt(8) == 0 ? VALUES.size() : 8))),
          type);
    } catch (ArithmeticException _) {
      return null;
    }
  }

  private static BigDecimal toDecimal(Object value) {
    return value == null ? null : new BigDecimal(value.toString());
  }

  private static Modeled<BigDecimal> generateNumber(DataType type, int depth, Random random) {
    int choice = depth == 0 ? random.nextInt(3) : random.nextInt(9);
    if (choice == 0) {
      BigDecimal value = drawValue(type, random);
      return new Modeled<>(createConstant(type, value), _ -> value);
    }
    if (choice < 3) {
      int columnIndex = NUMBER_TYPES.indexOf(type) * 2 + random.nextInt(2);
      return new Modeled<>(createColumn(columnIndex, type), row -> toDecimal(row.get(columnIndex)));
    }
    if (choice == 3) {
      Modeled<BigDecimal> operand =
          generateNumber(chooseElement(random, NUMBER_TYPES), depth - 1, random);
      return new Modeled<>(
          createCall("cast", type, operand.expression),
          row -> fitValue(operand.model.apply(row), type));
    }
    if (choice < 7) {
      return generateArithmetic(type, depth, random);
    }
    Modeled<BigDecimal> first = generateNumber(type, depth - 1, random);
    Modeled<BigDecimal> second = generateNumber(type, depth - 1, random);
    if (choice == 7) {
      return new Modeled<>(
          createCall("coalesce", type, first.expression, second.expression),
          row -> first.model.apply(row) != null ? first.model.apply(row) : second.model.apply(row));
    }
    Modeled<Boolean> condition = generateCondition(depth - 1, random);
    Modeled<Boolean> nextCondition = generateCondition(depth - 1, random);
    if (random.nextBoolean()) {
      return new Modeled<>(
          createCall("case", type, condition.expression, first.expression, second.expression),
          row ->
              (Boolean.TRUE.equals(condition.model.apply(row)) ? first : second).model.apply(row));
    }
    return new Modeled<>(
        createCall(
            "case",
            type,
            condition.expression,
            first.expression,
            nextCondition.expression,
            second.expression,
            first.expression),
        row ->
            (!Boolean.TRUE.equals(condition.model.apply(row))
                        && Boolean.TRUE.equals(nextCondition.model.apply(row))
                    ? second
                    : first)
                .model.apply(row));
  }

  private static Modeled<BigDecimal> generateArithmetic(DataType type, int depth, Random random) {
    boolean isDecimal = type.kind() == TypeKind.DECIMAL;
    Modeled<BigDecimal> left =
        generateNumber(isDecimal ? chooseElement(random, NUMBER_TYPES) : type, depth - 1, random);
    Modeled<BigDecimal> right =
        generateNumber(isDecimal ? chooseElement(random, NUMBER_TYPES) : type, depth - 1, random);
    String name = chooseElement(random, List.of("add", "subtract", "multiply", "divide", "modulo"));
    BinaryOperator<BigDecimal> operator =
        switch (name) {
          case "add" -> BigDecimal::add;
          case "subtract" -> BigDecimal::subtract;
          case "multiply" -> BigDecimal::multiply;
          case "modulo" -> BigDecimal::remainder;
          default ->
              (dividend, divisor) ->
                  dividend.divide(
                      divisor, type.scale(), isDecimal ? RoundingMode.HALF_UP : RoundingMode.DOWN);
        };
    return new Modeled<>(
        createCall(name, type, left.expression, right.expression),
        row -> {
          BigDecimal first = left.model.apply(row);
          BigDecimal second = right.model.apply(row);
          return first == null || second == null
              ? null
              : fitValue(operator.apply(first, second), type);
        });
  }

  private static Modeled<Boolean> generateCondition(int depth, Random random) {
    if (depth > 0 && random.nextBoolean()) {
      Boolean decidingValue = random.nextBoolean();
      Modeled<Boolean> left = generateCondition(depth - 1, random);
      Modeled<Boolean> right = generateCondition(depth - 1, random);
      return new Modeled<>(
          createCall(
              decidingValue ? "or" : "and", DataType.BOOLEAN, left.expression, right.expression),
          row -> {
            Boolean first = left.model.apply(row);
            Boolean second = decidingValue.equals(first) ? first : right.model.apply(row);
            return (first == null && !decidingValue.equals(second)) ? null : second;
          });
    }
    DataType type = chooseElement(random, NUMBER_TYPES);
    Modeled<BigDecimal> left = generateNumber(type, depth, random);
    Modeled<BigDecimal> right = generateNumber(type, depth, random);
    String name = chooseElement(random, COMPARISONS);
    return new Modeled<>(
        createCall(name, DataType.BOOLEAN, left.expression, right.expression),
        row -> {
          BigDecimal first = left.model.apply(row);
          BigDecimal second = right.model.apply(row);
          if (first == null || second == null) {
            return null;
          }
          int order = first.compareTo(second);
          return name.equals("not_equal")
              ? order != 0
              : name.contains(order < 0 ? "less" : order > 0 ? "greater" : "equal");
        });
  }

  /** A batch fails exactly if one of its rows fails when it is evaluated alone, left to right. */
  @Property(tries = 1500, seed = "1", shrinking = ShrinkingMode.OFF)
  void agreesWithRowAtATimeEvaluation(@ForAll long seed) {
    Random random = new Random(seed);
    List<DataType> types = NUMBER_TYPES.stream().flatMap(type -> Stream.of(type, type)).toList();
    List<Supplier<Object>> generators =
        types.stream().<Supplier<Object>>map(type -> () -> drawValue(type, random)).toList();
    Modeled<BigDecimal> number = generateNumber(chooseElement(random, NUMBER_TYPES), 3, random);
    Modeled<Boolean> condition = generateCondition(2, random);
    List<List<Object>> validRows = new ArrayList<>();
    for (List<Object> row : RandomTable.generate(types, generators, 40).rows()) {
      try {
        var _ = Arrays.asList(number.model.apply(row), condition.model.apply(row));
        validRows.add(row);
      } catch (ArithmeticException _) {
        Projection projection =
            createCompiler().compileProjection(List.of(number.expression, condition.expression));
        assertThatThrownBy(
                () -> projection.projectRows(ColumnValues.createBatch(types, List.of(row))))
            .isInstanceOf(KeelsonException.class);
      }
    }
    if (validRows.isEmpty()) {
      return;
    }
    RowBatch batch = ColumnValues.createBatch(types, validRows);
    int[] selectedRows = new int[validRows.size()];

    int selectedCount =
        createCompiler().compileFilter(condition.expression).selectRows(batch, selectedRows);

    assertThat(
            evaluateRows(number.expression, batch).stream().map(ExpressionCompilerTest::toDecimal))
        .isEqualTo(validRows.stream().map(number.model).toList());
    assertThat(evaluateRows(condition.expression, batch))
        .isEqualTo(validRows.stream().map(condition.model).toList());
    assertThat(Arrays.copyOf(selectedRows, selectedCount))
        .isEqualTo(
            IntStream.range(0, validRows.size())
                .filter(index -> Boolean.TRUE.equals(condition.model.apply(validRows.get(index))))
                .toArray());
  }

  @Test
  void ignoresAnUnreferencedDictionaryEntryThatWouldFail() {
    Column dictionary =
        ColumnValues.createColumn(DataType.VARCHAR, Arrays.asList("7", "seven", null));
    int[] entries = {0, 2, 0, 0, 0};
    Expression cast = createCall("cast", DataType.INTEGER, createColumn(0, DataType.VARCHAR));
    RowBatch batch = new RowBatch(entries.length, dictionary.gather(entries, 0, entries.length));

    assertThat(evaluateRows(cast, batch)).containsExactly(7, null, 7, 7, 7);
    assertThat(
            evaluateRows(
                createCall(
                    "concat",
                    DataType.VARCHAR,
                    createColumn(0, DataType.VARCHAR),
                    createConstant(DataType.VARCHAR, "!")),
                batch))
        .containsExactly("7!", "!", "7!", "7!", "7!");
  }

  @Test
  void readsAFieldOfADictionaryOfRowsWithNull() {
    DataType rowType =
        new DataType(TypeKind.ROW, 0, 0, List.of(new Field("name", DataType.VARCHAR)));
    Column nullOnly = RowBatches.createNullColumn(ColumnLayout.BYTES, 3);
    Expression field =
        createCall(
            "field",
            DataType.VARCHAR,
            createColumn(0, rowType),
            createConstant(DataType.INTEGER, 0));

    assertThat(evaluateRows(field, new RowBatch(3, nullOnly))).containsExactly(null, null, null);
  }

  @Test
  void sharesEqualSubexpressionsUnlessTheyAreNondeterministic() {
    Expression negation = createCall("negate", DataType.BIGINT, createColumn(0, DataType.BIGINT));
    Expression random = createCall("negate", DataType.DOUBLE, createCall("rand", DataType.DOUBLE));

    RowBatch result =
        createCompiler()
            .compileProjection(List.of(negation, negation, random, random))
            .projectRows(
                ColumnValues.createBatch(
                    List.of(DataType.BIGINT), List.of(List.of(1), List.of(2))));

    assertThat(result.getColumn(0)).isSameAs(result.getColumn(1));
    assertThat(result.getLongColumn(2).getValues())
        .doesNotHaveDuplicates()
        .isNotEqualTo(result.getLongColumn(3).getValues());
  }

  @Test
  void producesCanonicalDoubles() {
    Expression column = createColumn(0, DataType.DOUBLE);
    RowBatch batch =
        ColumnValues.createBatch(
            List.of(DataType.DOUBLE), List.of(List.of(-1.0), List.of(Double.POSITIVE_INFINITY)));

    RowBatch result =
        createCompiler()
            .compileProjection(
                List.of(
                    createCall(
                        "multiply", DataType.DOUBLE, column, createConstant(DataType.DOUBLE, 0.0))))
            .projectRows(batch);

    assertThat(result.getLongColumn(0).getValues())
        .containsExactly(0, Double.doubleToLongBits(Double.NaN));
  }
}
