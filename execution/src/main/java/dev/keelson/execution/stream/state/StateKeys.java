package dev.keelson.execution.stream.state;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import java.util.List;
import java.util.stream.IntStream;

/** A batch of serialized keys with their hashes. */
public final class StateKeys {
  private final BytesColumn keys;
  private final long[] hashes;
  private final List<long[]> rangeColumns;
  private final KeyRanges ranges = new KeyRanges();

  /** Creates keys. One key must come with the same {@code rangeColumns} whenever it is used. */
  StateKeys(BytesColumn keys, long[] hashes, List<long[]> rangeColumns) {
    this.keys = keys;
    this.hashes = hashes;
    this.rangeColumns = rangeColumns;
    for (int column = 0; column < rangeColumns.size(); column++) {
      ranges.addValues(column, rangeColumns.get(column), keys.getRowCount());
    }
  }

  /** Makes one key of each row, with the hash by which an exchange on its columns routes it. */
  public static StateKeys encodeKeys(RowBatch keyColumns) {
    long[] hashes = new long[keyColumns.getRowCount()];
    RowHasher.hashRows(
        keyColumns, IntStream.range(0, keyColumns.getColumnCount()).toArray(), hashes);
    List<long[]> rangeColumns =
        keyColumns.getColumns().stream()
            .filter(LongColumn.class::isInstance)
            .map(column -> ((LongColumn) column).getValues())
            .limit(KeyRanges.COLUMN_COUNT)
            .toList();
    return new StateKeys(RowCodec.encodeRows(keyColumns), hashes, rangeColumns);
  }

  public int getKeyCount() {
    return keys.getRowCount();
  }

  List<long[]> getRangeColumns() {
    return rangeColumns;
  }

  KeyRanges getRanges() {
    return ranges;
  }

  /** Returns {@code hash} with the key group of {@code routingHash}. */
  static long replaceKeyGroup(long hash, long routingHash) {
    long keyGroupMask = -1L << (Long.SIZE - KeyGroupRange.KEY_GROUP_BITS);
    return (routingHash & keyGroupMask) | (hash & ~keyGroupMask);
  }

  /** Makes keys, for entries with values, that an exchange routes by their first columns only. */
  public static StateKeys encodeRoutedKeys(RowBatch keyColumns, int routingColumnCount) {
    StateKeys keys = encodeKeys(keyColumns);
    long[] routingHashes =
        RowHasher.hashRows(keyColumns, IntStream.range(0, routingColumnCount).toArray());
    for (int index = 0; index < routingHashes.length; index++) {
      keys.hashes[index] = replaceKeyGroup(keys.hashes[index], routingHashes[index]);
    }
    return keys;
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
