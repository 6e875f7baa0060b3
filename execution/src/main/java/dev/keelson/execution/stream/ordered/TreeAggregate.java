package dev.keelson.execution.stream.ordered;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.aggregation.OrderedStage;
import dev.keelson.execution.aggregation.Percentile;
import dev.keelson.execution.stream.ordered.OrderedRows.Results;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;

/**
 * Aggregates a group by merging the states in the root of its tree. A percentile reads the rows at
 * its positions from a tree in which the rows that it accepts come first, in its order.
 */
final class TreeAggregate implements TreeEvaluator {
  private static final Set<BuiltInAggregate> PERCENTILES =
      Set.of(
          BuiltInAggregate.MEDIAN,
          BuiltInAggregate.PERCENTILE_CONT,
          BuiltInAggregate.PERCENTILE_DISC);

  /** The summary that gives the result of {@code call}, or the count of a percentile's values. */
  private record Source(AggregateCall call, int treeIndex, int callIndex) {}

  private final boolean hasKeys;
  private final List<Source> sources = new ArrayList<>();
  private final List<TreeLayout> layouts = new ArrayList<>();

  TreeAggregate(AggregateNode node, List<DataType> types) {
    hasKeys = node.getKeyColumnsCount() > 0;
    List<List<SortKey>> orders =
        node.getCallsList().stream()
            .filter(TreeAggregate::isPercentile)
            .map(TreeAggregate::listSortKeys)
            .distinct()
            .toList();
    orders = orders.isEmpty() ? List.of(List.of()) : orders;
    List<List<AggregateCall>> callsByTree =
        orders.stream().<List<AggregateCall>>map(_ -> new ArrayList<>()).toList();
    for (AggregateCall call : node.getCallsList()) {
      int treeIndex = isPercentile(call) ? orders.indexOf(listSortKeys(call)) : 0;
      sources.add(new Source(call, treeIndex, callsByTree.get(treeIndex).size()));
      callsByTree
          .get(treeIndex)
          .add(
              isPercentile(call)
                  ? createValueCount(call, types)
                  : AggregateFunctions.removeRedundantDistinct(call));
    }
    for (int index = 0; index < orders.size(); index++) {
      layouts.add(
          new TreeLayout(
              types, node.getKeyColumnsList(), orders.get(index), callsByTree.get(index)));
    }
  }

  static boolean canEvaluate(AggregateNode node) {
    return node.getStep() == AggregateNode.Step.SINGLE
        && node.getCallsList().stream()
            .allMatch(
                call ->
                    isPercentile(call)
                        || AggregateFunctions.isDecomposable(
                            AggregateFunctions.removeRedundantDistinct(call)));
  }

  /** The binder accepts only a literal as the fraction, so it is the same in all rows. */
  private static boolean isPercentile(AggregateCall call) {
    return PERCENTILES.contains(BuiltInAggregate.getFunction(call))
        && !call.getIsDistinct()
        && OrderedStage.getOrder(call).stream()
            .map(SortKey::getColumnIndex)
            .toList()
            .equals(List.of(call.getArgumentColumnsList().getLast()));
  }

  private static List<SortKey> listSortKeys(AggregateCall percentile) {
    SortKey valueKey =
        OrderedStage.getOrder(percentile).getFirst().toBuilder().setNullsFirst(false).build();
    return percentile.hasFilterColumn()
        ? List.of(
            SortKey.newBuilder()
                .setColumnIndex(percentile.getFilterColumn())
                .setIsDescending(true)
                .build(),
            valueKey)
        : List.of(valueKey);
  }

  private static AggregateCall createValueCount(AggregateCall percentile, List<DataType> types) {
    AggregateCall.Builder count =
        TreeLayout.createCall(
            BuiltInAggregate.COUNT, percentile.getArgumentColumnsList().getLast(), types);
    return (percentile.hasFilterColumn()
            ? count.setFilterColumn(percentile.getFilterColumn())
            : count)
        .build();
  }

  @Override
  public List<TreeLayout> listLayouts() {
    return layouts;
  }

  @Override
  public void applyChanges(RowBatch key, RowBatch changes, List<RowTree> trees, Results results) {
    computeResult(key, trees).ifPresent(results::addOldRows);
    trees.forEach(tree -> tree.applyChanges(tree.getLayout().sortRows(changes)));
    try {
      computeResult(key, trees).ifPresent(results::addNewRows);
    } catch (KeelsonException e) {
      if (e.getErrorCode().getCategory() == ErrorCode.Category.DATA) {
        trees.forEach(tree -> tree.revertChanges(tree.getLayout().sortRows(changes)));
      }
      throw e;
    }
  }

  private Optional<RowBatch> computeResult(RowBatch key, List<RowTree> trees) {
    long rowCount = trees.getFirst().getRowCount();
    if (hasKeys && rowCount == 0) {
      return Optional.empty();
    }
    List<TreeLayout.Summary> summaries =
        trees.stream().map(tree -> tree.summarizeRows(rowCount)).toList();
    List<Column> columns = new ArrayList<>(hasKeys ? key.getColumns() : List.of());
    for (Source source : sources) {
      Column result = summaries.get(source.treeIndex()).computeResult(source.callIndex());
      columns.add(
          isPercentile(source.call())
              ? computePercentile(
                  source.call(), ((LongColumn) result).getLong(0), trees.get(source.treeIndex()))
              : result);
    }
    return Optional.of(new RowBatch(1, columns.toArray(Column[]::new)));
  }

  private static Column computePercentile(AggregateCall call, long valueCount, RowTree tree) {
    ColumnBuilder result =
        ColumnBuilder.create(TypeCodec.decodeType(call.getResultType()).getLayout(), 1);
    int[] argumentColumns = ColumnIndexes.toArray(call.getArgumentColumnsList());
    LongFunction<RowBatch> arguments =
        position -> tree.readRows(position, position + 1).selectColumns(argumentColumns);
    if (valueCount == 0 || arguments.apply(0).getColumn(0).isNull(0)) {
      result.appendNull();
    } else {
      Percentile percentile = new Percentile(call);
      percentile.appendResult(
          percentile.readFraction(arguments.apply(0), 0),
          valueCount,
          position -> arguments.apply(position).getColumn(argumentColumns.length - 1),
          result);
    }
    return result.build();
  }
}
