package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.spi.read.RowFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * ORDER BY with OFFSET and LIMIT. With a small limit it periodically keeps only the best rows, and
 * drops any later row that does not precede the last of them.
 */
public final class SortOperator implements Operator {
  /** The limit up to which the best rows are selected while the input arrives. */
  private static final int MAX_TOP_COUNT = 1 << 20;

  /** Few rows may arrive after a selective filter, and the scan gains from an early threshold. */
  private static final int MIN_DROPPED_ROW_COUNT = 16;

  private final List<DataType> types;
  private final SortOrder order;
  private final OperatorContext context;
  private final BatchConsumer output;

  /** The offset plus the limit. */
  private final long topCount;

  private ExternalSorter sorter;
  private long bufferedRowCount;
  private long remainingOffset;

  /** A row that at least {@code topCount} buffered rows precede or equal. */
  private @Nullable RowBatch threshold;

  public SortOperator(
      SortNode node, List<DataType> inputTypes, OperatorContext context, BatchConsumer output) {
    this.types = inputTypes;
    this.order = new SortOrder(node.getKeysList(), inputTypes);
    this.context = context;
    this.output = output;
    this.remainingOffset = node.getOffset();
    boolean isBounded = node.hasLimit() && node.getLimit() <= Long.MAX_VALUE - node.getOffset();
    this.topCount = isBounded ? node.getOffset() + node.getLimit() : Long.MAX_VALUE;
    this.sorter = createSorter();
  }

  private ExternalSorter createSorter() {
    return new ExternalSorter("ORDER BY", types, order, context);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    RowBatch candidates = threshold == null ? batch : selectPrecedingRows(batch, threshold);
    if (topCount == 0 || candidates.getRowCount() == 0) {
      return;
    }
    sorter.addBatch(candidates);
    bufferedRowCount += candidates.getRowCount();
    if (topCount <= MAX_TOP_COUNT && bufferedRowCount >= 2 * topCount + MIN_DROPPED_ROW_COUNT) {
      retainTopRows();
    }
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return false;
  }

  @Override
  public List<RowFilter> createRowFilters() {
    if (topCount > MAX_TOP_COUNT || order.getKeyCount() == 0) {
      return List.of();
    }
    return List.of(
        new RowFilter(
            List.of(order.getKey(0).columnIndex()),
            (keys, rowIndexes) ->
                order.selectByFirstKey(keys.getColumn(0), threshold, rowIndexes)));
  }

  private RowBatch selectPrecedingRows(RowBatch batch, RowBatch bound) {
    int[] rowIndexes = new int[batch.getRowCount()];
    int candidateCount =
        order.getKeyCount() == 0
            ? 0
            : order.selectByFirstKey(
                batch.getColumn(order.getKey(0).columnIndex()), bound, rowIndexes);
    int count = 0;
    for (int index = 0; index < candidateCount; index++) {
      if (order.compareRows(batch, rowIndexes[index], bound, 0) < 0) {
        rowIndexes[count++] = rowIndexes[index];
      }
    }
    return batch.gather(rowIndexes, 0, count);
  }

  private void retainTopRows() {
    try (ExternalSorter previous = sorter) {
      sorter = createSorter();
      previous.drainRows(
          topCount,
          batch -> {
            sorter.addBatch(batch);
            threshold = RowBatches.compact(batch.slice(batch.getRowCount() - 1, 1));
          });
    }
    bufferedRowCount = topCount;
  }

  @Override
  public void finishInput(int inputIndex) {
    sorter.drainRows(topCount, remainingOffset == 0 ? output : this::emitAfterOffset);
    close();
  }

  private void emitAfterOffset(RowBatch batch) {
    int skippedCount = (int) Math.min(remainingOffset, batch.getRowCount());
    remainingOffset -= skippedCount;
    if (skippedCount < batch.getRowCount()) {
      output.addBatch(batch.slice(skippedCount, batch.getRowCount() - skippedCount));
    }
  }

  @Override
  public void close() {
    sorter.close();
  }
}
