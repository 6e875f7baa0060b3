package dev.keelson.connectors.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.spi.option.BatchOptions;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import java.util.Collection;

/** The checks that every sink makes in the same atomic step as its write. */
public final class FencingChecks {
  private FencingChecks() {}

  /** Throws {@code STALE_EPOCH} if the table has seen a higher token than {@code token}. */
  public static void checkToken(
      FencingToken token, long tableEpoch, long tableAttempt, String tableName) {
    if (token.isBefore(tableEpoch, tableAttempt)) {
      if (tableAttempt == FencingToken.TAKEOVER_ATTEMPT) {
        throw new KeelsonException(
            ErrorCode.SINK_TAKEN_OVER,
            "Another cluster has resumed a savepoint of the job that wrote %s, so the table rejects this cluster. To write it again, stop the other cluster's job, create the file raft/restored in these masters' directories and restart them"
                .formatted(tableName));
      }
      throw new KeelsonException(
          ErrorCode.STALE_EPOCH,
          "%s has seen epoch %d, attempt %d, and rejects epoch %d, attempt %d. If the masters were restored from a backup, create the file raft/restored in their directories and restart them"
              .formatted(tableName, tableEpoch, tableAttempt, token.epoch(), token.attempt()));
    }
  }

  /**
   * Refuses a pending commit if the table has recorded its {@link SinkCommit#loadId}. The leader
   * admits a load key that has committed only if its log and its storage have lost that job.
   */
  public static void checkLoadKey(boolean hasLoadMarker, String tableName) {
    if (hasLoadMarker) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s holds the commit of another job with the same %s, which the cluster has lost in a restore. Check the script's tables, and load those that lack the rows with another key"
              .formatted(tableName, BatchOptions.LOAD_KEY));
    }
  }

  /** Refuses a stream commit to a table that holds the results of another stream job. */
  public static void checkStreamOwner(
      SinkCommit commit, Collection<String> streamOwnerIds, String tableName) {
    for (String ownerId : streamOwnerIds) {
      if (commit.isStream() && !ownerId.equals(commit.ownerId())) {
        throw new KeelsonException(
            ErrorCode.SINK_CONFLICT,
            "%s holds the results of stream job %s; continue that job with --resume, or write to another table. A materialized view continues with REFRESH, and needs another dead-letter table to be filled again"
                .formatted(tableName, ownerId));
      }
    }
  }
}
