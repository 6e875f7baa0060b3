package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that are alive, but have a slow CPU, disk or network. All durations are simulated. */
class SlowWorkerSimulationTest {
  private static final int WORKER_COUNT = Integer.getInteger("simulation.workers", 60);
  private static final JobShape NIGHTLY = JobShape.createNightly(WORKER_COUNT * 7 / 2);

  private final SimulatedCluster cluster = createCluster();
  private final SimulatedHost slowHost = cluster.hosts.getFirst();

  private static SimulatedCluster createCluster() {
    return new SimulatedCluster(3, WORKER_COUNT / 20, 20, 1);
  }

  @ParameterizedTest
  @CsvSource({"CPU, 0", "CPU, 0.5", "disk, 0.3", "network, 0", "network, 0.3"})
  void finishesAJobAlmostAsFastAsAfterTheLossOfTheWorker(String resource, double progress) {
    SimulatedCluster baseline = createCluster();
    SimulatedJob baselineJob = baseline.submitJob(NIGHTLY);
    baseline.waitForProgress(baselineJob, progress);
    baseline.destroyWorker(baseline.hosts.getFirst(), false);
    baseline.waitForSuccess(baselineJob);
    SimulatedJob job = cluster.submitJob(NIGHTLY);
    cluster.waitForProgress(job, progress);

    switch (resource) {
      case "CPU" -> slowHost.cpuSlowdownFactor = 8;
      case "disk" -> slowHost.diskSlowdownFactor = 40;
      default -> slowHost.networkBytesPerMilli = 1_000;
    }
    cluster.waitUntil(() -> job.hasEnded() || !cluster.leader.listExcludedWorkerIds().isEmpty());

    assertThat(cluster.leader.getProgress(job).orElseThrow().waitCauses())
        .anyMatch(cause -> cause.startsWith("Worker worker-0 is excluded: its " + resource));
    cluster.waitForSuccess(job);
    assertThat(cluster.leader.listExcludedWorkerIds()).containsExactly(slowHost.workerId);
    assertThat(job.getDurationMillis())
        .isLessThan(baselineJob.getDurationMillis() * 11 / 10 + 5_000);
  }

  @Test
  void copiesTheOutputsOfASlowWorkerIfThatIsFasterThanRecomputingThem() {
    SimulatedJob job =
        cluster.submitJob(
            JobShape.createChain(2, 4 * WORKER_COUNT, 10_000),
            Map.of("batch.lineage-checkpoint.mode", "off"));
    cluster.waitForProgress(job, 0.5);

    slowHost.cpuSlowdownFactor = 8;
    cluster.waitForSuccess(job);

    assertThat(cluster.leader.listExcludedWorkerIds()).containsExactly(slowHost.workerId);
    assertThat(job.rerunMillis).isZero();
  }

  @Test
  void movesAStreamAndItsPublisherOffASlowWorkerAndReadmitsIt() {
    SimulatedStream stream = new SimulatedStream(cluster, 3);
    cluster.advanceTime(5_000);
    assertThat(slowHost.worker.publishers.hasRecentRequest()).isTrue();

    slowHost.cpuSlowdownFactor = 8;
    slowHost.worker.streamTasks.snapshotDelayMillis = 24_000;
    cluster.advanceTime(8_000);

    assertThat(slowHost.worker.streamTasks.hasTasks()).isFalse();
    assertThat(slowHost.worker.publishers.hasRecentRequest()).isFalse();
    assertThat(stream.computeLagMillis()).isLessThan(1_000);
    cluster.advanceTime(100_000);
    assertThat(cluster.leader.findWorkerState(slowHost)).contains("EXCLUDED");
    slowHost.cpuSlowdownFactor = 1;
    cluster.advanceTime(20_000);
    assertThat(cluster.leader.findWorkerState(slowHost)).contains("ALIVE");
  }

  /** Known issue billing-8. */
  @Test
  void keepsPublisherOfStreamOnWorkerWithSlowPathToTheSink() {
    SimulatedStream stream = new SimulatedStream(cluster, 3);
    cluster.advanceTime(5_000);
    assertThat(slowHost.worker.publishers.hasRecentRequest()).isTrue();

    slowHost.tableWriteDelayMillis = 10_000;
    cluster.advanceTime(120_000);

    assertThat(slowHost.worker.publishers.isBusy()).isTrue();
    assertThat(stream.computeLagMillis()).isGreaterThan(10_000);
  }

  @Test
  void excludesNoWorkerWithAHotKey() {
    SimulatedStream _ = new SimulatedStream(cluster, 3);
    slowHost.worker.streamTasks.snapshotDelayMillis = 24_000;
    cluster.hosts.getLast().slowdownFactor = 8;
    cluster.submitJob(NIGHTLY);

    assertExcludedCountStaysBelow(1, 60);

    assertThat(cluster.metrics.probeCount).isPositive();
    assertThat(slowHost.worker.streamTasks.hasTasks()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"CPU", "disk", "network"})
  void excludesNoWorkerWhoseOwnThreadsDelayItsProbesDuringWarmUp(String resource) {
    startWarmUp(resource);

    assertExcludedCountStaysBelow(1, 9);
    slowHost.ownThreadsPerCore = 1;
    slowHost.fixedForeignCpuShare = 0;
    slowHost.slowdownFactor = 1;

    assertExcludedCountStaysBelow(1, 20);
  }

  /** Known issue slow-1. */
  @Test
  void excludesHealthyWorkerWhoseOwnThreadsDelayItsProbesForOverTenSeconds() {
    startWarmUp("CPU");

    cluster.advanceTime(15_000);

    assertThat(cluster.leader.listExcludedWorkerIds()).containsExactly(slowHost.workerId);
  }

  /** The shares are those of a worker that sent 90 MB/s through a tunnel at the end of a stage. */
  @ParameterizedTest
  @CsvSource({"0, 0", "90e6, 1"})
  void excludesABusySourceOnlyIfItsPeersHaveAsMuchTraffic(
      double peerBytesPerSecond, int excludedCount) {
    cluster.hosts.forEach(host -> host.shuffleBytesPerSecond = peerBytesPerSecond);
    startWarmUp("CPU");
    slowHost.fixedForeignCpuShare = 0.65;
    slowHost.shuffleBytesPerSecond = 90e6;

    cluster.advanceTime(20_000);

    assertThat(cluster.leader.listExcludedWorkerIds()).hasSize(excludedCount);
  }

  private void startWarmUp(String resource) {
    for (SimulatedHost host : cluster.hosts) {
      switch (resource) {
        case "CPU" -> host.fixedForeignCpuShare = host.equals(slowHost) ? 0.4 : 0;
        case "disk" -> host.diskSlowdownFactor = 4;
        default -> host.networkBytesPerMilli = 40_000;
      }
      // As at the end of a stage, the references are idle.
      host.ownThreadsPerCore = 0;
    }
    slowHost.ownThreadsPerCore = 10;
    slowHost.slowdownFactor = 8;
    cluster.submitJob(JobShape.createChain(1, 30 * WORKER_COUNT, 1_000));
    cluster.waitUntil(() -> cluster.metrics.probeCount > 0);
  }

  @ParameterizedTest
  @CsvSource({"8, 1, 3000", "8, 2, 5000", "30, 5, 3000", "8, 10, 15000", "5, 100, 15000"})
  void excludesASlowWorkerWhateverItsOwnLoad(
      double cpuSlowdownFactor, double ownThreadsPerCore, long timeoutMillis) {
    slowHost.cpuSlowdownFactor = cpuSlowdownFactor;
    slowHost.ownThreadsPerCore = ownThreadsPerCore;
    cluster.submitJob(JobShape.createChain(1, 30 * WORKER_COUNT, 1_000));
    cluster.waitUntil(() -> cluster.metrics.probeCount > 0);

    cluster.advanceTime(timeoutMillis);

    assertThat(cluster.leader.listExcludedWorkerIds()).containsExactly(slowHost.workerId);
    assertThat(
            cluster.events.runUntil(() -> cluster.leader.listExcludedWorkerIds().isEmpty(), 60_000))
        .as("readmitted while slow")
        .isFalse();
  }

  @Test
  void excludesNoWorkerAndProbesRarelyWhileTheWholeClusterIsOverloaded() {
    cluster.submitJob(JobShape.createChain(1, 30 * WORKER_COUNT, 1_000));
    cluster.advanceTime(5_000);

    cluster.hosts.forEach(host -> host.cpuSlowdownFactor = cluster.random.nextDouble(7, 9));
    assertExcludedCountStaysBelow(1, 60);

    assertThat(cluster.metrics.probeCount).isBetween(1, 6 * WORKER_COUNT);
  }

  @Test
  void boundsTheExclusionsOfManySlowWorkers() {
    cluster.submitJob(JobShape.createChain(1, 60 * WORKER_COUNT, 1_000));
    int maxCount = Math.max(10, WORKER_COUNT / 10);

    cluster.chooseLiveHosts(WORKER_COUNT * 2 / 5).forEach(host -> host.cpuSlowdownFactor = 8);
    assertExcludedCountStaysBelow(maxCount + 1, 60);

    assertThat(cluster.leader.listExcludedWorkerIds())
        .hasSizeGreaterThan(maxCount / 2)
        .allMatch(workerId -> cluster.getHost(workerId).cpuSlowdownFactor > 1);
  }

  @Test
  void readmitsAWorkerThatIsSlowOnlyUnderLoadEverMoreRarely() {
    SimulatedCluster smallCluster = new SimulatedCluster(3, 1, 5, 1);
    SimulatedHost host = smallCluster.hosts.getFirst();
    smallCluster.submitJob(JobShape.createChain(1, 10_000, 1_000));
    int exclusionCount = 0;

    for (int count = 0; count < 3_000; count++) {
      smallCluster.advanceTime(200);
      boolean isExcluded = !smallCluster.leader.listExcludedWorkerIds().isEmpty();
      exclusionCount += isExcluded && host.cpuSlowdownFactor > 1 ? 1 : 0;
      host.cpuSlowdownFactor = isExcluded ? 1 : 8;
    }

    assertThat(exclusionCount).isBetween(3, 7);
  }

  private void assertExcludedCountStaysBelow(int limit, int durationSeconds) {
    for (int count = 0; count < durationSeconds; count++) {
      cluster.advanceTime(1_000);
      assertThat(cluster.leader.listExcludedWorkerIds()).hasSizeLessThan(limit);
    }
  }
}
