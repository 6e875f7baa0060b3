package dev.keelson.master.simulator;

import java.util.ArrayList;
import java.util.List;

/** Replaces random workers of a cluster at random times while a job runs. */
final class WorkerChurn {
  enum Departure {
    /** SIGTERM with the default drain timeout. */
    NOTICE,
    CRASH,
    SILENCE
  }

  static final long DRAIN_TIMEOUT_MILLIS = 25_000;

  private WorkerChurn() {}

  /** Returns the job's duration, or {@code timeoutMillis} if it has not succeeded by then. */
  static long runJob(
      SimulatedCluster cluster,
      SimulatedJob job,
      Departure departure,
      double meanIntervalMillis,
      long timeoutMillis) {
    long deadlineMillis = cluster.events.getNowMillis() + timeoutMillis;
    List<SimulatedHost> hosts = new ArrayList<>(cluster.hosts);
    while (!job.hasEnded() && cluster.events.getNowMillis() < deadlineMillis) {
      cluster.events.runUntil(
          job::hasEnded,
          Math.max(1, Math.round(meanIntervalMillis * cluster.random.nextDouble(0.5, 1.5))));
      int index = cluster.random.nextInt(hosts.size());
      SimulatedHost host = hosts.get(index);
      hosts.set(index, cluster.addHost(host.rack));
      if (departure == Departure.NOTICE) {
        host.worker.terminateProcess(DRAIN_TIMEOUT_MILLIS);
      } else {
        cluster.destroyWorker(host, departure == Departure.SILENCE);
      }
    }
    return job.hasEnded() && job.failure == null ? job.getDurationMillis() : timeoutMillis;
  }
}
