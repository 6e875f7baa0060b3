package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.ProjectNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A LEFT join whose build input is unique on the keys emits each probe row once. A consumer that
 * reads only probe columns can therefore skip the join, and need not wait for its build input.
 */
final class LeftJoinBypass {
  private LeftJoinBypass() {}

  static void bypassJoins(LogicalPlan plan) {
    LogicalPlan.Consumers consumers = plan.findConsumers();
    for (LogicalNode node : plan.listNodes()) {
      JoinNode join = node.getOperator().getJoin();
      if (join.getType() != JoinNode.Type.LEFT
          || !Nodes.isDeterministic(node.getOperator())
          || !UniqueKeys.isUnique(node.getInput(1), join.getBuildKeyColumnsList())) {
        continue;
      }
      LogicalNode probe = node.getInput(0);
      List<Edge> edges = consumers.getEdges(node);
      if (join.getOutputColumnsList().stream()
          .allMatch(column -> column < probe.getColumnCount())) {
        List<Expression> columns =
            join.getOutputColumnsList().stream().map(probe::getColumn).toList();
        node.replaceWith(probe.addProject(List.of(), columns));
      } else if (edges.size() == 1 && edges.getFirst().consumer().getOperator().hasProject()) {
        LogicalNode view = edges.getFirst().consumer();
        splitView(node, view, consumers.getEdges(view));
      }
    }
  }

  /** Moves the projections of {@code view} that its bypassing consumers read below the join. */
  private static void splitView(LogicalNode joinNode, LogicalNode view, List<Edge> viewEdges) {
    ProjectNode project = view.getOperator().getProject();
    JoinNode join = joinNode.getOperator().getJoin();
    LogicalNode probe = joinNode.getInput(0);
    int probeCount = probe.getColumnCount();
    List<Expression> outputs =
        project.getProjectionsList().stream()
            .map(output -> Expressions.remapColumns(output, join::getOutputColumns))
            .toList();
    List<LogicalNode> readers = new ArrayList<>();
    BitSet movedOutputs = new BitSet();
    for (Edge edge : viewEdges) {
      BitSet columns =
          Expressions.findColumns(
              Nodes.listExpressions(edge.consumer().getOperator().getProject()));
      if (edge.consumer().getOperator().hasProject()
          && columns.stream()
              .allMatch(
                  column -> Expressions.findColumns(outputs.get(column)).length() <= probeCount)) {
        readers.add(edge.consumer());
        movedOutputs.or(columns);
      }
    }
    if (project.hasCondition() || readers.isEmpty()) {
      return;
    }

    List<Expression> probeColumns = probe.getColumns();
    int[] probeIndexes = new int[outputs.size()];
    movedOutputs.stream()
        .forEach(
            column ->
                probeIndexes[column] =
                    Expressions.findOrAddValue(probeColumns, outputs.get(column)));
    LogicalNode newProbe = probe.addProject(probeColumns).setName(view.getName());
    readers.forEach(
        reader -> Nodes.redirectProject(reader, newProbe, column -> probeIndexes[column]));

    LogicalNode newJoin = Joins.widenProbe(joinNode, newProbe);
    int addedCount = probeColumns.size() - probeCount;
    List<Expression> newOutputs = new ArrayList<>();
    for (int column = 0; column < outputs.size(); column++) {
      newOutputs.add(
          movedOutputs.get(column)
              ? newJoin.getColumn(probeIndexes[column])
              : Expressions.remapColumns(
                  outputs.get(column), index -> index < probeCount ? index : index + addedCount));
    }
    view.replaceWith(newJoin.addProject(List.of(), newOutputs));
  }
}
