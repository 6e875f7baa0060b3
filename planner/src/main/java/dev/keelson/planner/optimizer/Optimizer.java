package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Recursions;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortKey;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The rewrites that do not depend on measured sizes. Scan and root nodes keep their identity. */
public final class Optimizer {
  private Optimizer() {}

  /** Brings each scan to the columns and the condition with which its splits can be listed. */
  public static void simplifyPlan(LogicalPlan plan, boolean isStream) {
    SortRemoval.removeUnobservableSorts(plan, isStream);
    if (!isStream) {
      plan.listNodes().forEach(ConditionNormalizer::normalizeConditions);
    }
    FunctionKeyPushdown.pushKeys(plan);
    // A stream job's state must not depend on the filters above it, which a resume may edit.
    FilterPushdown.pushFilters(plan, !isStream);
    narrowPlan(plan);
    NestingLimits.checkPlanDepth(plan);
    if (!isStream) {
      plan.listNodes().forEach(ScanConditions::rewriteFilter);
    }
  }

  /**
   * Makes a simplified plan executable.
   *
   * @param statistics absent for a stream job, whose plan must not change with its input
   */
  public static void finishPlan(LogicalPlan plan, Optional<TableStatistics> statistics) {
    for (LogicalNode node : plan.listNodes()) {
      if (node.getOperator().hasJoin()) {
        JoinKeys.extractKeys(node);
      }
    }
    narrowPlan(plan);
    if (statistics.isPresent()) {
      plan.listNodes().forEach(node -> RangeSelectivity.annotateFilter(node, statistics.get()));
      InequalityReduction.reduceJoins(plan, new JoinCardinality(statistics.get()));
      plan.listNodes().forEach(SelectionAggregates::rewriteAggregate);
      DistinctArrays.rewriteAggregates(plan);
      plan.listNodes().forEach(DistinctRemoval::removeIfRedundant);
      LeftJoinPullUp.pullUpJoins(plan, new JoinCardinality(statistics.get()));
      SemiJoinPushdown.pushSemiJoins(plan, new JoinCardinality(statistics.get()));
      JoinOrdering.orderJoins(plan, new JoinCardinality(statistics.get()));
      plan.listNodes().forEach(new JoinCardinality(statistics.get())::annotateJoin);
      LeftJoinBypass.bypassJoins(plan);
      WindowPushdown.pushWindows(plan, new JoinCardinality(statistics.get()));
      plan.listNodes().forEach(WindowDistances::annotateWindow);
      DisjunctiveJoins.splitJoins(plan, statistics.get());
      MembershipJoins.addKeys(plan, statistics.get());
      plan.listNodes().forEach(NestedLoopOperands::precomputeOperands);
      TopRowThreshold.addThresholds(plan, statistics.get());
      ProjectMerging.mergeProjects(plan);
      ExpressionPushdown.pushExpressions(plan, new JoinCardinality(statistics.get()));
      narrowPlan(plan);
      SemiJoinConversion.convertJoins(plan, new JoinCardinality(statistics.get()));
      ColumnMasking.maskColumns(plan);
      ProjectMerging.mergeProjects(plan);
      NodeSharing.mergeEqualNodes(plan, statistics.get());
      AggregateInputSharing.shareInputs(plan, statistics.get());
      SemiJoinReduction.addSemiJoins(plan, statistics.get());
      GroupingSetsAggregation.addPartialSteps(plan);
      PartialAggregatePushdown.pushAggregates(plan, new JoinCardinality(statistics.get()));
      EarlyLimit.addHeads(plan, statistics.get());
      KeyCardinality keys =
          new KeyCardinality(statistics.get(), new JoinCardinality(statistics.get()));
      plan.listNodes().forEach(keys::annotateAggregate);
    }
    plan.listNodes().forEach(NestingLimits::flattenExpressions);
    plan.listNodes().forEach(Optimizer::addTieBreakers);
  }

  /** Prepares each WITH RECURSIVE of a finished plan for the stage planner. */
  public static void closeRecursions(LogicalPlan plan) {
    plan.listNodes().stream()
        .filter(node -> node.getOperator().hasRecursion())
        .forEach(Recursions::closeRecursion);
  }

  private static void narrowPlan(LogicalPlan plan) {
    ColumnPruning.pruneColumns(plan);
    ProjectMerging.mergeProjects(plan);
  }

  /** Makes each order total, so that no result depends on the order in which rows arrive. */
  private static void addTieBreakers(LogicalNode node) {
    PlanNode.Builder operator = node.getOperator().toBuilder();
    switch (node.getKind()) {
      case SORT -> {
        var sort = operator.getSortBuilder();
        sort.addAllKeys(listOtherColumns(node, List.of(), sort.getKeysList()));
      }
      case WINDOW -> {
        var window = operator.getWindowBuilder();
        window.addAllTieBreakers(
            listOtherColumns(node, window.getPartitionColumnsList(), window.getOrderList()));
      }
      case TOP_RANK -> {
        var topRank = operator.getTopRankBuilder();
        topRank.addAllTieBreakers(
            listOtherColumns(node, topRank.getPartitionColumnsList(), topRank.getOrderList()));
      }
      default -> {
        return;
      }
    }
    node.setOperator(operator);
  }

  private static List<SortKey> listOtherColumns(
      LogicalNode node, List<Integer> partitionColumns, List<SortKey> order) {
    Set<Integer> usedColumns = new HashSet<>(partitionColumns);
    order.forEach(key -> usedColumns.add(key.getColumnIndex()));
    return Nodes.listRange(0, node.getInput(0).getColumnCount()).stream()
        .filter(column -> !usedColumns.contains(column))
        .map(Nodes::createSortKey)
        .toList();
  }
}
