package dev.keelson.execution.stream.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.stream.StateEnvironment;
import dev.keelson.execution.stream.StreamFragment;
import dev.keelson.execution.stream.state.KeyedStateStore.KeyExpiry;
import dev.keelson.execution.stream.state.KeyedStateStore.ValueExpiry;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.StateFile;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.FinalizeNode;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.ResultNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.StreamSettings;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores a buffer whose newer run has lost the tombstone of time 1, as under 272d3c3b. */
final class FinalRowRepairTest {
  private static final KeyGroupRange ALL_KEY_GROUPS = KeyGroupRange.ofTask(0, 1);
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);

  @TempDir Path directory;

  private final ObjectStores objectStore = new ObjectStores();

  private long offsetMicros;

  @AfterEach
  void closeStore() {
    objectStore.close();
  }

  @Test
  void failsUntilLastFinalTimeIsGiven() {
    StreamCheckpoint.Builder checkpoint = writeCheckpoint(true);

    assertThatThrownBy(() -> emitRows(checkpoint, StreamSettings.newBuilder()))
        .hasMessageContaining("stream.resume.last-final-time");
    assertThat(emitRows(checkpoint.clone(), StreamSettings.newBuilder().setLastFinalTimeMicros(0)))
        .containsExactlyInAnyOrder(1L, 2L);
    assertThat(emitRows(checkpoint, StreamSettings.newBuilder().setLastFinalTimeMicros(1)))
        .containsExactly(2L);
    assertThat(emitRows(checkpoint, StreamSettings.newBuilder())).isEmpty();
  }

  @Test
  void emitsRowsAtStoredWatermarkIfNoTombstoneIsLost() {
    assertThat(emitRows(writeCheckpoint(false), StreamSettings.newBuilder())).containsExactly(2L);
  }

  @Test
  void discardsEmittedRowBeyondResetWatermark() {
    StreamCheckpoint.Builder checkpoint = writeCheckpoint(true).setEffectiveWatermarkMicros(0);
    checkpoint
        .getOperatorsBuilder(0)
        .getTimesBuilder()
        .setUnverifiedWatermarkMicros(Long.MAX_VALUE);

    assertThatThrownBy(() -> emitRows(checkpoint, StreamSettings.newBuilder()))
        .hasMessageContaining("stream.resume.last-final-time");
    assertThat(emitRows(checkpoint, StreamSettings.newBuilder().setLastFinalTimeMicros(1)))
        .containsExactly(2L);
  }

  /**
   * A full merge leaves a run like the older one, in which the emitted time 1 is a valid entry. The
   * upgrade therefore stops such a job with the change final-rows-after-reset.
   */
  @Test
  void cannotDetectEmittedRowThatFullMergeKeptAfterReset() {
    StreamCheckpoint.Builder checkpoint = writeCheckpoint(true);
    checkpoint
        .getOperatorsBuilder(0)
        .removeFiles(1)
        .getTimesBuilder()
        .setUnverifiedWatermarkMicros(Long.MAX_VALUE);

    assertThat(emitRows(checkpoint, StreamSettings.newBuilder().setLastFinalTimeMicros(1)))
        .containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  void failsIfRowBecameFinalAfterEndOfItsWindow() {
    offsetMicros = 5000;
    StreamCheckpoint.Builder checkpoint = writeCheckpoint(true);
    checkpoint.getOperatorsBuilder(0).getTimesBuilder().setUnverifiedWatermarkMicros(5002);

    assertThatThrownBy(
            () -> emitRows(checkpoint, StreamSettings.newBuilder().setLastFinalTimeMicros(3000)))
        .hasMessageContainingAll("00.005001", "00.004001");
    assertThat(
            emitRows(checkpoint.clone(), StreamSettings.newBuilder().setLastFinalTimeMicros(4001)))
        .containsExactlyInAnyOrder(1L, 2L);
    assertThat(emitRows(checkpoint, StreamSettings.newBuilder().setLastFinalTimeMicros(5001)))
        .containsExactly(2L);
  }

  /** The older run has the times 1 and 2. The newer one deletes 1 and adds 3. */
  private StreamCheckpoint.Builder writeCheckpoint(boolean dropsTombstones) {
    StreamCheckpoint.Builder checkpoint = StreamCheckpoint.newBuilder();
    StateFiles files = createFiles();
    try (TaskContext context = TaskContext.createStandalone(2 << 20, directory);
        KeyedStateStore store =
            new KeyedStateStore(
                files,
                ALL_KEY_GROUPS,
                List.of(),
                context.createReservation("state"),
                Runnable::run,
                StoreSizes.DEFAULT)) {
      writeCount(store, 1, "\1");
      writeCount(store, 2, "\1");
      store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join();
      writeCount(store, 1, null);
      writeCount(store, 3, "\1");
      List<StateFile> runs = store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join();
      try (SortedRun newer = files.restoreRun(runs.getLast(), ALL_KEY_GROUPS, Runnable::run);
          SortedRun merged =
              files.writeRun(
                  RunLayout.planMerge(List.of(newer), Long::sum),
                  writer ->
                      writer.writeEntries(
                          RunSet.mergeRuns(
                              List.of(newer), entry -> dropsTombstones && entry.isTombstone)),
                  _ -> {})) {
        checkpoint
            .addOperatorsBuilder()
            .setOperatorId("buffer/row-counts")
            .addFiles(runs.getFirst())
            .addFiles(merged.describeFile())
            .getTimesBuilder()
            .setUnverifiedWatermarkMicros(2);
      }
    }
    return checkpoint;
  }

  private static void writeCount(KeyedStateStore store, long time, String encodedCount) {
    store.writeValues(
        StateKeys.encodeKeys(ColumnValues.createBatch(TYPES, List.of(List.of(time)))),
        (BytesColumn)
            ColumnValues.createColumn(DataType.VARCHAR, Collections.singletonList(encodedCount)));
  }

  /**
   * Runs one barrier at watermark 2, and replaces the stores of {@code checkpoint} by its snapshot.
   */
  private List<Object> emitRows(
      StreamCheckpoint.Builder checkpoint, StreamSettings.Builder settings) {
    StreamPlan.Builder plan = StreamPlan.newBuilder().setSettings(settings);
    Fragment.Builder nodes = plan.addStagesBuilder().getFragmentBuilder();
    nodes.addNodesBuilder().getStreamBuilder().getSourceBuilder().setSourceId("events");
    nodes
        .addNodesBuilder()
        .addInputNodes(0)
        .addAllOutputTypes(TypeCodec.encodeTypes(TYPES))
        .getStreamBuilder()
        .setOperatorId("buffer")
        .setFinalize(FinalizeNode.getDefaultInstance())
        .getKeyExpiryBuilder()
        .setUnitMicros(1)
        .setOffsetMicros(offsetMicros);
    nodes.addNodesBuilder().addInputNodes(1).setResult(ResultNode.getDefaultInstance());
    List<Object> times = new ArrayList<>();
    try (TaskContext context = TaskContext.createStandalone(2 << 20, directory);
        StreamFragment fragment =
            new StreamFragment(
                plan.build(),
                0,
                context,
                new StateEnvironment(
                    checkpoint.build(),
                    ALL_KEY_GROUPS,
                    createFiles(),
                    Runnable::run,
                    StoreSizes.DEFAULT),
                _ -> (_, batch) -> ColumnValues.getRows(TYPES, batch).forEach(times::addAll))) {
      fragment.flushOutput(
          Barrier.newBuilder().setEffectiveWatermarkMicros(2 + offsetMicros).build());
      checkpoint.clearOperators().addAllOperators(fragment.takeSnapshot().join());
    }
    return times;
  }

  private StateFiles createFiles() {
    return new StateFiles(
        directory.resolve("local"),
        objectStore,
        ObjectUris.toUri(directory.resolve("durable")),
        InlineLimits.NONE);
  }
}
