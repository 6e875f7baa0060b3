package dev.keelson.worker.shuffle;

import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.shuffle.OutputFooter;
import dev.keelson.worker.runtime.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Writes the output of one attempt, on one thread that has no other writer open. Closing it before
 * {@link #finishFile} deletes what it wrote. Failures are {@code LOCAL_DISK_FAILURE}s.
 */
public final class OutputFileWriter implements AutoCloseable {
  /** A buffer of this size stays in the processor's cache. */
  private static final int FLUSH_BYTES = 256 << 10;

  private static final int MAX_PACKED_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 512, FLUSH_BYTES, 2 << 20);
  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(MAX_PACKED_BYTES));

  private final Path path;
  private final @Nullable PackFile pack;
  private final ByteBuffer buffer = BUFFERS.get().clear();
  private final OutputFooter.Builder footer = OutputFooter.newBuilder();
  private @Nullable FileChannel channel;
  private long fileBytes;
  private boolean isFinished;

  /** Creates a writer to {@code path}, or to {@code pack} if the whole output fits the buffer. */
  OutputFileWriter(Path path, @Nullable PackFile pack) {
    this.path = path;
    this.pack = pack;
    buffer.limit(pack == null ? FLUSH_BYTES : MAX_PACKED_BYTES);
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

  /** Describes the bytes that were appended since the previous segment. */
  void finishSegment(OutputFooter.Segment segment) {
    footer.addSegments(segment);
  }

  public MapOutput finishFile(AttemptResult result, boolean requiresApproval) {
    footer.setResult(result).setRequiresApproval(requiresApproval);
    byte[] encodedFooter = OutputFiles.encodeFooter(footer.build());
    appendBytes(encodedFooter, 0, encodedFooter.length);
    if (channel == null && pack != null) {
      return new MapOutput(pack.appendRecord(buffer.flip()), footer.build());
    }
    try {
      flushBuffer().close();
    } catch (IOException e) {
      throw LocalDisk.createFailure("write", path, e);
    }
    isFinished = true;
    return new MapOutput(new Chunk.InFile(new SharedFile(path), 0, fileBytes), footer.build());
  }

  /** Treats the appended bytes as a copy of an output, verifies it and gives it a new owner. */
  MapOutput finishCopy(AttemptResult.Builder result) {
    FileChannel openChannel = flushBuffer();
    Chunk.InFile content = new Chunk.InFile(new SharedFile(path), 0, fileBytes);
    try {
      OutputFooter original = OutputFiles.readFooter(content);
      MapOutput copy = new MapOutput(content, original);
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
    if (isFinished || channel == null) {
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
