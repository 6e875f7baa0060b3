package dev.keelson.systemtests.history;

import dev.keelson.api.client.ClientException;
import dev.keelson.cli.cluster.ClusterDefinition;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.systemtests.harness.DiskImage;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.history.Event.Fault;
import dev.keelson.systemtests.history.Event.Outcome;
import dev.keelson.systemtests.history.Event.Submission;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Injects faults into a local cluster in a seeded order. Each fault ends with its repair. */
final class Nemesis {
  enum MasterFault {
    PAUSE_LEADER,
    ISOLATE_LEADER,
    BLOCK_LINKS_FROM_LEADER,
    BLOCK_LINKS_TO_LEADER,
    KILL_LEADER,
    KILL_ALL_MASTERS,
    EMPTY_MASTER_DISK,
    ROLL_BACK_MASTER_DISK
  }

  enum WorkerFault {
    PAUSE_WORKER,
    KILL_WORKER,
    DESTROY_WORKER,
    ROLL_BACK_WORKER_DISK,
    BLOCK_CONTROL_LINKS,
    BLOCK_DATA_PORT
  }

  /**
   * What the check has started itself. A server that is null is not its own, and gets no faults.
   */
  record Targets(
      ProcessCluster cluster, @Nullable KafkaServer kafka, @Nullable PostgresServer postgres) {}

  private final Targets targets;
  private final ProcessCluster cluster;
  private final History history;
  private final List<String> masterIds;
  private final List<String> workerIds;
  private final Deque<MasterFault> masterFaults = new ArrayDeque<>();
  private final Deque<WorkerFault> workerFaults = new ArrayDeque<>();

  Nemesis(Targets targets, History history) {
    this.targets = targets;
    this.cluster = targets.cluster();
    this.history = history;
    ClusterDefinition definition = cluster.getLocalCluster().getDefinition();
    masterIds = definition.listMasters().stream().map(NodeDefinition::id).toList();
    workerIds = definition.listWorkers().stream().map(NodeDefinition::id).toList();
  }

  void injectMasterFault(Random random) throws IOException, InterruptedException {
    Thread.sleep(random.nextInt(2000, 6000));
    MasterFault fault = drawFault(masterFaults, MasterFault.values(), random);
    String leaderId = RecordingClient.retryUntilPresent("a leader", this::findLeaderId);
    long startMicros = history.getTimeMicros();
    switch (fault) {
      case PAUSE_LEADER -> pauseNode(leaderId, random.nextInt(1000, 10_000));
      case ISOLATE_LEADER -> {
        cluster.isolateMaster(leaderId);
        Thread.sleep(random.nextInt(1000, 15_000));
        cluster.reconnectMaster(leaderId);
      }
      case BLOCK_LINKS_FROM_LEADER ->
          blockLinks(link -> link.sourceId().equals(leaderId), random.nextInt(1000, 8000));
      case BLOCK_LINKS_TO_LEADER ->
          blockLinks(link -> link.targetId().equals(leaderId), random.nextInt(1000, 8000));
      case KILL_LEADER -> restartNodes(List.of(leaderId), random.nextInt(5000));
      case KILL_ALL_MASTERS -> restartNodes(masterIds, random.nextInt(2000));
      case EMPTY_MASTER_DISK -> loseAcknowledgedEntries(leaderId, false, random);
      case ROLL_BACK_MASTER_DISK -> loseAcknowledgedEntries(leaderId, true, random);
    }
    history.addEvent(
        new Fault(startMicros, history.getTimeMicros(), fault.name(), List.of(leaderId)));
  }

  void injectWorkerFault(Random random) throws IOException, InterruptedException {
    Thread.sleep(random.nextInt(1000, 5000));
    WorkerFault fault = drawFault(workerFaults, WorkerFault.values(), random);
    String workerId = workerIds.get(random.nextInt(workerIds.size()));
    int durationMillis = random.nextInt(1000, random.nextBoolean() ? 8000 : 25_000);
    long startMicros = history.getTimeMicros();
    switch (fault) {
      case PAUSE_WORKER -> pauseNode(workerId, durationMillis);
      case KILL_WORKER -> restartNodes(List.of(workerId), durationMillis / 4);
      case DESTROY_WORKER -> {
        cluster.destroyNodes(List.of(workerId));
        restartNodes(List.of(workerId), durationMillis / 4);
      }
      case ROLL_BACK_WORKER_DISK -> {
        cluster.pauseNodes(List.of(workerId));
        DiskImage image = cluster.copyDisk(workerId);
        cluster.resumeNodes(List.of(workerId));
        Thread.sleep(durationMillis / 2);
        cluster.killNodes(List.of(workerId));
        image.restoreFiles();
        cluster.restartNode(workerId);
      }
      case BLOCK_CONTROL_LINKS ->
          blockLinks(link -> link.sourceId().equals(workerId), durationMillis);
      case BLOCK_DATA_PORT -> blockLinks(link -> link.targetId().equals(workerId), durationMillis);
    }
    history.addEvent(
        new Fault(startMicros, history.getTimeMicros(), fault.name(), List.of(workerId)));
  }

  /** Outages of the servers stop all commits, so most calls inject none. */
  void injectServerFault(Random random) throws IOException, InterruptedException {
    Thread.sleep(random.nextInt(4000, 8000));
    int choice = random.nextInt(12);
    long startMicros = history.getTimeMicros();
    if (choice == 0 && targets.kafka() != null) {
      targets.kafka().kill();
      targets.kafka().restart();
      history.addEvent(new Fault(startMicros, history.getTimeMicros(), "KILL_KAFKA", List.of()));
    } else if (choice >= 10 && targets.postgres() != null) {
      targets.postgres().kill();
      targets.postgres().restart();
      history.addEvent(new Fault(startMicros, history.getTimeMicros(), "KILL_POSTGRES", List.of()));
    }
  }

  /**
   * Lets the leader and one follower acknowledge jobs, and then erases them from that follower. The
   * two followers form a majority without those jobs until the leader returns.
   */
  private void loseAcknowledgedEntries(String leaderId, boolean isRollback, Random random)
      throws IOException, InterruptedException {
    List<String> followerIds = new ArrayList<>(masterIds);
    followerIds.remove(leaderId);
    Collections.shuffle(followerIds, random);
    List<String> damagedIds = List.of(followerIds.getFirst());
    List<String> laggingIds = List.of(followerIds.getLast());
    // An earlier fault may have left a follower without the entries that precede this one.
    waitForSubmissions();
    cluster.pauseNodes(damagedIds);
    DiskImage image = cluster.copyDisk(damagedIds.getFirst());
    cluster.resumeNodes(damagedIds);
    cluster.pauseNodes(laggingIds);
    waitForSubmissions();
    cluster.killNodes(List.of(leaderId));
    cluster.destroyNodes(damagedIds);
    if (isRollback) {
      image.restoreFiles();
    }
    cluster.resumeNodes(laggingIds);
    cluster.restartNode(damagedIds.getFirst());
    Thread.sleep(random.nextInt(5000, 8000));
    cluster.restartNode(leaderId);
  }

  /** Waits until three further jobs have been acknowledged, or for at most 10 s. */
  private void waitForSubmissions() throws InterruptedException {
    long targetCount = countAcknowledgedJobs() + 3;
    for (int pollCount = 0; pollCount < 200 && countAcknowledgedJobs() < targetCount; pollCount++) {
      Thread.sleep(50);
    }
  }

  private long countAcknowledgedJobs() {
    return history.listEvents(Submission.class).stream()
        .filter(submission -> submission.outcome() == Outcome.ACKNOWLEDGED)
        .map(Submission::detail)
        .distinct()
        .count();
  }

  private Optional<String> findLeaderId() {
    try {
      return Optional.of(cluster.getLeaderId());
    } catch (ClientException _) {
      return Optional.empty();
    }
  }

  private void pauseNode(String nodeId, int durationMillis)
      throws IOException, InterruptedException {
    cluster.pauseNodes(List.of(nodeId));
    Thread.sleep(durationMillis);
    cluster.resumeNodes(List.of(nodeId));
  }

  private void restartNodes(List<String> nodeIds, int downtimeMillis)
      throws IOException, InterruptedException {
    cluster.killNodes(nodeIds);
    Thread.sleep(downtimeMillis);
    for (String nodeId : nodeIds) {
      cluster.restartNode(nodeId);
    }
  }

  private void blockLinks(Predicate<ProxyNetwork.Link> selector, int durationMillis)
      throws InterruptedException {
    cluster.getNetwork().setBlocked(selector, true);
    Thread.sleep(durationMillis);
    cluster.getNetwork().setBlocked(selector, false);
  }

  /** Draws without replacement, so that a short run has every kind of fault. */
  private static <T> T drawFault(Deque<T> remaining, T[] faults, Random random) {
    if (remaining.isEmpty()) {
      List<T> shuffled = Arrays.asList(faults);
      Collections.shuffle(shuffled, random);
      remaining.addAll(shuffled);
    }
    return remaining.removeFirst();
  }
}
