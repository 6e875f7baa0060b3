package dev.keelson.worker.shuffle.push;

import dev.keelson.protocol.control.RunRelease;
import dev.keelson.protocol.control.Subscription;
import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.worker.shuffle.RetainedData;
import dev.keelson.worker.shuffle.SliceData;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The runs of all partitions of one subscription that have not been released. Thread-safe. */
final class SubscribedRuns {
  private final Subscription subscription;
  private final Map<Integer, PartitionRuns> runsByPartition = new ConcurrentSkipListMap<>();
  private final Map<Integer, RunRelease> partialReleases = new ConcurrentSkipListMap<>();
  private volatile boolean isComplete;

  SubscribedRuns(Subscription subscription, Path pathPrefix, Executor deletionExecutor) {
    this.subscription = subscription;
    streamPartitions()
        .forEach(
            partition ->
                runsByPartition.put(
                    partition,
                    new PartitionRuns(
                        Path.of(pathPrefix + "-" + partition),
                        subscription.getSubPartitioning().getSubPartitionCount(),
                        deletionExecutor)));
  }

  private IntStream streamPartitions() {
    return IntStream.range(subscription.getPartitionStart(), subscription.getPartitionEnd());
  }

  Map<Integer, PartitionRuns> getRunsByPartition() {
    return runsByPartition;
  }

  long countRuns() {
    return (long) runsByPartition.size() * subscription.getSubPartitioning().getSubPartitionCount();
  }

  long getFileBytes() {
    return runsByPartition.values().stream().mapToLong(PartitionRuns::getFileBytes).sum();
  }

  List<Integer> listReleasedPartitions() {
    return streamPartitions()
        .filter(
            partition ->
                !runsByPartition.containsKey(partition) || partialReleases.containsKey(partition))
        .boxed()
        .toList();
  }

  Collection<RunRelease> getPartialReleases() {
    return partialReleases.values();
  }

  /** Records that the runs have all of the subscription's maps, and that no write is running. */
  void markComplete() {
    isComplete = true;
  }

  /**
   * Returns the rows of {@code read} as one group that lists the subscription's maps, or null if
   * these runs are incomplete, or have other rows or coarser sub-partitions.
   */
  @Nullable RetainedData readRuns(SliceRead read) {
    int readCount = Math.max(1, read.getSubPartitioning().getSubPartitionCount());
    int firstPartition = read.getPartitionStart() / readCount;
    int endPartition = Math.ceilDiv(read.getPartitionEnd(), readCount);
    if (!canAnswer(read)) {
      return null;
    }
    List<PartitionRuns> retainedRuns = new ArrayList<>();
    Runnable releaseAction = () -> retainedRuns.forEach(PartitionRuns::releaseRuns);
    for (int partition = firstPartition; partition < endPartition; partition++) {
      PartitionRuns runs = runsByPartition.get(partition);
      if (runs == null || !runs.tryRetain()) {
        releaseAction.run();
        return null;
      }
      retainedRuns.add(runs);
    }
    // Both counts are powers of two, so a coarser sub-partition consists of consecutive runs.
    int width = subscription.getSubPartitioning().getSubPartitionCount() / readCount;
    SliceData data = new SliceData();
    for (int index = read.getPartitionStart(); index < read.getPartitionEnd(); index++) {
      int start = index % readCount * width;
      PartitionRuns runs = retainedRuns.get(index / readCount - firstPartition);
      if (!runs.hasRuns(start, start + width)) {
        releaseAction.run();
        return null;
      }
      runs.appendRuns(start, start + width, data);
      if (read.getIsDivided()) {
        data.finishPartition();
      }
    }
    int[] maps = IntStream.range(subscription.getMapStart(), subscription.getMapEnd()).toArray();
    data.finishGroup(maps, 0, maps.length);
    return new RetainedData(data, releaseAction);
  }

  /** Returns all rows that {@code other} needs of {@code partition}, or null. */
  @Nullable RetainedData readPartition(Subscription other, int partition) {
    if (other.getMapStart() != subscription.getMapStart()
        || other.getMapEnd() != subscription.getMapEnd()) {
      return null;
    }
    return readRuns(
        SliceRead.newBuilder()
            .setStage(other.getStage())
            .setNodeIndex(other.getNodeIndex())
            .setPartitionStart(partition)
            .setPartitionEnd(partition + 1)
            .build());
  }

  private boolean canAnswer(SliceRead read) {
    SubPartitioning stored = subscription.getSubPartitioning();
    SubPartitioning requested = read.getSubPartitioning();
    return isComplete
        && read.getStage().equals(subscription.getStage())
        && read.getNodeIndex() == subscription.getNodeIndex()
        && (!read.hasSubPartitioning()
            || (requested.getSubPartitionCount() <= stored.getSubPartitionCount()
                && requested.getPartitionCount() == stored.getPartitionCount()
                && requested.getHashColumnsList().equals(stored.getHashColumnsList())));
  }

  void applyRelease(RunRelease release) {
    PartitionRuns runs = runsByPartition.get(release.getPartition());
    if (runs == null || !isComplete || release.getKeptRuns().isEmpty()) {
      releasePartition(release.getPartition());
      return;
    }
    runsByPartition.put(
        release.getPartition(),
        runs.selectRuns(BitSet.valueOf(release.getKeptRuns().toByteArray())));
    partialReleases.put(release.getPartition(), release);
    runs.releaseRuns();
  }

  private void releasePartition(int partition) {
    partialReleases.remove(partition);
    PartitionRuns runs = runsByPartition.remove(partition);
    if (runs != null) {
      runs.releaseRuns();
    }
  }

  void releaseAll() {
    streamPartitions().forEach(this::releasePartition);
  }
}
