package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.ProxyRange;
import dev.keelson.protocol.plan.ExchangeSlice;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * How many workers run a stage, and how they fetch its input. More workers share the stage's CPU
 * time and bytes, but cost more requests in its exchanges. See journal/two-level-exchange.md.
 */
final class StagePlacement {
  private static final double MIN_TASK_SECONDS = 0.002;
  // Tasks that take this many times longer than assumed deserve another placement.
  private static final double MAX_ESTIMATE_ERROR = 4;
  private static final int MIN_WORKER_COUNT = 16;
  private static final double WORKER_COUNT_STEP = 0.9;
  // This fraction of a worker's task memory is a third of its memory for fetched input.
  private static final int PROXY_MEMORY_DIVISOR = 9;

  private final ScheduledStage stage;
  private final BitSet admittedWorkers = new BitSet();
  // By the index of the exchange-read node, and then by the range's first partition.
  private final Map<Integer, NavigableMap<Integer, ProxyRange>> proxyRanges = new HashMap<>();
  // By node index: the sources when most of the tasks were last waiting for an attempt.
  private final Map<Integer, BitSet> initialSources = new HashMap<>();
  private int maxWorkerCount = Integer.MAX_VALUE;
  private double taskSeconds;
  private double fetchSeconds;

  StagePlacement(ScheduledStage stage) {
    this.stage = stage;
  }

  /** Decides again, and forgets the admitted workers, so that others can replace failed ones. */
  void updatePlacement(List<ScheduledWorker> workers, NetworkCosts costs) {
    admittedWorkers.clear();
    proxyRanges.clear();
    maxWorkerCount = Integer.MAX_VALUE;
    taskSeconds = Math.max(stage.getMeanTaskSeconds(), MIN_TASK_SECONDS);
    if (workers.isEmpty()) {
      return;
    }
    int readerCount = Math.min(workers.size(), stage.tasks.length);
    // A scan needs the bandwidth of all workers, and a stored output is best read where it is.
    if (stage.inputs.hasOnlyShuffles() && !stage.pushedInputs.hasOwners()) {
      double slotsPerWorker =
          workers.stream().mapToInt(ScheduledWorker::getSlotCount).average().orElse(1);
      int bestCount = chooseWorkerCount(readerCount, slotsPerWorker, costs);
      maxWorkerCount = bestCount < readerCount ? bestCount : Integer.MAX_VALUE;
      readerCount = bestCount;
    }
    fetchSeconds = estimateFetchSeconds(readerCount, costs);
    // A proxy fetches its whole range, which is wasteful for the few tasks of a rerun.
    if (!stage.isFinished() || 2 * stage.outstandingTaskCount > stage.tasks.length) {
      chooseProxies(workers, readerCount, costs);
    }
  }

  private int chooseWorkerCount(int maxCount, double slotsPerWorker, NetworkCosts costs) {
    int bestCount = maxCount;
    double bestSeconds = Double.POSITIVE_INFINITY;
    for (int count = maxCount;
        count >= MIN_WORKER_COUNT;
        count = (int) (count * WORKER_COUNT_STEP)) {
      double seconds =
          taskSeconds * stage.tasks.length / count / slotsPerWorker
              + estimateFetchSeconds(count, costs);
      if (stage.hasExchanges()) {
        seconds += new ExchangeShape(count, count, 0, 0).estimateSeconds(costs);
      }
      if (seconds < bestSeconds) {
        bestCount = count;
        bestSeconds = seconds;
      }
    }
    return bestCount;
  }

  private double estimateFetchSeconds(int readerCount, NetworkCosts costs) {
    return stage.inputs.getShuffleNodes().stream()
        .mapToDouble(node -> stage.inputs.getShape(node, readerCount).estimateSeconds(costs))
        .sum();
  }

  private void chooseProxies(List<ScheduledWorker> workers, int readerCount, NetworkCosts costs) {
    long maxProxyBytes =
        workers.stream()
                .mapToLong(worker -> worker.status.descriptor().getTaskMemoryBytes())
                .min()
                .orElse(0)
            / PROXY_MEMORY_DIVISOR;
    for (int node : stage.inputs.getShuffleNodes()) {
      ExchangeShape shape = stage.inputs.getShape(node, readerCount);
      if (stage.inputs.getSubPartitionCount(node) == 0
          && hasInitialSources(node)
          && shape.isFasterThroughProxies(costs)
          && shape.getProxyBytes() <= maxProxyBytes) {
        proxyRanges.put(node, stage.inputs.divideIntoRanges(node, shape.getSourcesPerProxy()));
      }
    }
  }

  /**
   * Returns whether a further task would share the proxies of the stage's earlier tasks. Other
   * sources form other groups, whose proxies would fetch a whole range for that one task.
   */
  private boolean hasInitialSources(int nodeIndex) {
    BitSet sources =
        stage.job.stages.get(stage.getExchange(nodeIndex).getStageId()).outputs.getSourceWorkers();
    if (2 * (stage.outstandingTaskCount - stage.attemptCount) > stage.tasks.length) {
      initialSources.put(nodeIndex, sources);
    }
    return sources.equals(initialSources.get(nodeIndex));
  }

  /** Returns the range through whose proxies a task reads {@code slice}, if any. */
  @Nullable ProxyRange findProxyRange(ExchangeSlice slice) {
    NavigableMap<Integer, ProxyRange> ranges = proxyRanges.get(slice.getNodeIndex());
    Map.Entry<Integer, ProxyRange> entry =
        ranges != null && stage.inputs.isShuffle(slice)
            ? ranges.floorEntry(slice.getPartitionStart())
            : null;
    return entry != null && slice.getPartitionEnd() <= entry.getValue().getPartitionEnd()
        ? entry.getValue()
        : null;
  }

  /** Returns whether the finished tasks show that the stage deserves many more workers. */
  boolean isTooNarrow() {
    return isLimited() && stage.getMeanTaskSeconds() > MAX_ESTIMATE_ERROR * taskSeconds;
  }

  /** Returns the estimated time in which a worker fetches the input of its tasks. */
  double getFetchSeconds() {
    return fetchSeconds;
  }

  /** Returns the number of requests with which a task fetches its shuffles alone. */
  int countTaskRequests() {
    int requestCount = 0;
    for (int node : stage.inputs.getShuffleNodes()) {
      int sourceCount = stage.inputs.getShape(node, 1).sourceCount();
      requestCount += proxyRanges.containsKey(node) ? (int) Math.sqrt(sourceCount) : sourceCount;
    }
    return requestCount;
  }

  boolean isLimited() {
    return maxWorkerCount != Integer.MAX_VALUE;
  }

  int getMaxWorkerCount() {
    return maxWorkerCount;
  }

  boolean admitsWorker(int workerIndex) {
    return !isLimited()
        || admittedWorkers.get(workerIndex)
        || admittedWorkers.cardinality() < maxWorkerCount;
  }

  void addWorker(int workerIndex) {
    admittedWorkers.set(workerIndex);
  }
}
