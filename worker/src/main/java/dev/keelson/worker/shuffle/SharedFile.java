package dev.keelson.worker.shuffle;

import dev.keelson.worker.runtime.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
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

  // The oldest first. Its monitor also guards the writes to `channel` and `isClosed`.
  private static final SequencedSet<SharedFile> openFiles = new LinkedHashSet<>();

  private final Path path;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private volatile @Nullable FileChannel channel;
  private volatile boolean isClosed;

  public SharedFile(Path path) {
    this.path = path;
  }

  public Path getPath() {
    return path;
  }

  boolean isClosed() {
    return isClosed;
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
  boolean tryRetain() {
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
