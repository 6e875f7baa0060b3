package dev.keelson.connectors.table.publish;

import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.connectors.table.metadata.DroppedFields;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.spi.TableCommands;
import dev.keelson.spi.publish.SinkCommit;
import java.util.function.Consumer;

/**
 * The commit of OPTIMIZE and VACUUM. The outputs of a group hold the same rows as its inputs, so
 * the commit can leave out each group of which another writer has changed an input, unless {@link
 * RebasedGroups} takes it.
 */
final class RewriteChange implements ChangePlanner {
  /** The value in {@link #liveCountsByFile} of an input of a committed group. */
  private static final int REMOVED = Integer.MAX_VALUE - 1;

  static final String VACUUM_OPERATION = "VACUUM";

  private final TableTarget target;
  private final TableSnapshot snapshot;
  private final SinkCommit commit;
  private final StagedFileVerifier fileVerifier;
  private final boolean isVacuum;

  /** How many live files each input matches. A log can name a file by several paths. */
  private final FingerprintMap liveCountsByFile;

  private final FingerprintMap skippedGroups;
  private final RebasedGroups rebasedGroups;
  private boolean hasSkippedGroup;

  RewriteChange(
      TableTarget target, TableLog log, StagedFileVerifier fileVerifier, SinkCommit commit) {
    this.target = target;
    snapshot = log.getSnapshot();
    rebasedGroups = new RebasedGroups(target, log);
    this.commit = commit;
    this.fileVerifier = fileVerifier;
    isVacuum = TableCommands.findVacuum(target.definition().getCommandsList()).isPresent();
    liveCountsByFile = new FingerprintMap(target.context().createMemoryReservation(), 0);
    skippedGroups = new FingerprintMap(target.context().createMemoryReservation(), 0);
  }

  @Override
  public void verifyCommit() {
    if (!Iterables.isEmpty(commit.pendingWrites()) || mayMissDeletedRows()) {
      visitLiveFiles(_ -> {}, _ -> {});
    }
  }

  @Override
  public void emitUpdates(Consumer<TableUpdate> output) {
    LastFileTracker lastFile = new LastFileTracker(snapshot);
    visitLiveFiles(
        file -> {
          lastFile.recordRemovedFile(file);
          output.accept(new TableUpdate.RemoveFile(file, false, false));
        },
        lastFile::recordLiveFile);
    Consumer<TableFile> addedFiles =
        file -> {
          lastFile.recordLiveFile(file);
          output.accept(new TableUpdate.AddFile(file, false));
        };
    for (StagedFile file : parseOutputs()) {
      if (!isSkipped(file)) {
        addedFiles.accept(snapshot.getCodec().convertStagedFile(file));
      }
    }
    rebasedGroups.addOutputs(target.getStagingUri(commit.ownerId()), addedFiles);
    lastFile.createSuccessorUpdate().ifPresent(output);
    if (isVacuum) {
      output.accept(new TableUpdate.RecordVersion(commit));
    }
  }

  @Override
  public String getOperation() {
    return isVacuum ? VACUUM_OPERATION : "OPTIMIZE";
  }

  @Override
  public void close() {
    liveCountsByFile.close();
    skippedGroups.close();
    rebasedGroups.close();
  }

  private Iterable<StagedFile> parseOutputs() {
    return StagedFiles.parseFiles(commit.pendingWrites(), StagedFile.Content.TABLE_ROWS);
  }

  private void visitLiveFiles(Consumer<TableFile> removedFiles, Consumer<TableFile> keptFiles) {
    fileVerifier.verifyFiles(commit);
    selectGroups();
    Iterable<StagedFile> writes =
        Iterables.concat(StagedFiles.parseRemovals(commit.pendingWrites()), parseOutputs());
    boolean hasAllGroups =
        hasSkippedGroup
            ? rebasedGroups.tryRebase(Iterables.filter(writes, this::isSkipped))
            : !mayMissDeletedRows();
    snapshot.forEachFile(
        file -> {
          if (liveCountsByFile.getValue(RowSetKeys.computeKey(file)) == REMOVED
              || rebasedGroups.isInput(file)) {
            removedFiles.accept(file);
          } else {
            if (!hasAllGroups) {
              checkKeptFile(file);
            }
            keptFiles.accept(file);
          }
        });
  }

  private boolean mayMissDeletedRows() {
    return isVacuum && rebasedGroups.mayHaveRevivedDeletedRows();
  }

  private void selectGroups() {
    Iterable<StagedFile> inputs = StagedFiles.parseRemovals(commit.pendingWrites());
    inputs.forEach(input -> liveCountsByFile.putValue(RowSetKeys.computeKey(input), 0));
    snapshot.forEachFile(
        file -> {
          HashCode key = RowSetKeys.computeKey(file);
          if (liveCountsByFile.containsKey(key)) {
            liveCountsByFile.putValue(key, liveCountsByFile.getValue(key) + 1);
          }
        });
    for (StagedFile input : inputs) {
      if (liveCountsByFile.getValue(RowSetKeys.computeKey(input)) != 1) {
        skippedGroups.addKey(FingerprintMap.hashText(input.getRewriteGroup()));
        hasSkippedGroup = true;
      }
    }
    for (StagedFile input : inputs) {
      if (!isSkipped(input)) {
        liveCountsByFile.putValue(RowSetKeys.computeKey(input), REMOVED);
      }
    }
  }

  private boolean isSkipped(StagedFile write) {
    return hasSkippedGroup
        && skippedGroups.containsKey(FingerprintMap.hashText(write.getRewriteGroup()));
  }

  /** A kept input is one of a skipped group. */
  private boolean keepsDroppedField(TableFile file) {
    return liveCountsByFile.containsKey(RowSetKeys.computeKey(file))
        && DroppedFields.needsErasure(target.definition().getCommandsList())
        && DroppedFields.hasDroppedField(target, snapshot.getCodec().describeFile(file));
  }

  /**
   * The deleted rows that no committed group erases may now be in any file that has a deletion
   * vector.
   */
  private void checkKeptFile(TableFile file) {
    if (isVacuum && (file.getDeletedRowCount() > 0 || keepsDroppedField(file))) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "A concurrent writer has changed files of %s from which VACUUM must remove deleted rows or dropped columns. The job has not changed the table; run it again"
              .formatted(target.getDisplayName()));
    }
  }
}
