package dev.keelson.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.PushPlan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Worker 0 runs the maps, and pushes one half of the partitions each to workers 1 and 2. */
@Timeout(120)
class PushShuffleTest {
  private static final TestStages JOB = new TestStages(3, 600_000, 10, false);

  @TempDir private Path directory;

  @Test
  void readsPushedPartitionsWithoutTheirSource() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 3)) {
      pushMaps(workers, JOB.mapCount());
      workers.stopWorker(0);

      assertHasAllRows(workers, 0, 2, 5, 10);

      workers.sendCommand(1, BatchCommand.newBuilder().addReleases(TestStages.MAP_STAGE));
      while (!workers.listFiles("worker-1/temporary").isEmpty()) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  void pullsOnlyTheMapsThatWereNotPushed() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 3)) {
      pushMaps(workers, 2);
      workers.sendCommand(0, BatchCommand.newBuilder().addCompletions(TestStages.MAP_STAGE));
      workers.runMap(0, JOB, 2);

      assertHasAllRows(workers, 0, 5, 10);
      assertThat(workers.getMetric(0, "keelson_shuffle_served_bytes_total"))
          .isPositive()
          .isLessThan(workers.getMetric(0, "keelson_shuffle_pushed_bytes_total"));
    }
  }

  @Test
  void pullsSliceThatSpansTwoTargets() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 3)) {
      pushMaps(workers, JOB.mapCount());

      assertHasAllRows(workers, 0, 7, 10);
    }
  }

  @ParameterizedTest
  @EnumSource
  void pullsAfterPushedFileIsDamaged(ShuffleTest.Damage damage) throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 3)) {
      pushMaps(workers, JOB.mapCount());
      Path pushedFile = workers.listFiles("worker-1/temporary").getFirst();
      assertThat(Files.size(pushedFile)).isPositive();
      damage.applyDamage(pushedFile);

      assertHasAllRows(workers, 0, 5, 10);
    }
  }

  private static void pushMaps(TestWorkers workers, int mapCount) throws Exception {
    PushPlan.Builder plan =
        PushPlan.newBuilder().setStage(TestStages.MAP_STAGE).addAllWorkerIndexes(List.of(1, 2));
    for (int index = 2; index >= 0; index--) {
      workers.sendCommand(index, BatchCommand.newBuilder().addPushPlans(plan));
      workers.sendSources(index, 0);
    }
    for (int map = 0; map < mapCount; map++) {
      workers.runMap(0, JOB, map);
    }
    for (int index : List.of(1, 2)) {
      while (workers.getMetric(index, "keelson_shuffle_received_ranges_total") < mapCount) {
        Thread.sleep(10);
      }
    }
  }

  /** Runs a reducer for each range between {@code boundaries}, on its first partition's target. */
  private static void assertHasAllRows(TestWorkers workers, int... boundaries) {
    List<AttemptId> reducers = new ArrayList<>();
    for (int task = 0; task + 1 < boundaries.length; task++) {
      reducers.add(
          workers.assignTask(
              boundaries[task] < JOB.partitionCount() / 2 ? 1 : 2,
              JOB.createReduceStage(),
              task,
              JOB.createReduceTask(boundaries[task], boundaries[task + 1])));
    }
    assertThat(workers.waitForRows(reducers))
        .isEqualTo(LongStream.range(0, JOB.getRowCount()).toArray());
  }
}
