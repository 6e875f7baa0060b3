package dev.keelson.planner.binder;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.keelson.planner.logical.IndexedList;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.BoundRelation;
import dev.keelson.planner.relational.Operation;
import dev.keelson.planner.relational.RexNodes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;

/**
 * Computes a nondeterministic output once if several expressions refer to it. Each method returns a
 * projection of its {@code input} and rewrites {@code expressions} in place to read it, or returns
 * {@code input} if no output is repeated.
 */
final class SharedOutputs {
  private SharedOutputs() {}

  /** Computes the repeated outputs that contain no window function. */
  static BoundRelation computeScalarOutputs(BoundRelation input, List<RexNode> expressions) {
    Multiset<RexNode> uses = HashMultiset.create();
    for (RexNode expression : expressions) {
      RexNodes.replaceNodes(
          expression,
          node ->
              Optional.of(node).filter(SharedOutputs::isNondeterministicOutput).filter(uses::add));
    }
    // An output with one use stays above HAVING, which may remove the rows for which it fails.
    return projectNodes(
        input,
        expressions,
        node -> uses.count(node) > 1 && !RexNodes.hasCall(node, Operation.WindowFunction.class));
  }

  /** Computes the remaining outputs, and all window functions. */
  static BoundRelation computeWindowOutputs(BoundRelation input, List<RexNode> expressions) {
    return projectNodes(
        input,
        expressions,
        node ->
            isNondeterministicOutput(node)
                || RexNodes.findOperation(node) instanceof Operation.WindowFunction);
  }

  private static boolean isNondeterministicOutput(RexNode node) {
    return RexNodes.findOperation(node) instanceof Operation.Output
        && !RexNodes.isDeterministic(node);
  }

  private static BoundRelation projectNodes(
      BoundRelation input, List<RexNode> expressions, Predicate<RexNode> isProjected) {
    List<RexNode> projections = new IndexedList<>(List.of());
    List<RexNode> outputUses = new ArrayList<>();
    Function<RexNode, Optional<RexNode>> findField =
        node -> {
          if (!(node instanceof RexInputRef) && !isProjected.test(node)) {
            return Optional.empty();
          }
          if (isNondeterministicOutput(node)) {
            outputUses.add(node);
          }
          return Optional.of(new RexInputRef(Nodes.findOrAdd(projections, node), node.getType()));
        };
    List<RexNode> rewritten =
        expressions.stream()
            .map(expression -> RexNodes.replaceNodes(expression, findField))
            .toList();
    if (Set.copyOf(outputUses).size() == outputUses.size()) {
      return input;
    }
    Collections.copy(expressions, rewritten);
    return new BoundRelation.Project(input, List.copyOf(projections));
  }
}
