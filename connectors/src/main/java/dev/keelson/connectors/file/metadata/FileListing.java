package dev.keelson.connectors.file.metadata;

import dev.keelson.columnar.Field;
import dev.keelson.formats.RangeFilter;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.spi.Delivery;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** One version of a table that consists of files. */
public interface FileListing {
  List<Field> inferColumns();

  /** Returns whether {@link #inferColumns} reads only some files, and so may miss a column. */
  default boolean isSchemaSampled() {
    return false;
  }

  /** Returns whether each file defines the units of its durations itself. */
  default boolean mayMixUnits() {
    return false;
  }

  default Optional<Delivery> findDelivery(BooleanSupplier isMissingFiles) {
    return Optional.empty();
  }

  /** See {@code TableSource.Bounded.findEmptyExport}. */
  default Optional<String> findEmptyExport(RangeFilter filter) {
    return Optional.empty();
  }

  /** Returns what the user must know about the files that were skipped. */
  default List<String> listWarnings() {
    return List.of();
  }

  /** Throws if the table has no values for one of the declared {@code columns}. */
  default void validateColumns(List<Field> columns) {}

  /** Returns {@link #selectSample} of the table's files. */
  List<DataFile> sampleFiles(int count);

  /** Returns {@code count} evenly spaced files, including the first and the last. */
  static <T> List<T> selectSample(List<T> files, int count) {
    return files.size() <= count
        ? files
        : LongStream.range(0, count)
            .mapToObj(index -> files.get((int) (index * (files.size() - 1) / (count - 1))))
            .toList();
  }

  /** Emits, in a fixed order, the files that may match {@code filter}, without bounds. */
  void forEachFile(RangeFilter filter, Consumer<FileSplit> output);

  /** Returns some of the emitted {@code files} with their versions, which those may lack. */
  default List<DataFile> resolveFiles(List<FileSplit> files) {
    return files.stream().map(DataFile::ofSplit).toList();
  }
}
