package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.planner.PinnedSplit;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;

/** What is known about the scans of a batch job before it runs. */
public interface TableStatistics {
  /** Returns the splits of a scan, and none for any other node. */
  List<PinnedSplit> getSplits(LogicalNode node);

  /** Returns a new node that reads the same splits as {@code scan}. */
  LogicalNode copyScan(LogicalNode scan);

  /** Returns a copy of {@code node}, which is a scan or a chain of projections above one. */
  default LogicalNode copyScanChain(LogicalNode node) {
    if (node.getOperator().hasScan()) {
      return copyScan(node);
    }
    LogicalNode copy = node.copyNode();
    copy.setInput(0, copyScanChain(node.getInput(0)));
    return copy;
  }

  /** Returns whether each computation of {@code root} from its tables gives the same rows. */
  default boolean isRepeatable(LogicalNode root) {
    return new LogicalPlan(List.of(root))
        .listNodes().stream()
            .allMatch(
                node ->
                    Nodes.isDeterministic(node.getOperator())
                        && getSplits(node).stream()
                            .noneMatch(split -> split.getSplit().getIsNondeterministic()));
  }

  default double getRowCount(LogicalNode scan) {
    return getSplits(scan).stream().mapToDouble(PinnedSplit::getRowCount).sum();
  }

  /** Returns an upper bound on the distinct values of an output column of {@code scan}. */
  OptionalLong getDistinctCount(LogicalNode scan, int columnIndex);

  /** Returns whether few values of a string output column of {@code scan} seem to repeat. */
  boolean hasMostlyDistinctValues(LogicalNode scan, int columnIndex);

  /** Returns the fraction of the rows of {@code scan} whose stored value is within the bounds. */
  OptionalDouble estimateRangeFraction(LogicalNode scan, int columnIndex, long min, long max);
}
