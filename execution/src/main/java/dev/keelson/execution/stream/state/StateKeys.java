package dev.keelson.execution.stream.state;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import java.util.stream.IntStream;

/** A batch of serialized keys with their hashes. */
public final class StateKeys {
  private final BytesColumn keys;
  private final long[] hashes;

  StateKeys(BytesColumn keys, long[] hashes) {
    this.keys = keys;
    this.hashes = hashes;
  }

  /** Makes one key of each row, with the hash by which an exchange on its columns routes it. */
  public static StateKeys encodeKeys(RowBatch keyColumns) {
    long[] hashes = new long[keyColumns.getRowCount()];
    RowHasher.hashRows(
        keyColumns, IntStream.range(0, keyColumns.getColumnCount()).toArray(), hashes);
    return new StateKeys(RowCodec.encodeRows(keyColumns), hashes);
  }

  public int getKeyCount() {
    return keys.getRowCount();
  }

  long getHash(int keyIndex) {
    return hashes[keyIndex];
  }

  byte[] getData() {
    return keys.getData();
  }

  int getStart(int keyIndex) {
    return keys.getStart(keyIndex);
  }

  int getEnd(int keyIndex) {
    return keys.getEnd(keyIndex);
  }
}
