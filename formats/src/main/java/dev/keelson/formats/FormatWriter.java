package dev.keelson.formats;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.protocol.connector.ColumnStatistics;
import java.util.List;

/** Encodes rows into one file, whose upload the caller completes. */
public interface FormatWriter extends BatchConsumer {
  /** Returns the approximate size that the file would have if it ended now. */
  long getWrittenBytes();

  void finishFile();

  /** After {@link #finishFile}, returns the statistics that the table records for the file. */
  default List<ColumnStatistics> listStatistics() {
    return List.of();
  }
}
