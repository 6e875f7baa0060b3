package dev.keelson.planner.write;

import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Ints;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.scan.TableScans;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.SinkNode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Fails an overwrite that reads a partition of its own table and leaves no row of it, because the
 * stored rows would stay. The commit checks the partitions that comparisons with literals select.
 * For the others, the plan gets a branch that fails the job.
 *
 * @param commitScans receives, by sink index, the scans whose partitions the commit checks
 */
public record EmptiedPartitionCheck(
    ConnectorRegistry connectors,
    TableScans scans,
    SetMultimap<Integer, ReadSet.Scan> commitScans) {
  /** Adds the checks of the simplified batch plan {@code plan}, and returns whether it changed. */
  public boolean addChecks(LogicalPlan plan) {
    boolean hasBranch = false;
    for (LogicalNode root : plan.roots()) {
      SinkDefinition sink = root.getOperator().getSink().getSink();
      if (sink.getMode() == SinkDefinition.Mode.OVERWRITE
          && sink.getTable().getPartitionColumnsCount() > 0) {
        LogicalNode rows = root.getInput(0);
        List<LogicalNode> branches = new ArrayList<>(List.of(rows));
        Map<PartitionedScan, ReadSet.Scan> versions = findScans(rows, sink);
        if (versions.isEmpty()) {
          continue;
        }
        TableLineage lineage = new TableLineage(rows, List.copyOf(versions.keySet()));
        versions.forEach(
            (scan, version) -> branches.addAll(addScanChecks(scan, version, root, lineage)));
        root.setInput(0, Nodes.createUnion(branches));
        hasBranch |= branches.size() > 1;
      }
    }
    return hasBranch;
  }

  /**
   * Returns the scans of the table of {@code sink} that {@code rows} reads, with their versions.
   */
  private Map<PartitionedScan, ReadSet.Scan> findScans(LogicalNode rows, SinkDefinition sink) {
    Map<PartitionedScan, ReadSet.Scan> versions = new LinkedHashMap<>();
    for (LogicalNode node : new LogicalPlan(List.of(rows)).listNodes()) {
      Optional.ofNullable(scans.getSource(node))
          .flatMap(source -> connectors.createSink(sink).trackScan(source))
          .ifPresent(
              version ->
                  versions.put(
                      PartitionedScan.create(node, sink.getTable().getPartitionColumnsList()),
                      version));
    }
    return versions;
  }

  /**
   * Adds the commit's checks of {@code scan} for the sink {@code root}, and returns the branches of
   * the others.
   */
  private List<LogicalNode> addScanChecks(
      PartitionedScan scan, ReadSet.Scan version, LogicalNode root, TableLineage lineage) {
    SinkNode sink = root.getOperator().getSink();

    List<LogicalNode> branches = new ArrayList<>();
    LogicalNode rows = root.getInput(0);
    TableDefinition table = sink.getSink().getTable();
    List<Integer> columns =
        Ints.asList(TableColumns.findIndexes(table, table.getPartitionColumnsList()));

    List<PartitionRewrite> rewrites =
        scan.listSelections(rows, lineage).stream()
            .flatMap(selection -> PartitionRewrite.findRewrite(selection, rows, columns).stream())
            .distinct()
            .toList();
    for (PartitionRewrite rewrite : rewrites) {
      Optional<List<Expression>> conditions = rewrite.findCommitConditions();
      if (conditions.isPresent()) {
        commitScans.put(
            sink.getSinkIndex(),
            version.toBuilder()
                .addAllColumns(scan.getTable().getColumnsList())
                .addAllConditions(conditions.get())
                .setIsFilteredCopy(true)
                .build());
      } else {
        LogicalNode writtenPartitions = Nodes.createDistinct(rows.selectColumns(columns));
        LogicalNode emptiedPartitions =
            Joins.filterByRows(
                JoinNode.Type.ANTI,
                rewrite.createPartitionNode(writtenPartitions, scans::copyScan),
                writtenPartitions);
        branches.add(createFailure(emptiedPartitions, table, rows));
      }
    }
    return branches;
  }

  /**
   * Returns an empty node with the types of {@code rows}, which fails if {@code partitions} has a
   * row.
   */
  private static LogicalNode createFailure(
      LogicalNode partitions, TableDefinition table, LogicalNode rows) {
    List<Expression> parts = new ArrayList<>();
    for (int index = 0; index < partitions.getColumnCount(); index++) {
      String prefix = index == 0 ? "The query filters out every row of partition " : "/";
      parts.add(Expressions.createString(prefix + table.getPartitionColumns(index) + "="));
      parts.add(
          Expressions.createCall(
              BuiltInScalar.COALESCE,
              Expressions.VARCHAR,
              Expressions.createCall(
                  BuiltInScalar.TRY_CAST, Expressions.VARCHAR, partitions.getColumn(index)),
              Expressions.createString("NULL")));
    }
    parts.add(
        Expressions.createString(
            " of %s, but INSERT OVERWRITE replaces only the partitions that it writes. To erase these rows, use CREATE OR REPLACE TABLE ... PARTITIONED BY ... AS; to keep them, exclude the partition in WHERE, or SET 'batch.overwrite.unwritten-partitions' = 'keep'"
                .formatted(table.getName())));
    LogicalNode messages =
        partitions.addProject(
            List.of(Expressions.createCall(BuiltInScalar.CONCAT, Expressions.VARCHAR, parts)));
    LogicalNode firstMessage =
        Nodes.createAggregate(
            messages,
            List.of(),
            List.of(
                Nodes.createAggregateCall(
                    BuiltInAggregate.MIN, Expressions.VARCHAR, messages.getColumns())));
    return firstMessage.addProject(
        List.of(
            Expressions.createCall(
                BuiltInScalar.RAISE_UNSUPPORTED, Expressions.BOOLEAN, firstMessage.getColumns())),
        rows.getTypes().stream().map(Expressions::createNull).toList());
  }
}
