package dev.keelson.master.simulator;

import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.BatchReport;
import dev.keelson.protocol.control.MapProgress;
import dev.keelson.protocol.control.RunRelease;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.control.Subscription;
import dev.keelson.protocol.control.SubscriptionStatus;
import dev.keelson.protocol.control.SubscriptionStatus.State;
import dev.keelson.protocol.plan.ExchangeReadNode;
import dev.keelson.protocol.plan.ExchangeSlice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The subscriptions of a simulated worker. A transfer takes the time that its network needs. */
final class SimulatedOwner {
  private static final long STALL_TIMEOUT_MILLIS = 15_000;
  // A round visits every output, so a transfer has about this many.
  private static final int ROUND_COUNT = 4;

  private static final class Transfer {
    final Subscription subscription;
    final InputFetch runs;
    final Set<Integer> releasedPartitions = new TreeSet<>();
    final Map<Integer, RunRelease> partialReleases = new TreeMap<>();
    State state = State.FETCHING;
    boolean areMapsAvailable;
    long mapBytes;
    int requestedOutputCount;
    long stalledMillis;

    Transfer(Subscription subscription) {
      this.subscription = subscription;
      this.runs =
          new InputFetch(
              subscription.getStage(), subscription.getMapStart(), subscription.getMapEnd());
    }

    int countPartitions() {
      return subscription.getPartitionEnd()
          - subscription.getPartitionStart()
          - releasedPartitions.size();
    }

    SubscriptionStatus createStatus() {
      return SubscriptionStatus.newBuilder()
          .setSubscription(subscription)
          .setState(state)
          .addAllReleasedPartitions(releasedPartitions)
          .addAllPartialReleases(partialReleases.values())
          .build();
    }

    void applyRelease(RunRelease release) {
      releasedPartitions.add(release.getPartition());
      if (release.getKeptRuns().isEmpty()) {
        partialReleases.remove(release.getPartition());
      } else {
        partialReleases.put(release.getPartition(), release);
      }
    }

    boolean hasRuns(ExchangeSlice slice, int count) {
      int partition = slice.getPartitionStart() / count;
      RunRelease release = partialReleases.get(partition);
      if (release == null) {
        return !releasedPartitions.contains(partition);
      }
      int width = subscription.getSubPartitioning().getSubPartitionCount() / count;
      return BitSet.valueOf(release.getKeptRuns().toByteArray())
              .nextClearBit(slice.getPartitionStart() % count * width)
          >= (slice.getPartitionEnd() - partition * count) * width;
    }
  }

  private final SimulatedWorker worker;
  private final List<Transfer> transfers = new ArrayList<>();
  // The worker accepts subscriptions, but neither advances them nor reports that.
  boolean isHung;

  SimulatedOwner(SimulatedWorker worker) {
    this.worker = worker;
  }

  /** Returns the number of partitions of which the worker has, or is fetching, runs. */
  int countPartitions() {
    return transfers.stream().mapToInt(Transfer::countPartitions).sum();
  }

  void applyCommand(BatchCommand command) {
    command.getSubscriptionsList().forEach(worker.cluster.subscriptionListener);
    command.getSubscriptionsList().forEach(added -> transfers.add(new Transfer(added)));
    for (MapProgress progress : command.getMapProgressList()) {
      for (Transfer transfer : transfers) {
        if (transfer.runs.stage.equals(progress.getStage())) {
          transfer.areMapsAvailable = progress.getAvailableMapCount() == progress.getMapCount();
          transfer.mapBytes =
              progress.getPartitionByteCount()
                  * transfer.countPartitions()
                  / progress.getMapCount();
          transfer.runs.setTransferCost(worker.host, transfer.mapBytes);
          transfer.stalledMillis = 0;
          int newOutputCount = progress.getOutputCount() - transfer.requestedOutputCount;
          if (transfer.areMapsAvailable
              || Math.abs(newOutputCount)
                  >= Math.min(
                      progress.getMapCount() / ROUND_COUNT, transfer.runs.getMissingCount())) {
            transfer.requestedOutputCount = progress.getOutputCount();
            fetchMaps(transfer);
          }
        }
      }
    }
    for (RunRelease release : command.getRunReleasesList()) {
      transfers.stream()
          .filter(transfer -> transfer.subscription.getId() == release.getSubscriptionId())
          .forEach(transfer -> transfer.applyRelease(release));
    }
    transfers.removeIf(
        transfer -> transfer.countPartitions() == 0 && transfer.partialReleases.isEmpty());
  }

  private void fetchMaps(Transfer transfer) {
    if (isHung || transfer.runs.isComplete()) {
      return;
    }
    SimulatedJob job = worker.cluster.getJob(transfer.runs.stage.getJobId());
    long previousCount = transfer.runs.getMissingCount();
    for (SimulatedHost source : worker.listReachableSources(transfer.runs.stage)) {
      transfer.runs.fetchOutputs(source, job);
    }
    long byteCount = (previousCount - transfer.runs.getMissingCount()) * transfer.mapBytes;
    long delayMillis = worker.host.reserveNetwork(byteCount, worker.cluster.events.getNowMillis());
    if (transfer.runs.isComplete()) {
      worker.postAction(
          Math.max(delayMillis, transfer.runs.readyMillis - worker.cluster.events.getNowMillis()),
          () -> reportState(transfer, State.COMPLETE));
    }
  }

  void retryFetches(long elapsedMillis) {
    for (Transfer transfer : List.copyOf(transfers)) {
      if (transfer.areMapsAvailable && !transfer.runs.isComplete() && !isHung) {
        fetchMaps(transfer);
        transfer.stalledMillis += elapsedMillis;
        if (transfer.stalledMillis == STALL_TIMEOUT_MILLIS) {
          reportState(transfer, State.STALLED);
        }
      }
    }
  }

  /** Deletes all runs and reports that, as after a failed write. */
  void failTransfers() {
    List.copyOf(transfers).forEach(transfer -> reportState(transfer, State.FAILED));
  }

  private void reportState(Transfer transfer, State state) {
    if (transfers.contains(transfer)) {
      transfer.state = state;
      transfers.removeIf(other -> other.state == State.FAILED);
      worker.sendReport(BatchReport.newBuilder().addSubscriptions(transfer.createStatus()));
    }
  }

  /** Adds to {@code input} the complete runs that have {@code slice}. */
  void readRuns(ExchangeReadNode node, ExchangeSlice slice, InputFetch input) {
    int count = Math.max(1, node.getSubPartitioning().getSubPartitionCount());
    int partition = slice.getPartitionStart() / count;
    for (Transfer transfer : transfers) {
      Subscription subscription = transfer.subscription;
      if (transfer.state == State.COMPLETE
          && subscription.getStage().equals(input.stage)
          && subscription.getSubPartitioning().getSubPartitionCount() >= count
          && partition >= subscription.getPartitionStart()
          && partition < subscription.getPartitionEnd()
          && transfer.hasRuns(slice, count)) {
        input.takeRuns(worker.host, transfer.runs);
      }
    }
  }

  void removeStages(Predicate<StageKey> condition) {
    transfers.removeIf(transfer -> condition.test(transfer.runs.stage));
  }

  /** Returns the state for a registration. */
  List<SubscriptionStatus> listStatuses() {
    transfers.forEach(transfer -> transfer.areMapsAvailable = false);
    return transfers.stream().map(Transfer::createStatus).toList();
  }
}
