package dev.keelson.master.scheduler;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.keelson.protocol.control.ProxyRange;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.protocol.plan.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;

/** The slices that a stage's tasks read. A <em>shuffle</em> is a slice of all of several maps. */
final class StageInputs {
  private final ScheduledStage stage;
  private final Set<Integer> shuffleNodes = new TreeSet<>();
  private final boolean hasOnlyShuffles;

  StageInputs(ScheduledStage stage) {
    this.stage = stage;
    Set<Integer> nodes = new HashSet<>();
    for (Task task : stage.definition.getTasksList()) {
      for (ExchangeSlice slice : task.getSlicesList()) {
        nodes.add(slice.getNodeIndex());
        if (isShuffle(slice)) {
          shuffleNodes.add(slice.getNodeIndex());
        }
      }
    }
    hasOnlyShuffles = !stage.hasScans && !nodes.isEmpty() && nodes.equals(shuffleNodes);
  }

  /** Returns the indexes of the exchange-read nodes of which some task reads a shuffle. */
  Set<Integer> getShuffleNodes() {
    return shuffleNodes;
  }

  /** Returns whether the stage reads shuffles, and besides them only broadcasts. */
  boolean hasOnlyShuffles() {
    return hasOnlyShuffles;
  }

  boolean isShuffle(ExchangeSlice slice) {
    int mapCount = slice.getMapEnd() - slice.getMapStart();
    return mapCount > 1 && mapCount == stage.getProducer(slice).tasks.length;
  }

  /** Returns the number of workers that hold the shuffle with the most sources. */
  int countSources() {
    return shuffleNodes.stream().mapToInt(node -> getShape(node, 1).sourceCount()).max().orElse(0);
  }

  ExchangeShape getShape(int nodeIndex, int readerCount) {
    ExchangeId exchange = stage.getExchange(nodeIndex);
    ScheduledStage producer = stage.job.stages.get(exchange.getStageId());
    return new ExchangeShape(
        Math.max(1, producer.outputs.countSources()),
        readerCount,
        producer.statistics.getByteCount(exchange),
        (long) producer.tasks.length * producer.statistics.getPartitionCount(exchange));
  }

  /** Returns the sub-partitions per partition that a node reads, or 0 if it reads partitions. */
  int getSubPartitionCount(int nodeIndex) {
    return getSubPartitioning(nodeIndex).getSubPartitionCount();
  }

  SubPartitioning getSubPartitioning(int nodeIndex) {
    return stage
        .definition
        .getFragment()
        .getNodes(nodeIndex)
        .getExchangeRead()
        .getSubPartitioning();
  }

  long estimateBytes(ScheduledTask task) {
    return estimateBytes(task, _ -> 1);
  }

  /** Estimates the part of the input that {@code holder} has as whole outputs or as runs. */
  long estimateHeldBytes(ScheduledTask task, ScheduledWorker holder) {
    return estimateBytes(
        task,
        slice -> {
          if (stage.pushedInputs.findOwnership(task, slice) instanceof Ownership ownership) {
            List<ScheduledWorker> owners = ownership.listOwners();
            return owners.contains(holder) ? 1.0 / owners.size() : 0;
          }
          OutputCopy copy =
              slice.getMapEnd() - slice.getMapStart() == 1
                  ? stage.getProducer(slice).tasks[slice.getMapStart()].findReachableCopy()
                  : null;
          return copy != null && copy.worker().equals(holder) ? 1 : 0;
        });
  }

  private long estimateBytes(ScheduledTask task, ToDoubleFunction<ExchangeSlice> sliceShares) {
    double byteCount = 0;
    for (ExchangeSlice slice : task.getDefinition().getSlicesList()) {
      ExchangeId exchange = stage.getExchange(slice.getNodeIndex());
      ScheduledStage producer = stage.getProducer(slice);
      SubPartitioning partitioning = getSubPartitioning(slice.getNodeIndex());
      // The sub-partitions of a stored view determine its maps.
      double mapShare =
          partitioning.getStoredSubPartitionCount() > 0
              ? 1
              : (double) (slice.getMapEnd() - slice.getMapStart()) / producer.tasks.length;
      int partitionCount =
          Math.max(
              producer.statistics.getPartitionCount(exchange),
              partitioning.getPartitionCount() * partitioning.getSubPartitionCount());
      byteCount +=
          sliceShares.applyAsDouble(slice)
              * mapShare
              * producer.statistics.getByteCount(exchange)
              * (slice.getPartitionEnd() - slice.getPartitionStart())
              / partitionCount;
    }
    return 1 + (long) (byteCount * Math.max(1, stage.getRelativeSize(task)));
  }

  /**
   * Divides the partitions that the shuffles of a node cover into about {@code sourcesPerProxy}
   * ranges of similar cost, so that each source is the proxy of one. The key is the first
   * partition.
   */
  NavigableMap<Integer, ProxyRange> divideIntoRanges(int nodeIndex, int sourcesPerProxy) {
    Multiset<Integer> readCounts = HashMultiset.create();
    NavigableMap<ExchangeSlice, Double> sliceCosts =
        new TreeMap<>(Comparator.comparingInt(ExchangeSlice::getPartitionStart));
    for (ScheduledTask task : stage.tasks) {
      for (ExchangeSlice slice : task.getDefinition().getSlicesList()) {
        if (slice.getNodeIndex() == nodeIndex && isShuffle(slice)) {
          sliceCosts.merge(slice, 1 + stage.getRelativeSize(task), Double::sum);
          readCounts.add(slice.getPartitionStart());
        }
      }
    }
    // The few proxies of a slice that many tasks read would send far more than the other proxies.
    int maxReadCount = 2 * Math.ceilDiv(readCounts.size(), sourcesPerProxy);
    sliceCosts
        .keySet()
        .removeIf(slice -> readCounts.count(slice.getPartitionStart()) > maxReadCount);
    double totalCost = sliceCosts.values().stream().mapToDouble(Double::doubleValue).sum();
    List<ProxyRange.Builder> ranges = new ArrayList<>();
    double precedingCost = 0;
    for (Map.Entry<ExchangeSlice, Double> entry : sliceCosts.entrySet()) {
      ExchangeSlice slice = entry.getKey();
      int rangeIndex = (int) (precedingCost / totalCost * sourcesPerProxy);
      // A gap is a hot partition, which other tasks read and no proxy should fetch.
      if (ranges.isEmpty()
          || ranges.getLast().getRangeIndex() != rangeIndex
          || ranges.getLast().getPartitionEnd() != slice.getPartitionStart()) {
        ranges.add(
            ProxyRange.newBuilder()
                .setPartitionStart(slice.getPartitionStart())
                .setRangeIndex(rangeIndex)
                .setSourcesPerProxy(sourcesPerProxy));
      }
      ranges.getLast().setPartitionEnd(slice.getPartitionEnd());
      precedingCost += entry.getValue();
    }
    NavigableMap<Integer, ProxyRange> result = new TreeMap<>();
    ranges.forEach(range -> result.put(range.getPartitionStart(), range.build()));
    return result;
  }
}
