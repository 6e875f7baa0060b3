package dev.keelson.formats;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.spi.read.FieldPath;
import java.util.Optional;
import java.util.Set;

/** Decodes the records of one format into rows, a group at a time. One thread calls it. */
public interface RecordDecoder {
  /**
   * Buffers one row for each well-formed record, in order, and reports each other record to {@link
   * RecordGroup#addError}. The caller keeps the buffered rows within {@link
   * RowBatch#TARGET_ROW_COUNT}.
   */
  void decodeRecords(RecordGroup records);

  /**
   * Like {@link #decodeRecords}, but buffers no row and returns false if one of {@code records} has
   * to be split by {@link #findRecordEnd}.
   */
  default boolean tryDecodeLines(RecordGroup records) {
    decodeRecords(records);
    return true;
  }

  /** Returns the end of the first record in the padded line {@code bytes[start..end)}. */
  default int findRecordEnd(byte[] bytes, int start, int end) {
    return end;
  }

  /**
   * Returns, without blocking, why the record {@code bytes[start..end)} cannot be decoded yet, such
   * as an unreachable schema registry. The caller must have had an empty result for each record
   * that it decodes.
   */
  default Optional<String> findWaitCause(byte[] bytes, int start, int end) {
    return Optional.empty();
  }

  /** Emits the buffered rows as one batch, unless there are none. */
  void flushRows(BatchConsumer output);

  /**
   * Allows NULL in place of the values of {@code fields} from now on. It does not change which
   * records are malformed.
   */
  default void setUnreadFields(Set<FieldPath> fields) {}
}
