package dev.keelson.benchmarks.query;

import dev.keelson.api.client.StageStatus;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The parts of a query's time in which none of its stages runs.
 *
 * @param outerSeconds before the first stage and after the last, until the client has all rows
 */
record FixedCost(double stageGapSeconds, double outerSeconds) {
  static FixedCost computeCost(double totalSeconds, List<StageStatus> stages) {
    double gapSeconds = 0;
    double startSeconds = stages.stream().mapToDouble(StageStatus::startSeconds).min().orElse(0);
    double endSeconds = startSeconds;
    for (StageStatus stage :
        stages.stream().sorted(Comparator.comparing(StageStatus::startSeconds)).toList()) {
      gapSeconds += Math.max(0, stage.startSeconds() - endSeconds);
      endSeconds = Math.max(endSeconds, stage.endSeconds());
    }
    return new FixedCost(gapSeconds, totalSeconds - (endSeconds - startSeconds));
  }

  static String formatMeans(List<FixedCost> costs) {
    return "mean ms outside stages: submission and result %.1f, between stages %.1f"
        .formatted(
            computeMeanMillis(costs, FixedCost::outerSeconds),
            computeMeanMillis(costs, FixedCost::stageGapSeconds));
  }

  private static double computeMeanMillis(List<FixedCost> costs, ToDoubleFunction<FixedCost> part) {
    return 1000 * costs.stream().mapToDouble(part).average().orElse(0);
  }
}
