package dev.keelson.connectors.kafka.read;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryBudget;
import dev.keelson.formats.io.BufferPool;
import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses the records of a batch into one reused array, a block at a time, so that they are
 * decoded while they are in the processor's cache. Not thread-safe.
 */
final class BatchDecompressor implements AutoCloseable {
  private static final long MAX_RECORD_BYTES =
      Math.min(1 << 30, MemoryBudget.getProcessBudget().getMaxUnreservedAllocationBytes());

  private final BufferSupplier codecBuffers = BufferSupplier.create();
  private @Nullable Lz4Decompressor lz4;
  private byte[] buffer = BufferPool.EMPTY_BUFFER;
  private int length;

  // The unread part of the current batch is in codecStream if that is present, and else in input.
  private @Nullable InputStream codecStream;
  private ByteBuffer input = ByteBuffer.allocate(0);
  private boolean isLz4Frame;
  private long baseOffset;

  /** Starts to read {@code batch}, whose bytes after the header are {@code records}. */
  void openBatch(DefaultRecordBatch batch, ByteBuffer records) {
    closeCodecStream();
    baseOffset = batch.baseOffset();
    length = 0;
    input = records.order(ByteOrder.LITTLE_ENDIAN);
    isLz4Frame = batch.compressionType() == CompressionType.LZ4 && Lz4Frame.trySkipHeader(input);
    if (batch.isCompressed() && !isLz4Frame) {
      try {
        codecStream = batch.recordInputStream(codecBuffers);
      } catch (KafkaException e) {
        throw createCodecError(e);
      }
    }
  }

  /** Returns an array with the padding of {@link BufferPool}. */
  byte[] getArray() {
    return buffer;
  }

  int getLength() {
    return length;
  }

  /**
   * Moves the bytes from {@code keptStart} on to the start of the array, and appends blocks until
   * it has {@code minLength} bytes. Returns false if the batch ends before that.
   */
  boolean readBlocks(int keptStart, long minLength) {
    if (minLength > MAX_RECORD_BYTES) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "The Kafka record batch at offset %d has a record of %d bytes; give the workers more --memory"
              .formatted(baseOffset, minLength));
    }
    length -= keptStart;
    int capacity = (int) Math.max(minLength, Lz4Frame.BLOCK_BYTES / 8) + Lz4Frame.BLOCK_BYTES;
    buffer = BufferPool.compactBuffer(buffer, keptStart, length, capacity);
    while (length < minLength) {
      int addedBytes = readBlock();
      if (addedBytes < 0) {
        return false;
      }
      length += addedBytes;
    }
    return true;
  }

  /** Returns the size of the block, or -1 at the end of the batch. */
  private int readBlock() {
    try {
      if (isLz4Frame) {
        return readLz4Block();
      }
      int byteCount;
      if (codecStream != null) {
        byteCount = codecStream.readNBytes(buffer, length, Lz4Frame.BLOCK_BYTES);
      } else {
        byteCount = Math.min(input.remaining(), Lz4Frame.BLOCK_BYTES);
        input.get(buffer, length, byteCount);
      }
      return byteCount == 0 ? -1 : byteCount;
    } catch (IOException | MalformedInputException | IllegalArgumentException e) {
      throw createCodecError(e);
    }
  }

  private static InvalidRecordException createCodecError(Exception cause) {
    return new InvalidRecordException("its decompression has failed: " + cause, cause);
  }

  /** Unlike Kafka's stream, it decompresses without an intermediate buffer. */
  private int readLz4Block() throws IOException {
    int header = input.remaining() < Integer.BYTES ? 0 : input.getInt();
    int size = header & ~Lz4Frame.UNCOMPRESSED_FLAG;
    if (size == 0) {
      input.position(input.limit());
      return -1;
    }
    if (size > Math.min(input.remaining(), Lz4Frame.BLOCK_BYTES)) {
      throw new IOException("an LZ4 block has %d of %d bytes".formatted(size, input.remaining()));
    }
    if (size != header) {
      input.get(buffer, length, size);
      return size;
    }
    if (lz4 == null) {
      lz4 = Lz4Decompressor.create();
    }
    MemorySegment block = MemorySegment.ofBuffer(input.slice(input.position(), size));
    input.position(input.position() + size);
    return lz4.decompress(
        block, MemorySegment.ofArray(buffer).asSlice(length, Lz4Frame.BLOCK_BYTES));
  }

  private void closeCodecStream() {
    Utils.closeQuietly(codecStream, "the decompression stream");
    codecStream = null;
  }

  @Override
  public void close() {
    closeCodecStream();
    codecBuffers.close();
    BufferPool.releaseBuffer(buffer);
    buffer = BufferPool.EMPTY_BUFFER;
  }
}
