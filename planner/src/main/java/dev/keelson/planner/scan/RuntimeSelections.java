package dev.keelson.planner.scan;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.NodeAnalysis;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the tables whose files a plan selects only by conditions that the planner cannot evaluate:
 * by a subquery or a join, or above a window or an aggregation.
 */
public final class RuntimeSelections {
  /** The number of paths can be exponential in the number of shared views. */
  private static final int MAX_PATH_COUNT = 64;

  /**
   * {@code node} has one row with one BOOLEAN, which is false if the job selects no file at {@code
   * uri}. It reads nodes of the plan, and has yet to be optimized with them.
   */
  public record Requirement(String uri, LogicalNode node) {}

  private RuntimeSelections() {}

  /** {@code plan} is simplified, and must not yet have the rewrites that copy scans. */
  public static List<Requirement> listRequirements(LogicalPlan plan, TableScans scans) {
    // Only a recursion can read the nodes of its step.
    if (plan.listNodes().stream().anyMatch(node -> node.getOperator().hasRecursion())) {
      return List.of();
    }
    PathAnalysis analysis = new PathAnalysis(scans, plan.findConsumers());
    plan.listNodes().forEach(analysis::getResult);
    ListMultimap<TableSource, RuntimeSelection> paths = LinkedListMultimap.create();
    plan.roots().forEach(root -> paths.putAll(analysis.getResult(root)));
    List<Requirement> requirements = new ArrayList<>();
    for (TableSource source : paths.keySet()) {
      // One file on any path suffices, because a branch for exceptions may select none.
      List<RuntimeSelection> selections = paths.get(source);
      if (selections.stream().allMatch(path -> path.phase() == RuntimeSelection.Phase.CHECKED)
          && selections.stream()
              .map(RuntimeSelection::files)
              .distinct()
              .allMatch(FileValues::fillRows)) {
        requirements.add(
            new Requirement(selections.getFirst().files().getUri(), createTest(selections)));
      }
    }
    return requirements;
  }

  static boolean isSingleRow(LogicalNode node) {
    return switch (node.getKind()) {
      case PROJECT -> isSingleRow(node.getInput(0));
      case AGGREGATE -> node.getOperator().getAggregate().getKeyColumnsCount() == 0;
      case VALUES ->
          node.getOperator().getValues().getRowsCount() == 1 && node.getColumnCount() == 0;
      case JOIN ->
          node.getOperator().getJoin().getType() == JoinNode.Type.SINGLE
              && isSingleRow(node.getInput(0));
      default -> false;
    };
  }

  private static LogicalNode createTest(List<RuntimeSelection> selections) {
    List<Expression> marker = List.of(Expressions.TRUE);
    List<LogicalNode> evidence = new ArrayList<>();
    for (RuntimeSelection selection : selections) {
      evidence.add(selection.rows().addProject(marker));
      // A subquery without a value names no file, so no upload is missing.
      for (LogicalNode selector : selection.selectors()) {
        Expression hasValue =
            Expressions.combineDisjuncts(
                selector.getColumns().stream()
                    .map(
                        column ->
                            Expressions.createCall(
                                BuiltInScalar.IS_NOT_NULL, Expressions.BOOLEAN, column))
                    .toList());
        LogicalNode count = countRows(selector.addProject(List.of(hasValue), marker));
        evidence.add(
            count.addProject(
                List.of(Expressions.compareWithInteger(BuiltInScalar.EQUAL, count.getColumn(0), 0)),
                marker));
      }
    }
    LogicalNode count = countRows(Nodes.createUnion(evidence));
    return count.addProject(
        List.of(Expressions.compareWithInteger(BuiltInScalar.GREATER, count.getColumn(0), 0)));
  }

  private static LogicalNode countRows(LogicalNode rows) {
    return Nodes.createAggregate(
        rows,
        List.of(),
        List.of(Nodes.createAggregateCall(BuiltInAggregate.COUNT, Expressions.BIGINT, List.of())));
  }

  /** Computes, by table, the selections of the paths from its scans to a node. */
  private static final class PathAnalysis
      extends NodeAnalysis<ListMultimap<TableSource, RuntimeSelection>> {
    private final TableScans scans;
    private final LogicalPlan.Consumers consumers;

    PathAnalysis(TableScans scans, LogicalPlan.Consumers consumers) {
      this.scans = scans;
      this.consumers = consumers;
    }

    @Override
    protected ListMultimap<TableSource, RuntimeSelection> computeResult(LogicalNode node) {
      ListMultimap<TableSource, RuntimeSelection> paths = LinkedListMultimap.create();
      if (scans.getSource(node) instanceof TableSource.Bounded source) {
        FileSelection files =
            new FileSelection(
                source,
                node.getOperator().getScan(),
                SplitListing.listConditions(node, consumers),
                List.of());
        FileValues.findValues(files, node)
            .ifPresent(values -> paths.put(source, RuntimeSelection.selectAll(values)));
      }
      for (int inputIndex : Nodes.listRange(0, node.getInputs().size())) {
        getResult(node.getInput(inputIndex))
            .forEach(
                (source, selection) -> {
                  if (!isLookup(node, inputIndex, source)) {
                    paths.put(source, selection.applyNode(node, inputIndex));
                  }
                });
      }
      for (TableSource source : List.copyOf(paths.keySet())) {
        if (paths.get(source).size() > MAX_PATH_COUNT) {
          paths.replaceValues(source, List.of(paths.get(source).getFirst().removeConditions()));
        }
      }
      return paths;
    }

    /**
     * Returns whether an input of a join only looks up values for the rows of {@code source} in the
     * other input, as {@code (SELECT MAX(day) FROM t)} does. Its files say nothing about those.
     */
    private boolean isLookup(LogicalNode node, int inputIndex, TableSource source) {
      if (!node.getOperator().hasJoin()
          || !getResult(node.getInput(1 - inputIndex)).containsKey(source)) {
        return false;
      }
      JoinNode.Type type = node.getOperator().getJoin().getType();
      return type == JoinNode.Type.INNER
          ? isSingleRow(node.getInput(inputIndex)) && !isSingleRow(node.getInput(1 - inputIndex))
          : !Joins.emitsUnmatchedRows(type, inputIndex)
              && (Joins.emitsUnmatchedRows(type, 1 - inputIndex) || inputIndex == 1);
    }
  }
}
