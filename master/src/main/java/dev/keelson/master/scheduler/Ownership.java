package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.Subscription;
import dev.keelson.protocol.control.SubscriptionStatus;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Consecutive partitions of an exchange, and the workers that store them as runs. Usually one owner
 * has all maps. Several owners divide the maps into <em>shards</em>, so that a few partitions can
 * be recovered on many workers.
 */
final class Ownership {
  /** One owner's subscription, as known during that worker's registration. */
  record Shard(ScheduledWorker owner, int registrationNumber, boolean isComplete) {
    boolean isRegistered() {
      return owner.registrationNumber == registrationNumber && !owner.hasEnded;
    }
  }

  // That of any shard. They differ only in their maps.
  final Subscription subscription;
  // The partitions that have not been released.
  final BitSet partitions = new BitSet();
  private final SortedMap<Integer, Shard> shardsByIndex = new TreeMap<>();
  // Since when the transfer has had all its maps available.
  long transferStartMillis = Attempt.NEVER;
  // Whether the tasks no longer wait for the transfer.
  boolean isOverdue;
  // Whether an owner has reported that it gets no further maps, which other owners may not get
  // either.
  boolean isStalled;

  Ownership(Subscription subscription) {
    this.subscription = subscription;
    partitions.set(subscription.getPartitionStart(), subscription.getPartitionEnd());
  }

  void setShard(int shardIndex, ScheduledWorker owner, SubscriptionStatus.State state) {
    shardsByIndex.put(
        shardIndex,
        new Shard(owner, owner.registrationNumber, state == SubscriptionStatus.State.COMPLETE));
  }

  Collection<Shard> getShards() {
    return shardsByIndex.values();
  }

  List<ScheduledWorker> listOwners() {
    return getShards().stream().map(Shard::owner).toList();
  }

  /** Returns whether no shard has been lost. */
  boolean isIntact() {
    return shardsByIndex.size() == subscription.getShardCount()
        && getShards().stream().allMatch(Shard::isRegistered);
  }

  boolean isReachable() {
    return isIntact() && getShards().stream().allMatch(shard -> shard.owner().canServeOutputs());
  }

  boolean isComplete() {
    return getShards().stream().allMatch(Shard::isComplete);
  }

  int getSubPartitionCount() {
    return subscription.getSubPartitioning().getSubPartitionCount();
  }
}
