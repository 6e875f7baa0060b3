package dev.keelson.connectors.delta.publish;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaLogFiles;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.metadata.DeltaTransactions;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a table quick to read and its storage bounded: compacts small files, writes log checkpoints
 * and deletes expired files. None of it changes the rows, so a failure is only logged.
 */
final class DeltaMaintenance implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeltaMaintenance.class);
  private static final int CHECKPOINT_INTERVAL = 100;

  /** A cleanup lists the whole log, so a stream runs only this many per retention period. */
  private static final int LOG_CLEANUPS_PER_RETENTION = 8;

  /** A file's deletion time precedes its commit, and may come from another master's clock. */
  private static final Duration PIN_MARGIN = Duration.ofMinutes(10);

  private final DeltaTarget target;
  private final DeltaLog log;
  private final RewrittenFiles rewrittenFiles;
  private final DeltaCompactor compactor;
  private boolean mayHaveOrphans = true;
  private @Nullable Future<?> logCleanup;
  private long nextLogCleanupMillis;

  DeltaMaintenance(DeltaTarget target, DeltaLog log, RewrittenFiles rewrittenFiles) {
    this.target = target;
    this.log = log;
    this.rewrittenFiles = rewrittenFiles;
    this.compactor = new DeltaCompactor(target, rewrittenFiles);
  }

  /** Tells that a commit, which may have rewritten files, has failed or has an unknown outcome. */
  void reportFailedCommit() {
    mayHaveOrphans = true;
  }

  /** Runs right after this leader has created the version of {@code snapshot}. */
  void maintainTable(DeltaSnapshot snapshot, boolean isStream) {
    runLoggingFailure(
        () -> {
          if ((isStream || target.mode() == SinkDefinition.Mode.UPSERT)
              && !maintainRewrites(snapshot, isStream)) {
            return;
          }
          boolean isCheckpointDue =
              snapshot.getVersion() - log.getCheckpointVersion() >= CHECKPOINT_INTERVAL;
          // A nightly job would reach a checkpoint only every few months.
          boolean hasDeletedFiles =
              (isCheckpointDue || !isStream) && deleteExpiredDataFiles(snapshot, isStream);
          if (isCheckpointDue || hasDeletedFiles) {
            DeltaTransactions.expireBatchMarkers(snapshot);
            log.writeCheckpoint();
            target
                .retention()
                .findLogRetention(snapshot)
                .ifPresent(retention -> cleanLog(retention, isStream));
          }
        });
  }

  @Override
  public void close() {
    if (logCleanup != null) {
      logCleanup.cancel(true);
    }
    runLoggingFailure(compactor::cancelRewrite);
  }

  /** Returns false if {@code snapshot} is no longer known to be the latest. */
  private boolean maintainRewrites(DeltaSnapshot snapshot, boolean compactsFiles) {
    FileChanges compaction = compactor.takeResult().orElse(null);
    if (compaction != null) {
      if (!compaction.removedFiles().stream().allMatch(snapshot::containsFile)) {
        compaction.deleteAddedFiles(target.getStore());
      } else if (!log.tryCommit("OPTIMIZE", compaction.createEntries(target.tableUri(), false))) {
        reportFailedCommit();
        return false;
      }
    }
    if (compactor.isIdle() && mayHaveOrphans) {
      rewrittenFiles.deleteOrphans(snapshot);
      mayHaveOrphans = false;
    }
    if (compactor.isIdle() && compactsFiles) {
      compactor.startRewrite(snapshot);
    }
    return true;
  }

  /** Returns whether a tombstone has expired. The next checkpoint omits those that have. */
  private boolean deleteExpiredDataFiles(DeltaSnapshot snapshot, boolean isStream) {
    long cutoffMillis = computeCutoffMillis(snapshot, false);
    long rewriteCutoffMillis = computeCutoffMillis(snapshot, isStream);
    Map<String, JsonNode> tombstones = snapshot.getTombstones();
    List<String> expiredUris =
        tombstones.entrySet().stream()
            .filter(
                entry ->
                    entry.getValue().path("deletionTimestamp").asLong(Long.MAX_VALUE)
                        <= (rewrittenFiles.containsUri(entry.getKey())
                            ? rewriteCutoffMillis
                            : cutoffMillis))
            .map(Map.Entry::getKey)
            .toList();
    List<String> deletedUris = expiredUris.stream().filter(this::isInsideTable).toList();
    target.getStore().deleteObjects(deletedUris);
    deletedUris.stream()
        .map(ObjectUris::getParentUri)
        .distinct()
        .forEach(this::deleteEmptyDirectories);
    expiredUris.forEach(tombstones::remove);
    return !expiredUris.isEmpty();
  }

  private long computeCutoffMillis(DeltaSnapshot snapshot, boolean isStreamRewrite) {
    return Math.min(
        target
            .retention()
            .findVacuumRetention(snapshot, isStreamRewrite)
            .map(retention -> System.currentTimeMillis() - retention.toMillis())
            .orElse(0L),
        target.context().pins().findOldestPinMillis(target.tableUri()).orElse(Long.MAX_VALUE)
            - PIN_MARGIN.toMillis());
  }

  private void deleteEmptyDirectories(String directoryUri) {
    for (String uri = directoryUri; isInsideTable(uri); uri = ObjectUris.getParentUri(uri)) {
      StagedFiles.deleteEmptyDirectory(uri);
    }
  }

  /** A batch job's committer is closed after its commit, so it cannot leave this to a thread. */
  private void cleanLog(Duration retention, boolean isInBackground) {
    long nowMillis = System.currentTimeMillis();
    long cutoffMillis = nowMillis - retention.toMillis();
    DeltaLogFiles files = log.getFiles();
    if (!isInBackground) {
      files.deleteExpiredFiles(cutoffMillis);
    } else if (nowMillis >= nextLogCleanupMillis && (logCleanup == null || logCleanup.isDone())) {
      nextLogCleanupMillis = nowMillis + retention.toMillis() / LOG_CLEANUPS_PER_RETENTION;
      logCleanup =
          ParallelRequests.startRequest(
              Executors.callable(
                  () -> {
                    try {
                      files.deleteExpiredFiles(cutoffMillis);
                    } catch (KeelsonException e) {
                      logFailure(e);
                    }
                  }));
    }
  }

  private void runLoggingFailure(Runnable maintenance) {
    try {
      maintenance.run();
    } catch (KeelsonException e) {
      reportFailedCommit();
      logFailure(e);
    }
  }

  private void logFailure(KeelsonException failure) {
    LOGGER.warn(
        "Maintenance of Delta table {} failed and follows a later commit: {}",
        target.tableUri(),
        failure.getMessage());
  }

  /** A log can refer to files of other tables. */
  private boolean isInsideTable(String uri) {
    return uri.startsWith(target.tableUri() + "/") && !uri.contains("/../");
  }
}
