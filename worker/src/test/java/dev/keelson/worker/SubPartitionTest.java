package dev.keelson.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.RowHasher;
import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.InputStage;
import dev.keelson.protocol.control.Prefetch;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.plan.Fragment;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks on real workers read ranges of sub-partitions, whose rows the hash function predicts. */
class SubPartitionTest {
  /** Its one partition is large enough to be split into a file. */
  private static final TestStages LARGE_JOB = new TestStages(2, 600_000, 1, false);

  @TempDir private Path directory;

  /** An attempt that reads the sub-partitions {@code [start, end)} of {@code totalCount}. */
  private record RangeRead(AttemptId attempt, int totalCount, int start, int end) {}

  /** {@code -Dshuffle.seeds=N} runs more seeds. */
  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("shuffle.seeds", 12));
  }

  /** Maps are on one to three workers, hints are arbitrary, and 24 maps have grouped partitions. */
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
        byte[] hint = new byte[random.nextInt(Math.max(1, count / Byte.SIZE))];
        random.nextBytes(hint);
        workers.sendSources(worker, 0, 1, 2);
        reads.add(readRange(workers, worker, stage, job.createReduceTask(start, end), hint));
        start = end;
      }

      reads.forEach(read -> assertHasRange(workers, job, read));
    }
  }

  /** Each worker orders its maps by another number of sub-partitions, and replicas mix them. */
  @ParameterizedTest
  @MethodSource("generateSeeds")
  void deliversEachRowOnceFromMapsOfAnyOrder(long seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    TestStages job =
        new TestStages(
            seed % 3 == 0 ? 24 : random.nextInt(2, 8),
            List.of(0, 700, 9_000, 90_000).get((int) seed % 4),
            seed % 3 == 0 ? 33 : random.nextInt(1, 5),
            false);
    int count = 2 << random.nextInt(4);
    try (TestWorkers workers = new TestWorkers(directory, 3, random.nextBoolean())) {
      for (int map = 0; map < job.mapCount(); map++) {
        for (int copy = random.nextInt(2), worker = random.nextInt(3); copy >= 0; copy--) {
          int holder = (worker + copy) % 3;
          runOrderedMap(workers, holder, job, map, count << holder >> 1);
          if (random.nextInt(4) == 0) {
            workers.leader.waitForResult(workers.assignReplication((worker + 2) % 3, map, holder));
          }
        }
      }
      // The tasks divide each fetched sub-partition into this many passes.
      int width = 1 << (seed / 4 % 3);
      StageDefinition.Builder stage = createReadStage(job, count * width).toBuilder();
      stage
          .getFragmentBuilder()
          .getNodesBuilder(0)
          .getExchangeReadBuilder()
          .getSubPartitioningBuilder()
          .setFetchedSubPartitionCount(width > 1 ? count : 0);
      List<RangeRead> reads = new ArrayList<>();
      for (int start = 0; start < Math.min(3, job.partitionCount()) * count; ) {
        int end = random.nextInt(start, (start / count + 1) * count) + 1;
        int worker = random.nextInt(3);
        workers.sendSources(worker, 0, 1, 2);
        Task task = job.createReduceTask(start * width, end * width);
        reads.add(readRange(workers, worker, stage.build(), task));
        start = end;
      }

      reads.forEach(read -> assertHasRange(workers, job, read));
    }
  }

  /** The sub-partitions have several pages of the index, and the maps several runs. */
  @Test
  void servesOrderedMapsWithoutASplit() throws Exception {
    TestStages job = new TestStages(2, 700_000, 33, false);
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      runOrderedMap(workers, 0, job, 0, 16);
      runOrderedMap(workers, 0, job, 1, 16);
      workers.leader.waitForResult(workers.assignReplication(1, 1, 0));
      workers.sendSources(1, 0, 1);

      for (int partition : List.of(0, 15, 16, 32)) {
        Task task = job.createReduceTask(4 * partition + 1, 4 * partition + 4);
        assertHasRange(workers, job, readRange(workers, 1, createReadStage(job, 4), task));
      }
      StageDefinition.Builder wholeStage = job.createReduceStage().toBuilder();
      wholeStage.getStageBuilder().setStageId(2);
      AttemptId wholeRead =
          workers.assignTask(1, wholeStage.build(), 0, job.createReduceTask(7, 20));

      assertHasRange(workers, job, new RangeRead(wholeRead, 33, 7, 20));
      assertThat(workers.getMetric(0, "keelson_shuffle_splits_total")).isZero();
      assertThat(workers.getMetric(1, "keelson_shuffle_splits_total")).isZero();
    }
  }

  /** The tasks store their passes, so a later read shows a row that was in the wrong pass. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void splitsFetchedSubPartitionsInTheTask(boolean hasUnsplitMap) throws Exception {
    TestStages job = new TestStages(2, 100_000, 1, false);
    StageDefinition.Builder storeStage = createReadStage(job, 16).toBuilder().setTaskCount(2);
    Fragment.Builder fragment = storeStage.getFragmentBuilder();
    fragment
        .getNodesBuilder(0)
        .getExchangeReadBuilder()
        .getSubPartitioningBuilder()
        .setFetchedSubPartitionCount(4);
    fragment
        .getNodesBuilder(1)
        .setExchangeWrite(ExchangeWriteNode.newBuilder().setPartitionCount(1));
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      Files.delete(directory.resolve("worker-0/temporary"));
      Files.createFile(directory.resolve("worker-0/temporary"));
      runOrderedMap(workers, 0, job, 0, hasUnsplitMap ? 2 : 4);
      runOrderedMap(workers, 1, job, 1, 4);
      workers.sendSources(1, 0, 1);
      for (int map = 0; map < 2; map++) {
        workers.leader.waitForResult(
            workers.assignTask(
                1, storeStage.build(), map, job.createReduceTask(8 * map, 8 * map + 8)));
      }

      StageDefinition readStage = createStoredReadStage(job, 16, 16);
      for (int start = 0; start < 16; start += 3) {
        assertHasRange(
            workers, job, readRange(workers, 1, readStage, job.createReduceTask(start, start + 1)));
      }
      assertThat(workers.getMetric(1, "keelson_shuffle_splits_total")).isZero();
      assertThat(workers.listFiles("worker-1/temporary")).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void reportsADamagedOrderedMapAsLost(ShuffleTest.Damage damage) throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      AttemptId damagedMap = runOrderedMap(workers, 0, LARGE_JOB, 0, 8);
      damage.applyDamage(workers.listFiles("worker-0/shuffle").getFirst());
      runOrderedMap(workers, 0, LARGE_JOB, 1, 8);
      workers.sendSources(1, 0);
      RangeRead read =
          readRange(workers, 1, createReadStage(LARGE_JOB, 8), LARGE_JOB.createReduceTask(0, 8));

      workers.leader.waitUntilLost(damagedMap);
      runOrderedMap(workers, 0, LARGE_JOB, 0, 8);
      workers.sendSources(1, 0);

      assertHasRange(workers, LARGE_JOB, read);
    }
  }

  /** A worker keeps the {@code subPartitionCount} of its first map. */
  private static AttemptId runOrderedMap(
      TestWorkers workers, int worker, TestStages job, int map, int subPartitionCount) {
    StageDefinition.Builder stage = job.createMapStage().toBuilder();
    stage
        .getFragmentBuilder()
        .getNodesBuilder(1)
        .getExchangeWriteBuilder()
        .setSubPartitionCount(subPartitionCount);
    return workers.runMap(worker, stage.build(), map, job.createMapTask(map));
  }

  @Test
  void splitsAPartitionOnceAndDeletesItAfterItsLastNeededRange() throws Exception {
    StageDefinition stage = createReadStage(LARGE_JOB, 8);
    try (TestWorkers workers = startSource()) {
      List<Path> splitFiles = List.of();
      for (int start = 0; start < 6; start += 2) {
        splitFiles = workers.listFiles("worker-0/temporary");
        Task task = LARGE_JOB.createReduceTask(start, start + 2);
        assertHasRange(
            workers, LARGE_JOB, readRange(workers, start / 2 % 2, stage, task, (byte) 0b1100_0000));
      }

      assertThat(workers.getMetric(0, "keelson_shuffle_splits_total")).isOne();
      assertThat(splitFiles).hasSize(1);
      workers.leader.waitUntilDeleted(splitFiles.getFirst());
    }
  }

  /** Known issue ranges-1. */
  @Test
  void splitsPartitionAgainForTheRerunOfOneRange() throws Exception {
    try (TestWorkers workers = startSource()) {
      assertHasRange(workers, LARGE_JOB, readQuarter(workers, 1, 0));
      Path splitFile = workers.listFiles("worker-0/temporary").getFirst();
      for (int quarter = 1; quarter < 4; quarter++) {
        assertHasRange(workers, LARGE_JOB, readQuarter(workers, 1, quarter));
      }
      workers.leader.waitUntilDeleted(splitFile);
      Task lostTask = LARGE_JOB.createReduceTask(0, 2);

      assertHasRange(
          workers,
          LARGE_JOB,
          readRange(workers, 0, createReadStage(LARGE_JOB, 8), lostTask, (byte) 0b1111_1100));

      assertThat(workers.getMetric(0, "keelson_shuffle_splits_total")).isEqualTo(2);
    }
  }

  /**
   * Map 0 is on two sources, of which one cannot split. Both lose their maps after the prefetch.
   */
  @Test
  void combinesThePrefetchedMapsOfARangeWithTheLaterOnes() throws Exception {
    TestStages job = new TestStages(4, 5_000, 1, false);
    StageDefinition stage = createReadStage(job, 8);
    Task task = job.createReduceTask(2, 6);
    try (TestWorkers workers = new TestWorkers(directory, 3)) {
      Files.delete(directory.resolve("worker-1/temporary"));
      Files.createFile(directory.resolve("worker-1/temporary"));
      workers.runMap(0, job, 0);
      workers.runMap(1, job, 0);
      workers.runMap(1, job, 1);
      workers.runMap(0, job, 2);
      workers.sendSources(2, 0, 1);
      prefetchRange(workers, 2, stage, task, 2);
      prefetchRange(workers, 2, stage, task, 3);
      // This request is sent only once the pieces of the previous stage are complete.
      StageDefinition.Builder laterStage = createReadStage(job, 2).toBuilder();
      laterStage.getStageBuilder().setStageId(2);
      prefetchRange(workers, 2, laterStage.build(), job.createReduceTask(0, 1), 1);
      workers.waitForMetric(0, "keelson_shuffle_splits_total", 3);
      workers.stopWorker(0);
      workers.stopWorker(1);
      workers.runMap(2, job, 3);
      workers.sendSources(2, 2);

      assertHasRange(workers, job, readRange(workers, 2, stage, task));
    }
  }

  @Test
  void fetchesARangeAgainIfItsPrefetchedFileIsDeleted() throws Exception {
    try (TestWorkers workers = startSource()) {
      prefetchRange(workers, 1, createReadStage(LARGE_JOB, 8), LARGE_JOB.createReduceTask(0, 2), 1);
      workers.waitForMetric(1, "keelson_shuffle_fetched_bytes_total", 1);
      Files.delete(workers.listFiles("worker-1/temporary").getFirst());

      assertHasRange(workers, LARGE_JOB, readQuarter(workers, 1, 0));
    }
  }

  private static void prefetchRange(
      TestWorkers workers, int worker, StageDefinition stage, Task task, int mapEnd) {
    Prefetch.Builder prefetch = Prefetch.newBuilder().setStage(stage.getStage()).setTask(task);
    prefetch.getTaskBuilder().getSlicesBuilder(0).setMapEnd(mapEnd);
    workers.sendCommand(worker, BatchCommand.newBuilder().addStages(stage).addPrefetches(prefetch));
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

      assertHasRange(workers, LARGE_JOB, readQuarter(workers, 0, 0));
      assertHasRange(workers, LARGE_JOB, readQuarter(workers, 1, 3));
      assertThat(workers.leader.getReports().getLostOutputsList()).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void splitsAgainAfterDamageToASplit(ShuffleTest.Damage damage) throws Exception {
    try (TestWorkers workers = startSource()) {
      assertHasRange(workers, LARGE_JOB, readQuarter(workers, 1, 0));
      damage.applyDamage(workers.listFiles("worker-0/temporary").getFirst());

      for (int quarter = 0; quarter < 4; quarter++) {
        assertHasRange(workers, LARGE_JOB, readQuarter(workers, 1, quarter));
      }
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
  void keepsTheSplitsOfGenerationsApartAndDeletesThemWithTheirStage() throws Exception {
    try (TestWorkers workers = startSource()) {
      assertHasRange(workers, LARGE_JOB, readQuarter(workers, 1, 0));
      Path splitFile = workers.listFiles("worker-0/temporary").getFirst();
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
      workers.sendCommand(0, BatchCommand.newBuilder().addReleases(TestStages.MAP_STAGE));
      workers.leader.waitUntilDeleted(splitFile);
    }
  }

  /** Two tasks store four sub-partitions each. Only a finer division needs a further split. */
  @ParameterizedTest
  @CsvSource({"2, false", "8, false", "32, true"})
  void readsAStoredViewBySubPartition(int count, boolean needsSplit) throws Exception {
    TestStages job = new TestStages(2, 5000, 1, false);
    StageDefinition.Builder storeStage = createReadStage(job, 8).toBuilder().setTaskCount(2);
    storeStage
        .getFragmentBuilder()
        .getNodesBuilder(1)
        .setExchangeWrite(ExchangeWriteNode.newBuilder().setPartitionCount(1));
    StageDefinition readStage = createStoredReadStage(job, count, 8);
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      workers.runMap(0, job, 0);
      workers.runMap(0, job, 1);
      workers.sendSources(1, 0);
      for (int map = 0; map < 2; map++) {
        workers.leader.waitForResult(
            workers.assignTask(
                1, storeStage.build(), map, job.createReduceTask(4 * map, 4 * map + 4)));
      }
      workers.sendCommand(
          0,
          BatchCommand.newBuilder()
              .addSources(workers.createSources(1).setStage(TestStages.REDUCE_STAGE)));

      for (int start = 0; start < count; start += 1 + start) {
        Task task = job.createReduceTask(start, Math.min(count, 2 * start + 1));
        assertHasRange(workers, job, readRange(workers, start % 3 % 2, readStage, task));
      }
      assertThat(workers.getMetric(1, "keelson_shuffle_splits_total") > 0).isEqualTo(needsSplit);
    }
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
      TestWorkers workers, int worker, StageDefinition stage, Task task, byte... hint) {
    Assignment.Builder assignment =
        workers
            .createAssignment(stage.getStage(), 0)
            .setTask(task)
            .setUnneededSubPartitions(ByteString.copyFrom(hint));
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
