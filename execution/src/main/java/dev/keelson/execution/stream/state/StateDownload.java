package dev.keelson.execution.stream.state;

import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Fills the sparse local copy of a state file from storage. Readers fetch the blocks that they
 * need. The remainder is downloaded only once lookups have cost about as many requests as that
 * takes, so a restore transfers nothing for state that is not used. The copy gets its final name
 * once it is complete. Thread-safe.
 */
final class StateDownload {
  private static final int BLOCK_BYTES = 16 << 10;

  /** Transferring this many unneeded bytes costs about as much as another request. */
  private static final int MAX_GAP_BYTES = 64 << 10;

  private static final int MAX_REQUEST_BYTES = 1 << 20;
  private static final int MAX_WRITE_BYTES = 64 << 10;
  private static final int MAX_CONCURRENT_REQUEST_COUNT = 32;

  /** The buffers of all requests of this process. */
  private static final int MAX_BUFFER_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16, 4 << 20, 32 << 20);

  private static final Semaphore BUFFER_BYTES = new Semaphore(MAX_BUFFER_BYTES, true);

  /** The background downloads of this process leave half of the buffers to lookups. */
  private static final Semaphore BACKGROUND_STEPS = new Semaphore(2, true);

  private static final int BACKGROUND_STEP_BYTES = MAX_BUFFER_BYTES / 4;

  /** Lists the ranges that a complete copy has. It may read the file. */
  interface RangeLister {
    ByteRanges listRanges();
  }

  private final ObjectStore objectStore;
  private final ObjectMetadata object;
  private final FileChannel channel;
  private final Path temporaryPath;
  private final Executor executor;
  private volatile @Nullable Path completePath;
  private volatile @Nullable RuntimeException failure;

  // This object's monitor guards these fields.
  private final BitSet presentBlocks = new BitSet();
  private long lookupRequestCount;
  private boolean isStarted;

  /** {@code channel} reads and writes {@code temporaryPath}. Closing it ends the download. */
  StateDownload(
      ObjectStore objectStore,
      ObjectMetadata object,
      FileChannel channel,
      Path temporaryPath,
      Executor executor) {
    this.objectStore = objectStore;
    this.object = object;
    this.channel = channel;
    this.temporaryPath = temporaryPath;
    this.executor = executor;
  }

  boolean isComplete() {
    return completePath != null;
  }

  Optional<Path> findCompletePath() {
    return Optional.ofNullable(completePath);
  }

  void checkFailure() {
    RuntimeException error = failure;
    if (error != null) {
      throw error;
    }
  }

  /**
   * Starts to download {@code requiredRanges}, of about {@code requiredBytes}, to {@code path} in
   * the background if lookups have made half as many requests as that takes.
   */
  void startIfDue(long requiredBytes, RangeLister requiredRanges, Path path) {
    synchronized (this) {
      if (isStarted || isComplete() || lookupRequestCount < requiredBytes / MAX_REQUEST_BYTES / 2) {
        return;
      }
      isStarted = true;
    }
    executor.execute(
        () -> {
          try {
            downloadRanges(requiredRanges.listRanges());
            publishCopy(path);
          } catch (RuntimeException e) {
            failure = e;
          }
        });
  }

  private void downloadRanges(ByteRanges ranges) {
    for (int index = 0; index < ranges.getRangeCount(); index++) {
      long end = ranges.getEnd(index);
      for (long start = ranges.getStart(index); start < end; start += BACKGROUND_STEP_BYTES) {
        Futures.acquirePermits(BACKGROUND_STEPS, 1);
        try {
          fetchRanges(ByteRanges.ofRange(start, Math.min(end, start + BACKGROUND_STEP_BYTES)));
        } finally {
          BACKGROUND_STEPS.release();
        }
      }
    }
  }

  /** Downloads the whole file on the calling thread. */
  void downloadFile(Path path) {
    fetchRanges(ByteRanges.ofRange(0, object.length()));
    publishCopy(path);
  }

  /** As {@link #fetchRanges}, but the requests count for {@link #startIfDue}. */
  void fetchForLookup(ByteRanges ranges) {
    ByteRanges requests = planRequests(ranges);
    synchronized (this) {
      lookupRequestCount += requests.getRangeCount();
    }
    runRequests(requests);
  }

  /** Makes the local copy have {@code ranges}. Two threads may fetch the same block. */
  void fetchRanges(ByteRanges ranges) {
    runRequests(planRequests(ranges));
  }

  private synchronized ByteRanges planRequests(ByteRanges ranges) {
    ByteRanges requests = new ByteRanges(MAX_GAP_BYTES, MAX_REQUEST_BYTES);
    for (int index = 0; index < ranges.getRangeCount() && !isComplete(); index++) {
      long end = Math.min(ranges.getEnd(index), object.length());
      for (long start = ranges.getStart(index) & -BLOCK_BYTES; start < end; start += BLOCK_BYTES) {
        if (!presentBlocks.get(Math.toIntExact(start / BLOCK_BYTES))) {
          requests.addRange(start, Math.min(object.length(), start + BLOCK_BYTES));
        }
      }
    }
    return requests;
  }

  private void runRequests(ByteRanges requests) {
    Futures.runConcurrently(
        requests.getRangeCount(),
        MAX_CONCURRENT_REQUEST_COUNT,
        executor,
        index -> copyBlocks(requests.getStart(index), requests.getLength(index)));
  }

  private void copyBlocks(long start, int length) {
    Futures.acquirePermits(BUFFER_BYTES, length);
    try {
      if (!channel.isOpen()) {
        throw new ClosedChannelException();
      }
      ByteBuffer blocks = ByteBuffer.allocate(length);
      objectStore.readRange(object, start, blocks);
      // The JDK keeps a direct buffer of the size of each thread's largest write.
      for (int offset = 0; offset < length; ) {
        offset +=
            channel.write(
                blocks.slice(offset, Math.min(MAX_WRITE_BYTES, length - offset)), start + offset);
      }
    } catch (IOException e) {
      throw StateFiles.createDiskError(temporaryPath, e);
    } finally {
      BUFFER_BYTES.release(length);
    }
    synchronized (this) {
      presentBlocks.set(
          (int) (start / BLOCK_BYTES), Math.toIntExact(Math.ceilDiv(start + length, BLOCK_BYTES)));
    }
  }

  private synchronized void publishCopy(Path path) {
    try {
      Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw StateFiles.createDiskError(path, e);
    }
    completePath = path;
  }

  /** Deletes the copy unless it is complete. */
  synchronized void discardPartialCopy() {
    StateFiles.deleteLocalFile(temporaryPath);
  }
}
