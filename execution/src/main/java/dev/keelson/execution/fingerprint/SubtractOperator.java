package dev.keelson.execution.fingerprint;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.aggregation.AggregateOperator;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.SubtractNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Removes from input 0 one equal row for each row of input 1, which must end first.
 *
 * <p>The rows that a Bloom filter of input 1 rules out pass at once, and stay packed. An
 * aggregation counts the others, and subtracts those of input 1, so it spills if they are many.
 */
public final class SubtractOperator implements Operator {
  private final int[] selectiveColumns;
  private final int[] allColumns;
  private final BloomFilter filter;
  private final Operator counter;
  private final BatchConsumer output;
  private final ArrayArena arena;
  private long[] hashes = {};
  private int[] foundRows = {};
  private int[] passingRows = {};
  private boolean hasAllRemovedRows;

  public SubtractOperator(
      SubtractNode node, List<DataType> types, OperatorContext context, BatchConsumer output) {
    this.selectiveColumns = ColumnIndexes.toArray(node.getSelectiveColumnsList());
    this.allColumns = IntStream.range(0, types.size()).toArray();
    this.filter = new BloomFilter(context.createReservation("Subtracted rows"));
    this.output = output;
    this.arena = ArrayArena.forConsumer(output);
    TypeDescriptor countType = TypeCodec.encodeType(DataType.BIGINT);
    AggregateNode.Builder sum =
        AggregateNode.newBuilder()
            .addAllKeyColumns(Arrays.stream(allColumns).boxed().toList())
            .addCalls(
                AggregateCall.newBuilder()
                    .setFunctionName(BuiltInAggregate.SUM.getPlanName())
                    .addArgumentColumns(types.size())
                    .addArgumentTypes(countType)
                    .setResultType(countType));
    this.counter =
        AggregateOperator.create(
            sum.build(),
            Stream.concat(types.stream(), Stream.of(DataType.BIGINT)).toList(),
            context,
            BatchConsumer.createNonRetaining(this::emitRemainingRows));
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return inputIndex == 0 ? output.retainsBatches() : counter.retainsInput(0);
  }

  @Override
  public boolean prefersPackedRows() {
    return output.prefersPackedRows();
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    int rowCount = batch.getRowCount();
    hashes = ArrayGrowth.ensureLength(hashes, rowCount);
    RowHasher.hashRows(batch, selectiveColumns, hashes);
    if (inputIndex == 1) {
      filter.addValues(hashes, rowCount);
      countRows(batch, -1);
      return;
    }
    if (!hasAllRemovedRows) {
      throw new IllegalStateException("A subtraction has rows before input 1 has ended");
    }
    foundRows = ArrayGrowth.ensureLength(foundRows, rowCount);
    int foundCount = filter.findValues(hashes, rowCount, foundRows);
    if (foundCount == 0) {
      output.addBatch(batch);
      return;
    }
    countRows(batch.gatherColumns(allColumns, foundRows, 0, foundCount, ArrayArena.NO_REUSE), 1);
    if (foundCount < rowCount) {
      listPassingRows(rowCount, foundCount);
      output.addBatch(batch.selectPackedRows(passingRows, rowCount - foundCount, arena));
      arena.releaseArrays();
    }
  }

  private void listPassingRows(int rowCount, int foundCount) {
    passingRows = ArrayGrowth.ensureLength(passingRows, rowCount);
    int position = 0;
    for (int skippedCount = 0; skippedCount <= foundCount; skippedCount++) {
      int end = (skippedCount < foundCount ? foundRows[skippedCount] : rowCount) - skippedCount;
      for (; position < end; position++) {
        passingRows[position] = position + skippedCount;
      }
    }
  }

  private void countRows(RowBatch rows, long weight) {
    long[] weights = new long[rows.getRowCount()];
    Arrays.fill(weights, weight);
    counter.addBatch(
        0, RowBatches.appendColumns(rows, new LongColumn(weights.length, weights, null)));
  }

  /** Emits each row of {@code totals} as often as its last column says. */
  private void emitRemainingRows(RowBatch totals) {
    RowBatch rows = totals.selectColumns(allColumns);
    long[] counts = totals.getLongColumn(allColumns.length).getValues();
    int[] rowIndexes = new int[RowBatch.TARGET_ROW_COUNT];
    int size = 0;
    for (int row = 0; row < totals.getRowCount(); row++) {
      if (counts[row] < 0) {
        throw new KeelsonException(
            ErrorCode.INTERNAL_ERROR,
            "A duplicate row to remove is missing: two reads of an input have returned other rows");
      }
      for (long copy = 0; copy < counts[row]; copy++) {
        rowIndexes[size++] = row;
        if (size == rowIndexes.length) {
          output.addBatch(rows.gather(rowIndexes, 0, size));
          size = 0;
        }
      }
    }
    if (size > 0) {
      output.addBatch(rows.gather(rowIndexes, 0, size));
    }
  }

  @Override
  public void finishInput(int inputIndex) {
    if (inputIndex == 1) {
      filter.finishValues();
      hasAllRemovedRows = true;
    } else {
      filter.close();
      counter.finishInput(0);
    }
  }

  @Override
  public void close() {
    filter.close();
    counter.close();
  }
}
