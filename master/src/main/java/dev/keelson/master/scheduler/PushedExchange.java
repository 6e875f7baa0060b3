package dev.keelson.master.scheduler;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import dev.keelson.protocol.control.RunRelease;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The owners of the partitions of one exchange, in memory proportional to the partitions. A
 * partition has several ownerships only while an earlier one is unreachable or too coarse.
 */
final class PushedExchange {
  /** Some runs of a released partition, which the one owner of {@code ownership} still has. */
  record KeptRuns(Ownership ownership, BitSet indexes) {}

  final ScheduledStage producer;
  final ExchangeId id;
  final ExchangeWriteNode write;
  final Map<Long, Ownership> ownershipsById = new LinkedHashMap<>();
  private final ListMultimap<Integer, Ownership> ownershipsByPartition = ArrayListMultimap.create();
  final Map<Integer, KeptRuns> keptRunsByPartition = new TreeMap<>();
  // The partitions whose subscription has failed before, and after, a reader was planned.
  final BitSet earlyFailures = new BitSet();
  final BitSet lateFailures = new BitSet();
  // The indexes of the owners whose transfer tasks wait for.
  private final BitSet fetchingOwners = new BitSet();
  // The longest finished transfer since the latest subscription.
  long longestTransferMillis = Attempt.NEVER;
  // What the owners were last told, or -1 if one of them has yet to be told.
  int announcedMapCount = -1;
  int announcedOutputCount;

  PushedExchange(ScheduledStage producer, int nodeIndex) {
    this.producer = producer;
    this.id = ExchangeId.newBuilder().setStageId(producer.id).setNodeIndex(nodeIndex).build();
    this.write = producer.definition.getFragment().getNodes(nodeIndex).getExchangeWrite();
  }

  List<Ownership> getOwnerships(int partition) {
    return ownershipsByPartition.containsKey(partition)
        ? ownershipsByPartition.get(partition)
        : List.of();
  }

  List<Ownership> listOwnerships() {
    return List.copyOf(ownershipsById.values());
  }

  void addOwnership(Ownership ownership) {
    ownershipsById.put(ownership.subscription.getId(), ownership);
    ownership.partitions.stream()
        .forEach(partition -> ownershipsByPartition.put(partition, ownership));
  }

  /** Has the owners delete the runs of {@code partition}. */
  void releasePartition(Ownership ownership, int partition, Outbox outbox) {
    releasePartition(ownership, partition, new BitSet(), outbox);
  }

  /** Has the owners delete the runs of {@code partition}, except for {@code keptIndexes}. */
  void releasePartition(Ownership ownership, int partition, BitSet keptIndexes, Outbox outbox) {
    sendRelease(ownership, partition, keptIndexes, outbox);
    if (!keptIndexes.isEmpty()
        && keptRunsByPartition.put(partition, new KeptRuns(ownership, keptIndexes))
            instanceof KeptRuns replaced
        && replaced.ownership().subscription.getId() != ownership.subscription.getId()) {
      sendRelease(replaced.ownership(), partition, new BitSet(), outbox);
    }
    ownership.partitions.clear(partition);
    ownershipsByPartition.remove(partition, ownership);
    if (ownership.partitions.isEmpty()) {
      ownershipsById.remove(ownership.subscription.getId());
    }
  }

  /** Has the owners that satisfy {@code condition} delete the runs that they have kept. */
  void releaseKeptRuns(Predicate<Ownership> condition, Outbox outbox) {
    for (int partition : List.copyOf(keptRunsByPartition.keySet())) {
      if (keptRunsByPartition.get(partition) instanceof KeptRuns kept
          && condition.test(kept.ownership())) {
        keptRunsByPartition.remove(partition);
        sendRelease(kept.ownership(), partition, new BitSet(), outbox);
        producer.job.isLineageStale = true;
      }
    }
  }

  private void sendRelease(Ownership ownership, int partition, BitSet keptIndexes, Outbox outbox) {
    for (Ownership.Shard shard : ownership.getShards()) {
      if (shard.isRegistered()) {
        outbox
            .getWorkerCommand(shard.owner())
            .addRunReleases(
                RunRelease.newBuilder()
                    .setStage(producer.key)
                    .setSubscriptionId(ownership.subscription.getId())
                    .setPartition(partition)
                    .setKeptRuns(ByteString.copyFrom(keptIndexes.toByteArray())));
      }
    }
  }

  void releaseOwnership(Ownership ownership, Outbox outbox) {
    for (int partition : ownership.partitions.stream().toArray()) {
      releasePartition(ownership, partition, outbox);
    }
  }

  /** Releases the other shards of each ownership that has lost one. */
  void releaseBrokenOwnerships(Outbox outbox) {
    listOwnerships().stream()
        .filter(ownership -> !ownership.isIntact())
        .forEach(ownership -> releaseOwnership(ownership, outbox));
  }

  /** Forgets the runs of a stage whose release deletes them. */
  void forgetOwnerships() {
    ownershipsById.clear();
    ownershipsByPartition.clear();
    keptRunsByPartition.clear();
    fetchingOwners.clear();
  }

  boolean isFetching(ScheduledWorker worker) {
    return fetchingOwners.get(worker.index);
  }

  void refreshFetchingOwners() {
    fetchingOwners.clear();
    for (Ownership ownership : ownershipsById.values()) {
      ownership.getShards().stream()
          .filter(shard -> !shard.isComplete() && !ownership.isOverdue)
          .forEach(shard -> fetchingOwners.set(shard.owner().index));
    }
  }

  Set<ScheduledWorker> findOverdueOwners() {
    return ownershipsById.values().stream()
        .filter(ownership -> ownership.isOverdue)
        .flatMap(ownership -> ownership.getShards().stream())
        .filter(shard -> !shard.isComplete())
        .map(Ownership.Shard::owner)
        .collect(Collectors.toSet());
  }

  /** Returns the planned readers of this exchange. */
  List<PushedInput> listReaders() {
    List<PushedInput> readers = new ArrayList<>();
    for (ScheduledStage stage : producer.job.stages) {
      stage.pushedInputs.getInputs().stream()
          .filter(input -> input.exchange.equals(this))
          .forEach(readers::add);
    }
    return readers;
  }

  /** Extrapolates the size of the exchange from the finished maps. */
  long estimateBytes() {
    return extrapolateSize(producer.statistics.getByteCount(id));
  }

  long estimatePartitionBytes() {
    return estimateBytes() / write.getPartitionCount();
  }

  long estimateRows() {
    return extrapolateSize(producer.statistics.getRowCount(id));
  }

  private long extrapolateSize(long finishedSize) {
    int finishedCount = Math.max(1, producer.statistics.getFinishedTaskCount());
    return (long) ((double) finishedSize / finishedCount * producer.tasks.length);
  }
}
