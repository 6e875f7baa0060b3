package dev.keelson.formats.parquet;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BitPacking;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import java.util.Arrays;

/** Inserts NULL rows between the values that a page stores. */
final class NullExpansion {
  private NullExpansion() {}

  /** Returns a column with one row per element of {@code nulls}. */
  static Column insertNulls(Column values, boolean[] nulls, ArrayArena arena) {
    return switch (values) {
      case LongColumn longs ->
          new LongColumn(nulls.length, expandLongs(longs.getValues(), nulls, arena), nulls);
      case Int128Column wide ->
          new Int128Column(
              nulls.length,
              expandLongs(wide.getHighWords(), nulls, ArrayArena.NO_REUSE),
              expandLongs(wide.getLowWords(), nulls, ArrayArena.NO_REUSE),
              nulls);
      case BytesColumn bytes -> expandBytes(bytes, nulls);
    };
  }

  private static long[] expandLongs(long[] values, boolean[] nulls, ArrayArena arena) {
    long[] result = arena.allocateLongs(nulls.length);
    int valueIndex = 0;
    int lastIndex = values.length - 1;
    for (int index = 0; lastIndex >= 0 && index < nulls.length; index++) {
      result[index] = values[Math.min(valueIndex, lastIndex)];
      valueIndex += nulls[index] ? 0 : 1;
    }
    BitPacking.setFlaggedValues(nulls, nulls.length, result, 0);
    return result;
  }

  private static Column expandBytes(BytesColumn values, boolean[] nulls) {
    int[] offsets = values.getOffsets();
    int[] entryIndexes = values.getEntryIndexes();
    int[] result = new int[nulls.length + 1];
    int valueIndex = 0;
    if (entryIndexes == null) {
      result[0] = offsets[0];
      for (int index = 0; index < nulls.length; index++) {
        valueIndex += nulls[index] ? 0 : 1;
        result[index + 1] = offsets[valueIndex];
      }
      return new BytesColumn(nulls.length, values.getData(), result, nulls);
    }
    // A NULL row must refer to an empty entry. A dictionary ends with one, but gathered rows do
    // not.
    int entryCount = values.getEntryCount();
    if (entryCount == 0 || offsets[entryCount - 1] != offsets[entryCount]) {
      offsets = Arrays.copyOf(offsets, ++entryCount + 1);
      offsets[entryCount] = offsets[entryCount - 1];
    }
    int emptyEntryIndex = entryCount - 1;
    for (int index = 0; index < nulls.length; index++) {
      result[index] = nulls[index] ? emptyEntryIndex : entryIndexes[valueIndex++];
    }
    return new BytesColumn(nulls.length, values.getData(), offsets, entryCount, result, nulls);
  }
}
