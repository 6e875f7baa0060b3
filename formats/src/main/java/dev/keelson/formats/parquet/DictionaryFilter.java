package dev.keelson.formats.parquet;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.spi.read.RowFilter;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Evaluates filters on one column chunk once per entry of its dictionary. */
final class DictionaryFilter {
  private static final int MIN_ROWS_PER_ENTRY = 4;

  private final Map<RowFilter.Selector, Optional<byte[]>> flagsBySelector = new HashMap<>();
  private @Nullable Column currentDictionary;

  /**
   * Returns 1 for each entry that passes {@code selector} and 0 for the others. Returns null if
   * NULL passes too, or if {@code dictionary} is too large for the {@code rowCount} rows that use
   * it.
   */
  byte @Nullable [] findEntryFlags(RowFilter.Selector selector, Column dictionary, long rowCount) {
    if (!dictionary.equals(currentDictionary)) {
      currentDictionary = dictionary;
      flagsBySelector.clear();
    }
    return flagsBySelector
        .computeIfAbsent(selector, _ -> computeFlags(selector, dictionary, rowCount))
        .orElse(null);
  }

  private static Optional<byte[]> computeFlags(
      RowFilter.Selector selector, Column dictionary, long rowCount) {
    int entryCount = dictionary.getRowCount();
    RowBatch nullRow = new RowBatch(1, RowBatches.createNullColumn(dictionary.getLayout(), 1));
    if (entryCount > rowCount / MIN_ROWS_PER_ENTRY
        || selector.selectRows(nullRow, new int[1]) > 0) {
      return Optional.empty();
    }
    RowBatch entries = new RowBatch(entryCount, dictionary);
    byte[] flags = new byte[entryCount];
    int[] passedIndexes = new int[Math.min(entryCount, RowBatch.TARGET_ROW_COUNT)];
    for (int offset = 0; offset < entryCount; offset += passedIndexes.length) {
      RowBatch slice = entries.slice(offset, Math.min(passedIndexes.length, entryCount - offset));
      int passedCount = selector.selectRows(slice, passedIndexes);
      for (int position = 0; position < passedCount; position++) {
        flags[offset + passedIndexes[position]] = 1;
      }
    }
    return Optional.of(flags);
  }
}
