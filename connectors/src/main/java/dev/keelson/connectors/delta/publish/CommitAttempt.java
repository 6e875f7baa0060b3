package dev.keelson.connectors.delta.publish;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.DeltaCompatibility;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaProtocol;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.delta.schema.ColumnProperties;
import dev.keelson.connectors.delta.schema.MetadataActions;
import dev.keelson.connectors.delta.schema.StoredPrimaryKey;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.SinkModes;
import dev.keelson.spi.publish.RejectedRow;
import dev.keelson.spi.publish.SinkCommit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Checks one commit against the log's snapshot, and produces the entries of the next version. */
final class CommitAttempt implements AutoCloseable {
  private final DeltaTarget target;
  private final DeltaSnapshot snapshot;
  private final SinkCommit commit;
  private final StagedFileVerifier fileVerifier;
  private final Mode mode;

  /** The job's columns, followed by those that only the table has. */
  private final TableLayout tableLayout;

  /** The table's schema after the commit. */
  private final JsonNode schema;

  private final ReplacedFiles replacedFiles;
  private final RowConstraints constraints;
  private long lastFileId;
  private boolean removesLastStreamFile;

  /** Throws if the table's schema or properties rule out {@code commit}. */
  CommitAttempt(
      DeltaTarget target,
      DeltaLog log,
      StagedFileVerifier fileVerifier,
      SinkCommit commit,
      boolean omitsRejectedRows) {
    this.fileVerifier = fileVerifier;
    this.target = target;
    this.commit = commit;
    snapshot = log.getSnapshot();
    // Only the first commit of a stream job creates or replaces the table.
    mode =
        commit.sequenceNumber() <= 1 || SinkModes.isIncremental(target.mode())
            ? target.mode()
            : Mode.APPEND;
    checkMode();
    ConflictDetector.checkSchema(target, snapshot);
    // An overwrite that omits a column would erase its values.
    boolean allowsOmittedColumns = SinkModes.isIncremental(mode);
    tableLayout =
        definesSchema()
            ? target.layout()
            : DeltaCompatibility.resolveLayout(snapshot, target.layout(), allowsOmittedColumns);
    schema =
        definesSchema()
            ? ColumnProperties.createSchema(target, snapshot.getSchema())
            : snapshot.getSchema();
    constraints = new RowConstraints(target, schema, omitsRejectedRows);
    replacedFiles = new ReplacedFiles(target, log, mode);
  }

  /** Makes the checks of {@link #writeEntries} without writing anything. */
  void verifyCommit() {
    replacedFiles.planRemovals(commit);
    if (Iterables.isEmpty(commit.pendingWrites())) {
      return;
    }
    if (mode == Mode.UPSERT) {
      RowStagingWriter.verifyRows(target.getStore(), commit.pendingWrites());
      // The merge also reads the table's files, which may be missing or corrupt.
      try (DeltaMerger merger = new DeltaMerger(target, tableLayout)) {
        merger.mergeChanges(snapshot, commit.pendingWrites(), constraints, _ -> {}, _ -> {});
      }
      return;
    }
    for (StagedFile file : verifyStagedFiles()) {
      if (!constraints.acceptsFile(file)) {
        constraints.filterFile(file, _ -> {});
      }
    }
    checkDuplicateKeys();
  }

  void writeEntries(RewrittenFiles rewrittenFiles, Consumer<JsonNode> output) {
    writeChanges(rewrittenFiles, output);
    // An append without rows leaves the previous file in the table.
    if (commit.isStream()
        && (lastFileId != 0 || mode == Mode.UPSERT || commit.sequenceNumber() <= 1)) {
      output.accept(DeltaTransactions.createLastFileEntry(lastFileId));
    } else if (removesLastStreamFile && mode == Mode.ROW_CHANGES) {
      // Without a successor, a stream job that resumes after the log has expired would suspect a
      // rollback.
      output.accept(
          DeltaTransactions.createLastFileEntry(
              lastFileId != 0
                  ? lastFileId
                  : DeltaTransactions.findNewestFileId(replacedFiles::forEachKeptFile)));
    }
  }

  private void writeChanges(RewrittenFiles rewrittenFiles, Consumer<JsonNode> output) {
    replacedFiles.planRemovals(commit);
    if (definesSchema()) {
      DeltaProtocol.createUpgrade(snapshot, schema)
          .ifPresent(protocol -> output.accept(DeltaJson.createEntry("protocol", protocol)));
      output.accept(
          DeltaJson.createEntry(
              "metaData",
              MetadataActions.createMetadata(target, snapshot, schema, commit.isStream())));
    }
    if (mode == Mode.REPLACE && !isRewrite()) {
      DeltaTransactions.getStreamOwnerIds(snapshot)
          .forEach(ownerId -> output.accept(DeltaTransactions.createReleaseEntry(ownerId)));
    }
    DeltaTransactions.createMarkerEntries(commit).forEach(output);
    Consumer<StagedFile> addedFiles =
        file -> {
          lastFileId = DeltaTransactions.computeFileId(file.getUri());
          output.accept(FileAction.ofStagedFile(target.tableUri(), file, true).createEntry());
        };
    if (mode == Mode.UPSERT) {
      try (DeltaMerger merger = new DeltaMerger(target, tableLayout);
          PartitionedWriter writer = rewrittenFiles.createWriter(tableLayout)) {
        writer.setTargetFileRowCount(DeltaMerger.FILE_ROW_COUNT);
        merger.mergeChanges(
            snapshot,
            commit.pendingWrites(),
            constraints,
            file -> output.accept(file.createRemoveEntry(true, commit.isStream())),
            writer);
        writer.completeFiles().forEach(addedFiles);
      }
      return;
    }
    Iterable<StagedFile> stagedFiles = verifyStagedFiles();
    checkDuplicateKeys();
    long lastStreamFileId = DeltaTransactions.getLastFileId(snapshot);
    replacedFiles.forEachFile(
        file -> {
          removesLastStreamFile |= DeltaTransactions.computeFileId(file.uri()) == lastStreamFileId;
          output.accept(file.createRemoveEntry(true, false));
        });
    replacedFiles.listRestoredFiles().forEach(file -> output.accept(file.createEntry()));
    for (StagedFile file : stagedFiles) {
      if (constraints.acceptsFile(file)) {
        addedFiles.accept(file);
      } else {
        try (PartitionedWriter writer = rewrittenFiles.createWriter(target.layout())) {
          constraints.filterFile(file, writer);
          writer.completeFiles().forEach(addedFiles);
        }
      }
    }
  }

  private void checkDuplicateKeys() {
    if (target.keyIndexes().isEmpty()
        || target.definition().getPreservesKeys()
        || !replacedFiles.replacesPartOfTable()) {
      return;
    }
    DuplicateKeyCheck.checkKeys(
        target,
        selectStagedFiles(false),
        output -> {
          replacedFiles.forEachKeptFile(output);
          replacedFiles.listRestoredFiles().forEach(output);
          selectStagedFiles(true).forEach(output);
        });
  }

  private Iterable<FileAction> selectStagedFiles(boolean hasRemainingRows) {
    return Iterables.transform(
        Iterables.filter(
            StagedFiles.parseFiles(commit.pendingWrites()),
            file -> file.getHasRemainingRows() == hasRemainingRows),
        file -> FileAction.ofStagedFile(target.tableUri(), file, true));
  }

  String getOperation() {
    return isRewrite() ? "REWRITE" : mode.name();
  }

  boolean isBlindAppend() {
    return mode == Mode.APPEND && target.readSet().getScansCount() == 0;
  }

  List<RejectedRow> getRejectedRows() {
    return constraints.getRejectedRows();
  }

  @Override
  public void close() {
    replacedFiles.close();
    constraints.close();
  }

  /**
   * Another engine's VACUUM deletes uncommitted files, so a commit that was delayed may have lost
   * some.
   */
  private Iterable<StagedFile> verifyStagedFiles() {
    replacedFiles.checkUnwrittenPartitions();
    Iterable<StagedFile> files = StagedFiles.parseFiles(commit.pendingWrites());
    try {
      fileVerifier.verifyFiles(commit);
      return files;
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.PATH_NOT_FOUND || !commit.isStream()) {
        throw e;
      }
      if (!target.skipsLostFiles()) {
        throw new KeelsonException(
            e.getErrorCode(),
            e.getMessage()
                + ". To continue without its rows, use the table option 'sink.on-data-loss' = 'skip' and a dead-letter table",
            e);
      }
      return rejectLostFiles(files);
    }
  }

  /** Returns those of {@code files} that are intact. */
  private List<StagedFile> rejectLostFiles(Iterable<StagedFile> files) {
    List<StagedFile> intactFiles = new ArrayList<>();
    for (StagedFile file : files) {
      if (target
          .getStore()
          .getMetadata(file.getUri())
          .filter(object -> object.length() == file.getLength())
          .isPresent()) {
        intactFiles.add(file);
      } else {
        constraints.addRejection(
            file.getUri(),
            "A staged file of %d rows was deleted before its commit".formatted(file.getRowCount()));
      }
    }
    return intactFiles;
  }

  private boolean definesSchema() {
    return !snapshot.exists() || mode == Mode.REPLACE;
  }

  /**
   * Returns whether the job replaces rows by ones computed from them, which a stream job can
   * follow.
   */
  private boolean isRewrite() {
    return target.readSet().getScansCount() > 0
        && switch (mode) {
          case OVERWRITE -> true;
          case REPLACE -> DeltaCompatibility.hasSameLayout(snapshot, target.layout());
          case APPEND, CREATE, UPSERT, ROW_CHANGES -> false;
          case UNRECOGNIZED -> throw SinkModes.createUnknownModeError();
        };
  }

  private void checkMode() {
    String tableName = target.getDisplayName();
    if (mode == Mode.CREATE && snapshot.exists()) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          tableName + " already exists; use CREATE OR REPLACE TABLE or INSERT INTO");
    }
    if (mode != Mode.APPEND
        && Boolean.parseBoolean(snapshot.getProperty("delta.appendOnly").orElse("false"))) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT, tableName + " has delta.appendOnly set and refuses " + mode);
    }
    if (commit.sequenceNumber() <= 1 && !definesSchema()) {
      StoredPrimaryKey.checkDeclaredKey(target, snapshot);
      if (target.definition().getHasQueryColumnNames()) {
        DeltaCompatibility.checkColumnOrder(snapshot, target.layout());
      }
    }
    for (String ownerId : DeltaTransactions.getStreamOwnerIds(snapshot)) {
      if (target.definition().getResumableUpsertJobIdsMap().get(ownerId) instanceof String jobId) {
        throw new KeelsonException(
            ErrorCode.SINK_CONFLICT,
            "Cannot correct %s: stream job %s upserts it and can be resumed, and its next event for a key would undo the correction. Correct the job's input, or rewrite the table with CREATE OR REPLACE TABLE ... AS"
                .formatted(tableName, jobId));
      }
    }
    FencingChecks.checkStreamOwner(
        commit, DeltaTransactions.getStreamOwnerIds(snapshot), tableName);
  }
}
