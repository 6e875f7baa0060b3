package dev.keelson.connectors.table.format;

import java.util.Optional;

/**
 * A cursor on the versions of a table, which keeps what it has read. Not thread-safe.
 *
 * <p>A snapshot is valid only until its log loads or creates another version. Its {@link
 * TableMetadata} and its files stay valid.
 */
public interface TableLog extends AutoCloseable {
  /** Returns the latest version, or a snapshot that does not exist. */
  TableSnapshot refreshSnapshot();

  /** Returns the state at {@code version}, or nothing if the log cannot reconstruct it. */
  Optional<TableSnapshot> loadVersion(long version);

  /** Returns the last version that this instance has loaded or created. */
  TableSnapshot getSnapshot();

  /** Makes the next refresh ignore what this instance has read. */
  void clearSnapshot();

  /** Returns false if the snapshot's version has expired, or the table was deleted or replaced. */
  boolean isSnapshotStored();

  /**
   * Returns whether the snapshot has a tombstone for each file that was ever removed. Otherwise it
   * has those within {@link RetentionPolicy#tombstoneRetention}.
   */
  boolean hasAllTombstones();

  /** Throws {@code SINK_CONFLICT} if another writer has overwritten a commit up to the snapshot. */
  void verifyCommits();

  @Override
  void close();
}
