package dev.keelson.connectors.kafka.write;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.connectors.kafka.metadata.BatchSettings;
import dev.keelson.connectors.kafka.read.Lz4Frame;
import io.airlift.compress.v3.lz4.Lz4Compressor;
import io.airlift.compress.v3.lz4.Lz4NativeCompressor;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;

/** Compresses the records of batches. Not thread-safe. */
final class BatchCompressor {
  /**
   * Skips faster over text without matches, such as identifiers. It takes up to half of the time
   * off, for up to 7% more bytes; see journal/sink-throughput.md.
   */
  private static final int LZ4_ACCELERATION = 8;

  private final BatchSettings settings;
  private final ByteWriter frame = new ByteWriter(0);
  private @Nullable Lz4Compressor lz4;

  BatchCompressor(BatchSettings settings) {
    this.settings = settings;
  }

  CompressionType getType() {
    return settings.compression().type();
  }

  /** Returns a new buffer. */
  ByteBuffer compressRecords(ByteWriter records) {
    if (settings.usesFastLz4() && Lz4NativeCompressor.isEnabled()) {
      return ByteBuffer.wrap(createLz4Frame(records));
    }
    ByteBufferOutputStream output = new ByteBufferOutputStream(records.getSize() / 2 + 64);
    try (OutputStream compressor =
        settings.compression().wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2)) {
      compressor.write(records.getArray(), 0, records.getSize());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.buffer().flip();
  }

  private byte[] createLz4Frame(ByteWriter records) {
    Lz4Frame.writeHeader(frame);
    for (int start = 0; start < records.getSize(); start += Lz4Frame.BLOCK_BYTES) {
      appendLz4Block(
          records.getArray(), start, Math.min(Lz4Frame.BLOCK_BYTES, records.getSize() - start));
    }
    frame.writeInt(0);
    byte[] result = frame.toByteArray();
    frame.clearAndShrink();
    return result;
  }

  private void appendLz4Block(byte[] bytes, int start, int length) {
    if (lz4 == null) {
      lz4 = new Lz4NativeCompressor(LZ4_ACCELERATION);
    }
    int maxSize = lz4.maxCompressedLength(length);
    byte[] target = frame.reserve((long) Integer.BYTES + maxSize);
    int size = lz4.compress(bytes, start, length, target, frame.getSize() + Integer.BYTES, maxSize);
    if (size < length) {
      frame.writeInt(size);
      frame.setSize(frame.getSize() + size);
    } else {
      frame.writeInt(length | Lz4Frame.UNCOMPRESSED_FLAG);
      frame.writeBytes(bytes, start, length);
    }
  }
}
