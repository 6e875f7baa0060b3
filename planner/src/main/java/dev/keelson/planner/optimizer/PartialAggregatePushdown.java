package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.AggregateNode.Step;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.ProjectNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Aggregates partially before the joins that only look up string keys. The partial step groups by
 * the join keys instead, so the strings are gathered and compared once per group and not per row.
 * It passes rows through if it removes few, which bounds the cost of a wrong choice.
 */
final class PartialAggregatePushdown {
  /** One string is grouped about as fast as the join key that would replace it. */
  private static final int MIN_STRING_KEY_COUNT = 2;

  private static final double MIN_ROWS_PER_LOOKUP_ROW = 4;

  /** A join that drops more rows than this should precede the aggregation. */
  private static final double MIN_RETAINED_FRACTION = 0.5;

  private final LogicalPlan.Consumers consumers;
  private final JoinCardinality cardinality;
  private final List<AggregateCall> calls;
  private final List<Integer> operandColumns;

  private PartialAggregatePushdown(
      LogicalPlan.Consumers consumers, JoinCardinality cardinality, List<AggregateCall> calls) {
    this.consumers = consumers;
    this.cardinality = cardinality;
    this.calls = calls;
    this.operandColumns = AggregateSteps.listOperandColumns(calls);
  }

  /** No column pruning may follow, because it expects only the SINGLE step. */
  static void pushAggregates(LogicalPlan plan, JoinCardinality cardinality) {
    LogicalPlan.Consumers consumers = plan.findConsumers();
    for (LogicalNode node : plan.listNodes()) {
      if (AggregateSteps.isDecomposable(node)) {
        new PartialAggregatePushdown(
                consumers, cardinality, node.getOperator().getAggregate().getCallsList())
            .pushAggregate(node);
      }
    }
  }

  private void pushAggregate(LogicalNode node) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    LogicalNode input = node.getInput(0);
    Step step = aggregate.getStep() == Step.PARTIAL ? Step.PARTIAL_MERGE : Step.FINAL;
    if (aggregate.getStep() != Step.FINAL) {
      List<Expression> operands = operandColumns.stream().map(input::getColumn).toList();
      pushBelow(input, aggregate.getKeyColumnsList(), operands)
          .map(
              states ->
                  AggregateSteps.mergeStates(step, states, aggregate.getKeyColumnsCount(), calls))
          .ifPresent(node::replaceWith);
    }
  }

  /**
   * Returns a replacement of {@code node} that emits its {@code keyColumns} and then the states of
   * the calls, if a partial step below it pays.
   *
   * @param operands the values of {@code operandColumns}, over the columns of {@code node}
   */
  private Optional<LogicalNode> pushBelow(
      LogicalNode node, List<Integer> keyColumns, List<Expression> operands) {
    if (consumers.isShared(node) || !Nodes.isDeterministic(node.getOperator())) {
      return Optional.empty();
    }
    return switch (node.getKind()) {
      case PROJECT -> pushBelowProject(node, keyColumns, operands);
      case JOIN -> pushBelowJoin(node, keyColumns, operands);
      default -> Optional.empty();
    };
  }

  private Optional<LogicalNode> pushBelowProject(
      LogicalNode node, List<Integer> keyColumns, List<Expression> operands) {
    ProjectNode project = node.getOperator().getProject();
    List<Expression> keys = keyColumns.stream().map(project::getProjections).toList();
    if (project.hasCondition() || !keys.stream().allMatch(Expression::hasColumnIndex)) {
      return Optional.empty();
    }
    return pushBelow(
        node.getInput(0),
        keys.stream().map(Expression::getColumnIndex).toList(),
        Expressions.substituteAll(operands, project::getProjections));
  }

  private Optional<LogicalNode> pushBelowJoin(
      LogicalNode original, List<Integer> keyColumns, List<Expression> operands) {
    LogicalNode node = original.copyNode();
    if (Joins.canSwapInputs(node.getOperator().getJoin().getType())
        && cardinality.estimateRows(node.getInput(0))
            < cardinality.estimateRows(node.getInput(1))) {
      Joins.swapInputs(node);
    }
    JoinNode join = node.getOperator().getJoin();
    LogicalNode probe = node.getInput(0);
    List<Integer> keySources = keyColumns.stream().map(join::getOutputColumns).toList();
    List<Expression> probeOperands =
        operands.stream()
            .map(term -> Expressions.remapColumns(term, join::getOutputColumns))
            .toList();
    if (!looksUpStringKeys(node, keySources)
        || Expressions.findColumns(probeOperands).length() > probe.getColumnCount()
        || !probeOperands.stream().allMatch(Predicates::isTotalFunction)) {
      return Optional.empty();
    }
    List<Integer> probeKeys =
        Stream.concat(join.getProbeKeyColumnsList().stream(), keySources.stream())
            .filter(column -> column < probe.getColumnCount())
            .distinct()
            .toList();
    LogicalNode states =
        pushBelow(probe, probeKeys, probeOperands)
            .orElseGet(() -> addPartialStep(probe, probeKeys, probeOperands));
    JoinNode.Builder lookup = join.toBuilder().clearProbeKeyColumns().clearOutputColumns();
    join.getProbeKeyColumnsList().forEach(key -> lookup.addProbeKeyColumns(probeKeys.indexOf(key)));
    for (int source : keySources) {
      int buildColumn = source - probe.getColumnCount();
      lookup.addOutputColumns(
          buildColumn < 0 ? probeKeys.indexOf(source) : states.getColumnCount() + buildColumn);
    }
    lookup.addAllOutputColumns(Nodes.listRange(probeKeys.size(), states.getColumnCount()));
    return Optional.of(Joins.createJoin(lookup, states, node.getInput(1)).setName(node.getName()));
  }

  private boolean looksUpStringKeys(LogicalNode node, List<Integer> keySources) {
    JoinNode join = node.getOperator().getJoin();
    LogicalNode probe = node.getInput(0);
    LogicalNode build = node.getInput(1);
    long stringKeyCount =
        keySources.stream()
            .map(source -> source - probe.getColumnCount())
            .filter(
                column -> column >= 0 && build.getTypes().get(column).equals(Expressions.VARCHAR))
            .count();
    double buildRows = cardinality.estimateRows(build);
    return (join.getType() == JoinNode.Type.INNER || join.getType() == JoinNode.Type.LEFT)
        && !join.hasResidualCondition()
        && stringKeyCount >= MIN_STRING_KEY_COUNT
        && buildRows >= MIN_RETAINED_FRACTION * cardinality.estimateUnfilteredRows(build)
        && buildRows <= cardinality.estimateRows(probe)
        && buildRows * MIN_ROWS_PER_LOOKUP_ROW <= cardinality.estimateUnfilteredRows(probe);
  }

  private LogicalNode addPartialStep(
      LogicalNode input, List<Integer> keyColumns, List<Expression> operands) {
    List<Expression> keys = keyColumns.stream().map(input::getColumn).toList();
    return AggregateSteps.createStep(
        Step.PARTIAL,
        input.addProject(Nodes.concatenate(keys, operands)),
        Nodes.listRange(0, keys.size()),
        calls.stream()
            .map(
                call ->
                    Nodes.remapCall(call, column -> keys.size() + operandColumns.indexOf(column)))
            .toList());
  }
}
