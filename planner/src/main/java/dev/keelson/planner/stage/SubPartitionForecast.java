package dev.keelson.planner.stage;

import dev.keelson.planner.ClusterShape;

/** Predicts how finely a stage that is not planned yet will divide the partitions of a shuffle. */
public final class SubPartitionForecast {
  /** The first maps may have fewer rows than the later ones. */
  private static final double ROW_COUNT_MARGIN = 1.1;

  private SubPartitionForecast() {}

  /**
   * Returns the sub-partitions that a reader needs if it buffers all rows. It may need more if the
   * extrapolated sizes are too low, or if it joins the shuffle with a larger input.
   */
  public static int forecastCount(
      ClusterShape cluster, int partitionCount, double rowCount, double byteCount) {
    double partitionRows = ROW_COUNT_MARGIN * rowCount / partitionCount;
    SubPartitionSizing sizing = new SubPartitionSizing(cluster);
    SubPartitionSizing.Partition partition =
        new SubPartitionSizing.Partition(
            partitionCount, partitionRows, partitionRows, byteCount / Math.max(1, rowCount));
    return sizing.isCountSufficient(partition, 1)
        ? 1
        : sizing.chooseCount(partition, cluster.workerCount());
  }
}
