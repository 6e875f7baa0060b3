package dev.keelson.systemtests.harness;

import static java.util.Objects.requireNonNull;

import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.examples.nightrun.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;

/** The seeded fault schedule of the night run. */
public final class FaultSchedule {
  public static final Duration RACK_PAUSE = Duration.ofSeconds(20);
  public static final Duration LEADER_ISOLATION = Duration.ofSeconds(15);
  private static final double MAX_PROGRESS_SHIFT = 0.03;

  /** The faults, in the order in which they start. */
  public enum Kind {
    RACK_PAUSE,
    LEADER_ISOLATION,
    WORKER_LOSS
  }

  private FaultSchedule() {}

  /**
   * Returns those of the three faults that are in {@code kinds}; {@code seed} chooses times and
   * victims.
   */
  public static List<Fault> createFaults(
      KeelsonClient client, FaultInjector injector, Set<Kind> kinds, long seed) {
    Random random = new Random(seed);
    List<NodeStatus> workers =
        client.getCluster().nodes().stream()
            .filter(
                node ->
                    node.role().equals(NodeStatus.WORKER_ROLE)
                        && node.state().equals(NodeStatus.ALIVE_STATE))
            .sorted(Comparator.comparing(NodeStatus::id))
            .collect(Collectors.toCollection(ArrayList::new));
    String rack = workers.get(random.nextInt(workers.size())).rack();
    List<String> rackWorkerIds =
        workers.stream()
            .filter(worker -> Objects.equals(worker.rack(), rack))
            .map(NodeStatus::id)
            .toList();
    Collections.shuffle(workers, random);
    List<String> lostIds =
        workers.stream().limit(Math.max(1, workers.size() / 10)).map(NodeStatus::id).toList();
    // With an odd count, the seed decides which half is larger.
    int killedCount = (lostIds.size() + random.nextInt(2)) / 2;
    List<String> killedIds = lostIds.subList(0, killedCount);
    List<String> silencedIds = lostIds.subList(killedCount, lostIds.size());

    Fault rackPause =
        new Fault(
            "%s (%d workers) pauses for %d s"
                .formatted(rack, rackWorkerIds.size(), RACK_PAUSE.toSeconds()),
            shiftProgress(0.25, random),
            () -> {
              injector.pauseNodes(rackWorkerIds);
              Thread.sleep(RACK_PAUSE);
              injector.resumeNodes(rackWorkerIds);
            });
    Fault leaderIsolation =
        new Fault(
            "the leader is cut off from the other masters for %d s"
                .formatted(LEADER_ISOLATION.toSeconds()),
            shiftProgress(0.5, random),
            () -> {
              String leaderId = client.getCluster().getLeaderId();
              injector.isolateMaster(leaderId);
              Thread.sleep(LEADER_ISOLATION);
              injector.reconnectMaster(leaderId);
            });
    Fault workerLoss =
        new Fault(
            "workers die with their disks: %d close their connections, %d go silent"
                .formatted(killedIds.size(), silencedIds.size()),
            shiftProgress(0.75, random),
            () -> {
              injector.silenceNodes(silencedIds);
              injector.destroyNodes(killedIds);
            });
    Map<Kind, Fault> faults =
        Map.of(
            Kind.RACK_PAUSE,
            rackPause,
            Kind.LEADER_ISOLATION,
            leaderIsolation,
            Kind.WORKER_LOSS,
            workerLoss);
    return kinds.stream().sorted().map(kind -> requireNonNull(faults.get(kind))).toList();
  }

  private static double shiftProgress(double progress, Random random) {
    return progress + random.nextDouble(-MAX_PROGRESS_SHIFT, MAX_PROGRESS_SHIFT);
  }
}
