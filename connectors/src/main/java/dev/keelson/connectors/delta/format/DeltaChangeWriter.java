package dev.keelson.connectors.delta.format;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.integrity.CommitDigests;
import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaProtocol;
import dev.keelson.connectors.delta.metadata.DeltaRetention;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.delta.publish.DeltaLogWriter;
import dev.keelson.connectors.delta.publish.DeltaTransactions;
import dev.keelson.connectors.delta.publish.LogCleaner;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.table.format.FileEntry;
import dev.keelson.connectors.table.format.LogWriter;
import dev.keelson.connectors.table.format.TableChange;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableMetadata;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.storage.ChunkBuffer;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.WriteFailures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes a {@link TableChange} as Delta actions, and keeps the log short. */
final class DeltaChangeWriter implements LogWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeltaChangeWriter.class);
  private static final int DEFAULT_CHECKPOINT_INTERVAL = 100;

  /** Readers need memory for each file action after the checkpoint, so this many make one due. */
  private static final int MAX_COMMIT_ACTION_COUNT = 10_000;

  /** A cleanup lists the whole log, so a stream runs only this many per retention period. */
  private static final int LOG_CLEANUPS_PER_RETENTION = 8;

  private static final int MAX_SEARCHED_VERSION_COUNT = 32;

  private final DeltaFormat format;
  private final DeltaLog log;
  private final DeltaLogWriter writer;
  private long lastWrittenVersion = -1;
  private @Nullable Future<?> logCleanup;
  private long nextLogCleanupMillis;

  DeltaChangeWriter(DeltaFormat format, DeltaLog log) {
    this.format = format;
    this.log = log;
    writer = new DeltaLogWriter(log, format.getFileFormat());
  }

  @Override
  public boolean tryCommit(TableChange change, Runnable beforeWrite) {
    lastWrittenVersion = log.getSnapshot().getVersion() + 1;
    return writer.tryCommit(
        change.operation(),
        change.parameters(),
        change.isBlindAppend(),
        output -> {
          change.updates().forEachUpdate(update -> encodeUpdate(update).forEach(output));
          beforeWrite.run();
        });
  }

  private List<ObjectNode> encodeUpdate(TableUpdate update) {
    return switch (update) {
      case TableUpdate.AddFile(TableFile file, boolean changesData) ->
          List.of(((FileAction) file).createAddAction(changesData).createEntry());
      case TableUpdate.RemoveFile(TableFile file, boolean changesData, boolean isSuperseded) ->
          List.of(((FileAction) file).createRemoveEntry(changesData, isSuperseded));
      case TableUpdate.AddChangeFile(TableFile file) ->
          List.of(((FileAction) file).createChangeEntry());
      case TableUpdate.SetMetadata(TableMetadata metadata) ->
          ((DeltaTableMetadata) metadata).getEntries();
      case TableUpdate.RecordToken(FencingToken token) ->
          DeltaTransactions.createTokenEntries(token);
      case TableUpdate.RecordMarker(SinkCommit commit, CommitMarker marker) ->
          DeltaTransactions.createMarkerEntries(commit, marker);
      case TableUpdate.RecordLoad(String loadId) ->
          List.of(DeltaTransactions.createLoadEntry(loadId));
      case TableUpdate.RecordVersion(SinkCommit commit) ->
          List.of(DeltaTransactions.createVersionMarkerEntry(commit, lastWrittenVersion));
      case TableUpdate.RecordLastFile(long fileId) ->
          List.of(DeltaTransactions.createLastFileEntry(fileId));
      case TableUpdate.ReleaseStream(String ownerId) ->
          List.of(DeltaTransactions.createReleaseEntry(ownerId));
    };
  }

  @Override
  public boolean hasWriteFailed(KeelsonException failure) {
    String uri = log.getFiles().getCommitUri(lastWrittenVersion);
    return WriteFailures.isFinal(uri, failure) && format.getStore().getMetadata(uri).isEmpty();
  }

  @Override
  public boolean tryMigrateTable(FencingToken token) {
    Optional<ObjectNode> metadata = DeltaRetention.repairProperties(log.getSnapshot());
    return metadata.isEmpty()
        || !new DeltaTransactions(log.getSnapshot()).hasStreamMarker()
        || writer.tryCommit(
            "SET TBLPROPERTIES",
            Map.of(),
            false,
            output -> {
              DeltaTransactions.createTokenEntries(token).forEach(output);
              output.accept(DeltaJson.createEntry("metaData", metadata.get()));
            });
  }

  @Override
  public void recordPublishedCommit(SinkCommit commit, boolean isCreated) {
    if (isCreated) {
      if (!commit.isStream()) {
        log.findLastCommit()
            .ifPresent(file -> recordDigest(commit, log.getSnapshot().getVersion(), file));
      }
      return;
    }
    if (!commit.isStream()) {
      recordFoundCommit(commit);
    }
    // No maintenance follows a commit that was found in the log.
    if (isLogLarge()) {
      try {
        writer.writeCheckpoint(_ -> false);
      } catch (KeelsonException e) {
        log.clearSnapshot();
        logFailure(e);
      }
    }
  }

  private void recordFoundCommit(SinkCommit commit) {
    long lastVersion = log.getSnapshot().getVersion();
    for (long version = lastVersion;
        version >= 0 && version > lastVersion - MAX_SEARCHED_VERSION_COUNT;
        version--) {
      Optional<CommitFile> file =
          version == lastVersion ? log.findLastCommit() : log.getFiles().readCommit(version);
      if (file.isPresent()
          && file.get().hasEntry(entry -> DeltaTransactions.isMarkerEntry(entry, commit))) {
        recordDigest(commit, version, file.get());
        return;
      }
    }
  }

  private void recordDigest(SinkCommit commit, long version, CommitFile file) {
    try {
      new CommitDigests(log).recordCommit(commit.ownerId(), version, file);
    } catch (KeelsonException e) {
      LOGGER.warn(
          "An overwrite of version {} of {} would stay undetected: {}",
          version,
          format.getDisplayName(),
          e.getMessage());
    }
  }

  @Override
  public boolean isLogCompactionDue() {
    int checkpointInterval =
        log.getSnapshot()
            .getProperty("delta.checkpointInterval")
            .map(Ints::tryParse)
            .filter(interval -> interval > 0)
            .orElse(DEFAULT_CHECKPOINT_INTERVAL);
    return isLogLarge()
        || log.getSnapshot().getVersion() - log.getCheckpointVersion() >= checkpointInterval;
  }

  private boolean isLogLarge() {
    return log.getSnapshot().getFiles().getCommitActionCount() > MAX_COMMIT_ACTION_COUNT;
  }

  @Override
  public void compactLog(Predicate<FileEntry> isExpired) {
    new DeltaTransactions(log.getSnapshot()).expireBatchMarkers();
    writer.writeCheckpoint(isExpired);
  }

  @Override
  public void expireHistory(long pinCutoffMillis, boolean isInBackground) {
    Duration retention = format.getRetention().findLogRetention(log.getSnapshot()).orElse(null);
    if (retention == null) {
      return;
    }
    long nowMillis = System.currentTimeMillis();
    LogCleaner cleaner =
        new LogCleaner(
            log.getFiles(),
            Math.min(nowMillis - retention.toMillis(), pinCutoffMillis),
            DeltaProtocol.supportsChangeDataFeed(log.getSnapshot())
                ? this::deleteChangeFiles
                : _ -> {});
    if (!isInBackground) {
      cleaner.deleteExpiredFiles();
    } else if (nowMillis >= nextLogCleanupMillis && (logCleanup == null || logCleanup.isDone())) {
      nextLogCleanupMillis = nowMillis + retention.toMillis() / LOG_CLEANUPS_PER_RETENTION;
      logCleanup =
          ParallelRequests.startRequest(
              Executors.callable(
                  () -> {
                    try {
                      cleaner.deleteExpiredFiles();
                    } catch (KeelsonException e) {
                      logFailure(e);
                    }
                  }));
    }
  }

  /**
   * Without their commit no reader finds these files, and VACUUM would keep them as uncommitted
   * ones.
   */
  private void deleteChangeFiles(long version) {
    String prefix = format.getTableUri() + "/" + TableTarget.CHANGE_DATA_DIRECTORY + "/";
    ChunkBuffer<String> uris =
        new ChunkBuffer<>(ObjectStore.DELETION_CHUNK_SIZE, format.getStore()::deleteObjects);
    format
        .getHistory()
        .readCommit(version)
        .ifPresent(
            commit ->
                commit.forEachChangeFile(
                    file -> {
                      if (file.getUri().startsWith(prefix) && format.containsUri(file.getUri())) {
                        uris.accept(file.getUri());
                      }
                    }));
    uris.flush();
  }

  @Override
  public void close() {
    if (logCleanup != null) {
      logCleanup.cancel(true);
    }
  }

  private void logFailure(KeelsonException failure) {
    LOGGER.warn(
        "Maintenance of the log of {} failed and follows a later commit: {}",
        format.getDisplayName(),
        failure.getMessage());
  }
}
