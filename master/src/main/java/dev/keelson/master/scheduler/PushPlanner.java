package dev.keelson.master.scheduler;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.keelson.master.scheduler.PushedInput.Route;
import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.stage.SubPartitionForecast;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which partitions of a shuffle get owners, and when. A shuffle that exceeds the workers'
 * memory gets them while its maps run. Any other partition gets them when its tasks need it in
 * ranges, or wait for some of its maps, as in a recovery. See journal/push-shuffle.md.
 *
 * <p>Invariant: runs are only a copy. If a transfer fails or is overdue, the tasks read the
 * sources, and the rules for lost maps and broken paths apply to them as to any task.
 */
final class PushPlanner {
  // Sizes and speeds are extrapolated from the maps that have finished when their outputs fill this
  // share of the task memory, and so are still in the page caches, or else from this share of them.
  private static final double MAX_SAMPLED_MEMORY_SHARE = 0.5;
  private static final double MAX_SAMPLED_MAP_SHARE = 0.25;

  // An owner collects a twelfth of its task memory before it writes, which is then 10 KB per file.
  private static final long MIN_TASK_MEMORY_BYTES_PER_RUN = 128 << 10;

  // Tasks that read whole partitions get owners while at most this share of the maps is missing.
  private static final double MAX_MISSING_MAP_SHARE = 0.5;
  // Early rounds cost one request per source and owner. Before a loss, only large answers from many
  // sources justify them.
  private static final long MIN_SOURCE_BYTES_PER_OWNER = 128 << 10;
  private static final int MIN_SOURCE_COUNT = 16;

  // With no other work left, a transfer is overdue after this time, plus a multiple of the longest
  // one that has finished.
  private static final long MIN_OVERDUE_MILLIS = 5_000;
  private static final int OVERDUE_FACTOR = 2;
  // The limit instead of that while none has finished. An owner itself reports a stalled transfer.
  private static final long MAX_TRANSFER_MILLIS = 600_000;

  private final WorkerPool workers;
  private final SubscriptionTracker subscriptions;
  private final OwnerChooser ownerChooser;
  private final Outbox outbox;

  PushPlanner(WorkerPool workers, SubscriptionTracker subscriptions, Outbox outbox) {
    this.workers = workers;
    this.subscriptions = subscriptions;
    this.ownerChooser = new OwnerChooser(workers);
    this.outbox = outbox;
  }

  /** Runs the periodic decisions. The lineage of {@code job} must be up to date. */
  void advanceTransfers(ScheduledJob job, long nowMillis) {
    for (ScheduledStage stage : job.stages) {
      for (PushedExchange exchange : stage.pushedExchanges.values()) {
        if (stage.mayBeNeeded) {
          advanceExchange(exchange, nowMillis);
        }
      }
      if (stage.outstandingTaskCount > 0 && !stage.pushedInputs.getInputs().isEmpty()) {
        stage.pushedInputs.hasQueuedTasks = job.readyTasks.hasFirstRuns(stage);
        job.isLineageStale |= updateRoutes(stage);
      }
    }
  }

  private void advanceExchange(PushedExchange exchange, long nowMillis) {
    exchange.releaseKeptRuns(ownership -> !canKeepRuns(ownership), outbox);
    boolean isRetained = exchange.producer.job.isRetained(exchange.producer);
    if (exchange.ownershipsById.isEmpty() && !(isRetained && exceedsMemory(exchange))) {
      return;
    }
    exchange.releaseBrokenOwnerships(outbox);
    List<PushedInput> readers = exchange.listReaders();
    if (!readers.isEmpty() || !isRetained) {
      releaseUnneededRuns(exchange, readers);
    } else if (exceedsMemory(exchange)) {
      subscribeEarly(exchange);
    }
    exchange.listOwnerships().forEach(ownership -> checkDeadline(exchange, ownership, nowMillis));
    exchange.refreshFetchingOwners();
    subscriptions.announceProgress(exchange);
  }

  /** Returns whether the sources would otherwise read the shuffle back from their disks. */
  private boolean exceedsMemory(PushedExchange exchange) {
    return hasSizeEstimate(exchange)
        && hasEnoughPartitions(exchange)
        && canBufferRuns(exchange)
        && exchange.estimateBytes() >= workers.getTaskMemoryBytes();
  }

  private boolean hasSizeEstimate(PushedExchange exchange) {
    ScheduledStage producer = exchange.producer;
    int finishedCount = producer.statistics.getFinishedTaskCount();
    return producer.outputs.countUnavailableOutputs() == 0
        || finishedCount >= MAX_SAMPLED_MAP_SHARE * producer.tasks.length
        || (finishedCount >= workers.getSlotCount()
            && producer.statistics.getByteCount(exchange.id)
                >= MAX_SAMPLED_MEMORY_SHARE * workers.getTaskMemoryBytes());
  }

  /** With fewer partitions than workers, most rows would cross the network twice. */
  private boolean hasEnoughPartitions(PushedExchange exchange) {
    return workers.getSlotCount() > 0
        && exchange.write.getPartitionCount() >= workers.getUsableWorkers().size();
  }

  private boolean canBufferRuns(PushedExchange exchange) {
    return exchange.write.getPartitionCount() * MIN_TASK_MEMORY_BYTES_PER_RUN
        <= workers.getTaskMemoryBytes();
  }

  private void subscribeEarly(PushedExchange exchange) {
    List<Integer> partitions =
        IntStream.range(0, exchange.write.getPartitionCount())
            .filter(partition -> exchange.getOwnerships(partition).isEmpty())
            .filter(partition -> !exchange.earlyFailures.get(partition))
            .boxed()
            .toList();
    if (!partitions.isEmpty()) {
      // Two shuffles that wait for their readers may be joined.
      List<PushedExchange> siblings =
          exchange.producer.job.stages.stream()
              .flatMap(stage -> stage.pushedExchanges.values().stream())
              .filter(other -> !other.ownershipsById.isEmpty() && other.listReaders().isEmpty())
              .toList();
      subscriptions.startSubscriptions(
          exchange,
          ownerChooser.chooseOwners(
              exchange,
              partitions,
              true,
              partition -> findSiblingOwner(exchange, siblings, partition)),
          forecastSubPartitionCount(exchange),
          exchange.producer.isFinished());
    }
  }

  private int forecastSubPartitionCount(PushedExchange exchange) {
    if (exchange.write.getHashColumnsCount() == 0) {
      return 1;
    }
    long memoryBytesPerSlot =
        workers.getUsableWorkers().stream()
            .mapToLong(
                worker ->
                    worker.status.descriptor().getTaskMemoryBytes()
                        / Math.max(1, worker.getSlotCount()))
            .min()
            .orElseThrow();
    return SubPartitionForecast.forecastCount(
        new ClusterShape(
            workers.getUsableWorkers().size(), workers.getSlotCount(), memoryBytesPerSlot),
        exchange.write.getPartitionCount(),
        (double) exchange.estimateRows(),
        (double) exchange.estimateBytes());
  }

  /** Returns whether {@code partitions} have got owners. Those of one task get the same owner. */
  private boolean subscribeLate(
      PushedInput input, SortedSet<Integer> partitions, boolean isRecovery) {
    List<Integer> firstPartitions =
        partitions.stream()
            .filter(
                partition ->
                    !partitions.contains(partition - 1) || !input.continuesSlice(partition))
            .toList();
    SortedMap<Integer, List<ScheduledWorker>> owners =
        ownerChooser.chooseOwners(
            input.exchange,
            firstPartitions,
            input.subPartitionCount > 0,
            partition -> findInputHolder(input, partition));
    if (owners.isEmpty()) {
      return false;
    }
    partitions.forEach(
        partition -> owners.computeIfAbsent(partition, _ -> owners.get(partition - 1)));
    subscriptions.startSubscriptions(
        input.exchange, owners, Math.max(1, input.subPartitionCount), isRecovery);
    return true;
  }

  /**
   * Returns whether owners should fetch the available maps while the readers wait for the others.
   * An owner needs each map only at some time, so it also finishes while workers keep failing.
   */
  private boolean shouldOverlapMaps(PushedExchange exchange) {
    ScheduledStage producer = exchange.producer;
    int missingCount = producer.outputs.countUnavailableOutputs();
    int sourceCount = producer.outputs.countSources();
    return missingCount > 0
        && canBufferRuns(exchange)
        && missingCount <= MAX_MISSING_MAP_SHARE * producer.tasks.length
        && producer.tasks.length > AttemptTracker.MAX_HINTED_MAP_COUNT
        && (producer.isFinished()
            || (sourceCount >= MIN_SOURCE_COUNT
                && exchange.estimateBytes()
                    >= MIN_SOURCE_BYTES_PER_OWNER
                        * sourceCount
                        * workers.getUsableWorkers().size()));
  }

  private static @Nullable ScheduledWorker findSiblingOwner(
      PushedExchange exchange, List<PushedExchange> siblings, int partition) {
    return siblings.stream()
        .filter(other -> other.write.getPartitionCount() == exchange.write.getPartitionCount())
        .flatMap(other -> other.getOwnerships(partition).stream())
        .filter(ownership -> ownership.isReachable() && ownership.getShards().size() == 1)
        .map(ownership -> ownership.listOwners().getFirst())
        .findFirst()
        .orElse(null);
  }

  private void releaseUnneededRuns(PushedExchange exchange, List<PushedInput> readers) {
    for (Ownership ownership : exchange.listOwnerships()) {
      for (int partition : ownership.partitions.stream().toArray()) {
        if (readers.stream().noneMatch(reader -> needsRuns(reader, ownership, partition))) {
          BitSet keptIndexes = new BitSet();
          if (canKeepRuns(ownership)) {
            readers.forEach(
                reader -> keptIndexes.or(reader.listRunsReadElsewhere(ownership, partition)));
          }
          exchange.releasePartition(ownership, partition, keptIndexes, outbox);
        }
      }
    }
  }

  /** Most ranges of a partition with shards are read elsewhere. */
  private static boolean canKeepRuns(Ownership ownership) {
    return ownership.subscription.getShardCount() == 1
        && ownership.isIntact()
        && ownership.isComplete()
        && !ownership.listOwners().getFirst().disk.isUnderPressure();
  }

  private static boolean needsRuns(PushedInput reader, Ownership ownership, int partition) {
    boolean isReplaced =
        reader.isFineEnough(ownership)
            ? !ownership.isComplete() && reader.findUsableOwnership(partition) != null
            : !ownership.equals(reader.findCoarseOwnership(partition));
    return !isReplaced
        && reader.tasksByPartition.get(partition).stream().anyMatch(ScheduledTask::isOutstanding);
  }

  private static void checkDeadline(PushedExchange exchange, Ownership ownership, long nowMillis) {
    if (exchange.producer.outputs.countUnavailableOutputs() > 0 || !ownership.isReachable()) {
      ownership.transferStartMillis = Attempt.NEVER;
    } else if (ownership.transferStartMillis == Attempt.NEVER) {
      ownership.transferStartMillis = nowMillis;
    } else if (!ownership.isComplete() && exchange.producer.job.readyTasks.isEmpty()) {
      long timeoutMillis =
          exchange.longestTransferMillis == Attempt.NEVER
              ? MAX_TRANSFER_MILLIS
              : MIN_OVERDUE_MILLIS + OVERDUE_FACTOR * exchange.longestTransferMillis;
      ownership.isOverdue |= nowMillis - ownership.transferStartMillis > timeoutMillis;
    }
  }

  /**
   * Decides where the tasks of {@code stage} that need an attempt get their partitions, and starts
   * the missing transfers.
   *
   * @return whether the decision for a partition has changed
   */
  boolean updateRoutes(ScheduledStage stage) {
    boolean hasChanged = false;
    for (PushedInput input : stage.pushedInputs.getInputs()) {
      Map<Integer, Route> routes = computeRoutes(input);
      hasChanged |= !input.routesByPartition.entrySet().containsAll(routes.entrySet());
      input.routesByPartition.clear();
      input.routesByPartition.putAll(routes);
      // At the end of the maps, the owners must not wait for the next maintenance.
      subscriptions.announceProgress(input.exchange);
    }
    return hasChanged;
  }

  private Map<Integer, Route> computeRoutes(PushedInput input) {
    PushedExchange exchange = input.exchange;
    exchange.releaseBrokenOwnerships(outbox);
    Map<Integer, Route> routes = new HashMap<>();
    boolean overlapsMaps = shouldOverlapMaps(exchange);
    if (input.subPartitionCount == 0 && exchange.ownershipsById.isEmpty() && !overlapsMaps) {
      // The tasks of a formerly pushed exchange may have waited so far.
      input.routesByPartition.keySet().stream()
          .filter(partition -> !listWaitingTasks(input, partition).isEmpty())
          .forEach(partition -> routes.put(partition, Route.SOURCES));
      return routes;
    }
    SortedSet<Integer> unownedPartitions = new TreeSet<>();
    boolean isRecovery = true;
    for (int partition : input.tasksByPartition.keySet()) {
      List<ScheduledTask> tasks =
          input.findUsableOwnership(partition) == null
              ? listWaitingTasks(input, partition)
              : List.of();
      if (tasks.isEmpty()) {
        continue;
      }
      Route route = findRoute(input, partition, tasks, overlapsMaps);
      routes.put(partition, route == null ? Route.OWNERS : route);
      if (route == null) {
        unownedPartitions.add(partition);
        isRecovery &=
            tasks.stream().anyMatch(task -> task.getAttemptReason() != AttemptReason.FIRST_RUN);
      }
    }
    if (!unownedPartitions.isEmpty()
        && hasSizeEstimate(exchange)
        && !subscribeLate(input, unownedPartitions, isRecovery)) {
      unownedPartitions.forEach(partition -> routes.put(partition, Route.SOURCES));
    }
    return routes;
  }

  private static List<ScheduledTask> listWaitingTasks(PushedInput input, int partition) {
    return input.tasksByPartition.get(partition).stream()
        .filter(task -> task.needsAttempt() && !task.canDownload() && !task.readsSources)
        .filter(task -> !input.hasKeptRuns(task))
        .toList();
  }

  /** Returns the route of a partition without usable runs, or null if it needs new owners. */
  private @Nullable Route findRoute(
      PushedInput input, int partition, List<ScheduledTask> tasks, boolean overlapsMaps) {
    boolean hasSuspectOwner = false;
    List<Ownership> overdueOwnerships = new ArrayList<>();
    for (Ownership ownership : input.exchange.getOwnerships(partition)) {
      if (input.isFineEnough(ownership) && ownership.isReachable()) {
        if (!ownership.isOverdue) {
          return Route.OWNERS;
        }
        overdueOwnerships.add(ownership);
      }
      hasSuspectOwner |= !ownership.listOwners().stream().allMatch(ScheduledWorker::isAlive);
    }
    // A slow owner is replaced once. Only the tasks' own reads show which source stalls a transfer.
    if (overdueOwnerships.size() > 1
        || overdueOwnerships.stream().anyMatch(overdue -> overdue.isStalled)) {
      return Route.SOURCES;
    }
    if (input.findCoarseOwnership(partition) instanceof Ownership coarse && !coarse.isComplete()) {
      return coarse.isOverdue ? Route.SOURCES : Route.OWNERS;
    }
    if (input.routesByPartition.get(partition) == Route.SOURCES && !overlapsMaps) {
      return Route.SOURCES;
    }
    // A replacement needs the suspect workers' maps again, and they may return meanwhile.
    if (input.stage.pushedInputs.hasQueuedTasks
        && (hasSuspectOwner
            || tasks.stream().allMatch(task -> task.getAttemptReason() == AttemptReason.BACKUP))) {
      return Route.DEFERRED;
    }
    // Without owners, each range would fetch the whole partition.
    boolean isWorthOwning =
        (input.subPartitionCount > 0 || overlapsMaps)
            && !input.exchange.lateFailures.get(partition);
    return isWorthOwning ? null : Route.SOURCES;
  }

  /**
   * Returns the worker with coarser runs of the partition, or with the stored rows or the runs that
   * it is joined with.
   */
  private static @Nullable ScheduledWorker findInputHolder(PushedInput input, int partition) {
    if (input.findCoarseOwnership(partition) instanceof Ownership coarse) {
      return coarse.listOwners().getFirst();
    }
    Multiset<ScheduledWorker> holders = HashMultiset.create();
    for (ScheduledTask task : input.tasksByPartition.get(partition)) {
      if (ReadyTasks.findForwardedInputHolder(task) instanceof ScheduledWorker holder) {
        holders.add(holder);
      }
    }
    List<PushedExchange> siblings =
        input.stage.pushedInputs.getInputs().stream().map(other -> other.exchange).toList();
    return holders.elementSet().stream()
        .max(
            Comparator.<ScheduledWorker>comparingInt(holders::count)
                .thenComparingInt(worker -> worker.index))
        .orElseGet(() -> findSiblingOwner(input.exchange, siblings, partition));
  }
}
