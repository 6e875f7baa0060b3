package dev.keelson.master.scheduler;

import dev.keelson.protocol.PushRanges;
import dev.keelson.protocol.control.PushPlan;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.PlanNode;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The workers to which the maps of one stage push their partitions, and on which the readers of
 * those partitions should run. Pushed data is a cache: a reader on any other worker pulls.
 */
final class PushTargets {
  private @Nullable List<ScheduledWorker> targets;

  /** Chooses and announces the targets, the first time that it is called. */
  void announceTargets(ScheduledStage stage, WorkerPool workers, Outbox outbox) {
    if (targets != null) {
      return;
    }
    List<ScheduledWorker> candidates = workers.getUsableWorkers();
    // The output of a nondeterministic task must not be read before the log has chosen it.
    if (!stage.job.options.pushesShuffles()
        || stage.definition.getIsNondeterministic()
        || stage.definition.getFragment().getNodesList().stream()
            .noneMatch(node -> node.getExchangeWrite().getPartitionCount() >= candidates.size())) {
      targets = List.of();
      return;
    }
    // With this order, a new leader chooses the same targets unless the workers have changed.
    targets =
        candidates.stream()
            .sorted(Comparator.comparing(worker -> worker.member.descriptor().getWorkerId()))
            .toList();
    PushPlan plan =
        PushPlan.newBuilder()
            .setStage(stage.key)
            .addAllWorkerIndexes(targets.stream().map(worker -> worker.index).toList())
            .build();
    for (ScheduledWorker worker : targets) {

      outbox.sendDefinition(stage, worker);
      outbox.getWorkerCommand(worker).addPushPlans(plan);
    }
  }

  /** Returns the usable worker to which the largest input of {@code task} was pushed, if any. */
  static @Nullable ScheduledWorker findTarget(ScheduledTask task) {
    ScheduledWorker holder = null;
    long largestByteCount = 0;
    for (ExchangeSlice slice : task.getDefinition().getSlicesList()) {
      ScheduledStage producer = task.stage.getProducer(slice);
      List<ScheduledWorker> targets = producer.pushTargets.targets;
      long byteCount = producer.statistics.getByteCount();
      if (targets == null || targets.isEmpty() || byteCount <= largestByteCount) {
        continue;
      }
      PlanNode write =
          producer.definition.getFragment().getNodes(task.stage.getExchange(slice).getNodeIndex());
      int partitionCount = write.getExchangeWrite().getPartitionCount();
      int targetCount = targets.size();
      if (partitionCount >= targetCount
          && byteCount / targetCount / targetCount >= PushRanges.MIN_MESSAGE_BYTES) {
        int partition = Math.min(slice.getPartitionStart(), partitionCount - 1);
        holder = targets.get(PushRanges.getTargetIndex(partition, targetCount, partitionCount));
        largestByteCount = byteCount;
      }
    }
    return holder != null && holder.canRunTasks() ? holder : null;
  }
}
