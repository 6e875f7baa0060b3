package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.MapProgress;
import dev.keelson.protocol.control.RunRelease;
import dev.keelson.protocol.control.Subscription;
import dev.keelson.protocol.control.SubscriptionStatus;
import dev.keelson.protocol.control.SubscriptionStatus.State;
import dev.keelson.protocol.plan.SubPartitioning;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;

/** Starts subscriptions, tells their owners how far the maps are, and applies their reports. */
final class SubscriptionTracker {
  /** An owner hears of a stage's first runs at most this often, however many maps there are. */
  private static final int MAX_PROGRESS_STEP_COUNT = 128;

  private final Outbox outbox;
  private long nextSubscriptionId;

  SubscriptionTracker(long epoch, Outbox outbox) {
    this.outbox = outbox;
    this.nextSubscriptionId = epoch << Integer.SIZE;
  }

  /** Starts one ownership for each sequence of partitions that have the same owners. */
  void startSubscriptions(
      PushedExchange exchange,
      SortedMap<Integer, List<ScheduledWorker>> ownersByPartition,
      int subPartitionCount,
      boolean isRecovery) {
    int start = -1;
    for (Map.Entry<Integer, List<ScheduledWorker>> entry : ownersByPartition.entrySet()) {
      int end = entry.getKey() + 1;
      start = start < 0 ? entry.getKey() : start;
      if (!entry.getValue().equals(ownersByPartition.get(end))) {
        Subscription.Builder subscription =
            Subscription.newBuilder()
                .setPartitionStart(start)
                .setPartitionEnd(end)
                .setIsRecovery(isRecovery)
                .setSubPartitioning(
                    SubPartitioning.newBuilder()
                        .setPartitionCount(exchange.write.getPartitionCount())
                        .setSubPartitionCount(subPartitionCount)
                        .addAllHashColumns(exchange.write.getHashColumnsList()));
        startOwnership(exchange, subscription, entry.getValue());
        start = -1;
      }
    }
    exchange.refreshFetchingOwners();
    announceProgress(exchange);
  }

  private void startOwnership(
      PushedExchange exchange, Subscription.Builder subscription, List<ScheduledWorker> owners) {
    ScheduledStage producer = exchange.producer;
    long mapCount = producer.tasks.length;
    int shardCount = (int) Math.min(owners.size(), mapCount);
    subscription
        .setStage(producer.key)
        .setNodeIndex(exchange.id.getNodeIndex())
        .setId(nextSubscriptionId++)
        .setShardCount(shardCount);
    Ownership ownership = new Ownership(subscription.build());
    for (int index = 0; index < shardCount; index++) {
      ScheduledWorker owner = owners.get(index);
      ownership.setShard(index, owner, State.FETCHING);
      producer.involvedWorkers.set(owner.index);
      outbox
          .getWorkerCommand(owner)
          .addSubscriptions(
              subscription
                  .setShardIndex(index)
                  .setMapStart((int) (mapCount * index / shardCount))
                  .setMapEnd((int) (mapCount * (index + 1) / shardCount))
                  .build());
    }
    exchange.addOwnership(ownership);
    exchange.announcedMapCount = -1;
    exchange.longestTransferMillis = Attempt.NEVER;
  }

  /** Tells the owners that are fetching about the available maps, if those have changed enough. */
  void announceProgress(PushedExchange exchange) {
    ScheduledStage producer = exchange.producer;
    int mapCount = producer.tasks.length;
    int availableCount = mapCount - producer.outputs.countUnavailableOutputs();
    int outputCount = producer.outputs.countAddedOutputs();
    boolean isDue =
        exchange.announcedMapCount < 0
            || (availableCount == mapCount) != (exchange.announcedMapCount == mapCount)
            || outputCount - exchange.announcedOutputCount
                >= (producer.isFinished() ? 1 : Math.ceilDiv(mapCount, MAX_PROGRESS_STEP_COUNT));
    if (!isDue || exchange.ownershipsById.isEmpty()) {
      return;
    }
    exchange.announcedMapCount = availableCount;
    exchange.announcedOutputCount = outputCount;
    Set<ScheduledWorker> owners = new LinkedHashSet<>();
    for (Ownership ownership : exchange.ownershipsById.values()) {
      ownership.getShards().stream()
          .filter(shard -> !shard.isComplete() && shard.isRegistered())
          .forEach(shard -> owners.add(shard.owner()));
    }
    MapProgress progress =
        MapProgress.newBuilder()
            .setStage(producer.key)
            .setAvailableMapCount(availableCount)
            .setNodeIndex(exchange.id.getNodeIndex())
            .setMapCount(mapCount)
            .setOutputCount(outputCount)
            .setPartitionByteCount(exchange.estimatePartitionBytes())
            .build();
    for (ScheduledWorker owner : owners) {
      outbox.sendUnknownSources(producer, owner);
      outbox.getWorkerCommand(owner).addMapProgress(progress);
    }
  }

  /** Applies a report about a subscription to an exchange of {@code producer}. */
  void applyStatus(
      ScheduledStage producer,
      ScheduledWorker owner,
      SubscriptionStatus status,
      boolean isRegistration,
      long nowMillis) {
    Subscription subscription = status.getSubscription();
    PushedExchange exchange = producer.pushedExchanges.get(subscription.getNodeIndex());
    if (exchange == null) {
      return;
    }
    if (isRegistration) {
      restoreShard(exchange, owner, status);
      return;
    }
    if (status.getState() == State.FAILED) {
      exchange.releaseKeptRuns(kept -> kept.subscription.getId() == subscription.getId(), outbox);
    }
    Ownership ownership = exchange.ownershipsById.get(subscription.getId());
    if (ownership == null) {
      return;
    }
    ownership.setShard(subscription.getShardIndex(), owner, status.getState());
    List<PushedInput> readers = exchange.listReaders();
    if (status.getState() == State.FAILED) {
      (readers.isEmpty() ? exchange.earlyFailures : exchange.lateFailures).or(ownership.partitions);
      exchange.releaseOwnership(ownership, outbox);
      producer.job.isLineageStale = true;
    } else if (status.getState() == State.STALLED) {
      ownership.isOverdue = true;
      ownership.isStalled = true;
    } else if (ownership.isComplete()) {
      if (ownership.transferStartMillis != Attempt.NEVER) {
        exchange.longestTransferMillis =
            Math.max(exchange.longestTransferMillis, nowMillis - ownership.transferStartMillis);
      }
      readers.forEach(reader -> queueTasks(reader, ownership));
    }
    exchange.refreshFetchingOwners();
  }

  private static void queueTasks(PushedInput reader, Ownership ownership) {
    for (int partition : ownership.partitions.stream().toArray()) {
      // Such tasks may be queued elsewhere, or watch a map that they no longer need.
      reader.stage.job.isLineageStale |=
          reader.routesByPartition.get(partition) == PushedInput.Route.SOURCES;
      reader.tasksByPartition.get(partition).forEach(reader.stage.job.readyTasks::addTask);
    }
  }

  /** Adopts a subscription of an earlier registration, which an earlier leader may have started. */
  private void restoreShard(
      PushedExchange exchange, ScheduledWorker owner, SubscriptionStatus status) {
    Subscription subscription = status.getSubscription();
    Ownership ownership = exchange.ownershipsById.get(subscription.getId());
    if (ownership == null) {
      ownership = new Ownership(subscription);
      exchange.addOwnership(ownership);
    }
    ownership.setShard(subscription.getShardIndex(), owner, status.getState());
    for (RunRelease release : status.getPartialReleasesList()) {
      exchange.releasePartition(
          ownership,
          release.getPartition(),
          BitSet.valueOf(release.getKeptRuns().toByteArray()),
          outbox);
    }
    for (int partition : status.getReleasedPartitionsList()) {
      if (ownership.partitions.get(partition)) {
        exchange.releasePartition(ownership, partition, outbox);
      }
    }
    exchange.producer.involvedWorkers.set(owner.index);
    exchange.producer.job.isLineageStale = true;
    exchange.announcedMapCount = -1;
  }
}
