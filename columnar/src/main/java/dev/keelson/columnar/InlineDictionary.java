package dev.keelson.columnar;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the few distinct strings of a column, so that a packed row holds only the number. It is
 * small because every block repeats it. Entry 0 is the empty string, which NULL rows hold.
 */
final class InlineDictionary {
  private static final int MAX_ENTRY_COUNT = 16;
  private static final int MAX_BYTE_COUNT = 128;
  private static final int MAX_PLAIN_ROW_COUNT = 256;

  private final BytesDictionary dictionary = new BytesDictionary(MAX_ENTRY_COUNT, MAX_BYTE_COUNT);
  private @Nullable BytesColumn entries;

  // Maps each entry of the columns that have mappedOffsets to its number.
  private final long[] entryMapping = new long[MAX_ENTRY_COUNT];
  private int @Nullable [] mappedOffsets;

  InlineDictionary() {
    dictionary.intern(new byte[0], 0, 0);
  }

  /** Stores each row's number in {@code numbers}; returns false if the strings are too many. */
  boolean encodeRows(BytesColumn column, long[] numbers) {
    int[] entryIndexes = column.getEntryIndexes();
    if (entryIndexes == null) {
      return encodePlainRows(column, numbers);
    }
    if (!tryAddEntries(column)) {
      return false;
    }
    mapRows(entryIndexes, column.getRowCount(), entryMapping, numbers);
    return true;
  }

  /**
   * Lets a small batch without a dictionary, such as a remainder, keep its run's strings inline.
   */
  private boolean encodePlainRows(BytesColumn column, long[] numbers) {
    if (column.getRowCount() > MAX_PLAIN_ROW_COUNT) {
      return false;
    }
    int[] offsets = column.getOffsets();
    for (int row = 0; row < column.getRowCount(); row++) {
      numbers[row] =
          column.isNull(row)
              ? 0
              : dictionary.intern(column.getData(), offsets[row], offsets[row + 1]);
      if (numbers[row] == BytesDictionary.FULL) {
        return false;
      }
    }
    return true;
  }

  private static void mapRows(int[] entryIndexes, int count, long[] mapping, long[] numbers) {
    for (int row = 0; row < count; row++) {
      numbers[row] = mapping[entryIndexes[row]];
    }
  }

  /** Numbers all entries of {@code column}; returns false if the strings are too many. */
  @SuppressWarnings("ReferenceEquality") // The array's identity stands for its entries.
  boolean tryAddEntries(BytesColumn column) {
    int[] offsets = column.getOffsets();
    if (column.getEntryCount() > MAX_ENTRY_COUNT) {
      return false;
    }
    if (offsets != mappedOffsets) {
      mappedOffsets = null;
      for (int entry : orderEntries(column)) {
        entryMapping[entry] =
            dictionary.intern(column.getData(), offsets[entry], offsets[entry + 1]);
        if (entryMapping[entry] == BytesDictionary.FULL) {
          return false;
        }
      }
      mappedOffsets = offsets;
    }
    return true;
  }

  /** Sorts the first entries, so that tasks that see the same strings number them equally. */
  private int[] orderEntries(BytesColumn column) {
    IntStream entryIndexes = IntStream.range(0, column.getEntryCount());
    if (dictionary.getEntryCount() > 1) {
      return entryIndexes.toArray();
    }
    Column values =
        new BytesColumn(column.getEntryCount(), column.getData(), column.getOffsets(), null);
    return entryIndexes
        .boxed()
        .sorted((left, right) -> ValueOrder.compareValues(values, left, values, right, 0))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  int getEntryCount() {
    return dictionary.getEntryCount();
  }

  /** Returns an immutable copy of the entries so far. */
  BytesColumn getEntries() {
    int entryCount = dictionary.getEntryCount();
    if (entries == null || entries.getRowCount() < entryCount) {
      entries =
          new BytesColumn(
              entryCount,
              dictionary.getData().clone(),
              Arrays.copyOf(dictionary.getOffsets(), entryCount + 1),
              null);
    }
    return entries;
  }
}
