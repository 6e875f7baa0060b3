package dev.keelson.execution.window;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.aggregation.Accumulator;
import dev.keelson.execution.aggregation.Accumulators;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.sort.SortedRows;
import dev.keelson.protocol.plan.WindowContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Emits the rows of a {@link WindowContext} for the sorted input of one task. */
final class ContextRows {
  static final int PRECEDING_SIDE = -1;
  static final int FOLLOWING_SIDE = 1;

  private final WindowContext window;
  private final SortedRows rows;
  private final int chunkRowCount;
  private final int[] allColumns;
  private final RowBatchBuilder builder;
  private final BatchConsumer output;

  ContextRows(WindowContext window, List<DataType> types, SortedRows rows, BatchConsumer output) {
    this.window = window;
    this.rows = rows;
    this.chunkRowCount = rows.getChunkRowCount();
    this.allColumns = GroupTable.createSequence(0, types.size());
    List<DataType> outputTypes = new ArrayList<>(types);
    outputTypes.addAll(List.of(DataType.BIGINT, DataType.BIGINT));
    this.builder = RowBatchBuilder.forTypes(outputTypes, 0);
    this.output = output;
  }

  /**
   * Emits the context rows on one side of every range.
   *
   * @param boundaryRows per boundary, the index of the first row that does not precede it
   * @param partitionEdges per boundary, where its partition starts or ends on {@code side}
   */
  void emitSide(int side, int[] boundaryRows, int[] partitionEdges) {
    boolean isPreceding = side == PRECEDING_SIDE;
    int maxCount = isPreceding ? window.getPrecedingRowCount() : window.getFollowingRowCount();
    // The accumulators have the rows between summaryEdge and summaryBoundary. The loop moves away
    // from the partition's edge, so it adds each row once.
    List<Accumulator> accumulators = List.of();
    List<DistantRowFinder> finders = List.of();
    int summaryEdge = -1;
    int summaryBoundary = -1;
    for (int step = 0; step < boundaryRows.length; step++) {
      int boundary = isPreceding ? step : boundaryRows.length - 1 - step;
      int row = boundaryRows[boundary];
      int count = Math.min(maxCount, Math.abs(partitionEdges[boundary] - row));
      if (count == 0) {
        continue;
      }
      if (partitionEdges[boundary] != summaryEdge) {
        accumulators =
            window.getSummariesList().stream().map(Accumulators::createAccumulator).toList();
        accumulators.forEach(accumulator -> accumulator.ensureCapacity(1));
        finders =
            window.getDistantRowsList().stream()
                .filter(selection -> selection.getIsPreceding() == isPreceding)
                .map(selection -> new DistantRowFinder(selection, rows))
                .toList();
        summaryEdge = partitionEdges[boundary];
        summaryBoundary = summaryEdge;
      }
      addRows(accumulators, Math.min(summaryBoundary, row), Math.max(summaryBoundary, row));
      Set<Integer> distantRows = new TreeSet<>();
      for (DistantRowFinder finder : finders) {
        distantRows.addAll(
            finder.addRows(Math.min(summaryBoundary, row), Math.max(summaryBoundary, row)));
      }
      summaryBoundary = row;
      int start = isPreceding ? row - count : row;
      int rangeIndex = isPreceding ? boundary + 1 : boundary;
      appendRows(rows.readRange(allColumns, start, count), accumulators, true, side, rangeIndex);
      for (int distantRow : distantRows) {
        if (distantRow < start || distantRow >= start + count) {
          appendRows(
              rows.readRange(allColumns, distantRow, 1), accumulators, false, side, rangeIndex);
        }
      }
    }
    if (!builder.isEmpty()) {
      output.addBatch(builder.build());
    }
  }

  private void addRows(List<Accumulator> accumulators, int start, int end) {
    int[] groupIndexes = new int[Math.min(chunkRowCount, end - start)];
    for (int offset = start; offset < end; offset += groupIndexes.length) {
      int count = Math.min(groupIndexes.length, end - offset);
      for (int index = 0; index < accumulators.size(); index++) {
        int[] argumentColumn = {window.getSummaries(index).getArgumentColumns(0)};
        accumulators
            .get(index)
            .addRows(groupIndexes, rows.readRange(argumentColumn, offset, count));
      }
    }
  }

  private void appendRows(
      RowBatch copies,
      List<Accumulator> accumulators,
      boolean hasSummaries,
      int side,
      int rangeIndex) {
    int count = copies.getRowCount();
    List<Column> columns = new ArrayList<>(copies.getColumns());
    for (int index = 0; index < accumulators.size(); index++) {
      Column result = accumulators.get(index).gatherResults(new int[] {0}, 1);
      ColumnBuilder summary = ColumnBuilder.create(result.getLayout(), count);
      if (hasSummaries) {
        summary.appendRow(result, 0);
      }
      while (summary.getRowCount() < count) {
        summary.appendNull();
      }
      columns.set(window.getSummaries(index).getArgumentColumns(0), summary.build());
    }
    for (long value : new long[] {side, rangeIndex}) {
      columns.add(RowBatches.repeatRow(new LongColumn(1, new long[] {value}, null), 0, count));
    }
    builder.appendBatch(new RowBatch(count, columns.toArray(Column[]::new)));
    if (builder.isFull()) {
      output.addBatch(builder.build());
    }
  }
}
