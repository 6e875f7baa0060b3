package dev.keelson.spi;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import java.util.List;

/**
 * The two columns that identify a stored row. A scan of a table definition with {@code has_row_ids}
 * emits them, and {@link TableSink#createRowRemover} takes them.
 */
public final class RowIds {
  /** Identifies the row's file. The value is opaque outside the connector. */
  public static final Field FILE = new Field("$row_file", DataType.VARBINARY);

  /** The index of the row in its file, counting rows that are marked as deleted too. */
  public static final Field POSITION = new Field("$row_position", DataType.BIGINT);

  public static final List<Field> COLUMNS = List.of(FILE, POSITION);

  private RowIds() {}
}
