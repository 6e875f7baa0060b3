package dev.keelson.planner.stage;

import com.google.common.base.Preconditions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.protocol.plan.Task;
import dev.keelson.protocol.planner.ExchangeLayout;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A routed exchange brings a few rows to each task of a stage that reads a stored exchange, so that
 * the stored rows can stay where they are. Its readers may get rows that they do not need.
 *
 * <p>Such a stage has many tasks per worker, and each would send a request to every worker. A relay
 * stage with one task per worker can collect the rows first, so that each needs one request.
 */
final class RoutedExchanges {
  /** The requests of a worker that take as long as a relay stage, at 1 ms each. */
  private static final int MAX_DIRECT_REQUEST_COUNT = 2000;

  private static final int MIN_RELAY_WORKER_COUNT = 16;

  private RoutedExchanges() {}

  /** Returns an exchange of {@code rows}, whose last column is their partition and is dropped. */
  static LogicalNode addExchange(Sizing sizing, LogicalNode rows, int partitionCount) {
    int workerCount = sizing.getCluster().workerCount();
    // Each worker has partitionCount / workerCount readers, and each of them asks all workers.
    if (partitionCount <= MAX_DIRECT_REQUEST_COUNT || workerCount < MIN_RELAY_WORKER_COUNT) {
      return RangePartitioning.addRangeExchange(rows, partitionCount);
    }
    int partitionsPerMap = Math.ceilDiv(partitionCount, sizing.getCluster().slotCount());
    List<Expression> columns = rows.getColumns();
    columns.add(
        Expressions.createCall(
            BuiltInScalar.DIVIDE,
            Expressions.BIGINT,
            columns.getLast(),
            Expressions.createLiteral(partitionsPerMap, Expressions.BIGINT)));
    LogicalNode relayedRows =
        addTaskExchange(rows.addProject(columns), Math.ceilDiv(partitionCount, partitionsPerMap));
    LogicalNode exchange = RangePartitioning.addRangeExchange(relayedRows, partitionCount);
    PlanNode.Builder operator = exchange.getOperator().toBuilder();
    operator.getExchangeWriteBuilder().setPartitionsPerMap(partitionsPerMap);
    exchange.setOperator(operator);
    return exchange.setName(rows.getName() + " relay");
  }

  /** Returns an exchange whose reader has one task for each value of the last column. */
  static LogicalNode addTaskExchange(LogicalNode rows, int taskCount) {
    LogicalNode exchange = RangePartitioning.addRangeExchange(rows, taskCount);
    PlanNode.Builder operator = exchange.getOperator().toBuilder();
    operator.getExchangeWriteBuilder().setNeedsTaskPerPartition(true);
    exchange.setOperator(operator);
    return exchange;
  }

  /**
   * Addresses the rows of the leaf {@code read} to the tasks that read {@code target}.
   *
   * @param mapsPerPartition the maps of {@code target} for which each partition is, or 0 if the
   *     partitions are for equal ranges of its hash
   */
  static void routeRead(
      RemainingPlan plan, LogicalNode read, LogicalNode target, int mapsPerPartition) {
    ExchangeLayout.Builder layout =
        plan.getLayout(read).toBuilder().setKind(ExchangeLayout.Kind.ROUTED);
    layout
        .getRoutingBuilder()
        .setTarget(RemainingPlan.getExchangeId(target))
        .setMapsPerPartition(mapsPerPartition);
    plan.setLayout(read, layout.build());
  }

  /**
   * Makes {@code task} read the partitions of a routed exchange that overlap its {@code
   * targetSlice}, besides any that it reads already.
   *
   * @param nodeIndex the leaf of the routed exchange, which has {@code layout}
   * @param subPartitioning that of {@code targetSlice}, if it has sub-partitions
   */
  static void addSlice(
      Task.Builder task,
      int nodeIndex,
      ExchangeLayout layout,
      ExchangeSlice targetSlice,
      ExchangeLayout targetLayout,
      @Nullable SubPartitioning subPartitioning) {
    if (targetSlice.getMapStart() == targetSlice.getMapEnd()) {
      return;
    }
    // The slice is the range [start, end) of `unitCount` equal units.
    long start = targetSlice.getMapStart();
    long end = targetSlice.getMapEnd();
    long partitionCount = layout.getPartitionCount();
    long unitCount = partitionCount * layout.getRouting().getMapsPerPartition();
    if (unitCount == 0 && subPartitioning != null) {
      start = targetSlice.getPartitionStart();
      end = targetSlice.getPartitionEnd();
      unitCount =
          (long) subPartitioning.getPartitionCount() * subPartitioning.getSubPartitionCount();
    } else if (unitCount == 0) {
      int lastStart = targetLayout.getMapBoundaries(targetSlice.getMapEnd() - 1);
      start = targetLayout.getMapBoundaries(targetSlice.getMapStart());
      end =
          targetLayout.getMapBoundaries(
              SubPartitionLayout.findFirstMap(targetLayout, lastStart + 1));
      unitCount = targetLayout.getPartitionCount();
    }
    addPartitions(
        task,
        nodeIndex,
        layout,
        (int) (start * partitionCount / unitCount),
        (int) Math.ceilDiv(end * partitionCount, unitCount));
  }

  private static void addPartitions(
      Task.Builder task, int nodeIndex, ExchangeLayout layout, int start, int end) {
    ExchangeSlice.Builder slice =
        task.getSlicesBuilderList().stream()
            .filter(existing -> existing.getNodeIndex() == nodeIndex)
            .findFirst()
            .orElseGet(
                () -> task.addSlicesBuilder().setNodeIndex(nodeIndex).setPartitionStart(start));
    slice
        .setPartitionStart(Math.min(start, slice.getPartitionStart()))
        .setPartitionEnd(Math.max(end, slice.getPartitionEnd()))
        .setMapEnd(layout.getMapCount());
    int partitionsPerMap = layout.getPartitionsPerMap();
    if (partitionsPerMap > 0) {
      Preconditions.checkState(
          layout.getMapCount() == Math.ceilDiv(layout.getPartitionCount(), partitionsPerMap),
          "A relay stage has %s tasks",
          layout.getMapCount());
      slice
          .setMapStart(slice.getPartitionStart() / partitionsPerMap)
          .setMapEnd(Math.ceilDiv(slice.getPartitionEnd(), partitionsPerMap));
    }
  }
}
