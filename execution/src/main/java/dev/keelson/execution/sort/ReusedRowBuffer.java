package dev.keelson.execution.sort;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.ArrayGrowth;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects rows in columns whose fixed-width arrays it keeps, so that these stay in the CPU cache.
 */
final class ReusedRowBuffer {
  private final ColumnLayout[] layouts;

  // Per column: its values or low words, its high words, its NULL flags, and its byte strings.
  private final long[][] values;
  private final long[][] highWords;
  private final boolean[][] nulls;
  private final BytesColumnBuilder[] strings;
  private final BitSet nullableColumns = new BitSet();
  private int rowCount;

  ReusedRowBuffer(List<DataType> types) {
    layouts = types.stream().map(DataType::getLayout).toArray(ColumnLayout[]::new);
    values = new long[layouts.length][0];
    highWords = new long[layouts.length][0];
    nulls = new boolean[layouts.length][0];
    strings = new BytesColumnBuilder[layouts.length];
    Arrays.setAll(strings, _ -> new BytesColumnBuilder(0));
  }

  int getRowCount() {
    return rowCount;
  }

  void addBatch(RowBatch batch) {
    int count = batch.getRowCount();
    for (int index = 0; index < layouts.length; index++) {
      switch (batch.getColumn(index)) {
        case BytesColumn column -> strings[index].appendRange(column, 0, count);
        case LongColumn column -> {
          values[index] = appendWords(values[index], column.getValues(), count);
          appendNulls(index, column);
        }
        case Int128Column column -> {
          values[index] = appendWords(values[index], column.getLowWords(), count);
          highWords[index] = appendWords(highWords[index], column.getHighWords(), count);
          appendNulls(index, column);
        }
      }
    }
    rowCount += count;
  }

  private long[] appendWords(long[] target, long[] source, int count) {
    long[] result = ArrayGrowth.ensureLength(target, (long) rowCount + count);
    System.arraycopy(source, 0, result, rowCount, count);
    return result;
  }

  private void appendNulls(int index, Column column) {
    nulls[index] = ArrayGrowth.ensureLength(nulls[index], (long) rowCount + column.getRowCount());
    boolean[] flags = column.getNulls();
    if (flags != null) {
      nullableColumns.set(index);
      System.arraycopy(flags, 0, nulls[index], rowCount, column.getRowCount());
    }
  }

  /** Passes all rows as one batch to {@code reader}, which must not keep it, and removes them. */
  void drainRows(Consumer<RowBatch> reader) {
    if (rowCount == 0) {
      return;
    }
    Column[] columns = new Column[layouts.length];
    for (int index = 0; index < columns.length; index++) {
      boolean[] flags = null;
      if (nullableColumns.get(index)) {
        flags = nulls[index];
        nulls[index] = new boolean[0];
      }
      columns[index] =
          switch (layouts[index]) {
            case LONG -> new LongColumn(rowCount, values[index], flags);
            case INT128 -> new Int128Column(rowCount, highWords[index], values[index], flags);
            case BYTES -> strings[index].build();
          };
    }
    RowBatch batch = new RowBatch(rowCount, columns);
    rowCount = 0;
    nullableColumns.clear();
    reader.accept(batch);
  }

  long getRetainedBytes() {
    long byteCount = 0;
    for (int index = 0; index < layouts.length; index++) {
      byteCount +=
          (long) Long.BYTES * (values[index].length + highWords[index].length)
              + nulls[index].length
              + strings[index].getRetainedBytes();
    }
    return byteCount;
  }
}
