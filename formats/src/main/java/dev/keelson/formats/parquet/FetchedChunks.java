package dev.keelson.formats.parquet;

import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.formats.io.RangeInput;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * The compressed column chunks of some row groups of a remote file, fetched in the background with
 * few requests. One thread calls it.
 */
final class FetchedChunks implements AutoCloseable {
  /** A request has a latency, and a store reads and verifies whole blocks at both of its ends. */
  private static final long MAX_REQUEST_BYTES = 16 << 20;

  /** Reading this many unused bytes costs about as much as another request. */
  private static final long MAX_GAP_BYTES = 256 * 1024;

  private final ObjectStore store;
  private final ObjectMetadata file;
  private final List<ByteRange> requests;
  private final FutureTask<List<byte[]>> buffers = new FutureTask<>(this::fetchRanges);

  FetchedChunks(ObjectStore store, ObjectMetadata file, List<ByteRange> chunks) {
    this.store = store;
    this.file = file;
    this.requests = mergeRanges(chunks);
  }

  long getByteCount() {
    return requests.stream().mapToLong(ByteRange::getLength).sum();
  }

  void startFetch() {
    Thread.startVirtualThread(buffers);
  }

  /** Waits for the fetch. The input is valid until {@link #close}. */
  RangeInput openChunk(ByteRange chunk) {
    int index = requests.size() - 1;
    while (requests.get(index).start() > chunk.start()) {
      index--;
    }
    return new RangeInput(
        store,
        file,
        ParallelRequests.getResult(buffers).get(index),
        (int) (chunk.start() - requests.get(index).start()),
        (int) chunk.getLength());
  }

  @Override
  public void close() {
    if (!buffers.cancel(true) && buffers.state() == Future.State.SUCCESS) {
      buffers.resultNow().forEach(BufferPool::releaseBuffer);
    }
  }

  /** Returns disjoint ranges in ascending order, each of {@code chunks} inside one of them. */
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

  private List<byte[]> fetchRanges() {
    return ParallelRequests.mapInParallel(
        requests,
        range -> {
          byte[] buffer = BufferPool.acquireBuffer((int) range.getLength());
          store.readRange(file, range.start(), ByteBuffer.wrap(buffer, 0, (int) range.getLength()));
          return buffer;
        });
  }
}
