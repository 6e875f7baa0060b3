package dev.keelson.planner.job;

import com.google.common.primitives.Ints;
import dev.keelson.connectors.ConnectorRegistry;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Fails an overwrite that selects a partition of its own table by a join, and filters out all rows
 * of that partition. The commit cannot check this, because only the job evaluates the join.
 */
record EmptiedPartitionCheck(
    ConnectorRegistry connectors, Map<LogicalNode, TableSource> scanSources) {
  /**
   * Adds the checks to the simplified batch plan {@code plan}, and returns whether it needs any.
   */
  boolean addChecks(LogicalPlan plan) {
    boolean hasCheck = false;
    for (LogicalNode root : plan.roots()) {
      SinkDefinition sink = root.getOperator().getSink().getSink();
      if (sink.getMode() != SinkDefinition.Mode.OVERWRITE
          || sink.getTable().getPartitionColumnsCount() == 0) {
        continue;
      }
      LogicalNode rows = root.getInput(0);
      List<Integer> columns =
          Ints.asList(
              TableColumns.findIndexes(sink.getTable(), sink.getTable().getPartitionColumnsList()));
      List<LogicalNode> branches = new ArrayList<>(List.of(rows));
      for (PartitionSelection selection :
          PartitionSelection.listSelections(rows, sink.getTable().getPartitionColumnsList())) {
        TableSource source = Objects.requireNonNull(scanSources.get(selection.scan().original()));
        if (selection.hasPartitionJoin()
            && selection.isFiltered()
            && selection.mayKeepPartition(columns)
            && connectors.createSink(sink).trackScan(source).isPresent()) {
          scanSources.put(selection.scan().copy(), source);
          LogicalNode emptiedPartitions =
              Joins.filterByRows(
                  JoinNode.Type.ANTI,
                  selection.partitions().selectColumns(Nodes.listRange(0, columns.size())),
                  Nodes.createDistinct(rows.selectColumns(columns)));
          branches.add(createFailure(emptiedPartitions, sink.getTable(), rows));
          hasCheck = true;
        }
      }
      root.setInput(0, Nodes.createUnion(branches));
    }
    return hasCheck;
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
            " of %s, which its join selects, but INSERT OVERWRITE replaces only the partitions that it writes. To erase these rows, use CREATE OR REPLACE TABLE ... PARTITIONED BY ... AS; to keep them, exclude the partition in WHERE"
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
