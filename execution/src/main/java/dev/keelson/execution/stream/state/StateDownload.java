package dev.keelson.execution.stream.state;

import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * Copies a state file from storage in blocks, while its run is already in use. A reader fetches the
 * blocks that it needs first. The copy gets its final name once it is complete. Thread-safe.
 */
final class StateDownload {
  static final int BLOCK_BYTES = 2 << 20;

  /** A shorter read of a missing block goes to storage, instead of waiting for the whole block. */
  private static final int MAX_DIRECT_READ_BYTES = 16 << 10;

  private final ObjectStore objectStore;
  private final ObjectMetadata object;
  private final FileChannel channel;
  private final Path temporaryPath;
  private final Path path;
  private final AtomicIntegerArray presentBlocks;
  private volatile boolean isComplete;
  private volatile @Nullable RuntimeException failure;

  /** {@code channel} reads and writes {@code temporaryPath}. Closing it ends the download. */
  StateDownload(
      ObjectStore objectStore,
      ObjectMetadata object,
      FileChannel channel,
      Path temporaryPath,
      Path path) {
    this.objectStore = objectStore;
    this.object = object;
    this.channel = channel;
    this.temporaryPath = temporaryPath;
    this.path = path;
    this.presentBlocks =
        new AtomicIntegerArray(Math.toIntExact(Math.ceilDiv(object.length(), BLOCK_BYTES)));
  }

  long getByteCount() {
    return object.length();
  }

  /** Blocks until the copy is complete or has failed; see {@link #checkFailure}. */
  void downloadFile() {
    try {
      fetchRange(0, object.length());
      publishCopy();
    } catch (RuntimeException e) {
      failure = e;
    }
  }

  void checkFailure() {
    RuntimeException error = failure;
    if (error != null) {
      throw error;
    }
  }

  /** Fills {@code target} from storage and returns true, or else makes the local copy have it. */
  boolean readMissingRange(long position, ByteBuffer target) {
    long end = position + target.remaining();
    if (isComplete || end == position || end > object.length()) {
      return false;
    }
    if (target.remaining() <= MAX_DIRECT_READ_BYTES
        && !(isPresent(position) && isPresent(end - 1))) {
      objectStore.readRange(object, position, target);
      return true;
    }
    fetchRange(position, end);
    return false;
  }

  /** Makes the local copy have the bytes {@code [start, end)}. Two threads may fetch one block. */
  void fetchRange(long start, long end) {
    ByteBuffer block = null;
    for (long position = start / BLOCK_BYTES * BLOCK_BYTES;
        position < Math.min(end, object.length());
        position += BLOCK_BYTES) {
      if (isPresent(position)) {
        continue;
      }
      if (block == null) {
        block = ByteBuffer.allocate((int) Math.min(BLOCK_BYTES, object.length()));
      }
      block.clear().limit((int) Math.min(BLOCK_BYTES, object.length() - position));
      objectStore.readRange(object, position, block);
      block.flip();
      try {
        while (block.hasRemaining()) {
          channel.write(block, position + block.position());
        }
      } catch (IOException e) {
        throw StateFiles.createDiskError(temporaryPath, e);
      }
      presentBlocks.set((int) (position / BLOCK_BYTES), 1);
    }
  }

  private boolean isPresent(long position) {
    return presentBlocks.get((int) (position / BLOCK_BYTES)) == 1;
  }

  private synchronized void publishCopy() {
    try {
      Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw StateFiles.createDiskError(path, e);
    }
    isComplete = true;
  }

  /** Deletes the copy unless it is complete. */
  synchronized void discardPartialCopy() {
    StateFiles.deleteLocalFile(temporaryPath);
  }
}
