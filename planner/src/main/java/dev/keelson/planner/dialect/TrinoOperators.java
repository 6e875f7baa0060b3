package dev.keelson.planner.dialect;

import static dev.keelson.planner.dialect.TrinoType.getType;

import dev.keelson.parser.SyntaxOperators;
import dev.keelson.planner.relational.RexNodes;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;

/**
 * Trino's comparisons, and its arithmetic on numbers. They keep the standard operators wherever
 * those give its values, so the optimizer finds join keys and scan filters.
 */
record TrinoOperators(Calls calls, TrinoCasts casts) {
  RexNode compareValues(SqlKind kind, RexNode left, RexNode right) {
    List<RexNode> operands = coerceOperands(left, right);
    TrinoKind typeKind = getType(operands.getFirst()).kind();
    if (kind == SqlKind.IS_DISTINCT_FROM || kind == SqlKind.IS_NOT_DISTINCT_FROM) {
      return testDistinctness(kind == SqlKind.IS_DISTINCT_FROM, operands);
    }
    RexNode standard =
        calls.createCall(SyntaxOperators.getComparison(kind), TrinoType.BOOLEAN, operands);
    if (!typeKind.isFloatingPoint() && !typeKind.isNested()) {
      return standard;
    }
    return switch (kind) {
      case NOT_EQUALS ->
          calls.createCondition(
              SqlStdOperatorTable.NOT, compareValues(SqlKind.EQUALS, left, right));
      case GREATER_THAN, GREATER_THAN_OR_EQUAL ->
          compareValues(kind.reverse(), /* left= */ right, /* right= */ left);
      default -> {
        if (kind == SqlKind.EQUALS
            && Calls.isRowConstructor(left)
            && Calls.isRowConstructor(right)) {
          yield RexNodes.combineTerms(
              SqlStdOperatorTable.AND,
              IntStream.range(0, left.getType().getFieldCount())
                  .mapToObj(
                      index ->
                          compareValues(
                              kind,
                              Calls.selectField(left, index),
                              Calls.selectField(right, index)))
                  .toList());
        }
        // The standard comparison takes NaN as the largest number, so it errs only if its right
        // operand is NaN.
        if (typeKind.isFloatingPoint() && right instanceof RexLiteral) {
          yield standard;
        }
        RexNode exact =
            calls.createCall(
                BuiltInScalar.IEEE_COMPARE,
                TrinoType.BOOLEAN,
                Calls.createString(kind.sql),
                operands.getFirst(),
                operands.getLast());
        boolean isCheap = Stream.of(left, right).noneMatch(RexCall.class::isInstance);
        yield typeKind.isFloatingPoint()
                && (isCheap || (kind == SqlKind.EQUALS && RexNodes.isDeterministic(standard)))
            ? calls.createCondition(SqlStdOperatorTable.AND, standard, exact)
            : exact;
      }
    };
  }

  /** Trino looks up a map's keys by equality, so a map with a NaN key differs from every map. */
  private RexNode testDistinctness(boolean isDistinct, List<RexNode> operands) {
    RexNode standard =
        calls.createCall(
            isDistinct
                ? SqlStdOperatorTable.IS_DISTINCT_FROM
                : SqlStdOperatorTable.IS_NOT_DISTINCT_FROM,
            TrinoType.BOOLEAN,
            operands);
    if (!mayHaveNanKey(getType(operands.getFirst()))) {
      return standard;
    }
    RexNode hasNanKey = testNanKey(Calls.requireDeterministic(operands.getFirst()));
    return calls.createCondition(
        isDistinct ? SqlStdOperatorTable.OR : SqlStdOperatorTable.AND,
        standard,
        calls.createCondition(
            isDistinct
                ? SqlStdOperatorTable.IS_NOT_DISTINCT_FROM
                : SqlStdOperatorTable.IS_DISTINCT_FROM,
            hasNanKey,
            Calls.createBoolean(true)));
  }

  private static boolean mayHaveNanKey(TrinoType type) {
    return type.streamParts()
        .filter(part -> part.kind() == TrinoKind.MAP)
        .flatMap(map -> map.components().getFirst().streamParts())
        .anyMatch(part -> part.kind().isFloatingPoint());
  }

  /** Returns an expression that is TRUE if a key of a map in {@code value} is or contains NaN. */
  private RexNode testNanKey(RexNode value) {
    TrinoType type = getType(value);
    if (!mayHaveNanKey(type)) {
      return Calls.createBoolean(false);
    }
    return switch (type.kind()) {
      case ARRAY -> testAnyElement(value, this::testNanKey);
      case MAP ->
          calls.createCondition(
              SqlStdOperatorTable.OR,
              testAnyElement(
                  calls.createCall(
                      BuiltInScalar.MAP_KEYS,
                      TrinoType.createArray(type.components().getFirst()),
                      value),
                  key -> compareValues(SqlKind.NOT_EQUALS, key, key)),
              testAnyElement(
                  calls.createCall(
                      BuiltInScalar.MAP_VALUES,
                      TrinoType.createArray(type.components().getLast()),
                      value),
                  this::testNanKey));
      default ->
          RexNodes.combineTerms(
              SqlStdOperatorTable.OR,
              IntStream.range(0, type.components().size())
                  .mapToObj(index -> testNanKey(Calls.selectField(value, index)))
                  .toList());
    };
  }

  private RexNode testAnyElement(RexNode array, UnaryOperator<RexNode> condition) {
    RexNode element = calls.createVariable(getType(array).components().getFirst());
    RexNode matches =
        calls.createClosure(
            BuiltInScalar.ARRAY_FILTER,
            getType(array),
            List.of(array),
            List.of(element),
            condition.apply(element));
    return calls.createCondition(
        SqlStdOperatorTable.GREATER_THAN,
        calls.createCall(BuiltInScalar.CARDINALITY, TrinoType.BIGINT, matches),
        Calls.createLong(0));
  }

  /** Exact numbers compare by value, without a cast. */
  List<RexNode> coerceOperands(RexNode left, RexNode right) {
    List<RexNode> operands = List.of(left, right);
    return getType(left).kind().isExactNumber() && getType(right).kind().isExactNumber()
        ? operands
        : casts.coerceToCommonType(operands);
  }

  /** Returns nothing unless {@code operator} is binary arithmetic, and the operands are numbers. */
  Optional<RexNode> computeArithmetic(SqlOperator operator, List<RexNode> operands) {
    List<TrinoType> types =
        operands.stream()
            .map(TrinoType::getType)
            .filter(type -> type.kind() != TrinoKind.UNKNOWN)
            .toList();
    if (operands.size() != 2
        || types.isEmpty()
        || !types.stream().allMatch(type -> type.kind().isNumber())) {
      return Optional.empty();
    }
    TrinoType type = casts.getCommonType(types);
    SqlKind kind = operator.getKind();
    if (type.kind() == TrinoKind.DECIMAL) {
      TrinoType result =
          deriveDecimalType(kind, types.getFirst().toDecimal(), types.getLast().toDecimal());
      return Optional.of(
          types.size() == 1
              ? Calls.createNull(result)
              : calls.createCall(operator, result, operands));
    }
    List<RexNode> values = casts.coerceToCommonType(operands);
    if (!type.kind().isFloatingPoint()) {
      return Optional.of(calls.createCall(operator, type, values));
    }
    String name =
        switch (kind) {
          case PLUS -> "ADD";
          case MINUS -> "SUBTRACT";
          case TIMES -> "MULTIPLY";
          case DIVIDE -> "DIVIDE";
          default -> "MODULO";
        };
    return Optional.of(
        calls.createCall(
            BuiltInScalar.IEEE_MATH,
            type,
            Calls.createString(name),
            values.getFirst(),
            values.getLast()));
  }

  private static TrinoType deriveDecimalType(SqlKind kind, TrinoType left, TrinoType right) {
    int scale = Math.max(left.scale(), right.scale());
    int leftDigitCount = left.precision() - left.scale();
    int rightDigitCount = right.precision() - right.scale();
    return switch (kind) {
      case TIMES ->
          TrinoType.createDecimal(
              left.precision() + right.precision(), left.scale() + right.scale());
      case DIVIDE -> TrinoType.createDecimal(leftDigitCount + right.scale() + scale, scale);
      case MOD -> TrinoType.createDecimal(Math.min(leftDigitCount, rightDigitCount) + scale, scale);
      default ->
          TrinoType.createDecimal(Math.max(leftDigitCount, rightDigitCount) + 1 + scale, scale);
    };
  }
}
