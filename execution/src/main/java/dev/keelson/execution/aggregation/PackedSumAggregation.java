package dev.keelson.execution.aggregation;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BitPacking;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.FlagSearch;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.hash.SumTable;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A PARTIAL step of counts, and of sums and averages of 64-bit exact numbers, in a {@link
 * SumTable}. It emits the same state columns as an {@link AggregationTable}.
 *
 * <p>Each distinct argument list has two terms: its value, and 1 for a row that its calls ignore.
 */
final class PackedSumAggregation {
  private final int[] keyColumns;
  private final List<AggregateCall> calls;
  private final BatchConsumer output;
  private final List<CallArguments> arguments = new ArrayList<>();

  /** For each call, the index of its {@link #arguments}. */
  private final int[] argumentIndexes;

  private final boolean[] isSummed;
  private final long[][] ignoredFlags;
  private final SumTable table;

  /** {@code node} must be {@link #isSupported supported}. */
  PackedSumAggregation(
      AggregateNode node, List<DataType> keyTypes, int expectedGroupCount, BatchConsumer output) {
    this.keyColumns = ColumnIndexes.toArray(node.getKeyColumnsList());
    this.calls = node.getCallsList();
    this.output = output;
    this.argumentIndexes = new int[calls.size()];
    this.isSummed = new boolean[calls.size()];
    List<AggregateCall> argumentLists = new ArrayList<>();
    for (int index = 0; index < calls.size(); index++) {
      AggregateCall call = calls.get(index);
      AggregateCall argumentList = call.toBuilder().clearFunctionName().clearResultType().build();
      if (!argumentLists.contains(argumentList)) {
        argumentLists.add(argumentList);
        arguments.add(new CallArguments(call));
      }
      argumentIndexes[index] = argumentLists.indexOf(argumentList);
      isSummed[argumentIndexes[index]] |=
          BuiltInAggregate.getFunction(call) != BuiltInAggregate.COUNT;
    }
    this.ignoredFlags = new long[arguments.size()][0];
    BatchConsumer stateEmitter = this::emitStates;
    this.table =
        new SumTable(
            keyTypes,
            2 * arguments.size(),
            expectedGroupCount,
            output.retainsBatches()
                ? stateEmitter
                : BatchConsumer.createNonRetaining(stateEmitter));
  }

  /** Keys with byte strings are excluded, because their dictionaries dominate a table's cost. */
  static boolean isSupported(AggregateNode node, List<DataType> keyTypes) {
    return node.getStep() == AggregateNode.Step.PARTIAL
        && !keyTypes.isEmpty()
        && keyTypes.stream().noneMatch(type -> type.getLayout() == ColumnLayout.BYTES)
        && node.getCallsList().stream().allMatch(PackedSumAggregation::isAdditive);
  }

  private static boolean isAdditive(AggregateCall call) {
    return switch (BuiltInAggregate.getFunction(call)) {
      case COUNT, COUNT_IF -> true;
      case SUM, AVG -> {
        DataType type = TypeCodec.decodeType(call.getArgumentTypes(0));
        yield type.getLayout() == ColumnLayout.LONG && !type.isFloatingPoint();
      }
      default -> false;
    };
  }

  int getGroupCount() {
    return table.getKeyCount();
  }

  /** Adds the rows, unless their keys or arguments are too wide for the table. */
  boolean tryAddBatch(RowBatch batch) {
    long[] @Nullable [] terms = new long[2 * arguments.size()][];
    for (int index = 0; index < arguments.size(); index++) {
      RowBatch columns = arguments.get(index).selectArguments(batch);
      if (isSummed[index]) {
        terms[2 * index] = columns.getLongColumn(0).getValues();
      }
      boolean[] nulls = CountAccumulator.combineNulls(columns);
      if (nulls != null && FlagSearch.containsTrue(nulls)) {
        int rowCount = batch.getRowCount();
        ignoredFlags[index] = ArrayGrowth.ensureLength(ignoredFlags[index], rowCount);
        Arrays.fill(ignoredFlags[index], 0, rowCount, 0);
        BitPacking.setFlaggedValues(nulls, rowCount, ignoredFlags[index], 1);
        terms[2 * index + 1] = ignoredFlags[index];
      }
    }
    return table.tryAddRows(batch.selectColumns(keyColumns), terms);
  }

  /** Emits the states of all groups. The aggregation must not be used again. */
  void emitGroups() {
    table.emitTotals();
  }

  private void emitStates(RowBatch totals) {
    int count = totals.getRowCount();
    LongColumn rowCounts = totals.getLongColumn(keyColumns.length);
    List<Column> columns = new ArrayList<>(totals.getColumns().subList(0, keyColumns.length));
    for (int index = 0; index < calls.size(); index++) {
      int sumColumn = keyColumns.length + 1 + 2 * argumentIndexes[index];
      LongColumn sums = totals.getLongColumn(sumColumn);
      boolean hasIgnoredRows = ignoredFlags[argumentIndexes[index]].length > 0;
      LongColumn valueCounts =
          hasIgnoredRows
              ? subtractCounts(rowCounts, totals.getLongColumn(sumColumn + 1))
              : rowCounts;
      BuiltInAggregate function = BuiltInAggregate.getFunction(calls.get(index));
      if (function == BuiltInAggregate.COUNT_IF) {
        columns.add(sums);
        continue;
      }
      if (function != BuiltInAggregate.COUNT) {
        boolean[] nulls = hasIgnoredRows ? findZeros(valueCounts) : null;
        columns.add(new LongColumn(count, sums.getValues(), nulls));
        // A sum in a table's field never wraps.
        columns.add(StateColumns.createZeros(count));
      }
      if (function != BuiltInAggregate.SUM) {
        columns.add(valueCounts);
      }
    }
    output.addBatch(StateColumns.createBatch(count, columns));
  }

  private static LongColumn subtractCounts(LongColumn rowCounts, LongColumn ignoredCounts) {
    long[] values = new long[rowCounts.getRowCount()];
    for (int row = 0; row < values.length; row++) {
      values[row] = rowCounts.getLong(row) - ignoredCounts.getLong(row);
    }
    return new LongColumn(values.length, values, null);
  }

  private static boolean @Nullable [] findZeros(LongColumn column) {
    boolean[] flags = new boolean[column.getRowCount()];
    for (int row = 0; row < flags.length; row++) {
      flags[row] = column.getLong(row) == 0;
    }
    return FlagSearch.containsTrue(flags) ? flags : null;
  }

  long getRetainedBytes() {
    return table.getRetainedBytes();
  }
}
