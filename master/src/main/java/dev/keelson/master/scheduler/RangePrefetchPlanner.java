package dev.keelson.master.scheduler;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Has workers split and fetch large partitions while the scan that writes them waits for storage. A
 * round covers the leading maps that have finished since the previous one. As in {@link
 * PrefetchPlanner}, this is only a hint. See journal/range-prefetch.md.
 */
final class RangePrefetchPlanner {
  /** Each round splits every partition, so more of them would give smaller blocks. */
  private static final double MIN_ROUND_SHARE = 0.22;

  /**
   * A worker needs space for its part of the scan's output, for the prefetch and for its readers'
   * output.
   */
  private static final int MIN_FREE_SPACE_FACTOR = 3;

  private final WorkerPool workers;
  private final Outbox outbox;

  RangePrefetchPlanner(WorkerPool workers, Outbox outbox) {
    this.workers = workers;
    this.outbox = outbox;
  }

  /** Starts a round for {@code stage} if one is due. */
  void advancePrefetch(ScheduledStage stage) {
    Set<Integer> nodes = stage.inputs.getShuffleNodes();
    if (nodes.size() != 1
        || stage.job.options.pushesShuffles()
        || !stage.inputs.hasOnlyShuffles()
        || stage.inputs.getSubPartitionCount(nodes.iterator().next()) == 0) {
      return;
    }
    ScheduledStage producer =
        stage.job.stages.get(stage.getExchange(nodes.iterator().next()).getStageId());
    int mapEnd = producer.outputs.countLeadingAvailableOutputs();
    if (!producer.readsAhead
        || producer.isFinished()
        || mapEnd - stage.prefetchedMapCount < MIN_ROUND_SHARE * producer.tasks.length) {
      return;
    }
    if (stage.prefetchedMapCount == 0) {
      chooseWorkers(stage, producer.estimateOutputBytes(producer.tasks.length));
    }
    stage.prefetchedMapCount = mapEnd;
    Set<ScheduledWorker> recipients = new LinkedHashSet<>();
    for (ScheduledTask task : stage.tasks) {
      if (task.prefetchWorker != null
          && task.prefetchWorker.canRunTasks()
          && !task.prefetchWorker.disk.isUnderPressure()) {
        recipients.add(task.prefetchWorker);
      }
    }
    outbox.sendPrefetchSources(producer, recipients);
    for (ScheduledTask task : stage.tasks) {
      if (task.prefetchWorker != null && recipients.contains(task.prefetchWorker)) {
        outbox.sendPrefetch(
            task,
            task.prefetchWorker,
            List.of(task.getDefinition().getSlices(0).toBuilder().setMapEnd(mapEnd).build()));
      }
    }
  }

  /** Gives each worker whole partitions. The remaining ones go to the workers that finish first. */
  private void chooseWorkers(ScheduledStage stage, long exchangeBytes) {
    Map<Integer, List<ScheduledTask>> tasksByPartition = new LinkedHashMap<>();
    for (ScheduledTask task : stage.tasks) {
      OptionalInt partition = stage.inputs.findSharedPartition(task);
      if (partition.isPresent() && stage.inputs.isShuffle(task.getDefinition().getSlices(0))) {
        tasksByPartition.computeIfAbsent(partition.getAsInt(), _ -> new ArrayList<>()).add(task);
      }
    }
    Iterator<List<ScheduledTask>> partitions = tasksByPartition.values().iterator();
    for (ScheduledWorker worker : workers.getUsableWorkers()) {
      long partitionCount =
          (long) tasksByPartition.size() * worker.getSlotCount() / workers.getSlotCount();
      long shareBytes = exchangeBytes / workers.getSlotCount() * worker.getSlotCount();
      for (int count = 0;
          count < partitionCount && worker.disk.hasFreeSpace(MIN_FREE_SPACE_FACTOR * shareBytes);
          count++) {
        partitions.next().forEach(task -> task.prefetchWorker = worker);
      }
    }
  }
}
