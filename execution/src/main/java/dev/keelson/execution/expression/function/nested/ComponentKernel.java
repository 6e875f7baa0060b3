package dev.keelson.execution.expression.function.nested;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.NestedValues;
import dev.keelson.execution.expression.function.kernel.ExpressionMemory;
import dev.keelson.execution.expression.function.kernel.Kernel;
import org.jspecify.annotations.Nullable;

/**
 * Extracts one field of ROW values, one element of ARRAY values or the value of one key of MAP
 * values, without decoding the others.
 */
final class ComponentKernel implements Kernel {
  private final ColumnLayout[] layouts;
  private final long componentIndex;
  private final ColumnLayout layout;

  /** For a MAP, the encoded key. */
  private byte @Nullable [] key;

  /** Returns a kernel for the key in the first row of {@code keys}, which is not NULL. */
  static ComponentKernel forMapKey(DataType type, Column keys) {
    ByteWriter encodedKey = new ByteWriter(32);
    NestedValues.writeComponent(keys, 0, encodedKey);
    ComponentKernel kernel = new ComponentKernel(type, 1);
    kernel.key = encodedKey.toByteArray();
    return kernel;
  }

  ComponentKernel(DataType type, long componentIndex) {
    this.componentIndex = componentIndex;
    layouts =
        type.fields().stream().map(field -> field.type().getLayout()).toArray(ColumnLayout[]::new);
    layout = layouts[(int) (componentIndex % layouts.length)];
  }

  @Override
  public boolean readsArgument(int argumentIndex) {
    return argumentIndex == 0;
  }

  @Override
  public Column computeColumn(Column[] arguments, int rowCount) {
    BytesColumn rows = (BytesColumn) arguments[0];
    byte[] data = rows.getData();
    int[] starts = new int[rowCount];
    boolean[] nulls = new boolean[rowCount];
    boolean hasNull = false;
    for (int row = 0; row < rowCount; row++) {
      starts[row] =
          key == null
              ? NestedValues.findComponent(
                  data, rows.getStart(row), rows.getEnd(row), layouts, componentIndex)
              : NestedValues.findMapValue(data, rows.getStart(row), rows.getEnd(row), layouts, key);
      nulls[row] = starts[row] == NestedValues.NULL_COMPONENT;
      hasNull |= nulls[row];
    }
    boolean[] nullFlags = hasNull ? nulls : null;
    return switch (layout) {
      case LONG -> new LongColumn(rowCount, readWords(data, starts, 0), nullFlags);
      case INT128 ->
          new Int128Column(
              rowCount, readWords(data, starts, 0), readWords(data, starts, Long.BYTES), nullFlags);
      case BYTES -> readStrings(data, starts, nullFlags);
    };
  }

  private static long[] readWords(byte[] data, int[] starts, int wordOffset) {
    long[] words = new long[starts.length];
    for (int row = 0; row < words.length; row++) {
      if (starts[row] != NestedValues.NULL_COMPONENT) {
        words[row] = LittleEndian.getLong(data, starts[row] + wordOffset);
      }
    }
    return words;
  }

  /** Overwrites {@code starts}. */
  private static BytesColumn readStrings(byte[] data, int[] starts, boolean @Nullable [] nulls) {
    int[] offsets = new int[starts.length + 1];
    long byteCount = 0;
    for (int row = 0; row < starts.length; row++) {
      if (starts[row] == NestedValues.NULL_COMPONENT) {
        starts[row] = 0;
      } else {
        ByteReader input = new ByteReader(data, starts[row], data.length);
        byteCount += input.readVarint();
        starts[row] = input.getPosition();
      }
      offsets[row + 1] = (int) byteCount;
    }
    ExpressionMemory.reserveBytes(byteCount);
    byte[] strings = new byte[Math.toIntExact(byteCount)];
    for (int row = 0; row < starts.length; row++) {
      System.arraycopy(data, starts[row], strings, offsets[row], offsets[row + 1] - offsets[row]);
    }
    return new BytesColumn(starts.length, strings, offsets, nulls);
  }
}
