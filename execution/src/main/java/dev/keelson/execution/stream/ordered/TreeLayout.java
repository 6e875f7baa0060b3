package dev.keelson.execution.stream.ordered;

import com.google.common.primitives.Ints;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.execution.aggregation.Accumulator;
import dev.keelson.execution.aggregation.Accumulators;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.aggregation.CallArguments;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.sort.RowSorter;
import dev.keelson.execution.sort.SortOrder;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The order of a {@link RowTree}, and the aggregates whose states it keeps per page.
 *
 * <p>An entry of an inner page describes a child: its last row, its page id, its row count, and the
 * states of {@link #calls} for its rows.
 */
final class TreeLayout {
  private final List<DataType> types;
  private final List<DataType> entryTypes;
  private final List<SortKey> sortKeys;
  private final SortOrder order;
  private final List<AggregateCall> calls;
  private final List<CallArguments> arguments;
  private final List<int[]> stateColumns = new ArrayList<>();

  /**
   * All other columns follow {@code leadingKeys}, so only equal rows of a key are tied. {@code
   * calls} are decomposable.
   */
  TreeLayout(
      List<DataType> types,
      List<Integer> keyColumns,
      List<SortKey> leadingKeys,
      List<AggregateCall> calls) {
    this.types = types;
    this.calls = calls;
    sortKeys = new ArrayList<>(leadingKeys);
    IntStream.range(0, types.size())
        .filter(column -> !keyColumns.contains(column))
        .filter(column -> leadingKeys.stream().noneMatch(key -> key.getColumnIndex() == column))
        .forEach(column -> sortKeys.add(SortKey.newBuilder().setColumnIndex(column).build()));
    order = new SortOrder(sortKeys, types);
    arguments = calls.stream().map(CallArguments::new).toList();
    entryTypes = new ArrayList<>(types);
    entryTypes.addAll(List.of(DataType.BIGINT, DataType.BIGINT));
    for (AggregateCall call : calls) {
      List<DataType> stateTypes = AggregateFunctions.getIntermediateTypes(call);
      stateColumns.add(GroupTable.createSequence(entryTypes.size(), stateTypes.size()));
      entryTypes.addAll(stateTypes);
    }
  }

  /** Returns a call of {@code function} that reads {@code column} of rows of {@code types}. */
  static AggregateCall.Builder createCall(
      BuiltInAggregate function, int column, List<DataType> types) {
    TypeDescriptor type = TypeCodec.encodeType(types.get(column));
    return AggregateCall.newBuilder()
        .setFunctionName(function.getPlanName())
        .addArgumentColumns(column)
        .addArgumentTypes(type)
        .setResultType(
            function == BuiltInAggregate.COUNT ? TypeCodec.encodeType(DataType.BIGINT) : type);
  }

  List<DataType> getTypes() {
    return types;
  }

  List<DataType> getEntryTypes() {
    return entryTypes;
  }

  /** Also applies to entries and to changes, which begin with a row. */
  SortOrder getOrder() {
    return order;
  }

  long getChildPageId(RowBatch entries, int index) {
    return entries.getLongColumn(types.size()).getLong(index);
  }

  long getChildRowCount(RowBatch entries, int index) {
    return entries.getLongColumn(types.size() + 1).getLong(index);
  }

  /** Returns a text that is equal only for layouts with interchangeable pages. */
  String formatIdentity() {
    return Stream.concat(
                sortKeys.stream()
                    .map(
                        key ->
                            List.of(
                                key.getColumnIndex(), key.getIsDescending(), key.getNullsFirst())),
                calls.stream()
                    .map(
                        call ->
                            List.of(
                                call.getFunctionName(),
                                call.getArgumentColumnsList(),
                                call.hasFilterColumn() ? call.getFilterColumn() : -1,
                                call.getFormerRelease())))
            .toList()
        + " "
        + entryTypes.size();
  }

  /** Returns {@code changes} in this order. They may have further columns. */
  RowBatch sortRows(RowBatch changes) {
    long[] prefixes = order.computePrefixes(changes);
    int[] rowIndexes = RowSorter.computePermutation(prefixes);
    for (int start = 0, end = 0; start < prefixes.length; start = end) {
      while (end < prefixes.length && prefixes[rowIndexes[end]] == prefixes[rowIndexes[start]]) {
        end++;
      }
      if (end - start > 1) {
        Ints.asList(rowIndexes)
            .subList(start, end)
            .sort((left, right) -> order.compareRows(changes, left, changes, right));
      }
    }
    return changes.gather(rowIndexes, 0, prefixes.length);
  }

  /** The states of all calls for some rows. */
  final class Summary {
    private final List<Accumulator> accumulators =
        calls.stream().map(Accumulators::createAccumulator).toList();

    Summary() {
      accumulators.forEach(accumulator -> accumulator.ensureCapacity(1));
    }

    /** Adds the rows, or the rows below the entries, {@code [0, count)} of {@code page}. */
    void addRows(TreePage page, int count) {
      if (count == 0) {
        return;
      }
      RowBatch rows =
          count == page.rows().getRowCount() ? page.rows() : page.rows().slice(0, count);
      int[] groupIndexes = new int[count];
      for (int index = 0; index < accumulators.size(); index++) {
        if (page.isLeaf()) {
          accumulators.get(index).addRows(groupIndexes, arguments.get(index).selectArguments(rows));
        } else {
          accumulators
              .get(index)
              .mergeStates(groupIndexes, rows.selectColumns(stateColumns.get(index)));
        }
      }
    }

    /** Returns an accumulator whose group 0 has the rows. */
    Accumulator getAccumulator(int callIndex) {
      return accumulators.get(callIndex);
    }

    /** Returns a column of one row. */
    Column computeResult(int callIndex) {
      return accumulators.get(callIndex).gatherResults(new int[1], 1);
    }
  }

  /** Appends the entry for {@code page}, which is not empty, to {@code entries}. */
  void appendEntry(long pageId, TreePage page, RowBatchBuilder entries) {
    int column = 0;
    for (; column < types.size(); column++) {
      entries
          .getColumnBuilder(column)
          .appendRow(page.rows().getColumn(column), page.rows().getRowCount() - 1);
    }
    ((LongColumnBuilder) entries.getColumnBuilder(column++)).appendLong(pageId);
    ((LongColumnBuilder) entries.getColumnBuilder(column++)).appendLong(countRows(page));
    Summary summary = new Summary();
    summary.addRows(page, page.rows().getRowCount());
    for (Accumulator accumulator : summary.accumulators) {
      for (Column state : accumulator.gatherStates(new int[1], 1)) {
        entries.getColumnBuilder(column++).appendRow(state, 0);
      }
    }
    entries.finishRow();
  }

  long countRows(TreePage page) {
    int count = page.rows().getRowCount();
    return page.isLeaf()
        ? count
        : Arrays.stream(page.rows().getLongColumn(types.size() + 1).getValues(), 0, count).sum();
  }
}
