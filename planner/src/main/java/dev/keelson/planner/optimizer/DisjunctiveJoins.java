package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites a join on {@code a = b OR c = d}, which would test every pair of rows or of a frequent
 * key, to one hash join per disjunct. Each omits the pairs that an earlier disjunct accepts. The
 * unmatched rows are those that pass an anti join on every disjunct.
 */
final class DisjunctiveJoins {
  private static final int MAX_DISJUNCT_COUNT = 8;

  private DisjunctiveJoins() {}

  static void splitJoins(LogicalPlan plan, TableStatistics statistics) {
    JoinCardinality cardinality = new JoinCardinality(statistics);
    for (LogicalNode node : plan.listNodes()) {
      JoinNode join = node.getOperator().getJoin();
      if (join.hasResidualCondition() && join.getType() != JoinNode.Type.SINGLE) {
        Expressions.splitConjuncts(join.getResidualCondition()).stream()
            .filter(conjunct -> hasKeyInEachDisjunct(conjunct, node.getInput(0).getColumnCount()))
            .findFirst()
            .filter(_ -> cardinality.needsFurtherKey(node) && statistics.isRepeatable(node))
            .ifPresent(
                disjunction -> node.replaceWith(Nodes.createUnion(splitJoin(node, disjunction))));
      }
    }
  }

  private static boolean hasKeyInEachDisjunct(Expression conjunct, int probeCount) {
    List<Expression> disjuncts = listDisjuncts(conjunct);
    // A key is computed for all rows, including those for which an earlier disjunct holds.
    return disjuncts.size() <= MAX_DISJUNCT_COUNT
        && !Predicates.needsGuard(conjunct)
        && disjuncts.stream()
            .allMatch(
                disjunct -> JoinKeys.hasKey(Expressions.splitConjuncts(disjunct), probeCount));
  }

  /** Also returns each equality of {@code x IN (a, b)}. */
  private static List<Expression> listDisjuncts(Expression condition) {
    List<Expression> disjuncts = new ArrayList<>();
    for (Expression term : Expressions.splitOperands(condition, BuiltInScalar.OR)) {
      List<Expression> operands = Expressions.getArguments(term);
      if (Expressions.isCall(term, BuiltInScalar.IN)) {
        operands.stream()
            .skip(1)
            .map(
                candidate ->
                    Expressions.createCall(
                        BuiltInScalar.EQUAL, Expressions.BOOLEAN, operands.getFirst(), candidate))
            .forEach(disjuncts::add);
      } else {
        disjuncts.add(term);
      }
    }
    return disjuncts;
  }

  /** Returns nodes that together emit the rows of the join {@code node}. */
  private static List<LogicalNode> splitJoin(LogicalNode node, Expression disjunction) {
    JoinNode join = node.getOperator().getJoin();
    List<Expression> otherConjuncts = new ArrayList<>(Joins.listConjuncts(node));
    otherConjuncts.remove(disjunction);
    List<Expression> exclusions = new ArrayList<>();
    List<LogicalNode> parts = new ArrayList<>();
    LogicalNode[] unmatched = {node.getInput(0), node.getInput(1)};
    for (Expression disjunct : listDisjuncts(disjunction)) {
      List<Expression> conjuncts = Nodes.concatenate(List.of(disjunct), otherConjuncts);
      if (join.getType() == JoinNode.Type.SEMI) {
        parts.add(createHashJoin(JoinNode.Type.SEMI, unmatched[0], node.getInput(1), conjuncts));
      } else if (join.getType() != JoinNode.Type.ANTI) {
        parts.add(
            createHashJoin(
                JoinNode.Type.INNER,
                node.getInput(0),
                node.getInput(1),
                Nodes.concatenate(conjuncts, exclusions)));
      }
      unmatched[0] = createHashJoin(JoinNode.Type.ANTI, unmatched[0], node.getInput(1), conjuncts);
      unmatched[1] =
          createHashJoin(
              JoinNode.Type.ANTI, unmatched[1], node.getInput(0), swapSides(conjuncts, node));
      Expression isAccepted =
          Expressions.createCall(
              BuiltInScalar.COALESCE, Expressions.BOOLEAN, disjunct, Expressions.FALSE);
      exclusions.add(Expressions.createCall(BuiltInScalar.NOT, Expressions.BOOLEAN, isAccepted));
    }
    for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
      if (Joins.emitsUnmatchedRows(join.getType(), inputIndex)) {
        parts.add(Joins.padWithNulls(node, inputIndex, unmatched[inputIndex]));
      }
    }
    return parts.stream()
        .map(part -> part.setName(node.getName()).selectColumns(join.getOutputColumnsList()))
        .toList();
  }

  private static List<Expression> swapSides(List<Expression> conjuncts, LogicalNode join) {
    int probeCount = join.getInput(0).getColumnCount();
    int buildCount = join.getInput(1).getColumnCount();
    return conjuncts.stream()
        .map(
            term ->
                Expressions.remapColumns(
                    term,
                    column -> column < probeCount ? column + buildCount : column - probeCount))
        .toList();
  }

  private static LogicalNode createHashJoin(
      JoinNode.Type type, LogicalNode probe, LogicalNode build, List<Expression> conjuncts) {
    LogicalNode join = Joins.createJoin(type, probe, build, conjuncts);
    JoinKeys.extractKeys(join);
    return join;
  }
}
