package dev.keelson.spi;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The two columns that identify a stored row. A scan of a table definition with {@code has_row_ids}
 * emits them, and the writer of a removal takes them.
 */
public final class RowIds {
  /** Identifies the row's file. The value is opaque outside the connector. */
  public static final Field FILE = new Field("$row_file", DataType.VARBINARY);

  /** The index of the row in its file, counting rows that are marked as deleted too. */
  public static final Field POSITION = new Field("$row_position", DataType.BIGINT);

  public static final List<Field> COLUMNS = List.of(FILE, POSITION);

  private RowIds() {}

  /**
   * Tells, by index, which {@code rows} of a {@code ROW_CHANGES} sink are the old or the new
   * version of an updated row. A BOOLEAN column after the first {@code columnCount} has that,
   * unless the statement updates no row.
   */
  public static IntPredicate getUpdateFlags(RowBatch rows, int columnCount) {
    if (rows.getColumnCount() == columnCount) {
      return _ -> false;
    }
    LongColumn flags = rows.getLongColumn(columnCount);
    return rowIndex -> !flags.isNull(rowIndex) && flags.getLong(rowIndex) != 0;
  }
}
