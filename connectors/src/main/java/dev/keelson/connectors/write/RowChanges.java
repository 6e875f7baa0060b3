package dev.keelson.connectors.write;

import dev.keelson.columnar.RowBatch;
import java.util.stream.IntStream;

/** The rows of an UPSERT sink, whose last column tells whether the row's key is deleted. */
public final class RowChanges {
  private RowChanges() {}

  /** Returns the deleted or the remaining rows of {@code changes}, without the last column. */
  public static RowBatch selectRows(RowBatch changes, boolean isDeleted) {
    int flagIndex = changes.getColumnCount() - 1;
    long[] flags = changes.getLongColumn(flagIndex).getValues();
    int[] rows =
        IntStream.range(0, changes.getRowCount())
            .filter(row -> (flags[row] != 0) == isDeleted)
            .toArray();
    RowBatch values = changes.selectColumns(IntStream.range(0, flagIndex).toArray());
    return rows.length == changes.getRowCount() ? values : values.gather(rows, 0, rows.length);
  }
}
