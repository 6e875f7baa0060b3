package dev.keelson.worker.shuffle;

import dev.keelson.worker.runtime.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that any thread reads by position. Its descriptor is opened on demand, and the process
 * keeps a bounded number of them. Its creator owns the first reference; releasing the last one
 * deletes it.
 */
public final class SharedFile {
  private static final Logger logger = LoggerFactory.getLogger(SharedFile.class);
  private static final int MAX_OPEN_FILE_COUNT = 2048;

  /** A longer range gains from the kernel's read-ahead. */
  private static final long MAX_PREFETCH_BYTES = 512 << 10;

  private static final int PREFETCH_WINDOW_BYTES = 32 << 10;

  /** Bytes that were written or loaded this recently are assumed to be in the page cache. */
  private static final long RESIDENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  // The oldest first. Its monitor also guards the writes to `channel` and `isClosed`.
  private static final SequencedSet<SharedFile> openFiles = new LinkedHashSet<>();

  private final Path path;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private volatile @Nullable FileChannel channel;
  private volatile boolean isClosed;
  // The windows loaded since `residenceStartNanos`; null while the file is new. Guarded by `this`.
  private @Nullable BitSet loadedWindows;
  private long residenceStartNanos = System.nanoTime();

  public SharedFile(Path path) {
    this.path = path;
  }

  public Path getPath() {
    return path;
  }

  boolean isClosed() {
    return isClosed;
  }

  /**
   * Starts to load a short range that is about to be read. The kernel takes the reads of many
   * partitions for one sequential read, and would load megabytes for each. See
   * journal/push-shuffle.md.
   */
  void prefetchRange(long position, long length) {
    int startWindow = (int) (position / PREFETCH_WINDOW_BYTES);
    int endWindow = (int) Math.ceilDiv(position + length, PREFETCH_WINDOW_BYTES);
    if (length <= MAX_PREFETCH_BYTES && claimWindows(startWindow, endWindow)) {
      FilePrefetcher.prefetchRange(
          path,
          (long) startWindow * PREFETCH_WINDOW_BYTES,
          (long) (endWindow - startWindow) * PREFETCH_WINDOW_BYTES);
    }
  }

  /** Returns whether one of the windows {@code [start, end)} may have to be read from the disk. */
  private synchronized boolean claimWindows(int start, int end) {
    long nowNanos = System.nanoTime();
    if (nowNanos - residenceStartNanos > RESIDENCE_NANOS) {
      residenceStartNanos = nowNanos;
      loadedWindows = new BitSet();
    }
    if (loadedWindows == null || loadedWindows.nextClearBit(start) >= end) {
      return false;
    }
    loadedWindows.set(start, end);
    return true;
  }

  /** Fills the remainder of {@code destination} from {@code position}. */
  void readFully(long position, ByteBuffer destination) throws IOException {
    int start = destination.position();
    while (true) {
      try {
        LocalDisk.readFully(getChannel(), position, destination.position(start));
        return;
      } catch (ClosedChannelException e) {
        // An eviction, or the interruption of another reader, closes the channel for all.
        if (Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
    }
  }

  private FileChannel getChannel() throws IOException {
    FileChannel current = channel;
    if (current != null && current.isOpen()) {
      return current;
    }
    synchronized (openFiles) {
      if (isClosed) {
        throw new NoSuchFileException(path.toString());
      }
      current = channel;
      if (current == null || !current.isOpen()) {
        current = FileChannel.open(path);
        channel = current;
        openFiles.addLast(this);
        if (openFiles.size() > MAX_OPEN_FILE_COUNT) {
          openFiles.removeFirst().closeChannel();
        }
      }
      return current;
    }
  }

  /** Closes the descriptor for good; later reads fail. */
  void closeFile() {
    synchronized (openFiles) {
      isClosed = true;
      openFiles.remove(this);
    }
    closeChannel();
  }

  /** Adds a reference, unless the last one has been released. */
  public boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  public void releaseFile() {
    if (referenceCount.decrementAndGet() == 0) {
      closeFile();
      LocalDisk.deleteFile(path);
    }
  }

  private void closeChannel() {
    FileChannel current = channel;
    try {
      if (current != null) {
        current.close();
      }
    } catch (IOException e) {
      logger.warn("Cannot close {}: {}", path, e.toString());
    }
  }
}
