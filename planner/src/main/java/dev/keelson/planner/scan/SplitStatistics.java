package dev.keelson.planner.scan;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.optimizer.TableStatistics;
import dev.keelson.protocol.planner.PinnedSplit;
import dev.keelson.spi.TableSource;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalLong;

/** The statistics that the sources know once their splits are listed. */
public record SplitStatistics(Map<LogicalNode, List<PinnedSplit>> splits, TableScans scans)
    implements TableStatistics {
  @Override
  public List<PinnedSplit> getSplits(LogicalNode node) {
    return splits.getOrDefault(node, List.of());
  }

  @Override
  public LogicalNode copyScan(LogicalNode scan) {
    LogicalNode copy = scans.copyScan(scan);
    splits.put(copy, getSplits(scan));
    return copy;
  }

  @Override
  public OptionalLong getDistinctCount(LogicalNode scan, int columnIndex) {
    return scans.getSource(scan) instanceof TableSource.Bounded source
        ? source.estimateDistinctCount(scan.getOperator().getScan().getColumns(columnIndex))
        : OptionalLong.empty();
  }

  @Override
  public boolean hasMostlyDistinctValues(LogicalNode scan, int columnIndex) {
    return scans.getSource(scan) instanceof TableSource.Bounded source
        && source.hasMostlyDistinctValues(scan.getOperator().getScan().getColumns(columnIndex));
  }

  @Override
  public OptionalDouble estimateRangeFraction(
      LogicalNode scan, int columnIndex, long min, long max) {
    return scans.getSource(scan) instanceof TableSource.Bounded source
        ? source.estimateRangeFraction(
            scan.getOperator().getScan().getColumns(columnIndex), min, max)
        : OptionalDouble.empty();
  }
}
