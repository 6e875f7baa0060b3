package dev.keelson.connectors.table.format;

import dev.keelson.formats.RangeFilter;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.connector.StagedFile;
import java.util.List;

/**
 * Interprets the files of a table by one version of its schema and partitioning. Splits, staged
 * files and filters have that version's names of the columns. Thread-safe.
 */
public interface FileCodec {

  /** Returns the values of the columns that the partition of {@code file} determines. */
  List<PartitionValue> getPartitionValues(TableFile file);

  /** Returns all that a reader of the whole file needs, except for its object version. */
  FileSplit describeFile(TableFile file);

  FileSplit describeFile(StagedFile file);

  /** Returns {@code file} as a commit would add it. */
  TableFile convertStagedFile(StagedFile file);

  /** Returns false only if no row in the partition of {@code file} can satisfy {@code filter}. */
  boolean canMatchPartition(TableFile file, RangeFilter filter);

  /** Returns false only if the statistics and the partition of {@code file} rule out a match. */
  boolean canMatch(TableFile file, RangeFilter filter);
}
