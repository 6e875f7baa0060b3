package dev.keelson.execution.window;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.aggregation.OrderedStage;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.sort.ExternalSorter;
import dev.keelson.execution.sort.SortOrder;
import dev.keelson.execution.sort.SortedRows;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The distinct arguments of a call in the order in which the call sorts them, and for each row the
 * rank of its arguments among them.
 */
final class ValueRanks {
  /** The rank of a row that the call's filter rejects, or whose last argument is NULL. */
  static final int IGNORED = -1;

  /** The row's rank, the arrays of a {@link RankCounts}, and a row index per rank. */
  static final int BYTES_PER_ROW = 5 * Integer.BYTES;

  private final AggregateCall call;
  private final SortOrder order;
  private final MemoryReservation reservation;
  private final int[] rowRanks;
  private RowBatchBuilder builder;
  private RowBatch values = new RowBatch(0);
  private @Nullable RowBatch previousRows;
  private int rankCount;
  private boolean hasValues = true;

  private ValueRanks(
      AggregateCall call, List<DataType> types, int rowCount, MemoryReservation reservation) {
    List<SortKey> keys = new ArrayList<>(OrderedStage.getOrder(call));
    for (int column : call.getArgumentColumnsList()) {
      keys.add(SortKey.newBuilder().setColumnIndex(column).build());
    }
    this.call = call;
    this.order = new SortOrder(keys, types);
    this.reservation = reservation;
    this.rowRanks = new int[rowCount];
    this.builder = RowBatchBuilder.forTypes(types.subList(0, call.getArgumentColumnsCount()), 0);
    Arrays.fill(rowRanks, IGNORED);
  }

  /**
   * Ranks all rows. {@code reservation} has {@link #BYTES_PER_ROW} for each, and grows for the
   * distinct values if it can.
   */
  static ValueRanks rankRows(
      FrameArguments arguments,
      SortedRows rows,
      List<DataType> inputTypes,
      MemoryReservation reservation,
      OperatorContext context) {

    List<DataType> types =
        new ArrayList<>(ColumnIndexes.selectTypes(inputTypes, arguments.getColumnIndexes()));
    types.add(DataType.BIGINT);
    ValueRanks ranks = new ValueRanks(arguments.getCall(), types, rows.getRowCount(), reservation);
    try (ExternalSorter sorter = new ExternalSorter("Window values", types, ranks.order, context)) {
      for (int offset = 0; offset < rows.getRowCount(); offset += rows.getChunkRowCount()) {
        context.checkCancellation();
        long[] rowIndexes =
            new long[Math.min(rows.getChunkRowCount(), rows.getRowCount() - offset)];
        for (int index = 0; index < rowIndexes.length; index++) {
          rowIndexes[index] = (long) offset + index;
        }
        sorter.addBatch(
            RowBatches.appendColumns(
                rows.readRange(arguments.getColumnIndexes(), offset, rowIndexes.length),
                new LongColumn(rowIndexes.length, rowIndexes, null)));
      }
      sorter.drainRows(Long.MAX_VALUE, ranks::addSortedRows);
    }
    ranks.values = ranks.builder.build();
    ranks.previousRows = null;
    return ranks;
  }

  /** Receives the call's columns, then the row index. */
  private void addSortedRows(RowBatch batch) {
    int[] includedRows = GroupTable.createSequence(0, batch.getRowCount());
    int count = 0;
    for (int row = 0; row < includedRows.length; row++) {
      includedRows[count] = row;
      count += isIgnored(batch, row) ? 0 : 1;
    }
    if (count == 0) {
      return;
    }
    RowBatch rows = batch.gather(includedRows, 0, count);
    LongColumn rowIndexes = rows.getLongColumn(rows.getColumnCount() - 1);
    for (int row = 0; row < count; row++) {
      RowBatch previous = row > 0 ? rows : previousRows;
      if (previous == null
          || order.compareRows(previous, (row > 0 ? row : previous.getRowCount()) - 1, rows, row)
              != 0) {
        rankCount++;
        if (hasValues) {
          builder.appendRow(rows, row);
        }
      }
      rowRanks[(int) rowIndexes.getLong(row)] = rankCount - 1;
    }
    previousRows = rows;
    long valueBytes = builder.getRetainedBytes();
    long rankBytes = (long) BYTES_PER_ROW * rowRanks.length;
    if (hasValues
        && (valueBytes > GroupTable.MAX_RETAINED_BYTES
            || !reservation.tryResize(rankBytes + 2 * valueBytes))) {
      hasValues = false;
      builder = RowBatchBuilder.forTypes(List.of(), 0);
      reservation.resize(rankBytes);
    }
  }

  private boolean isIgnored(RowBatch batch, int row) {
    return batch.getColumn(call.getArgumentColumnsCount() - 1).isNull(row)
        || (call.hasFilterColumn()
            && batch.getLongColumn(call.getFilterColumn()).getLong(row) == 0);
  }

  int getRank(int rowIndex) {
    return rowRanks[rowIndex];
  }

  int getRankCount() {
    return rankCount;
  }

  /** Returns whether the distinct values fit in memory. */
  boolean hasValues() {
    return hasValues;
  }

  /** Returns the arguments, one row per rank, if {@link #hasValues}. */
  RowBatch getValues() {
    return values;
  }
}
