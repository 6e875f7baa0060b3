package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.RowBatch;

/**
 * {@code array_agg}, which keeps NULL, and {@code string_agg}, which skips it. A row's separator, a
 * comma by default, precedes its value.
 */
final class ConcatenatingAggregator implements RowAggregator {
  private static final int MAX_RESULT_BYTES = 256 << 20;

  private final String functionName;
  private final boolean isArray;
  private final ByteWriter result = new ByteWriter(64);
  private boolean hasValue;

  ConcatenatingAggregator(String functionName) {
    this.functionName = functionName;
    this.isArray = functionName.equals("array_agg");
  }

  @Override
  public void addRow(RowBatch arguments, int rowIndex) {
    if (isArray) {
      NestedValues.writeComponent(arguments.getColumn(0), rowIndex, result);
    } else if (arguments.getColumn(0).isNull(rowIndex)) {
      return;
    } else {
      if (hasValue && arguments.getColumnCount() > 1) {
        appendValue(arguments.getBytesColumn(1), rowIndex);
      } else if (hasValue) {
        result.writeByte(',');
      }
      appendValue(arguments.getBytesColumn(0), rowIndex);
    }
    hasValue = true;
    if (result.getSize() > MAX_RESULT_BYTES) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "The result of %s exceeds the limit of %d bytes"
              .formatted(functionName, MAX_RESULT_BYTES));
    }
  }

  private void appendValue(BytesColumn column, int rowIndex) {
    result.writeBytes(column.getData(), column.getStart(rowIndex), column.getLength(rowIndex));
  }

  @Override
  public void finishGroup(ColumnBuilder results) {
    if (hasValue) {
      ((BytesColumnBuilder) results).appendBytes(result.getArray(), 0, result.getSize());
    } else {
      results.appendNull();
    }
    result.setSize(0);
    hasValue = false;
  }

  @Override
  public long getRetainedBytes() {
    return result.getArray().length;
  }
}
