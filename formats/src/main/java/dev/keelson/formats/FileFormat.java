package dev.keelson.formats;

import dev.keelson.columnar.Field;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.protocol.connector.FieldIdMapping;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUpload;
import java.util.List;
import java.util.Map;

/** Reads and writes the files of a table. Implementations are thread-safe. */
public interface FileFormat {
  /** Returns the end of the names of written files, such as {@code .parquet}. */
  String getFileSuffix();

  /** Returns the union of the columns of {@code sampledFiles}, which is not empty. */
  List<Field> inferColumns(List<ObjectMetadata> sampledFiles);

  /** Returns the named columns of one file of a table whose columns are already inferred. */
  default List<Field> readNamedColumns(ObjectMetadata file) {
    return inferColumns(List.of(file));
  }

  /** Returns whether the metadata of {@code file} shows that it has no value of {@code column}. */
  default boolean lacksColumn(ObjectMetadata file, Field column) {
    return false;
  }

  /**
   * Returns the unit of each duration in {@code columns} that {@code file} stores as a plain
   * integer, by the path of its column.
   */
  default Map<String, String> readDurationUnits(ObjectMetadata file, List<Field> columns) {
    return Map.of();
  }

  /**
   * Returns a format that finds the fields of files by {@code mapping}, instead of by their names.
   */
  default FileFormat withFieldIds(FieldIdMapping mapping) {
    throw new UnsupportedOperationException("Only Parquet files have field ids");
  }

  /** Returns whether {@code file} is text of only whitespace, and so has not even a header. */
  default boolean isBlank(ObjectMetadata file) {
    return false;
  }

  /** Returns the independently readable parts of {@code file} that may match {@code filter}. */
  List<FileRange> listRanges(ObjectMetadata file, List<Field> columns, RangeFilter filter);

  /** Returns false only if no row of the bytes {@code [start, end)} can match {@code filter}. */
  default boolean canMatch(ObjectMetadata file, long start, long end, RangeFilter filter) {
    return true;
  }

  /**
   * Returns what the statistics of {@code file} tell about {@code column}, for each of its parts.
   */
  default List<ValueRange> readValueRanges(ObjectMetadata file, Field column) {
    return List.of(ValueRange.UNKNOWN);
  }

  /**
   * Returns whether the metadata of {@code file} suggests that few values of {@code column} repeat.
   */
  default boolean hasMostlyDistinctValues(ObjectMetadata file, Field column) {
    return false;
  }

  /**
   * Returns whether {@link #listRanges} reads the file, and any byte ranges that cover it are
   * valid.
   */
  default boolean needsMetadataToSplit() {
    return false;
  }

  /**
   * Opens a reader whose splits are {@code reads}. It accounts for its buffers in {@code memory}.
   */
  SplitReader openReader(List<FileRead> reads, MemoryReservation memory);

  /** Throws if the format cannot store one of {@code columns}. */
  void validateWritableColumns(List<Field> columns);

  FormatWriter createWriter(List<Field> columns, ObjectUpload output);
}
