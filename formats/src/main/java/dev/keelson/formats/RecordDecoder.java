package dev.keelson.formats;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.spi.read.FieldPath;
import java.util.Set;

/** Decodes the records of one format into rows, a group at a time. One thread calls it. */
public interface RecordDecoder {
  /**
   * Buffers one row for each well-formed record, in order, and reports each other record to {@link
   * RecordGroup#addError}. The caller keeps the buffered rows within {@link
   * RowBatch#TARGET_ROW_COUNT}.
   */
  void decodeRecords(RecordGroup records);

  /** Emits the buffered rows as one batch, unless there are none. */
  void flushRows(BatchConsumer output);

  /**
   * Allows NULL in place of the values of {@code fields} from now on. It does not change which
   * records are malformed.
   */
  default void setUnreadFields(Set<FieldPath> fields) {}
}
