package dev.keelson.columnar;

import static dev.keelson.columnar.ByteReader.createCorruptionError;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes blocks in the format of {@link BatchCodec} and merges them into batches. All blocks must
 * have the layouts of the first. Corrupt input throws {@code CORRUPT_DATA}, after which the decoder
 * must be discarded. Not thread-safe.
 */
public final class BatchDecoder {

  private final int expectedRowCount;
  private final ArrayArena arena;
  private final IntegerCodec integerCodec = new IntegerCodec();
  private final NullBitmap nulls = new NullBitmap();
  private final RunLengthCodec runLengthCodec = new RunLengthCodec();
  private @Nullable RowBatchBuilder builder;
  private long[] integers = {};
  private int[] offsets = {0};
  private final long[] range = new long[2];

  // The packed rows of the current block, at their indexes in the pending batch; their size in
  // bits;
  // and the offset of the next field.
  private RowWords packedRows = new RowWords(0);
  private int rowBitCount;
  private int bitOffset;

  /** The rows for which the pending batch is allocated. */
  private int capacityRowCount;

  /** Creates a decoder whose batches are allocated for {@code expectedRowCount} rows. */
  public BatchDecoder(int expectedRowCount) {
    this(expectedRowCount, ArrayArena.NO_REUSE);
  }

  /** Creates a decoder that releases {@code arena} after it has passed a batch to a consumer. */
  public BatchDecoder(int expectedRowCount, ArrayArena arena) {
    this.expectedRowCount = expectedRowCount;
    this.arena = arena;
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
   * next block would exceed about the target row count, and keeps the rest for the next call or
   * {@link #flush}.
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
    if (getRowCount() + rowCount > capacityRowCount
        || computePendingStringBytes() > RowBatch.TARGET_BYTE_COUNT) {
      flush(consumer);
    }
    readColumns(payload, rowCount);
    return rowCount;
  }

  private long computePendingStringBytes() {
    long byteCount = 0;
    for (int index = 0; builder != null && index < builder.getColumnCount(); index++) {
      byteCount +=
          builder.getColumnBuilder(index) instanceof BytesColumnBuilder strings
              ? strings.getValueByteCount()
              : 0;
    }
    return byteCount;
  }

  /** Passes the pending rows, if there are any, to {@code consumer}. */
  public void flush(BatchConsumer consumer) {
    if (getRowCount() > 0) {
      packedRows.releaseArrays();
      consumer.addBatch(buildBatch());
      arena.releaseArrays();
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
    int headerCount = input.readCount(input.getRemainingBytes());
    int headersStart = input.skipBytes(headerCount);
    byte[] bytes = input.getArray();
    int columnCount = headerCount;
    while (columnCount > 0
        && (bytes[headersStart + columnCount - 1] & BatchCodec.IS_PREDICTION) != 0) {
      columnCount--;
    }
    if (builder == null) {
      List<ColumnLayout> layouts = new ArrayList<>();
      for (int index = 0; index < columnCount; index++) {
        layouts.add(getLayout(bytes[headersStart + index] & 0xFF));
      }
      builder = new RowBatchBuilder(layouts, 0);
    }
    if (columnCount != builder.getColumnCount()) {
      throw createCorruptionError(
          "a block has %d columns; expected %d".formatted(columnCount, builder.getColumnCount()));
    }
    capacityRowCount =
        builder.isEmpty()
            ? computeCapacity(rowCount)
            : Math.max(capacityRowCount, builder.getRowCount() + rowCount);
    int flags = 0;
    for (int index = 0; index < columnCount; index++) {
      flags |= bytes[headersStart + index];
    }
    if ((flags & BatchCodec.IS_INLINE) != 0) {
      readPackedRows(input, builder.getRowCount(), rowCount);
    }
    for (int index = 0; index < columnCount; index++) {
      readColumn(
          input, bytes[headersStart + index] & 0xFF, rowCount, builder.getColumnBuilder(index));
    }
    for (int index = columnCount; index < headerCount; index++) {
      restorePredictedColumn(
          input, bytes[headersStart + index] & 0xFF, headersStart, rowCount, builder);
    }
    builder.finishRows(rowCount);
  }

  /** Reads a prediction, and applies it to the last {@code count} rows of its column. */
  private void restorePredictedColumn(
      ByteReader input, int header, int headersStart, int count, RowBatchBuilder rows) {
    ColumnPrediction prediction = ColumnPrediction.readHeader(input, rows.getColumnCount());
    if (getLayout(header) != ColumnLayout.LONG
        || !(rows.getColumnBuilder(prediction.columnIndex()) instanceof LongColumnBuilder column)
        || !(rows.getColumnBuilder(prediction.referenceIndex())
            instanceof LongColumnBuilder reference)) {
      throw createCorruptionError(prediction + " needs columns of 64-bit values");
    }
    int start = column.rowCount - count;
    int nullFlags = BatchCodec.HAS_NULLS | BatchCodec.IS_SPARSE;
    boolean hasNulls = (input.getArray()[headersStart + prediction.columnIndex()] & nullFlags) != 0;
    prediction.restoreValues(
        column.values,
        hasNulls ? column.getWritableNulls() : null,
        reference.values,
        start,
        start + count);
    PackedColumn.Sparse outliers = readSparseValues(input, header, count);
    for (int index = 0; outliers != null && index < outliers.rowIndexes().length; index++) {
      column.values[start + outliers.rowIndexes()[index]] +=
          ((LongColumn) outliers.values()).getLong(index);
    }
  }

  private void readPackedRows(ByteReader input, int offset, int count) {
    // The header of a field has at least two bytes.
    rowBitCount =
        input.readCount(Math.clamp(Long.SIZE / 2L * input.getRemainingBytes(), 0, 1 << 30));
    if (packedRows.getRowCapacity() < capacityRowCount) {
      packedRows = new RowWords(capacityRowCount);
    }
    packedRows.readRows(input, offset, count, rowBitCount);
    bitOffset = 0;
  }

  /** Returns room for a whole number of blocks like the first, since allocation is a large cost. */
  private int computeCapacity(int blockRowCount) {
    int blockCount =
        Math.min(expectedRowCount, RowBatch.TARGET_ROW_COUNT) / Math.max(1, blockRowCount);
    return blockCount <= 1
        ? blockRowCount
        : Math.min(RowBatch.TARGET_ROW_COUNT, blockCount * blockRowCount * 17 / 16);
  }

  private static ColumnLayout getLayout(int header) {
    return switch (header & BatchCodec.ENCODING_MASK) {
      case BatchCodec.LONG_ENCODING, BatchCodec.RUN_LENGTH_ENCODING -> ColumnLayout.LONG;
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
    target.reserveCapacity(capacityRowCount, arena);
    if ((header & BatchCodec.IS_INLINE) != 0) {
      readInlineColumn(input, (header & BatchCodec.HAS_NULLS) != 0, count, target);
    } else if ((header & BatchCodec.IS_SPARSE) != 0) {
      readSparseColumn(input, header, count, target);
    } else {
      readValues(input, header, count, target);
    }
  }

  private void readInlineColumn(
      ByteReader input, boolean hasNulls, int count, ColumnBuilder target) {
    int start = target.rowCount;
    int end = start + count;
    boolean[] flags = hasNulls ? target.getWritableNulls() : null;
    switch (target) {
      case LongColumnBuilder longs -> readField(input, start, end, longs.values, flags);
      case Int128ColumnBuilder decimals -> {
        readField(input, start, end, decimals.highWords, flags);
        readField(input, start, end, decimals.lowWords, flags);
      }
      case BytesColumnBuilder strings -> {
        int entryCount = input.readCount(BytesDictionary.MAX_ENTRY_COUNT);
        readOffsets(input, false, entryCount);
        if (integers.length < end) {
          integers = new long[capacityRowCount];
        }
        readField(input, start, end, integers, flags);
        appendEntries(input, entryCount, start, count, strings);
      }
    }
    target.rowCount = end;
  }

  private void readField(
      ByteReader input, int start, int end, long[] values, boolean @Nullable [] flags) {
    PackedField field = PackedField.readHeader(input, flags != null);
    if (field.width() > rowBitCount - bitOffset) {
      throw createCorruptionError(
          "a field ends at bit %d of a row of %d bits"
              .formatted(bitOffset + field.width(), rowBitCount));
    }
    field.unpackValues(packedRows, bitOffset, start, end, values, flags);
    bitOffset += field.width();
  }

  private void readSparseColumn(ByteReader input, int header, int count, ColumnBuilder target) {
    PackedColumn.Sparse sparse = readSparseValues(input, header, count);
    if (sparse == null) {
      target.appendNulls(count);
    } else {
      sparse.appendTo(target, count);
    }
  }

  /** Returns null if all {@code count} rows are NULL. */
  private PackedColumn.@Nullable Sparse readSparseValues(ByteReader input, int header, int count) {
    int valueCount = input.readCount(count);
    if (valueCount == 0) {
      return null;
    }
    readIntegers(input, false, valueCount);
    int[] rowIndexes = new int[valueCount];
    for (int index = 0; index < valueCount; index++) {
      if (integers[index] >= count || integers[index] <= (index == 0 ? -1 : integers[index - 1])) {
        throw createCorruptionError(
            "the row indexes of a sparse column do not ascend from 0 to " + count);
      }
      rowIndexes[index] = (int) integers[index];
    }
    ColumnBuilder values = ColumnBuilder.create(getLayout(header), 0);
    values.reserveCapacity(valueCount);
    readValues(input, header, valueCount, values);
    return new PackedColumn.Sparse(values.build(), rowIndexes);
  }

  private void readValues(ByteReader input, int header, int count, ColumnBuilder target) {
    int offset = target.rowCount;
    boolean hasNulls = (header & BatchCodec.HAS_NULLS) != 0;
    if (hasNulls) {
      nulls.readBits(input, count);
      nulls.storeFlags(target.getWritableNulls(), offset);
    }
    if (target instanceof LongColumnBuilder longs) {
      if (header == BatchCodec.RUN_LENGTH_ENCODING) {
        runLengthCodec.readRuns(input, longs.values, offset, count);
      } else {
        readWords(input, hasNulls, longs.values, offset, count);
      }
      target.rowCount += count;
    } else if (target instanceof Int128ColumnBuilder decimals) {
      readWords(input, hasNulls, decimals.highWords, offset, count);
      readWords(input, hasNulls, decimals.lowWords, offset, count);
      target.rowCount += count;
    } else if ((header & BatchCodec.ENCODING_MASK) == BatchCodec.DICTIONARY_ENCODING) {
      readDictionaryColumn(input, count, (BytesColumnBuilder) target);
    } else {
      readOffsets(input, hasNulls, count);
      ((BytesColumnBuilder) target).appendConsecutiveEntries(input.getArray(), offsets, 0, count);
    }
  }

  private void readWords(ByteReader input, boolean hasNulls, long[] words, int offset, int count) {
    if (hasNulls) {
      Arrays.fill(words, offset, offset + count, 0);
      integerCodec.readNullable(input, nulls, words, offset);
    } else {
      IntegerCodec.readLongs(input, words, offset, count);
    }
  }

  private void readDictionaryColumn(ByteReader input, int count, BytesColumnBuilder target) {
    int entryCount = input.readCount(count);
    readOffsets(input, false, entryCount);
    readIntegers(input, false, count);
    appendEntries(input, entryCount, 0, count, target);
  }

  /** Appends the entries {@code integers[start..start + count)} of the strings read last. */
  private void appendEntries(
      ByteReader input, int entryCount, int start, int count, BytesColumnBuilder target) {
    BitPacking.findRange(integers, start, count, range);
    if (range[0] < 0 || range[1] >= entryCount) {
      throw createCorruptionError(
          "dictionary indexes are %d to %d; expected less than %d"
              .formatted(range[0], range[1], entryCount));
    }
    target.appendDecodedEntries(input.getArray(), offsets, entryCount, integers, start, count);
  }

  /** Skips {@code count} strings and stores their positions in the input in {@code offsets}. */
  private void readOffsets(ByteReader input, boolean hasNulls, int count) {
    readIntegers(input, hasNulls, count);
    if (offsets.length <= count) {
      offsets = new int[integers.length + 1];
    }
    int start = input.getPosition();
    long byteCount = 0;
    long lengthBits = 0;
    for (int index = 0; index < count; index++) {
      offsets[index] = start + (int) byteCount;
      byteCount += integers[index];
      lengthBits |= integers[index];
    }
    if (lengthBits < 0 || lengthBits > Integer.MAX_VALUE) {
      throw createCorruptionError("a string length is out of range");
    }
    input.skipBytes(byteCount);
    offsets[count] = input.getPosition();
  }

  private void readIntegers(ByteReader input, boolean hasNulls, int count) {
    if (integers.length < count) {
      integers = new long[count + count / 4];
    }
    readWords(input, hasNulls, integers, 0, count);
  }
}
