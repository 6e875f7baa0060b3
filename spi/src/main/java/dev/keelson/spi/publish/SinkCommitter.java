package dev.keelson.spi.publish;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.SinkMarker;
import java.util.List;

/**
 * Changes one table on behalf of one publisher, which runs on a worker. One thread at a time calls
 * it. Each write checks the publisher's {@link FencingToken} atomically, and throws {@code
 * STALE_EPOCH} if the table has seen a higher one. A committer reserves its memory through {@code
 * ConnectorContext.createMemoryReservation}, and releases it at the latest in {@link #close}.
 */
public interface SinkCommitter extends AutoCloseable {
  /** Makes the table reject lower tokens. Never creates the table. */
  void fenceTable();

  /**
   * Throws if {@code commit} could not be published: unreachable server, missing file, other
   * schema, no write access, or another stream owner. Changes nothing that a reader sees. It is
   * called before the leader decides a batch commit.
   */
  void verifyCommit(SinkCommit commit);

  /**
   * Verifies a job's first commit at the submission, without its pending writes. Other jobs may be
   * committing to the table.
   */
  default void verifySubmission(SinkCommit commit) {
    verifyCommit(commit);
  }

  /**
   * Adds those of the declared, nullable columns {@code columnNames} that the table lacks. Other
   * jobs may be committing to it.
   */
  default void addColumns(List<String> columnNames) {
    throw new UnsupportedOperationException("The table reports no missing columns");
  }

  /** Verifies the commits of a transaction group together. This is the first member's committer. */
  default void verifyGroup(List<GroupMember> members) {
    verifyCommit(Iterables.getOnlyElement(members).commit());
  }

  /**
   * Publishes the commits of a transaction group in one atomic step. This is the first member's
   * committer.
   */
  default void publishGroup(List<GroupMember> members) {
    GroupMember member = Iterables.getOnlyElement(members);
    member
        .rejectedRowHandler()
        .ifPresentOrElse(
            handler -> publishAcceptedRows(member.commit(), handler),
            () -> publishCommit(member.commit()));
  }

  /**
   * Applies {@code commit} exactly once; repeating the call is harmless. Returning means applied.
   * An error of the category {@code REQUEST} or {@code DATA} means rejected: {@code ROW_REJECTED}
   * if the table does not accept one of the rows, or {@code SINK_CONFLICT} if it does not hold the
   * commit's predecessor. After any other error, such as {@code SERVICE_UNAVAILABLE}, the call is
   * repeated. The committer reports its progress to {@link SinkCommit#writeTracker}, from which the
   * leader learns whether a failed call may have applied the commit.
   */
  void publishCommit(SinkCommit commit);

  /**
   * Applies a stream's {@code commit} as {@link #publishCommit} does, but gives the rows that would
   * cause {@code ROW_REJECTED} to {@code handler} and applies the others. The table's marker is
   * that of the whole commit. The default suits a table that accepts every row.
   */
  default void publishAcceptedRows(SinkCommit commit, RejectedRowHandler handler) {
    publishCommit(commit);
  }

  /**
   * Deletes the expired files after the {@code commit} of a VACUUM is published. The context's pins
   * were collected after the publication, so they include every job that reads an earlier version.
   * Repeating the call is harmless.
   *
   * @return warnings about the files that stay
   */
  default List<String> deleteExpiredFiles(SinkCommit commit) {
    return List.of();
  }

  /**
   * Keeps the table's record of {@code lastCommit} from expiring. It is called for each checkpoint
   * that has nothing for this table; {@code lastCommit} has no pending writes.
   */
  default void renewMarker(SinkCommit lastCommit) {}

  /**
   * Returns the table's current problems that do not stop a stream job, for the job's status. It is
   * called after each checkpoint, and must not block.
   */
  default List<String> pollWarnings() {
    return List.of();
  }

  /**
   * Ends the writes of a job that has finished without its decided commit. It is repeated until the
   * table is reachable, which may be in the middle of its restore.
   *
   * @param isCommitInDoubt whether a write that has been sent may still apply the commit
   */
  default void abortPendingWrites(boolean isCommitInDoubt) {
    if (isCommitInDoubt) {
      fenceTable();
    }
  }

  /**
   * Fences the table, and returns whether it has applied {@code commit}, which has no pending
   * writes. The result is final: after false, no write with a lower token can apply the commit.
   * Throws {@code SINK_CONFLICT} if the table will never show the outcome, and any other error if
   * it does not show it yet.
   */
  boolean probeCommit(SinkCommit commit);

  /**
   * Like {@link #probeCommit}, if the caller knows that no write of {@code commit} can still
   * arrive. A table that cannot be fenced, because it does not exist, then has a final result too.
   */
  default boolean probeCommitWithoutPendingWrite(SinkCommit commit) {
    return probeCommit(commit);
  }

  /**
   * Returns the table's marker of the stream that owns {@code commit}, whose sequence number is 0
   * if there is none. Changes nothing.
   */
  default SinkMarker readStreamMarker(SinkCommit commit) {
    throw new KeelsonException(ErrorCode.UNSUPPORTED, "The table keeps no marker of a stream job");
  }

  /**
   * Deletes what the writers of an ended job staged, except what has been or is to be published.
   *
   * @param decidedWrites read from storage like {@link SinkCommit#pendingWrites}
   */
  void deleteStagedData(String jobId, Iterable<ByteString> decidedWrites);

  /**
   * Deletes staged data, but nothing that a table which lacks {@code publishedCommits} may need.
   *
   * @param publishedCommits the last commits that are known to be published, without their writes
   */
  default void deleteStagedData(
      String jobId, Iterable<ByteString> decidedWrites, List<SinkCommit> publishedCommits) {
    deleteStagedData(jobId, decidedWrites);
  }

  @Override
  void close();
}
