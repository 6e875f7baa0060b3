package dev.keelson.connectors.table.format;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import java.util.function.Predicate;

/** Creates the versions of a table after the snapshot of one {@link TableLog}. Not thread-safe. */
public interface LogWriter extends AutoCloseable {
  /**
   * Applies {@code change} atomically, only if the log's snapshot is the latest version, so
   * whatever the caller has checked on that snapshot holds. Each change creates a version, also one
   * without files. It sends one write, never repeats it, and deletes no data file.
   *
   * <p>After true, the log's snapshot is the new version. After false or an exception, only a
   * refreshed snapshot tells whether the table has the change.
   *
   * @param beforeWrite runs after all updates, right before the request that can make the change
   *     visible. If it throws, that request is not sent.
   */
  boolean tryCommit(TableChange change, Runnable beforeWrite);

  /**
   * Returns whether the last write, which has thrown {@code failure}, has not been applied and can
   * no longer be.
   */
  boolean hasWriteFailed(KeelsonException failure);

  /**
   * Commits what an earlier release's table needs before further commits, if anything. Returns like
   * {@link #tryCommit}.
   */
  default boolean tryMigrateTable(FencingToken token) {
    return true;
  }

  /**
   * Tells that the log's snapshot includes {@code commit}. A failure is only logged.
   *
   * @param isCreated whether this writer has just created it, and so it is the snapshot's version
   */
  default void recordPublishedCommit(SinkCommit commit, boolean isCreated) {}

  /** Returns whether the log has grown enough that {@link #compactLog} should follow a commit. */
  boolean isLogCompactionDue();

  /**
   * Makes the log's snapshot quick to load. It drops the old markers of batch jobs, and the
   * tombstones that match {@code isExpired}, whose files the caller has deleted.
   */
  void compactLog(Predicate<FileEntry> isExpired);

  /**
   * Deletes the versions that have outlived their retention, except those that were current after
   * {@code pinCutoffMillis}.
   *
   * @param isInBackground whether the call may return first or skip the work, and only logs a
   *     failure
   */
  void expireHistory(long pinCutoffMillis, boolean isInBackground);

  /** Does not close the log. */
  @Override
  void close();
}
