package dev.keelson.connectors.table.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.connectors.table.metadata.ReferencedFiles;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.storage.ChunkBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The commit of RESTORE, which gives the table the files and the metadata of an earlier version.
 * Its result does not depend on the versions in between, so changes of rows conflict with it only
 * by {@link ConflictDetector#checkCommands}.
 */
record RestoreChange(
    TableTarget target, TableSnapshot snapshot, RewrittenFiles rewrittenFiles, long version)
    implements ChangePlanner {
  private static final int PARALLEL_FILE_COUNT = 1024;

  @Override
  public void verifyCommit() {
    // The job holds the table until its publication, so a later VACUUM finds the restored files
    // live.
    if (target.hasVacuumPin()) {
      throw createError(
          ErrorCode.SINK_CONFLICT, "an unfinished VACUUM may be deleting that version's files");
    }
    writeChanges(_ -> {});
    try (TableLog log = target.openLog()) {
      log.loadVersion(version).ifPresent(this::checkFilesUnexpired);
    }
  }

  /** Other engines and earlier releases delete an expired file without {@link FileIntents}. */
  private void checkFilesUnexpired(TableSnapshot restored) {
    RetentionVacuum vacuum = new RetentionVacuum(target, snapshot, rewrittenFiles, Long.MAX_VALUE);
    try (FingerprintMap restoredKeys =
        new FingerprintMap(target.context().createMemoryReservation(), 0)) {
      restored.forEachFile(file -> restoredKeys.addKey(file.getKey()));
      snapshot.forEachEntry(
          entry -> {
            if (vacuum.isExpired(entry) && restoredKeys.containsKey(entry.getKey())) {
              throw createExpiryError(entry.getUri());
            }
          });
    }
  }

  @Override
  public void emitUpdates(Consumer<TableUpdate> output) {
    String intentUri = new FileIntents(target).recordRestore(snapshot.getVersion() + 1);
    try {
      writeChanges(output);
    } catch (KeelsonException e) {
      target.getStore().deleteObject(intentUri);
      throw e;
    }
  }

  private void writeChanges(Consumer<TableUpdate> output) {
    if (snapshot.getMetadata().isAppendOnly()) {
      throw createError(
          ErrorCode.SINK_CONFLICT,
          "it has %s set".formatted(target.format().getTerms().appendOnlyProperty()));
    }
    try (TableLog log = target.openLog()) {
      TableSnapshot restored =
          log.loadVersion(version)
              .orElseThrow(
                  () ->
                      createError(
                          ErrorCode.PATH_NOT_FOUND, "that version's log files have been deleted"));
      restored.checkWritable();
      output.accept(
          new TableUpdate.SetMetadata(
              snapshot.restoreMetadata(
                  restored, reason -> createError(ErrorCode.UNSUPPORTED, reason))));

      forEachDifference(
          snapshot, restored, file -> output.accept(new TableUpdate.RemoveFile(file, true, false)));
      addRestoredFiles(restored, output);
    }
  }

  private void addRestoredFiles(TableSnapshot restored, Consumer<TableUpdate> output) {
    try (ReferencedFiles knownFiles = createFileSet();
        FingerprintMap deletedNames =
            new FingerprintMap(target.context().createMemoryReservation(), 0)) {
      snapshot.forEachEntry(knownFiles::addFiles);
      // A deletion removes its intent after its files, so this precedes the checks of the files.
      new FileIntents(target)
          .forEachDeletion(
              (_, uris) -> uris.forEach(uri -> deletedNames.addKey(ReferencedFiles.hashName(uri))));
      ChunkBuffer<TableFile> addedFiles =
          new ChunkBuffer<>(
              PARALLEL_FILE_COUNT,
              files -> {
                List<String> uris =
                    files.stream().flatMap(file -> file.listUris().stream()).distinct().toList();
                ParallelRequests.runInParallel(uris, this::checkExists);
                uris.forEach(uri -> checkRetained(uri, knownFiles, deletedNames));
                files.forEach(file -> output.accept(new TableUpdate.AddFile(file, true)));
              });
      forEachDifference(restored, snapshot, addedFiles);
      addedFiles.flush();
    }
  }

  private ReferencedFiles createFileSet() {
    return new ReferencedFiles(target.context().createMemoryReservation());
  }

  private void checkRetained(String uri, ReferencedFiles knownFiles, FingerprintMap deletedNames) {
    if (deletedNames.containsKey(ReferencedFiles.hashName(uri))) {
      throw createError(
          ErrorCode.SINK_CONFLICT,
          "a cleanup has begun to delete that version's file %s".formatted(uri));
    }
    // The sweeps of uncommitted files delete one that has lost its tombstone, without an intent.
    if (!knownFiles.containsName(uri)) {
      throw createExpiryError(uri);
    }
  }

  private KeelsonException createExpiryError(String uri) {
    return createError(
        ErrorCode.SINK_CONFLICT,
        "that version's file %s has expired, so a cleanup may be deleting it. Copy the rows with INSERT INTO ... REPLACE WHERE TRUE SELECT * FROM ... FOR VERSION AS OF %d"
            .formatted(uri, version));
  }

  @Override
  public String getOperation() {
    return "RESTORE";
  }

  @Override
  public Map<String, String> getParameters() {
    return Map.of("version", Long.toString(version));
  }

  /** Emits the live files of {@code included} that {@code excluded} lacks. */
  private void forEachDifference(
      TableSnapshot included, TableSnapshot excluded, Consumer<TableFile> output) {
    try (FingerprintMap excludedKeys =
        new FingerprintMap(target.context().createMemoryReservation(), 0)) {
      excluded.forEachFile(file -> excludedKeys.addKey(file.getKey()));
      included.forEachFile(
          file -> {
            if (!excludedKeys.containsKey(file.getKey())) {
              output.accept(file);
            }
          });
    }
  }

  private void checkExists(String uri) {
    if (target.getStore().getMetadata(uri).isEmpty()) {
      throw createError(
          ErrorCode.PATH_NOT_FOUND, "that version's file %s has been deleted".formatted(uri));
    }
  }

  private KeelsonException createError(ErrorCode errorCode, String reason) {
    return new KeelsonException(
        errorCode,
        "Cannot restore %s to version %d: %s".formatted(target.getDisplayName(), version, reason));
  }
}
