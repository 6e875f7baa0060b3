package dev.keelson.formats.text;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.RowBatch;

/** Writes one row as text, without a line break. */
@FunctionalInterface
public interface RowEncoder {
  void encodeRow(RowBatch batch, int rowIndex, ByteWriter output);
}
