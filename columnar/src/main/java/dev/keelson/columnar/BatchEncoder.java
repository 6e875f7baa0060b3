package dev.keelson.columnar;

/** Writes blocks in the format of {@link BatchCodec}. Not thread-safe. */
public final class BatchEncoder {
  /** A dictionary is used only if its entries are repeated this often on average. */
  private static final int MIN_REPETITION_COUNT = 2;

  /** The distinct count above which a column without a small dictionary is written plain. */
  private static final int MAX_DISCOVERED_ENTRY_COUNT = 64;

  /** A dictionary this small is used even without repetitions, so that the reader keeps it. */
  private static final int MAX_TINY_ENTRY_COUNT = 8;

  /** With this many rows per entry, writing unused entries costs less than finding them. */
  private static final int MIN_UNFILTERED_RATIO = 32;

  /** With this many rows per value that is not NULL, a column is written plain. */
  private static final int MIN_SPARSE_RATIO = 16;

  private final IntegerCodec integerCodec = new IntegerCodec();
  private final NullBitmap nulls = new NullBitmap();
  private final BytesDictionary discoveredEntries = new BytesDictionary();
  private long[] integers = {};
  private long[] lengths = {};
  private int[] usedEntries = {};
  // Invariant: all zero between columns. Maps a source entry to its index in the block, plus 1.
  private int[] entryMapping = {};

  public void writeBlock(RowBatch batch, ByteWriter output) {
    writeBlock(batch, 0, batch.getRowCount(), output);
  }

  /** Appends a range of rows as blocks of at most the target size, or none if it is empty. */
  public void writeBlocks(RowBatch batch, int offset, int count, ByteWriter output) {
    for (int row = offset, end = offset + count; row < end; ) {
      int blockRowCount =
          RowBatches.countRowsWithinTargetBytes(
              batch, row, (end - row) / Math.ceilDiv(end - row, RowBatch.TARGET_ROW_COUNT));
      writeBlock(batch, row, blockRowCount, output);
      row += blockRowCount;
    }
  }

  /** Appends the rows {@code [offset, offset + count)} of {@code batch} as one block. */
  public void writeBlock(RowBatch batch, int offset, int count, ByteWriter output) {
    if (count > BatchCodec.MAX_BLOCK_ROW_COUNT) {
      throw new IllegalArgumentException(
          "count is %d; expected at most %d".formatted(count, BatchCodec.MAX_BLOCK_ROW_COUNT));
    }
    int blockStart = output.getSize();
    int headersStart = startBlock(count, batch.getColumnCount(), output);
    for (int index = 0; index < batch.getColumnCount(); index++) {
      int header = writeColumn(batch.getColumn(index), offset, count, output);
      output.getArray()[headersStart + index] = (byte) header;
    }
    finishBlock(blockStart, output);
  }

  /** Writes a block up to its column headers, which it skips, and returns their position. */
  static int startBlock(int rowCount, int columnCount, ByteWriter output) {
    output.writeInt(0);
    output.writeVarint(rowCount);
    output.writeVarint(columnCount);
    output.reserve(columnCount);
    output.setSize(output.getSize() + columnCount);
    return output.getSize() - columnCount;
  }

  /** Writes the length and the checksum of the block at {@code blockStart}. */
  static void finishBlock(int blockStart, ByteWriter output) {
    int payloadStart = blockStart + Integer.BYTES;
    int payloadLength = output.getSize() - payloadStart;
    LittleEndian.setInt(output.getArray(), blockStart, payloadLength);
    output.writeInt(BatchCodec.computeChecksum(output.getArray(), payloadStart, payloadLength));
  }

  /** Writes the body of a column and returns its header. */
  int writeColumn(Column column, int offset, int count, ByteWriter output) {
    boolean[] flags = column.getNulls();
    if (flags != null) {
      nulls.loadFlags(flags, offset, count);
    }
    int valueCount = flags == null ? count : nulls.getValueCount();
    int nullFlag = 0;
    if (valueCount < count) {
      nullFlag = BatchCodec.HAS_NULLS;
      nulls.writeBits(output);
    }
    if (column instanceof LongColumn longs) {
      writeWords(longs.getValues(), offset, count, valueCount, output);
      return BatchCodec.LONG_ENCODING | nullFlag;
    }
    if (column instanceof Int128Column decimals) {
      writeWords(decimals.getHighWords(), offset, count, valueCount, output);
      writeWords(decimals.getLowWords(), offset, count, valueCount, output);
      return BatchCodec.INT128_ENCODING | nullFlag;
    }
    return writeBytesColumn((BytesColumn) column, offset, count, valueCount, output) | nullFlag;
  }

  private void writeWords(long[] words, int offset, int count, int valueCount, ByteWriter output) {
    if (valueCount < count) {
      integerCodec.writeNullable(words, offset, nulls, output);
    } else {
      integerCodec.writeLongs(words, offset, count, output);
    }
  }

  /** Writes the number of entries of {@code column} and those entries, used or not. */
  void writeAllEntries(BytesColumn column, ByteWriter output) {
    int entryCount = column.getEntryCount();
    reserveScratch(entryCount);
    for (int entry = 0; entry < entryCount; entry++) {
      usedEntries[entry] = entry;
    }
    output.writeVarint(entryCount);
    writeUsedEntries(column, entryCount, output);
  }

  private void reserveScratch(int count) {
    if (integers.length < count) {
      integers = new long[count + count / 4];
      lengths = new long[integers.length];
      usedEntries = new int[integers.length];
    }
  }

  private int writeBytesColumn(
      BytesColumn column, int offset, int count, int valueCount, ByteWriter output) {
    reserveScratch(count);
    boolean isSparse = valueCount <= count / MIN_SPARSE_RATIO;
    int entryCount = isSparse ? 0 : buildDictionary(column, offset, count);
    if (entryCount > 0
        && entryCount <= Math.max(MAX_TINY_ENTRY_COUNT, count / MIN_REPETITION_COUNT)) {
      output.writeVarint(entryCount);
      writeUsedEntries(column, entryCount, output);
      IntegerCodec.writeBounded(integers, count, 0, entryCount - 1, output);
      return BatchCodec.DICTIONARY_ENCODING;
    }
    if (valueCount < count) {
      nulls.listValueRows(offset, usedEntries);
    }
    for (int index = 0; index < valueCount; index++) {
      usedEntries[index] =
          column.getEntryIndex(valueCount < count ? usedEntries[index] : offset + index);
    }
    writeUsedEntries(column, valueCount, output);
    return BatchCodec.PLAIN_BYTES_ENCODING;
  }

  /** Fills {@code usedEntries} and the rows' indexes in it, and returns its length, or 0. */
  private int buildDictionary(BytesColumn column, int offset, int count) {
    int[] entryIndexes = column.getEntryIndexes();
    int entryCount = column.getEntryCount();
    if (entryIndexes == null || entryCount > BytesDictionary.MAX_ENTRY_COUNT) {
      return discoverEntries(column, offset, count);
    }
    if (entryCount > count / MIN_UNFILTERED_RATIO) {
      return collectUsedEntries(column, entryIndexes, offset, count);
    }
    for (int entry = 0; entry < entryCount; entry++) {
      usedEntries[entry] = entry;
    }
    for (int index = 0; index < count; index++) {
      integers[index] = entryIndexes[offset + index];
    }
    return entryCount;
  }

  private int collectUsedEntries(BytesColumn column, int[] entryIndexes, int offset, int count) {
    if (entryMapping.length < column.getEntryCount()) {
      entryMapping = new int[column.getEntryCount()];
    }
    int entryCount = 0;
    for (int index = 0; index < count; index++) {
      int entry = entryIndexes[offset + index];
      if (entryMapping[entry] == 0) {
        usedEntries[entryCount++] = entry;
        entryMapping[entry] = entryCount;
      }
      integers[index] = entryMapping[entry] - 1L;
    }
    for (int index = 0; index < entryCount; index++) {
      entryMapping[usedEntries[index]] = 0;
    }
    return entryCount;
  }

  /** Finds equal values by their bytes. Returns 0 if too many are distinct. */
  private int discoverEntries(BytesColumn column, int offset, int count) {
    int maxEntryCount = Math.min(MAX_DISCOVERED_ENTRY_COUNT, count / MIN_REPETITION_COUNT + 1);
    discoveredEntries.clear();
    for (int index = 0; index < count; index++) {
      int row = offset + index;
      int entry =
          discoveredEntries.intern(column.getData(), column.getStart(row), column.getEnd(row));
      if (entry == BytesDictionary.FULL || entry == maxEntryCount) {
        return 0;
      }
      usedEntries[entry] = column.getEntryIndex(row);
      integers[index] = entry;
    }
    return discoveredEntries.getEntryCount();
  }

  private void writeUsedEntries(BytesColumn column, int entryCount, ByteWriter output) {
    int[] offsets = column.getOffsets();
    for (int index = 0; index < entryCount; index++) {
      lengths[index] = (long) offsets[usedEntries[index] + 1] - offsets[usedEntries[index]];
    }
    integerCodec.writeLongs(lengths, 0, entryCount, output);
    // Adjacent entries are copied together.
    for (int index = 0; index < entryCount; ) {
      int start = offsets[usedEntries[index]];
      int end = start;
      do {
        end += (int) lengths[index++];
      } while (index < entryCount && offsets[usedEntries[index]] == end);
      output.writeBytes(column.getData(), start, end - start);
    }
  }
}
