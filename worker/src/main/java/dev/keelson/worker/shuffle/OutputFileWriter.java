package dev.keelson.worker.shuffle;

import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.shuffle.OutputFooter;
import dev.keelson.worker.runtime.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes the output file of one attempt, on one thread that has no other writer open. Closing it
 * before {@link #finishFile} deletes the file. Failures are {@code LOCAL_DISK_FAILURE}s.
 */
public final class OutputFileWriter implements AutoCloseable {
  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(256 << 10));

  private final Path path;
  private final FileChannel channel;
  private final ByteBuffer buffer = BUFFERS.get().clear();
  private final OutputFooter.Builder footer = OutputFooter.newBuilder();
  private boolean isFinished;

  OutputFileWriter(Path path) {
    this.path = path;
    try {
      channel = LocalDisk.openFile(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw LocalDisk.createFailure("create", path, e);
    }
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
    flushBuffer();
    try {
      MapOutput output = new MapOutput(path, channel.position(), footer.build());
      channel.close();
      isFinished = true;
      return output;
    } catch (IOException e) {
      throw LocalDisk.createFailure("write", path, e);
    }
  }

  /**
   * Treats the appended bytes as a copy of an output file, verifies it and gives it a new owner.
   */
  MapOutput finishCopy(AttemptResult.Builder result) {
    flushBuffer();
    OutputFooter original = OutputFiles.readFooter(path);
    try {
      MapOutput copy = new MapOutput(path, channel.position(), original);
      try {
        copy.verifyFile();
      } finally {
        copy.getFile().closeFile();
      }
      channel.truncate(copy.getDataBytes());
    } catch (IOException e) {
      throw LocalDisk.createFailure("write", path, e);
    }
    footer.addAllSegments(original.getSegmentsList());
    result
        .addAllExchanges(original.getResult().getExchangesList())
        .setDigest(original.getResult().getDigest());
    return finishFile(result.build(), false);
  }

  private void flushBuffer() {
    try {
      for (buffer.flip(); buffer.hasRemaining(); ) {
        channel.write(buffer);
      }
      buffer.clear();
    } catch (IOException e) {
      throw LocalDisk.createFailure("write", path, e);
    }
  }

  @Override
  public void close() {
    if (isFinished) {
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
