package dev.keelson.planner.job;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ProjectNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Removes the filters on some columns from a plan. A filter on a join's key applies to both inputs,
 * but the optimizer may have moved it into only one of them.
 */
final class RowFilterRemoval {
  private record Request(LogicalNode node, BitSet columns) {}

  private final UnaryOperator<LogicalNode> copyScan;
  private final Map<Request, LogicalNode> results = new HashMap<>();

  /** {@code copyScan} returns a separate scan, so that the query's own keeps its pushed filters. */
  RowFilterRemoval(UnaryOperator<LogicalNode> copyScan) {
    this.copyScan = copyScan;
  }

  /**
   * Returns {@code node} without the conjuncts that read {@code columns}: itself, if it has none.
   */
  LogicalNode removeFilters(LogicalNode node, BitSet columns) {
    Request request = new Request(node, columns);
    LogicalNode result = results.get(request);
    if (result == null) {
      result =
          columns.isEmpty() || node.getOperator().hasRecursion()
              ? node
              : rebuildNode(node, columns);
      results.put(request, result);
    }
    return result;
  }

  private LogicalNode rebuildNode(LogicalNode node, BitSet columns) {
    if (node.getOperator().hasProject()) {
      return rebuildProject(node, findOperands(node, columns, node.getInput(0)));
    }
    List<LogicalNode> inputs =
        node.getInputs().stream()
            .map(input -> removeFilters(input, findOperands(node, columns, input)))
            .toList();
    return inputs.equals(node.getInputs()) ? node : new LogicalNode(node.getOperator(), inputs);
  }

  private static BitSet findOperands(LogicalNode node, BitSet columns, LogicalNode input) {
    BitSet operands = new BitSet();
    columns.stream()
        .mapToObj(column -> new ColumnSource(node, column).listOperands())
        .flatMap(List::stream)
        .filter(operand -> operand.node().equals(input))
        .forEach(operand -> operands.set(operand.column()));
    return operands;
  }

  private LogicalNode rebuildProject(LogicalNode node, BitSet operands) {
    ProjectNode project = node.getOperator().getProject();
    LogicalNode input = removeFilters(node.getInput(0), operands);
    List<Expression> conjuncts = new ArrayList<>(Nodes.listConjuncts(project));
    conjuncts.replaceAll(
        conjunct ->
            Expressions.findColumns(conjunct).intersects(operands)
                ? PartitionSelection.weakenCondition(conjunct, column -> !operands.get(column))
                : conjunct);
    conjuncts.removeIf(Expressions.TRUE::equals);
    if (conjuncts.equals(Nodes.listConjuncts(project)) && input.equals(node.getInput(0))) {
      return node;
    }
    // A removed conjunct may have guarded the other expressions.
    conjuncts.replaceAll(Predicates::replaceFailureByNull);
    return (input.getOperator().hasScan() ? copyScan.apply(input) : input)
        .addProject(
            conjuncts,
            project.getProjectionsList().stream().map(Predicates::replaceFailureByNull).toList());
  }
}
