package dev.keelson.execution.memory;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.hash.ArrayGrowth;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link SpillFile} of encoded batches, each with a checksum. The file is created by the first
 * batch. On POSIX systems it has no name while it is open, so a crashed worker leaves none behind.
 */
public final class LocalSpillFile implements SpillFile {
  /** The JDK copies each transfer through a per-thread native buffer of the transfer's size. */
  private static final int MAX_TRANSFER_BYTES = 1 << 18;

  private final Path directory;
  private final Consumer<LocalSpillFile> closeListener;
  private @Nullable FileChannel channel;
  private boolean isClosed;

  /** Batch {@code b} is the bytes {@code [batchOffsets[b], batchOffsets[b + 1])}. */
  private long[] batchOffsets = new long[1];

  private int batchCount;
  private long rowCount;

  public LocalSpillFile(Path directory, Consumer<LocalSpillFile> closeListener) {
    this.directory = directory;
    this.closeListener = closeListener;
  }

  @Override
  public void addBatch(RowBatch batch) {
    if (batch.getRowCount() == 0) {
      return;
    }
    byte[] bytes = BatchCodec.encode(batch);
    long offset = getByteCount();
    try {
      for (int position = 0; position < bytes.length; ) {
        position += getChannel().write(wrapTransfer(bytes, position), offset + position);
      }
    } catch (IOException e) {
      throw createFailure("write", e);
    }
    batchOffsets = ArrayGrowth.ensureLength(batchOffsets, batchCount + 2L);
    batchOffsets[++batchCount] = offset + bytes.length;
    rowCount += batch.getRowCount();
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  public long getByteCount() {
    return batchOffsets[batchCount];
  }

  @Override
  public Iterator<RowBatch> readBatches() {
    return IntStream.range(0, batchCount).mapToObj(this::readBatch).iterator();
  }

  @Override
  public RowBatch readBatch(int batchIndex) {
    long offset = batchOffsets[batchIndex];
    byte[] bytes = new byte[(int) (batchOffsets[batchIndex + 1] - offset)];
    try {
      for (int position = 0; position < bytes.length; ) {
        int readCount = getChannel().read(wrapTransfer(bytes, position), offset + position);
        if (readCount < 0) {
          throw new EOFException("The file ends before byte " + (offset + bytes.length));
        }
        position += readCount;
      }
    } catch (IOException e) {
      throw createFailure("read", e);
    }
    return BatchCodec.decode(bytes);
  }

  private static ByteBuffer wrapTransfer(byte[] bytes, int position) {
    return ByteBuffer.wrap(bytes, position, Math.min(MAX_TRANSFER_BYTES, bytes.length - position));
  }

  private FileChannel getChannel() throws IOException {
    if (isClosed) {
      throw new IllegalStateException("The spill file is closed");
    }
    if (channel == null) {
      Path path = Files.createDirectories(directory).resolve(UUID.randomUUID() + ".spill");
      channel = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }
    return channel;
  }

  private KeelsonException createFailure(String action, IOException cause) {
    return new KeelsonException(
        ErrorCode.LOCAL_DISK_FAILURE,
        "Cannot %s a spill file in %s: %s".formatted(action, directory, cause),
        cause);
  }

  @Override
  public void close() {
    isClosed = true;
    closeListener.accept(this);
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      throw createFailure("close", e);
    }
  }
}
