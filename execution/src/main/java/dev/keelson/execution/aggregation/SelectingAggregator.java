package dev.keelson.execution.aggregation;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.sort.SortOrder;
import dev.keelson.protocol.plan.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the first argument of one of the sorted rows whose last argument is not NULL: the first
 * row for {@code max_by} and {@code min_by}, and the first most frequent value for {@code mode}.
 */
final class SelectingAggregator implements RowAggregator {
  private final boolean isMode;
  private final SortOrder valueOrder;
  private @Nullable Column selectedColumn;
  private int selectedRow;
  private long selectedRunLength;
  private @Nullable RowBatch runBatch;
  private int runRow;
  private long runLength;

  SelectingAggregator(boolean isMode, List<DataType> argumentTypes) {
    this.isMode = isMode;
    this.valueOrder = new SortOrder(List.of(SortKey.getDefaultInstance()), argumentTypes);
  }

  @Override
  public void addRow(RowBatch arguments, int rowIndex) {
    if (arguments.getColumn(arguments.getColumnCount() - 1).isNull(rowIndex)) {
      return;
    }
    boolean extendsRun =
        isMode
            && runBatch != null
            && valueOrder.compareRows(runBatch, runRow, arguments, rowIndex) == 0;
    runLength = extendsRun ? runLength + 1 : 1;
    runBatch = arguments;
    runRow = rowIndex;
    if (runLength > selectedRunLength) {
      selectedColumn = arguments.getColumn(0);
      selectedRow = rowIndex;
      selectedRunLength = runLength;
    }
  }

  @Override
  public void finishGroup(ColumnBuilder results) {
    if (selectedColumn == null) {
      results.appendNull();
    } else {
      results.appendRow(selectedColumn, selectedRow);
    }
    selectedColumn = null;
    selectedRunLength = 0;
    runBatch = null;
  }
}
