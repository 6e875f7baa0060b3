package dev.keelson.planner.logical;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.ParameterNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.RecursionNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Builds and unrolls WITH RECURSIVE. While it is optimized, a recursion is <em>open</em>: its
 * inputs are the first rows and the step, which reads parameter leaves. Then it is <em>closed</em>,
 * as {@link RecursionNode} describes.
 */
public final class Recursions {
  /** The parameter and input with the rows that the previous iteration added. */
  public static final int NEW_ROWS = 0;

  /** The parameter and input with the rows of all iterations. */
  private static final int ALL_ROWS = 1;

  private static final int MAX_ITERATION_COUNT = 1000;

  private Recursions() {}

  /** Returns a leaf that stands for an input of the recursion {@code recursionId}. */
  public static LogicalNode createParameter(
      long recursionId, int index, List<TypeDescriptor> types) {
    ParameterNode.Builder parameter =
        ParameterNode.newBuilder().setRecursionId(recursionId).setInputIndex(index);
    return LogicalNode.create(PlanNode.newBuilder().setParameter(parameter), types);
  }

  /** Returns an open recursion. With {@code isDistinct}, it adds only rows that it lacks. */
  public static LogicalNode createRecursion(
      long recursionId, LogicalNode anchor, LogicalNode step, boolean isDistinct) {
    LogicalNode allRows = createParameter(recursionId, ALL_ROWS, anchor.getTypes());
    return LogicalNode.create(
        PlanNode.newBuilder().setRecursion(RecursionNode.newBuilder().setRecursionId(recursionId)),
        anchor.getTypes(),
        isDistinct ? Nodes.createDistinct(anchor) : anchor,
        isDistinct
            ? Joins.filterByRows(JoinNode.Type.ANTI, Nodes.createDistinct(step), allRows)
            : step);
  }

  /** Moves the nodes that depend on the parameters of the open recursion into its operator. */
  public static void closeRecursion(LogicalNode node) {
    long recursionId = node.getOperator().getRecursion().getRecursionId();
    List<LogicalNode> inputs =
        new ArrayList<>(List.of(node.getInput(0), Nodes.createValues(node.getTypes(), List.of())));
    Map<LogicalNode, LogicalNode> copies = new HashMap<>();
    Function<LogicalNode, LogicalNode> findCopy =
        input -> {
          if (!copies.containsKey(input)) {
            inputs.add(input);
          }
          return copies.getOrDefault(
              input, createParameter(recursionId, inputs.size() - 1, input.getTypes()));
        };
    for (LogicalNode part : new LogicalPlan(List.of(node.getInput(1))).listNodes()) {
      if (part.getOperator().getParameter().getRecursionId() == recursionId
          || part.getInputs().stream().anyMatch(copies::containsKey)) {
        copies.put(
            part,
            new LogicalNode(part.getOperator(), part.getInputs().stream().map(findCopy).toList()));
      }
    }
    PlanNode.Builder operator = node.getOperator().toBuilder();
    operator
        .getRecursionBuilder()
        .setStep(new LogicalPlan(List.of(findCopy.apply(node.getInput(1)))).encodeFragment());
    node.replaceWith(new LogicalNode(operator.build(), inputs));
  }

  /** Adds an iteration to the closed recursion, or ends it if it has no new rows. */
  public static void advanceRecursion(LogicalNode node, boolean hasNewRows) {
    List<LogicalNode> inputs = new ArrayList<>(node.getInputs());
    LogicalNode allRows = inputs.get(ALL_ROWS);
    if (!hasNewRows) {
      node.replaceWith(allRows.addProject(List.of(), allRows.getColumns()));
      return;
    }
    RecursionNode recursion = node.getOperator().getRecursion();
    if (recursion.getIterationCount() == MAX_ITERATION_COUNT) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "WITH RECURSIVE %s still gives rows after %d iterations"
              .formatted(node.getName(), MAX_ITERATION_COUNT));
    }
    List<LogicalNode> parts =
        allRows.getOperator().hasUnion() ? allRows.getInputs() : List.of(allRows);
    inputs.set(
        ALL_ROWS, Nodes.createUnion(Nodes.concatenate(parts, List.of(inputs.get(NEW_ROWS)))));
    List<LogicalNode> step = new ArrayList<>();
    for (PlanNode part : recursion.getStep().getNodesList()) {
      step.add(
          part.hasParameter()
              ? inputs.get(part.getParameter().getInputIndex())
              : new LogicalNode(
                      part.toBuilder().clearInputNodes().build(),
                      part.getInputNodesList().stream().map(step::get).toList())
                  .setName(node.getName()));
    }
    inputs.set(NEW_ROWS, step.getLast());
    PlanNode.Builder operator = node.getOperator().toBuilder();
    operator.getRecursionBuilder().setIterationCount(recursion.getIterationCount() + 1);
    node.replaceWith(new LogicalNode(operator.build(), inputs));
  }
}
