package dev.keelson.formats.parquet.encoding;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import java.util.Arrays;

/** Decodes dictionary indexes. Byte strings keep referring to the dictionary and are not copied. */
public final class DictionaryDecoder implements ValueDecoder {
  private final Column dictionary;
  private final HybridDecoder indexDecoder;
  private int[] flaggedIndexes = {};

  /** Decodes {@code input} with a {@code dictionary} from {@link #prepareDictionary}. */
  public DictionaryDecoder(Column dictionary, PageInput input) {
    this.dictionary = dictionary;
    this.indexDecoder = new HybridDecoder(input, input.readByte());
  }

  /** Gives a dictionary of byte strings a last, empty entry for NULL rows to refer to. */
  public static Column prepareDictionary(Column values) {
    if (!(values instanceof BytesColumn bytes)) {
      return values;
    }
    int count = bytes.getRowCount();
    int[] offsets = Arrays.copyOf(bytes.getOffsets(), count + 2);
    offsets[count + 1] = offsets[count];
    return new BytesColumn(count, bytes.getData(), offsets, count + 1, null, null);
  }

  public Column getDictionary() {
    return dictionary;
  }

  @Override
  public Column decodeValues(Selection selection, ArrayArena arena) {
    int count = selection.count();
    if (selection.isAll()
        && dictionary instanceof LongColumn longs
        && longs.getValues().length == longs.getRowCount()) {
      return decodeLongs(longs.getValues(), count, arena);
    }
    int[] indexes = new int[count];
    if (selection.isAll()) {
      indexDecoder.decodeInts(indexes, count);
    } else {
      indexDecoder.decodeSelectedInts(indexes, selection);
    }
    int maxIndex = dictionary.getRowCount() - 1;
    int signBits = 0;
    for (int index : indexes) {
      signBits |= index | (maxIndex - index);
    }
    if (signBits < 0) {
      throw createIndexError();
    }
    return dictionary instanceof BytesColumn bytes
        ? referToEntries(bytes, indexes)
        : dictionary.gather(indexes, 0, count, arena);
  }

  /**
   * Returns those of the next {@code count} values whose entries have a 1 in {@code entryFlags},
   * and writes their positions to {@code positions}.
   */
  public Column decodeFlaggedValues(
      byte[] entryFlags, int count, int[] positions, ArrayArena arena) {
    if (flaggedIndexes.length < count) {
      flaggedIndexes = new int[count];
    }
    int flaggedCount;
    try {
      flaggedCount = indexDecoder.selectFlaggedInts(entryFlags, count, positions, flaggedIndexes);
    } catch (IndexOutOfBoundsException e) {
      throw createIndexError();
    }
    return dictionary instanceof BytesColumn bytes
        ? referToEntries(bytes, Arrays.copyOf(flaggedIndexes, flaggedCount))
        : dictionary.gather(flaggedIndexes, 0, flaggedCount, arena);
  }

  private static Column referToEntries(BytesColumn entries, int[] indexes) {
    return new BytesColumn(
        indexes.length,
        entries.getData(),
        entries.getOffsets(),
        entries.getEntryCount(),
        indexes,
        null);
  }

  /** Unpacks, checks and looks up the indexes in one pass. */
  private Column decodeLongs(long[] entries, int count, ArrayArena arena) {
    long[] values = arena.allocateLongs(count);
    try {
      indexDecoder.decodeEntries(entries, values, count);
    } catch (IndexOutOfBoundsException e) {
      throw createIndexError();
    }
    return new LongColumn(count, values, null);
  }

  private KeelsonException createIndexError() {
    return PageInput.createFormatError(
        "a dictionary index exceeds the last index, %d".formatted(dictionary.getRowCount() - 1));
  }
}
