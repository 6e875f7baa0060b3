package dev.keelson.connectors.parquet;

import dev.keelson.columnar.Field;
import dev.keelson.connectors.io.ParallelRequests;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Fetches remote row groups in the background while their predecessor is decoded. Thread-safe. */
final class RowGroupPrefetcher {
  private final ObjectStore store;
  private final Map<Key, Future<RowGroupBytes>> fetches = new ConcurrentHashMap<>();

  /** Identifies the first row group of a file's range. */
  private record Key(ObjectMetadata file, long start, long end, List<Field> columns) {}

  RowGroupPrefetcher(ObjectStore store) {
    this.store = store;
  }

  /** Starts to fetch the first row group that belongs to {@code [start, end)}. */
  void startFetch(ObjectMetadata file, long start, long end, List<Field> columns) {
    if (!ObjectUris.isFileUri(file.uri())) {
      fetches.computeIfAbsent(
          new Key(file, start, end, columns),
          key -> {
            FutureTask<RowGroupBytes> fetch = new FutureTask<>(() -> fetchFirst(key));
            Thread.startVirtualThread(fetch);
            return fetch;
          });
    }
  }

  /** Returns the first row group of {@code [start, end)}, whether or not its fetch was started. */
  RowGroupBytes takeBytes(ObjectMetadata file, long start, long end, List<Field> columns) {
    Key key = new Key(file, start, end, columns);
    Future<RowGroupBytes> fetch = fetches.remove(key);
    return fetch == null ? fetchFirst(key) : ParallelRequests.getResult(fetch);
  }

  private RowGroupBytes fetchFirst(Key key) {
    ParquetFooter footer = ParquetFooter.readFooter(store, key.file);
    List<Integer> indexes = footer.findRowGroups(key.start, key.end);
    return indexes.isEmpty()
        ? new RowGroupBytes()
        : RowGroupBytes.fetchChunks(store, footer, indexes.getFirst(), key.columns);
  }
}
