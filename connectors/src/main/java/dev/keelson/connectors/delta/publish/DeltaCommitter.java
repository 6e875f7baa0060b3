package dev.keelson.connectors.delta.publish;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.AddedFile;
import dev.keelson.connectors.delta.metadata.DeltaCompatibility;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaProtocol;
import dev.keelson.connectors.delta.metadata.DeltaSchema;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.metadata.DeltaTransactions;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Publishes commits as versions of a Delta log. Each attempt checks the epoch and the commit marker
 * at version N and creates version N + 1 with put-if-absent, so the checks and the write are
 * atomic.
 */
public final class DeltaCommitter implements SinkCommitter {
  private static final int MAX_CONFLICT_COUNT = 100;

  private final DeltaTarget target;
  private final FencingToken token;
  private final DeltaLog log;
  private final RewrittenFiles rewrittenFiles;
  private final DeltaMaintenance maintenance;
  private final String tableName;

  public DeltaCommitter(DeltaTarget target, FencingToken token) {
    this.target = target;
    this.token = token;
    log = new DeltaLog(target.getStore(), target.format(), target.tableUri());
    rewrittenFiles = new RewrittenFiles(target, token);
    maintenance = new DeltaMaintenance(target, log, rewrittenFiles);
    tableName = "Delta table " + target.tableUri();
  }

  @Override
  public void fenceTable() {
    retryOnConflict(
        snapshot ->
            !snapshot.exists()
                || DeltaTransactions.getEpoch(snapshot, token) == token.epoch()
                || log.tryCommit("FENCE", List.of(DeltaTransactions.createEpochEntry(token))));
  }

  @Override
  public void verifyCommit(SinkCommit commit) {
    DeltaSnapshot snapshot = readWritableSnapshot();
    if (DeltaTransactions.getMarker(snapshot, commit).checkPending(commit, tableName)) {
      checkTable(snapshot, commit);
    }
    StagedFiles.verifyWriteAccess(target.getStore(), target.tableUri() + "/_delta_log");
    if (target.mode() == Mode.UPSERT) {
      RowStagingWriter.verifyRows(target.getStore(), commit.pendingWrites());
      return;
    }
    List<StagedFile> files = StagedFiles.parseFiles(commit.pendingWrites());
    StagedFiles.verifyFiles(target.getStore(), files);
    if (!isReplacement(commit)) {
      DeltaCompatibility.checkNulls(snapshot, files);
    }
  }

  @Override
  public void publishCommit(SinkCommit commit) {
    try {
      retryOnConflict(
          snapshot ->
              DeltaTransactions.getMarker(snapshot, commit).isApplied(commit, tableName)
                  || tryPublish(snapshot, commit));
    } catch (KeelsonException e) {
      maintenance.reportFailedCommit();
      throw e;
    }
  }

  @Override
  public void deleteStagedData(String jobId, Iterable<ByteString> decidedWrites) {
    if (target.mode() == Mode.UPSERT) {
      return; // The rows are in the job's directory, which the leader deletes.
    }
    String stagingUri = target.getStagingUri(jobId);
    Set<String> retainedUris = new HashSet<>();
    StagedFiles.parseFiles(decidedWrites).forEach(file -> retainedUris.add(file.getUri()));
    // Most batch jobs leave only their decided files, which spares a replay of the log.
    if (target.getStore().listObjects(stagingUri).stream()
        .anyMatch(file -> !retainedUris.contains(file.uri()))) {
      retainedUris.addAll(log.refreshSnapshot().getReferencedUris());
    }
    target.getStore().deleteDirectory(stagingUri, retainedUris);
    StagedFiles.deleteEmptyDirectory(target.tableUri());
  }

  @Override
  public void close() {
    maintenance.close();
  }

  private void retryOnConflict(Predicate<DeltaSnapshot> attempt) {
    for (int conflictCount = 0; conflictCount < MAX_CONFLICT_COUNT; conflictCount++) {
      if (attempt.test(readWritableSnapshot())) {
        return;
      }
    }
    throw new KeelsonException(
        ErrorCode.SERVICE_UNAVAILABLE,
        "%s was changed by other writers during %d consecutive attempts"
            .formatted(tableName, MAX_CONFLICT_COUNT));
  }

  private DeltaSnapshot readWritableSnapshot() {
    DeltaSnapshot snapshot = log.refreshSnapshot();
    FencingChecks.checkEpoch(token, DeltaTransactions.getEpoch(snapshot, token), tableName);
    DeltaProtocol.checkWritable(snapshot);
    return snapshot;
  }

  private boolean tryPublish(DeltaSnapshot snapshot, SinkCommit commit) {
    checkTable(snapshot, commit);
    List<ObjectNode> entries = new ArrayList<>();
    FileChanges changes = planChanges(snapshot, commit);
    if (!snapshot.exists() || isReplacement(commit)) {
      DeltaProtocol.createUpgrade(snapshot, target.layout().columns())
          .ifPresent(protocol -> entries.add(DeltaJson.createEntry("protocol", protocol)));
      entries.add(DeltaJson.createEntry("metaData", createMetadata(snapshot, commit)));
    } else {
      DeltaCompatibility.checkNulls(snapshot, changes.addedFiles());
    }
    if (isReplacement(commit)
        || (getMode(commit) == Mode.OVERWRITE && !changes.removedFiles().isEmpty())) {
      DeltaTransactions.getStreamOwnerIds(snapshot)
          .forEach(ownerId -> entries.add(DeltaTransactions.createReleaseEntry(ownerId)));
    }
    entries.add(DeltaTransactions.createEpochEntry(token));
    entries.addAll(DeltaTransactions.createMarkerEntries(commit));
    entries.addAll(changes.createEntries(target.tableUri(), true));
    if (!log.tryCommit(getMode(commit).name(), entries)) {
      maintenance.reportFailedCommit();
      return false;
    }
    maintenance.maintainTable(snapshot, commit.isStream());
    return true;
  }

  private void checkTable(DeltaSnapshot snapshot, SinkCommit commit) {
    if (!snapshot.exists()) {
      return;
    }
    Mode mode = getMode(commit);
    if (mode == Mode.CREATE) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          tableName + " already exists; use CREATE OR REPLACE TABLE or INSERT INTO");
    }
    if (mode != Mode.APPEND
        && Boolean.parseBoolean(snapshot.getProperty("delta.appendOnly").orElse("false"))) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT, tableName + " has delta.appendOnly set and refuses " + mode);
    }
    FencingChecks.checkStreamOwner(
        commit, DeltaTransactions.getStreamOwnerIds(snapshot), tableName);
    if (mode != Mode.REPLACE) {
      DeltaCompatibility.checkLayout(snapshot, target.layout());
    }
  }

  private FileChanges planChanges(DeltaSnapshot snapshot, SinkCommit commit) {
    if (target.mode() == Mode.UPSERT) {
      return new DeltaMerger(target, snapshot.getFiles())
          .mergeChanges(commit.pendingWrites(), rewrittenFiles);
    }
    List<StagedFile> files = StagedFiles.parseFiles(commit.pendingWrites());
    return switch (getMode(commit)) {
      case REPLACE -> new FileChanges(files, snapshot.getFiles());
      case OVERWRITE -> new FileChanges(files, selectOverwrittenFiles(snapshot, files));
      default -> new FileChanges(files, List.of());
    };
  }

  private List<AddedFile> selectOverwrittenFiles(DeltaSnapshot snapshot, List<StagedFile> files) {
    List<Field> partitionColumns = target.layout().getPartitionColumns();
    Set<ByteString> partitions =
        files.stream()
            .map(
                file ->
                    AddedFile.ofStagedFile(target.tableUri(), file, true)
                        .getPartitionKey(partitionColumns))
            .collect(Collectors.toSet());
    return snapshot.getFiles().stream()
        .filter(
            file ->
                partitionColumns.isEmpty()
                    || partitions.contains(file.getPartitionKey(partitionColumns)))
        .toList();
  }

  /** Keeps the identity and the properties of a table that is replaced. */
  private ObjectNode createMetadata(DeltaSnapshot snapshot, SinkCommit commit) {
    ObjectNode metadata = snapshot.getMetadata().deepCopy();
    if (!snapshot.exists()) {
      metadata
          .put("id", UUID.randomUUID().toString())
          .put("createdTime", System.currentTimeMillis());
      metadata.putObject("format").put("provider", "parquet").putObject("options");
      target.retention().addProperties(metadata.putObject("configuration"), commit.isStream());
    }
    metadata.put("schemaString", DeltaSchema.encodeColumns(target.layout().columns()).toString());
    ArrayNode partitionColumns = metadata.putArray("partitionColumns");
    target.layout().getPartitionColumns().forEach(column -> partitionColumns.add(column.name()));
    return metadata;
  }

  /** Only the first commit of a stream job creates or replaces the table. */
  private Mode getMode(SinkCommit commit) {
    return commit.sequenceNumber() <= 1 || target.mode() == Mode.UPSERT
        ? target.mode()
        : Mode.APPEND;
  }

  private boolean isReplacement(SinkCommit commit) {
    return getMode(commit) == Mode.REPLACE;
  }
}
