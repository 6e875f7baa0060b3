package dev.keelson.execution.hash;

import dev.keelson.columnar.BytesColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Replaces byte strings by their indexes in a {@link KeyDictionary}, for one thread. It looks up
 * each entry of a dictionary-encoded column once, also across batches that share their entries.
 */
final class BytesEncoder {
  private static final int CHUNK_ROW_COUNT = 1024;
  private static final int MAX_KEPT_VALUE_COUNT = 512;
  private static final int MAX_KEPT_VALUE_BYTES = 16 << 10;
  private static final int UNKNOWN = -2;
  private static final int PENDING = -3;

  /** A cache is worth clearing for at most this many entries per row that has used them. */
  private static final int MAX_ENTRIES_PER_ROW = 16;

  /** Bounds the cache at 4 MiB. */
  private static final int MAX_CACHED_ENTRY_COUNT = 1 << 20;

  private final KeyDictionary dictionary;
  private int[] chunkEntries = new int[0];
  private int[] chunkValueIndexes = new int[0];
  private final SlotProbe probe = new SlotProbe();

  /** The entries that were last too many to cache, and how many rows have used them since. */
  private int @Nullable [] uncachedOffsets;

  private long uncachedRowCount;
  private int @Nullable [] cachedOffsets;
  private int[] cachedValueIndexes = new int[0];

  /** The size of the dictionary if the cache may record absent values, and otherwise -1. */
  private int absenceValueCount = -1;

  BytesEncoder(KeyDictionary dictionary) {
    this.dictionary = dictionary;
  }

  /** Sets each row's element of {@code valueIndexes}; to -1 if it is absent and not added. */
  void encodeColumn(BytesColumn column, boolean addsValues, long[] valueIndexes) {
    int rowCount = column.getRowCount();
    int chunkLength = Math.min(rowCount, CHUNK_ROW_COUNT);
    chunkEntries = ArrayGrowth.ensureLength(chunkEntries, chunkLength);
    chunkValueIndexes = ArrayGrowth.ensureLength(chunkValueIndexes, chunkLength);
    probe.ensureCapacity(chunkLength);
    int[] entryIndexes = column.getEntryIndexes();
    boolean usesCache = entryIndexes != null && prepareCache(column, addsValues);
    if (!usesCache) {
      column.prefetchValues();
    }
    for (int start = 0; start < rowCount; start += chunkLength) {
      int end = Math.min(rowCount, start + chunkLength);
      if (entryIndexes != null && usesCache) {
        encodeThroughCache(column, entryIndexes, start, end, addsValues, valueIndexes);
      } else {
        encodeRows(column, start, end, addsValues, valueIndexes);
      }
    }
  }

  /** Returns whether the cache now belongs to the entries of {@code column}. */
  @SuppressWarnings(
      "ReferenceEquality") // Columns with the same offsets array have the same entries.
  private boolean prepareCache(BytesColumn column, boolean addsValues) {
    int entryCount = column.getEntryCount();
    boolean hasStaleAbsence =
        absenceValueCount >= 0 && (addsValues || absenceValueCount != dictionary.getValueCount());
    if (column.getOffsets() != cachedOffsets
        || hasStaleAbsence
        || entryCount > cachedValueIndexes.length) {
      uncachedRowCount =
          column.getRowCount() + (column.getOffsets() == uncachedOffsets ? uncachedRowCount : 0);
      uncachedOffsets = column.getOffsets();
      if (entryCount / MAX_ENTRIES_PER_ROW > uncachedRowCount
          || entryCount > MAX_CACHED_ENTRY_COUNT) {
        return false;
      }
      cachedOffsets = column.getOffsets();
      cachedValueIndexes = new int[entryCount];
      Arrays.fill(cachedValueIndexes, UNKNOWN);
    }
    absenceValueCount = addsValues ? -1 : dictionary.getValueCount();
    return true;
  }

  /** Keeps a small dictionary, whose values will probably occur again, and its cache. */
  void clearLargeDictionary() {
    if (dictionary.getValueCount() > MAX_KEPT_VALUE_COUNT
        || dictionary.getValueBytes() > MAX_KEPT_VALUE_BYTES) {
      dictionary.clear();
      cachedOffsets = null;
      uncachedRowCount = 0;
    }
  }

  long getRetainedBytes() {
    return (long) Integer.BYTES * cachedValueIndexes.length;
  }

  private void encodeRows(
      BytesColumn column, int start, int end, boolean addsValues, long[] valueIndexes) {
    for (int row = start; row < end; row++) {
      chunkEntries[row - start] = column.getEntryIndex(row);
    }
    dictionary.findValues(column, chunkEntries, end - start, addsValues, probe, chunkValueIndexes);
    for (int row = start; row < end; row++) {
      valueIndexes[row] = chunkValueIndexes[row - start];
    }
  }

  private void encodeThroughCache(
      BytesColumn column,
      int[] entryIndexes,
      int start,
      int end,
      boolean addsValues,
      long[] valueIndexes) {
    int[] cache = cachedValueIndexes;
    int unknownCount = 0;
    for (int row = start; row < end; row++) {
      int valueIndex = cache[entryIndexes[row]];
      valueIndexes[row] = valueIndex;
      if (valueIndex == UNKNOWN) {
        cache[entryIndexes[row]] = PENDING;
        chunkEntries[unknownCount++] = entryIndexes[row];
      }
    }
    if (unknownCount == 0) {
      return;
    }
    dictionary.findValues(column, chunkEntries, unknownCount, addsValues, probe, chunkValueIndexes);
    for (int index = 0; index < unknownCount; index++) {
      cache[chunkEntries[index]] = chunkValueIndexes[index];
    }
    for (int row = start; row < end; row++) {
      valueIndexes[row] = cache[entryIndexes[row]];
    }
  }
}
