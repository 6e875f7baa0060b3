package dev.keelson.execution.stream.state;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.DataType;
import dev.keelson.execution.stream.state.KeyedStateStore.ValueExpiry;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * A list of weighted rows per key. A key's own entry, the head, holds a header and the newest rows.
 * Older rows are in immutable chunks, so an append costs the same however long the list is.
 *
 * @param types of the rows; the last is the weight
 */
public record RowListState(KeyedStateStore store, List<DataType> types) {
  /** The start of a head. */
  record Header(long chunkCount, long rowCount, long retractionCount) {
    static Header readHeader(ByteReader head) {
      return new Header(head.readVarint(), head.readVarint(), head.readVarint());
    }
  }

  /** Reads the heads of {@code keys}, which are distinct. */
  public RowLists openLists(StateKeys keys) {
    return new RowLists(store, types, keys);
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
        if (!isExpired.test(
            RowCodec.readLong(rowTypes, timeColumn, data, entry.getPosition()).orElseThrow())) {
          return false;
        }
      }
      return true;
    };
  }
}
