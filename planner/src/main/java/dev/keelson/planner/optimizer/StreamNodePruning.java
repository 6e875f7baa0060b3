package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.spi.Changelog;
import java.util.BitSet;
import java.util.List;

/**
 * Prunes the columns of changelog and temporal join nodes, whose operators refer to columns only by
 * counts.
 */
final class StreamNodePruning {
  private StreamNodePruning() {}

  /**
   * Adds the columns that {@code node} always emits to {@code outputs}, and returns those that it
   * reads from each input.
   */
  static List<BitSet> findInputColumns(LogicalNode node, BitSet outputs) {
    StreamNode operator = node.getOperator().getStream();
    int changeCount = node.getInputs().getLast().getColumnCount();
    BitSet changeColumns = new BitSet();
    changeColumns.set(changeCount - Changelog.COLUMNS.size(), changeCount);
    if (operator.hasChangelog()) {
      outputs.set(0, operator.getChangelog().getKeyCount());
      outputs.or(changeColumns.get(0, node.getColumnCount()));
      changeColumns.or(outputs);
      return List.of(changeColumns);
    }
    int leadingCount = operator.getTemporalJoin().getKeyCount() + 1;
    int eventCount = node.getInput(0).getColumnCount();
    outputs.set(0, leadingCount);
    changeColumns.set(0, leadingCount);
    outputs.get(eventCount, node.getColumnCount()).stream()
        .forEach(value -> changeColumns.set(leadingCount + value));
    return List.of(outputs.get(0, eventCount), changeColumns);
  }
}
