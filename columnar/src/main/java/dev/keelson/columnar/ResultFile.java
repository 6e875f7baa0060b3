package dev.keelson.columnar;

import static dev.keelson.columnar.ByteReader.createCorruptionError;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored sequence of batches: a magic number, a version, {@link BatchCodec} blocks, a zero length
 * and the total row count. The trailer makes a truncated file detectable.
 */
public final class ResultFile {
  private static final int MAGIC = 0x424C454B;
  private static final int VERSION = 1;
  private static final int MAX_SMALL_BLOCK_VALUE_COUNT = 1 << 16;

  private ResultFile() {}

  public static byte[] encode(List<RowBatch> batches) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Writer writer = new Writer(output);
    batches.forEach(writer::addBatch);
    writer.finish();
    return output.toByteArray();
  }

  public static List<RowBatch> decode(byte[] bytes) {
    List<RowBatch> batches = new ArrayList<>();
    new Reader(new ByteArrayInputStream(bytes)).readBatches(batches::add);
    return batches;
  }

  /** Writes batches to a stream that the caller closes. Throws {@link UncheckedIOException}. */
  public static final class Writer implements BatchConsumer {
    private final OutputStream output;
    private final BatchEncoder encoder = new BatchEncoder();
    private final ByteWriter buffer = new ByteWriter(1024);
    private long rowCount;
    private long byteCount;

    public Writer(OutputStream output) {
      this.output = output;
      buffer.writeInt(MAGIC);
      buffer.writeInt(VERSION);
    }

    @Override
    public void addBatch(RowBatch batch) {
      encoder.writeBlock(batch, buffer);
      rowCount += batch.getRowCount();
      flushBuffer();
    }

    /** Splits {@code batch} so that each block decodes to a few megabytes, or has one row. */
    public void addSmallBlocks(RowBatch batch) {
      int maxRowCount =
          Math.max(1, MAX_SMALL_BLOCK_VALUE_COUNT / Math.max(1, batch.getColumnCount()));
      for (int offset = 0; offset < batch.getRowCount(); ) {
        int count =
            RowBatches.countRowsWithinTargetBytes(
                batch, offset, Math.min(maxRowCount, batch.getRowCount() - offset));
        addBatch(batch.slice(offset, count));
        offset += count;
      }
    }

    /** Writes the trailer, without which the file is unreadable. */
    public void finish() {
      buffer.writeInt(0);
      buffer.writeLong(rowCount);
      flushBuffer();
    }

    public long getRowCount() {
      return rowCount;
    }

    public long getByteCount() {
      return byteCount;
    }

    private void flushBuffer() {
      try {
        output.write(buffer.getArray(), 0, buffer.getSize());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      byteCount += buffer.getSize();
      buffer.setSize(0);
    }
  }

  /** Learns the size of a block before memory is allocated for it, and may throw to refuse it. */
  public interface BlockListener {
    /**
     * Called with a {@code rowCount} of 0 before the block is read, and again before it is decoded.
     */
    void handleBlockSize(long encodedBytes, int rowCount);
  }

  /**
   * Reads the batches as they were written, and no byte after the trailer, from a stream that the
   * caller closes. Throws {@link UncheckedIOException}, or {@code CORRUPT_DATA}.
   */
  public static final class Reader {
    private static final int MAX_READ_BYTES = 1 << 20;

    private final InputStream input;
    private ByteWriter buffer = new ByteWriter(1024);
    private long rowCount;
    private boolean isFinished;

    public Reader(InputStream input) {
      this.input = input;
      ByteReader header = readBytes(2 * Integer.BYTES);
      if (header.readInt() != MAGIC) {
        throw createCorruptionError("the magic number of a batch file is wrong");
      }
      int version = header.readInt();
      if (version != VERSION) {
        throw new KeelsonException(
            ErrorCode.UNSUPPORTED,
            "A batch file has format version %d; expected %d".formatted(version, VERSION));
      }
    }

    /** Returns the next batch, or null after the last. */
    public @Nullable RowBatch readBatch() {
      return readBatch(null);
    }

    /** Like {@link #readBatch()}, and calls {@code listener} before it allocates for the batch. */
    public @Nullable RowBatch readBatch(@Nullable BlockListener listener) {
      if (isFinished) {
        return null;
      }
      buffer.setSize(0);
      int payloadLength = readBytes(Integer.BYTES).readInt();
      if (payloadLength == 0) {
        long expectedRowCount = readBytes(Long.BYTES).readLong();
        if (expectedRowCount != rowCount) {
          throw createCorruptionError(
              "a batch file has %d rows; expected %d".formatted(rowCount, expectedRowCount));
        }
        isFinished = true;
        return null;
      }
      long encodedBytes = Integer.toUnsignedLong(payloadLength);
      if (listener != null) {
        listener.handleBlockSize(encodedBytes, 0);
      }
      readBytes(encodedBytes + Integer.BYTES);
      if (listener != null) {
        listener.handleBlockSize(
            encodedBytes,
            BatchDecoder.verifyBlock(new ByteReader(buffer.getArray(), 0, buffer.getSize())));
      }
      BatchDecoder decoder = new BatchDecoder(0);
      decoder.readBlock(new ByteReader(buffer.getArray(), 0, buffer.getSize()));
      rowCount += decoder.getRowCount();
      if (encodedBytes > MAX_READ_BYTES) {
        // An idle reader must not retain a large block.
        buffer = new ByteWriter(1024);
      }
      return decoder.buildBatch();
    }

    /** Passes all remaining batches to {@code consumer}. */
    public void readBatches(BatchConsumer consumer) {
      for (RowBatch batch = readBatch(); batch != null; batch = readBatch()) {
        consumer.addBatch(batch);
      }
    }

    /** Appends to the buffer in pieces, so that a corrupt length cannot exhaust the heap. */
    private ByteReader readBytes(long byteCount) {
      int start = buffer.getSize();
      for (long remaining = byteCount; remaining > 0; remaining -= MAX_READ_BYTES) {
        int length = (int) Math.min(remaining, MAX_READ_BYTES);
        try {
          if (input.readNBytes(buffer.reserve(length + Long.BYTES), buffer.getSize(), length)
              < length) {
            throw createCorruptionError("a batch file is truncated");
          }
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        buffer.setSize(buffer.getSize() + length);
      }
      return new ByteReader(buffer.getArray(), start, buffer.getSize());
    }
  }
}
