package dev.keelson.planner.optimizer;

import dev.keelson.columnar.DataType;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A decomposable aggregate call together with the expressions that it reads.
 *
 * @param call its column indexes are indexes into {@code operands}
 */
record MovableCall(AggregateCall call, List<Expression> operands) {
  /**
   * A call that aggregates the rows of {@code inner} for which {@code condition} holds.
   *
   * @param addsZero whether each other row adds 0 to a sum, which then is not NULL
   */
  record Conditional(MovableCall inner, Expression condition, boolean addsZero) {
    /**
     * Returns the call's state for rows that agree on the condition, from that of {@code inner}.
     */
    List<Expression> maskState(List<Expression> state, Expression conditionValue) {
      if (conditionValue.equals(Expressions.TRUE)) {
        return state;
      }
      List<Expression> masked = new ArrayList<>();
      for (Expression column : state) {
        // The columns after the first are counts.
        boolean isZero = addsZero || !masked.isEmpty() || AggregateFunctions.isCount(inner.call);
        Expression emptyValue =
            isZero
                ? Expressions.createLiteral(0, column.getType())
                : Expressions.createNull(column.getType());
        masked.add(
            Expressions.createCall(
                BuiltInScalar.CASE, column.getType(), conditionValue, column, emptyValue));
      }
      return masked;
    }
  }

  /** Creates the call in which {@code columns} gives the value of each column of {@code call}. */
  static MovableCall create(AggregateCall call, IntFunction<Expression> columns) {
    List<Expression> operands = new ArrayList<>();
    AggregateCall remapped =
        Nodes.remapCall(call, column -> Nodes.findOrAdd(operands, columns.apply(column)));
    return new MovableCall(remapped, List.copyOf(operands));
  }

  MovableCall mapOperands(UnaryOperator<Expression> mapping) {
    return new MovableCall(call, operands.stream().map(mapping).toList());
  }

  /** Returns the call on a projection of {@code columns}, to which it adds missing operands. */
  AggregateCall bindOperands(List<Expression> columns) {
    return Nodes.remapCall(call, column -> Nodes.findOrAdd(columns, operands.get(column)));
  }

  int getStateColumnCount() {
    return AggregateFunctions.getIntermediateTypes(call).size();
  }

  /**
   * Divides the call into one on the first {@code probeCount} columns and a condition on the
   * others. Neither can fail, because they will see rows that a join drops.
   */
  Optional<Conditional> separateCondition(int probeCount) {
    return Stream.concat(
            Stream.of(new Conditional(this, Expressions.TRUE, false)), findCondition().stream())
        .filter(
            candidate ->
                operands.stream().allMatch(Predicates::isTotalFunction)
                    && Expressions.findColumns(candidate.inner.operands).length() <= probeCount
                    && Expressions.findColumns(candidate.condition).get(0, probeCount).isEmpty())
        .findFirst();
  }

  private Optional<Conditional> findCondition() {
    if (!hasMaskableState()) {
      return Optional.empty();
    }
    if (call.hasFilterColumn()) {
      return Optional.of(
          new Conditional(
              create(call.toBuilder().clearFilterColumn().build(), operands::get),
              operands.get(call.getFilterColumn()),
              false));
    }
    if (operands.size() != 1 || !Expressions.isCall(operands.getFirst(), BuiltInScalar.CASE)) {
      return Optional.empty();
    }
    List<Expression> arguments = Expressions.getArguments(operands.getFirst());
    Expression defaultValue = arguments.getLast();
    boolean addsZero =
        BuiltInAggregate.getFunction(call) == BuiltInAggregate.SUM
            && defaultValue.equals(Expressions.createLiteral(0, defaultValue.getType()))
            && AggregateFunctions.getIntermediateTypes(call).getFirst().equals(DataType.BIGINT);
    return arguments.size() == 3 && (addsZero || Expressions.isNull(defaultValue))
        ? Optional.of(
            new Conditional(mapOperands(_ -> arguments.get(1)), arguments.getFirst(), addsZero))
        : Optional.empty();
  }

  private boolean hasMaskableState() {
    return switch (BuiltInAggregate.getFunction(call)) {
      case COUNT, MIN, MAX -> true;
      case SUM, AVG -> !TypeCodec.decodeType(call.getArgumentTypes(0)).isFloatingPoint();
      default -> false;
    };
  }
}
