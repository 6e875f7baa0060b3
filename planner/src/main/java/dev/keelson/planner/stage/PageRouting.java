package dev.keelson.planner.stage;

import dev.keelson.columnar.DataType;
import dev.keelson.execution.hash.RowBounds;
import dev.keelson.execution.join.page.PageFormat;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.planner.ExchangeLayout;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;

/**
 * Brings all rows of a join page to one task. If a join input will probably be encoded as pages,
 * the stage that stores it also writes that exchange, which saves a stage on all workers. See
 * journal/serial-stages.md.
 */
final class PageRouting {
  private PageRouting() {}

  /** Returns the exchange of {@code rows}. The last of {@code keyColumns} is the minor key. */
  static LogicalNode addExchange(LogicalNode rows, List<Integer> keyColumns, int taskCount) {
    List<Expression> pageKey = new ArrayList<>(keyColumns.stream().map(rows::getColumn).toList());
    List<Expression> conditions =
        pageKey.stream()
            .map(key -> Expressions.createCall(BuiltInScalar.IS_NOT_NULL, Expressions.BOOLEAN, key))
            .toList();
    Expression minorKey = Expressions.createCast(pageKey.removeLast(), Expressions.BIGINT);
    pageKey.add(applyFunction(BuiltInScalar.BITAND, minorKey, -1L << PageFormat.PAGE_SHIFT));
    Expression hash = Expressions.createCall(BuiltInScalar.HASH64, Expressions.BIGINT, pageKey);
    Expression partition =
        applyFunction(
            BuiltInScalar.MOD,
            applyFunction(BuiltInScalar.BITAND, hash, Integer.MAX_VALUE),
            taskCount);
    return RangePartitioning.addRangeExchange(
        rows.addProject(conditions, Nodes.concatenate(rows.getColumns(), List.of(partition)))
            .setName(JoinPages.STAGE_NAME),
        taskCount);
  }

  private static Expression applyFunction(BuiltInScalar function, Expression value, long operand) {
    return Expressions.createCall(
        function,
        Expressions.BIGINT,
        value,
        Expressions.createLiteral(operand, Expressions.BIGINT));
  }

  /**
   * Returns the routing of an unmeasured input, if the key ranges of the shuffle that it aggregates
   * allow pages that pay.
   */
  static Optional<ExchangeLayout.PageRouting> predictRouting(
      RemainingPlan plan,
      Sizing sizing,
      Placement placement,
      List<Integer> keyColumns,
      double probeRowCount) {
    List<Integer> positions = placement.keys().findPositions(keyColumns).orElse(List.of());
    LogicalNode leaf =
        Collections.max(
            placement.getGroup().getLeaves(), Comparator.comparingDouble(plan::getLeafRowCount));
    if (positions.isEmpty()
        || Set.copyOf(positions).size() != keyColumns.size()
        || !plan.hasLayout(leaf, ExchangeLayout.Kind.HASH)) {
      return Optional.empty();
    }
    List<Integer> leafColumns =
        HashKeys.decodeKeys(plan.getLayout(leaf).getKeysList()).listColumns();
    List<DataType> types = TypeCodec.decodeTypes(leaf.getTypes());
    RowBounds bounds = RowBounds.decodeBounds(types, plan.getStatistics(leaf).getValueBounds(), 0);
    List<Integer> keyOrder = JoinPages.orderKeys(leafColumns, bounds);
    List<Integer> pageKeys = keyOrder.stream().map(leafColumns::get).toList();
    double rowCount =
        Math.min(plan.getLeafRowCount(leaf), JoinPages.countPossibleKeys(pageKeys, bounds));
    OptionalDouble keyBytes = JoinPages.estimateKeyBytes(pageKeys, types, bounds, rowCount);
    // Each row is assumed to have one byte of values.
    if (keyBytes.isEmpty()
        || !sizing.isPageEncodingBetter(
            rowCount, keyBytes.getAsDouble() + rowCount, probeRowCount, true)) {
      return Optional.empty();
    }
    return Optional.of(
        ExchangeLayout.PageRouting.newBuilder()
            .addAllKeyColumns(keyOrder.stream().map(positions::get).map(keyColumns::get).toList())
            .setPartitionCount(
                sizing.choosePageTaskCount(rowCount, RowEstimator.estimateRowBytes(leaf)))
            .build());
  }

  /**
   * Returns a leaf with the rows of {@code read} divided by the pages of {@code keyColumns}, if it
   * exists.
   */
  static Optional<LogicalNode> findRoutedRows(
      RemainingPlan plan, LogicalNode read, List<Integer> keyColumns) {
    ExchangeLayout layout = plan.getLayout(read);
    ExchangeLayout.PageRouting routing = layout.getPageRouting();
    if (!Set.copyOf(routing.getKeyColumnsList()).equals(Set.copyOf(keyColumns))
        || !routing.getKeyColumnsList().getLast().equals(keyColumns.getLast())) {
      return Optional.empty();
    }
    return Optional.of(
        plan.addExchange(
            RemainingPlan.getExchangeId(read).toBuilder()
                .setNodeIndex(routing.getNodeIndex())
                .build(),
            read.getTypes(),
            ExchangeLayout.newBuilder()
                .setKind(ExchangeLayout.Kind.RANGE)
                .setMapCount(layout.getMapCount())
                .setPartitionCount(routing.getPartitionCount())
                .build()));
  }
}
