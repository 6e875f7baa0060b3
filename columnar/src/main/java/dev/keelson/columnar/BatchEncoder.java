package dev.keelson.columnar;

import java.util.Arrays;

/** Writes blocks in the format of {@link BatchCodec}. Not thread-safe. */
public final class BatchEncoder {
  /** A dictionary is used only if its entries are repeated this often on average. */
  private static final int MIN_REPETITION_COUNT = 2;

  /** The distinct count above which a column without a small dictionary is written plain. */
  private static final int MAX_DISCOVERED_ENTRY_COUNT = 64;

  private final BytesDictionary discoveredEntries = new BytesDictionary();
  private long[] integers = {};
  private long[] lengths = {};
  private int[] usedEntries = {};
  // Invariant: all zero between columns. Maps a source entry to its index in the block, plus 1.
  private int[] entryMapping = {};

  public void writeBlock(RowBatch batch, ByteWriter output) {
    writeBlock(batch, 0, batch.getRowCount(), output);
  }

  /** Appends the rows {@code [offset, offset + count)} of {@code batch} as one block. */
  public void writeBlock(RowBatch batch, int offset, int count, ByteWriter output) {
    if (count > BatchCodec.MAX_BLOCK_ROW_COUNT) {
      throw new IllegalArgumentException(
          "count is %d; expected at most %d".formatted(count, BatchCodec.MAX_BLOCK_ROW_COUNT));
    }
    output.writeInt(0);
    int payloadStart = output.getSize();
    int columnCount = batch.getColumnCount();
    output.writeVarint(count);
    output.writeVarint(columnCount);
    output.reserve(columnCount);
    int headersStart = output.getSize();
    output.setSize(headersStart + columnCount);
    for (int index = 0; index < columnCount; index++) {
      int header = writeColumn(batch.getColumn(index), offset, count, output);
      output.getArray()[headersStart + index] = (byte) header;
    }
    int payloadLength = output.getSize() - payloadStart;
    LittleEndian.setInt(output.getArray(), payloadStart - Integer.BYTES, payloadLength);
    output.writeInt(BatchCodec.computeChecksum(output.getArray(), payloadStart, payloadLength));
  }

  /** Writes the body of a column and returns its header. */
  private int writeColumn(Column column, int offset, int count, ByteWriter output) {
    boolean[] nulls = column.getNulls();
    if (nulls != null && containsTrue(nulls, offset, count)) {
      BitPacking.writeFlags(nulls, offset, count, output);
    } else {
      nulls = null;
    }
    int nullFlag = nulls == null ? 0 : BatchCodec.HAS_NULLS;
    if (column instanceof LongColumn longs) {
      BitPacking.writeLongs(longs.getValues(), nulls, offset, count, output);
      return BatchCodec.LONG_ENCODING | nullFlag;
    }
    if (column instanceof Int128Column decimals) {
      BitPacking.writeLongs(decimals.getHighWords(), nulls, offset, count, output);
      BitPacking.writeLongs(decimals.getLowWords(), nulls, offset, count, output);
      return BatchCodec.INT128_ENCODING | nullFlag;
    }
    return writeBytesColumn((BytesColumn) column, offset, count, output) | nullFlag;
  }

  private int writeBytesColumn(BytesColumn column, int offset, int count, ByteWriter output) {
    if (integers.length < count) {
      integers = new long[count];
      lengths = new long[count];
      usedEntries = new int[count];
    }
    int[] entryIndexes = column.getEntryIndexes();
    boolean hasSmallDictionary = column.getEntryCount() <= BytesDictionary.MAX_ENTRY_COUNT;
    int entryCount =
        entryIndexes != null && hasSmallDictionary
            ? collectUsedEntries(column, entryIndexes, offset, count)
            : discoverEntries(column, offset, count);
    if (entryCount == 0 || (entryCount > count / MIN_REPETITION_COUNT && entryCount > 8)) {
      for (int index = 0; index < count; index++) {
        usedEntries[index] = column.getEntryIndex(offset + index);
      }
      writeUsedEntries(column, count, output);
      return BatchCodec.PLAIN_BYTES_ENCODING;
    }
    output.writeVarint(entryCount);
    writeUsedEntries(column, entryCount, output);
    BitPacking.writeLongs(integers, 0, count, 0, entryCount - 1, output);
    return BatchCodec.DICTIONARY_ENCODING;
  }

  /** Fills {@code usedEntries} and the rows' indexes in it, and returns its length. */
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

  /** Like {@link #collectUsedEntries}, but compares bytes. Returns 0 if too many are distinct. */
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
    BitPacking.writeLongs(lengths, null, 0, entryCount, output);
    for (int index = 0; index < entryCount; index++) {
      output.writeBytes(column.getData(), offsets[usedEntries[index]], (int) lengths[index]);
    }
  }

  private static boolean containsTrue(boolean[] flags, int offset, int count) {
    return count > 0
        && (flags[offset]
            || !Arrays.equals(
                flags, offset, offset + count - 1, flags, offset + 1, offset + count));
  }
}
