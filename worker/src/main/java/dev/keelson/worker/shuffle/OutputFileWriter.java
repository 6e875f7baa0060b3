package dev.keelson.worker.shuffle;

import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.shuffle.OutputFooter;
import dev.keelson.worker.runtime.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the output of one attempt, on one thread. Closing it before {@link #finishFile} deletes
 * what it wrote. Failures are {@code LOCAL_DISK_FAILURE}s.
 */
public final class OutputFileWriter implements AutoCloseable {
  private static final int FLUSH_BYTES = WriteBufferPool.MIN_BUFFER_BYTES;

  private final Path path;
  private final @Nullable PackFile pack;
  private final WriteBufferPool bufferPool;
  private final IndexCache indexCache;
  private final ByteBuffer buffer;
  private final List<IndexCache.Entry> cacheEntries = new ArrayList<>();
  private final OutputFooter.Builder footer = OutputFooter.newBuilder();
  private @Nullable FileChannel channel;
  private long fileBytes;
  private int subPartition;
  private boolean isFinished;
  private boolean isClosed;

  /** Creates a writer to {@code path}, or to {@code pack} if the whole output fits the buffer. */
  OutputFileWriter(
      Path path, @Nullable PackFile pack, WriteBufferPool bufferPool, IndexCache indexCache) {
    this.path = path;
    this.pack = pack;
    this.bufferPool = bufferPool;
    this.indexCache = indexCache;
    buffer = bufferPool.acquireBuffer();
    buffer.limit(pack == null ? FLUSH_BYTES : buffer.capacity());
  }

  /** Sets the sub-partition whose rows the following segments of stored views have. */
  public void setSubPartition(int subPartition) {
    this.subPartition = subPartition;
  }

  /** Appends {@code bytes[start..end)}. */
  void appendBytes(byte[] bytes, int start, int end) {
    for (int position = start; position < end; ) {
      int count = Math.min(buffer.remaining(), end - position);
      buffer.put(bytes, position, count);
      position += count;
      if (!buffer.hasRemaining()) {
        flushBuffer();
      }
    }
  }

  /** Appends the index of the bytes that were appended since the previous segment. */
  void finishSegment(int nodeIndex, SegmentIndex index) {
    byte[] pages = index.encodePages();
    appendBytes(pages, 0, pages.length);
    OutputFooter.Segment.Builder segment = index.describeSegment(nodeIndex);
    footer.addSegments(
        segment.setSubPartition(segment.getPartitionCount() == 1 ? subPartition : 0));
    cacheEntries.add(indexCache.addIndex(index));
  }

  public MapOutput finishFile(AttemptResult result, boolean requiresApproval) {
    footer.setResult(result).setRequiresApproval(requiresApproval);
    byte[] encodedFooter = OutputFiles.encodeFooter(footer.build());
    appendBytes(encodedFooter, 0, encodedFooter.length);
    if (channel == null && pack != null) {
      return createOutput(pack.appendRecord(buffer.flip()));
    }
    try {
      flushBuffer().close();
    } catch (IOException e) {
      throw LocalDisk.createFailure("write", path, e);
    }
    return createOutput(new Chunk.InFile(new SharedFile(path), 0, fileBytes));
  }

  private MapOutput createOutput(Chunk.InFile content) {
    isFinished = true;
    return cacheEntries.isEmpty()
        ? new MapOutput(content, footer.build(), indexCache)
        : new MapOutput(content, footer.build(), indexCache, cacheEntries::get);
  }

  /** Treats the appended bytes as a copy of an output, verifies it and gives it a new owner. */
  MapOutput finishCopy(AttemptResult.Builder result) {
    FileChannel openChannel = flushBuffer();
    Chunk.InFile content = new Chunk.InFile(new SharedFile(path), 0, fileBytes);
    try {
      OutputFooter original = OutputFiles.readFooter(content);
      MapOutput copy = new MapOutput(content, original, indexCache);
      copy.verifyFile();
      fileBytes = copy.getDataBytes();
      openChannel.truncate(fileBytes);
      footer.addAllSegments(original.getSegmentsList());
      result
          .addAllExchanges(original.getResult().getExchangesList())
          .setDigest(original.getResult().getDigest());
    } catch (IOException e) {
      throw LocalDisk.createFailure("write", path, e);
    } finally {
      content.file().closeFile();
    }
    return finishFile(result.build(), false);
  }

  /** Writes the buffer to the file, which the first call creates, and returns its channel. */
  private FileChannel flushBuffer() {
    try {
      if (channel == null) {
        channel = LocalDisk.openFile(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
      }
      for (buffer.flip(); buffer.hasRemaining(); ) {
        fileBytes += channel.write(buffer);
      }
      buffer.clear().limit(FLUSH_BYTES);
      return channel;
    } catch (IOException e) {
      throw LocalDisk.createFailure("write", path, e);
    }
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      bufferPool.releaseBuffer(buffer);
      if (!isFinished) {
        discardFile();
      }
    }
  }

  private void discardFile() {
    cacheEntries.forEach(IndexCache.Entry::evictIndex);
    if (channel == null) {
      return;
    }
    LocalDisk.deleteFile(path);
    try {
      channel.close();
    } catch (IOException e) {
      throw LocalDisk.createFailure("close", path, e);
    }
  }
}
