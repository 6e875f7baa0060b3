package dev.keelson.planner.write;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.scan.SplitListing;
import dev.keelson.planner.scan.TableScans;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableSink;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds what a batch job reads from each table that it writes, so that its commit can detect
 * conflicts.
 */
public final class ReadSets {
  private final List<LogicalNode> nodes;
  private final LogicalPlan.Consumers consumers;
  private final TableScans scans;

  public ReadSets(LogicalPlan plan, TableScans scans) {
    nodes = plan.listNodes();
    consumers = plan.findConsumers();
    this.scans = scans;
  }

  /**
   * Returns {@code definition} with the job's scans of {@code table}, and with the {@code
   * checkedScans} of {@link OverwrittenScans}.
   */
  public SinkDefinition addReadSet(
      SinkDefinition definition, TableSink table, Set<ReadSet.Scan> checkedScans) {
    SinkDefinition.Builder result = definition.toBuilder();
    for (LogicalNode node : nodes) {
      Optional.ofNullable(scans.getSource(node))
          .flatMap(table::trackScan)
          .ifPresent(
              scan -> result.getReadSetBuilder().addScans(completeScan(scan, node, definition)));
    }
    checkedScans.forEach(scan -> result.getReadSetBuilder().addScans(scan));
    if (definition.getMode() == SinkDefinition.Mode.ROW_CHANGES && !result.hasReadSet()) {
      // The statement has found no table, and so no rows to replace.
      result.getReadSetBuilder().addScansBuilder().setTableVersion(-1);
    }
    return result.build();
  }

  private ReadSet.Scan completeScan(
      ReadSet.Scan version, LogicalNode scanNode, SinkDefinition sink) {
    return version.toBuilder()
        .addAllColumns(scanNode.getOperator().getScan().getTable().getColumnsList())
        .addAllConditions(listPartitionConditions(scanNode, sink, consumers))
        .build();
  }

  /**
   * Conflicts are detected by partition, so the other conditions would only enlarge the master log.
   */
  static List<Expression> listPartitionConditions(
      LogicalNode scanNode, SinkDefinition sink, LogicalPlan.Consumers consumers) {
    ScanNode scan = scanNode.getOperator().getScan();
    return SplitListing.listConditions(scanNode, consumers).stream()
        .filter(
            condition ->
                Expressions.findColumns(condition).stream()
                    .anyMatch(column -> isPartitionColumn(scan, column, sink)))
        .toList();
  }

  private static boolean isPartitionColumn(ScanNode scan, int column, SinkDefinition sink) {
    return TableColumns.findName(
            sink.getTable().getPartitionColumnsList(), scan.getTable().getColumns(column).getName())
        .isPresent();
  }
}
