package dev.keelson.execution.hash;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;

/**
 * Rows without byte strings, packed by their value ranges so that reading a row at random costs one
 * cache miss for all its columns. Once they are added, any number of threads can gather them.
 */
public final class PackedRows {
  private final KeySchema schema;
  private final KeyLayout layout;
  private final KeySchema.Encoder encoder;
  private final PackedKeys rows;

  /** Creates space for the rows that {@code bounds} has seen, and for one more of any value. */
  public PackedRows(RowBounds bounds) {
    schema = new KeySchema(bounds.getTypes());
    layout = bounds.createLayout();
    encoder = schema.createEncoder();
    rows = new PackedKeys(layout.getWordCount());
    rows.ensureCapacity(bounds.getTypes().isEmpty() ? 0 : bounds.getRowCount() + 1);
  }

  /** Appends rows that the bounds have seen. */
  public void addBatch(RowBatch batch) {
    if (batch.getColumnCount() > 0) {
      long[][] words = new long[layout.getWordCount()][batch.getRowCount()];
      layout.packKeys(encoder.encodeKeys(batch, false), batch.getRowCount(), words);
      rows.addKeys(words, batch.getRowCount());
    }
  }

  /** Moves row {@code i} to index {@code targetIndexes[i]}, for each row. */
  public void permuteRows(int[] targetIndexes) {
    rows.permuteKeys(targetIndexes);
  }

  /** Returns the columns {@code columnIndexes} of the rows {@code rowIndexes[0..count)}. */
  public Column[] gatherColumns(int[] columnIndexes, int[] rowIndexes, int count) {
    Column[] columns = new Column[columnIndexes.length];
    if (columns.length > 0) {
      long[][] words = rows.gatherWords(rowIndexes, count);
      KeyComponent[] components = new KeyComponent[schema.getComponentCount()];
      for (int index = 0; index < columns.length; index++) {
        schema.unpackColumn(layout, words, columnIndexes[index], components);
        columns[index] = schema.createColumn(components, columnIndexes[index]);
      }
    }
    return columns;
  }

  public long getRetainedBytes() {
    return rows.getRetainedBytes();
  }
}
