package dev.keelson.master.simulator;

import java.util.List;
import java.util.Map;

/** The night run's batch job and fault schedule on 600 simulated workers in 15 racks. */
final class NightRun {
  final SimulatedCluster cluster;
  final SimulatedJob job;

  NightRun(long seed, JobShape shape, Map<String, String> options) {
    cluster = new SimulatedCluster(seed, 15, 40, 1);
    job = cluster.submitJob(shape, options);
  }

  NightRun(long seed) {
    this(seed, JobShape.createNightly(2_000), Map.of());
  }

  /** Runs to the end, and returns the job's duration. */
  long finishJob() {
    cluster.waitForSuccess(job);
    return job.getDurationMillis();
  }

  /** Returns the task time of reruns as a share of that of first runs. */
  double getRerunShare() {
    return (double) job.rerunMillis / job.firstRunMillis;
  }

  void pauseRack(long durationMillis) {
    cluster.listRackHosts(3).forEach(host -> host.worker.pauseProcess(durationMillis));
  }

  /** Destroys {@code count} random workers, every second one silently. */
  void destroyWorkers(int count) {
    List<SimulatedHost> hosts = cluster.chooseLiveHosts(count);
    for (int index = 0; index < count; index++) {
      cluster.destroyWorker(hosts.get(index), index % 2 == 1);
    }
  }

  /** Breaks the paths between one worker and {@code peerCount} others for good, both ways. */
  void breakPaths(int peerCount) {
    SimulatedHost faultyHost = cluster.hosts.get(7);
    for (SimulatedHost host : cluster.hosts.subList(100, 100 + peerCount)) {
      faultyHost.blockedReaders.add(host);
      host.blockedReaders.add(faultyHost);
    }
  }

  void injectFaultSchedule() {
    cluster.waitForProgress(job, 0.25);
    pauseRack(20_000);
    cluster.waitForProgress(job, 0.5);
    cluster.electLeader();
    cluster.waitForProgress(job, 0.75);
    destroyWorkers(60);
  }
}
