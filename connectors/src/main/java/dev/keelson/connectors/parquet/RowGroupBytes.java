package dev.keelson.connectors.parquet;

import dev.keelson.columnar.Field;
import dev.keelson.connectors.io.BufferPool;
import dev.keelson.connectors.io.ParallelRequests;
import dev.keelson.connectors.io.RangeInput;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The compressed column chunks of a row group in remote storage, fetched with few requests. Not
 * thread-safe. A chunk that is not here is streamed.
 */
final class RowGroupBytes implements AutoCloseable {
  /** A task holds up to three row groups: one that it decodes and two that it prefetches. */
  private static final long MAX_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 32, 32 << 20);

  private static final long MAX_REQUEST_BYTES = 4 << 20;

  /** Reading this many unused bytes costs about as much as another request. */
  private static final long MAX_GAP_BYTES = 64 * 1024;

  private final NavigableMap<Long, byte[]> buffersByPosition = new TreeMap<>();

  /** Fetches nothing for a local file, or if the chunks of {@code columns} are too large. */
  static RowGroupBytes fetchChunks(
      ObjectStore store, ParquetFooter footer, int rowGroupIndex, List<Field> columns) {
    RowGroupBytes bytes = new RowGroupBytes();
    if (ObjectUris.isFileUri(footer.file().uri())) {
      return bytes;
    }
    List<ByteRange> requests =
        mergeRanges(
            footer.getChunks(rowGroupIndex, columns).stream()
                .map(ParquetFooter::getRange)
                .toList());
    if (requests.stream().mapToLong(ByteRange::getLength).sum() <= MAX_BYTES) {
      List<byte[]> buffers =
          ParallelRequests.mapInParallel(
              requests, range -> fetchRange(store, footer.file(), range));
      for (int index = 0; index < requests.size(); index++) {
        bytes.buffersByPosition.put(requests.get(index).start(), buffers.get(index));
      }
    }
    return bytes;
  }

  boolean isEmpty() {
    return buffersByPosition.isEmpty();
  }

  RangeInput openChunk(
      ObjectStore store, ObjectMetadata file, ByteRange chunk, int readAheadBytes) {
    Map.Entry<Long, byte[]> entry = buffersByPosition.floorEntry(chunk.start());
    return entry == null
        ? new RangeInput(store, file, chunk.start(), chunk.end(), readAheadBytes)
        : new RangeInput(
            store,
            file,
            entry.getValue(),
            (int) (chunk.start() - entry.getKey()),
            (int) chunk.getLength());
  }

  @Override
  public void close() {
    buffersByPosition.values().forEach(BufferPool::releaseBuffer);
    buffersByPosition.clear();
  }

  /** Returns disjoint ranges, each of {@code chunks} inside one of them. */
  private static List<ByteRange> mergeRanges(List<ByteRange> chunks) {
    List<ByteRange> merged = new ArrayList<>();
    for (ByteRange chunk :
        chunks.stream().sorted(Comparator.comparingLong(ByteRange::start)).toList()) {
      if (!merged.isEmpty() && canMerge(merged.getLast(), chunk)) {
        ByteRange previous = merged.removeLast();
        merged.add(new ByteRange(previous.start(), Math.max(previous.end(), chunk.end())));
      } else {
        merged.add(chunk);
      }
    }
    return merged;
  }

  private static boolean canMerge(ByteRange first, ByteRange second) {
    long gap = second.start() - first.end();
    return gap < 0 || (gap <= MAX_GAP_BYTES && first.getLength() < MAX_REQUEST_BYTES);
  }

  private static byte[] fetchRange(ObjectStore store, ObjectMetadata file, ByteRange range) {
    byte[] buffer = BufferPool.acquireBuffer((int) range.getLength());
    store.readRange(file, range.start(), ByteBuffer.wrap(buffer, 0, (int) range.getLength()));
    return buffer;
  }
}
