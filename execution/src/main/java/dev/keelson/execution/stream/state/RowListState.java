package dev.keelson.execution.stream.state;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.execution.stream.state.KeyedStateStore.ValueExpiry;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongPredicate;

/**
 * A list of weighted rows per key. A key's own entry, the head, holds a header and the newest rows.
 * Older rows are in immutable chunks, so an append costs the same however long the list is.
 *
 * @param types of the rows; the last is the weight
 */
public record RowListState(KeyedStateStore store, List<DataType> types) {
  private static final long MAX_HEAD_BYTES = 4 << 20;

  /** The start of a head. */
  record Header(long chunkCount, long rowCount, long retractionCount) {
    static Header readHeader(ByteReader head) {
      return new Header(head.readVarint(), head.readVarint(), head.readVarint());
    }
  }

  /** Reads the heads of {@code keys}, which are distinct. */
  public RowLists openLists(StateKeys keys) {
    return new RowLists(store, types, keys, store.readValues(keys));
  }

  /**
   * As {@link #openLists}, but returns nothing if the heads of several keys exceed {@code maxBytes}
   * or {@code MAX_HEAD_BYTES}.
   */
  public Optional<RowLists> tryOpenLists(StateKeys keys, long maxBytes) {
    return store
        .tryReadValues(
            keys, keys.getKeyCount() > 1 ? Math.min(maxBytes, MAX_HEAD_BYTES) : Long.MAX_VALUE)
        .map(heads -> new RowLists(store, types, keys, heads));
  }

  /**
   * Passes the key of each list in {@code keyGroups} that had a chunk at the last snapshot to
   * {@code output}, which may change the store. Returns the count of scanned bytes.
   */
  public long scanChunkedKeys(
      KeyGroupRange keyGroups, List<DataType> keyTypes, BatchConsumer output) {
    long byteCount = 0;
    for (EntryCursor cursor = store.openKeyGroups(keyGroups); cursor.advance(); ) {
      Entry entry = cursor.getEntry();
      byteCount += entry.end - entry.start;
      ByteReader key = new ByteReader(entry.data, entry.keyStart, entry.valueStart);
      RowCodec.skipValues(keyTypes, key);
      int listKeyEnd = key.getPosition();
      if (key.hasRemaining() && key.readVarint() == 0) {
        RowBatchBuilder listKey = RowBatchBuilder.forTypes(keyTypes, 1);
        RowCodec.appendRows(new ByteReader(entry.data, entry.keyStart, listKeyEnd), listKey);
        output.addBatch(listKey.build());
      }
    }
    return byteCount;
  }

  /** Selects the lists without chunks in which every value of {@code timeColumn} has expired. */
  public static ValueExpiry createExpiry(
      List<DataType> keyTypes, List<DataType> rowTypes, int timeColumn, LongPredicate isExpired) {
    return (data, keyStart, valueStart, end) -> {
      ByteReader entry = new ByteReader(data, keyStart, end);
      RowCodec.skipValues(keyTypes, entry);
      boolean isChunk = entry.getPosition() != valueStart;
      if (isChunk || Header.readHeader(entry).chunkCount() > 0) {
        return false;
      }
      for (; entry.hasRemaining(); RowCodec.skipValues(rowTypes, entry)) {
        // A row from before the job had a retention can have a NULL time.
        OptionalLong time = RowCodec.readLong(rowTypes, timeColumn, data, entry.getPosition());
        if (time.isEmpty() || !isExpired.test(time.getAsLong())) {
          return false;
        }
      }
      return true;
    };
  }
}
