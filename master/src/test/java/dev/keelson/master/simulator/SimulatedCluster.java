package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.master.MasterOptions;
import dev.keelson.master.leader.LeaderSettings;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.Subscription;
import dev.keelson.protocol.plan.JobPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs the real leader, with batch jobs, stream jobs and commits, against simulated workers,
 * tables, network, log and time. The seed determines the whole run. Safety is checked on every read
 * and every commit.
 */
final class SimulatedCluster {
  private static final long JOB_TIMEOUT_MILLIS = 3_600_000;
  private static final long ELECTION_MILLIS = 1_500;

  final EventQueue events = new EventQueue();
  final SimulationMetrics metrics = new SimulationMetrics();
  final List<SimulatedHost> hosts = new ArrayList<>();
  final SplittableRandom random;
  final int slotsPerWorker;
  final LeaderSettings leaderSettings;
  final InMemoryStore store = new InMemoryStore();
  boolean jobsShareTable;
  long tableWriteMillis = 1;
  long planReadMillis;
  // Workers report this fetch time per source. A simulated fetch takes no time.
  long reportedRequestMicros;
  boolean reportsReadAhead;
  // Whether a stage is planned before its inputs are measured.
  boolean plansStagesAhead;
  Consumer<Assignment> assignmentListener = _ -> {};
  Consumer<Subscription> subscriptionListener = _ -> {};
  SimulatedLeader leader;
  private final Map<String, SimulatedTable> tables = new HashMap<>();
  private final Map<String, SimulatedJob> jobs = new LinkedHashMap<>();

  SimulatedCluster(long seed, int rackCount, int workersPerRack, int slotsPerWorker) {
    this(seed, rackCount, workersPerRack, slotsPerWorker, Map.of());
  }

  SimulatedCluster(
      long seed,
      int rackCount,
      int workersPerRack,
      int slotsPerWorker,
      Map<String, String> masterOptions) {
    this.leaderSettings = MasterOptions.parseLeaderSettings(masterOptions);
    this.random = new SplittableRandom(seed);
    this.slotsPerWorker = slotsPerWorker;
    leader = new SimulatedLeader(this, 1, new ReplicatedState().createSnapshot());
    for (int index = 0; index < rackCount * workersPerRack; index++) {
      addHost("rack-" + index / workersPerRack);
    }
    advanceTime(1_000);
  }

  SimulatedJob submitJob(JobShape shape) {
    return submitJob(shape, Map.of());
  }

  SimulatedJob submitJob(JobShape shape, Map<String, String> options) {
    SimulatedJob job =
        new SimulatedJob("job-" + jobs.size(), shape, options, events.getNowMillis());
    job.writesSharedTable = jobsShareTable;
    jobs.put(job.id, job);
    leader.submitJob(
        job.id,
        JobPlan.newBuilder()
            .setSettings(job.settings)
            .setBatchPlannerState(job.encodePlannerState(0))
            .build(),
        job.createSubmission());
    return job;
  }

  /** Submits a job without sinks, which is logged after at most {@code deferralMillis}. */
  SimulatedJob submitQuery(JobShape shape, long deferralMillis) {
    return submitQuery(shape, deferralMillis, Duration.ZERO);
  }

  SimulatedJob submitQuery(JobShape shape, long deferralMillis, Duration maxStartDelay) {
    SimulatedJob job =
        new SimulatedJob("job-" + jobs.size(), shape, Map.of(), events.getNowMillis());
    job.isQuery = true;
    jobs.put(job.id, job);
    leader.submitQuery(
        job.id,
        JobPlan.newBuilder().setBatchPlannerState(job.encodePlannerState(0)).build(),
        deferralMillis,
        maxStartDelay);
    return job;
  }

  SimulatedJob getJob(String jobId) {
    return jobs.get(jobId);
  }

  List<SimulatedJob> listLiveJobs() {
    return jobs.values().stream().filter(job -> !job.hasEnded()).toList();
  }

  SimulatedTable getTable(String name) {
    return tables.computeIfAbsent(name, _ -> new SimulatedTable());
  }

  SimulatedHost getHost(String workerId) {
    return hosts.get(Integer.parseInt(workerId.substring("worker-".length())));
  }

  List<SimulatedHost> listRackHosts(int rackIndex) {
    return hosts.stream().filter(host -> host.rack.equals("rack-" + rackIndex)).toList();
  }

  /** Returns {@code count} random hosts whose worker has not been killed. */
  List<SimulatedHost> chooseLiveHosts(int count) {
    List<SimulatedHost> candidates = new ArrayList<>(hosts);
    candidates.removeIf(host -> host.worker.isKilled());
    Collections.shuffle(candidates, random);
    return candidates.subList(0, Math.min(count, candidates.size()));
  }

  void advanceTime(long durationMillis) {
    events.runUntil(() -> false, durationMillis);
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(events.runUntil(condition, JOB_TIMEOUT_MILLIS))
        .as(
            () ->
                "Progress at the timeout: "
                    + listLiveJobs().stream().map(leader::getProgress).toList())
        .isTrue();
  }

  void waitForProgress(SimulatedJob job, double fraction) {
    while (job.getFinishedFraction() < fraction) {
      assertThat(job.hasEnded()).as("job ended before the fault").isFalse();
      advanceTime(20);
    }
  }

  void waitForSuccess(SimulatedJob job) {
    waitUntil(job::hasEnded);
    assertThat(job.failure).isNull();
  }

  /** Starts a worker with a new id and an empty disk. */
  SimulatedHost addHost(String rack) {
    hosts.add(new SimulatedHost("worker-" + hosts.size(), rack));
    startWorker(hosts.getLast());
    return hosts.getLast();
  }

  void startWorker(SimulatedHost host) {
    new SimulatedWorker(this, host);
  }

  /** Kills the worker and closes its connections. */
  void crashWorker(SimulatedHost host) {
    metrics.crashCount++;
    host.worker.killProcess();
    host.worker.resetConnection();
  }

  /** Kills the worker with its disk. If {@code isSilent}, its connections stay open. */
  void destroyWorker(SimulatedHost host, boolean isSilent) {
    host.outputs.clear();
    host.sinkResults.clear();
    host.worker.killProcess();
    if (!isSilent) {
      crashWorker(host);
    }
  }

  /** Delays all of the host's traffic by {@code durationMillis}. */
  void disconnectHost(SimulatedHost host, long durationMillis) {
    host.disconnectedUntilMillis = events.getNowMillis() + durationMillis;
  }

  void killLeader() {
    leader.killProcess();
    hosts.forEach(host -> host.worker.resetConnection());
    events.addEvent(ELECTION_MILLIS, this::electLeader);
  }

  /** Lets {@code isolatedHosts} reach only {@code deposedLeader} for {@code durationMillis}. */
  void confineHosts(
      List<SimulatedHost> isolatedHosts, SimulatedLeader deposedLeader, long durationMillis) {
    for (SimulatedHost host : isolatedHosts) {
      host.deposedLeader = deposedLeader;
      events.addEvent(durationMillis, () -> host.deposedLeader = null);
    }
  }

  /** Starts a new epoch. The previous leader keeps running, but can no longer commit. */
  void electLeader() {
    SimulatedLeader previous = leader;
    leader = new SimulatedLeader(this, previous.epoch + 1, previous.state.createSnapshot());
    events.addEvent(30_000, previous::killProcess);
  }
}
