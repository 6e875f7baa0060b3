package dev.keelson.connectors.table.format;

import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.protocol.connector.TableWriteFormat;
import dev.keelson.storage.ObjectStore;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One table of Parquet files, as its format stores it. The algorithms of {@code connectors.table}
 * know a format only through this package. Creating an instance makes no request. Thread-safe.
 *
 * <p>A format gets back only the snapshots, metadata and files that it has created, so these can
 * hold whatever the format must preserve, such as another engine's unknown fields.
 */
public interface TableFormat {
  FormatTerms getTerms();

  /** Returns the directory in which jobs stage the table's files. */
  String getTableUri();

  /** Returns the directory that a committer must be able to write besides the data files. */
  String getMetadataDirectoryUri();

  /** Returns the store of the table's files. Its credentials may differ from the cluster's. */
  ObjectStore getStore();

  ParquetFormat getFileFormat();

  /** Returns a log that has not read anything, and reserves its memory by {@code reservations}. */
  TableLog openLog(Supplier<MemoryReservation> reservations);

  TableHistory getHistory();

  /** Returns a writer that commits after the snapshot of {@code log}, and advances it. */
  LogWriter createLogWriter(TableLog log);

  /** Combines the table's options with the properties of {@code snapshot}. */
  RetentionPolicy resolveRetention(TableSnapshot snapshot);

  PartitionValueCheck getPartitionValueCheck();

  /** Returns false if the format would read an empty string in a partition column as NULL. */
  boolean allowsEmptyPartitionValues();

  /** Returns a writer of data files below {@code directoryUri}, which derives their partitions. */
  PartitionedWriter createFileWriter(
      TableWriteFormat writeFormat, TableLayout layout, String directoryUri, String writerName);

  DeletionVectorWriter createVectorWriter(String directoryUri);

  /**
   * Returns a test of whether a writer of the table may have created the file with a given URI
   * below the table's directory. VACUUM deletes no other file that the log does not name.
   */
  Predicate<String> createTableFileFilter(TableSnapshot snapshot);

  default String getDisplayName() {
    return getTerms().formatName() + " table " + getTableUri();
  }

  /** Returns whether {@code uri} is below the table. A log can refer to files of other tables. */
  default boolean containsUri(String uri) {
    return uri.startsWith(getTableUri() + "/")
        && TableFile.isNormalized(uri.substring(getTableUri().length() + 1));
  }
}
