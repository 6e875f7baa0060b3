package dev.keelson.formats;

import dev.keelson.columnar.Field;
import java.util.List;

/** The encoding of the keys or the values of a table's records, with its options. */
@FunctionalInterface
public interface RecordFormat {
  /**
   * Creates a decoder of some of the columns for which the format was parsed. It may read from
   * storage.
   */
  RecordDecoder createDecoder(List<Field> columns);

  /**
   * At submission, throws if the format can tell that it will not supply its columns. It may read
   * from storage.
   */
  default void validateColumns() {}
}
