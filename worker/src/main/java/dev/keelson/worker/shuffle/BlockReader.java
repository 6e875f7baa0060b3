package dev.keelson.worker.shuffle;

import dev.keelson.columnar.ArrayPool;
import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BatchDecoder;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.RowBatch;
import java.io.IOException;

/** Finds the blocks in a sequence of chunks. It copies only a block that spans two pieces. */
public final class BlockReader implements Chunk.PieceConsumer {
  private static final int FILE_BUFFER_BYTES = 256 << 10;

  /** Consumes one block and returns its row count. */
  @FunctionalInterface
  public interface BlockConsumer {
    int readBlock(ByteReader block);
  }

  private final BlockConsumer consumer;
  private final ByteWriter partialBlock = new ByteWriter(0);
  private long remainingBytes;
  private long rowCount;

  private BlockReader(BlockConsumer consumer) {
    this.consumer = consumer;
  }

  /**
   * Decodes {@code data} into batches of about the target row count.
   *
   * @throws InvalidInputException if a file is unreadable, or a checksum or the row count is wrong
   */
  public static void decodeRows(SliceData data, BatchConsumer output) {
    BatchDecoder decoder =
        BatchDecoder.forConsumer(
            (int) Math.min(data.getRowCount(), RowBatch.TARGET_ROW_COUNT), output);
    readBlocks(data, block -> decoder.readBlock(block, output));
    decoder.flush(output);
  }

  /** Checks {@code data} like {@link #decodeRows}, without decoding it. */
  static void verifyRows(SliceData data) {
    readBlocks(data, BatchDecoder::verifyBlock);
  }

  /** Passes each block of {@code data} to {@code consumer}, and checks their row count. */
  public static void readBlocks(SliceData data, BlockConsumer consumer) {
    new BlockReader(consumer).readData(data);
  }

  private void readData(SliceData data) {
    Chunk.prefetchChunks(data.getChunks());
    remainingBytes = data.getByteCount();
    long maxFileChunkBytes = 0;
    for (Chunk chunk : data.getChunks()) {
      if (!(chunk instanceof Chunk.InMemory)) {
        maxFileChunkBytes = Math.max(maxFileChunkBytes, chunk.length());
      }
    }
    byte[] buffer =
        ArrayPool.BYTES.acquireArray(
            (int) Math.min(maxFileChunkBytes + Long.BYTES, FILE_BUFFER_BYTES));
    try {
      for (Chunk chunk : data.getChunks()) {
        chunk.readBytes(buffer, this);
      }
    } catch (IOException e) {
      throw new InvalidInputException(e.toString(), e);
    }
    ArrayPool.BYTES.releaseArray(buffer);
    if (remainingBytes != 0 || rowCount != data.getRowCount()) {
      throw new InvalidInputException(
          "it has %d rows and %d further bytes; expected %d rows"
              .formatted(rowCount, remainingBytes, data.getRowCount()),
          null);
    }
  }

  @Override
  public void addPiece(byte[] bytes, int start, int end) {
    int position = start;
    while (position < end) {
      int blockBytes = partialBlock.getSize() == 0 ? getBlockBytes(bytes, position, end) : -1;
      if (blockBytes > 0 && blockBytes <= end - position) {
        consumeBlock(bytes, position, blockBytes);
        position += blockBytes;
      } else {
        position += extendPartialBlock(bytes, position, end);
      }
    }
  }

  /** Copies bytes up to the end of the block's length or of the block, and returns their count. */
  private int extendPartialBlock(byte[] bytes, int start, int end) {
    int blockBytes = getBlockBytes(partialBlock.getArray(), 0, partialBlock.getSize());
    int missingBytes = (blockBytes > 0 ? blockBytes : Integer.BYTES) - partialBlock.getSize();
    int count = Math.min(missingBytes, end - start);
    partialBlock.writeBytes(bytes, start, count);
    if (partialBlock.getSize() == blockBytes) {
      partialBlock.setSize(0);
      consumeBlock(partialBlock.getArray(), 0, blockBytes);
    }
    return count;
  }

  /** Returns the size of the block at {@code start}, or -1 if its length is incomplete. */
  private int getBlockBytes(byte[] bytes, int start, int end) {
    if (end - start < Integer.BYTES) {
      return -1;
    }
    long blockBytes =
        Integer.toUnsignedLong(LittleEndian.getInt(bytes, start)) + BatchCodec.FRAMING_BYTES;
    if (blockBytes > Math.min(remainingBytes, Integer.MAX_VALUE)) {
      throw new InvalidInputException(
          "a block has %d bytes, but %d remain".formatted(blockBytes, remainingBytes), null);
    }
    return (int) blockBytes;
  }

  private void consumeBlock(byte[] bytes, int start, int blockBytes) {
    remainingBytes -= blockBytes;
    try {
      rowCount += consumer.readBlock(new ByteReader(bytes, start, start + blockBytes));
    } catch (KeelsonException e) {
      // This includes a corrupt spill file of a consuming operator, which a rerun also repairs.
      throw e.getErrorCode() == ErrorCode.CORRUPT_DATA
          ? new InvalidInputException(e.getMessage(), e)
          : e;
    }
  }
}
