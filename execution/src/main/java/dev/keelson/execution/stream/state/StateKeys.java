package dev.keelson.execution.stream.state;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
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
  private final KeyRanges ranges;
  private final int wordCount;

  /** Creates keys. One key must come with the same {@code rangeColumns} whenever it is used. */
  private StateKeys(
      BytesColumn keys, long[] hashes, List<long[]> rangeColumns, KeyRanges ranges, int wordCount) {
    this.keys = keys;
    this.hashes = hashes;
    this.rangeColumns = rangeColumns;
    this.ranges = ranges;
    this.wordCount = wordCount;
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
    KeyRanges ranges = new KeyRanges();
    for (int column = 0; column < rangeColumns.size(); column++) {
      ranges.addValues(column, rangeColumns.get(column), hashes.length);
    }
    return new StateKeys(
        RowCodec.encodeRows(keyColumns), hashes, rangeColumns, ranges, countWords(keyColumns));
  }

  private static int countWords(RowBatch keyColumns) {
    int wordCount = 0;
    for (Column column : keyColumns.getColumns()) {
      if (column instanceof BytesColumn || column.getNulls() != null) {
        return 0;
      }
      wordCount += column instanceof LongColumn ? 1 : 2;
    }
    return wordCount <= WordKeys.MAX_WORD_COUNT ? wordCount : 0;
  }

  /** Returns the keys of chunks of the lists that have these keys. Ranges rule out no chunk. */
  StateKeys createChunkKeys(BytesColumn chunkKeys, long[] chunkHashes) {
    return new StateKeys(chunkKeys, chunkHashes, List.of(), ranges, 0);
  }

  /** Returns the index of the 64-bit column {@code keyColumn} among the range columns. */
  static int getRangeColumnIndex(List<DataType> keyTypes, int keyColumn) {
    return (int)
        keyTypes.stream()
            .limit(keyColumn)
            .filter(type -> type.getLayout() == ColumnLayout.LONG)
            .count();
  }

  /**
   * Returns the count of words in each key if they qualify as {@link WordKeys}, and otherwise 0.
   */
  int getWordCount() {
    return wordCount;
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
