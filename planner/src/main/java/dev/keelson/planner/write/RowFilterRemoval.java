package dev.keelson.planner.write;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.ProjectNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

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
    JoinNode join = node.getOperator().getJoin();
    OptionalInt keyInput = findKeyInput(node, columns);
    if (keyInput.isPresent() && Joins.isFiltering(join.getType())) {
      return inputs.getFirst().selectColumns(join.getOutputColumnsList());
    }
    if (keyInput.isPresent() && join.getType() == JoinNode.Type.INNER) {
      JoinNode.Type outerType = keyInput.getAsInt() == 0 ? JoinNode.Type.LEFT : JoinNode.Type.RIGHT;
      return Joins.createJoin(
          join.toBuilder().setType(outerType), inputs.getFirst(), inputs.getLast());
    }
    return inputs.equals(node.getInputs()) ? node : new LogicalNode(node.getOperator(), inputs);
  }

  /** Returns the index of the input that {@code node} joins on one of {@code columns}, if any. */
  private static OptionalInt findKeyInput(LogicalNode node, BitSet columns) {
    if (!node.getOperator().hasJoin()) {
      return OptionalInt.empty();
    }
    return columns.stream()
        .map(node.getOperator().getJoin()::getOutputColumns)
        .filter(Expressions.findColumns(Joins.listConjuncts(node))::get)
        .map(column -> ColumnSource.getInputIndex(node, column))
        .findFirst();
  }

  /** Returns {@code keys} and the columns that {@code node} looks up by one of them. */
  private static BitSet addLookupColumns(LogicalNode node, BitSet keys) {
    BitSet columns = (BitSet) keys.clone();
    findKeyInput(node, keys)
        .ifPresent(
            keyInput ->
                IntStream.range(0, node.getColumnCount())
                    .filter(
                        column ->
                            ColumnSource.getInputIndex(
                                    node, node.getOperator().getJoin().getOutputColumns(column))
                                != keyInput)
                    .forEach(columns::set));
    return columns;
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
    BitSet keys = addLookupColumns(node.getInput(0), operands);
    List<Expression> conjuncts = new ArrayList<>(Nodes.listConjuncts(project));
    conjuncts.replaceAll(
        conjunct ->
            Expressions.findColumns(conjunct).intersects(keys)
                ? PartitionSelection.weakenCondition(conjunct, column -> !keys.get(column))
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
