package dev.keelson.connectors.table.format;

import dev.keelson.columnar.Field;
import dev.keelson.protocol.connector.FileSplit;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Handles partition values whose text is ambiguous, such as a time without a zone. The defaults
 * suit a format that stores typed values.
 */
public interface PartitionValueCheck {
  PartitionValueCheck NONE = new PartitionValueCheck() {};

  /** Throws if a value of {@code usedColumns} in any file is ambiguous. Returns warnings. */
  default List<String> checkTable(TableSnapshot snapshot, List<Field> usedColumns) {
    return List.of();
  }

  /** Returns a check like {@link #checkTable} for one file of a table with {@code metadata}. */
  default Consumer<FileSplit> createFileCheck(TableMetadata metadata, List<Field> usedColumns) {
    return _ -> {};
  }

  /**
   * Returns a test for the files whose partition values a writer cannot derive from their rows. No
   * file may mix their rows with those of others.
   */
  default Predicate<TableFile> createAmbiguityFilter(TableMetadata metadata) {
    return _ -> false;
  }

  /**
   * Returns whether a copy of the rows of {@code originals} takes over their partition values, in
   * place of those that its writer has derived.
   */
  default boolean keepsValuesInCopy(List<FileSplit> originals) {
    return true;
  }
}
