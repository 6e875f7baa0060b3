package dev.keelson.master.scheduler;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.SubPartitioning;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An exchange-read node whose tasks can read the runs of a {@link PushedExchange}. */
final class PushedInput {
  /** What the tasks of a partition without usable runs do. {@link PushPlanner} decides it. */
  enum Route {
    /** They read the sources. */
    SOURCES,
    /** They wait until the owners have the partition. */
    OWNERS,
    /** They wait for a suspect worker, and their maps are not recomputed meanwhile. */
    DEFERRED
  }

  final ScheduledStage stage;
  final PushedExchange exchange;
  // 0 if the tasks read whole partitions.
  final int subPartitionCount;
  // The tasks that read all maps of a partition.
  final ListMultimap<Integer, ScheduledTask> tasksByPartition =
      MultimapBuilder.treeKeys().arrayListValues().build();
  // Only for the partitions whose tasks need an attempt and have no usable runs.
  final Map<Integer, Route> routesByPartition = new HashMap<>();
  private final int nodeIndex;
  private final boolean hasWrittenKeys;

  PushedInput(ScheduledStage stage, int nodeIndex, PushedExchange exchange) {
    this.stage = stage;
    this.exchange = exchange;
    this.nodeIndex = nodeIndex;
    SubPartitioning partitioning = stage.inputs.getSubPartitioning(nodeIndex);
    this.subPartitionCount = partitioning.getSubPartitionCount();
    this.hasWrittenKeys =
        subPartitionCount == 0
            || (partitioning.getPartitionCount() == exchange.write.getPartitionCount()
                && partitioning.getHashColumnsList().equals(exchange.write.getHashColumnsList()));
    for (ScheduledTask task : stage.tasks) {
      for (ExchangeSlice slice : task.getDefinition().getSlicesList()) {
        if (slice.getNodeIndex() == nodeIndex && canReadRuns(slice)) {
          IntStream.range(getPartition(slice), getEndPartition(slice))
              .forEach(partition -> tasksByPartition.put(partition, task));
        }
      }
    }
  }

  /** Runs merge all maps, so the tasks that divide the maps of a hot partition cannot use them. */
  boolean canReadRuns(ExchangeSlice slice) {
    return hasWrittenKeys && stage.inputs.isShuffle(slice);
  }

  /** Returns the first partition of {@code slice}, which determines its route. */
  int getPartition(ExchangeSlice slice) {
    return slice.getPartitionStart() / Math.max(1, subPartitionCount);
  }

  private int getEndPartition(ExchangeSlice slice) {
    return Math.min(
        exchange.write.getPartitionCount(),
        Math.ceilDiv(slice.getPartitionEnd(), Math.max(1, subPartitionCount)));
  }

  /** Returns whether one task reads both {@code partition} and the one before it. */
  boolean continuesSlice(int partition) {
    return tasksByPartition.containsEntry(
        partition - 1, tasksByPartition.get(partition).getFirst());
  }

  boolean isFineEnough(Ownership ownership) {
    return ownership.getSubPartitionCount() >= subPartitionCount;
  }

  /**
   * Returns the one owner whose runs of {@code partition} have too few sub-partitions, unless it
   * has a successor. A further subscription makes that worker divide its runs instead of fetching
   * again.
   */
  @Nullable Ownership findCoarseOwnership(int partition) {
    List<Ownership> ownerships = exchange.getOwnerships(partition);
    return ownerships.stream().anyMatch(this::isFineEnough)
        ? null
        : ownerships.stream()
            .filter(ownership -> ownership.isReachable() && ownership.getShards().size() == 1)
            .findFirst()
            .orElse(null);
  }

  /** Returns the owners from which the tasks can read {@code partition} now, if any. */
  @Nullable Ownership findUsableOwnership(int partition) {
    for (Ownership ownership : exchange.getOwnerships(partition)) {
      if (isFineEnough(ownership) && ownership.isComplete() && ownership.isReachable()) {
        return ownership;
      }
    }
    return null;
  }

  /** Returns null also for the few slices that have partitions of several owners. */
  @Nullable Ownership findUsableOwnership(ExchangeSlice slice) {
    Ownership ownership = findUsableOwnership(getPartition(slice));
    if (ownership == null) {
      return findKeptRuns(slice);
    }
    return ownership.partitions.nextClearBit(getPartition(slice)) >= getEndPartition(slice)
        ? ownership
        : null;
  }

  private @Nullable Ownership findKeptRuns(ExchangeSlice slice) {
    PushedExchange.KeptRuns kept = exchange.keptRunsByPartition.get(getPartition(slice));
    if (kept == null
        || subPartitionCount == 0
        || !isFineEnough(kept.ownership())
        || !kept.ownership().isReachable()) {
      return null;
    }
    BitSet missingRuns = listRuns(slice, kept.ownership());
    missingRuns.andNot(kept.indexes());
    return missingRuns.isEmpty() ? kept.ownership() : null;
  }

  /**
   * Returns the runs of the ranges whose outputs are on other workers than the owner. Without them,
   * the loss of such a worker would move the whole partition again for one range.
   */
  BitSet listRunsReadElsewhere(Ownership ownership, int partition) {
    BitSet runs = new BitSet();
    if (subPartitionCount == 0 || !isFineEnough(ownership)) {
      return runs;
    }
    for (ScheduledTask task : tasksByPartition.get(partition)) {
      if (task.getCopies().stream()
          .anyMatch(copy -> !ownership.listOwners().contains(copy.worker()))) {
        task.getDefinition().getSlicesList().stream()
            .filter(slice -> slice.getNodeIndex() == nodeIndex)
            .forEach(slice -> runs.or(listRuns(slice, ownership)));
      }
    }
    return runs;
  }

  /** Returns the indexes, within its partition, of the runs of the range {@code slice}. */
  private BitSet listRuns(ExchangeSlice slice, Ownership ownership) {
    int width = ownership.getSubPartitionCount() / subPartitionCount;
    int offset = getPartition(slice) * subPartitionCount;
    BitSet runs = new BitSet();
    runs.set(
        (slice.getPartitionStart() - offset) * width, (slice.getPartitionEnd() - offset) * width);
    return runs;
  }

  /** Returns whether {@code task} can read kept runs, and so needs no new owners. */
  boolean hasKeptRuns(ScheduledTask task) {
    return !exchange.keptRunsByPartition.isEmpty()
        && task.getDefinition().getSlicesList().stream()
            .anyMatch(slice -> slice.getNodeIndex() == nodeIndex && findKeptRuns(slice) != null);
  }
}
