package dev.keelson.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.RowHasher;
import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.InputStage;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.protocol.plan.Task;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tasks on real workers read ranges of sub-partitions without owners, whose rows the hash function
 * predicts.
 */
class SubPartitionTest {
  private static final TestStages LARGE_JOB = new TestStages(2, 600_000, 1, false);

  @TempDir private Path directory;

  /** An attempt that reads the sub-partitions {@code [start, end)} of {@code totalCount}. */
  private record RangeRead(AttemptId attempt, int totalCount, int start, int end) {}

  /** {@code -Dshuffle.seeds=N} runs more seeds. */
  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("shuffle.seeds", 12));
  }

  /** Maps are on one to three workers, and 24 maps have grouped partitions. */
  @ParameterizedTest
  @MethodSource("generateSeeds")
  void deliversEachRowOnceToItsRange(long seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    TestStages job =
        new TestStages(
            seed % 2 == 0 ? 24 : random.nextInt(1, 8),
            List.of(0, 7, 900, 20_000).get((int) (seed / 2 + 2) % 4),
            seed % 2 == 0 ? 33 : random.nextInt(1, 5),
            false);
    int count = 2 << random.nextInt(6);
    StageDefinition stage = createReadStage(job, count);
    try (TestWorkers workers = new TestWorkers(directory, 3, random.nextBoolean())) {
      for (int map = 0; map < job.mapCount(); map++) {
        int firstWorker = random.nextInt(3);
        for (int copy = Math.max(0, random.nextInt(-2, 3)); copy >= 0; copy--) {
          workers.runMap((firstWorker + copy) % 3, job, map);
        }
      }
      List<RangeRead> reads = new ArrayList<>();
      for (int start = 0; start < Math.min(4, job.partitionCount()) * count; ) {
        int end = random.nextInt(start, (start / count + 1) * count) + 1;
        int worker = random.nextInt(3);
        workers.sendSources(worker, 0, 1, 2);
        reads.add(readRange(workers, worker, stage, job.createReduceTask(start, end)));
        start = end;
      }

      reads.forEach(read -> assertHasRange(workers, job, read));
    }
  }

  /** The tasks store their passes, so a later read shows a row that was in the wrong pass. */
  @Test
  void givesEachPassItsRowsAndDeletesTheRunsOfTheTask() throws Exception {
    try (TestWorkers workers = startSource()) {
      StageDefinition storeStage = createStoreStage(LARGE_JOB, 16);
      for (int map = 0; map < 2; map++) {
        workers.leader.waitForResult(
            workers.assignTask(
                1, storeStage, map, LARGE_JOB.createReduceTask(8 * map, 8 * map + 8)));
      }

      StageDefinition readStage = createStoredReadStage(LARGE_JOB, 16, 16);
      for (int start = 0; start < 16; start += 3) {
        Task task = LARGE_JOB.createReduceTask(start, start + 1);
        assertHasRange(workers, LARGE_JOB, readRange(workers, 1, readStage, task));
      }
      assertThat(workers.listFiles("worker-1/temporary"))
          .noneMatch(path -> path.getFileName().toString().startsWith("range-"));
    }
  }

  @Test
  void readsTheReplicasOfADrainedSourceInOneRound() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 3)) {
      for (int map = 0; map < LARGE_JOB.mapCount(); map++) {
        workers.runMap(0, LARGE_JOB, map);
        workers.leader.waitForResult(workers.assignReplication(1, map, 0));
      }
      workers.stopWorker(0);
      workers.sendSources(2, 1);

      RangeRead read = readQuarter(workers, 2, 1);

      assertHasRange(workers, LARGE_JOB, read);
      assertThat(workers.leader.waitForResult(read.attempt()).getFetchRequestCount()).isOne();
    }
  }

  @Test
  void servesRangesFromASourceThatCannotWrite() throws Exception {
    try (TestWorkers workers = startSource()) {
      Path temporaryDirectory = directory.resolve("worker-0/temporary");
      Files.delete(temporaryDirectory);
      Files.createFile(temporaryDirectory);
      workers.runMap(1, LARGE_JOB, 1);

      assertHasRange(workers, LARGE_JOB, readQuarter(workers, 1, 3));
      assertThat(workers.leader.getReports().getLostOutputsList()).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void reportsADamagedMapAsLost(ShuffleTest.Damage damage) throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      AttemptId damagedMap = workers.runMap(0, LARGE_JOB, 0);
      damage.applyDamage(workers.listFiles("worker-0/shuffle").getFirst());
      workers.runMap(0, LARGE_JOB, 1);
      workers.sendSources(1, 0);
      RangeRead read = readQuarter(workers, 1, 2);

      workers.leader.waitUntilLost(damagedMap);
      workers.runMap(0, LARGE_JOB, 0);
      workers.sendSources(1, 0);

      assertHasRange(workers, LARGE_JOB, read);
    }
  }

  @Test
  void keepsGenerationsApart() throws Exception {
    try (TestWorkers workers = startSource()) {
      assertHasRange(workers, LARGE_JOB, readQuarter(workers, 1, 0));
      TestStages rerun = new TestStages(2, 1000, 1, false);
      StageKey generation = TestStages.MAP_STAGE.toBuilder().setGeneration(1).build();
      StageDefinition mapStage = rerun.createMapStage().toBuilder().setStage(generation).build();
      for (int map = 0; map < 2; map++) {
        workers.leader.waitForResult(
            workers.assignTask(0, mapStage, map, rerun.createMapTask(map)));
      }
      StageDefinition.Builder stage = createReadStage(rerun, 8).toBuilder();
      stage.getStageBuilder().setGeneration(1);
      stage.getInputStagesBuilder(0).setStage(generation);

      assertHasRange(
          workers, rerun, readRange(workers, 0, stage.build(), rerun.createReduceTask(2, 4)));
    }
  }

  /** Two tasks store four sub-partitions each. Only a finer division needs a further split. */
  @ParameterizedTest
  @ValueSource(ints = {2, 8, 32})
  void readsAStoredViewBySubPartition(int count) throws Exception {
    TestStages job = new TestStages(2, 5000, 1, false);
    StageDefinition storeStage = createStoreStage(job, 8);
    StageDefinition readStage = createStoredReadStage(job, count, 8);
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      workers.runMap(0, job, 0);
      workers.runMap(0, job, 1);
      workers.sendSources(1, 0);
      for (int map = 0; map < 2; map++) {
        workers.leader.waitForResult(
            workers.assignTask(1, storeStage, map, job.createReduceTask(4 * map, 4 * map + 4)));
      }
      workers.sendCommand(
          0,
          BatchCommand.newBuilder()
              .addSources(workers.createSources(1).setStage(TestStages.REDUCE_STAGE)));

      for (int start = 0; start < count; start += 1 + start) {
        Task task = job.createReduceTask(start, Math.min(count, 2 * start + 1));
        assertHasRange(workers, job, readRange(workers, start % 3 % 2, readStage, task));
      }
    }
  }

  /** Returns a second stage of two tasks, which store their rows. */
  private static StageDefinition createStoreStage(TestStages job, int count) {
    StageDefinition.Builder stage = createReadStage(job, count).toBuilder().setTaskCount(2);
    stage
        .getFragmentBuilder()
        .getNodesBuilder(1)
        .setExchangeWrite(ExchangeWriteNode.newBuilder().setPartitionCount(1));
    return stage.build();
  }

  /** Returns a third stage, which reads what the two tasks of the second have stored. */
  private static StageDefinition createStoredReadStage(TestStages job, int count, int storedCount) {
    StageDefinition.Builder stage = createReadStage(job, count).toBuilder();
    stage.getStageBuilder().setStageId(2);
    stage.setInputStages(
        0, InputStage.newBuilder().setStage(TestStages.REDUCE_STAGE).setTaskCount(2));
    var readNode = stage.getFragmentBuilder().getNodesBuilder(0).getExchangeReadBuilder();
    readNode.getExchangeBuilder().setStageId(1);
    readNode.getSubPartitioningBuilder().setStoredSubPartitionCount(storedCount);
    return stage.build();
  }

  /** Starts two workers, of which the first has the maps of {@link #LARGE_JOB}. */
  private TestWorkers startSource() throws Exception {
    TestWorkers workers = new TestWorkers(directory, 2);
    workers.runMap(0, LARGE_JOB, 0);
    workers.runMap(0, LARGE_JOB, 1);
    workers.sendSources(1, 0);
    return workers;
  }

  static StageDefinition createReadStage(TestStages job, int subPartitionCount) {
    StageDefinition.Builder stage = job.createReduceStage().toBuilder();
    stage
        .getFragmentBuilder()
        .getNodesBuilder(0)
        .getExchangeReadBuilder()
        .getSubPartitioningBuilder()
        .setPartitionCount(job.partitionCount())
        .setSubPartitionCount(subPartitionCount)
        .addHashColumns(0);
    return stage.build();
  }

  private static RangeRead readQuarter(TestWorkers workers, int worker, int quarter) {
    Task task = LARGE_JOB.createReduceTask(2 * quarter, 2 * quarter + 2);
    return readRange(workers, worker, createReadStage(LARGE_JOB, 8), task);
  }

  private static RangeRead readRange(
      TestWorkers workers, int worker, StageDefinition stage, Task task) {
    Assignment.Builder assignment = workers.createAssignment(stage.getStage(), 0).setTask(task);
    workers.sendCommand(
        worker, BatchCommand.newBuilder().addStages(stage).addAssignments(assignment));
    SubPartitioning partitioning =
        stage.getFragment().getNodes(0).getExchangeRead().getSubPartitioning();
    return new RangeRead(
        assignment.getAttempt(),
        partitioning.getPartitionCount() * partitioning.getSubPartitionCount(),
        task.getSlices(0).getPartitionStart(),
        task.getSlices(0).getPartitionEnd());
  }

  private static void assertHasRange(TestWorkers workers, TestStages job, RangeRead read) {
    long[] expectedRows =
        LongStream.range(0, job.getRowCount())
            .filter(
                value -> {
                  int index = RowHasher.getPartition(RowHasher.hashLong(value), read.totalCount());
                  return index >= read.start() && index < read.end();
                })
            .toArray();
    assertThat(workers.waitForRows(List.of(read.attempt()))).as("%s", read).isEqualTo(expectedRows);
  }
}
