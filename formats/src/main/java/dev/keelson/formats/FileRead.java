package dev.keelson.formats;

import dev.keelson.columnar.Field;
import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.storage.ObjectMetadata;
import java.util.List;
import java.util.Optional;

/**
 * The {@code columns} of the rows of a {@link FileRange} of {@code file}.
 *
 * @param deletionVector only a Parquet file has one
 * @param isSchemaInferred whether the columns are the union of those of several files
 * @param selectsAllColumns whether a star selects the inferred columns, so that a value outside
 *     them is an error
 */
public record FileRead(
    ObjectMetadata file,
    long start,
    long end,
    List<Field> columns,
    Optional<DeletionVector> deletionVector,
    boolean isSchemaInferred,
    boolean selectsAllColumns) {
  public FileRead(
      ObjectMetadata file,
      long start,
      long end,
      List<Field> columns,
      Optional<DeletionVector> deletionVector) {
    this(file, start, end, columns, deletionVector, false, false);
  }
}
