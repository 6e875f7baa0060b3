package dev.keelson.planner.optimizer;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.execution.expression.Projection;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.planner.logical.TimeShift;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.spi.function.BuiltInScalar;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;

/**
 * Turns a comparison of a literal with a nondecreasing function of a date or timestamp column, such
 * as its year, its date or its month's start, into bounds on that column. The bounds are found by a
 * binary search over the function's own results, so no function needs an inverse.
 */
final class MonotonicComparisons {
  private static final long MIN_EPOCH_DAY = LocalDate.of(2, 1, 1).toEpochDay();
  private static final long MAX_EPOCH_DAY = LocalDate.of(9999, 1, 1).toEpochDay();
  private static final Set<TypeKind> INTEGER_KINDS = Set.of(TypeKind.INTEGER, TypeKind.BIGINT);

  private MonotonicComparisons() {}

  /** Returns conjuncts that select the rows of {@code conjunct}: itself, if it has no such form. */
  static List<Expression> unwrapComparison(Expression conjunct) {
    if (!Predicates.isComparison(conjunct)) {
      return List.of(conjunct);
    }
    List<Expression> operands = Expressions.getArguments(conjunct);
    boolean isMirrored = operands.getFirst().hasLiteral();
    Expression function = isMirrored ? operands.getLast() : operands.getFirst();
    Literal literal = (isMirrored ? operands.getFirst() : operands.getLast()).getLiteral();
    Optional<Expression> column =
        function.hasCall() && literal.hasLongValue() ? findColumn(function) : Optional.empty();
    if (column.isEmpty()) {
      return List.of(conjunct);
    }
    OptionalLong start = findFirstArgument(function, column.get(), literal.getLongValue(), true);
    OptionalLong end = findFirstArgument(function, column.get(), literal.getLongValue(), false);
    if (start.isEmpty() || end.isEmpty()) {
      return List.of(conjunct);
    }
    BiFunction<BuiltInScalar, OptionalLong, Expression> compare =
        (operator, bound) ->
            Expressions.compareWithInteger(operator, column.get(), bound.getAsLong());
    BuiltInScalar operator = BuiltInScalar.getFunction(conjunct.getCall());
    boolean isStrict = operator == BuiltInScalar.LESS || operator == BuiltInScalar.GREATER;
    boolean isLess = operator == BuiltInScalar.LESS || operator == BuiltInScalar.LESS_OR_EQUAL;
    return switch (operator) {
      case NOT_EQUAL -> List.of(conjunct);
      case EQUAL ->
          List.of(
              compare.apply(BuiltInScalar.GREATER_OR_EQUAL, start),
              compare.apply(BuiltInScalar.LESS, end));
      default ->
          List.of(
              isLess != isMirrored
                  ? compare.apply(BuiltInScalar.LESS, isStrict ? start : end)
                  : compare.apply(BuiltInScalar.GREATER_OR_EQUAL, isStrict ? end : start));
    };
  }

  /** Returns the date or timestamp column of which {@code value} is a nondecreasing function. */
  private static Optional<Expression> findColumn(Expression value) {
    List<Expression> arguments = Expressions.getArguments(value);
    List<Expression> variables = arguments.stream().filter(term -> !term.hasLiteral()).toList();
    if (variables.size() != 1 || arguments.stream().anyMatch(Expressions::isNull)) {
      return Optional.of(value).filter(term -> term.hasColumnIndex() && isDateTime(term));
    }
    Expression variable = variables.getFirst();
    boolean isNondecreasing =
        switch (BuiltInScalar.getFunction(value.getCall())) {
          case CAST ->
              isDateTime(variable)
                  ? isDateTime(value)
                  : INTEGER_KINDS.contains(Expressions.getTypeKind(value.getType()));
          case DATE_TRUNC -> isDateTime(variable);
          case EXTRACT -> arguments.getFirst().equals(Expressions.createString("YEAR"));
          // A shift by months can reverse the order of two times at the ends of months.
          case ADD, SUBTRACT ->
              isDateTime(value)
                  && variable.equals(arguments.getFirst())
                  && Expressions.getTypeKind(arguments.getLast().getType())
                      != TypeKind.INTERVAL_MONTH;
          // In other zones, the local time falls when the clocks are set back.
          case ZONED_LOCAL, ZONED_INSTANT, ZONED_TRUNC ->
              arguments.getLast().equals(Expressions.createString("UTC"));
          default -> false;
        };
    return isNondecreasing ? findColumn(variable) : Optional.empty();
  }

  private static boolean isDateTime(Expression value) {
    return Expressions.getTypeKind(value.getType()) == TypeKind.DATE
        || TimeShift.isTimestamp(value);
  }

  /**
   * Returns the least value of {@code column} for which {@code function} exceeds {@code limit}, or
   * also equals it if {@code acceptsLimit}. Returns nothing if the function fails, or if that value
   * is outside the years 2 to 9998.
   */
  private static OptionalLong findFirstArgument(
      Expression function, Expression column, long limit, boolean acceptsLimit) {
    long unitsPerDay =
        Expressions.getTypeKind(column.getType()) == TypeKind.DATE ? 1 : 86_400_000_000L;
    long low = MIN_EPOCH_DAY * unitsPerDay;
    long high = MAX_EPOCH_DAY * unitsPerDay;
    try {
      Projection projection =
          new ExpressionCompiler(MonotonicComparisons.class.getClassLoader())
              .compileProjection(List.of(Expressions.remapColumns(function, _ -> 0)));
      LongPredicate isAccepted =
          argument -> {
            RowBatch row = new RowBatch(1, new LongColumn(1, new long[] {argument}, null));
            long result = ((LongColumn) projection.projectRows(row).getColumn(0)).getLong(0);
            return result > limit || (acceptsLimit && result == limit);
          };
      if (isAccepted.test(low) || !isAccepted.test(high)) {
        return OptionalLong.empty();
      }
      while (high - low > 1) {
        long middle = low + (high - low) / 2;
        if (isAccepted.test(middle)) {
          high = middle;
        } else {
          low = middle;
        }
      }
      return OptionalLong.of(high);
    } catch (KeelsonException _) {
      return OptionalLong.empty();
    }
  }
}
