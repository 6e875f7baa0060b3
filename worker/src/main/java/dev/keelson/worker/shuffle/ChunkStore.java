package dev.keelson.worker.shuffle;

import dev.keelson.worker.runtime.LocalDisk;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** The bytes of one input or split: in memory within the budget, otherwise on disk. Thread-safe. */
final class ChunkStore {
  private final AtomicLong availableMemoryBytes;
  private final SharedFile overflowFile;
  private long memoryBytes;
  private long fileBytes;
  private boolean isClosed;

  /** Creates a store that takes its memory from the worker's {@code availableMemoryBytes}. */
  ChunkStore(AtomicLong availableMemoryBytes, Path overflowPath) {
    this.availableMemoryBytes = availableMemoryBytes;
    this.overflowFile = new SharedFile(overflowPath);
  }

  /** Consumes {@code length} bytes of {@code source}. A closed store discards them. */
  Chunk storeBytes(ByteBuf source, int length) {
    long position;
    // The write holds no lock, so that closeStore never waits for the disk.
    synchronized (this) {
      if (isClosed || length == 0) {
        source.skipBytes(length);
        return new Chunk.InFile(overflowFile, 0, length);
      }
      if (availableMemoryBytes.addAndGet(-length) >= 0) {
        memoryBytes += length;
        // The padding lets the decoder load 8 bytes at the last value.
        byte[] bytes = new byte[length + Long.BYTES];
        source.readBytes(bytes, 0, length);
        return new Chunk.InMemory(ByteBuffer.wrap(bytes, 0, length));
      }
      availableMemoryBytes.addAndGet(length);
      position = fileBytes;
      fileBytes += length;
      // An open store owns a reference, so this succeeds.
      overflowFile.tryRetain();
    }
    ByteBuf content = source.readSlice(length);
    Path path = overflowFile.getPath();
    try (FileChannel channel =
        LocalDisk.openFile(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      while (content.isReadable()) {
        content.readBytes(channel, position + content.readerIndex(), content.readableBytes());
      }
    } catch (IOException e) {
      throw LocalDisk.createFailure("write", path, e);
    } finally {
      overflowFile.releaseFile();
    }
    return new Chunk.InFile(overflowFile, position, length);
  }

  synchronized long getFileBytes() {
    return isClosed ? 0 : fileBytes;
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  synchronized void closeStore(Executor deletionExecutor) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    availableMemoryBytes.addAndGet(memoryBytes);
    memoryBytes = 0;
    if (fileBytes > 0) {
      deletionExecutor.execute(overflowFile::releaseFile);
    }
  }
}
