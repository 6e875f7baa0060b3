package dev.keelson.execution.hash;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.RowHasher;
import dev.keelson.columnar.ShortBytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Assigns consecutive indexes to distinct byte strings. Index 0 is the empty string. */
final class KeyDictionary {
  private static final int CACHED_DATA_BYTES = 1 << 19;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_PREFETCHED_BYTES = 6 * CACHE_LINE_BYTES;

  private byte[] data = new byte[0];
  private int[] offsets = new int[2];
  private int valueCount = 1;
  private long[] slots = new long[HashSlots.computeSlotCount(0)];

  int getValueCount() {
    return valueCount;
  }

  /** Sizes the dictionary for {@code totalCount} values . */
  void reserveValues(int totalCount) {
    if (totalCount > slots.length / 2) {
      slots = HashSlots.growSlots(slots, HashSlots.computeSlotCount(totalCount));
    }
    offsets = ArrayGrowth.ensureLength(offsets, totalCount + 2L);
  }

  int getValueBytes() {
    return offsets[valueCount];
  }

  /** Removes the values and keeps the capacity. */
  void clear() {
    valueCount = 1;
    Arrays.fill(slots, 0);
  }

  /**
   * Sets {@code valueIndexes[0..count)} for the entries {@code entryIndexes[0..count)} of {@code
   * column}. An absent value is added if {@code addsValues}, and otherwise gets -1.
   */
  void findValues(
      BytesColumn column,
      int[] entryIndexes,
      int count,
      boolean addsValues,
      SlotProbe probe,
      int[] valueIndexes) {
    if (addsValues && valueCount + count > slots.length / 2) {
      slots = HashSlots.growSlots(slots, HashSlots.computeSlotCount(valueCount + count));
    }
    long[] hashes = probe.getHashes();
    byte[] source = column.getData();
    int[] sourceOffsets = column.getOffsets();
    for (int index = 0; index < count; index++) {
      int entry = entryIndexes[index];
      hashes[index] = RowHasher.foldBytes(source, sourceOffsets[entry], sourceOffsets[entry + 1]);
    }
    probe.findFirstEntries(slots, count, valueIndexes);
    if (getValueBytes() > CACHED_DATA_BYTES) {
      probe.resolveCollisions(slots, count, valueIndexes);
      prefetchValues(valueIndexes, count, probe.getLoadedWords());
    }
    for (int index = 0; index < count; index++) {
      int start = sourceOffsets[entryIndexes[index]];
      int end = sourceOffsets[entryIndexes[index] + 1];
      int candidate = valueIndexes[index];
      if (candidate < 0 || !isEqual(candidate, source, start, end)) {
        valueIndexes[index] =
            start == end ? 0 : probeValue(hashes[index], source, start, end, addsValues);
      }
    }
  }

  /** Loads the cache lines of each candidate, so that the comparisons hit the cache. */
  private void prefetchValues(int[] valueIndexes, int count, long[] loadedWords) {
    for (int index = 0; index < count; index++) {
      loadedWords[index] = offsets[Math.max(0, valueIndexes[index])];
    }
    for (int index = 0; index < count; index++) {
      loadedWords[index] = data[(int) loadedWords[index]];
    }
    int meanLength = Math.min(MAX_PREFETCHED_BYTES, offsets[valueCount] / valueCount);
    for (int distance = CACHE_LINE_BYTES; distance < meanLength; distance += CACHE_LINE_BYTES) {
      prefetchLines(valueIndexes, count, distance, loadedWords);
    }
    prefetchLines(valueIndexes, count, 0, loadedWords);
  }

  /** Loads the byte that is {@code distance} before the last one of each value. */
  private void prefetchLines(int[] valueIndexes, int count, int distance, long[] loadedWords) {
    for (int index = 0; index < count; index++) {
      loadedWords[index] =
          data[Math.max(1, offsets[Math.max(0, valueIndexes[index]) + 1] - distance) - 1];
    }
  }

  private int probeValue(long hash, byte[] source, int start, int end, boolean addsValue) {
    int mask = slots.length - 1;
    long hashBits = hash & ~(long) mask;
    int slotIndex = (int) (hash >>> HashSlots.getShift(slots));
    for (; slots[slotIndex] != 0; slotIndex = (slotIndex + 1) & mask) {
      int valueIndex = ((int) slots[slotIndex] & mask) - 1;
      if ((slots[slotIndex] & ~(long) mask) == hashBits
          && isEqual(valueIndex, source, start, end)) {
        return valueIndex;
      }
    }
    if (!addsValue) {
      return -1;
    }
    int dataLength = offsets[valueCount];
    data = ArrayGrowth.ensureLength(data, (long) dataLength + end - start);
    offsets = ArrayGrowth.ensureLength(offsets, valueCount + 2L);
    ShortBytes.appendBytes(source, start, data, dataLength, end - start);
    offsets[++valueCount] = dataLength + end - start;
    slots[slotIndex] = hashBits | valueCount;
    return valueCount - 1;
  }

  private boolean isEqual(int valueIndex, byte[] source, int start, int end) {
    int valueStart = offsets[valueIndex];
    int length = end - start;
    if (length <= ShortBytes.MAX_LENGTH) {
      return ShortBytes.isEqual(source, start, end, data, valueStart, offsets[valueIndex + 1]);
    }
    if (offsets[valueIndex + 1] - valueStart != length) {
      return false;
    }
    // The hashes were equal, so stopping at the first difference would rarely save time.
    long differences =
        LittleEndian.getLong(data, valueStart + length - Long.BYTES)
            ^ LittleEndian.getLong(source, end - Long.BYTES);
    for (int offset = 0; length - offset > Long.BYTES; offset += Long.BYTES) {
      differences |=
          LittleEndian.getLong(data, valueStart + offset)
              ^ LittleEndian.getLong(source, start + offset);
    }
    return differences == 0;
  }

  /**
   * Returns a copy of the values at {@code valueIndexes}, dictionary-encoded if that is smaller.
   */
  BytesColumn createColumn(int rowCount, long[] valueIndexes, boolean @Nullable [] nulls) {
    int[] entryIndexes = new int[rowCount];
    long byteCount = 0;
    for (int row = 0; row < rowCount; row++) {
      entryIndexes[row] = (int) valueIndexes[row];
      byteCount += offsets[entryIndexes[row] + 1] - offsets[entryIndexes[row]];
    }
    if (offsets[valueCount] < byteCount) {
      return new BytesColumn(
          rowCount,
          Arrays.copyOf(data, offsets[valueCount]),
          Arrays.copyOf(offsets, valueCount + 1),
          valueCount,
          entryIndexes,
          nulls);
    }
    byte[] resultData = new byte[(int) byteCount];
    int[] resultOffsets = new int[rowCount + 1];
    int runStartRow = 0;
    for (int row = 0; row < rowCount; row++) {
      int entry = entryIndexes[row];
      resultOffsets[row + 1] = resultOffsets[row] + offsets[entry + 1] - offsets[entry];
      // Consecutive values, as the groups of one string key have, take one copy.
      if (row + 1 == rowCount || entryIndexes[row + 1] != entry + 1) {
        int start = resultOffsets[runStartRow];
        ShortBytes.appendBytes(
            data,
            offsets[entryIndexes[runStartRow]],
            resultData,
            start,
            resultOffsets[row + 1] - start);
        runStartRow = row + 1;
      }
    }
    return new BytesColumn(rowCount, resultData, resultOffsets, nulls);
  }

  long getRetainedBytes() {
    return data.length + (long) Integer.BYTES * offsets.length + (long) Long.BYTES * slots.length;
  }
}
