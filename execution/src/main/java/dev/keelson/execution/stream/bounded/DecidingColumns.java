package dev.keelson.execution.stream.bounded;

import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Traces the columns of a join's bounded input to the conditions in its fragment that use them. */
final class DecidingColumns {
  private final Fragment fragment;
  private final int joinIndex;

  /**
   * By node index and output column, the columns of the bounded input that the value depends on.
   */
  private final Map<Integer, List<BitSet>> sourcesByNodeIndex = new HashMap<>();

  private DecidingColumns(Fragment fragment, int joinIndex) {
    this.fragment = fragment;
    this.joinIndex = joinIndex;
  }

  /**
   * Returns, by node index, the columns of the bounded input of node {@code joinIndex} that decide
   * whether a row passes that join, or a later filter or join.
   */
  static Map<Integer, BitSet> findColumns(Fragment fragment, int joinIndex) {
    return new DecidingColumns(fragment, joinIndex).traceNodes();
  }

  private Map<Integer, BitSet> traceNodes() {
    PlanNode join = fragment.getNodes(joinIndex);
    BitSet matchColumns = findSources(joinIndex, listConditionColumns(join));
    join.getJoin().getBuildKeyColumnsList().forEach(matchColumns::set);
    Map<Integer, BitSet> columnsByNodeIndex = new TreeMap<>();
    for (int nodeIndex = joinIndex; nodeIndex < fragment.getNodesCount(); nodeIndex++) {
      BitSet columns = findSources(nodeIndex, listConditionColumns(fragment.getNodes(nodeIndex)));
      if (nodeIndex == joinIndex || !columns.isEmpty()) {
        columns.or(matchColumns);
        columnsByNodeIndex.put(nodeIndex, columns);
      }
      sourcesByNodeIndex.put(nodeIndex, findOutputSources(nodeIndex));
    }
    return columnsByNodeIndex;
  }

  private List<BitSet> findOutputSources(int nodeIndex) {
    PlanNode node = fragment.getNodes(nodeIndex);
    return IntStream.range(0, node.getOutputTypesCount())
        .mapToObj(column -> findSources(nodeIndex, listInputColumns(node, column)))
        .toList();
  }

  private BitSet findSources(int nodeIndex, IntStream inputColumns) {
    PlanNode node = fragment.getNodes(nodeIndex);
    BitSet sources = new BitSet();
    for (int column : inputColumns.toArray()) {
      if (nodeIndex == joinIndex && column >= countInputColumns(node)) {
        sources.set(column - countInputColumns(node));
      }
      // The second input of a later join is bounded, so its columns have no sources.
      for (int inputIndex : node.getInputNodesList()) {
        List<BitSet> inputSources = sourcesByNodeIndex.getOrDefault(inputIndex, List.of());
        if (column < inputSources.size()) {
          sources.or(inputSources.get(column));
        }
      }
    }
    return sources;
  }

  private int countInputColumns(PlanNode node) {
    return fragment.getNodes(node.getInputNodes(0)).getOutputTypesCount();
  }

  /** Returns the input columns from which a stateless node computes {@code outputColumn}. */
  private IntStream listInputColumns(PlanNode node, int outputColumn) {
    return switch (node.getKindCase()) {
      case PROJECT -> listColumns(node.getProject().getProjections(outputColumn));
      case JOIN -> IntStream.of(node.getJoin().getOutputColumns(outputColumn));
      case UNION -> IntStream.of(outputColumn);
      case UNNEST -> IntStream.of(Math.min(outputColumn, countInputColumns(node) - 1));
      default -> IntStream.empty();
    };
  }

  private static IntStream listConditionColumns(PlanNode node) {
    JoinNode join = node.getJoin();
    return node.hasJoin()
        ? IntStream.concat(
            join.getProbeKeyColumnsList().stream().mapToInt(Integer::intValue),
            listColumns(join.getResidualCondition()))
        : listColumns(node.getProject().getCondition());
  }

  private static IntStream listColumns(Expression expression) {
    return expression.hasColumnIndex()
        ? IntStream.of(expression.getColumnIndex())
        : expression.getCall().getArgumentsList().stream()
            .flatMapToInt(DecidingColumns::listColumns);
  }
}
