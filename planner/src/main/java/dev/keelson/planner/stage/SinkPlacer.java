package dev.keelson.planner.stage;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.planner.ExchangeLayout;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.RowIds;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableColumns;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Shuffles the rows of a partitioned table by partition. Otherwise every task would write a file to
 * every partition. Several tasks share a large partition. The sort of an ordered sink has already
 * divided its rows by partition.
 */
record SinkPlacer(
    NodePlacer placer, RemainingPlan plan, Sizing sizing, LogicalPlan.Consumers consumers) {
  Optional<Placement> placeSink(LogicalNode sink) {
    if (sink.getOperator().getSink().hasRowRemoval()) {
      return placeRemoval(sink);
    }
    LogicalNode input = sink.getInput(0);
    Optional<Placement> placement = placer.placeNode(input);
    // The rows of a command are units of work, not rows of its table.
    if (sink.getOperator().getSink().getSink().getMode() == SinkDefinition.Mode.COMMAND) {
      return placement.map(units -> units.mapThrough(sink, 0));
    }
    TableDefinition table = sink.getOperator().getSink().getSink().getTable();
    if (placement.isPresent()
        && Connectors.hasCapability(table, TableCapability.NEEDS_SINGLE_WRITER)
        && !placer.mergeIntoSingleTask(sink.getInputs())) {
      sink.setInput(0, Exchanges.addExchange(input, List.of(), 0));
      return Optional.empty();
    }
    List<Integer> keyColumns = listVaryingPartitionColumns(sink);
    if (placement.isPresent()
        && !keyColumns.isEmpty()
        && !sink.getOperator().getSink().getIsOrdered()
        && !placer.mergeIntoSingleTask(sink.getInputs())) {
      if (!placement.get().keys().isCoveredBy(keyColumns)) {
        sink.setInput(0, Exchanges.addExchange(input, keyColumns, 0));
        return Optional.empty();
      }
      if (plan.hasLayout(input, ExchangeLayout.Kind.HASH) && !consumers.isShared(input)) {
        placement
            .get()
            .getGroup()
            .splitPartitions(input, sizing.findHotJoinPartitions(plan.getPartitionRows(input)));
      }
    }
    if (keyColumns.isEmpty() && !sink.getOperator().getSink().getIsOrdered()) {
      placement =
          placement.flatMap(
              rows -> new SmallFileMerger(placer, plan, sizing).placeInput(sink, rows));
    }
    return placement.map(rows -> rows.mapThrough(sink, 0));
  }

  /**
   * Shuffles row ids by file. One id causes the rewrite of a whole file, so the partition count
   * follows the rows that were scanned, not the few that may be removed.
   */
  private Optional<Placement> placeRemoval(LogicalNode sink) {
    LogicalNode rowIds = sink.getInput(0);
    List<Integer> fileColumn = List.of(RowIds.COLUMNS.indexOf(RowIds.FILE));
    long rowCount = sink.getOperator().getSink().getRowRemoval().getScannedRowCount();
    Optional<Placement> placement = placer.placeNode(rowIds);
    if (placement.isPresent()
        && !placement.get().keys().isCoveredBy(fileColumn)
        && !(sizing.fitsSingleTask((double) rowCount, 0)
            && placer.mergeIntoSingleTask(sink.getInputs()))) {
      sink.setInput(
          0,
          Exchanges.addExchange(
              rowIds,
              fileColumn,
              sizing.choosePartitionCount(
                  (double) rowCount, RowEstimator.estimateRowBytes(rowIds))));
      return Optional.empty();
    }
    return placement.map(rows -> rows.mapThrough(sink, 0));
  }

  /** A job that writes a single partition, given by constants, needs no shuffle. */
  private static List<Integer> listVaryingPartitionColumns(LogicalNode sink) {
    TableDefinition table = sink.getOperator().getSink().getSink().getTable();
    PlanNode input = sink.getInput(0).getOperator();
    return Arrays.stream(TableColumns.findIndexes(table, table.getPartitionColumnsList()))
        .filter(
            column -> !input.hasProject() || !isConstant(input.getProject().getProjections(column)))
        .boxed()
        .toList();
  }

  private static boolean isConstant(Expression value) {
    return Expressions.findColumns(value).isEmpty() && Expressions.isDeterministic(value);
  }
}
