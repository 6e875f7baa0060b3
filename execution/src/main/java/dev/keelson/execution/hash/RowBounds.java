package dev.keelson.execution.hash;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.protocol.plan.ValueBounds;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The row count and value ranges of a set of rows, from which a {@link GroupTable} or {@link
 * PackedRows} for them is sized once.
 */
public final class RowBounds {
  /** Up to this row count, repacking is cheap enough to discover the count of distinct strings. */
  private static final int MAX_REPACKED_ROW_COUNT = 1 << 14;

  /** The values of a 64-bit column, or of half of a 128-bit one. */
  public record WordRange(long minimum, int bitCount) {}

  private final List<DataType> types;
  private final KeySchema schema;
  private final long[] minimums;
  private final long[] maximums;
  private final long[] entryCounts;
  private long rowCount;

  public RowBounds(List<DataType> types) {
    this.types = types;
    this.schema = new KeySchema(types);
    this.minimums = new long[schema.getComponentCount()];
    this.maximums = new long[minimums.length];
    this.entryCounts = new long[types.size()];
    Arrays.fill(minimums, Long.MAX_VALUE);
    Arrays.fill(maximums, Long.MIN_VALUE);
    for (int column = 0; column < types.size(); column++) {
      addRange(schema.getFlagIndex(column), 0, 0);
    }
  }

  /** Returns the bounds of {@code rowCount} rows, which can have any value if unknown. */
  public static RowBounds decodeBounds(List<DataType> types, ValueBounds message, long rowCount) {
    RowBounds bounds = new RowBounds(types);
    bounds.rowCount = rowCount;
    boolean isKnown = message.getMinimumsCount() == bounds.minimums.length;
    for (int column = 0; column < types.size(); column++) {
      int flagIndex = bounds.schema.getFlagIndex(column);
      bounds.addRange(flagIndex, 0, isKnown ? message.getMaximums(flagIndex) : 1);
      for (int index = flagIndex + 1; index < bounds.schema.getEndIndex(column); index++) {
        if (types.get(column).getLayout() == ColumnLayout.BYTES) {
          bounds.addRange(index, 0, rowCount);
        } else if (isKnown) {
          bounds.addRange(index, message.getMinimums(index), message.getMaximums(index));
        } else {
          bounds.addRange(index, Long.MIN_VALUE, Long.MAX_VALUE);
        }
      }
    }
    return bounds;
  }

  ValueBounds encodeBounds() {
    ValueBounds.Builder message = ValueBounds.newBuilder();
    for (int index = 0; index < minimums.length; index++) {
      message.addMinimums(minimums[index]).addMaximums(maximums[index]);
    }
    return message.build();
  }

  /** Returns a copy of the bounds of {@code columns}. */
  public RowBounds selectColumns(int[] columns) {
    RowBounds selection = new RowBounds(ColumnIndexes.selectTypes(types, columns));
    selection.rowCount = rowCount;
    int targetIndex = 0;
    for (int column : columns) {
      for (int index = schema.getFlagIndex(column); index < schema.getEndIndex(column); index++) {
        selection.addRange(targetIndex++, minimums[index], maximums[index]);
      }
    }
    return selection;
  }

  public void addBatch(RowBatch batch) {
    rowCount += batch.getRowCount();
    for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
      Column column = batch.getColumn(columnIndex);
      int index = schema.getFlagIndex(columnIndex);
      addRange(index, 0, hasNull(column) ? 1 : 0);
      switch (column) {
        case LongColumn longs -> addValues(index + 1, longs.getValues(), column);
        case Int128Column decimals -> {
          addValues(index + 1, decimals.getHighWords(), column);
          addValues(index + 2, decimals.getLowWords(), column);
        }
        case BytesColumn bytes -> {
          entryCounts[columnIndex] += Math.min(bytes.getEntryCount(), bytes.getRowCount());
          if (rowCount > MAX_REPACKED_ROW_COUNT) {
            addRange(index + 1, 0, entryCounts[columnIndex]);
          }
        }
      }
    }
  }

  private static boolean hasNull(Column column) {
    boolean[] nulls = column.getNulls();
    boolean hasNull = false;
    for (int row = 0; nulls != null && row < column.getRowCount() && !hasNull; row++) {
      hasNull = nulls[row];
    }
    return hasNull;
  }

  private void addValues(int componentIndex, long[] values, Column column) {
    KeyComponent.Bounds bounds =
        new KeyComponent(values, column.getNulls()).computeBounds(column.getRowCount());
    addRange(componentIndex, bounds.min(), bounds.max());
  }

  private void addRange(int componentIndex, long min, long max) {
    minimums[componentIndex] = Math.min(minimums[componentIndex], min);
    maximums[componentIndex] = Math.max(maximums[componentIndex], max);
  }

  public int getRowCount() {
    return Math.toIntExact(rowCount);
  }

  /** Returns whether the 64-bit {@code column} has a value that is not NULL. */
  public boolean hasValues(int column) {
    return getMinimum(column) <= maximums[schema.getFlagIndex(column) + 1];
  }

  public long getMinimum(int column) {
    return minimums[schema.getFlagIndex(column) + 1];
  }

  /** Returns the maximum minus the minimum of the 64-bit {@code column}, as an unsigned number. */
  public long getSpan(int column) {
    return maximums[schema.getFlagIndex(column) + 1] - getMinimum(column);
  }

  /** Returns the range of each word of the fixed-width {@code column}, the high word first. */
  public List<WordRange> listWordRanges(int column) {
    return IntStream.range(schema.getFlagIndex(column) + 1, schema.getEndIndex(column))
        .mapToObj(
            index ->
                minimums[index] > maximums[index]
                    ? new WordRange(0, 0)
                    : new WordRange(
                        minimums[index],
                        Long.SIZE - Long.numberOfLeadingZeros(maximums[index] - minimums[index])))
        .toList();
  }

  /** Returns the size of a {@link GroupTable} of these keys, without their dictionaries. */
  public long computeGroupTableBytes() {
    KeyLayout layout = createLayout();
    return Long.BYTES * rowCount * layout.getWordCount()
        + GroupTable.computeIndexBytes(layout, getRowCount());
  }

  boolean hasByteStrings() {
    return schema.hasDictionary();
  }

  List<DataType> getTypes() {
    return types;
  }

  KeyLayout createLayout() {
    ValueRange[] ranges = new ValueRange[minimums.length];
    for (int index = 0; index < ranges.length; index++) {
      ranges[index] = ValueRange.UNSET.widenRange(minimums[index], maximums[index]);
    }
    return new KeyLayout(ranges);
  }
}
