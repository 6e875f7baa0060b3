package dev.keelson.columnar;

import static dev.keelson.columnar.ByteReader.createCorruptionError;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes blocks in the format of {@link BatchCodec} and merges them into batches. All blocks must
 * have the layouts of the first. Corrupt input throws {@code CORRUPT_DATA}, after which the decoder
 * must be discarded. Not thread-safe.
 */
public final class BatchDecoder {
  private final int expectedRowCount;
  private @Nullable RowBatchBuilder builder;
  private long[] integers = {};
  private int[] offsets = {0};
  private int[] entryIndexes = {};

  /** Creates a decoder whose batches are allocated for {@code expectedRowCount} rows. */
  public BatchDecoder(int expectedRowCount) {
    this.expectedRowCount = expectedRowCount;
  }

  /** Returns the number of rows read since the last {@link #buildBatch}. */
  public int getRowCount() {
    return builder == null ? 0 : builder.getRowCount();
  }

  /** Returns the rows read since the last call. At least one block must have been read before. */
  public RowBatch buildBatch() {
    if (builder == null) {
      throw new IllegalStateException("No block has been read");
    }
    return builder.build();
  }

  /**
   * Reads all blocks of {@code input}. Passes the pending rows to {@code consumer} whenever the
   * next block would exceed the target row count, and keeps the rest for the next call or {@link
   * #flush}.
   */
  public void readBlocks(ByteReader input, BatchConsumer consumer) {
    while (input.hasRemaining()) {
      readBlock(input, consumer);
    }
  }

  /** Like {@link #readBlocks}, but reads one block, and returns its row count. */
  public int readBlock(ByteReader input, BatchConsumer consumer) {
    ByteReader payload = readPayload(input);
    int rowCount = payload.readCount(BatchCodec.MAX_BLOCK_ROW_COUNT);
    if (getRowCount() + rowCount > RowBatch.TARGET_ROW_COUNT) {
      flush(consumer);
    }
    readColumns(payload, rowCount);
    return rowCount;
  }

  /** Passes the pending rows, if there are any, to {@code consumer}. */
  public void flush(BatchConsumer consumer) {
    if (getRowCount() > 0) {
      consumer.addBatch(buildBatch());
    }
  }

  /** Reads one block and adds its rows to the pending rows. */
  public void readBlock(ByteReader input) {
    ByteReader payload = readPayload(input);
    readColumns(payload, payload.readCount(BatchCodec.MAX_BLOCK_ROW_COUNT));
  }

  /** Skips one block after verifying its checksum, and returns its row count. */
  public static int verifyBlock(ByteReader input) {
    return readPayload(input).readCount(BatchCodec.MAX_BLOCK_ROW_COUNT);
  }

  private static ByteReader readPayload(ByteReader input) {
    int length = input.readInt();
    int start = input.skipBytes(length);
    if (input.readInt() != BatchCodec.computeChecksum(input.getArray(), start, length)) {
      throw createCorruptionError("the CRC32C of a block of %d bytes is wrong".formatted(length));
    }
    return new ByteReader(input.getArray(), start, start + length);
  }

  private void readColumns(ByteReader input, int rowCount) {
    int columnCount = input.readCount(input.getRemainingBytes());
    int headersStart = input.skipBytes(columnCount);
    byte[] bytes = input.getArray();
    if (builder == null) {
      List<ColumnLayout> layouts = new ArrayList<>();
      for (int index = 0; index < columnCount; index++) {
        layouts.add(getLayout(bytes[headersStart + index] & 0xFF));
      }
      builder = new RowBatchBuilder(layouts, expectedRowCount);
    }
    if (columnCount != builder.getColumnCount()) {
      throw createCorruptionError(
          "a block has %d columns; expected %d".formatted(columnCount, builder.getColumnCount()));
    }
    for (int index = 0; index < columnCount; index++) {
      readColumn(
          input, bytes[headersStart + index] & 0xFF, rowCount, builder.getColumnBuilder(index));
    }
    builder.finishRows(rowCount);
  }

  private static ColumnLayout getLayout(int header) {
    return switch (header & ~BatchCodec.HAS_NULLS) {
      case BatchCodec.LONG_ENCODING -> ColumnLayout.LONG;
      case BatchCodec.INT128_ENCODING -> ColumnLayout.INT128;
      case BatchCodec.PLAIN_BYTES_ENCODING, BatchCodec.DICTIONARY_ENCODING -> ColumnLayout.BYTES;
      default -> throw createCorruptionError("the column header is " + header);
    };
  }

  private void readColumn(ByteReader input, int header, int count, ColumnBuilder target) {
    if (getLayout(header) != target.getLayout()) {
      throw createCorruptionError(
          "a column is %s; expected %s".formatted(getLayout(header), target.getLayout()));
    }
    target.reserveRows(count);
    int offset = target.rowCount;
    boolean[] nulls = null;
    if ((header & BatchCodec.HAS_NULLS) != 0) {
      nulls = target.getWritableNulls();
      BitPacking.readFlags(input, nulls, offset, count);
    }
    if (target instanceof LongColumnBuilder longs) {
      readWords(input, longs.values, nulls, offset, count);
      target.rowCount += count;
    } else if (target instanceof Int128ColumnBuilder decimals) {
      readWords(input, decimals.highWords, nulls, offset, count);
      readWords(input, decimals.lowWords, nulls, offset, count);
      target.rowCount += count;
    } else if ((header & ~BatchCodec.HAS_NULLS) == BatchCodec.DICTIONARY_ENCODING) {
      readDictionaryColumn(input, count, (BytesColumnBuilder) target);
    } else {
      readOffsets(input, count);
      ((BytesColumnBuilder) target).appendConsecutiveEntries(input.getArray(), offsets, 0, count);
    }
  }

  private static void readWords(
      ByteReader input, long[] words, boolean @Nullable [] nulls, int offset, int count) {
    BitPacking.readLongs(input, words, offset, count);
    if (nulls != null) {
      for (int index = offset; index < offset + count; index++) {
        words[index] &= (nulls[index] ? 1L : 0L) - 1;
      }
    }
  }

  private void readDictionaryColumn(ByteReader input, int count, BytesColumnBuilder target) {
    int entryCount = input.readCount(count);
    readOffsets(input, entryCount);
    readIntegers(input, count);
    if (entryIndexes.length < count) {
      entryIndexes = new int[count];
    }
    for (int index = 0; index < count; index++) {
      if (Long.compareUnsigned(integers[index], entryCount) >= 0) {
        throw createCorruptionError(
            "a dictionary index is %d; expected less than %d"
                .formatted(integers[index], entryCount));
      }
      entryIndexes[index] = (int) integers[index];
    }
    target.discardEntryMapping();
    BytesColumn entries = new BytesColumn(entryCount, input.getArray(), offsets, null);
    target.appendEntries(entries, entryIndexes, 0, count);
  }

  /** Skips {@code count} strings and stores their positions in the input in {@code offsets}. */
  private void readOffsets(ByteReader input, int count) {
    readIntegers(input, count);
    if (offsets.length <= count) {
      offsets = new int[count + 1];
    }
    for (int index = 0; index < count; index++) {
      offsets[index] = input.skipBytes(integers[index]);
    }
    offsets[count] = input.getPosition();
  }

  private void readIntegers(ByteReader input, int count) {
    if (integers.length < count) {
      integers = new long[count];
    }
    BitPacking.readLongs(input, integers, 0, count);
  }
}
