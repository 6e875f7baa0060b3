package dev.keelson.planner.stage;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Computes ROW_NUMBER and RANK over partitions that are too large for one task. The rows are
 * divided into ranges of the window's order. A row's rank is its rank within its range, plus the
 * rows that its partition has in earlier ranges.
 */
final class RankSplitting {
  private static final Set<BuiltInAggregate> FUNCTIONS =
      Set.of(BuiltInAggregate.ROW_NUMBER, BuiltInAggregate.RANK);

  private RankSplitting() {}

  static boolean canSplit(LogicalNode node) {
    return node.getOperator().hasWindow()
        && node.getOperator().getWindow().getCallsList().stream()
            .allMatch(call -> FUNCTIONS.contains(BuiltInAggregate.getFunction(call.getFunction())));
  }

  /** Returns a node that emits what {@code window} emits for {@code input}. */
  static LogicalNode splitWindow(
      WindowNode window, LogicalNode input, double rowCount, int rangeCount) {
    int rangeColumn = input.getColumnCount();
    List<Integer> keyColumns =
        Nodes.concatenate(window.getPartitionColumnsList(), List.of(rangeColumn));
    LogicalNode indexed =
        RangePartitioning.addRangeIndex(input, listRangeKeys(window), rowCount, rangeCount);
    // The exchange does not store its partition column, so the range index is passed twice.
    LogicalNode ranges =
        RangePartitioning.addRangeExchange(
            indexed.addProject(
                Nodes.concatenate(indexed.getColumns(), List.of(indexed.getColumn(rangeColumn)))),
            rangeCount);
    LogicalNode localRanks =
        Nodes.createWindow(ranges, window.toBuilder().addPartitionColumns(rangeColumn));

    LogicalNode offsets = countEarlierRows(indexed, keyColumns);
    List<Expression> columns = Joins.listInputColumns(localRanks, offsets);
    JoinNode.Builder join =
        JoinNode.newBuilder()
            .addAllProbeKeyColumns(keyColumns)
            .addAllBuildKeyColumns(Nodes.listRange(0, keyColumns.size()))
            .addAllOutputColumns(Nodes.listRange(0, columns.size()));
    keyColumns.forEach(_ -> join.addNullsMatch(true));
    List<Expression> outputs = input.getColumns();
    for (Expression rank : columns.subList(rangeColumn + 1, localRanks.getColumnCount())) {
      outputs.add(
          Expressions.createCall(BuiltInScalar.ADD, rank.getType(), rank, columns.getLast()));
    }
    return Joins.createJoin(join, localRanks, offsets).setName(input.getName()).addProject(outputs);
  }

  /** RANK needs peers to be in one range; ROW_NUMBER lets the tie breakers divide them. */
  private static List<SortKey> listRangeKeys(WindowNode window) {
    List<SortKey> keys = new ArrayList<>();
    window.getPartitionColumnsList().forEach(column -> keys.add(Nodes.createSortKey(column)));
    keys.addAll(window.getOrderList());
    if (window.getCallsList().stream()
        .allMatch(
            call ->
                BuiltInAggregate.getFunction(call.getFunction()) == BuiltInAggregate.ROW_NUMBER)) {
      keys.addAll(window.getTieBreakersList());
    }
    return keys;
  }

  /** Returns the partition columns, the range index, and the row count of the earlier ranges. */
  private static LogicalNode countEarlierRows(LogicalNode indexed, List<Integer> keyColumns) {
    int keyCount = keyColumns.size();
    LogicalNode counts =
        Nodes.createAggregate(
            indexed,
            keyColumns,
            List.of(
                Nodes.createAggregateCall(BuiltInAggregate.COUNT, Expressions.BIGINT, List.of())));
    Expression count = counts.getColumn(keyCount);
    WindowCall.Builder runningSum =
        WindowCall.newBuilder()
            .setFunction(
                Nodes.createAggregateCall(BuiltInAggregate.SUM, Expressions.BIGINT, List.of(count)))
            .setFrameEnd(FrameBound.newBuilder().setKind(FrameBound.Kind.CURRENT_ROW));
    LogicalNode sums =
        Nodes.createWindow(
            counts,
            WindowNode.newBuilder()
                .addAllPartitionColumns(Nodes.listRange(0, keyCount - 1))
                .addOrder(Nodes.createSortKey(keyCount - 1))
                .addCalls(runningSum));
    Expression offset =
        Expressions.createCall(
            BuiltInScalar.SUBTRACT, Expressions.BIGINT, sums.getColumn(keyCount + 1), count);
    return sums.addProject(
        Nodes.concatenate(sums.getColumns().subList(0, keyCount), List.of(offset)));
  }
}
