package dev.keelson.connectors.kafka.read;

import dev.keelson.columnar.ByteReader;
import dev.keelson.formats.io.BufferPool;
import java.io.IOException;
import java.io.InputStream;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Decompresses record batches into one reused array. Not thread-safe. */
final class BatchDecompressor implements AutoCloseable {
  private static final int MIN_BUFFER_BYTES = 64 << 10;

  private final BufferSupplier codecBuffers = BufferSupplier.create();
  private byte[] buffer = BufferPool.EMPTY_BUFFER;

  /** Returns the records of {@code batch}, which are valid until the next call. */
  ByteReader decompressRecords(DefaultRecordBatch batch) throws IOException {
    try (InputStream input = batch.recordInputStream(codecBuffers)) {
      int length = input.readNBytes(buffer, 0, getCapacity());
      while (length == getCapacity()) {
        int capacity = Math.max(MIN_BUFFER_BYTES, Math.multiplyExact(2, length));
        buffer = BufferPool.compactBuffer(buffer, 0, length, capacity);
        length += input.readNBytes(buffer, length, getCapacity() - length);
      }
      return new ByteReader(buffer, 0, length);
    }
  }

  private int getCapacity() {
    return buffer.length - BufferPool.PADDING_BYTES;
  }

  @Override
  public void close() {
    codecBuffers.close();
    BufferPool.releaseBuffer(buffer);
    buffer = BufferPool.EMPTY_BUFFER;
  }
}
