package dev.keelson.planner.stage;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.RowEstimator;
import java.util.Collection;

/** Estimates CPU time, for the progress of a job and the queue depth of its stages. */
final class CostModel {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double TASK_OVERHEAD_SECONDS = 0.001;

  private CostModel() {}

  static double estimateSeconds(
      Collection<LogicalNode> nodes, int taskCount, RowEstimator estimator) {
    double nanos = 0;
    for (LogicalNode node : nodes) {
      double rowCount =
          node.getInputs().isEmpty()
              ? estimator.estimateRows(node)
              : node.getInputs().stream().mapToDouble(estimator::estimateRows).sum();
      nanos += rowCount * getNanosPerRow(node);
    }
    return nanos / NANOS_PER_SECOND + taskCount * TASK_OVERHEAD_SECONDS;
  }

  private static double getNanosPerRow(LogicalNode node) {
    int columnCount =
        node.getInputs().isEmpty() ? node.getColumnCount() : node.getInput(0).getColumnCount();
    return switch (node.getKind()) {
      case SCAN -> 15.0 * columnCount;
      case SINK, RESULT -> 30.0 * columnCount;
      case EXCHANGE_READ -> 2.0 * columnCount;
      case EXCHANGE_WRITE -> 6.0 * columnCount;
      case SORT, WINDOW -> 50 + 5.0 * columnCount;
      case TOP_RANK, AGGREGATE -> 20 + 3.0 * columnCount;
      case JOIN -> 20;
      default -> 4;
    };
  }
}
