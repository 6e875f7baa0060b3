package dev.keelson.connectors.delta;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.TablePins;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeltaConflictTest extends DeltaTableFixture {
  private static final Expression IN_REGION_1 = TestTables.compareColumn(1, "equal", 1);

  private record Job(SinkCommitter committer, SinkCommit commit) {
    void verifyCommit() {
      committer.verifyCommit(commit);
    }

    void publishCommit() {
      committer.publishCommit(commit);
    }
  }

  @BeforeEach
  void createTable() {
    writeIds(Mode.CREATE, 100, 101, 200);
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERWRITE", "REPLACE"})
  void keepsRowsAppendedAfterReadVersion(Mode mode) {
    Job job = planJob(mode, List.of(), 101, 200);
    writeIds(Mode.APPEND, 102);
    job.verifyCommit();
    store.runBeforeNextPut(() -> writeIds(Mode.APPEND, 103));

    job.publishCommit();

    assertIds(101, 102, 103, 200);
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERWRITE", "REPLACE", "APPEND", "UPSERT"})
  void refusesCommitAfterReadRowsChanged(Mode mode) {
    table = table.toBuilder().addPrimaryKey("id").build();
    Job job = planJob(mode, List.of(IN_REGION_1), 300);
    writeIds(Mode.OVERWRITE, 105);

    assertFailure(
        ErrorCode.SINK_CONFLICT, job::verifyCommit, "read version 0", "version 1 (OVERWRITE)");
    assertFailure(ErrorCode.SINK_CONFLICT, job::publishCommit, "run it again");
    assertIds(105, 200);
  }

  @Test
  void refusesCommitAfterDeleteBetweenCheckAndWrite() {
    Job job = planJob(Mode.OVERWRITE, List.of(), 101, 200);
    job.verifyCommit();
    store.runBeforeNextPut(() -> replaceFiles("DELETE", listLiveFiles(), List.of()));

    assertFailure(ErrorCode.SINK_CONFLICT, job::publishCommit, "DELETE");
    assertIds();
  }

  @Test
  void commitsRewritesOfDisjointPartitions() {
    Job first = planJob(Mode.OVERWRITE, List.of(IN_REGION_1), 101);
    Job second = planJob(Mode.OVERWRITE, List.of(TestTables.compareColumn(1, "equal", 2)), 201);

    first.publishCommit();
    second.publishCommit();
    first.publishCommit();

    assertIds(101, 201);
  }

  @Test
  void refusesSecondOfTwoAppendsThatReadTheTable() {
    Job first = planJob(Mode.APPEND, List.of(), 201);
    Job second = planJob(Mode.APPEND, List.of(), 201);
    first.publishCommit();

    assertFailure(ErrorCode.SINK_CONFLICT, second::verifyCommit, "APPEND");
  }

  @Test
  void refusesUpsertThatWouldReplaceAppendedRow() {
    table = table.toBuilder().addPrimaryKey("id").build();
    Job job = planJob(Mode.UPSERT, List.of(IN_REGION_1), 300);
    writeIds(Mode.APPEND, 300);

    assertFailure(ErrorCode.SINK_CONFLICT, job::verifyCommit, "APPEND");
  }

  @Test
  void followsCompactionsThatKeepAppendedRowsSeparate() {
    Job job = planJob(Mode.REPLACE, List.of(), 101);
    List<FileAction> readFiles = listLiveFiles();
    writeIds(Mode.APPEND, 102);
    compactFiles(List.of(listLiveFiles().getLast()), 102);
    compactFiles(readFiles, 100, 101, 200);

    job.publishCommit();

    assertIds(101, 102);
  }

  @Test
  void refusesCommitAfterCompactionMixedAppendedRows() {
    Job job = planJob(Mode.REPLACE, List.of(), 101);
    writeIds(Mode.APPEND, 102);
    compactFiles(listLiveFiles(), 100, 101, 102, 200);

    assertFailure(ErrorCode.SINK_CONFLICT, job::publishCommit, "compacted");
    assertIds(100, 101, 102, 200);
  }

  @Test
  void refusesCommitToRecreatedTable() {
    Job job = planJob(Mode.OVERWRITE, List.of(), 101);
    store.deleteDirectory(tableUri + "/_delta_log", Set.of());
    writeIds(Mode.CREATE, 107);

    assertFailure(ErrorCode.SINK_CONFLICT, job::publishCommit, "deleted the table");
  }

  @Test
  void continuesStreamAfterOverwriteAndRewrite() {
    SinkCommitter stream = createCommitter(Mode.APPEND);
    stream.publishCommit(stageStreamCommit(Mode.APPEND, 1, 102));
    writeIds(Mode.OVERWRITE, 103);
    Job rewrite = planJob(Mode.REPLACE, List.of(), 103);
    stream.publishCommit(stageStreamCommit(Mode.APPEND, 2, 104));
    rewrite.publishCommit();
    stream.publishCommit(stageStreamCommit(Mode.APPEND, 3, 300));

    assertIds(103, 104, 300);
  }

  @Test
  void pausesCompactionOfStreamDuringRewrite() {
    Set<String> pinNames = new HashSet<>();
    TablePins pins =
        new TablePins() {
          @Override
          public void pinTable(String tableIdentity) {
            pinNames.add(tableIdentity);
          }

          @Override
          public OptionalLong findOldestPinMillis(String tableIdentity) {
            return pinNames.contains(tableIdentity) ? OptionalLong.of(0) : OptionalLong.empty();
          }
        };
    tables = new TestTables(store, context.storageUri(), pins);
    Job rewrite = planJob(Mode.REPLACE, List.of(), 101);
    try (SinkCommitter stream = createCommitter(Mode.APPEND)) {
      LongStream.rangeClosed(1, 60)
          .forEach(
              number -> stream.publishCommit(stageStreamCommit(Mode.APPEND, number, 101 + number)));
    }

    rewrite.publishCommit();

    assertIds(LongStream.rangeClosed(101, 161).toArray());
  }

  @ParameterizedTest
  @EnumSource(names = {"APPEND", "UPSERT"})
  void stopsStreamUntilRestoreIsUndone(Mode mode) {
    table = table.toBuilder().addPrimaryKey("id").build();
    SinkCommitter stream = createCommitter(mode);
    stream.publishCommit(stageStreamCommit(mode, 1, 300));
    List<FileAction> streamFiles = List.of(listLiveFiles().getLast());
    replaceFiles("RESTORE", streamFiles, List.of());
    SinkCommit commit = stageStreamCommit(mode, 2, 301);

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> stream.publishCommit(commit),
        "Version 2 (RESTORE)",
        "to version 1");
    assertFailure(
        ErrorCode.SINK_CONFLICT, () -> createCommitter(mode).verifyCommit(commit), "RESTORE");
    replaceFiles("RESTORE", List.of(), streamFiles);
    createCommitter(mode).publishCommit(commit);

    assertIds(100, 101, 200, 300, 301);
  }

  @Test
  void stopsUpsertStreamOnlyAfterOverwriteOfAllPartitions() {
    table = table.toBuilder().addPrimaryKey("id").build();
    SinkCommitter stream = createCommitter(Mode.UPSERT);
    stream.publishCommit(stageStreamCommit(Mode.UPSERT, 1, 300));
    writeIds(Mode.OVERWRITE, 102);
    stream.publishCommit(stageStreamCommit(Mode.UPSERT, 2, 301));
    assertIds(102, 200, 300, 301);

    writeIds(Mode.OVERWRITE, 103, 203, 303);
    writeIds(Mode.APPEND, 400);

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> stream.publishCommit(stageStreamCommit(Mode.UPSERT, 3, 302)),
        "(OVERWRITE)");
  }

  @Test
  void stopsAppendStreamAfterOutsideReplacement() {
    SinkCommitter stream = createCommitter(Mode.APPEND);
    stream.publishCommit(stageStreamCommit(Mode.APPEND, 1, 300));
    replaceFiles("CREATE OR REPLACE TABLE", listLiveFiles(), List.of());

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> stream.publishCommit(stageStreamCommit(Mode.APPEND, 2, 301)),
        "CREATE OR REPLACE TABLE)");
  }

  @Test
  void stopsUpsertStreamOnlyAfterRewriteThatKeepsNoKey() {
    table = table.toBuilder().addPrimaryKey("id").build();
    SinkCommitter stream = createCommitter(Mode.UPSERT);
    stream.publishCommit(stageStreamCommit(Mode.UPSERT, 1, 201));
    planJob(Mode.OVERWRITE, List.of(), 100, 201).publishCommit();
    stream.publishCommit(stageStreamCommit(Mode.UPSERT, 2, 202));
    planJob(Mode.OVERWRITE, List.of(), 150, 250).publishCommit();

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> stream.publishCommit(stageStreamCommit(Mode.UPSERT, 3, 203)),
        "(REWRITE)");
  }

  @Test
  void stopsStreamOnlyIfDeletedVersionsRemovedItsLastFile() {
    table =
        table.toBuilder()
            .putOptions("log.retention", "0 s")
            .putOptions("vacuum.retention", "0 s")
            .build();
    createCommitter(Mode.APPEND).publishCommit(stageStreamCommit(Mode.APPEND, 1, 300));
    // Each overwrite writes a checkpoint and deletes the earlier commit files.
    writeIds(Mode.OVERWRITE, 102);
    createCommitter(Mode.APPEND).publishCommit(stageStreamCommit(Mode.APPEND, 2, 301));
    replaceFiles("RESTORE", List.of(listLiveFiles().getLast()), List.of());
    writeIds(Mode.OVERWRITE, 103);
    SinkCommit commit = stageStreamCommit(Mode.APPEND, 3, 302);

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> createCommitter(Mode.APPEND).verifyCommit(commit),
        "sink.on-data-loss");

    table = table.toBuilder().putOptions("sink.on-data-loss", "skip").build();
    createCommitter(Mode.APPEND).publishCommit(commit);
    assertIds(103, 200, 300, 302);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void verifiesCompactionWhileStreamIsIdle(boolean isRolledBack) {
    table =
        table.toBuilder()
            .putOptions("log.retention", "0 s")
            .putOptions("vacuum.retention", "0 s")
            .build();
    SinkCommit firstCommit = stageStreamCommit(Mode.APPEND, 1, 300);
    createCommitter(Mode.APPEND).publishCommit(firstCommit);
    FileAction file = listLiveFiles().getLast();
    FileAction compacted =
        new FileAction(
            tableUri,
            file.uri() + ".parquet",
            file.action()
                .<ObjectNode>deepCopy()
                .put("path", file.action().path("path").asText() + ".parquet"),
            true);
    store.writeObject(compacted.uri(), store.readObject(file.uri()).orElseThrow());
    replaceFiles("OPTIMIZE", List.of(file), List.of(compacted));

    createCommitter(Mode.APPEND).renewMarker(firstCommit);
    if (isRolledBack) {
      replaceFiles("RESTORE", List.of(compacted), List.of());
    }
    writeIds(Mode.OVERWRITE, 102);
    assertThat(store.getMetadata(getCommitUri(2))).isEmpty();

    SinkCommit commit = stageStreamCommit(Mode.APPEND, 2, 301);
    if (isRolledBack) {
      assertFailure(
          ErrorCode.SINK_CONFLICT,
          () -> createCommitter(Mode.APPEND).publishCommit(commit),
          "Cannot verify");
    } else {
      createCommitter(Mode.APPEND).publishCommit(commit);
      assertIds(102, 200, 300, 301);
    }
  }

  @Test
  void continuesStreamAfterRestoreThatUndoesAnotherWriter() {
    SinkCommitter stream = createCommitter(Mode.APPEND);
    stream.publishCommit(stageStreamCommit(Mode.APPEND, 1, 300));
    List<FileAction> files = listLiveFiles();
    replaceFiles("DELETE", files, List.of());
    replaceFiles("RESTORE", List.of(), files);

    stream.publishCommit(stageStreamCommit(Mode.APPEND, 2, 301));

    assertIds(100, 101, 200, 300, 301);
  }

  @Test
  void stopsStreamWhoseCommitFileWasOverwritten() {
    SinkCommitter stream = createCommitter(Mode.APPEND);
    stream.publishCommit(stageStreamCommit(Mode.APPEND, 1, 300));
    store.writeObject(getCommitUri(1), "{\"commitInfo\":{}}".getBytes(UTF_8));

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> stream.publishCommit(stageStreamCommit(Mode.APPEND, 2, 301)),
        "holds commit 0");
  }

  @Test
  void verifiesDeletionOfLastFileWhileStreamIsIdle() {
    table =
        table.toBuilder()
            .putOptions("log.retention", "0 s")
            .putOptions("vacuum.retention", "0 s")
            .build();
    createCommitter(Mode.APPEND).publishCommit(stageStreamCommit(Mode.APPEND, 1, 300));
    List<FileAction> earlierFiles = listLiveFiles();
    SinkCommit lastCommit = stageStreamCommit(Mode.APPEND, 2, 400);
    createCommitter(Mode.APPEND).publishCommit(lastCommit);
    replaceFiles(
        "DELETE",
        listLiveFiles().stream().filter(file -> !earlierFiles.contains(file)).toList(),
        List.of());

    createCommitter(Mode.APPEND).renewMarker(lastCommit);
    writeIds(Mode.OVERWRITE, 102);
    assertThat(store.getMetadata(getCommitUri(3))).isEmpty();
    createCommitter(Mode.APPEND).publishCommit(stageStreamCommit(Mode.APPEND, 3, 301));

    assertThat(tables.readRows(table))
        .extracting(List::getFirst)
        .contains(300L, 301L)
        .doesNotContain(400L);
  }

  @Test
  void rejectsEarlierAttemptThatIsFencedBetweenCheckAndWrite() {
    store.runBeforeNextPut(
        tables
                .createSink(table, Mode.APPEND)
                .createCommitter(new FencingToken(TOKEN.clusterId(), TOKEN.epoch(), 1))
            ::fenceTable);

    assertFailure(ErrorCode.STALE_EPOCH, () -> writeIds(Mode.APPEND, 300), "attempt 1");
    assertIds(100, 101, 200);
  }

  /** Returns a job that has read the table with {@code conditions} and has staged {@code ids}. */
  private Job planJob(Mode mode, List<Expression> conditions, long... ids) {
    SinkDefinition.Builder sink = SinkDefinition.newBuilder().setTable(table).setMode(mode);
    ReadSet.Scan scan =
        tables.createSink(table, mode).trackScan(tables.createSource(table)).orElseThrow();
    sink.getReadSetBuilder()
        .addScans(
            scan.toBuilder().addAllColumns(table.getColumnsList()).addAllConditions(conditions));
    String jobId = UUID.randomUUID().toString();
    return new Job(
        new DeltaConnector().createSink(sink.build(), context).createCommitter(TOKEN),
        new SinkCommit(
            jobId, 1, false, tables.stageRows(table, mode, jobId, createRows(mode, ids))));
  }

  private void compactFiles(List<FileAction> inputs, long... ids) {
    List<FileAction> outputs = new ArrayList<>();
    StagedFiles.parseFiles(stageStreamCommit(Mode.APPEND, 1, ids).pendingWrites())
        .forEach(file -> outputs.add(FileAction.ofStagedFile(tableUri, file, false)));
    replaceFiles("OPTIMIZE", inputs, outputs);
  }
}
