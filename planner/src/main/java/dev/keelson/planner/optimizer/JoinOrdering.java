package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reorders inner joins greedily: the connected pair with the fewest estimated result and build rows
 * comes first. The stage planner chooses the build sides later, from measured sizes.
 */
final class JoinOrdering {
  /** The query's own order stays unless the new one has clearly fewer intermediate rows. */
  private static final double MAX_COST_RATIO = 0.7;

  /** The search takes cubic time in the number of inputs. */
  private static final int MAX_INPUT_COUNT = 64;

  /** A join of the graph's {@code inputs}, which emits the graph's {@code columns}. */
  private record Tree(LogicalNode node, BitSet inputs, List<Integer> columns, double cost) {}

  private JoinOrdering() {}

  static void orderJoins(LogicalPlan plan, JoinCardinality cardinality) {
    LogicalPlan.Consumers consumers = plan.findConsumers();
    Set<LogicalNode> visitedJoins = new HashSet<>();
    for (LogicalNode node : plan.listNodes().reversed()) {
      if (JoinGraph.isReorderable(node) && !visitedJoins.contains(node)) {
        JoinGraph graph = new JoinGraph(node, consumers, cardinality, visitedJoins);
        if (graph.getInputs().size() > 2 && graph.getInputs().size() <= MAX_INPUT_COUNT) {
          reorderGraph(node, graph);
        }
      }
    }
  }

  private static void reorderGraph(LogicalNode root, JoinGraph graph) {
    Tree tree = buildTree(graph, false, root.getName());
    Tree starTree = buildTree(graph, true, root.getName());
    double resultCost = graph.estimateResultCost(tree.inputs());
    if (starTree.cost() - resultCost < MAX_COST_RATIO * (tree.cost() - resultCost)) {
      tree = starTree;
    }
    if (tree.cost() - resultCost < MAX_COST_RATIO * (graph.estimateWrittenCost() - resultCost)) {
      root.replaceWith(
          tree.node().addProject(List.of(), mapColumns(graph.getOutputs(), tree.columns())));
    }
  }

  /**
   * With {@code extendsLargestInput}, no two smaller inputs are joined with each other. Such a join
   * is cheap, but on columns that are no keys it makes later ones expensive.
   */
  private static Tree buildTree(JoinGraph graph, boolean extendsLargestInput, String name) {
    List<Tree> trees = new ArrayList<>();
    for (LogicalNode input : graph.getInputs()) {
      BitSet inputs = new BitSet();
      inputs.set(trees.size());
      trees.add(new Tree(input, inputs, graph.listColumns(trees.size()), 0));
    }
    List<Expression> conjuncts = new ArrayList<>(graph.getConjuncts());
    Tree largest =
        Collections.max(
            trees, Comparator.comparingDouble(tree -> graph.estimateRows(tree.inputs())));
    while (trees.size() > 1) {
      List<Tree> pair =
          findBestPair(graph, trees, extendsLargestInput ? largest.inputs() : new BitSet());
      trees.removeAll(pair);
      trees.add(joinTrees(graph, pair.getFirst(), pair.getLast(), conjuncts, name));
    }
    return trees.getFirst();
  }

  private static List<Tree> findBestPair(JoinGraph graph, List<Tree> trees, BitSet requiredInputs) {
    List<Tree> bestPair = List.of();
    boolean isBestConnected = false;
    double bestRows = 0;
    for (int leftIndex = 0; leftIndex < trees.size(); leftIndex++) {
      Tree left = trees.get(leftIndex);
      for (Tree right : trees.subList(leftIndex + 1, trees.size())) {
        if (!JoinGraph.containsAll(combineInputs(left, right), requiredInputs)) {
          continue;
        }
        boolean isConnected = graph.isConnected(left.inputs(), right.inputs());
        if (isBestConnected && !isConnected) {
          continue;
        }
        // Among all pairs, counting shuffles would only postpone the most selective large join.
        double rows =
            (requiredInputs.isEmpty()
                    ? graph.estimateResultCost(combineInputs(left, right))
                    : graph.estimateCost(left.inputs(), right.inputs()))
                + Math.min(graph.estimateRows(left.inputs()), graph.estimateRows(right.inputs()));
        if (bestPair.isEmpty() || isConnected != isBestConnected || rows < bestRows) {
          bestPair = List.of(left, right);
          isBestConnected = isConnected;
          bestRows = rows;
        }
      }
    }
    return bestPair;
  }

  private static BitSet combineInputs(Tree left, Tree right) {
    BitSet inputs = (BitSet) left.inputs().clone();
    inputs.or(right.inputs());
    return inputs;
  }

  /** Joins two trees on those of {@code conjuncts} that become evaluable, and removes these. */
  private static Tree joinTrees(
      JoinGraph graph, Tree left, Tree right, List<Expression> conjuncts, String name) {
    BitSet inputs = combineInputs(left, right);
    List<Integer> columns = Nodes.concatenate(left.columns(), right.columns());
    List<Expression> condition = new ArrayList<>();
    for (Expression term : conjuncts) {
      BitSet termInputs = graph.findInputs(term);
      if (!JoinGraph.containsAll(inputs, termInputs)) {
        continue;
      }
      // Any of the joins may be what removes the rows for which a filter fails, so it stays for the
      // last one.
      if (inputs.cardinality() == graph.getInputs().size()
          || !Predicates.needsGuard(term)
          || isKey(term, left, right)) {
        condition.add(term);
      } else if (termInputs.intersects(left.inputs()) && termInputs.intersects(right.inputs())) {
        condition.add(Predicates.tolerateFailure(term));
      }
    }
    conjuncts.removeAll(condition);
    LogicalNode join =
        Joins.createJoin(
            JoinNode.Type.INNER, left.node(), right.node(), mapColumns(condition, columns));
    JoinKeys.extractKeys(join.setName(name));
    return new Tree(
        join,
        inputs,
        columns,
        left.cost() + right.cost() + graph.estimateCost(left.inputs(), right.inputs()));
  }

  private static boolean isKey(Expression term, Tree left, Tree right) {
    return JoinKeys.findKey(
            mapColumns(List.of(term), Nodes.concatenate(left.columns(), right.columns()))
                .getFirst(),
            left.columns().size())
        .isPresent();
  }

  private static List<Expression> mapColumns(List<Expression> expressions, List<Integer> columns) {
    return expressions.stream()
        .map(term -> Expressions.remapColumns(term, columns::indexOf))
        .toList();
  }
}
