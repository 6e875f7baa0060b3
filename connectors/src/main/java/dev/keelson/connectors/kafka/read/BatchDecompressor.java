package dev.keelson.connectors.kafka.read;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryBudget;
import dev.keelson.formats.io.BufferPool;
import java.io.IOException;
import java.io.InputStream;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Decompresses record batches into one reused array. Not thread-safe. */
final class BatchDecompressor implements AutoCloseable {
  private static final int MIN_BUFFER_BYTES = 64 << 10;
  private static final long MAX_BUFFER_BYTES =
      Math.min(1 << 30, MemoryBudget.getProcessBudget().getMaxUnreservedAllocationBytes());

  private final BufferSupplier codecBuffers = BufferSupplier.create();
  private byte[] buffer = BufferPool.EMPTY_BUFFER;

  /** Returns the records of {@code batch}, which are valid until the next call. */
  ByteReader decompressRecords(DefaultRecordBatch batch) throws IOException {
    try (InputStream input = batch.recordInputStream(codecBuffers)) {
      int length = input.readNBytes(buffer, 0, getCapacity());
      while (length == getCapacity()) {
        if (2L * length > MAX_BUFFER_BYTES) {
          throw new KeelsonException(
              ErrorCode.LIMIT_EXCEEDED,
              "The Kafka record batch at offset %d has over %d bytes once it is decompressed; give the workers more --memory"
                  .formatted(batch.baseOffset(), length));
        }
        int capacity = Math.max(MIN_BUFFER_BYTES, 2 * length);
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
