package dev.keelson.connectors.table.publish;

import com.google.common.collect.Iterables;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.connectors.table.format.FileCodec;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableMetadata;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.connectors.table.metadata.LayoutResolver;
import dev.keelson.connectors.table.write.FileWriterFactory;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.SinkModes;
import dev.keelson.spi.publish.RejectedRow;
import dev.keelson.spi.publish.SinkCommit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A commit that adds, replaces or removes rows. */
final class CommitAttempt implements ChangePlanner {
  private final TableTarget target;
  private final TableSnapshot snapshot;
  private final SinkCommit commit;
  private final StagedFileVerifier fileVerifier;
  private final Mode mode;

  private final RewrittenFiles rewrittenFiles;

  // These describe the table after the commit. The writers' layout has the job's columns, followed
  // by those that only the table has.
  private final TableMetadata metadata;
  private final FileCodec codec;
  private final FileWriterFactory writers;

  private final ReplacedFiles replacedFiles;
  private final RowConstraints constraints;
  private long lastFileId;
  private final LastFileTracker lastStreamFile;

  /** Throws if the table's schema or properties rule out {@code commit}. */
  CommitAttempt(
      TableTarget target,
      TableLog log,
      StagedFileVerifier fileVerifier,
      RewrittenFiles rewrittenFiles,
      SinkCommit commit,
      boolean omitsRejectedRows) {
    this.rewrittenFiles = rewrittenFiles;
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
    TableLayout tableLayout =
        definesSchema()
            ? target.layout()
            : LayoutResolver.resolveLayout(target, snapshot.getSchema(), allowsOmittedColumns);
    metadata =
        definesSchema()
            ? snapshot.defineMetadata(target, commit.isStream())
            : snapshot.getMetadata();
    codec = metadata.getCodec();
    writers = new FileWriterFactory(target, snapshot.createWriteFormat(metadata), tableLayout);

    lastStreamFile = new LastFileTracker(snapshot);
    constraints = new RowConstraints(target, metadata.getSchema(), omitsRejectedRows);
    replacedFiles = new ReplacedFiles(target, log, mode);
  }

  @Override
  public void verifyCommit() {
    replacedFiles.planRemovals(commit);
    if (Iterables.isEmpty(commit.pendingWrites())) {
      return;
    }
    PlannedFormatCheck.checkWrites(writers, metadata, commit);
    if (mode == Mode.UPSERT) {
      RowStagingWriter.verifyRows(target.context().objectStore(), commit.pendingWrites());
      try (UpsertMerger merger = createMerger()) {
        merger.verifyChanges();
      }
      return;
    }
    for (StagedFile file : verifyStagedFiles()) {
      if (!constraints.acceptsFile(file)) {
        constraints.filterFile(codec.describeFile(file), _ -> {});
      }
    }
    checkDuplicateKeys();
  }

  @Override
  public void emitUpdates(Consumer<TableUpdate> output) {
    writeChanges(output);
    // An append without rows leaves the previous file in the table.
    if (commit.isStream()
        && (lastFileId != 0 || mode == Mode.UPSERT || commit.sequenceNumber() <= 1)) {
      output.accept(new TableUpdate.RecordLastFile(lastFileId));
    } else if (mode == Mode.ROW_CHANGES && lastStreamFile.isLastFileRemoved()) {
      if (lastFileId == 0) {
        replacedFiles.forEachKeptFile(lastStreamFile::recordLiveFile);
      }
      lastStreamFile.createSuccessorUpdate().ifPresent(output);
    }
  }

  private void writeChanges(Consumer<TableUpdate> output) {
    replacedFiles.planRemovals(commit);
    PlannedFormatCheck.checkWrites(writers, metadata, commit);
    if (definesSchema()) {
      output.accept(new TableUpdate.SetMetadata(metadata));
    }
    if (mode == Mode.REPLACE && !isRewrite()) {
      snapshot
          .getMarkers()
          .getStreamOwnerIds()
          .forEach(ownerId -> output.accept(new TableUpdate.ReleaseStream(ownerId)));
    }
    Consumer<StagedFile> addedFiles = file -> output.accept(createAddition(file));
    if (mode == Mode.UPSERT) {
      try (UpsertMerger merger = createMerger()) {
        merger.mergeChanges(output, addedFiles);
      }
      return;
    }
    Iterable<StagedFile> stagedFiles = verifyStagedFiles();
    checkDuplicateKeys();
    Consumer<TableFile> earlierFiles =
        file -> {
          lastStreamFile.recordLiveFile(file);
          output.accept(new TableUpdate.AddFile(file, true));
        };
    replacedFiles.forEachFile(
        file -> {
          output.accept(new TableUpdate.RemoveFile(file, true, false));
          replacedFiles
              .findSuccessor(file)
              .ifPresentOrElse(earlierFiles, () -> lastStreamFile.recordRemovedFile(file));
        });
    replacedFiles
        .listRestoredFiles()
        .forEach(file -> output.accept(new TableUpdate.AddFile(file, true)));
    for (StagedFile file : stagedFiles) {
      if (constraints.acceptsFile(file)) {
        addedFiles.accept(file);
      } else {
        try (PartitionedWriter writer =
            rewrittenFiles.createWriter(
                new FileWriterFactory(target, writers.format(), target.layout()))) {
          constraints.filterFile(codec.describeFile(file), writer);
          writer.completeFiles().forEach(addedFiles);
        }
      }
    }
    if (mode == Mode.ROW_CHANGES && writers.format().getHasChangeData()) {
      StagedFiles.parseFiles(commit.pendingWrites(), StagedFile.Content.CHANGE_DATA)
          .forEach(addedFiles);
    }
  }

  private UpsertMerger createMerger() {
    return new UpsertMerger(writers, snapshot, commit, constraints, rewrittenFiles);
  }

  private TableUpdate createAddition(StagedFile stagedFile) {
    TableFile file = codec.convertStagedFile(stagedFile);
    if (stagedFile.getContent() == StagedFile.Content.CHANGE_DATA) {
      return new TableUpdate.AddChangeFile(file);
    }
    lastFileId = LastFileTracker.computeFileId(file.getUri());
    lastStreamFile.recordLiveFile(file);
    return new TableUpdate.AddFile(file, true);
  }

  private void checkDuplicateKeys() {
    if (target.keyIndexes().isEmpty()
        || target.definition().getPreservesKeys()
        || !replacedFiles.replacesPartOfTable()) {
      return;
    }
    DuplicateKeyCheck.checkKeys(
        target,
        codec,
        Iterables.filter(parseDataFiles(), file -> !file.getHasRemainingRows()),
        output -> {
          replacedFiles.forEachKeptFile(output);
          replacedFiles.forEachFile(file -> replacedFiles.findSuccessor(file).ifPresent(output));
          replacedFiles.listRestoredFiles().forEach(output);
          Iterables.filter(parseDataFiles(), StagedFile::getHasRemainingRows)
              .forEach(file -> output.accept(codec.convertStagedFile(file)));
        });
  }

  private Iterable<StagedFile> parseDataFiles() {
    return StagedFiles.parseFiles(commit.pendingWrites(), StagedFile.Content.TABLE_ROWS);
  }

  @Override
  public String getOperation() {
    if (mode == Mode.ROW_CHANGES) {
      String statementName = target.definition().getStatementName();
      return statementName.isEmpty() ? "WRITE" : statementName;
    }
    return isRewrite() ? "REWRITE" : mode.name();
  }

  @Override
  public boolean isBlindAppend() {
    return mode == Mode.APPEND && target.readSet().getScansCount() == 0;
  }

  @Override
  public List<RejectedRow> getRejectedRows() {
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
    Iterable<StagedFile> files = parseDataFiles();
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
          case REPLACE -> LayoutResolver.hasSameLayout(snapshot.getSchema(), target.layout());
          case APPEND, CREATE, UPSERT, ROW_CHANGES, COMMAND -> false;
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
    if (mode != Mode.APPEND && snapshot.getMetadata().isAppendOnly()) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s has %s set and refuses %s"
              .formatted(tableName, target.format().getTerms().appendOnlyProperty(), mode));
    }
    if (commit.sequenceNumber() <= 1 && !definesSchema()) {
      LayoutResolver.checkDeclaredKey(target, snapshot.getMetadata());
      if (target.definition().getHasQueryColumnNames()) {
        LayoutResolver.checkColumnOrder(target, snapshot.getSchema());
      }
    }

    if (!target.definition().getAllowsOtherStreams()) {
      FencingChecks.checkStreamOwner(commit, snapshot.getMarkers().getStreamOwnerIds(), tableName);
    }
  }
}
