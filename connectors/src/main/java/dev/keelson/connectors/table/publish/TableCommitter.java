package dev.keelson.connectors.table.publish;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.connectors.table.format.LogWriter;
import dev.keelson.connectors.table.format.TableChange;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableMarkers;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.control.SinkMarker;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableCommands;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.RejectedRowHandler;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * Publishes commits as versions of a table. Each attempt checks the fencing token, the commit
 * marker and conflicts on one snapshot, and creates a version only if that snapshot is still the
 * latest, so the checks and the write are atomic.
 */
public final class TableCommitter implements SinkCommitter {
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final int MAX_MISSING_FILE_RETRY_COUNT = 2;
  private static final Duration RENEWAL_CHECK_INTERVAL = Duration.ofHours(1);

  private final TableTarget target;
  private final FencingToken token;
  private final TableLog log;
  private final LogWriter logWriter;
  private final RewrittenFiles rewrittenFiles;
  private final TableMaintenance maintenance;
  private final RollbackDetector rollbacks;
  private final LateFileCleaner lateFiles;
  private final StagedFileVerifier fileVerifier;
  private final String tableName;
  private long nextRenewalCheckMillis;

  public TableCommitter(TableTarget target, FencingToken token) {
    this.target = target;
    this.token = token;
    log = target.openLog();
    logWriter = target.format().createLogWriter(log);
    rewrittenFiles = new RewrittenFiles(target, token);
    maintenance = new TableMaintenance(target, log, logWriter, rewrittenFiles);
    rollbacks = new RollbackDetector(target, log);
    lateFiles = new LateFileCleaner(target, InstantSource.system());
    fileVerifier =
        new StagedFileVerifier(
            target.context(), target.getStore(), target::getStagingUri, Ticker.systemTicker());
    tableName = target.getDisplayName();
  }

  @Override
  public void fenceTable() {
    retryOnNewVersion(
        snapshot ->
            !snapshot.exists()
                || snapshot.getMarkers().hasSeenToken(token)
                || tryCommit("FENCE", _ -> {}));
  }

  @Override
  public void verifyCommit(SinkCommit commit) {
    // The probe's two requests overlap those of the other checks.
    Future<?> accessProbe =
        ParallelRequests.startRequest(
            Executors.callable(
                () ->
                    StagedFiles.verifyWriteAccess(
                        target.getStore(), target.format().getMetadataDirectoryUri())));
    try {
      verifyChange(commit);
    } catch (KeelsonException e) {
      // The probe must have deleted its object when the job ends.
      try {
        ParallelRequests.getResult(accessProbe);
      } catch (KeelsonException probeFailure) {
        e.addSuppressed(probeFailure);
      }
      throw e;
    }
    ParallelRequests.getResult(accessProbe);
  }

  private void verifyChange(SinkCommit commit) {
    retryOnNewVersion(
        snapshot -> {
          if (snapshot.getMarkers().getMarker(commit).checkPending(commit, tableName)) {
            FencingChecks.checkLoadKey(
                commit.loadId().filter(snapshot.getMarkers()::hasLoadMarker).isPresent(),
                tableName);
            if (commit.sequenceNumber() <= 1) {
              log.verifyCommits();
            }
            rollbacks.checkPredecessors(commit);
            try (ChangePlanner change = createChange(commit, false)) {
              change.verifyCommit();
            }
          }
          return true;
        });
  }

  @Override
  public void addColumns(List<String> columnNames) {
    TableDefinition table = target.definition().getTable();
    List<TableCommand> commands = new ArrayList<>();
    for (FieldDescriptor column : table.getColumnsList()) {
      if (columnNames.contains(column.getName())) {
        TableCommand.AddColumn.Builder command =
            TableCommand.AddColumn.newBuilder().setColumn(column).setIgnoresExistingColumn(true);
        Optional.ofNullable(table.getMaxLengthsMap().get(column.getName()))
            .ifPresent(command::setMaxLength);
        Optional.ofNullable(table.getColumnCommentsMap().get(column.getName()))
            .ifPresent(command::setComment);
        commands.add(TableCommand.newBuilder().setAddColumn(command).build());
      }
    }
    retryOnNewVersion(
        snapshot -> {
          MetadataChange change = new MetadataChange(snapshot, commands);
          return tryCommit(change.getOperation(), change::emitUpdates);
        });
  }

  @Override
  public void publishCommit(SinkCommit commit) {
    publishRows(commit, Optional.empty());
  }

  @Override
  public void publishAcceptedRows(SinkCommit commit, RejectedRowHandler handler) {
    publishRows(commit, Optional.of(handler));
  }

  @Override
  public boolean probeCommit(SinkCommit commit) {
    if (!log.refreshSnapshot().getMarkers().hasApplied(commit)) {
      fenceTable();
    }
    TableSnapshot snapshot = log.refreshSnapshot();
    boolean isApplied = snapshot.getMarkers().hasApplied(commit);
    if (!isApplied && !snapshot.getMarkers().hasSeenToken(token)) {
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE,
          tableName
              + " does not exist, so a write that was sent could still create it. The outcome is known once the table exists");
    }
    return isApplied;
  }

  @Override
  public SinkMarker readStreamMarker(SinkCommit commit) {
    return log.refreshSnapshot().getMarkers().getMarker(commit).toSinkMarker();
  }

  @Override
  public boolean probeCommitWithoutPendingWrite(SinkCommit commit) {
    return log.refreshSnapshot().exists() && probeCommit(commit);
  }

  @Override
  public List<String> deleteExpiredFiles(SinkCommit commit) {
    try (TableLog vacuumLog = target.openLog()) {
      VacuumDeletion deletion = new VacuumDeletion(target, vacuumLog);
      List<String> warnings = deletion.deleteFiles(commit);
      // The expired history has the statistics of the deleted files.
      var _ = log.refreshSnapshot();
      logWriter.expireHistory(target.getReaderCutoffMillis(), false);
      deletion.eraseOldVersions();
      return warnings;
    } catch (KeelsonException e) {
      // The job has committed, so it cannot fail, and would repeat a permanent error forever.
      ErrorCode.Category category = e.getErrorCode().getCategory();
      if (category != ErrorCode.Category.REQUEST && category != ErrorCode.Category.DATA) {
        throw e;
      }
      return List.of(
          "VACUUM has not deleted all expired files of %s; run it again. %s"
              .formatted(tableName, e.getMessage()));
    }
  }

  @Override
  public void renewMarker(SinkCommit lastCommit) {
    lateFiles.startSweepIfDue();
    if (lastCommit.sequenceNumber() == 0 || System.currentTimeMillis() < nextRenewalCheckMillis) {
      return;
    }
    SinkCommit nextCommit =
        new SinkCommit(lastCommit.ownerId(), lastCommit.sequenceNumber() + 1, true, List.of());
    retryOnNewVersion(
        snapshot -> {
          List<TableUpdate> updates = new ArrayList<>();
          TableMarkers markers = snapshot.getMarkers();
          if (markers.needsRenewal(lastCommit)) {
            // The new marker would hide an earlier rollback.
            rollbacks.checkPredecessors(nextCommit);
            updates.add(new TableUpdate.RecordMarker(lastCommit, markers.getMarker(lastCommit)));
          }
          rollbacks.createLastFileUpdate(nextCommit).ifPresent(updates::add);
          return updates.isEmpty() || tryCommit("RENEW MARKER", updates::forEach);
        });
    nextRenewalCheckMillis = System.currentTimeMillis() + getRenewalCheckInterval().toMillis();
  }

  /** The versions of other writers must be checked before their commit files expire. */
  private Duration getRenewalCheckInterval() {
    return target
        .format()
        .resolveRetention(log.getSnapshot())
        .historyRetention()
        .map(retention -> retention.dividedBy(2))
        .filter(interval -> interval.compareTo(RENEWAL_CHECK_INTERVAL) < 0)
        .orElse(RENEWAL_CHECK_INTERVAL);
  }

  @Override
  public void deleteStagedData(String jobId, Iterable<ByteString> decidedWrites) {
    deleteStagedData(jobId, decidedWrites, List.of());
  }

  @Override
  public void deleteStagedData(
      String jobId, Iterable<ByteString> decidedWrites, List<SinkCommit> publishedCommits) {
    // The rows of an upsert are in the job's directory in the cluster's storage.
    if (target.mode() != Mode.UPSERT) {
      try (StagingCleaner cleaner = new StagingCleaner(target, log, jobId, publishedCommits)) {
        cleaner.deleteUnreferencedFiles(decidedWrites);
      }
    }
  }

  @Override
  public void close() {
    lateFiles.close();
    logWriter.close();
    maintenance.close();
    log.close();
  }

  private void publishRows(SinkCommit commit, Optional<RejectedRowHandler> handler) {
    retryOnNewVersion(
        snapshot -> {
          if (snapshot.getMarkers().getMarker(commit).isApplied(commit, tableName)) {
            logWriter.recordPublishedCommit(commit, false);
            return true;
          }
          if (snapshot.getMarkers().hasSeenToken(token)) {
            commit.writeTracker().reportAbsent();
          }
          return logWriter.tryMigrateTable(token) && tryPublish(commit, handler);
        });
  }

  private boolean tryPublish(SinkCommit commit, Optional<RejectedRowHandler> handler) {
    rollbacks.checkPredecessors(commit);
    boolean isCommitted = false;
    AtomicBoolean hasBegunWrite = new AtomicBoolean();

    try (ChangePlanner change = createChange(commit, handler.isPresent())) {
      Map<String, String> parameters = new HashMap<>(change.getParameters());
      parameters.put("jobId", commit.ownerId());
      isCommitted =
          logWriter.tryCommit(
              new TableChange(
                  change.getOperation(),
                  parameters,
                  change.isBlindAppend(),
                  output -> {
                    output.accept(new TableUpdate.RecordToken(token));
                    output.accept(
                        new TableUpdate.RecordMarker(commit, CommitMarker.ofCommit(commit)));
                    commit.loadId().map(TableUpdate.RecordLoad::new).ifPresent(output);
                    change.emitUpdates(output);
                  }),
              () -> {
                handler.ifPresent(
                    rejections -> rejections.recordRejectedRows(change.getRejectedRows()));
                commit.writeTracker().beginWrite();
                hasBegunWrite.set(true);
              });
    } catch (KeelsonException e) {
      if (hasBegunWrite.get() && logWriter.hasWriteFailed(e)) {
        commit.writeTracker().reportFailedWrite();
      }
      throw e;
    } finally {
      if (!isCommitted) {
        maintenance.reportFailedCommit();
      }
    }
    if (isCommitted) {
      rollbacks.recordOwnCommit();
      logWriter.recordPublishedCommit(commit, true);
      maintenance.maintainTable(commit.isStream());
      lateFiles.recordPublishedCommit(commit);
    }
    return isCommitted;
  }

  private ChangePlanner createChange(SinkCommit commit, boolean omitsRejectedRows) {
    TableSnapshot snapshot = log.getSnapshot();
    for (String ownerId : snapshot.getMarkers().getStreamOwnerIds()) {
      if (target.definition().getStreamConflictsMap().get(ownerId) instanceof String reason) {
        throw new KeelsonException(ErrorCode.SINK_CONFLICT, reason);
      }
    }
    if (target.mode() != Mode.COMMAND) {
      return new CommitAttempt(
          target, log, fileVerifier, rewrittenFiles, commit, omitsRejectedRows);
    }
    ConflictDetector.checkSchema(target, snapshot);
    ConflictDetector.checkCommands(target, log);
    List<TableCommand> commands = target.definition().getCommandsList();
    return switch (TableCommands.getGroup(commands.getFirst())) {
      case ALTER -> new MetadataChange(snapshot, commands);
      case RESTORE ->
          new RestoreChange(
              target, snapshot, rewrittenFiles, commands.getFirst().getRestoredVersion());
      case MAINTENANCE -> new RewriteChange(target, log, fileVerifier, commit);
    };
  }

  private boolean tryCommit(String operation, TableChange.Updates updates) {
    return logWriter.tryCommit(
        new TableChange(
            operation,
            output -> {
              output.accept(new TableUpdate.RecordToken(token));
              updates.forEachUpdate(output);
            }),
        () -> {});
  }

  /** Runs {@code attempt} on the latest snapshot until it returns true. */
  private void retryOnNewVersion(Predicate<TableSnapshot> attempt) {
    int missingFileCount = 0;
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      try {
        TableSnapshot snapshot = log.refreshSnapshot();
        snapshot.getMarkers().checkToken(token, tableName);
        snapshot.checkWritable();
        snapshot.getMarkers().checkRetention();
        if (attempt.test(snapshot)) {
          return;
        }
      } catch (KeelsonException e) {
        if (e.getErrorCode() != ErrorCode.INPUT_CHANGED
            && (e.getErrorCode() != ErrorCode.PATH_NOT_FOUND
                || ++missingFileCount > MAX_MISSING_FILE_RETRY_COUNT)) {
          throw e;
        }
        // Another writer has replaced or cleaned up a log file of the snapshot, or vacuumed a data
        // file.
        log.clearSnapshot();
      }
    }
    throw new KeelsonException(
        ErrorCode.SERVICE_UNAVAILABLE,
        "%s was changed by other writers during %d consecutive attempts"
            .formatted(tableName, MAX_ATTEMPT_COUNT));
  }
}
