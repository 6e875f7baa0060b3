package dev.keelson.connectors.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.SinkMarker;
import dev.keelson.spi.PendingWrites;
import dev.keelson.spi.publish.SinkCommit;

/**
 * What a sink records, atomically with the rows, about the last commit of one owner.
 *
 * @param sequenceNumber 0 if the sink holds no commit of the owner
 * @param digest distinguishes a repeated commit from another one with the same sequence number
 */
public record CommitMarker(long sequenceNumber, long digest) {
  public static final CommitMarker NONE = new CommitMarker(0, 0);

  public static CommitMarker ofCommit(SinkCommit commit) {
    return new CommitMarker(
        commit.sequenceNumber(), PendingWrites.computeDigest(commit.pendingWrites()));
  }

  public SinkMarker toSinkMarker() {
    return SinkMarker.newBuilder().setSequenceNumber(sequenceNumber).setDigest(digest).build();
  }

  /**
   * Returns true if the sink holds {@code commit}, and false if it holds its predecessor.
   *
   * @throws KeelsonException with {@code SINK_CONFLICT} if it holds neither
   */
  public boolean isApplied(SinkCommit commit, String tableName) {
    if (sequenceNumber < commit.sequenceNumber() - 1) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s holds commit %d of job %s; expected commit %d. It was replaced, or restored to an earlier state"
              .formatted(tableName, sequenceNumber, commit.ownerId(), commit.sequenceNumber() - 1));
    }
    if (sequenceNumber > commit.maxDecidedSequenceNumber()) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s holds commit %d of job %s, but the master log ends at commit %d, so the log was restored or has lost records. Start a new job on an empty table. This job resumes only on a backup of the table that has the marker of commit %d; RESTORE TABLE and deletions of rows keep the later marker"
              .formatted(
                  tableName,
                  sequenceNumber,
                  commit.ownerId(),
                  commit.maxDecidedSequenceNumber(),
                  commit.sequenceNumber() - 1));
    }
    // A batch job that runs again after the loss of log records stages its commit anew.
    if (commit.isStream()
        && sequenceNumber == commit.sequenceNumber()
        && !equals(ofCommit(commit))) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s holds a different commit %d of job %s, from another job that resumed it"
              .formatted(tableName, sequenceNumber, commit.ownerId()));
    }
    return sequenceNumber >= commit.sequenceNumber();
  }

  /**
   * Returns whether a batch commit still has to be verified, because the sink does not hold it. A
   * stream job is verified only at its submission, when the sink must hold exactly the preceding
   * commit.
   */
  public boolean checkPending(SinkCommit commit, String tableName) {
    if (commit.isStream() && sequenceNumber != commit.sequenceNumber() - 1) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s holds commit %d of job %s, but the checkpoint continues from commit %d; resume the job that wrote it last, or start a new job on an empty table"
              .formatted(tableName, sequenceNumber, commit.ownerId(), commit.sequenceNumber() - 1));
    }
    return sequenceNumber < commit.sequenceNumber();
  }
}
