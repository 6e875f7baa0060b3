package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.Task;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The scheduler's state of one generation of a stage. */
final class ScheduledStage {
  private static final double TINY_STAGE_SECONDS = 0.1;

  final ScheduledJob job;
  final Stage definition;
  final int id;
  final StageKey key;
  final ScheduledTask[] tasks;
  final boolean hasSinks;
  final boolean hasScans;
  final StageStatistics statistics;
  final StageInputs inputs;
  final PushedInputs pushedInputs;
  // The exchanges that may get owners, by the index of their exchange-write node.
  final Map<Integer, PushedExchange> pushedExchanges = new LinkedHashMap<>();
  final StagePlacement placement = new StagePlacement(this);
  final List<Integer> producerIds;
  private final long estimatedRowCount;
  final List<ScheduledStage> broadcastProducers = new ArrayList<>();
  final BroadcastHolders broadcastHolders = new BroadcastHolders();
  final OutputTracker outputs;
  // The workers that know the current sources of `outputs`.
  final BitSet sourceRecipients = new BitSet();
  // The workers that know the stage's definition.
  final BitSet definitionRecipients = new BitSet();
  // The workers that may have data of the stage, which a release must reach.
  final BitSet involvedWorkers = new BitSet();
  // The workers that were told to delete their cached broadcasts of this stage since its last use.
  final BitSet broadcastEvictionRecipients = new BitSet();
  // Results of nondeterministic tasks that wait for a decision in the log.
  final Map<ScheduledTask, List<ReportedResult>> undecidedResults = new LinkedHashMap<>();

  int blockedAttemptCount;
  // The run times of first results by worker, until the stage has finished.
  final Map<ScheduledWorker, WorkerSpeed.Sample> speedSamples = new LinkedHashMap<>();

  // Whether any output may ever be read again, also by a recomputation.
  boolean mayBeNeeded = true;
  int outstandingTaskCount;
  // The most stages that must still run in sequence after this one. Only Lineage sets it, while the
  // job's queues are empty.
  int remainingDepth;
  // Whether no stage follows it, and all that it reads have finished. Lineage sets it likewise.
  boolean isReadyLeaf;
  int loggedFinishedTaskCount;
  int missingSinkResultCount;
  int attemptCount;
  final UploadingAttempts uploads = new UploadingAttempts();
  CheckpointState checkpointState = CheckpointState.NONE;
  boolean hasHadCheckpoint;
  // Whether a worker has reported that the tasks wait for storage, and therefore read ahead.
  boolean readsAhead;
  // See EarlyReadPolicy.
  boolean allowsEarlyReads;

  // Whether an output was deleted for lack of disk space although a recovery could read it.
  boolean hasEvictedOutputs;
  boolean hasEvictedDescendants;
  // Whether the log has, or is about to have, the sink results of all tasks.
  boolean hasSinkCheckpoint;
  // No copy of an output starts before this time, after one has failed.
  long copyRetryMillis = Long.MIN_VALUE;
  // Whether a rerun of a nondeterministic task has had another digest than the chosen one.
  boolean hasDivergentRerun;

  enum CheckpointState {
    NONE,
    COPYING,
    /** Some uploads may exist, but the others are not worth their cost at present. */
    PAUSED,
    /** All uploads have finished, and the decision is not yet in the log. */
    LOGGING,
    LOGGED,
    /**
     * The uploads are garbage. The stage gets no other checkpoint, which would reuse their
     * directory.
     */
    OBSOLETE
  }

  /** A result and the copy that it describes. */
  record ReportedResult(OutputCopy copy, AttemptResult result) {}

  /**
   * Creates a stage whose generation is the highest of {@code minGeneration} and its producers'. It
   * therefore does not matter whether a stage was planned before or after an ancestor restarted.
   */
  ScheduledStage(ScheduledJob job, Stage definition, int minGeneration) {
    this.job = job;
    this.definition = definition;
    this.id = definition.getStageId();
    this.tasks = new ScheduledTask[definition.getTasksCount()];
    Arrays.setAll(tasks, index -> new ScheduledTask(this, index));
    List<PlanNode> nodes = definition.getFragment().getNodesList();
    this.hasSinks = nodes.stream().anyMatch(node -> node.hasSink() || node.hasResult());
    this.hasScans = nodes.stream().anyMatch(PlanNode::hasScan);
    this.estimatedRowCount =
        definition.getTasksList().stream().mapToLong(Task::getEstimatedRowCount).sum();
    this.statistics = new StageStatistics(definition);
    Set<Integer> producers = new TreeSet<>();
    int generation = minGeneration;
    for (PlanNode node : nodes) {
      if (node.hasExchangeRead()) {
        int producerId = node.getExchangeRead().getExchange().getStageId();
        producers.add(producerId);
        generation = Math.max(generation, job.stages.get(producerId).key.getGeneration());
        if (node.getExchangeRead().getIsBroadcast()) {
          broadcastProducers.add(job.stages.get(producerId));
        }
      }
    }
    this.key =
        StageKey.newBuilder()
            .setJobId(job.id)
            .setStageId(id)
            .setGeneration(generation)
            .setPlanningEpoch(definition.getPlanningEpoch())
            .build();
    this.producerIds = List.copyOf(producers);
    this.inputs = new StageInputs(this);
    this.missingSinkResultCount = hasSinks && !isDiscarded() ? tasks.length : 0;
    this.outputs = new OutputTracker(this);
    this.pushedInputs = new PushedInputs(this);
    for (int index = 0; index < nodes.size(); index++) {
      if (nodes.get(index).getExchangeWrite().getPartitionCount() > 1) {
        pushedExchanges.put(index, new PushedExchange(this, index));
      }
    }
  }

  /** Returns whether a later plan step has restarted the job. */
  boolean isDiscarded() {
    return id < job.firstValidStageId;
  }

  /** Returns whether the stage is too cheap to wait behind other tasks. */
  boolean isTiny(int slotCount) {
    return tasks.length <= slotCount && definition.getEstimatedCost() <= TINY_STAGE_SECONDS;
  }

  boolean hasExchanges() {
    return statistics.getExchangeCount() > 0;
  }

  /** Returns whether the log must fix each task's rows before another task reads them. */
  boolean needsChosenOutputs() {
    return definition.getIsNondeterministic() && hasExchanges();
  }

  /** Returns whether the stage has, or will soon have, a checkpoint that covers its ancestors. */
  boolean endsLineage() {
    return switch (checkpointState) {
      case NONE, PAUSED, OBSOLETE -> false;
      case COPYING -> !hasEvictedOutputs;
      case LOGGING, LOGGED -> true;
    };
  }

  /** Returns an unavailable output in {@code [start, end)} for which a reader has to wait. */
  @Nullable ScheduledTask findAwaitedOutput(int start, int end) {
    return allowsEarlyReads && end - start > AttemptTracker.MAX_HINTED_MAP_COUNT
        ? null
        : outputs.findUnavailableOutput(start, end);
  }

  boolean isFinished() {
    return statistics.getFinishedTaskCount() == tasks.length;
  }

  /** Returns whether the stage had finished, and some of its outputs are being recovered. */
  boolean hasReruns() {
    return isFinished() && outstandingTaskCount > uploads.getCount();
  }

  /** Estimates the size of {@code taskCount} outputs from those of the finished tasks. */
  long estimateOutputBytes(long taskCount) {
    return statistics.getByteCount() / Math.max(1, statistics.getFinishedTaskCount()) * taskCount;
  }

  List<ScheduledStage> getProducers() {
    return producerIds.stream().map(job.stages::get).toList();
  }

  /** Returns the stages whose whole output must be available for a task to start. */
  List<ScheduledStage> getRequiredBroadcastProducers() {
    return broadcastHolders.replacesProducers() ? List.of() : broadcastProducers;
  }

  ScheduledStage getProducer(ExchangeSlice slice) {
    return job.stages.get(getExchange(slice.getNodeIndex()).getStageId());
  }

  /** Returns the exchange that node {@code nodeIndex} of the fragment reads. */
  ExchangeId getExchange(int nodeIndex) {
    return definition.getFragment().getNodes(nodeIndex).getExchangeRead().getExchange();
  }

  /** Returns the measured mean run time of a task or, before any has finished, the estimate. */
  double getMeanTaskSeconds() {
    int finishedCount = statistics.getFinishedTaskCount();
    return finishedCount > 0 && statistics.getFirstRunSeconds() > 0
        ? statistics.getFirstRunSeconds() / finishedCount
        : definition.getEstimatedCost() / Math.max(1, tasks.length);
  }

  /** Returns the planner's estimate of the task's input, as a multiple of the stage's mean. */
  double getRelativeSize(ScheduledTask task) {
    return estimatedRowCount == 0
        ? 1
        : (double) task.getDefinition().getEstimatedRowCount() * tasks.length / estimatedRowCount;
  }
}
