package dev.keelson.planner.logical;

import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Computes an outer, semi or anti join in which a row of a preserved input is in several tasks, so
 * that none of them knows whether it has a match. Rows that agree on the columns of a deterministic
 * condition have the same matches, so a second join on those columns finds the matched rows.
 */
public final class RepeatedJoinInputs {
  private RepeatedJoinInputs() {}

  public static boolean canRepeatInput(LogicalNode node, int inputIndex) {
    return !(inputIndex == 0 && node.getOperator().getJoin().getType() == JoinNode.Type.SINGLE)
        && !listConditionColumns(node, inputIndex).isEmpty();
  }

  /**
   * Returns a node with the rows of the join {@code node}.
   *
   * @param distributor rewrites a join that emits no unmatched rows of {@code repeatedInputs}. A
   *     semi join may then emit a probe row several times.
   */
  public static LogicalNode completeJoin(
      LogicalNode node, List<Integer> repeatedInputs, UnaryOperator<LogicalNode> distributor) {
    JoinNode join = node.getOperator().getJoin();
    if (Joins.isFiltering(join.getType()) && repeatedInputs.contains(0)) {
      JoinNode.Builder semiJoin =
          join.toBuilder()
              .setType(JoinNode.Type.SEMI)
              .clearOutputColumns()
              .addAllOutputColumns(listConditionColumns(node, 0));
      LogicalNode matches =
          distributor.apply(Joins.createJoin(semiJoin, node.getInput(0), node.getInput(1)));
      return filterByMatches(join.getType(), node, 0, matches)
          .selectColumns(join.getOutputColumnsList());
    }
    List<Integer> preservedInputs =
        repeatedInputs.stream()
            .filter(index -> Joins.emitsUnmatchedRows(join.getType(), index))
            .toList();
    return preservedInputs.isEmpty()
        ? distributor.apply(node)
        : completeOuterJoin(node, preservedInputs, distributor);
  }

  private static LogicalNode completeOuterJoin(
      LogicalNode node, List<Integer> preservedInputs, UnaryOperator<LogicalNode> distributor) {
    JoinNode original = node.getOperator().getJoin();
    JoinNode.Type type = JoinNode.Type.INNER;
    LogicalNode[] inputs = node.getInputs().toArray(LogicalNode[]::new);
    if (original.getType() == JoinNode.Type.FULL && preservedInputs.size() == 1) {
      // A constant column tells the pairs from the unmatched rows of the other input.
      int index = preservedInputs.getFirst();
      type = index == 0 ? JoinNode.Type.RIGHT : JoinNode.Type.LEFT;
      inputs[index] =
          inputs[index].addProject(
              Nodes.concatenate(inputs[index].getColumns(), List.of(Expressions.TRUE)));
    }
    int probeCount = inputs[0].getColumnCount();
    JoinNode.Builder join =
        Joins.shiftBuildColumns(original, node.getInput(0).getColumnCount(), probeCount)
            .setType(type);
    List<Integer> outputs = new ArrayList<>(join.getOutputColumnsList());
    List<Expression> isPair = new ArrayList<>();
    List<List<Integer>> conditionOutputs = new ArrayList<>();
    for (int index : preservedInputs) {
      conditionOutputs.add(
          listConditionColumns(node, index).stream()
              .map(column -> Nodes.findOrAdd(outputs, index * probeCount + column))
              .toList());
      if (type != JoinNode.Type.INNER) {
        isPair.add(Expressions.createColumn(outputs.size(), Expressions.BOOLEAN));
        outputs.add(index * probeCount + inputs[index].getColumnCount() - 1);
      }
    }
    join.clearOutputColumns().addAllOutputColumns(outputs);
    LogicalNode pairs =
        distributor.apply(Joins.createJoin(join, inputs[0], inputs[1]).setName(node.getName()));
    List<LogicalNode> parts = new ArrayList<>();
    parts.add(pairs.selectColumns(Nodes.listRange(0, node.getColumnCount())));
    for (int position = 0; position < preservedInputs.size(); position++) {
      int index = preservedInputs.get(position);
      LogicalNode matches =
          pairs.addProject(
              isPair, conditionOutputs.get(position).stream().map(pairs::getColumn).toList());
      LogicalNode unmatched = filterByMatches(JoinNode.Type.ANTI, node, index, matches);
      parts.add(
          Joins.padWithNulls(node, index, unmatched)
              .selectColumns(original.getOutputColumnsList()));
    }
    return Nodes.createUnion(parts);
  }

  /**
   * Returns the rows of {@code build} that match no row of {@code probe} by the condition of the
   * join {@code node}. It compares them with the distinct values that the condition reads.
   */
  public static LogicalNode selectUnmatchedBuildRows(
      LogicalNode node, LogicalNode probe, LogicalNode build) {
    LogicalNode swapped = node.copyNode();
    Joins.swapInputs(swapped);
    List<Integer> columns = listConditionColumns(node, 0);
    JoinNode join =
        swapped.getOperator().getJoin().toBuilder()
            .setType(JoinNode.Type.ANTI)
            .clearOutputColumns()
            .addAllOutputColumns(Nodes.listRange(0, build.getColumnCount()))
            .build();
    return Joins.createJoin(
            Joins.remapBuildColumns(join, build.getColumnCount(), columns::indexOf),
            build,
            Nodes.createDistinct(probe.selectColumns(columns)))
        .setName(node.getName());
  }

  /** Returns the semi or anti join of an input with the condition columns of its matched rows. */
  private static LogicalNode filterByMatches(
      JoinNode.Type type, LogicalNode node, int inputIndex, LogicalNode matches) {
    LogicalNode input = node.getInput(inputIndex);
    JoinNode.Builder join =
        JoinNode.newBuilder()
            .setType(type)
            .addAllProbeKeyColumns(listConditionColumns(node, inputIndex))
            .addAllBuildKeyColumns(Nodes.listRange(0, matches.getColumnCount()))
            .addAllNullsMatch(Collections.nCopies(matches.getColumnCount(), true))
            .addAllOutputColumns(Nodes.listRange(0, input.getColumnCount()));
    return Joins.createJoin(join, input, Nodes.createDistinct(matches)).setName(node.getName());
  }

  /** Returns the columns of an input that the keys and the residual condition read. */
  private static List<Integer> listConditionColumns(LogicalNode node, int inputIndex) {
    int start = inputIndex * node.getInput(0).getColumnCount();
    return Expressions.findColumns(Joins.listConjuncts(node))
        .get(start, start + node.getInput(inputIndex).getColumnCount())
        .stream()
        .boxed()
        .toList();
  }
}
