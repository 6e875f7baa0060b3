package dev.keelson.connectors.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.storage.ObjectMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs RESTORE and a deletion with a shorter retention while the other one is paused. */
class DeltaRestoreRaceTest extends DeltaTableFixture {
  @BeforeEach
  void writeVersions() {
    writeIds(Mode.CREATE, 100);
    writeIds(Mode.OVERWRITE, 101);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesRestoreOfFileThatPausedPublisherDeletes(boolean isVacuum) {
    List<Throwable> failures = new ArrayList<>();
    store.runBeforeNextBulkDeletion(() -> failures.add(catchThrowable(() -> restoreVersion(0))));

    deleteRemovedFiles(isVacuum);

    assertIds(101);
    assertThat(failures.getFirst()).hasMessageContaining("has begun to delete");
    assertThat(listIntents()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresOtherFilesDuringDeletion(boolean isVacuum) {
    store.runBeforeNextBulkDeletion(
        () -> {
          writeIds(Mode.OVERWRITE, 102);
          restoreVersion(1);
        });

    deleteRemovedFiles(isVacuum);

    assertThat(readSnapshot().getVersion()).isEqualTo(4);
    assertIds(101);
  }

  @Test
  void keepsFilesThatPausedRestoreHasChecked() {
    SinkCommit vacuumCommit = createCommit();
    List<String> warnings = new ArrayList<>();
    try (SinkCommitter vacuum = createVacuumCommitter()) {
      vacuum.publishCommit(vacuumCommit);
      store.runBeforeNextPut(() -> warnings.addAll(vacuum.deleteExpiredFiles(vacuumCommit)));
      restoreVersion(0);
    }

    assertIds(100);
    assertThat(warnings).singleElement().asString().contains("RESTORE");
    deleteRemovedFiles(true);
    assertIds(100);
    assertThat(listIntents()).isEmpty();
  }

  @Test
  void removesIntentOfFailedDeletionOnceItsFilesAreDeleted() {
    store.runBeforeNextBulkDeletion(
        () -> {
          throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, "The request timed out");
        });
    assertThatThrownBy(() -> deleteRemovedFiles(true)).hasMessageContaining("timed out");
    assertThatThrownBy(() -> restoreVersion(0)).hasMessageContaining("has begun to delete");

    deleteRemovedFiles(true);

    assertThat(listIntents()).isEmpty();
    assertThatThrownBy(() -> restoreVersion(0)).hasMessageContaining("has been deleted");
  }

  /** The sweeps of uncommitted files take such a file for garbage. */
  @Test
  void refusesRestoreOfFileWithoutTombstone() {
    String uri = listLiveFiles().getFirst().uri();
    byte[] content = store.readObject(uri).orElseThrow();
    writeIds(Mode.OVERWRITE, 102);
    deleteRemovedFiles(true);
    store.writeObject(uri, content);

    assertThatThrownBy(() -> restoreVersion(1)).hasMessageContaining("has expired");
  }

  private void deleteRemovedFiles(boolean isVacuum) {
    if (!isVacuum) {
      tables.writeRows(
          table.toBuilder().putOptions("vacuum.retention", "0 s").build(), Mode.APPEND, List.of());
      return;
    }
    SinkCommit commit = createCommit();
    try (SinkCommitter committer = createVacuumCommitter()) {
      committer.publishCommit(commit);
      assertThat(committer.deleteExpiredFiles(commit)).isEmpty();
    }
  }

  private void restoreVersion(long version) {
    try (SinkCommitter committer =
        createCommandCommitter(TableCommand.newBuilder().setRestoredVersion(version))) {
      committer.publishCommit(createCommit());
    }
  }

  private SinkCommitter createVacuumCommitter() {
    return createCommandCommitter(
        TableCommand.newBuilder()
            .setVacuum(TableCommand.Vacuum.newBuilder().setRetentionMillis(0)));
  }

  private SinkCommitter createCommandCommitter(TableCommand.Builder command) {
    return tables
        .createSink(
            SinkDefinition.newBuilder()
                .setTable(table)
                .setMode(Mode.COMMAND)
                .addCommands(command)
                .build())
        .createCommitter(TestTables.TOKEN);
  }

  private static SinkCommit createCommit() {
    return new SinkCommit(UUID.randomUUID().toString(), 1, false, List.of(ByteString.EMPTY));
  }

  private List<ObjectMetadata> listIntents() {
    return store.listObjects(tableUri + "/_delta_log/_keelson_intents");
  }
}
