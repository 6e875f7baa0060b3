package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.LogicalNode;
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
