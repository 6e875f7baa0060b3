package dev.keelson.formats.parquet;

import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.formats.io.RangeInput;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * The compressed column chunks of some row groups of a remote file, fetched in the background with
 * few requests. One thread calls it.
 */
final class FetchedChunks implements AutoCloseable {
  /** A request has a latency, and a store reads and verifies whole blocks at both of its ends. */
  private static final long MAX_REQUEST_BYTES = 16 << 20;

  /** Reading this many unused bytes costs about as much as another request. */
  private static final long MAX_GAP_BYTES = 256 * 1024;

  /** The block size of common stores. A block that two requests share is read twice. */
  private static final long STORE_BLOCK_BYTES = 1 << 20;

  /** The first bytes of the next fetch. They are empty if this one is closed before it has them. */
  private record ReadAheadRange(ByteRange range, CompletableFuture<byte[]> bytes) {}

  private final ObjectStore store;
  private final ObjectMetadata file;
  private final List<ByteRange> requests;
  private final FutureTask<List<byte[]>> buffers = new FutureTask<>(this::fetchRanges);

  private final @Nullable ReadAheadRange previousReadAhead;
  private @Nullable ReadAheadRange readAhead;

  /** Plans a fetch. {@code previous} is null, or the preceding fetch, which must have started. */
  FetchedChunks(
      ObjectStore store,
      ObjectMetadata file,
      List<ByteRange> chunks,
      @Nullable FetchedChunks previous) {
    this.store = store;
    this.file = file;
    this.requests = mergeRanges(chunks);
    this.previousReadAhead =
        previous != null && previous.file.equals(file) ? previous.readAhead : null;
  }

  /** Ends the last request at a block boundary, if the next fetch's {@code chunks} follow it. */
  void extendInto(List<ByteRange> chunks) {
    if (requests.isEmpty() || chunks.isEmpty()) {
      return;
    }
    ByteRange last = requests.getLast();
    ByteRange next = mergeRanges(chunks).getFirst();
    long boundary = Math.ceilDiv(last.end(), STORE_BLOCK_BYTES) * STORE_BLOCK_BYTES;
    if (last.end() <= next.start()
        && next.start() < Math.min(boundary, last.end() + MAX_GAP_BYTES)
        && boundary < next.end()) {
      requests.set(requests.size() - 1, new ByteRange(last.start(), boundary));
      readAhead =
          new ReadAheadRange(new ByteRange(next.start(), boundary), new CompletableFuture<>());
    }
  }

  long getByteCount() {
    return requests.stream().mapToLong(ByteRange::getLength).sum();
  }

  void startFetch() {
    BackgroundThreads.startTask("parquet-fetch", buffers);
  }

  /**
   * Waits for the fetch, and returns an input that is valid until {@link #close}. Returns null if
   * the fetch omits {@code range}, because it was cached when the fetch was planned.
   */
  @Nullable RangeInput tryOpenRange(ByteRange range) {
    for (int index = 0; index < requests.size(); index++) {
      ByteRange request = requests.get(index);
      if (request.start() <= range.start() && range.end() <= request.end()) {
        return new RangeInput(
            store,
            file,
            ParallelRequests.getResult(buffers).get(index),
            (int) (range.start() - request.start()),
            (int) range.getLength());
      }
    }
    return null;
  }

  @Override
  public void close() {
    if (readAhead != null) {
      readAhead.bytes().complete(new byte[0]);
    }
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
    List<byte[]> results = ParallelRequests.mapInParallel(requests, this::fetchRange);
    if (readAhead != null) {
      int end = (int) requests.getLast().getLength();
      readAhead
          .bytes()
          .complete(
              Arrays.copyOfRange(
                  results.getLast(), end - (int) readAhead.range().getLength(), end));
    }
    return results;
  }

  private byte[] fetchRange(ByteRange range) {
    int length = (int) range.getLength();
    byte[] buffer = BufferPool.acquireBuffer(length);
    if (previousReadAhead == null
        || previousReadAhead.range().start() != range.start()
        || previousReadAhead.range().end() > range.end()) {
      store.readRange(file, range.start(), ByteBuffer.wrap(buffer, 0, length));
      return buffer;
    }
    int headLength = (int) previousReadAhead.range().getLength();
    store.readRange(
        file, range.start() + headLength, ByteBuffer.wrap(buffer, headLength, length - headLength));
    byte[] head = ParallelRequests.getResult(previousReadAhead.bytes());
    if (head.length == headLength) {
      System.arraycopy(head, 0, buffer, 0, headLength);
    } else {
      store.readRange(file, range.start(), ByteBuffer.wrap(buffer, 0, headLength));
    }
    return buffer;
  }
}
