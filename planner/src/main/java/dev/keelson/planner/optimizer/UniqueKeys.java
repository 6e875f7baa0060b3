package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.TopRankNode;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Proves that no two rows of a node agree on a set of columns. Joins must have their keys. */
public final class UniqueKeys {
  private record Question(LogicalNode node, Set<Integer> columns) {}

  private final Map<Question, Boolean> answers = new HashMap<>();

  private UniqueKeys() {}

  public static boolean isUnique(LogicalNode node, Collection<Integer> columns) {
    return new UniqueKeys().checkUnique(node, Set.copyOf(columns));
  }

  private boolean checkUnique(LogicalNode node, Set<Integer> columns) {
    Question question = new Question(node, columns);
    Boolean answer = answers.get(question);
    if (answer == null) {
      answer = proveUnique(node, columns);
      answers.put(question, answer);
    }
    return answer;
  }

  private boolean proveUnique(LogicalNode node, Set<Integer> columns) {
    PlanNode operator = node.getOperator();
    return switch (node.getKind()) {
      case VALUES -> {
        var rows = operator.getValues().getRowsList();
        yield rows.stream()
                .map(row -> columns.stream().map(row::getValues).toList())
                .distinct()
                .count()
            == rows.size();
      }
      case AGGREGATE ->
          columns.containsAll(Nodes.listRange(0, operator.getAggregate().getKeyColumnsCount()));
      case PROJECT ->
          checkUnique(
              node.getInput(0),
              columns.stream()
                  .map(operator.getProject()::getProjections)
                  .filter(Expression::hasColumnIndex)
                  .map(Expression::getColumnIndex)
                  .collect(Collectors.toSet()));
      case TOP_RANK -> {
        TopRankNode topRank = operator.getTopRank();
        yield (topRank.getFunction() == TopRankNode.Function.ROW_NUMBER
                && columns.containsAll(topRank.getPartitionColumnsList())
                && (topRank.getLimit() == 1 || columns.contains(node.getColumnCount() - 1)))
            || checkInputUnique(node, columns);
      }
      case SORT, WINDOW -> checkInputUnique(node, columns);
      case JOIN -> proveJoinUnique(node, columns);
      default -> false;
    };
  }

  private boolean checkInputUnique(LogicalNode node, Set<Integer> columns) {
    Set<Integer> inputColumns = new HashSet<>(columns);
    inputColumns.removeIf(column -> column >= node.getInput(0).getColumnCount());
    return checkUnique(node.getInput(0), inputColumns);
  }

  private boolean proveJoinUnique(LogicalNode node, Set<Integer> columns) {
    JoinNode join = node.getOperator().getJoin();
    int probeCount = node.getInput(0).getColumnCount();
    List<Set<Integer>> inputColumns = List.of(new HashSet<>(), new HashSet<>());
    for (int column : columns) {
      int source = join.getOutputColumns(column);
      int inputIndex = source < probeCount ? 0 : 1;
      inputColumns.get(inputIndex).add(source - inputIndex * probeCount);
    }
    if (!Joins.canSwapInputs(join.getType())) {
      return checkUnique(node.getInput(0), inputColumns.getFirst());
    }
    for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
      int otherIndex = 1 - inputIndex;
      LogicalNode other = node.getInput(otherIndex);
      Set<Integer> otherColumns = new HashSet<>(Joins.getKeyColumns(join, otherIndex));
      otherColumns.addAll(inputColumns.get(otherIndex));
      if (!Joins.emitsUnmatchedRows(join.getType(), otherIndex)
          && checkUnique(node.getInput(inputIndex), inputColumns.get(inputIndex))
          && checkUnique(other, otherColumns)) {
        return true;
      }
    }
    return false;
  }
}
