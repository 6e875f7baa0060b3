package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Safety under random faults, then completion once they stop. */
class RandomFaultSimulationTest {
  private static final List<String> CHECKPOINT_MODES = List.of("storage", "storage", "off");

  /** {@code -Dsimulation.seeds=N} runs more seeds, and {@code -Dsimulation.first-seed=N} others. */
  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("simulation.first-seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seeds", 300));
  }

  static LongStream generateStreamSeeds() {
    return generateSeeds().filter(seed -> seed % 30 == 0);
  }

  static LongStream generateFewerSeeds() {
    return generateSeeds().filter(seed -> seed % 10 == 0);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  // With the first seed, a replaced generation of an unread stage never runs again. With the
  // second, a lineage checkpoint is logged while a rerun of one of its tasks is blocked.
  @ValueSource(longs = {7001419, 7004709})
  void completesJobsOnSmallCluster(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    runJobs(
        new SimulatedCluster(
            seed, random.nextInt(2, 5), random.nextInt(1, 6), random.nextInt(1, 4)),
        60);
  }

  /** Early transfers, divided stages and limited placements need more than 16 workers. */
  @ParameterizedTest
  @MethodSource("generateFewerSeeds")
  void completesJobsOnMediumCluster(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    runJobs(
        new SimulatedCluster(
            seed, random.nextInt(3, 7), random.nextInt(7, 16), random.nextInt(1, 3)),
        300);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void completesJobsOnThousandWorkers(long seed) {
    runJobs(new SimulatedCluster(seed, 25, 40, 1), 2_000);
  }

  @ParameterizedTest
  @MethodSource("generateFewerSeeds")
  void completesJobsThatReadRangesOfSubPartitions(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedCluster cluster =
        new SimulatedCluster(
            seed, random.nextInt(2, 7), random.nextInt(1, 16), random.nextInt(1, 4));
    runJobs(cluster, 60, JobShape.Edge.RANGES, RandomFaultSimulationTest::injectFault);
  }

  @ParameterizedTest
  @MethodSource("generateFewerSeeds")
  void completesJobsWhoseRangesArePlannedAhead(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedCluster cluster =
        new SimulatedCluster(seed, random.nextInt(2, 4), random.nextInt(1, 4), 1);
    cluster.reportsReadAhead = true;
    cluster.plansStagesAhead = true;
    runJobs(cluster, 60, JobShape.Edge.RANGES, RandomFaultSimulationTest::injectFault);
  }

  @ParameterizedTest
  @MethodSource("generateStreamSeeds")
  void completesJobsAndAStreamWhileWorkersAreAlsoReclaimedOrSlow(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedCluster cluster =
        new SimulatedCluster(
            seed, random.nextInt(1, 5), random.nextInt(2, 6), random.nextInt(1, 4));
    SimulatedStream stream = new SimulatedStream(cluster, 2);

    runJobs(cluster, 60, JobShape.Edge.RANGES, RandomFaultSimulationTest::injectSharedClusterFault);

    cluster.waitUntil(() -> stream.computeLagMillis() < 1_000);
    cluster.waitUntil(
        () ->
            cluster.hosts.stream()
                .allMatch(
                    host -> cluster.leader.findWorkerState(host).equals(Optional.of("ALIVE"))));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void completesJobsWhoseSinksUploadAfterTheirTasks(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedCluster cluster =
        new SimulatedCluster(
            seed, random.nextInt(2, 5), random.nextInt(1, 6), random.nextInt(1, 4));
    cluster.hosts.forEach(host -> host.sinkUploadMillis = random.nextInt(3_000));
    runJobs(cluster, 60, JobShape.Edge.RANGES, RandomFaultSimulationTest::injectSharedClusterFault);
  }

  @Test
  void reproducesRunFromSeed() {
    assertThat(runJobs(new SimulatedCluster(7, 3, 4, 2), 60))
        .isEqualTo(runJobs(new SimulatedCluster(7, 3, 4, 2), 60));
  }

  /** Returns the duration of each job. */
  private static List<Long> runJobs(SimulatedCluster cluster, int maxTaskCount) {
    return runJobs(
        cluster, maxTaskCount, JobShape.Edge.SHUFFLE, RandomFaultSimulationTest::injectFault);
  }

  private static List<Long> runJobs(
      SimulatedCluster cluster,
      int maxTaskCount,
      JobShape.Edge evenStageShuffle,
      Consumer<SimulatedCluster> nemesis) {
    SplittableRandom random = cluster.random;
    List<SimulatedJob> jobs = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      if (round % 10 == 0) {
        Map<String, String> options =
            Map.of(
                "job.weight", String.valueOf(random.nextInt(1, 4)),
                "batch.lineage-checkpoint.mode", CHECKPOINT_MODES.get(random.nextInt(3)),
                "batch.lineage-checkpoint.min-recomputation-seconds",
                    String.valueOf(random.nextInt(3)));
        jobs.add(
            cluster.submitJob(
                JobShape.createRandom(random, maxTaskCount, evenStageShuffle), options));
      }
      cluster.advanceTime(random.nextInt(3_000));
      nemesis.accept(cluster);
    }
    waitForJobsAndCleanup(cluster, jobs);
    return jobs.stream().map(SimulatedJob::getDurationMillis).toList();
  }

  static void waitForJobsAndCleanup(SimulatedCluster cluster, List<SimulatedJob> jobs) {
    for (SimulatedJob job : jobs) {
      cluster.waitUntil(job::hasEnded);
      if (job.failure != null) {
        // The one permitted failure: by chance, three crashes hit the same task.
        assertThat(job.failure.getCode()).isEqualTo("WORKER_CRASHED");
      }
    }
    cluster.waitUntil(
        () ->
            cluster.hosts.stream()
                .allMatch(
                    host ->
                        host.worker.isIdle()
                            && host.outputs.isEmpty()
                            && host.worker.owner.countPartitions() == 0));
  }

  static void injectFault(SimulatedCluster cluster) {
    SplittableRandom random = cluster.random;
    List<SimulatedHost> hosts = cluster.chooseLiveHosts(2);
    if (hosts.size() < 2) {
      return;
    }
    SimulatedHost host = hosts.getFirst();
    long durationMillis = random.nextLong(100, random.nextBoolean() ? 10_000 : 80_000);
    switch (random.nextInt(13)) {
      case 0 -> host.worker.pauseProcess(durationMillis);
      case 1 ->
          cluster.listRackHosts(0).forEach(other -> other.worker.pauseProcess(durationMillis));
      case 2 -> cluster.disconnectHost(host, durationMillis);
      case 3 -> host.worker.resetConnection();
      case 4 -> {
        cluster.crashWorker(host);
        cluster.events.addEvent(durationMillis / 8, () -> cluster.startWorker(host));
      }
      case 5, 6 -> {
        cluster.destroyWorker(host, random.nextBoolean());
        cluster.events.addEvent(durationMillis, () -> cluster.startWorker(host));
      }
      case 7 -> cluster.killLeader();
      case 8 -> cluster.electLeader();
      case 9 -> cluster.leader.pauseProcess(durationMillis / 8);
      case 10 -> {
        host.blockedReaders.add(hosts.getLast());
        cluster.events.addEvent(durationMillis, host.blockedReaders::clear);
      }
      case 11 -> host.worker.postAction(0, host.worker::loseOutput);
      default -> cluster.listLiveJobs().forEach(SimulatedJob::deleteUploads);
    }
  }

  private static void injectSharedClusterFault(SimulatedCluster cluster) {
    SplittableRandom random = cluster.random;
    long durationMillis = random.nextLong(100, 40_000);
    int kind = random.nextInt(6);
    if (kind >= 3) {
      injectFault(cluster);
      return;
    }
    for (SimulatedHost host : cluster.chooseLiveHosts(random.nextInt(1, 3))) {
      SimulatedWorker worker = host.worker;
      if (kind == 0) {
        worker.terminateProcess(
            durationMillis / 8,
            () -> cluster.events.addEvent(durationMillis, () -> cluster.startWorker(host)));
      } else if (kind == 1) {
        host.cpuSlowdownFactor = 8;
        cluster.events.addEvent(durationMillis, () -> host.cpuSlowdownFactor = 1);
      } else {
        host.networkBytesPerMilli = 5_000;
        cluster.events.addEvent(durationMillis, host::restoreNetwork);
      }
    }
  }
}
