package dev.keelson.execution.expression;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.expression.function.kernel.NestedColumn;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.protocol.plan.UnnestNode;
import java.util.List;
import java.util.stream.IntStream;

/** Emits each row once per element of its last column, an ARRAY. */
public final class UnnestOperator implements Operator {
  private static final long MAX_UNRESERVED_BYTES = 8 << 20;

  private final boolean isOuter;
  private final DataType arrayType;
  private final int[] otherColumns;
  private final OperatorContext context;
  private final BatchConsumer output;

  public UnnestOperator(
      UnnestNode node, List<DataType> inputTypes, OperatorContext context, BatchConsumer output) {
    this.isOuter = node.getIsOuter();
    this.arrayType = inputTypes.getLast();
    this.otherColumns = IntStream.range(0, inputTypes.size() - 1).toArray();
    this.context = context;
    this.output = output;
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    long arrayBytes = batch.getColumn(otherColumns.length).getRetainedBytes();
    if (arrayBytes <= MAX_UNRESERVED_BYTES) {
      emitElements(batch);
      return;
    }
    try (MemoryReservation reservation = context.createReservation("unnest")) {
      // The builders of the decoded elements grow by doubling.
      reservation.resize(2 * arrayBytes);
      emitElements(batch);
    }
  }

  private void emitElements(RowBatch batch) {
    NestedColumn arrays =
        NestedColumn.decodeColumn(arrayType, batch.getColumn(otherColumns.length));
    RowBatch others = batch.selectColumns(otherColumns);
    int maxRowCount =
        BatchSizes.limitRowCount(RowBatch.TARGET_ROW_COUNT, RowBatches.computeMaxRowBytes(others));
    Column elements = arrays.getField(0);
    int rowIndex = 0;
    for (int offset = 0; offset < elements.getRowCount(); offset += maxRowCount) {
      context.checkCancellation();
      int count = Math.min(maxRowCount, elements.getRowCount() - offset);
      int[] rowIndexes = new int[count];
      long[] positions = new long[count];
      for (int index = 0; index < count; index++) {
        while (arrays.getEnd(rowIndex) <= offset + index) {
          rowIndex++;
        }
        rowIndexes[index] = rowIndex;
        positions[index] = offset + index - arrays.getStart(rowIndex) + 1L;
      }
      output.addBatch(
          RowBatches.appendColumns(
              others.gather(rowIndexes, 0, count),
              elements.slice(offset, count),
              new LongColumn(count, positions, null)));
    }
    if (isOuter) {
      int[] emptyRows =
          IntStream.range(0, batch.getRowCount())
              .filter(row -> arrays.getStart(row) == arrays.getEnd(row))
              .toArray();
      int count = emptyRows.length;
      output.addBatch(
          RowBatches.appendColumns(
              others.gather(emptyRows, 0, count),
              RowBatches.createNullColumn(elements.getLayout(), count),
              RowBatches.createNullColumn(ColumnLayout.LONG, count)));
    }
  }
}
