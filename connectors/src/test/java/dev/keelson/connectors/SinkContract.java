package dev.keelson.connectors;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.publish.WriteTracker;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every transactional sink guarantees. Subclasses run it against a real store or server. */
public abstract class SinkContract {
  protected static final List<Field> COLUMNS =
      List.of(new Field("id", DataType.BIGINT), new Field("name", DataType.VARCHAR));
  protected static final FencingToken NEXT_TOKEN =
      new FencingToken(TOKEN.clusterId(), TOKEN.epoch() + 1);

  @TempDir protected Path directory;
  protected TestTables tables;
  protected TableDefinition table;
  private final List<SinkCommitter> committers = new ArrayList<>();

  /** Returns a table of {@link #COLUMNS} without rows. */
  protected abstract TableDefinition defineEmptyTable(String name) throws Exception;

  /** Returns the rows that a reader sees. */
  protected abstract List<List<Object>> readCommittedRows() throws Exception;

  /** Makes the table lose every commit. */
  protected abstract void resetTable() throws Exception;

  protected TestTables createTables() {
    return new TestTables(directory.resolve("storage"));
  }

  @BeforeEach
  final void defineTable() throws Exception {
    tables = createTables();
    table = defineEmptyTable("t" + UUID.randomUUID().toString().replace("-", ""));
  }

  @AfterEach
  final void closeCommitters() {
    committers.forEach(SinkCommitter::close);
  }

  @Test
  final void showsNothingBeforePublish() throws Exception {
    SinkCommitter committer = createCommitter(Mode.APPEND, TOKEN);
    committer.publishCommit(stageAppend("job", 1));
    SinkCommit commit = stageAppend("job", 2, 7);

    committer.verifyCommit(commit);
    assertThat(readCommittedRows()).isEmpty();
    committer.publishCommit(commit);
    assertThat(readCommittedRows()).containsExactly(createRow(7L, "row"));
  }

  @Test
  final void hasValuesOnlyAfterRowIsPublished() {
    BooleanSupplier hasValues =
        () ->
            Connectors.getConnector(table)
                .hasValues(table, table.getColumns(1), tables.getContext());
    assertThat(hasValues.getAsBoolean()).isFalse();

    createCommitter(Mode.APPEND, TOKEN).publishCommit(stageAppend("job", 1, 7));

    assertThat(hasValues.getAsBoolean()).isTrue();
  }

  @Test
  final void appliesRepeatedCommitsOnce() throws Exception {
    List<SinkCommit> commits = List.of(stageAppend("job", 1, 1), stageAppend("job", 2, 2));

    for (FencingToken token : List.of(TOKEN, TOKEN, NEXT_TOKEN)) {
      commits.forEach(createCommitter(Mode.APPEND, token)::publishCommit);
    }

    assertThat(readCommittedRows()).extracting(List::getFirst).containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  final void rejectsStaleEpoch() throws Exception {
    SinkCommitter staleCommitter = createCommitter(Mode.APPEND, TOKEN);
    staleCommitter.publishCommit(stageAppend("job", 1, 1));
    SinkCommitter successor = createCommitter(Mode.APPEND, NEXT_TOKEN);

    successor.fenceTable();

    assertFailure(
        ErrorCode.STALE_EPOCH,
        () -> staleCommitter.publishCommit(stageAppend("job", 2, 2)),
        "epoch 2");
    assertFailure(ErrorCode.STALE_EPOCH, staleCommitter::fenceTable, "epoch 2");
    successor.publishCommit(stageAppend("job", 2, 3));
    assertThat(readCommittedRows()).extracting(List::getFirst).containsExactlyInAnyOrder(1L, 3L);
  }

  @Test
  final void comparesEpochsWithinOneCluster() throws Exception {
    createCommitter(Mode.APPEND, new FencingToken("other", 9))
        .publishCommit(stageAppend("job", 1, 1));

    tables.writeRows(table, Mode.APPEND, List.of(createRow(2L, "row")));

    assertThat(readCommittedRows()).hasSize(2);
  }

  @Test
  final void refusesSecondStreamOwner() throws Exception {
    createCommitter(Mode.APPEND, TOKEN).publishCommit(stageAppend("first", 1, 1));
    SinkCommitter committer = createCommitter(Mode.APPEND, TOKEN);

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> committer.verifyCommit(stageAppend("second", 1)),
        "first",
        "--resume");
    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> committer.publishCommit(stageAppend("second", 1, 2)),
        "first");
    assertThat(readCommittedRows()).hasSize(1);
  }

  @Test
  final void refusesDivergedHistory() {
    SinkCommitter committer = createCommitter(Mode.APPEND, TOKEN);
    committer.publishCommit(stageAppend("job", 1, 1));

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> committer.publishCommit(stageAppend("job", 3, 3)),
        "expected commit 2");
    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> committer.publishCommit(stageAppend("job", 1, 2)),
        "different commit 1");
    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> committer.verifyCommit(stageAppend("job", 1)),
        "continues from commit 0");
  }

  @Test
  final void sendsNoCommitThatItsTrackerHasNotAllowed() throws Exception {
    createCommitter(Mode.APPEND, TOKEN).publishCommit(stageAppend("job", 1, 1));
    List<String> events = new ArrayList<>();
    WriteTracker tracker =
        new WriteTracker() {
          @Override
          public void reportAbsent() {
            events.add("absent");
          }

          @Override
          public void beginWrite() {
            if (events.contains("absent")) {
              throw new KeelsonException(ErrorCode.CANCELLED, "withdrawn");
            }
          }
        };
    SinkCommit commit = stageAppend("job", 2, 2);
    SinkCommit trackedCommit = new SinkCommit("job", 2, true, commit.pendingWrites(), 2, tracker);

    assertFailure(
        ErrorCode.CANCELLED,
        () -> createCommitter(Mode.APPEND, TOKEN).publishCommit(trackedCommit),
        "withdrawn");
    SinkCommitter successor = createCommitter(Mode.APPEND, NEXT_TOKEN);
    successor.fenceTable();
    assertThat(readCommittedRows()).hasSize(1);

    successor.publishCommit(commit);
    events.clear();
    successor.publishCommit(trackedCommit);
    assertThat(events).isEmpty();
    assertThat(readCommittedRows()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  final void probeFindsAnAppliedCommitAndFencesAnAbsentOne(boolean isStream) throws Exception {
    SinkCommitter staleCommitter = createCommitter(Mode.APPEND, TOKEN);
    staleCommitter.publishCommit(
        new SinkCommit("job", 1, isStream, stageAppend("job", 1, 1).pendingWrites()));
    String ownerId = isStream ? "job" : "next-job";
    long sequenceNumber = isStream ? 2 : 1;
    SinkCommitter prober = createCommitter(Mode.APPEND, NEXT_TOKEN);

    assertThat(prober.probeCommit(new SinkCommit("job", 1, isStream, List.of()))).isTrue();
    assertThat(prober.probeCommit(new SinkCommit(ownerId, sequenceNumber, isStream, List.of())))
        .isFalse();

    SinkCommit delayedCommit =
        new SinkCommit(
            ownerId,
            sequenceNumber,
            isStream,
            stageAppend(ownerId, sequenceNumber, 2).pendingWrites());
    assertFailure(
        ErrorCode.STALE_EPOCH, () -> staleCommitter.publishCommit(delayedCommit), "epoch 2");
    assertThat(readCommittedRows()).hasSize(1);
  }

  @Test
  final void refusesSinkThatIsAheadOfTheLog() {
    SinkCommitter committer = createCommitter(Mode.APPEND, TOKEN);
    committer.publishCommit(stageAppend("job", 1, 1));
    committer.publishCommit(stageAppend("job", 2, 2));

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () ->
            committer.publishCommit(
                new SinkCommit(
                    "job",
                    1,
                    true,
                    stageAppend("job", 1, 3).pendingWrites(),
                    1,
                    WriteTracker.NONE)),
        "the master log ends at commit 1, so the log was restored or has lost records. Start a new job on an empty table");
  }

  @Test
  final void refusesLoadKeyThatAnotherJobHasCommitted() throws Exception {
    SinkCommitter committer = createCommitter(Mode.APPEND, TOKEN);
    committer.verifyCommit(stageLoad("failed", "monday"));
    SinkCommit commit = stageLoad("first", "monday");
    committer.verifyCommit(commit);
    committer.publishCommit(commit);
    SinkCommitter successor = createCommitter(Mode.APPEND, NEXT_TOKEN);

    SinkCommit repetition = stageLoad("second", "monday");
    assertFailure(
        ErrorCode.SINK_CONFLICT, () -> successor.verifySubmission(repetition), "batch.load-key");
    assertFailure(
        ErrorCode.SINK_CONFLICT, () -> successor.verifyCommit(repetition), "batch.load-key");
    for (SinkCommit accepted : List.of(commit, stageLoad("third", "tuesday"))) {
      successor.verifyCommit(accepted);
      successor.publishCommit(accepted);
    }
    assertThat(readCommittedRows()).hasSize(2);
  }

  protected final SinkCommit stageLoad(String jobId, String loadId) {
    return new SinkCommit(
        jobId,
        1,
        false,
        stageAppend(jobId, 1, 1).pendingWrites(),
        1,
        WriteTracker.NONE,
        Optional.of(loadId));
  }

  @Test
  final void refusesSinkThatWentBackward() throws Exception {
    SinkCommitter committer = createCommitter(Mode.APPEND, TOKEN);
    committer.publishCommit(stageAppend("job", 1, 1));

    resetTable();

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> committer.publishCommit(stageAppend("job", 2, 2)),
        "holds commit 0");
  }

  @Test
  final void appliesUpsertsAndDeletes() throws Exception {
    table = table.toBuilder().addPrimaryKey("id").build();
    SinkCommitter committer = createCommitter(Mode.UPSERT, TOKEN);
    Map<Long, List<Object>> expectedRows = new HashMap<>();
    Random random = new Random(1);
    for (int sequenceNumber = 1; sequenceNumber <= 6; sequenceNumber++) {
      // The first commit is too large to stay inline.
      int keyCount = sequenceNumber == 1 ? 40_000 : 50;
      List<List<Object>> changes =
          random
              .longs(0, sequenceNumber == 1 ? 50_000 : 100)
              .distinct()
              .limit(keyCount)
              .mapToObj(
                  id ->
                      createRow(
                          id,
                          random.nextInt(9) == 0 ? null : "'\"{\\," + random.nextLong(),
                          random.nextInt(4) == 0))
              .toList();
      changes.forEach(
          row ->
              expectedRows.compute(
                  (Long) row.getFirst(),
                  (_, _) -> (Boolean) row.getLast() ? null : row.subList(0, 2)));

      committer.publishCommit(
          new SinkCommit(
              "job", sequenceNumber, true, tables.stageRows(table, Mode.UPSERT, "job", changes)));

      List<List<Object>> rows = readCommittedRows();
      assertThat(rows.size()).isEqualTo(expectedRows.size());
      assertThat(rows).allMatch(row -> row.equals(expectedRows.get(row.getFirst())));
    }
  }

  protected final SinkCommitter createCommitter(Mode mode, FencingToken token) {
    committers.add(tables.createSink(table, mode).createCommitter(token));
    return committers.getLast();
  }

  protected final SinkCommit stageAppend(String ownerId, long sequenceNumber, long... ids) {
    List<List<Object>> rows = Arrays.stream(ids).mapToObj(id -> createRow(id, "row")).toList();
    return new SinkCommit(
        ownerId, sequenceNumber, true, tables.stageRows(table, Mode.APPEND, ownerId, rows));
  }
}
