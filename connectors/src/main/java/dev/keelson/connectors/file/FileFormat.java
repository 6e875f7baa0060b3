package dev.keelson.connectors.file;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Field;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUpload;
import java.util.List;

/** Reads and writes the files of a table. Implementations are thread-safe. */
public interface FileFormat {
  /** Returns the end of the names of written files, such as {@code .parquet}. */
  String getFileSuffix();

  List<Field> inferColumns(ObjectMetadata file);

  /** Returns the independently readable parts of {@code file} that may match {@code filter}. */
  List<FileRange> listRanges(ObjectMetadata file, List<Field> columns, RangeFilter filter);

  /**
   * Returns what the statistics of {@code file} tell about {@code column}, for each of its parts.
   */
  default List<ValueRange> readValueRanges(ObjectMetadata file, Field column) {
    return List.of(ValueRange.UNKNOWN);
  }

  /**
   * Returns whether {@link #listRanges} reads the file, and any byte ranges that cover it are
   * valid.
   */
  default boolean needsMetadataToSplit() {
    return false;
  }

  /** Announces a later {@link #readRange} with the same arguments. */
  default void prefetchRange(ObjectMetadata file, long start, long end, List<Field> columns) {}

  /** Emits {@code columns} of the rows of a {@link FileRange}. */
  void readRange(
      ObjectMetadata file, long start, long end, List<Field> columns, BatchConsumer output);

  /** Throws if the format cannot store one of {@code columns}. */
  void validateWritableColumns(List<Field> columns);

  FormatWriter createWriter(List<Field> columns, ObjectUpload output);
}
