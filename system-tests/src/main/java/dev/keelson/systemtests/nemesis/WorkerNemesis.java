package dev.keelson.systemtests.nemesis;

import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.systemtests.harness.DiskImage;
import dev.keelson.systemtests.harness.ProcessCluster;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Injects faults into the workers of a local cluster. */
public final class WorkerNemesis implements Nemesis {
  public enum Kind {
    PAUSE_WORKER,
    KILL_WORKER,
    DESTROY_WORKER,
    DRAIN_WORKER,
    /** SIGTERM, and the loss of the machine after a notice that may be too short for the drain. */
    RECLAIM_WORKER,
    THROTTLE_WORKER,
    ROLL_BACK_WORKER_DISK,
    BLOCK_CONTROL_LINKS,
    BLOCK_DATA_PORT,
    PAUSE_PUBLISHER,
    KILL_PUBLISHER,
    HANG_PUBLISHER_THREAD,
    HANG_WORKER_THREAD,
    /** Also replaces the leader, so it is injected only on request. */
    PAUSE_PUBLISHER_THROUGH_FAILOVER;

    public static List<Kind> listDefaults() {
      return List.copyOf(EnumSet.complementOf(EnumSet.of(PAUSE_PUBLISHER_THROUGH_FAILOVER)));
    }
  }

  private static final Set<Kind> KILLS =
      Set.of(
          Kind.KILL_WORKER,
          Kind.DESTROY_WORKER,
          Kind.DRAIN_WORKER,
          Kind.RECLAIM_WORKER,
          Kind.ROLL_BACK_WORKER_DISK);

  private final ProcessCluster cluster;
  private final TimedFaults faults;
  private final @Nullable PublisherFaults publisherFaults;
  private final FaultQueue<Kind> kinds;
  private final List<String> workerIds;
  private final Set<String> longLivedIds;
  private final Consumer<WorkerDrain> drainListener;

  /**
   * Creates a nemesis that draws from {@code kinds}.
   *
   * @param longLivedIds nodes that are never killed
   * @param publisherFaults null to skip the faults of publishers
   */
  public WorkerNemesis(
      ProcessCluster cluster,
      List<Kind> kinds,
      Set<String> longLivedIds,
      @Nullable PublisherFaults publisherFaults,
      Consumer<WorkerDrain> drainListener) {
    this.publisherFaults = publisherFaults;
    this.cluster = cluster;
    this.kinds = new FaultQueue<>(kinds);
    this.longLivedIds = longLivedIds;
    this.drainListener = drainListener;
    faults = new TimedFaults(cluster);
    workerIds =
        cluster.getLocalCluster().getDefinition().listWorkers().stream()
            .map(NodeDefinition::id)
            .toList();
  }

  @Override
  public Optional<InjectedFault> injectFault(Random random)
      throws IOException, InterruptedException {
    Thread.sleep(random.nextInt(1000, 5000));
    Kind kind = kinds.drawFault(random);
    List<String> candidateIds =
        workerIds.stream()
            .filter(id -> !KILLS.contains(kind) || !longLivedIds.contains(id))
            .toList();
    String workerId = candidateIds.get(random.nextInt(candidateIds.size()));
    int durationMillis = random.nextInt(1000, random.nextBoolean() ? 8000 : 25_000);
    switch (kind) {
      case PAUSE_WORKER -> faults.pauseNode(workerId, durationMillis);
      case KILL_WORKER -> faults.restartNodes(List.of(workerId), durationMillis / 4);
      case DESTROY_WORKER -> destroyWorker(workerId, durationMillis / 4);
      case DRAIN_WORKER -> {
        drainListener.accept(WorkerDrain.drainWorker(cluster.getClient(), workerId));
        destroyWorker(workerId, 0);
      }
      case RECLAIM_WORKER -> {
        cluster.reclaimWorker(workerId, Duration.ofMillis(random.nextInt(1500)));
        cluster.restartNode(workerId);
      }
      case THROTTLE_WORKER -> {
        try (Closeable _ = cluster.throttleNode(workerId)) {
          Thread.sleep(durationMillis);
        }
      }
      case ROLL_BACK_WORKER_DISK -> {
        DiskImage image = faults.copyDisk(workerId);
        Thread.sleep(durationMillis / 2);
        cluster.killNodes(List.of(workerId));
        image.restoreFiles();
        cluster.restartNode(workerId);
      }
      case BLOCK_CONTROL_LINKS ->
          faults.blockLinks(link -> link.sourceId().equals(workerId), durationMillis);
      case BLOCK_DATA_PORT ->
          faults.blockLinks(link -> link.targetId().equals(workerId), durationMillis);
      case HANG_PUBLISHER_THREAD -> {
        for (String candidateId : workerIds) {
          if (faults.hangThread(candidateId, "publisher-.*", random).isPresent()) {
            return Optional.of(new InjectedFault(kind.name(), candidateId));
          }
        }
        return Optional.empty();
      }
      case HANG_WORKER_THREAD -> {
        return faults
            .hangThread(
                workerId,
                "(worker-events|worker-control|worker-data|stream|storage-request|background).*",
                random)
            .map(_ -> new InjectedFault(kind.name(), workerId));
      }
      case PAUSE_PUBLISHER, KILL_PUBLISHER, PAUSE_PUBLISHER_THROUGH_FAILOVER -> {
        return injectPublisherFault(kind);
      }
    }
    return Optional.of(new InjectedFault(kind.name(), workerId));
  }

  private Optional<InjectedFault> injectPublisherFault(Kind kind)
      throws IOException, InterruptedException {
    if (publisherFaults == null) {
      return Optional.empty();
    }
    Optional<String> workerId =
        kind == Kind.KILL_PUBLISHER
            ? publisherFaults.killPublisher()
            : publisherFaults.pausePublisher(kind == Kind.PAUSE_PUBLISHER_THROUGH_FAILOVER);
    return workerId.map(id -> new InjectedFault(kind.name(), id));
  }

  private void destroyWorker(String workerId, int downtimeMillis)
      throws IOException, InterruptedException {
    cluster.destroyNodes(List.of(workerId));
    faults.restartNodes(List.of(workerId), downtimeMillis);
  }
}
