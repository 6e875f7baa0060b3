package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.execution.stream.state.BitMaskState;
import dev.keelson.execution.stream.state.StateKeys;
import java.util.List;

/**
 * Removes duplicates for several filtered aggregate calls at once. Its state maps each key to one
 * bit per filter, which is set once a row of the key has passed that filter.
 */
final class FilteredDistinctOperator implements Operator {
  private final int filterCount;
  private final int[] keyColumns;
  private final OperatorState state;
  private final BitMaskState passedFilters;
  private final BatchConsumer output;

  FilteredDistinctOperator(OperatorSpecification specification, OperatorState state) {
    this.state = state;
    filterCount = specification.node().getStream().getDistinct().getFilterCount();
    List<DataType> types = specification.outputTypes();
    keyColumns = GroupTable.createSequence(0, types.size() - filterCount);
    passedFilters =
        new BitMaskState(
            state.openStore(StoreNames.PASSED_FILTERS, types.subList(0, keyColumns.length)),
            Math.ceilDiv(filterCount, Byte.SIZE));
    output = specification.output();
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    state.recordInputTimes(inputIndex, batch);
    RowBatch keys = batch.selectColumns(keyColumns);
    long[] masks = new long[batch.getRowCount()];
    for (int filter = 0; filter < filterCount; filter++) {
      addBits(batch.getLongColumn(keyColumns.length + filter).getValues(), filter, masks);
    }
    passedFilters.addBits(StateKeys.encodeKeys(keys), masks);
    int[] rowIndexes = new int[masks.length];
    int count = 0;
    for (int row = 0; row < masks.length; row++) {
      rowIndexes[count] = row;
      masks[count] = masks[row];
      count += masks[row] != 0 ? 1 : 0;
    }
    Column[] flags = new Column[filterCount];
    for (int filter = 0; filter < filterCount; filter++) {
      flags[filter] = extractBits(masks, count, filter);
    }
    output.addBatch(RowBatches.appendColumns(keys.gather(rowIndexes, 0, count), flags));
  }

  private static void addBits(long[] flags, int bitIndex, long[] masks) {
    for (int row = 0; row < masks.length; row++) {
      masks[row] |= flags[row] << bitIndex;
    }
  }

  private static LongColumn extractBits(long[] masks, int count, int bitIndex) {
    long[] flags = new long[count];
    for (int row = 0; row < count; row++) {
      flags[row] = (masks[row] >>> bitIndex) & 1;
    }
    return new LongColumn(count, flags, null);
  }
}
