package dev.keelson.systemtests.nemesis;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.systemtests.harness.DiskImage;
import dev.keelson.systemtests.harness.ProcessCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;

/** Injects faults into the three masters of a local cluster. */
public final class MasterNemesis implements Nemesis {
  public enum Kind {
    PAUSE_LEADER,
    DEPOSE_COMMITTING_LEADER,
    ISOLATE_LEADER,
    BLOCK_LINKS_FROM_LEADER,
    BLOCK_LINKS_TO_LEADER,
    KILL_LEADER,
    KILL_ALL_MASTERS,
    EMPTY_MASTER_DISK,
    ROLL_BACK_MASTER_DISK,
    HANG_LEADER_THREAD
  }

  private static final Set<Kind> LEADER_KILLS =
      Set.of(Kind.KILL_LEADER, Kind.EMPTY_MASTER_DISK, Kind.ROLL_BACK_MASTER_DISK);
  private static final Duration JOB_TIMEOUT = Duration.ofSeconds(10);

  private final ProcessCluster cluster;
  private final KeelsonClient client;
  private final TimedFaults faults;
  private final FaultQueue<Kind> kinds;
  private final List<String> masterIds;
  private final Set<String> longLivedIds;

  /**
   * Creates a nemesis that draws from {@code kinds}.
   *
   * @param client has a retry timeout of a few seconds at most
   * @param longLivedIds nodes that are paused where others would be killed; one master at most
   */
  public MasterNemesis(
      ProcessCluster cluster, KeelsonClient client, List<Kind> kinds, Set<String> longLivedIds) {
    this.cluster = cluster;
    this.client = client;
    this.kinds = new FaultQueue<>(kinds);
    this.longLivedIds = longLivedIds;
    faults = new TimedFaults(cluster);
    masterIds =
        cluster.getLocalCluster().getDefinition().listMasters().stream()
            .map(NodeDefinition::id)
            .toList();
  }

  @Override
  public Optional<InjectedFault> injectFault(Random random)
      throws IOException, InterruptedException {
    Thread.sleep(random.nextInt(2000, 6000));
    Kind kind = kinds.drawFault(random);
    String leaderId = Retries.retryRequest("a leader", client::getCluster).getLeaderId();
    if (longLivedIds.contains(leaderId) && LEADER_KILLS.contains(kind)) {
      kind = Kind.PAUSE_LEADER;
    }
    switch (kind) {
      case PAUSE_LEADER -> faults.pauseNode(leaderId, random.nextInt(1000, 10_000));
      case DEPOSE_COMMITTING_LEADER -> deposeCommittingLeader(leaderId, random);
      case ISOLATE_LEADER -> {
        cluster.isolateMaster(leaderId);
        Thread.sleep(random.nextInt(1000, 15_000));
        cluster.reconnectMaster(leaderId);
      }
      case BLOCK_LINKS_FROM_LEADER ->
          faults.blockLinks(link -> link.sourceId().equals(leaderId), random.nextInt(1000, 8000));
      case BLOCK_LINKS_TO_LEADER ->
          faults.blockLinks(link -> link.targetId().equals(leaderId), random.nextInt(1000, 8000));
      case KILL_LEADER -> faults.restartNodes(List.of(leaderId), random.nextInt(5000));
      case KILL_ALL_MASTERS ->
          faults.restartNodes(
              masterIds.stream().filter(id -> !longLivedIds.contains(id)).toList(),
              random.nextInt(2000));
      case HANG_LEADER_THREAD -> {
        return faults
            .hangThread(leaderId, "leader-(loop|stream|job-.*)|planner-.*", random)
            .map(_ -> new InjectedFault(Kind.HANG_LEADER_THREAD.name(), leaderId));
      }
      case EMPTY_MASTER_DISK -> loseAcknowledgedEntries(leaderId, false, random);
      case ROLL_BACK_MASTER_DISK -> loseAcknowledgedEntries(leaderId, true, random);
    }
    return Optional.of(new InjectedFault(kind.name(), leaderId));
  }

  /**
   * Pauses the leader while a batch commit is published. It resumes after its successor has written
   * to the sinks, and cannot learn of the new epoch from the other masters.
   */
  private void deposeCommittingLeader(String leaderId, Random random)
      throws IOException, InterruptedException {
    waitForJobs(job -> job.state() == JobState.COMMITTING && job.stream() == null, 1);
    cluster.pauseNodes(List.of(leaderId));
    cluster.isolateMaster(leaderId);
    Thread.sleep(random.nextInt(4000, 8000));
    cluster.resumeNodes(List.of(leaderId));
    Thread.sleep(2000);
    cluster.reconnectMaster(leaderId);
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
    followerIds.sort(Comparator.comparing(longLivedIds::contains));
    String damagedId = followerIds.getFirst();
    List<String> laggingIds = List.of(followerIds.getLast());
    // An earlier fault may have left a follower without the entries that precede this one.
    waitForSubmissions();
    DiskImage image = faults.copyDisk(damagedId);
    cluster.pauseNodes(laggingIds);
    waitForSubmissions();
    cluster.killNodes(List.of(leaderId));
    cluster.destroyNodes(List.of(damagedId));
    if (isRollback) {
      image.restoreFiles();
    }
    cluster.resumeNodes(laggingIds);
    cluster.restartNode(damagedId);
    Thread.sleep(random.nextInt(5000, 8000));
    cluster.restartNode(leaderId);
  }

  private void waitForSubmissions() throws InterruptedException {
    long startTimeMillis = System.currentTimeMillis();
    waitForJobs(job -> job.submitTimeMillis() > startTimeMillis, 3);
  }

  /** Waits until {@code jobCount} jobs match {@code condition}, or for {@link #JOB_TIMEOUT}. */
  private void waitForJobs(Predicate<JobStatus> condition, int jobCount)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + JOB_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0
        && Retries.tryRequest(client::listJobs).orElse(List.of()).stream().filter(condition).count()
            < jobCount) {
      Thread.sleep(20);
    }
  }
}
