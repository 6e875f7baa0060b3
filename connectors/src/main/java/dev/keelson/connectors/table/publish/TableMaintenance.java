package dev.keelson.connectors.table.publish;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.connectors.table.format.LogWriter;
import dev.keelson.connectors.table.format.TableChange;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a table quick to read and its storage bounded: compacts small files, compacts the log and
 * deletes expired files. None of it changes the rows, so a failure is only logged. It runs only on
 * a snapshot whose whole protocol the committer supports.
 */
final class TableMaintenance implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableMaintenance.class);

  private final TableTarget target;
  private final TableLog log;
  private final LogWriter logWriter;
  private final RewrittenFiles rewrittenFiles;
  private final StreamCompactor compactor;
  private boolean mayHaveOrphans = true;

  TableMaintenance(
      TableTarget target, TableLog log, LogWriter logWriter, RewrittenFiles rewrittenFiles) {
    this.target = target;
    this.log = log;
    this.logWriter = logWriter;
    this.rewrittenFiles = rewrittenFiles;
    this.compactor = new StreamCompactor(target, rewrittenFiles);
  }

  /** Tells that a commit, which may have rewritten files, has failed or has an unknown outcome. */
  void reportFailedCommit() {
    mayHaveOrphans = true;
  }

  /** Runs right after this committer has created the version of the log's snapshot. */
  void maintainTable(boolean isStream) {
    runLoggingFailure(
        () -> {
          if ((isStream || target.mode() == Mode.UPSERT) && !maintainRewrites(isStream)) {
            return;
          }
          TableSnapshot snapshot = log.getSnapshot();
          boolean isLogCompactionDue = logWriter.isLogCompactionDue();
          RetentionVacuum vacuum =
              new RetentionVacuum(target, snapshot, rewrittenFiles, target.getPinCutoffMillis());
          // A nightly job would compact the log only every few months.
          boolean hasDeletedFiles =
              (isLogCompactionDue || !isStream) && vacuum.deleteExpiredFiles(log);
          if (isLogCompactionDue || hasDeletedFiles) {
            logWriter.compactLog(vacuum::isExpired);
            // A batch job's committer is closed after its commit, so it cannot leave this to a
            // thread.
            logWriter.expireHistory(target.getPinCutoffMillis(), isStream);
          }
        });
  }

  @Override
  public void close() {

    runLoggingFailure(compactor::cancelRewrite);
  }

  /** Returns false if the log's snapshot is no longer known to be the latest. */
  private boolean maintainRewrites(boolean isStream) {
    TableSnapshot snapshot = log.getSnapshot();
    // A compaction could mix the rows that another job is overwriting with later ones, and so fail
    // that job.
    boolean compactsFiles = isStream && !target.hasRewritePin();
    compactor.recordOwnCommit(snapshot);
    Compaction compaction = compactor.takeResult().orElse(null);
    if (compaction != null) {
      Optional<List<TableUpdate>> updates =
          compactsFiles ? compactor.createUpdates(compaction, snapshot) : Optional.empty();
      if (updates.isEmpty()) {
        compaction.deleteOutputs();
      } else {
        // An idle stream may have left the result uncommitted for longer than another engine's
        // VACUUM allows.
        StagedFiles.verifyFiles(target.getStore(), compaction.outputs());
        if (!logWriter.tryCommit(new TableChange("OPTIMIZE", updates.get()::forEach), () -> {})) {
          reportFailedCommit();
          return false;
        }
      }
    }
    if (compactor.isIdle()
        && mayHaveOrphans
        && RetentionVacuum.hasAllRequiredTombstones(target, log)) {
      rewrittenFiles.deleteOrphans(log.getSnapshot());
      mayHaveOrphans = false;
    }
    if (compactor.isIdle() && compactsFiles) {
      compactor.startRewrite(log.getSnapshot());
    }
    return true;
  }

  private void runLoggingFailure(Runnable maintenance) {
    try {
      maintenance.run();
    } catch (KeelsonException e) {
      reportFailedCommit();
      // The failure may be that another writer has cleaned up a log file of the snapshot.
      log.clearSnapshot();
      LOGGER.warn(
          "Maintenance of {} failed and follows a later commit: {}",
          target.getDisplayName(),
          e.getMessage());
    }
  }
}
