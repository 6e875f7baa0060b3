package dev.keelson.connectors.table.format;

import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;

/** One part of a {@link TableChange}. */
public sealed interface TableUpdate {
  /**
   * Adds a staged file, an earlier file again, or a removed file with more deletes.
   *
   * @param changesData false if the change only moves rows between files
   */
  record AddFile(TableFile file, boolean changesData) implements TableUpdate {}

  /**
   * Removes a live file.
   *
   * @param isSuperseded see {@link FileEntry#isSuperseded}
   */
  record RemoveFile(TableFile file, boolean changesData, boolean isSuperseded)
      implements TableUpdate {}

  /** Adds a file to the change data feed. */
  record AddChangeFile(TableFile file) implements TableUpdate {}

  /** Sets {@code metadata}, which the change's base snapshot has derived. It precedes the files. */
  record SetMetadata(TableMetadata metadata) implements TableUpdate {}

  /** Makes the table reject lower tokens. */
  record RecordToken(FencingToken token) implements TableUpdate {}

  /** Sets the marker of the owner of {@code commit}. */
  record RecordMarker(SinkCommit commit, CommitMarker marker) implements TableUpdate {}

  record RecordLoad(String loadId) implements TableUpdate {}

  /** Records the version that the batch {@code commit} creates, for as long as its marker. */
  record RecordVersion(SinkCommit commit) implements TableUpdate {}

  /** Records the file that a stream job has added last, or with 0 that it is unknown. */
  record RecordLastFile(long fileId) implements TableUpdate {}

  /** Records that the table no longer holds the results of a stream job. */
  record ReleaseStream(String ownerId) implements TableUpdate {}
}
