package dev.keelson.planner.optimizer;

import com.google.common.collect.Lists;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.ScanSplit;
import dev.keelson.protocol.planner.PinnedSplit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Lets an aggregation read the input of another, if that has the same rows and more columns. {@link
 * NodeSharing} misses these, because it compares nodes after their columns are pruned. A typical
 * query divides the sum of each group by the sum of all rows.
 */
final class AggregateInputSharing {
  /** The search compares each pair of inputs. */
  private static final int MAX_INPUT_COUNT = 64;

  private final LogicalPlan.Consumers consumers;
  private final TableStatistics statistics;

  private AggregateInputSharing(LogicalPlan.Consumers consumers, TableStatistics statistics) {
    this.consumers = consumers;
    this.statistics = statistics;
  }

  static void shareInputs(LogicalPlan plan, TableStatistics statistics) {
    List<LogicalNode> inputs =
        plan.listNodes().stream()
            .filter(node -> node.getOperator().hasAggregate())
            .map(node -> skipProjections(node.getInput(0)))
            .filter(node -> node.getOperator().hasJoin() || node.getOperator().hasProject())
            .distinct()
            .limit(MAX_INPUT_COUNT)
            .sorted(Comparator.comparingInt(LogicalNode::getColumnCount).reversed())
            .toList();
    if (inputs.size() < 2) {
      return;
    }
    AggregateInputSharing sharing = new AggregateInputSharing(plan.findConsumers(), statistics);
    List<LogicalNode> retainedInputs = new ArrayList<>();
    for (LogicalNode input : inputs) {
      if (retainedInputs.stream().noneMatch(other -> sharing.tryReplaceNode(input, other))) {
        retainedInputs.add(input);
      }
    }
  }

  private static LogicalNode skipProjections(LogicalNode node) {
    return node.getOperator().hasProject() && !node.getOperator().getProject().hasCondition()
        ? skipProjections(node.getInput(0))
        : node;
  }

  private boolean tryReplaceNode(LogicalNode node, LogicalNode other) {
    Optional<List<Integer>> columns = mapColumns(node, other);
    columns.ifPresent(
        indexes ->
            node.replaceWith(
                other.addProject(List.of(), indexes.stream().map(other::getColumn).toList())));
    return columns.isPresent();
  }

  /**
   * Returns the index in {@code other} of each column of {@code node}, if both have the same rows.
   */
  private Optional<List<Integer>> mapColumns(LogicalNode node, LogicalNode other) {
    if (node.equals(other)) {
      return Optional.of(Nodes.listRange(0, node.getColumnCount()));
    }
    // A shared node is computed anyway. Stopping at it also keeps the search linear.
    if (node.getKind() != other.getKind()
        || !Nodes.isDeterministic(node.getOperator())
        || !Nodes.isDeterministic(other.getOperator())
        || (consumers.isShared(node) && !node.getOperator().hasScan())) {
      return Optional.empty();
    }
    return switch (node.getKind()) {
      case SCAN -> mapScanColumns(node, other);
      case PROJECT ->
          mapColumns(node.getInput(0), other.getInput(0))
              .flatMap(
                  columns ->
                      mapProjectColumns(
                          node.getOperator().getProject(),
                          other.getOperator().getProject(),
                          columns));
      case JOIN -> mapJoinColumns(node, other);
      default -> Optional.empty();
    };
  }

  private Optional<List<Integer>> mapScanColumns(LogicalNode node, LogicalNode other) {
    ScanNode scan = node.getOperator().getScan();
    ScanNode otherScan = other.getOperator().getScan();
    return findIndexes(scan.getColumnsList(), otherScan.getColumnsList())
        .filter(
            _ ->
                scan.toBuilder()
                        .clearColumns()
                        .build()
                        .equals(otherScan.toBuilder().clearColumns().build())
                    && listSplits(node).equals(listSplits(other)));
  }

  private List<ScanSplit> listSplits(LogicalNode scan) {
    return Lists.transform(statistics.getSplits(scan), PinnedSplit::getSplit);
  }

  private static Optional<List<Integer>> mapProjectColumns(
      ProjectNode project, ProjectNode other, List<Integer> inputColumns) {
    return remapColumns(Nodes.listConjuncts(project), inputColumns)
            .equals(Nodes.listConjuncts(other))
        ? findIndexes(
            remapColumns(project.getProjectionsList(), inputColumns), other.getProjectionsList())
        : Optional.empty();
  }

  private Optional<List<Integer>> mapJoinColumns(LogicalNode node, LogicalNode other) {
    List<Integer> inputColumns = new ArrayList<>();
    for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
      int offset = inputIndex * other.getInput(0).getColumnCount();
      Optional<List<Integer>> columns =
          mapColumns(node.getInput(inputIndex), other.getInput(inputIndex));
      if (columns.isEmpty()) {
        return Optional.empty();
      }
      columns.get().forEach(column -> inputColumns.add(offset + column));
    }
    JoinNode join = node.getOperator().getJoin();
    JoinNode otherJoin = other.getOperator().getJoin();
    return join.getType() == otherJoin.getType()
            && remapColumns(Joins.listConjuncts(node), inputColumns)
                .equals(Joins.listConjuncts(other))
        ? findIndexes(
            Lists.transform(join.getOutputColumnsList(), inputColumns::get),
            otherJoin.getOutputColumnsList())
        : Optional.empty();
  }

  private static List<Expression> remapColumns(
      List<Expression> expressions, List<Integer> columns) {
    return expressions.stream().map(term -> Expressions.remapColumns(term, columns::get)).toList();
  }

  private static <T> Optional<List<Integer>> findIndexes(List<T> elements, List<T> superset) {
    return Optional.of(elements.stream().map(superset::indexOf).toList())
        .filter(indexes -> !indexes.contains(-1));
  }
}
