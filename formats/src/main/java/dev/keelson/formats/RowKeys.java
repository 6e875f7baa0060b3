package dev.keelson.formats;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.RowBatch;

/** Encodes some columns of a row as a value with {@code equals}, for maps and sets. */
public final class RowKeys {
  private final int[] columnIndexes;
  private final ByteWriter scratch = new ByteWriter(64);

  public RowKeys(int[] columnIndexes) {
    this.columnIndexes = columnIndexes.clone();
  }

  public ByteString encodeKey(RowBatch batch, int rowIndex) {
    scratch.setSize(0);
    for (int columnIndex : columnIndexes) {
      NestedValues.writeComponent(batch.getColumn(columnIndex), rowIndex, scratch);
    }
    return ByteString.copyFrom(scratch.getArray(), 0, scratch.getSize());
  }
}
