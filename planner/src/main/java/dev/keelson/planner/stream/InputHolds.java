package dev.keelson.planner.stream;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.planner.migration.OperatorDigests;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the rows that exist only inside a version of a followed table from the operators that can
 * fail on them. Such rows are the results of stateful operators, and the pairs that a join forms.
 */
final class InputHolds {

  private static final Set<PlanNode.KindCase> AGGREGATING_KINDS =
      Set.of(PlanNode.KindCase.AGGREGATE, PlanNode.KindCase.WINDOW);
  private static final Set<PlanNode.KindCase> RANKING_KINDS =
      Set.of(PlanNode.KindCase.SORT, PlanNode.KindCase.TOP_RANK);

  private final Sources sources;

  private final OperatorDigests digests;
  private final Map<LogicalNode, StreamRelation> heldRelations = new HashMap<>();
  private final Multiset<String> usedDigests = HashMultiset.create();

  InputHolds(Sources sources) {
    this.sources = sources;

    this.digests = new OperatorDigests(sources::isUnbounded);
  }

  /** {@code relation} has the rows of input {@code inputIndex} of a projection or a join. */
  StreamRelation holdIfNeeded(LogicalNode consumer, int inputIndex, StreamRelation relation) {
    LogicalNode input = consumer.getInput(inputIndex);
    if (!relation.isChanging() || !sources.readsVersions(input) || !canFail(consumer)) {
      return relation;
    }
    return heldRelations.computeIfAbsent(input, _ -> addHold(input, relation));
  }

  /** Returns whether an overflow in {@code node} may wait for the end of a version. */
  boolean canDeferErrors(LogicalNode node) {
    return sources.readsVersions(node);
  }

  /** The id identifies the held rows, so a resume can tell whether its plan continues them. */
  private StreamRelation addHold(LogicalNode input, StreamRelation relation) {
    String digest = digests.computeOperatorDigest(input);
    StreamRelation partitioned =
        relation.partitioning() == null
            ? relation.addExchange(Nodes.listRange(0, input.getColumnCount()))
            : relation;
    return partitioned.addHold("hold-%s-input%d".formatted(digest, usedDigests.add(digest, 1)));
  }

  /** Arithmetic counts only for aggregates, because other values are those of a whole version. */
  private boolean canFail(LogicalNode consumer) {
    PlanNode operator = consumer.getOperator();
    List<Expression> expressions =
        operator.hasJoin()
            ? List.of(operator.getJoin().getResidualCondition())
            : Nodes.listExpressions(operator.getProject());
    List<LogicalNode> nodes =
        new LogicalPlan(List.of(consumer))
            .listNodes().stream().filter(sources::isUnbounded).toList();
    if (nodes.stream().anyMatch(node -> AGGREGATING_KINDS.contains(node.getKind()))
        && !expressions.stream().allMatch(Predicates::isTotalFunction)) {
      return true;
    }
    return (operator.getJoin().getType() == JoinNode.Type.SINGLE
            || expressions.stream().anyMatch(Predicates::needsGuard))
        && nodes.stream().anyMatch(this::isStateful);
  }

  private boolean isStateful(LogicalNode node) {
    return AGGREGATING_KINDS.contains(node.getKind())
        || RANKING_KINDS.contains(node.getKind())
        || (node.getOperator().hasJoin()
            && node.getInputs().stream().allMatch(sources::isUnbounded));
  }
}
