package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.optimizer.MovableCall.Conditional;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.AggregateNode.Step;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.ProjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Aggregates partially before the joins that only look up string keys, or the conditions of
 * conditional aggregates. The partial step groups by the join keys instead, so the strings and the
 * conditions are processed once per group and not per row. It passes rows through if it removes
 * few, which bounds the cost of a wrong choice.
 */
final class PartialAggregatePushdown {
  /** One string is grouped about as fast as the join key that would replace it. */
  private static final int MIN_STRING_KEY_COUNT = 2;

  private static final int MIN_CONDITION_COUNT = 2;
  private static final double MIN_ROWS_PER_CONDITION_GROUP = 16;
  private static final double MIN_ROWS_PER_LOOKUP_ROW = 4;

  /** A join that drops more rows than this should precede the aggregation of string keys. */
  private static final double MIN_RETAINED_FRACTION = 0.5;

  private final LogicalPlan.Consumers consumers;
  private final JoinCardinality cardinality;

  /**
   * An aggregation of the output of a node.
   *
   * @param hasSavings whether a partial step would save work in every join above the node
   */
  private record Request(List<Integer> keyColumns, List<MovableCall> calls, boolean hasSavings) {}

  private PartialAggregatePushdown(LogicalPlan.Consumers consumers, JoinCardinality cardinality) {
    this.consumers = consumers;
    this.cardinality = cardinality;
  }

  /** No column pruning may follow, because it expects only the SINGLE step. */
  static void pushAggregates(LogicalPlan plan, JoinCardinality cardinality) {
    PartialAggregatePushdown pushdown =
        new PartialAggregatePushdown(plan.findConsumers(), cardinality);
    plan.listNodes().stream()
        .filter(AggregateSteps::isDecomposable)
        .forEach(pushdown::pushAggregate);
  }

  private void pushAggregate(LogicalNode node) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    LogicalNode input = node.getInput(0);
    Step step = aggregate.getStep() == Step.PARTIAL ? Step.PARTIAL_MERGE : Step.FINAL;
    if (aggregate.getStep() != Step.FINAL) {
      List<MovableCall> calls =
          aggregate.getCallsList().stream()
              .map(call -> MovableCall.create(call, input::getColumn))
              .toList();
      pushBelow(input, new Request(aggregate.getKeyColumnsList(), calls, true))
          .map(
              states ->
                  AggregateSteps.mergeStates(
                      step, states, aggregate.getKeyColumnsCount(), aggregate.getCallsList()))
          .ifPresent(node::replaceWith);
    }
  }

  /**
   * Returns a replacement of {@code node} that emits the keys of {@code request} and then the
   * states of its calls, if a partial step below it pays.
   */
  private Optional<LogicalNode> pushBelow(LogicalNode node, Request request) {
    if (consumers.isShared(node) || !Nodes.isDeterministic(node.getOperator())) {
      return Optional.empty();
    }
    return switch (node.getKind()) {
      case PROJECT -> pushBelowProject(node, request);
      case JOIN -> pushBelowJoin(node, request);
      default -> Optional.empty();
    };
  }

  private Optional<LogicalNode> pushBelowProject(LogicalNode node, Request request) {
    ProjectNode project = node.getOperator().getProject();
    List<Expression> keys = request.keyColumns().stream().map(project::getProjections).toList();
    if (project.hasCondition() || !keys.stream().allMatch(Expression::hasColumnIndex)) {
      return Optional.empty();
    }
    List<MovableCall> calls =
        request.calls().stream()
            .map(
                call ->
                    call.mapOperands(
                        term -> Expressions.substituteColumns(term, project::getProjections)))
            .toList();
    return pushBelow(
        node.getInput(0),
        new Request(
            keys.stream().map(Expression::getColumnIndex).toList(), calls, request.hasSavings()));
  }

  private Optional<LogicalNode> pushBelowJoin(LogicalNode original, Request request) {
    LogicalNode node = original.copyNode();
    if (Joins.canSwapInputs(node.getOperator().getJoin().getType())
        && cardinality.estimateRows(node.getInput(0))
            < cardinality.estimateRows(node.getInput(1))) {
      Joins.swapInputs(node);
    }
    JoinNode join = node.getOperator().getJoin();
    LogicalNode probe = node.getInput(0);
    List<Conditional> calls =
        request.calls().stream()
            .map(
                call ->
                    call.mapOperands(
                        term -> Expressions.remapColumns(term, join::getOutputColumns)))
            .flatMap(call -> call.separateCondition(probe.getColumnCount()).stream())
            .toList();
    if (!isLookup(node) || calls.size() < request.calls().size()) {
      return Optional.empty();
    }
    List<Integer> keySources = request.keyColumns().stream().map(join::getOutputColumns).toList();
    List<Integer> probeKeys =
        Stream.concat(join.getProbeKeyColumnsList().stream(), keySources.stream())
            .filter(column -> column < probe.getColumnCount())
            .distinct()
            .toList();
    boolean hasSavings =
        (request.hasSavings() && looksUpStringKeys(node, keySources))
            || savesConditions(probe, probeKeys, calls);
    Request probeRequest =
        new Request(
            probeKeys, calls.stream().map(Conditional::inner).distinct().toList(), hasSavings);
    return pushBelow(probe, probeRequest)
        .or(() -> hasSavings ? Optional.of(addPartialStep(probe, probeRequest)) : Optional.empty())
        .map(states -> joinStates(node, states, probeRequest, keySources, calls));
  }

  /**
   * Applies the join {@code node} to {@code states}, the result of {@code probeRequest}.
   *
   * @param keySources the keys to emit, as columns of the inputs of {@code node}
   */
  private static LogicalNode joinStates(
      LogicalNode node,
      LogicalNode states,
      Request probeRequest,
      List<Integer> keySources,
      List<Conditional> calls) {
    JoinNode join = node.getOperator().getJoin();
    int probeCount = node.getInput(0).getColumnCount();
    List<Integer> probeKeys = probeRequest.keyColumns();
    List<Expression> columns = Joins.listInputColumns(states, node.getInput(1));
    IntFunction<Expression> findColumn =
        source ->
            columns.get(
                source < probeCount
                    ? probeKeys.indexOf(source)
                    : states.getColumnCount() + source - probeCount);
    List<Expression> outputs = new ArrayList<>();
    keySources.forEach(source -> outputs.add(findColumn.apply(source)));
    for (Conditional call : calls) {
      int start =
          probeKeys.size()
              + probeRequest.calls().stream()
                  .takeWhile(other -> !other.equals(call.inner()))
                  .mapToInt(MovableCall::getStateColumnCount)
                  .sum();
      outputs.addAll(
          call.maskState(
              columns.subList(start, start + call.inner().getStateColumnCount()),
              Expressions.substituteColumns(call.condition(), findColumn)));
    }
    List<Integer> joinColumns =
        outputs.stream()
            .flatMap(output -> Expressions.findColumns(output).stream().boxed())
            .distinct()
            .toList();
    JoinNode.Builder lookup =
        join.toBuilder()
            .clearProbeKeyColumns()
            .clearOutputColumns()
            .addAllOutputColumns(joinColumns);
    join.getProbeKeyColumnsList().forEach(key -> lookup.addProbeKeyColumns(probeKeys.indexOf(key)));
    return Joins.createJoin(lookup, states, node.getInput(1))
        .setName(node.getName())
        .addProject(
            outputs.stream()
                .map(output -> Expressions.remapColumns(output, joinColumns::indexOf))
                .toList());
  }

  private boolean isLookup(LogicalNode node) {
    JoinNode join = node.getOperator().getJoin();
    double buildRows = cardinality.estimateRows(node.getInput(1));
    return (join.getType() == JoinNode.Type.INNER || join.getType() == JoinNode.Type.LEFT)
        && !join.hasResidualCondition()
        && buildRows <= cardinality.estimateRows(node.getInput(0))
        && buildRows * MIN_ROWS_PER_LOOKUP_ROW
            <= cardinality.estimateUnfilteredRows(node.getInput(0));
  }

  private boolean looksUpStringKeys(LogicalNode node, List<Integer> keySources) {
    LogicalNode build = node.getInput(1);
    long stringKeyCount =
        keySources.stream()
            .map(source -> source - node.getInput(0).getColumnCount())
            .filter(
                column -> column >= 0 && build.getTypes().get(column).equals(Expressions.VARCHAR))
            .count();
    return stringKeyCount >= MIN_STRING_KEY_COUNT
        && cardinality.estimateRows(build)
            >= MIN_RETAINED_FRACTION * cardinality.estimateUnfilteredRows(build);
  }

  /**
   * The join may be selective, because its key filter passes through a partial step to the scan.
   */
  private boolean savesConditions(
      LogicalNode probe, List<Integer> probeKeys, List<Conditional> calls) {
    return calls.stream().filter(call -> !call.condition().equals(Expressions.TRUE)).count()
            >= MIN_CONDITION_COUNT
        && MIN_ROWS_PER_CONDITION_GROUP * cardinality.estimateGroupCount(probe, probeKeys)
            <= cardinality.estimateRows(probe);
  }

  private static LogicalNode addPartialStep(LogicalNode input, Request request) {
    List<Expression> columns = new ArrayList<>();
    request.keyColumns().forEach(column -> columns.add(input.getColumn(column)));
    List<AggregateCall> calls =
        request.calls().stream().map(call -> call.bindOperands(columns)).toList();
    return AggregateSteps.createStep(
        Step.PARTIAL,
        input.addProject(columns),
        Nodes.listRange(0, request.keyColumns().size()),
        calls);
  }
}
