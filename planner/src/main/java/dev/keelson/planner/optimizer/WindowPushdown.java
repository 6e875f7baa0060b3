package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import java.util.ArrayList;
import java.util.List;

/**
 * Moves a window below a LEFT join that emits each probe row once, if it reads only probe columns.
 * The window's shuffle then has fewer columns, and does not wait for the join's build input.
 */
final class WindowPushdown {
  /** A join with more keys may need a shuffle, which would discard the window's partitioning. */
  private static final double MAX_BUILD_KEY_COUNT = 500_000;

  private WindowPushdown() {}

  static void pushWindows(LogicalPlan plan, JoinCardinality cardinality) {
    LogicalPlan.Consumers consumers = plan.findConsumers();
    for (LogicalNode node : plan.listNodes()) {
      if (node.getOperator().hasWindow()
          && !consumers.isShared(node.getInput(0))
          && isSmallLookup(node.getInput(0), cardinality)
          && readsOnlyProbeColumns(node.getOperator().getWindow(), node.getInput(0))) {
        pushWindow(node);
      }
    }
  }

  private static boolean isSmallLookup(LogicalNode node, JoinCardinality cardinality) {
    JoinNode join = node.getOperator().getJoin();
    return join.getType() == JoinNode.Type.LEFT
        && UniqueKeys.isUnique(node.getInput(1), join.getBuildKeyColumnsList())
        && join.getBuildKeyColumnsList().stream()
                .mapToDouble(key -> cardinality.estimateDistinctCount(node.getInput(1), key))
                .reduce(1, (left, right) -> left * right)
            <= MAX_BUILD_KEY_COUNT;
  }

  private static boolean readsOnlyProbeColumns(WindowNode window, LogicalNode joinNode) {
    List<Integer> columns = new ArrayList<>(window.getPartitionColumnsList());
    window.getOrderList().forEach(key -> columns.add(key.getColumnIndex()));
    for (WindowCall call : window.getCallsList()) {
      AggregateCall function = call.getFunction();
      columns.addAll(function.getArgumentColumnsList());
      function.getOrderList().forEach(key -> columns.add(key.getColumnIndex()));
      if (function.hasFilterColumn()) {
        columns.add(function.getFilterColumn());
      }
    }
    return columns.stream()
        .map(joinNode.getOperator().getJoin()::getOutputColumns)
        .allMatch(column -> column < joinNode.getInput(0).getColumnCount());
  }

  private static void pushWindow(LogicalNode node) {
    LogicalNode joinNode = node.getInput(0);
    List<Integer> joinOutputs = joinNode.getOperator().getJoin().getOutputColumnsList();
    LogicalNode probe = joinNode.getInput(0);
    int probeCount = probe.getColumnCount();
    // The window keeps its column indexes. NULLs stand for the build columns until they are pruned.
    List<Expression> windowInputs = new ArrayList<>();
    for (int column : joinOutputs) {
      windowInputs.add(
          column < probeCount
              ? probe.getColumn(column)
              : Expressions.createNull(joinNode.getTypes().get(windowInputs.size())));
    }
    List<Integer> probeColumns = new ArrayList<>();
    probe.getColumns().forEach(column -> probeColumns.add(Nodes.findOrAdd(windowInputs, column)));
    LogicalNode window =
        Nodes.createWindow(
                probe.addProject(windowInputs), node.getOperator().getWindow().toBuilder())
            .setName(node.getName());
    probeColumns.addAll(Nodes.listRange(windowInputs.size(), window.getColumnCount()));
    int callCount = probeColumns.size() - probeCount;
    List<Integer> outputs =
        Nodes.concatenate(
            joinOutputs.stream()
                .map(column -> column < probeCount ? column : column + callCount)
                .toList(),
            Nodes.listRange(probeCount, probeCount + callCount));
    node.replaceWith(
        Joins.widenProbe(joinNode, window.selectColumns(probeColumns)).selectColumns(outputs));
  }
}
