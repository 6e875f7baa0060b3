package dev.keelson.execution.stream.state;

import dev.keelson.columnar.RowBatch;
import java.util.function.IntPredicate;

/** Rows of which row {@code r} belongs to key {@code keyIndexes[r]} of a set of distinct keys. */
@SuppressWarnings("ArrayRecordComponent")
public record KeyedRows(RowBatch rows, int[] keyIndexes) {
  public int getRowCount() {
    return rows.getRowCount();
  }

  /** Returns the rows whose key indexes satisfy {@code isSelected}. */
  public KeyedRows selectKeys(IntPredicate isSelected) {
    return selectRows(row -> isSelected.test(keyIndexes[row]));
  }

  public KeyedRows selectRows(IntPredicate isSelected) {
    int[] rowIndexes = new int[getRowCount()];
    int count = 0;
    for (int row = 0; row < rowIndexes.length; row++) {
      rowIndexes[count] = row;
      count += isSelected.test(row) ? 1 : 0;
    }
    return selectRows(rowIndexes, count);
  }

  /** Returns the rows at {@code rowIndexes[0..count)}, which ascend. */
  public KeyedRows selectRows(int[] rowIndexes, int count) {
    if (count == getRowCount()) {
      return this;
    }
    int[] selectedKeys = new int[count];
    for (int index = 0; index < count; index++) {
      selectedKeys[index] = keyIndexes[rowIndexes[index]];
    }
    return new KeyedRows(rows.gather(rowIndexes, 0, count), selectedKeys);
  }
}
