package dev.keelson.master.simulator;

import static dev.keelson.master.simulator.JobShape.RANGES_PER_PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two pushed shuffles of 90 partitions on 20 workers. Each of the four stages takes 72 s. */
class PushSimulationTest {
  private static final int WORKER_COUNT = 20;
  private static final int PARTITION_COUNT = 90;
  private static final int TASK_COUNT = PARTITION_COUNT * RANGES_PER_PARTITION;
  private static final long TASK_MILLIS = 1_000;
  private static final long IDEAL_MILLIS = 4 * TASK_COUNT * TASK_MILLIS / WORKER_COUNT;
  private static final Map<String, String> OPTIONS = Map.of("batch.lineage-checkpoint.mode", "off");

  private final SimulatedCluster cluster = new SimulatedCluster(1, 10, 2, 1);
  private final SimulationMetrics metrics = cluster.metrics;

  static LongStream generateSeeds() {
    return RandomFaultSimulationTest.generateSeeds().filter(seed -> seed % 15 == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transfersDuringTheMapsAndRunsRangesAtTheirOwners(boolean plansStagesAhead) {
    cluster.plansStagesAhead = plansStagesAhead;
    SimulatedJob job = submitJob();

    cluster.waitForProgress(job, 0.1);
    assertThat(cluster.hosts).allMatch(host -> List.of(4, 5).contains(countPartitions(host)));
    cluster.waitForProgress(job, 0.8);
    assertThat(cluster.hosts).allMatch(host -> countPartitions(host) == 0);
    cluster.waitForSuccess(job);

    assertThat(metrics.subscriptionCount).isEqualTo(2 * WORKER_COUNT);
    assertThat(metrics.localRunReadCount + metrics.remoteRunReadCount)
        .isGreaterThanOrEqualTo(2 * TASK_COUNT);
    assertThat(metrics.remoteRunReadCount).isLessThan(2 * TASK_COUNT / 12);
    assertThat(job.getDurationMillis()).isLessThan(IDEAL_MILLIS * 104 / 100);
  }

  @Test
  void readsTheSourcesOnlyForTasksWithPartitionsOfSeveralOwners() {
    JobShape shape = new JobShape();
    shape.partitionsPerTask = 8;
    int scans = shape.addStage(400, TASK_MILLIS, 100_000_000);
    shape.addStage(250, TASK_MILLIS, 0, JobShape.shuffle(scans));

    cluster.waitForSuccess(cluster.submitJob(shape, OPTIONS));

    assertThat(metrics.localRunReadCount + metrics.remoteRunReadCount)
        .isBetween(250 - WORKER_COUNT, 249);
  }

  @Test
  void movesTheRangesOfASlowOwner() {
    SimulatedJob job = submitJob();
    cluster.waitForProgress(job, 0.2);

    cluster.hosts.getFirst().slowdownFactor = 3;
    cluster.waitForSuccess(job);

    assertThat(job.getDurationMillis()).isLessThan(IDEAL_MILLIS * 108 / 100);
  }

  @Test
  void givesFasterWorkersMorePartitions() {
    cluster.hosts.subList(0, WORKER_COUNT / 2).forEach(host -> host.slowdownFactor = 2);

    cluster.waitForSuccess(submitJob());

    assertThat(metrics.remoteRunReadCount).isLessThan(2 * TASK_COUNT / 12);
  }

  /** The late worker takes ranges of the others, and owns no partition of the first shuffle. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rerunsTheRangesThatALostWorkerTookFromTheKeptRuns(boolean hasFailover) {
    SimulatedJob job = submitJob();
    cluster.waitForProgress(job, 0.2);
    SimulatedHost lateHost = cluster.addHost("late");
    cluster.waitForProgress(job, 0.85);
    if (hasFailover) {
      cluster.killLeader();
      cluster.waitForProgress(job, 0.9);
    }
    assertThat(metrics.remoteRunReadCount).isGreaterThan(TASK_COUNT / 30);
    Set<Integer> subscribedStageIds = new HashSet<>();
    cluster.subscriptionListener = added -> subscribedStageIds.add(added.getStage().getStageId());

    cluster.destroyWorker(lateHost, false);
    cluster.waitForSuccess(job);

    assertThat(subscribedStageIds).containsExactly(1);
  }

  /** The partitions are small enough for eight sub-partitions, but the tasks read sixteen. */
  @Test
  void keepsTheOwnersIfTheReaderNeedsMoreSubPartitions() {
    SimulatedJob job = submitJob(TASK_COUNT * 2, 8_000_000);
    cluster.waitForProgress(job, 0.2);
    List<Integer> partitionCounts =
        cluster.hosts.stream().map(PushSimulationTest::countPartitions).toList();

    cluster.waitUntil(() -> metrics.localRunReadCount > 0);

    assertThat(metrics.subscriptionCount).isEqualTo(2 * WORKER_COUNT);
    assertThat(cluster.hosts).map(PushSimulationTest::countPartitions).isEqualTo(partitionCounts);
    cluster.waitForSuccess(job);
  }

  @Test
  void replacesAnOwnerThatHangs() {
    cluster.hosts.getFirst().worker.owner.isHung = true;
    SimulatedJob job = submitJob();

    cluster.waitForSuccess(job);

    assertThat(job.rerunMillis).isLessThan(10 * TASK_MILLIS);
    assertThat(job.getDurationMillis()).isLessThan(IDEAL_MILLIS * 110 / 100);
  }

  /** The source sends heartbeats, so only the blocked tasks reveal that it is at fault. */
  @Test
  void keepsTheRunsWhileNoWorkerReachesASource() {
    SimulatedJob job = submitJob();
    cluster.waitForProgress(job, 0.24);

    cluster.hosts.getFirst().blockedReaders.addAll(cluster.hosts);
    cluster.waitForSuccess(job);

    assertThat(metrics.localRunReadCount + metrics.remoteRunReadCount)
        .isGreaterThan(2 * TASK_COUNT * 9 / 10);
  }

  /** The paused workers are also sources of every other owner's partitions. */
  @Test
  void recomputesNothingWhileARackPausesDuringTheReduceStage() {
    SimulatedJob job = submitJob();
    cluster.waitForProgress(job, 0.3);

    cluster.listRackHosts(0).forEach(host -> host.worker.pauseProcess(20_000));
    cluster.waitForSuccess(job);

    assertThat(job.rerunMillis).isLessThan(10 * TASK_MILLIS);
    assertThat(metrics.subscriptionCount).isEqualTo(2 * WORKER_COUNT);
    assertThat(job.getDurationMillis()).isLessThan(IDEAL_MILLIS * 105 / 100);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.24, 0.4})
  void keepsTheRunsThroughAFailover(double progress) {
    SimulatedJob job = submitJob();
    cluster.waitForProgress(job, progress);

    cluster.killLeader();
    cluster.waitForSuccess(job);

    assertThat(metrics.subscriptionCount).isEqualTo(2 * WORKER_COUNT);
    assertThat(metrics.localRunReadCount + metrics.remoteRunReadCount)
        .isGreaterThanOrEqualTo(2 * TASK_COUNT);
    assertThat(job.rerunMillis).isLessThan(10 * TASK_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.15, 0.4, 0.6, 0.85})
  void spreadsTheWorkOfALostOwnerAndRerunsOnlyItsOwnTasks(double progress) {
    SimulatedJob job = submitJob();
    cluster.waitForProgress(job, progress);

    cluster.destroyWorker(cluster.hosts.getFirst(), false);
    cluster.waitForSuccess(job);

    assertThat(job.rerunMillis).isLessThan((long) (1.2 * progress * IDEAL_MILLIS));
    assertThat(metrics.subscriptionCount).isGreaterThan(2 * WORKER_COUNT + 10);
    assertThat(job.getDurationMillis())
        .isLessThan(IDEAL_MILLIS * WORKER_COUNT / (WORKER_COUNT - 1) + 25_000);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void completesRandomJobsUnderRandomFaults(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedCluster small =
        new SimulatedCluster(
            seed, random.nextInt(2, 4), random.nextInt(1, 4), random.nextInt(1, 3));
    small.plansStagesAhead = random.nextBoolean();
    List<SimulatedJob> jobs = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      if (round % 20 == 0) {
        JobShape shape = JobShape.createRandom(random, 300, JobShape.Edge.RANGES);
        shape.partitionsPerTask = 1 << random.nextInt(3);
        jobs.add(small.submitJob(shape, random.nextBoolean() ? OPTIONS : Map.of()));
      }
      small.advanceTime(random.nextInt(10_000));
      Consumer<SimulatedCluster> nemesis =
          random.nextInt(6) == 0
              ? PushSimulationTest::failTransfers
              : RandomFaultSimulationTest::injectFault;
      nemesis.accept(small);
    }

    RandomFaultSimulationTest.waitForJobsAndCleanup(small, jobs);
  }

  private static void failTransfers(SimulatedCluster target) {
    for (SimulatedHost host : target.chooseLiveHosts(1)) {
      host.worker.postAction(0, host.worker.owner::failTransfers);
    }
  }

  private static int countPartitions(SimulatedHost host) {
    return host.worker.owner.countPartitions();
  }

  private SimulatedJob submitJob() {
    return submitJob(TASK_COUNT, 30_000_000);
  }

  private SimulatedJob submitJob(int taskCount, long outputBytes) {
    JobShape shape = new JobShape();
    int scans = shape.addStage(taskCount, TASK_MILLIS, outputBytes);
    int unique = shape.addStage(taskCount, TASK_MILLIS, outputBytes, JobShape.ranges(scans));
    int ordered = shape.addStage(taskCount, TASK_MILLIS, outputBytes, JobShape.ranges(unique));
    shape.addStage(taskCount, TASK_MILLIS, 0, JobShape.forward(ordered));
    return cluster.submitJob(shape, OPTIONS);
  }
}
