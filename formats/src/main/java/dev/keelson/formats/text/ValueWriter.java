package dev.keelson.formats.text;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.text.FastValueWriter;

/**
 * Writes the text of scalars as {@link ValueText} spells it, with binary values in Base64. The
 * common types skip the conversion to Java objects.
 */
public final class ValueWriter {
  private ValueWriter() {}

  /** Writes a scalar that is not NULL. */
  public static void writeValue(DataType type, Column column, int rowIndex, ByteWriter output) {
    if (!tryWriteLong(type, column, rowIndex, output)) {
      TextValues.writeUtf8(
          TextValues.formatObject(ColumnValues.getObject(type, column, rowIndex)), output);
    }
  }

  private static boolean tryWriteLong(
      DataType type, Column column, int rowIndex, ByteWriter output) {
    if (column instanceof Int128Column decimals) {
      long unscaled = decimals.getLowWords()[rowIndex];
      return decimals.getHighWords()[rowIndex] == unscaled >> (Long.SIZE - 1)
          && type.scale() <= DataType.MAX_LONG_DECIMAL_PRECISION
          && FastValueWriter.tryWriteLong(type, unscaled, output);
    }
    return column instanceof LongColumn longs
        && FastValueWriter.tryWriteLong(type, longs.getLong(rowIndex), output);
  }
}
