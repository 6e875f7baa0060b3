package dev.keelson.connectors.table.format;

import com.google.common.hash.HashCode;
import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.protocol.connector.PartitionValue;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A data file together with the deletes that apply to it at one version, and so a set of rows.
 * Immutable. An implementation decodes its statistics only on demand.
 */
public interface TableFile {
  String getUri();

  /** Returns the file's location as the log spells it. Several paths can have one URI. */
  String getRecordedPath();

  /** Returns whether no other recorded path can name this file. */
  boolean hasCanonicalPath();

  /** Identifies the file's rows: it is a hash of the recorded path and of the deletes. */
  HashCode getKey();

  /** Returns 0 for a tombstone that omits the size. */
  long getSize();

  /** Returns a number, such as a time, that is higher for a file that was added later. */
  long getCreationOrder();

  /**
   * Returns values that are equal for files of one partition. Only {@link FileCodec} knows which
   * columns they determine.
   */
  List<PartitionValue> getPartitionValues();

  /** Returns the number of stored rows, including the deleted ones. */
  OptionalLong findRowCount();

  /** Returns an upper bound of how many stored rows are deleted. For a vector it is exact. */
  long getDeletedRowCount();

  /** Returns which of the stored rows a reader must skip. */
  Optional<DeletionVector> findDeletionVector();

  /** Returns the URI of the data file, followed by those of the files with its deletes. */
  List<String> listUris();

  /**
   * Returns this file with a staged {@code vector} in place of all its deletes. The file stores
   * {@code rowCount} rows.
   */
  TableFile withDeletionVector(DeletionVector vector, long rowCount);

  /**
   * Returns the file of a tombstone, which stores {@code rowCount} rows, so that it can be added.
   */
  TableFile withRowCount(long rowCount);

  /** Returns this file with only what a reader needs, for a caller that retains many. */
  TableFile withoutStatistics();

  static boolean isNormalized(String relativePath) {
    String segments = "/" + relativePath + "/";
    return !segments.contains("//") && !segments.contains("/./") && !segments.contains("/../");
  }
}
