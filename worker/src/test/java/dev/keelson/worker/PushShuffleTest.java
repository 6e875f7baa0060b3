package dev.keelson.worker;

import static dev.keelson.protocol.control.SubscriptionStatus.State.COMPLETE;
import static dev.keelson.protocol.control.SubscriptionStatus.State.FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.RowHasher;
import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.MapProgress;
import dev.keelson.protocol.control.RunRelease;
import dev.keelson.protocol.control.SliceHint;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.control.Subscription;
import dev.keelson.protocol.control.SubscriptionStatus;
import dev.keelson.protocol.plan.SubPartitioning;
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

/** Real workers own partitions, and tasks read rows from them that the hash function predicts. */
class PushShuffleTest {
  private static final TestStages JOB = new TestStages(4, 50_000, 2, false);

  @TempDir private Path directory;

  static LongStream generateSeeds() {
    return SubPartitionTest.generateSeeds();
  }

  /**
   * Maps finish during the transfer, on up to three workers each, and 24 maps have grouped
   * partitions. The sources delete their outputs before the tasks read.
   */
  @ParameterizedTest
  @MethodSource("generateSeeds")
  void deliversEachRowOnceToItsRange(long seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    TestStages job =
        new TestStages(
            seed % 2 == 0 ? 24 : random.nextInt(3, 9),
            List.of(0, 7, 900, 40_000).get((int) (seed / 2 + 2) % 4),
            seed % 2 == 0 ? 33 : random.nextInt(1, 5),
            false);
    int storedCount = 1 << random.nextInt(6);
    int shardCount = random.nextInt(1, 4);
    int partitionStart = random.nextInt(job.partitionCount());
    int partitionEnd = Math.min(job.partitionCount(), partitionStart + random.nextInt(1, 4));
    try (TestWorkers workers = new TestWorkers(directory, 3, random.nextBoolean())) {
      List<Subscription> shards = new ArrayList<>();
      List<Integer> owners = List.of(0, 1, 2).subList(0, shardCount);
      for (int owner : owners) {
        shards.add(
            createSubscription(job, storedCount)
                .setPartitionStart(partitionStart)
                .setPartitionEnd(partitionEnd)
                .setShardIndex(owner)
                .setShardCount(shardCount)
                .setMapStart(job.mapCount() * owner / shardCount)
                .setMapEnd(job.mapCount() * (owner + 1) / shardCount)
                .setIsRecovery(random.nextBoolean())
                .build());
        workers.sendCommand(owner, BatchCommand.newBuilder().addSubscriptions(shards.getLast()));
      }
      List<List<AttemptId>> outputs =
          List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
      for (int count = 1; count <= job.mapCount(); count++) {
        int firstWorker = random.nextInt(3);
        for (int copy = Math.max(0, random.nextInt(-2, 3)); copy >= 0; copy--) {
          int worker = (firstWorker + copy) % 3;
          outputs.get(worker).add(workers.runMap(worker, job, job.mapCount() - count));
        }
        for (int owner : owners) {
          announceProgress(workers, owner, job, count);
        }
      }
      assertThat(shards).map(workers.leader::waitForSubscription).containsOnly(COMPLETE);
      for (int worker = 0; worker < 3; worker++) {
        workers.sendCommand(
            worker, BatchCommand.newBuilder().addAllRejections(outputs.get(worker)));
      }

      int count = storedCount >> random.nextInt(Integer.numberOfTrailingZeros(storedCount) + 2);
      int width = Math.max(1, count);
      for (int start = partitionStart * width; start < partitionEnd * width; ) {
        int end =
            random.nextInt(start, count == 0 ? partitionEnd : (start / width + 1) * width) + 1;
        assertReadsRange(workers, random.nextInt(3), job, count, start, end, owners);
        start = end;
      }
    }
  }

  @Test
  void asksASourceOnlyOnceItHasEnoughMaps() throws Exception {
    TestStages job = new TestStages(12, 1000, 2, false);
    Subscription subscription = createSubscription(job, 4).build();
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      workers.sendCommand(1, BatchCommand.newBuilder().addSubscriptions(subscription));
      for (int map = 0; map < job.mapCount(); map++) {
        workers.runMap(0, job, map);
        workers.sendCommand(
            1,
            BatchCommand.newBuilder()
                .addSources(workers.createSources(0))
                .addMapProgress(createProgress(job, map + 1)));
      }

      assertThat(workers.leader.waitForSubscription(subscription)).isEqualTo(COMPLETE);
      assertThat(workers.getMetric(1, "keelson_shuffle_requests_total")).isBetween(3L, 5L);
    }
  }

  /** The deletion shifts the positions at which the owner continues. */
  @Test
  void asksForTheMapsThatItHasSkipped() throws Exception {
    Subscription subscription = createSubscription(JOB, 4).build();
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      workers.sendCommand(1, BatchCommand.newBuilder().addSubscriptions(subscription));
      AttemptId firstMap = workers.runMap(0, JOB, 0);
      announceProgress(workers, 1, JOB, JOB.mapCount());
      workers.waitForMetric(1, "keelson_shuffle_fetched_bytes_total", 1);
      workers.sendCommand(0, BatchCommand.newBuilder().addRejections(firstMap));
      for (int map = 1; map < JOB.mapCount(); map++) {
        workers.runMap(0, JOB, map);
      }
      announceProgress(workers, 1, JOB, JOB.mapCount());

      assertThat(workers.leader.waitForSubscription(subscription)).isEqualTo(COMPLETE);
      assertReadsRange(workers, 1, JOB, 4, 0, 4, List.of(1));
    }
  }

  /** Each map is lost before the next one finishes. */
  @Test
  void completesAlthoughTheMapsAreNeverAllAvailable() throws Exception {
    Subscription subscription = createSubscription(JOB, 4).build();
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      workers.sendCommand(1, BatchCommand.newBuilder().addSubscriptions(subscription));
      for (int map = 0; map < JOB.mapCount(); map++) {
        long fetchedBytes = (long) workers.getMetric(1, "keelson_shuffle_fetched_bytes_total");
        AttemptId output = workers.runMap(0, JOB, map);
        workers.sendCommand(
            1,
            BatchCommand.newBuilder()
                .addSources(workers.createSources(0))
                .addMapProgress(createProgress(JOB, 1).setOutputCount((map + 1) * JOB.mapCount())));
        workers.waitForMetric(1, "keelson_shuffle_fetched_bytes_total", fetchedBytes + 1);
        workers.sendCommand(0, BatchCommand.newBuilder().addRejections(output));
      }

      assertThat(workers.leader.waitForSubscription(subscription)).isEqualTo(COMPLETE);
      assertReadsRange(workers, 1, JOB, 4, 0, 4, List.of(1));
    }
  }

  @Test
  void takesOnlyApprovedOutputsOfANondeterministicStage() throws Exception {
    TestStages job = new TestStages(1, 5_000, 2, false);
    StageDefinition stage = job.createMapStage().toBuilder().setIsNondeterministic(true).build();
    Subscription subscription = createSubscription(job, 2).build();
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      workers.leader.waitForResult(workers.assignTask(1, stage, 0, job.createMapTask(7)));
      AttemptId chosen = workers.assignTask(0, stage, 0, job.createMapTask(0));
      workers.leader.waitForResult(chosen);
      workers.sendCommand(1, BatchCommand.newBuilder().addSubscriptions(subscription));
      announceProgress(workers, 1, job, 1);
      workers.waitForMetric(1, "keelson_shuffle_requests_total", 2);

      workers.sendCommand(0, BatchCommand.newBuilder().addApprovals(chosen));

      assertThat(workers.leader.waitForSubscription(subscription)).isEqualTo(COMPLETE);
      assertReadsRange(workers, 1, job, 2, 0, 2, List.of(1));
    }
  }

  @Test
  void reportsItsRunsToANewLeaderAndDeletesReleasedPartitions() throws Exception {
    Subscription subscription = createSubscription(JOB, 1).build();
    try (TestWorkers workers = startOwner(subscription)) {
      assertThat(workers.leader.waitForSubscription(subscription)).isEqualTo(COMPLETE);
      List<Path> runFiles = listRunFiles(workers);

      workers.sendCommand(
          1,
          BatchCommand.newBuilder()
              .addRunReleases(RunRelease.newBuilder().setStage(TestStages.MAP_STAGE)));
      workers.leader.waitUntilDeleted(runFiles.getFirst());
      workers.leader.changeEpoch(2);

      assertThat(
              workers.waitForRegistration(workers.leader, 1).getBatchState().getSubscriptionsList())
          .containsExactly(
              SubscriptionStatus.newBuilder()
                  .setSubscription(subscription)
                  .setState(COMPLETE)
                  .addReleasedPartitions(0)
                  .build());
      assertThat(runFiles).hasSize(2).last().matches(Files::exists);
      workers.sendCommand(1, BatchCommand.newBuilder().addReleases(TestStages.MAP_STAGE));
      workers.leader.waitUntilDeleted(runFiles.getLast());
    }
  }

  @Test
  void servesAndReportsTheRunsThatAReleaseHasKept() throws Exception {
    Subscription subscription = createSubscription(JOB, 8).setPartitionEnd(1).build();
    RunRelease release =
        RunRelease.newBuilder()
            .setStage(TestStages.MAP_STAGE)
            .setKeptRuns(ByteString.copyFrom(new byte[] {0b1100}))
            .build();
    try (TestWorkers workers = startOwner(subscription)) {
      assertThat(workers.leader.waitForSubscription(subscription)).isEqualTo(COMPLETE);
      List<Path> runFiles = listRunFiles(workers).stream().sorted().toList();

      workers.sendCommand(1, BatchCommand.newBuilder().addRunReleases(release));
      workers.leader.waitUntilDeleted(runFiles.getLast());

      assertThat(listRunFiles(workers)).containsExactlyInAnyOrderElementsOf(runFiles.subList(2, 4));
      assertReadsRange(workers, 1, JOB, 4, 1, 3, List.of(1));
      workers.sendCommand(0, BatchCommand.newBuilder().addReleases(TestStages.MAP_STAGE));
      assertReadsRange(workers, 0, JOB, 4, 1, 2, List.of(1));
      workers.leader.changeEpoch(2);
      assertThat(
              workers
                  .waitForRegistration(workers.leader, 1)
                  .getBatchState()
                  .getSubscriptions(0)
                  .getPartialReleasesList())
          .containsExactly(release);
      workers.sendCommand(
          1, BatchCommand.newBuilder().addRunReleases(release.toBuilder().clearKeptRuns()));
      workers.leader.waitUntilDeleted(runFiles.get(3));
    }
  }

  @ParameterizedTest
  @EnumSource
  void readsTheSourcesAfterDamageToARun(ShuffleTest.Damage damage) throws Exception {
    Subscription subscription = createSubscription(JOB, 4).build();
    try (TestWorkers workers = startOwner(subscription)) {
      assertThat(workers.leader.waitForSubscription(subscription)).isEqualTo(COMPLETE);
      damage.applyDamage(listRunFiles(workers).getFirst());

      assertReadsRange(workers, 1, JOB, 4, 0, 2, List.of(1));
      assertReadsRange(workers, 0, JOB, 4, 0, 2, List.of(1));
      assertThat(workers.leader.getReports().getLostOutputsList()).isEmpty();
    }
  }

  @Test
  void readsTheSourcesIfTheRunsAreTooCoarseOrTheirOwnerIsGone() throws Exception {
    Subscription subscription = createSubscription(JOB, 4).build();
    try (TestWorkers workers = startOwner(subscription)) {
      assertThat(workers.leader.waitForSubscription(subscription)).isEqualTo(COMPLETE);

      assertReadsRange(workers, 1, JOB, 8, 3, 5, List.of(1));
      workers.stopWorker(1);
      assertReadsRange(workers, 0, JOB, 4, 1, 3, List.of(1));
    }
  }

  @Test
  void dividesCoarseRunsWithoutTheSources() throws Exception {
    Subscription coarse = createSubscription(JOB, 2).build();
    Subscription fine = createSubscription(JOB, 8).setId(1).setPartitionStart(1).build();
    try (TestWorkers workers = startOwner(coarse)) {
      assertThat(workers.leader.waitForSubscription(coarse)).isEqualTo(COMPLETE);
      workers.sendCommand(0, BatchCommand.newBuilder().addReleases(TestStages.MAP_STAGE));

      workers.sendCommand(
          1,
          BatchCommand.newBuilder()
              .addSubscriptions(fine)
              .addRunReleases(
                  RunRelease.newBuilder().setStage(TestStages.MAP_STAGE).setPartition(1)));

      assertThat(workers.leader.waitForSubscription(fine)).isEqualTo(COMPLETE);
      assertReadsRange(workers, 1, JOB, 8, 9, 14, List.of(1));
    }
  }

  @Test
  void failsASubscriptionThatFarExceedsTheMeanPartition() throws Exception {
    TestStages job = new TestStages(4, 1_000_000, 2, false);
    Subscription subscription = createSubscription(job, 4).build();
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      for (int map = 0; map < job.mapCount(); map++) {
        workers.runMap(0, job, map);
      }

      workers.sendCommand(
          1,
          BatchCommand.newBuilder()
              .addSources(workers.createSources(0))
              .addSubscriptions(subscription)
              .addMapProgress(createProgress(job, job.mapCount()).setPartitionByteCount(1000)));

      assertThat(workers.leader.waitForSubscription(subscription)).isEqualTo(FAILED);
    }
  }

  @Test
  void failsASubscriptionThatCannotBeWritten() throws Exception {
    Subscription unwritable = createSubscription(JOB, 4).build();
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      for (int map = 0; map < JOB.mapCount(); map++) {
        workers.runMap(0, JOB, map);
      }
      Files.delete(directory.resolve("worker-1/temporary"));
      Files.createFile(directory.resolve("worker-1/temporary"));
      workers.sendCommand(1, BatchCommand.newBuilder().addSubscriptions(unwritable));
      announceProgress(workers, 1, JOB, JOB.mapCount());

      assertThat(workers.leader.waitForSubscription(unwritable)).isEqualTo(FAILED);
      assertThat(workers.getMetric(1, "keelson_shuffle_run_bytes")).isZero();
    }
  }

  /** Starts a source of all maps of {@link #JOB}, and worker 1 as the owner. */
  private TestWorkers startOwner(Subscription subscription) throws Exception {
    TestWorkers workers = new TestWorkers(directory, 2);
    for (int map = 0; map < JOB.mapCount(); map++) {
      workers.runMap(0, JOB, map);
    }
    workers.sendCommand(1, BatchCommand.newBuilder().addSubscriptions(subscription));
    announceProgress(workers, 1, JOB, JOB.mapCount());
    return workers;
  }

  private static List<Path> listRunFiles(TestWorkers workers) throws Exception {
    return workers.listFiles("worker-1/temporary").stream()
        .filter(path -> path.getFileName().toString().startsWith("run-"))
        .toList();
  }

  private static Subscription.Builder createSubscription(TestStages job, int subPartitionCount) {
    return Subscription.newBuilder()
        .setStage(TestStages.MAP_STAGE)
        .setNodeIndex(1)
        .setShardCount(1)
        .setPartitionEnd(job.partitionCount())
        .setMapEnd(job.mapCount())
        .setSubPartitioning(
            SubPartitioning.newBuilder()
                .setPartitionCount(job.partitionCount())
                .setSubPartitionCount(subPartitionCount)
                .addHashColumns(0));
  }

  private static MapProgress.Builder createProgress(TestStages job, int availableMapCount) {
    return MapProgress.newBuilder()
        .setStage(TestStages.MAP_STAGE)
        .setAvailableMapCount(availableMapCount)
        .setNodeIndex(1)
        .setMapCount(job.mapCount())
        .setPartitionByteCount(job.mapCount() * (128L << 10));
  }

  private static void announceProgress(
      TestWorkers workers, int owner, TestStages job, int availableMapCount) {
    workers.sendCommand(
        owner,
        BatchCommand.newBuilder()
            .addSources(workers.createSources(0, 1, 2))
            .addMapProgress(createProgress(job, availableMapCount)));
  }

  /** Reads {@code [start, end)} of {@code count} sub-partitions, or of partitions if that is 0. */
  private static void assertReadsRange(
      TestWorkers workers,
      int worker,
      TestStages job,
      int count,
      int start,
      int end,
      List<Integer> owners) {
    StageDefinition stage =
        count == 0 ? job.createReduceStage() : SubPartitionTest.createReadStage(job, count);
    Assignment.Builder assignment =
        workers
            .createAssignment(stage.getStage(), 0)
            .setTask(job.createReduceTask(start, end))
            .addSliceHints(SliceHint.newBuilder().setHasRuns(true).addAllWorkerIndexes(owners));
    workers.sendCommand(
        worker,
        BatchCommand.newBuilder()
            .addStages(stage)
            .addSources(workers.createSources(0))
            .addAssignments(assignment));
    int totalCount = job.partitionCount() * Math.max(1, count);
    long[] expectedRows =
        LongStream.range(0, job.getRowCount())
            .filter(
                value -> {
                  int index = RowHasher.getPartition(RowHasher.hashLong(value), totalCount);
                  return index >= start && index < end;
                })
            .toArray();
    assertThat(workers.waitForRows(List.of(assignment.getAttempt()))).isEqualTo(expectedRows);
  }
}
