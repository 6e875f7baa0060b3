package dev.keelson.planner.job;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.optimizer.TableStatistics;
import dev.keelson.protocol.planner.PinnedSplit;
import dev.keelson.spi.TableSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.OptionalLong;

/** The statistics that the sources know once their splits are listed. */
record SplitStatistics(
    Map<LogicalNode, List<PinnedSplit>> splits, Map<LogicalNode, TableSource> scanSources)
    implements TableStatistics {
  @Override
  public List<PinnedSplit> getSplits(LogicalNode node) {
    return splits.getOrDefault(node, List.of());
  }

  @Override
  public LogicalNode copyScan(LogicalNode scan) {
    LogicalNode copy = scan.copyNode();
    splits.put(copy, getSplits(scan));
    scanSources.put(copy, Objects.requireNonNull(scanSources.get(scan)));
    return copy;
  }

  @Override
  public OptionalLong getDistinctCount(LogicalNode scan, int columnIndex) {
    return scanSources.get(scan) instanceof TableSource.Bounded source
        ? source.estimateDistinctCount(scan.getOperator().getScan().getColumns(columnIndex))
        : OptionalLong.empty();
  }

  @Override
  public boolean hasMostlyDistinctValues(LogicalNode scan, int columnIndex) {
    return scanSources.get(scan) instanceof TableSource.Bounded source
        && source.hasMostlyDistinctValues(scan.getOperator().getScan().getColumns(columnIndex));
  }

  @Override
  public OptionalDouble estimateRangeFraction(
      LogicalNode scan, int columnIndex, long min, long max) {
    return scanSources.get(scan) instanceof TableSource.Bounded source
        ? source.estimateRangeFraction(
            scan.getOperator().getScan().getColumns(columnIndex), min, max)
        : OptionalDouble.empty();
  }
}
