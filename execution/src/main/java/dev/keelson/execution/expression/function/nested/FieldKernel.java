package dev.keelson.execution.expression.function.nested;

import dev.keelson.columnar.ByteReader;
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

/** Extracts one field of ROW values, without decoding the others. */
final class FieldKernel implements Kernel {
  private final ColumnLayout[] precedingLayouts;
  private final ColumnLayout layout;

  FieldKernel(DataType rowType, int fieldIndex) {
    precedingLayouts =
        rowType.fields().subList(0, fieldIndex).stream()
            .map(field -> field.type().getLayout())
            .toArray(ColumnLayout[]::new);
    layout = rowType.fields().get(fieldIndex).type().getLayout();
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
      // In a dictionary, the entry that NULL rows refer to is empty, but has no NULL flag.
      int start = rows.getStart(row);
      starts[row] =
          start == rows.getEnd(row)
              ? NestedValues.NULL_COMPONENT
              : NestedValues.findComponent(data, start, precedingLayouts);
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
