package dev.keelson.formats.parquet;

import com.google.common.primitives.Booleans;
import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.formats.parquet.encoding.DictionaryDecoder;
import dev.keelson.formats.parquet.encoding.HybridDecoder;
import dev.keelson.formats.parquet.encoding.Selection;
import dev.keelson.spi.read.RowFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a column that has at most one value per row. */
final class FlatColumnReader implements ColumnReader {
  private final ChunkReader chunk;
  private final boolean isOptional;
  private final DictionaryFilter dictionaryFilter = new DictionaryFilter();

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
    List<Column> parts = new ArrayList<>(List.of(first));
    while (offset < rows.totalCount()) {
      int entryCount = chunk.startEntries(rows.totalCount() - offset);
      parts.add(readFromPage(rows.sliceRange(offset, entryCount), ArrayArena.NO_REUSE));
      offset += entryCount;
    }
    if (first instanceof BytesColumn
        && chunk.getDictionary() instanceof BytesColumn dictionary
        && parts.stream().allMatch(part -> refersToDictionary((BytesColumn) part, dictionary))) {
      return concatenateIndexes(parts, dictionary, rows.count());
    }
    ColumnBuilder builder = ColumnBuilder.create(first.getLayout(), rows.count());
    parts.forEach(part -> builder.appendRange(part, 0, part.getRowCount()));
    return builder.build();
  }

  private static boolean refersToDictionary(BytesColumn part, BytesColumn dictionary) {
    return part.getOffsets() == dictionary.getOffsets()
        || IntStream.range(0, part.getRowCount()).allMatch(part::isNull);
  }

  /** Copying the values instead would multiply the size of a long entry by its row count. */
  private static Column concatenateIndexes(
      List<Column> parts, BytesColumn dictionary, int rowCount) {
    int[] entryIndexes = new int[rowCount];
    boolean[] nulls = new boolean[rowCount];
    int row = 0;
    for (Column part : parts) {
      for (int index = 0; index < part.getRowCount(); index++, row++) {
        nulls[row] = part.isNull(index);
        entryIndexes[row] =
            nulls[row] ? dictionary.getEntryCount() - 1 : ((BytesColumn) part).getEntryIndex(index);
      }
    }
    return new BytesColumn(
        rowCount,
        dictionary.getData(),
        dictionary.getOffsets(),
        dictionary.getEntryCount(),
        entryIndexes,
        Booleans.contains(nulls, true) ? nulls : null);
  }

  @Override
  public @Nullable Column tryReadPassingRows(
      RowFilter.Selector selector, int rowCount, int[] rowIndexes, ArrayArena arena) {
    DictionaryDecoder decoder = chunk.findDictionaryDecoder(rowCount);
    if (decoder == null) {
      return null;
    }
    byte[] entryFlags =
        dictionaryFilter.findEntryFlags(
            selector, decoder.getDictionary(), chunk.countRemainingEntries());
    if (entryFlags == null) {
      return null;
    }
    chunk.startEntries(rowCount);
    int valueCount = countValues(rowCount);
    Column values = decoder.decodeFlaggedValues(entryFlags, valueCount, rowIndexes, arena);
    if (valueCount < rowCount) {
      mapValuesToRows(rowIndexes, values.getRowCount());
    }
    return values;
  }

  /** Replaces {@code count} ascending indexes of values by the indexes of their rows. */
  private void mapValuesToRows(int[] indexes, int count) {
    int position = 0;
    for (int wordIndex = 0; position < count; wordIndex++) {
      long word = presenceWords[wordIndex];
      int rank = wordRanks[wordIndex];
      int endRank = rank + Long.bitCount(word);
      for (; position < count && indexes[position] < endRank; position++) {
        long rowBit = Long.expand(1L << (indexes[position] - rank), word);
        indexes[position] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(rowBit);
      }
    }
  }

  /** Consumes the levels of {@code rowCount} rows. If any is NULL, fills {@code presenceWords}. */
  private int countValues(int rowCount) {
    HybridDecoder definitionLevels = chunk.getPage().definitionLevels();
    return !isOptional || definitionLevels.trySkipRun(1, rowCount)
        ? rowCount
        : decodePresence(definitionLevels, rowCount);
  }

  @Override
  public void skipRows(long rowCount, int batchRowCount) {
    if (rowCount > 0) {
      ColumnReader.super.skipRows(chunk.skipPages(rowCount), batchRowCount);
    }
  }

  private Column readFromPage(Selection rows, ArrayArena arena) {
    int valueCount = countValues(rows.totalCount());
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
