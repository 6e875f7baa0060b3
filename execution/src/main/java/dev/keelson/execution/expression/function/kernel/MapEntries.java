package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.NestedValues;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** Collects the entries of one MAP value, and writes them in canonical order. */
public final class MapEntries {
  /** A tree node and the headers of two arrays. */
  private static final long ENTRY_OVERHEAD_BYTES = 72;

  private final Map<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
  private final ByteWriter scratch = new ByteWriter(32);

  /** Returns false, having added nothing, if the key is NULL or has an entry. */
  public boolean tryAddEntry(Column keys, int keyRow, Column values, int valueRow) {
    ExpressionMemory.reserveRowBuffer(entries.size() * ENTRY_OVERHEAD_BYTES);
    return !keys.isNull(keyRow)
        && entries.putIfAbsent(encodeComponent(keys, keyRow), encodeComponent(values, valueRow))
            == null;
  }

  public void addEntry(Column keys, int keyRow, Column values, int valueRow) {
    if (!tryAddEntry(keys, keyRow, values, valueRow)) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT, "The keys of a MAP must be distinct and not NULL");
    }
  }

  public void writeMap(ByteWriter output) {
    entries.forEach(
        (key, value) -> {
          output.writeBytes(key, 0, key.length);
          output.writeBytes(value, 0, value.length);
        });
  }

  private byte[] encodeComponent(Column column, int rowIndex) {
    scratch.setSize(0);
    NestedValues.writeComponent(column, rowIndex, scratch);
    return scratch.toByteArray();
  }
}
