package dev.keelson.execution.hash;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BitPacking;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts between key columns and {@link KeyComponent}s. Each column has a NULL flag component,
 * followed by one value component, or two for a 128-bit column.
 */
final class KeySchema {
  private final ColumnLayout[] layouts;
  private final KeyDictionary[] dictionaries;
  private final int[] flagIndexes;
  private final int componentCount;

  KeySchema(List<DataType> keyTypes) {
    layouts = new ColumnLayout[keyTypes.size()];
    dictionaries = new KeyDictionary[layouts.length];
    flagIndexes = new int[layouts.length];
    int count = 0;
    for (int column = 0; column < layouts.length; column++) {
      layouts[column] = keyTypes.get(column).getLayout();
      dictionaries[column] = new KeyDictionary();
      flagIndexes[column] = count;
      count += layouts[column] == ColumnLayout.INT128 ? 3 : 2;
    }
    componentCount = count;
  }

  KeyLayout createInitialLayout() {
    ValueRange[] ranges = new ValueRange[componentCount];
    Arrays.fill(ranges, ValueRange.UNSET);
    for (int flagIndex : flagIndexes) {
      ranges[flagIndex] = ValueRange.ZERO;
    }
    return new KeyLayout(ranges);
  }

  Encoder createEncoder() {
    return new Encoder();
  }

  int getComponentCount() {
    return componentCount;
  }

  ColumnLayout getLayout(int column) {
    return layouts[column];
  }

  int getFlagIndex(int column) {
    return flagIndexes[column];
  }

  /** Returns the index after the last component of {@code column}. */
  int getEndIndex(int column) {
    return column + 1 < layouts.length ? flagIndexes[column + 1] : componentCount;
  }

  /** Returns the components of stored keys. */
  KeyComponent[] unpackKeys(
      KeyLayout layout, PackedKeys keys, int[] groupIndexes, int count, ArrayArena arena) {
    long[][] words = keys.gatherWords(groupIndexes, count, arena);
    KeyComponent[] components = new KeyComponent[componentCount];
    for (int column = 0; column < layouts.length; column++) {
      unpackColumn(layout, words, count, column, components, arena);
    }
    return components;
  }

  /** Sets one column's elements of {@code components}. The values of a NULL row are zero. */
  void unpackColumn(
      KeyLayout layout,
      long[][] words,
      int count,
      int column,
      KeyComponent[] components,
      ArrayArena arena) {
    int flagIndex = flagIndexes[column];
    boolean[] nulls = null;
    components[flagIndex] = KeyComponent.ZEROS;
    if (!layout.isAlwaysZero(flagIndex)) {
      long[] flags = layout.unpackComponent(flagIndex, words, count, arena);
      components[flagIndex] = new KeyComponent(flags, null);
      nulls = convertFlagsToNulls(flags, count);
    }
    for (int index = flagIndex + 1; index < getEndIndex(column); index++) {
      long[] values = layout.unpackComponent(index, words, count, arena);
      if (nulls != null) {
        clearFlaggedValues(values, components[flagIndex].getValues(), count);
      }
      components[index] = new KeyComponent(values, nulls);
    }
  }

  private static void clearFlaggedValues(long[] values, long[] flags, int count) {
    for (int row = 0; row < count; row++) {
      values[row] &= flags[row] - 1;
    }
  }

  private static boolean @Nullable [] convertFlagsToNulls(long[] flags, int count) {
    boolean[] nulls = new boolean[count];
    boolean hasNull = false;
    for (int row = 0; row < count; row++) {
      nulls[row] = flags[row] != 0;
      hasNull |= nulls[row];
    }
    return hasNull ? nulls : null;
  }

  /** Converts the result of {@link #unpackKeys} to columns. */
  RowBatch createKeyColumns(KeyComponent[] components, int rowCount) {
    Column[] columns = new Column[layouts.length];
    for (int column = 0; column < layouts.length; column++) {
      columns[column] = createColumn(components, column, rowCount);
    }
    return new RowBatch(rowCount, columns);
  }

  Column createColumn(KeyComponent[] components, int column, int rowCount) {
    int index = flagIndexes[column] + 1;
    long[] values = components[index].getValues();
    boolean[] nulls = components[index].nulls();
    return switch (layouts[column]) {
      case LONG -> new LongColumn(rowCount, values, nulls);
      case INT128 -> new Int128Column(rowCount, values, components[index + 1].getValues(), nulls);
      case BYTES -> dictionaries[column].createColumn(rowCount, values, nulls);
    };
  }

  /**
   * Sizes for {@code totalCount} keys each dictionary in which few of {@code keyCount} keys repeat.
   */
  void reserveDistinctValues(int keyCount, int totalCount) {
    for (KeyDictionary dictionary : dictionaries) {
      if (dictionary.getValueCount() > keyCount - keyCount / 64) {
        dictionary.reserveValues(totalCount);
      }
    }
  }

  boolean hasDictionary() {
    return Arrays.asList(layouts).contains(ColumnLayout.BYTES);
  }

  long getRetainedBytes() {
    long byteCount = 0;
    for (KeyDictionary dictionary : dictionaries) {
      byteCount += dictionary.getRetainedBytes();
    }
    return byteCount;
  }

  /** One thread's converter from key columns to components. */
  final class Encoder {
    private final KeyComponent[] components = new KeyComponent[componentCount];
    private final long[][] buffers = new long[componentCount][0];
    private final BytesEncoder[] bytesEncoders = new BytesEncoder[layouts.length];

    private Encoder() {
      Arrays.setAll(bytesEncoders, column -> new BytesEncoder(dictionaries[column]));
    }

    /**
     * Returns the components of {@code keys}, which are valid until the next call.
     *
     * @param addsValues whether to add new byte strings to the dictionaries
     */
    KeyComponent[] encodeKeys(RowBatch keys, boolean addsValues) {
      int rowCount = keys.getRowCount();
      for (int columnIndex = 0; columnIndex < layouts.length; columnIndex++) {
        Column column = keys.getColumn(columnIndex);
        boolean[] nulls = column.getNulls();
        int index = flagIndexes[columnIndex];
        components[index] =
            nulls == null ? KeyComponent.ZEROS : encodeFlags(index, nulls, rowCount);
        switch (column) {
          case LongColumn longs ->
              components[index + 1] = new KeyComponent(longs.getValues(), nulls);
          case Int128Column decimals -> {
            components[index + 1] = new KeyComponent(decimals.getHighWords(), nulls);
            components[index + 2] = new KeyComponent(decimals.getLowWords(), nulls);
          }
          case BytesColumn bytes -> {
            long[] valueIndexes = getBuffer(index + 1, rowCount);
            bytesEncoders[columnIndex].encodeColumn(bytes, addsValues, valueIndexes);
            components[index + 1] = new KeyComponent(valueIndexes, nulls);
          }
        }
      }
      return components;
    }

    long getRetainedBytes() {
      long byteCount = 0;
      for (BytesEncoder encoder : bytesEncoders) {
        byteCount += encoder.getRetainedBytes();
      }
      return byteCount;
    }

    void clearLargeDictionaries() {
      for (BytesEncoder encoder : bytesEncoders) {
        encoder.clearLargeDictionary();
      }
    }

    private KeyComponent encodeFlags(int componentIndex, boolean[] nulls, int rowCount) {
      long[] flags = getBuffer(componentIndex, rowCount);
      Arrays.fill(flags, 0, rowCount, 0);
      BitPacking.setFlaggedValues(nulls, rowCount, flags, 1);
      return new KeyComponent(flags, null);
    }

    private long[] getBuffer(int componentIndex, int rowCount) {
      buffers[componentIndex] = ArrayGrowth.ensureLength(buffers[componentIndex], rowCount);
      return buffers[componentIndex];
    }
  }
}
