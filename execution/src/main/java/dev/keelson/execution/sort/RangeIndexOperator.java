package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.memory.SpillableBuffer;
import dev.keelson.protocol.plan.RangeIndexNode;
import dev.keelson.protocol.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Appends to each row the index of its key range. Rows with equal keys get the same index. */
public final class RangeIndexOperator implements Operator {
  private static final int SAMPLE_INPUT = 1;

  private final int rangeCount;
  private final int[] keyColumns;
  private final SortOrder keyOrder;
  private final BatchConsumer output;
  private final ExternalSorter sample;
  private final SpillableBuffer earlyRows;
  private final RowBatchBuilder boundaryBuilder;

  /** The first key of each range but the first, once the sample is complete. */
  private @Nullable RowBatch boundaries;

  public RangeIndexOperator(
      RangeIndexNode node,
      List<DataType> inputTypes,
      OperatorContext context,
      BatchConsumer output) {
    this.rangeCount = node.getRangeCount();
    this.keyColumns = SortOrder.getColumnIndexes(node.getKeysList());
    List<SortKey> sampleKeys = new ArrayList<>();
    for (SortKey key : node.getKeysList()) {
      sampleKeys.add(key.toBuilder().setColumnIndex(sampleKeys.size()).build());
    }
    List<DataType> keyTypes = Arrays.stream(keyColumns).mapToObj(inputTypes::get).toList();
    this.keyOrder = new SortOrder(sampleKeys, keyTypes);
    this.output = output;
    this.sample = new ExternalSorter("Range sample", keyTypes, keyOrder, context);
    this.earlyRows = new SpillableBuffer("Range input", inputTypes, context);
    this.boundaryBuilder = RowBatchBuilder.forTypes(keyTypes, rangeCount);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    if (inputIndex == SAMPLE_INPUT) {
      sample.addBatch(batch);
    } else if (boundaries == null) {
      earlyRows.addBatch(batch);
    } else {
      RowBatch keys = batch.selectColumns(keyColumns);
      long[] rangeIndexes = keyOrder.findUpperBounds(boundaries, keys);
      output.addBatch(
          RowBatches.appendColumns(batch, new LongColumn(rangeIndexes.length, rangeIndexes, null)));
    }
  }

  @Override
  public void finishInput(int inputIndex) {
    if (inputIndex == SAMPLE_INPUT) {
      sample.drainRows(this::chooseBoundaries);
      sample.close();
      boundaries = boundaryBuilder.build();
      earlyRows.drainBatches(batch -> addBatch(0, batch));
    }
  }

  private void chooseBoundaries(SortedRows rows) {
    int[] columnIndexes = IntStream.range(0, keyColumns.length).toArray();
    for (long rangeIndex = 1; rangeIndex < rangeCount && rows.getRowCount() > 0; rangeIndex++) {
      boundaryBuilder.appendBatch(
          rows.readRange(columnIndexes, (int) (rangeIndex * rows.getRowCount() / rangeCount), 1));
    }
  }

  @Override
  public void close() {
    sample.close();
    earlyRows.close();
  }
}
