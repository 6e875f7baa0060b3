package dev.keelson.connectors.table.publish;

import dev.keelson.connectors.table.format.FileEntry;
import dev.keelson.connectors.table.format.RetentionPolicy;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;

/**
 * Deletes the data files that were removed longer ago than their retention and than any job's pin.
 */
final class RetentionVacuum {
  /** The paths of staged and of rewritten files, relative to the table. */
  private static final Pattern KEELSON_PATH =
      Pattern.compile("/(job-[^/=]+|merged)/(.*/)?(part-|deletion_vector_)[^/]+");

  private final TableTarget target;
  private final RewrittenFiles rewrittenFiles;
  private final RetentionPolicy retention;
  private final long cutoffMillis;
  private final long supersededCutoffMillis;

  /** Files that were removed after {@code maxCutoffMillis} stay. */
  RetentionVacuum(
      TableTarget target,
      TableSnapshot snapshot,
      RewrittenFiles rewrittenFiles,
      long maxCutoffMillis) {
    this.target = target;
    this.rewrittenFiles = rewrittenFiles;

    retention = target.format().resolveRetention(snapshot);
    cutoffMillis = Math.min(maxCutoffMillis, computeCutoffMillis(retention.fileRetention()));
    supersededCutoffMillis =
        Math.min(maxCutoffMillis, computeCutoffMillis(retention.supersededFileRetention()));
  }

  /**
   * Returns whether {@code entry} is the tombstone of a file that this deletes. Other engines need
   * the rest.
   */
  boolean isExpired(FileEntry entry) {
    if (entry.isAdd()) {
      return false;
    }
    List<String> uris = entry.listUris();
    boolean expiresEarly =
        entry.isSuperseded()
            && (retention.hasShortHistory() || uris.stream().anyMatch(rewrittenFiles::containsUri));
    // The last URI is that of the deletion vector, if there is one. The data file then has further
    // tombstones.
    return entry.getDeletionMillis() <= (expiresEarly ? supersededCutoffMillis : cutoffMillis)
        && mayDeleteFile(uris.getLast());
  }

  private boolean mayDeleteFile(String uri) {
    return target.format().containsUri(uri)
        && (retention.deletesForeignFiles()
            || KEELSON_PATH.matcher(uri.substring(target.getTableUri().length())).matches());
  }

  /**
   * Returns whether a file that the log's snapshot does not refer to is needed by no pin and no
   * retention. Otherwise another engine's checkpoint may have dropped the tombstone of such a file.
   */
  static boolean hasAllRequiredTombstones(TableTarget target, TableLog log) {
    RetentionPolicy policy = target.format().resolveRetention(log.getSnapshot());
    Duration tombstoneRetention = policy.tombstoneRetention();
    return log.hasAllTombstones()
        || (target.getPinCutoffMillis()
                >= System.currentTimeMillis() - tombstoneRetention.toMillis()
            && policy
                .fileRetention()
                .filter(retention -> retention.compareTo(tombstoneRetention) <= 0)
                .isPresent());
  }

  /** Returns whether a file has expired. */
  boolean deleteExpiredFiles(TableLog log) {
    if (cutoffMillis == Long.MIN_VALUE && supersededCutoffMillis == Long.MIN_VALUE) {
      return false;
    }
    TableSnapshot snapshot = log.getSnapshot();
    AtomicBoolean hasExpiredFiles = new AtomicBoolean();
    snapshot.forEachEntry(entry -> hasExpiredFiles.compareAndSet(false, isExpired(entry)));
    if (!hasExpiredFiles.get()) {
      return false;
    }
    try (ExpiredFileDeleter deleter = new ExpiredFileDeleter(target, log)) {
      deleter.retainFiles(this::isExpired);
      snapshot.forEachEntry(
          entry -> {
            if (isExpired(entry)) {
              entry.listUris().stream().filter(this::mayDeleteFile).forEach(deleter::deleteFile);
            }
          });
      deleter.flushDeletions();
    }
    return true;
  }

  private static long computeCutoffMillis(Optional<Duration> duration) {
    return duration
        .map(retention -> System.currentTimeMillis() - retention.toMillis())
        .orElse(Long.MIN_VALUE);
  }
}
