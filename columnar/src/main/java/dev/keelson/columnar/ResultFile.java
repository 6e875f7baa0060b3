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

  /**
   * Reads the batches as they were written, and no byte after the trailer, from a stream that the
   * caller closes. Throws {@link UncheckedIOException}, or {@code CORRUPT_DATA}.
   */
  public static final class Reader {
    private static final int MAX_READ_BYTES = 1 << 20;

    private final InputStream input;
    private final ByteWriter buffer = new ByteWriter(1024);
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
      readBytes(Integer.toUnsignedLong(payloadLength) + Integer.BYTES);
      BatchDecoder decoder = new BatchDecoder(0);
      decoder.readBlock(new ByteReader(buffer.getArray(), 0, buffer.getSize()));
      rowCount += decoder.getRowCount();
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
