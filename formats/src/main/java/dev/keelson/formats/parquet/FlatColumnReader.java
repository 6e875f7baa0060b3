package dev.keelson.formats.parquet;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.formats.parquet.encoding.HybridDecoder;
import dev.keelson.formats.parquet.encoding.Selection;

/** Reads a column that has at most one value per row. */
final class FlatColumnReader implements ColumnReader {
  private final ChunkReader chunk;
  private final boolean isOptional;

  /** One bit per row of the current run, set unless the row is NULL. */
  private long[] presenceWords = {};

  /** The number of set bits before each of {@code presenceWords}. */
  private int[] wordRanks = {};

  private int[] valueIndexes = {};

  FlatColumnReader(ChunkReader chunk) {
    this.chunk = chunk;
    this.isOptional = chunk.getLeaf().definitionLevel() > 0;
  }

  @Override
  public Column readRows(Selection rows, ArrayArena arena) {
    int offset = chunk.startEntries(rows.totalCount());
    Column first = readFromPage(rows.sliceRange(0, offset), arena);
    if (offset == rows.totalCount()) {
      return first;
    }
    ColumnBuilder builder = ColumnBuilder.create(first.getLayout(), rows.count());
    builder.appendRange(first, 0, first.getRowCount());
    while (offset < rows.totalCount()) {
      int entryCount = chunk.startEntries(rows.totalCount() - offset);
      Column next = readFromPage(rows.sliceRange(offset, entryCount), ArrayArena.NO_REUSE);
      builder.appendRange(next, 0, next.getRowCount());
      offset += entryCount;
    }
    return builder.build();
  }

  @Override
  public void skipRows(long rowCount, int batchRowCount) {
    if (rowCount > 0) {
      ColumnReader.super.skipRows(chunk.skipPages(rowCount), batchRowCount);
    }
  }

  private Column readFromPage(Selection rows, ArrayArena arena) {
    HybridDecoder definitionLevels = chunk.getPage().definitionLevels();
    if (!isOptional || definitionLevels.trySkipRun(1, rows.totalCount())) {
      return chunk.decodeValues(rows, arena);
    }
    int valueCount = decodePresence(definitionLevels, rows.totalCount());
    if (valueCount == rows.totalCount()) {
      return chunk.decodeValues(rows, arena);
    }
    boolean[] nulls = new boolean[rows.count()];
    Selection selectedValues =
        rows.isAll() ? selectAllValues(valueCount, nulls) : selectValues(rows, valueCount, nulls);
    Column values = chunk.decodeValues(selectedValues, arena);
    return selectedValues.count() == rows.count()
        ? values
        : NullExpansion.insertNulls(values, nulls, arena);
  }

  /** Fills {@code presenceWords} and {@code wordRanks}, and returns the number of values. */
  private int decodePresence(HybridDecoder definitionLevels, int rowCount) {
    int wordCount = rowCount / Long.SIZE + 1;
    if (presenceWords.length < wordCount) {
      presenceWords = new long[wordCount];
      wordRanks = new int[wordCount];
    }
    definitionLevels.decodeBits(presenceWords, rowCount);
    int valueCount = 0;
    for (int index = 0; index < wordCount; index++) {
      wordRanks[index] = valueCount;
      valueCount += Long.bitCount(presenceWords[index]);
    }
    return valueCount;
  }

  /** Like {@link #selectValues} for all rows, with work only for those that are NULL. */
  private Selection selectAllValues(int valueCount, boolean[] nulls) {
    for (int start = 0; start < nulls.length; start += Long.SIZE) {
      long rowMask = -1L >>> Math.max(0, start + Long.SIZE - nulls.length);
      for (long bits = ~presenceWords[start >>> 6] & rowMask; bits != 0; bits &= bits - 1) {
        nulls[start + Long.numberOfTrailingZeros(bits)] = true;
      }
    }
    return Selection.selectAll(valueCount);
  }

  /** Returns the values that belong to {@code rows}, and sets {@code nulls} for the other rows. */
  private Selection selectValues(Selection rows, int valueCount, boolean[] nulls) {
    if (valueIndexes.length < rows.count()) {
      valueIndexes = new int[rows.totalCount()];
    }
    int selectedCount = 0;
    for (int position = 0; position < rows.count(); position++) {
      int row = rows.indexes()[position];
      long word = presenceWords[row >>> 6];
      int presenceBit = (int) (word >>> row) & 1;
      valueIndexes[selectedCount] = wordRanks[row >>> 6] + Long.bitCount(word & ~(-1L << row));
      selectedCount += presenceBit;
      nulls[position] = presenceBit == 0;
    }
    return new Selection(valueCount, valueIndexes, selectedCount);
  }
}
