package dev.keelson.execution.stream.ordered;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.StateKeys;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Reads and writes the pages of an operator. The store's key is an operator's key followed by a
 * page id. Writes are collected, because a batch costs little more than one entry.
 */
public final class PageStore {
  private static final long MAX_PENDING_BYTES = 1 << 20;

  /** {@code key} has one row, and is compared by identity. */
  private record Address(RowBatch key, long pageId) {}

  private final KeyedStateStore store;

  /** An empty value deletes its page. */
  private final Map<Address, byte[]> pendingValues = new LinkedHashMap<>();

  private long pendingBytes;

  public PageStore(KeyedStateStore store) {
    this.store = store;
  }

  /**
   * Returns page {@code pageId} of each of {@code keys}, or NULL. It ignores the pending writes.
   */
  BytesColumn readPages(RowBatch keys, long pageId) {
    long[] pageIds = new long[keys.getRowCount()];
    Arrays.fill(pageIds, pageId);
    return store.readValues(encodeKeys(keys, pageIds));
  }

  Optional<ByteReader> readPage(RowBatch key, long pageId) {
    if (pendingValues.get(new Address(key, pageId)) instanceof byte[] pending) {
      return pending.length == 0 ? Optional.empty() : Optional.of(new ByteReader(pending));
    }
    BytesColumn value = readPages(key, pageId);
    return value.isNull(0)
        ? Optional.empty()
        : Optional.of(new ByteReader(value.getData(), value.getStart(0), value.getEnd(0)));
  }

  void writePage(RowBatch key, long pageId, byte[] value) {
    pendingValues.put(new Address(key, pageId), value);
    pendingBytes += value.length + BatchSizes.computeCopyBytes(key);
    if (pendingBytes > MAX_PENDING_BYTES) {
      flushPages();
    }
  }

  void deletePage(RowBatch key, long pageId) {
    writePage(key, pageId, new byte[0]);
  }

  /** Follows the last change. */
  public void flushPages() {
    if (pendingValues.isEmpty()) {
      return;
    }
    BytesColumnBuilder values = new BytesColumnBuilder(pendingValues.size());
    for (byte[] value : pendingValues.values()) {
      if (value.length == 0) {
        values.appendNull();
      } else {
        values.appendBytes(value);
      }
    }
    RowBatch keys =
        RowBatches.concatenate(pendingValues.keySet().stream().map(Address::key).toList());
    store.writeValues(
        encodeKeys(keys, pendingValues.keySet().stream().mapToLong(Address::pageId).toArray()),
        values.build());
    pendingValues.clear();
    pendingBytes = 0;
  }

  private static StateKeys encodeKeys(RowBatch keys, long[] pageIds) {
    return StateKeys.encodeRoutedKeys(
        RowBatches.appendColumns(keys, new LongColumn(pageIds.length, pageIds, null)),
        keys.getColumnCount());
  }
}
