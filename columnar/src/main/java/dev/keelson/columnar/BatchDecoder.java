package dev.keelson.columnar;

import static dev.keelson.columnar.ByteReader.createCorruptionError;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes blocks in the format of {@link BatchCodec} and merges them into batches. All blocks must
 * have the column types of the first. Corrupt input throws {@code CORRUPT_DATA}, after which the
 * decoder must be discarded. Not thread-safe.
 */
public final class BatchDecoder {
  /** Rows stay packed while layouts without a union end at most one batch per this many rows. */
  private static final int MIN_ROWS_PER_CONFLICT = RowBatch.TARGET_ROW_COUNT;

  private static final int IGNORED_CONFLICT_COUNT = 4;

  private final int expectedRowCount;
  private final ArrayArena arena;
  private final ColumnDecoder columnDecoder = new ColumnDecoder();
  private boolean keepsRowsPacked;
  private long totalRowCount;
  private long conflictCount;

  /** That of the current block. */
  private @Nullable RowLayout layout;

  // The pending rows are in the second of these if it exists.
  private @Nullable RowBatchBuilder builder;
  private @Nullable PackedBatchBuilder packedBuilder;

  /** The packed rows of the current block, at their indexes in {@link #builder}. */
  private RowWords packedRows = new RowWords(0);

  private long[] entries = {};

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

  /**
   * Creates a decoder for {@link #readBlock(ByteReader, BatchConsumer)} with {@code consumer}. It
   * reuses arrays and keeps rows packed as far as that consumer permits.
   */
  public static BatchDecoder forConsumer(int expectedRowCount, BatchConsumer consumer) {
    BatchDecoder decoder = new BatchDecoder(expectedRowCount, ArrayArena.forConsumer(consumer));
    decoder.keepsRowsPacked = consumer.prefersPackedRows() && !consumer.retainsBatches();
    return decoder;
  }

  /** Returns the number of rows read since the last {@link #buildBatch}. */
  public int getRowCount() {
    if (packedBuilder != null) {
      return packedBuilder.getRowCount();
    }
    return builder == null ? 0 : builder.getRowCount();
  }

  /** Returns the rows read since the last call. At least one block must have been read before. */
  public RowBatch buildBatch() {
    if (builder == null) {
      throw new IllegalStateException("No block has been read");
    }
    return packedBuilder == null ? builder.build() : packedBuilder.buildBatch();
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
    int headersStart = readLayout(payload, rowCount);
    if (keepsRowsPacked) {
      selectBuilder(requireNonNull(layout), consumer);
    }
    readRows(payload, headersStart, rowCount);
    return rowCount;
  }

  private long computePendingStringBytes() {
    if (packedBuilder != null) {
      return packedBuilder.computeStringBytes();
    }
    long byteCount = 0;
    for (int index = 0; builder != null && index < builder.getColumnCount(); index++) {
      byteCount +=
          builder.getColumnBuilder(index) instanceof BytesColumnBuilder strings
              ? strings.getValueByteCount()
              : 0;
    }
    return byteCount;
  }

  /** Ends the pending batch unless a block of {@code blockLayout} can be added to it. */
  private void selectBuilder(RowLayout blockLayout, BatchConsumer consumer) {
    if (packedBuilder == null ? getRowCount() > 0 : packedBuilder.trySelectLayout(blockLayout)) {
      return;
    }
    conflictCount += getRowCount() > 0 ? 1 : 0;
    flush(consumer);
    keepsRowsPacked =
        conflictCount <= IGNORED_CONFLICT_COUNT + totalRowCount / MIN_ROWS_PER_CONFLICT;
    packedBuilder = null;
    if (keepsRowsPacked && blockLayout.isRecodable()) {
      packedBuilder = new PackedBatchBuilder(blockLayout, columnDecoder, arena);
      packedBuilder.trySelectLayout(blockLayout);
    }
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
    int rowCount = payload.readCount(BatchCodec.MAX_BLOCK_ROW_COUNT);
    readRows(payload, readLayout(payload, rowCount), rowCount);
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

  /** Sets {@link #layout}, and returns the position of the block's column headers. */
  private int readLayout(ByteReader input, int rowCount) {
    totalRowCount += rowCount;
    int headerCount = input.readCount(input.getRemainingBytes());
    int headersStart = input.skipBytes(headerCount);
    if (layout == null || !layout.trySkipLayout(input, headersStart, headerCount)) {
      layout = RowLayout.readLayout(input, headersStart, headerCount, columnDecoder);
      checkColumnTypes(layout);
    }
    return headersStart;
  }

  private void checkColumnTypes(RowLayout blockLayout) {
    int columnCount = blockLayout.getColumnCount();
    if (builder == null) {
      List<ColumnLayout> layouts = new ArrayList<>();
      for (int index = 0; index < columnCount; index++) {
        layouts.add(blockLayout.getColumnLayout(index));
      }
      builder = new RowBatchBuilder(layouts, 0);
    }
    if (columnCount != builder.getColumnCount()) {
      throw createCorruptionError(
          "a block has %d columns; expected %d".formatted(columnCount, builder.getColumnCount()));
    }
    for (int index = 0; index < columnCount; index++) {
      ColumnLayout expectedLayout = builder.getColumnBuilder(index).getLayout();
      if (blockLayout.getColumnLayout(index) != expectedLayout) {
        throw createCorruptionError(
            "a column is %s; expected %s"
                .formatted(blockLayout.getColumnLayout(index), expectedLayout));
      }
    }
  }

  private void readRows(ByteReader input, int headersStart, int rowCount) {
    capacityRowCount =
        getRowCount() == 0
            ? computeCapacity(rowCount)
            : Math.max(capacityRowCount, getRowCount() + rowCount);
    RowLayout blockLayout = requireNonNull(layout);
    if (packedBuilder != null) {
      packedBuilder.readBlock(input, blockLayout, headersStart, rowCount, capacityRowCount);
    } else {
      unpackColumns(input, blockLayout, headersStart, rowCount, requireNonNull(builder));
    }
  }

  /** Returns room for a whole number of blocks like the first, since allocation is a large cost. */
  private int computeCapacity(int blockRowCount) {
    int blockCount =
        Math.min(expectedRowCount, RowBatch.TARGET_ROW_COUNT) / Math.max(1, blockRowCount);
    return blockCount <= 1
        ? blockRowCount
        : Math.min(RowBatch.TARGET_ROW_COUNT, blockCount * blockRowCount * 17 / 16);
  }

  private void unpackColumns(
      ByteReader input, RowLayout blockLayout, int headersStart, int count, RowBatchBuilder rows) {
    if (packedRows.getRowCapacity() < capacityRowCount) {
      packedRows = new RowWords(capacityRowCount);
    }
    packedRows.readRows(input, rows.getRowCount(), count, blockLayout.getBitCount());
    byte[] bytes = input.getArray();
    int bitOffset = 0;
    for (int index = 0; index < rows.getColumnCount(); index++) {
      ColumnBuilder target = rows.getColumnBuilder(index);
      target.reserveCapacity(capacityRowCount, arena);
      int header = bytes[headersStart + index] & 0xFF;
      PackedColumn.Inline inline = blockLayout.findInlineColumn(index);
      if (inline != null) {
        unpackInlineColumn(inline, bitOffset, count, target);
        bitOffset += inline.getBitCount();
      } else if (blockLayout.isSparse(index)) {
        readSparseColumn(input, header, count, target.getLayout()).appendTo(target, count);
      } else {
        columnDecoder.readValues(input, header, count, target);
      }
    }
    int headerPosition = headersStart + rows.getColumnCount();
    for (ColumnPrediction prediction : blockLayout.getPredictions()) {
      LongColumnBuilder column =
          (LongColumnBuilder) rows.getColumnBuilder(prediction.columnIndex());
      LongColumnBuilder reference =
          (LongColumnBuilder) rows.getColumnBuilder(prediction.referenceIndex());
      int nullFlags = BatchCodec.HAS_NULLS | BatchCodec.IS_SPARSE;
      boolean hasNulls = (bytes[headersStart + prediction.columnIndex()] & nullFlags) != 0;
      int start = rows.getRowCount();
      prediction.restoreValues(
          column.values,
          hasNulls ? column.getWritableNulls() : null,
          reference.values,
          start,
          start + count);
      readSparseColumn(input, bytes[headerPosition++] & 0xFF, count, ColumnLayout.LONG)
          .addValuesTo(column.values, start);
    }
    rows.finishRows(count);
  }

  private PackedColumn.Sparse readSparseColumn(
      ByteReader input, int header, int count, ColumnLayout columnLayout) {
    ColumnBuilder values = ColumnBuilder.create(columnLayout, 0);
    int[] rowIndexes = columnDecoder.readSparseValues(input, header, count, values);
    return new PackedColumn.Sparse(values.build(), rowIndexes);
  }

  private void unpackInlineColumn(
      PackedColumn.Inline column, int bitOffset, int count, ColumnBuilder target) {
    int start = target.rowCount;
    int end = start + count;
    boolean[] flags = column.isNullable() ? target.getWritableNulls() : null;
    PackedField field = column.fields().getFirst();
    switch (target) {
      case LongColumnBuilder longs ->
          field.unpackValues(packedRows, bitOffset, start, end, longs.values, flags);
      case Int128ColumnBuilder decimals -> {
        field.unpackValues(packedRows, bitOffset, start, end, decimals.highWords, flags);
        PackedField lowField = column.fields().getLast();
        lowField.unpackValues(
            packedRows, bitOffset + field.width(), start, end, decimals.lowWords, flags);
      }
      case BytesColumnBuilder strings -> {
        BytesColumn dictionary = requireNonNull(column.dictionary());
        if (entries.length < end) {
          entries = new long[capacityRowCount];
        }
        field.unpackValues(packedRows, bitOffset, start, end, entries, flags);
        int entryCount = dictionary.getRowCount();
        columnDecoder.checkEntries(entries, start, count, entryCount);
        strings.appendDecodedEntries(
            dictionary.getData(), dictionary.getOffsets(), entryCount, entries, start, count);
      }
    }
    target.rowCount = end;
  }
}
