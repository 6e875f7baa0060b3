package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.stream.change.Changes;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.StateKeys;
import java.util.List;

/**
 * Gives the rows of a relation without a key one by which a sink can delete them; see {@code
 * RowIdNode} in {@code stream.proto}. Its state maps each distinct row to its number and its count
 * of copies. Numbers grow with time, so the statistics of a sink's files can rule out new rows.
 */
final class RowIdOperator implements Operator {
  private static final int VALUE_BYTES = 2 * Long.BYTES;

  private final List<DataType> types;
  private final OperatorState state;
  private final KeyedStateStore store;
  private final BatchConsumer output;

  RowIdOperator(OperatorSpecification specification, OperatorState state) {
    this.state = state;
    types = Changes.removeWeightType(specification.inputTypes().getFirst());
    store = state.openStore(StoreNames.ROW_IDS, types);
    output = specification.output();
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    int rowCount = batch.getRowCount();
    RowBatch rows = Changes.removeWeights(batch);
    GroupTable table = new GroupTable(types, rowCount);
    int[] groupIndexes = new int[rowCount];
    table.findOrAddGroups(rows, groupIndexes);
    StateKeys keys = StateKeys.encodeKeys(table.getKeys(0, table.getGroupCount()));
    BytesColumn values = store.readValues(keys);
    long[] numbers = new long[keys.getKeyCount()];
    long[] counts = new long[numbers.length];
    for (int group = 0; group < numbers.length; group++) {
      if (values.isNull(group)) {
        numbers[group] = state.allocateNumber();
      } else {
        numbers[group] = LittleEndian.getLong(values.getData(), values.getStart(group));
        counts[group] = LittleEndian.getLong(values.getData(), values.getStart(group) + Long.BYTES);
      }
    }
    long[] weights = Changes.getWeights(batch);
    long[] rowNumbers = new long[rowCount];
    long[] copyIndexes = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      int group = groupIndexes[row];
      rowNumbers[row] = numbers[group];
      copyIndexes[row] = weights[row] > 0 ? counts[group]++ : --counts[group];
      if (counts[group] < 0) {
        throw new KeelsonException(
            ErrorCode.INPUT_CHANGED,
            "An input of the view has deleted a row that it had not inserted; use REFRESH MATERIALIZED VIEW ... FULL");
      }
    }
    store.writeValues(keys, encodeValues(numbers, counts));
    output.addBatch(
        Changes.addWeights(
            RowBatches.appendColumns(
                rows,
                new LongColumn(rowCount, rowNumbers, null),
                new LongColumn(rowCount, copyIndexes, null)),
            weights));
  }

  private static BytesColumn encodeValues(long[] numbers, long[] counts) {
    BytesColumnBuilder values = new BytesColumnBuilder(counts.length);
    byte[] value = new byte[VALUE_BYTES];
    for (int group = 0; group < counts.length; group++) {
      if (counts[group] == 0) {
        values.appendNull();
      } else {
        LittleEndian.setLong(value, 0, numbers[group]);
        LittleEndian.setLong(value, Long.BYTES, counts[group]);
        values.appendBytes(value);
      }
    }
    return values.build();
  }
}
