package dev.keelson.connectors.table.format;

import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import java.util.List;
import java.util.Optional;

/**
 * What committers have recorded in a table, atomically with its rows. It survives other engines'
 * overwrites, restores and cleanups of the history.
 */
public interface TableMarkers {
  /** The {@code version} that a commit has created at {@code timeMillis}. */
  record VersionMarker(long version, long timeMillis) {}

  /** Returns the highest token of {@code clusterId}, which has epoch 0 if there is none. */
  FencingToken getToken(String clusterId);

  /**
   * Returns the marker of the owner of {@code commit}. Its sequence number is 0 after {@link
   * TableUpdate.ReleaseStream}.
   */
  Optional<CommitMarker> findMarker(SinkCommit commit);

  /** Returns whether the marker of the owner of {@code commit} is old, and can expire. */
  boolean needsRenewal(SinkCommit commit);

  boolean hasLoadMarker(String loadId);

  /** See {@link TableUpdate.RecordVersion}. */
  Optional<VersionMarker> findVersionMarker(SinkCommit commit);

  /** Returns the stream jobs whose results the table holds. */
  List<String> getStreamOwnerIds();

  /** See {@link TableUpdate.RecordLastFile}. */
  long getLastFileId();

  /** Throws {@code UNSUPPORTED} if the table could lose a marker while its commit is retried. */
  void checkRetention();

  /**
   * Throws {@code SINK_CONFLICT} if the marker of the owner of {@code commit} has outlasted a
   * rollback that is no commit in the {@link TableHistory}.
   */
  default void checkMarkerInHistory(SinkCommit commit) {}

  /**
   * Returns whether the table rejects each write that was sent with a token below {@code token}.
   */
  default boolean hasSeenToken(FencingToken token) {
    FencingToken recorded = getToken(token.clusterId());
    return !token.isAfter(recorded.epoch(), recorded.attempt());
  }

  /** Throws {@code STALE_EPOCH} if the table has seen a higher token than {@code token}. */
  default void checkToken(FencingToken token, String tableName) {
    FencingToken recorded = getToken(token.clusterId());
    FencingChecks.checkToken(token, recorded.epoch(), recorded.attempt(), tableName);
  }

  default CommitMarker getMarker(SinkCommit commit) {
    return findMarker(commit).orElse(CommitMarker.NONE);
  }

  /** Returns whether the log includes {@code commit}, even if the table was replaced later. */
  default boolean hasApplied(SinkCommit commit) {
    return findMarker(commit)
        .map(
            marker ->
                marker.sequenceNumber() >= commit.sequenceNumber() || marker.sequenceNumber() == 0)
        .orElse(commit.sequenceNumber() == 0);
  }
}
