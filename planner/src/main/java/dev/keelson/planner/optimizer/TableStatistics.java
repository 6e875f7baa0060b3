package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.LogicalNode;
import java.util.OptionalLong;

/** What is known about the scans of a batch job before it runs. */
public interface TableStatistics {
  double getRowCount(LogicalNode scan);

  /** Returns an upper bound on the distinct values of an output column of {@code scan}. */
  OptionalLong getDistinctCount(LogicalNode scan, int columnIndex);
}
