package dev.keelson.planner.stream;

import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode.Step;
import dev.keelson.protocol.plan.DistinctNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * Plans one aggregation of a stream. Where it can, each task combines its rows before the exchange
 * and the state is one row per group. Otherwise the state is the group's rows.
 */
final class AggregatePlanner {
  private static final Expression ZERO = Expressions.createLiteral(0, Expressions.BIGINT);
  private static final Set<BuiltInAggregate> INVERTIBLE_FUNCTIONS =
      Set.of(BuiltInAggregate.COUNT, BuiltInAggregate.SUM, BuiltInAggregate.AVG);

  private static final Set<TypeKind> NARROW_INTEGER_KINDS =
      Set.of(TypeKind.TINYINT, TypeKind.SMALLINT, TypeKind.INTEGER);

  private final LogicalNode node;
  private final List<Integer> keyColumns;
  private final List<Integer> outputKeyColumns;
  private final List<AggregateCall> calls;
  private final StreamNode.Builder operator;

  /** Creates a planner. {@code operator} has the id and the key expiry. */
  AggregatePlanner(LogicalNode node, StreamNode.Builder operator) {
    this.node = node;
    this.keyColumns = node.getOperator().getAggregate().getKeyColumnsList();
    this.outputKeyColumns = Nodes.listRange(0, keyColumns.size());
    this.calls = node.getOperator().getAggregate().getCallsList();
    this.operator = operator;
  }

  StreamRelation planAggregate(StreamRelation input) {
    if (!input.isChanging() && calls.isEmpty() && !keyColumns.isEmpty()) {
      StreamRelation keys =
          input.addProject(List.of(), keyColumns.stream().map(input.node()::getColumn).toList());
      return StreamRelation.createOutput(
          operator.setDistinct(DistinctNode.getDefaultInstance()),
          node.getTypes(),
          false,
          outputKeyColumns,
          List.of(keys.partitionBy(outputKeyColumns)));
    }
    if (calls.stream().allMatch(AggregateFunctions::isDecomposable)) {
      if (!input.isChanging() && !calls.isEmpty()) {
        return mergeStates(aggregatePartially(input, keyColumns, calls));
      }
      if (calls.stream().allMatch(AggregatePlanner::isInvertible)) {
        return planWeighted(input.addWeight());
      }
    }
    return Bodies.maintainBody(
        operator, input, keyColumns, Bodies.detachNode(node), null, outputKeyColumns);
  }

  /** An infinity cannot be subtracted from a floating-point sum again. */
  private static boolean isInvertible(AggregateCall call) {
    return INVERTIBLE_FUNCTIONS.contains(BuiltInAggregate.getFunction(call))
        && (BuiltInAggregate.getFunction(call) == BuiltInAggregate.COUNT
            || !TypeCodec.decodeType(call.getArgumentTypes(0)).isFloatingPoint());
  }

  /** Merges append-only {@code partials}, whose DISTINCT calls have seen each value once. */
  StreamRelation mergeStates(StreamRelation partials) {
    List<AggregateCall> mergeCalls =
        AggregateSteps.listMergeCalls(
            keyColumns.size(),
            calls.stream().map(call -> call.toBuilder().clearIsDistinct().build()).toList());
    LogicalNode states = Bodies.createInput(0, partials.getTypes());
    return Bodies.maintainBody(
        operator,
        partials,
        outputKeyColumns,
        AggregateSteps.createStep(Step.FINAL, states, outputKeyColumns, mergeCalls),
        AggregateSteps.createStep(Step.INTERMEDIATE, states, outputKeyColumns, mergeCalls),
        outputKeyColumns);
  }

  /**
   * Sums signed values: the weights, which tell when a group is empty, and for each call the
   * weights of the rows that it accepts and, except for a count, its arguments times their weights.
   */
  private StreamRelation planWeighted(StreamRelation input) {
    List<Expression> columns =
        new ArrayList<>(keyColumns.stream().map(input.node()::getColumn).toList());
    columns.add(input.getWeight());
    for (AggregateCall call : calls) {
      columns.addAll(listSignedValues(input, call));
    }
    StreamRelation projected = input.addProject(List.of(), columns);
    List<AggregateCall> sums = new ArrayList<>();
    for (int column = keyColumns.size(); column < columns.size(); column++) {
      sums.add(
          Nodes.createAggregateCall(
              BuiltInAggregate.SUM,
              Expressions.BIGINT,
              List.of(projected.node().getColumn(column))));
    }
    StreamRelation partials = aggregatePartially(projected, outputKeyColumns, sums);
    List<AggregateCall> mergeCalls = AggregateSteps.listMergeCalls(keyColumns.size(), sums);
    LogicalNode states = Bodies.createInput(0, partials.getTypes());
    LogicalNode merged =
        AggregateSteps.createStep(Step.INTERMEDIATE, states, outputKeyColumns, mergeCalls);
    Expression rowCount = merged.getColumn(mergeCalls.getFirst().getArgumentColumns(0));
    return Bodies.maintainBody(
        operator,
        partials,
        outputKeyColumns,
        finishWeighted(states, mergeCalls),
        merged.addFilter(List.of(createCondition(BuiltInScalar.NOT_EQUAL, rowCount, ZERO))),
        outputKeyColumns);
  }

  private static List<Expression> listSignedValues(StreamRelation input, AggregateCall call) {
    List<Expression> conjuncts = new ArrayList<>();
    if (call.hasFilterColumn()) {
      conjuncts.add(input.node().getColumn(call.getFilterColumn()));
    }
    for (int column : call.getArgumentColumnsList()) {
      conjuncts.add(createCondition(BuiltInScalar.IS_NOT_NULL, input.node().getColumn(column)));
    }
    Expression isAccepted = Expressions.combineConjuncts(conjuncts);
    Expression weight = createCase(isAccepted, input.getWeight(), ZERO);
    if (BuiltInAggregate.getFunction(call) == BuiltInAggregate.COUNT) {
      return List.of(weight);
    }
    Expression value = input.node().getColumn(call.getArgumentColumns(0));
    if (NARROW_INTEGER_KINDS.contains(Expressions.getTypeKind(value.getType()))) {
      value = Expressions.createCast(value, Expressions.BIGINT);
    }
    Expression signedValue =
        createCase(
            createCondition(BuiltInScalar.GREATER, input.getWeight(), ZERO),
            value,
            Expressions.createCall(BuiltInScalar.NEGATE, value.getType(), value));
    return List.of(
        weight, createCase(isAccepted, signedValue, Expressions.createNull(value.getType())));
  }

  /** The first state column of a sum of weights is the count, which a count or an average takes. */
  private LogicalNode finishWeighted(LogicalNode states, List<AggregateCall> sums) {
    List<AggregateCall> finalCalls = new ArrayList<>();
    List<Integer> resultColumns = new ArrayList<>();
    Iterator<AggregateCall> remainingSums = sums.subList(1, sums.size()).iterator();
    for (AggregateCall call : calls) {
      AggregateCall count = remainingSums.next();
      finalCalls.add(count);
      if (BuiltInAggregate.getFunction(call) != BuiltInAggregate.COUNT) {
        AggregateCall.Builder result =
            remainingSums.next().toBuilder()
                .setFunctionName(call.getFunctionName())
                .setResultType(call.getResultType());
        if (BuiltInAggregate.getFunction(call) == BuiltInAggregate.AVG) {
          result.addArgumentColumns(count.getArgumentColumns(0));
        }
        finalCalls.add(result.build());
      }
      resultColumns.add(keyColumns.size() + finalCalls.size() - 1);
    }
    LogicalNode totals =
        AggregateSteps.createStep(Step.FINAL, states, outputKeyColumns, finalCalls);
    List<Expression> outputs = new ArrayList<>(totals.getColumns().subList(0, keyColumns.size()));
    for (int index = 0; index < calls.size(); index++) {
      Expression result = totals.getColumn(resultColumns.get(index));
      if (BuiltInAggregate.getFunction(calls.get(index)) == BuiltInAggregate.COUNT) {
        Expression count =
            Expressions.createCall(BuiltInScalar.COALESCE, Expressions.BIGINT, result, ZERO);
        outputs.add(Expressions.createCast(count, calls.get(index).getResultType()));
      } else {
        Expression hasRows =
            createCondition(
                BuiltInScalar.GREATER, totals.getColumn(resultColumns.get(index) - 1), ZERO);
        outputs.add(createCase(hasRows, result, Expressions.createNull(result.getType())));
      }
    }
    return totals.addProject(outputs);
  }

  static StreamRelation aggregatePartially(
      StreamRelation input, List<Integer> keys, List<AggregateCall> partialCalls) {
    return new StreamRelation(
        AggregateSteps.createStep(Step.PARTIAL, input.node(), keys, partialCalls),
        false,
        input.mapPartitioning(keys::indexOf));
  }

  private static Expression createCondition(BuiltInScalar function, Expression... arguments) {
    return Expressions.createCall(function, Expressions.BOOLEAN, arguments);
  }

  private static Expression createCase(Expression condition, Expression value, Expression other) {
    return condition.equals(Expressions.TRUE)
        ? value
        : Expressions.createCall(BuiltInScalar.CASE, value.getType(), condition, value, other);
  }
}
