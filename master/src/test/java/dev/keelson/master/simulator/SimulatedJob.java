package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.keelson.api.client.TaskTotals;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.master.leader.JobSummary;
import dev.keelson.master.state.BlobStore;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.ChosenOutputs;
import dev.keelson.protocol.control.LineageCheckpoint;
import dev.keelson.protocol.control.ResultOutput;
import dev.keelson.protocol.control.SchedulerDecision;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.control.StoredOutput;
import dev.keelson.protocol.log.BatchCommit;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.Task;
import dev.keelson.protocol.planner.NodeState;
import dev.keelson.protocol.planner.PlannerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A job's durable state, its planner, and the checks of what its tasks read and commit. */
final class SimulatedJob {

  /** Receives one input of a task. A broadcast has an unbounded {@code mapEnd}. */
  interface InputVisitor {
    void visitInput(int stageId, int mapStart, int mapEnd);
  }

  record TaskKey(int stageId, int taskIndex) {}

  private record OutputKey(StageKey stage, int taskIndex) {}

  final String id;
  final JobSettings settings;
  final List<PlanStep> loggedSteps = new ArrayList<>();
  final List<SchedulerDecision> loggedDecisions = new ArrayList<>();
  final Set<StageKey> obsoleteCheckpoints = new HashSet<>();
  // How each poisoned task fails.
  final Map<TaskKey, ErrorCode> poisonedTasks = new HashMap<>();
  final Map<TaskKey, Integer> finishedRunCounts = new HashMap<>();
  // Whether nondeterministic stages give the same rows again, as most user code does.
  boolean hasRepeatableFunctions;
  // Whether a task that crashes its worker does so at its start, before any cancellation.
  boolean crashesAtStart;
  // Whether such a task stops its worker without closing the worker's connections.
  boolean crashesSilently;
  boolean writesSharedTable;
  boolean isQuery;
  int loggedRecordCount;
  double copyBytesPerMilli = 80_000;
  int poisonedStartCount;
  long firstRunMillis;
  long rerunMillis;
  TaskTotals finalProgress;
  Failure failure;
  private final JobShape shape;
  private final List<Stage> stages;
  private final long startMillis;
  private final Map<StageKey, Map<StoredOutput, SimulatedHost.Output>> uploads = new HashMap<>();
  // The value that tasks read from each nondeterministic output.
  private final Map<OutputKey, Long> readValues = new HashMap<>();
  // The input from which each value of a nondeterministic task was computed.
  private final Map<Long, Long> inputSumsByValue = new HashMap<>();
  private final Map<StageKey, Fragment> fragmentsByKey = new HashMap<>();
  private List<ResultOutput> results = List.of();
  private int plannedStepCount;
  private long endMillis = -1;

  SimulatedJob(String id, JobShape shape, Map<String, String> options, long startMillis) {
    this.id = id;
    this.shape = shape;
    this.settings = JobSettings.newBuilder().putAllOptions(options).build();
    this.startMillis = startMillis;
    this.stages = IntStream.range(0, shape.stages.size()).mapToObj(shape::createStage).toList();
  }

  boolean hasEnded() {
    return endMillis >= 0;
  }

  long getDurationMillis() {
    return endMillis - startMillis;
  }

  long getTaskMillis(int stageId) {
    return shape.stages.get(stageId).taskMillis();
  }

  long getOutputBytes(int stageId) {
    return shape.stages.get(stageId).outputBytes();
  }

  long getCopyMillis(StageKey stage, int outputCount) {
    return 5 + (long) (outputCount * getOutputBytes(stage.getStageId()) / copyBytesPerMilli);
  }

  /** Returns the share of the job's task time that has finished at least once. */
  double getFinishedFraction() {
    return firstRunMillis / (1e3 * stages.stream().mapToDouble(Stage::getEstimatedCost).sum());
  }

  /** The state names the job, so that the simulated planner finds it. */
  ByteString encodePlannerState(int plannedStageCount) {
    return PlannerState.newBuilder()
        .addNodes(NodeState.newBuilder().setName(id))
        .addNodes(NodeState.newBuilder().setName(Integer.toString(plannedStageCount)))
        .build()
        .toByteString();
  }

  static Optional<PlanStep> planNextStep(
      SimulatedCluster cluster, ByteString stateBytes, List<ExchangeStatistics> statistics) {
    try {
      PlannerState state = PlannerState.parseFrom(stateBytes);
      return cluster
          .getJob(state.getNodes(0).getName())
          .planNextStep(
              statistics,
              Integer.parseInt(state.getNodes(1).getName()),
              state.getNextStageId() > 0,
              cluster.plansStagesAhead);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  private boolean hasRestarted() {
    return loggedSteps.stream().anyMatch(PlanStep::getRestartsJob);
  }

  /** Adds the following stages whose inputs have been measured, or all if {@code plansAhead}. */
  private Optional<PlanStep> planNextStep(
      List<ExchangeStatistics> statistics,
      int plannedStageCount,
      boolean restartsJob,
      boolean plansAhead) {
    int stageCount =
        restartsJob || hasRestarted() || shape.restartStageId == 0
            ? stages.size()
            : shape.restartStageId;
    Set<Integer> measuredIds = new HashSet<>();
    statistics.forEach(exchange -> measuredIds.add(exchange.getExchange().getStageId()));
    int start =
        isQuery ? plannedStageCount : loggedSteps.stream().mapToInt(PlanStep::getStagesCount).sum();
    int end = start;
    while (end < stageCount
        && shape.stages.get(end).inputs().stream()
            .allMatch(input -> plansAhead || measuredIds.contains(input.stageId()))) {
      end++;
    }
    PlanStep.Builder step =
        PlanStep.newBuilder()
            .setPlannerState(encodePlannerState(end))
            .addAllStages(stages.subList(start, end))
            .setIsLast(end == stageCount)
            .setRemainingCost(stages.stream().skip(end).mapToDouble(Stage::getEstimatedCost).sum());
    int[] depths = new int[stages.size()];
    for (int readerId = stageCount - 1; readerId >= end; readerId--) {
      for (JobShape.Input input : shape.stages.get(readerId).inputs()) {
        depths[input.stageId()] = Math.max(depths[input.stageId()], depths[readerId] + 1);
      }
    }
    for (int stageId = 0; stageId < end; stageId++) {
      if (shape.findLastReader(stageId) >= end) {
        step.addRetainedStageIds(stageId).putRemainingDepths(stageId, depths[stageId]);
      }
    }
    if (isQuery) {
      // An unused field makes each plan of a stage another one, as other statistics can.
      plannedStepCount++;
      step.getStagesBuilderList()
          .forEach(
              stage ->
                  stage
                      .getFragmentBuilder()
                      .getNodesBuilder(0)
                      .addOutputTypesBuilder()
                      .setPrecision(plannedStepCount));
    }
    return start == end ? Optional.empty() : Optional.of(step.build());
  }

  /** Checks that the outputs under one key all come from the same plan. */
  void checkDefinition(StageDefinition stage) {
    assertThat(fragmentsByKey.computeIfAbsent(stage.getStage(), _ -> stage.getFragment()))
        .isEqualTo(stage.getFragment());
  }

  Optional<ErrorCode> startTask(AttemptId attempt) {
    Optional<ErrorCode> poison = Optional.ofNullable(poisonedTasks.get(getTaskKey(attempt)));
    poisonedStartCount += poison.isPresent() ? 1 : 0;
    return poison;
  }

  /** Returns the value of the task's output. */
  long finishTask(AttemptId attempt, long inputSum, long durationMillis, SplittableRandom random) {
    TaskKey task = getTaskKey(attempt);
    if (finishedRunCounts.merge(task, 1, Integer::sum) == 1) {
      firstRunMillis += getTaskMillis(task.stageId());
    } else {
      rerunMillis += durationMillis;
    }
    if (!stages.get(task.stageId()).getIsNondeterministic()) {
      return computeValue(task, inputSum);
    }
    long value = hasRepeatableFunctions ? computeValue(task, inputSum) : random.nextLong();
    inputSumsByValue.put(value, inputSum);
    return value;
  }

  /** Checks that all readers of one generation see the same rows of a nondeterministic task. */
  void checkRead(StageKey stage, int taskIndex, long value) {
    if (stages.get(stage.getStageId()).getIsNondeterministic()) {
      assertThat(readValues.computeIfAbsent(new OutputKey(stage, taskIndex), _ -> value))
          .as("rows of task %d of %s", taskIndex, stage)
          .isEqualTo(value);
    }
  }

  StoredOutput addUpload(AttemptId attempt, SimulatedHost.Output output) {
    StoredOutput stored =
        StoredOutput.newBuilder()
            .setTaskIndex(output.result.getAttempt().getTaskIndex())
            .setEpoch(attempt.getEpoch())
            .setSequenceNumber(attempt.getSequenceNumber())
            .setLength(getOutputBytes(attempt.getStage().getStageId()))
            .build();
    uploads.computeIfAbsent(attempt.getStage(), _ -> new HashMap<>()).put(stored, output);
    return stored;
  }

  Optional<SimulatedHost.Output> findUpload(StageKey stage, StoredOutput stored) {
    return Optional.ofNullable(uploads.getOrDefault(stage, Map.of()).get(stored));
  }

  /** Commits a decision, checks that it refers to no garbage, and deletes its garbage. */
  void logDecision(SchedulerDecision decision) {
    if (decision.hasLineageCheckpoint()) {
      LineageCheckpoint checkpoint = decision.getLineageCheckpoint();
      assertThat(obsoleteCheckpoints)
          .noneMatch(
              stage ->
                  stage.getStageId() == checkpoint.getStageId()
                      && stage.getGeneration() == checkpoint.getGeneration());
    }
    loggedDecisions.add(decision);
    obsoleteCheckpoints.addAll(decision.getObsoleteCheckpoints().getStagesList());
    obsoleteCheckpoints.forEach(uploads::remove);
  }

  int countUploadedStages() {
    return uploads.size();
  }

  boolean hasUploads() {
    return !uploads.isEmpty();
  }

  void deleteUploads() {
    uploads.clear();
  }

  /** Each stage has a sink with its id as the index. */
  Submission.Builder createSubmission() {
    Submission.Builder submission = Submission.newBuilder();
    for (int stageId = 0; stageId < stages.size(); stageId++) {
      SimulatedTable.addSink(
          submission,
          writesSharedTable && stageId == stages.size() - 1
              ? SimulatedTable.SHARED_NAME
              : id + "-" + stageId);
    }
    return submission;
  }

  void finishJob(JobRecord job, SimulatedCluster cluster) {
    finalProgress = JobSummary.decode(job.getSummaryJson()).tasks();
    failure = job.hasFailure() ? job.getFailure() : null;
    endMillis = cluster.events.getNowMillis();
    if (isQuery) {
      results =
          new BlobStore(cluster.store, "", SimulatedLeader.KEY)
              .readBlob(job.getLastCommit().getContent(), BatchCommit.parser())
              .getResultsList();
    }
    if (job.getOutcome() == JobOutcome.ABANDONED) {
      return;
    }
    job.getSubmission()
        .getTableIdentitiesList()
        .forEach(name -> cluster.getTable(name).deleteMarker(id));
    checkTables(cluster);
  }

  /** Checks that the tables hold the outputs of one failure-free run, or none if the job failed. */
  void checkTables(SimulatedCluster cluster) {
    Map<TaskKey, Long> committedValues = new HashMap<>();
    List<String> tableNames = createSubmission().getTableIdentitiesList();
    for (int stageId = 0; stageId < stages.size(); stageId++) {
      for (String write :
          isQuery
              ? listResults(stageId)
              : cluster.getTable(tableNames.get(stageId)).getWrites(id)) {
        String[] fields = write.split(" ", -1);
        TaskKey task = new TaskKey(stageId, Integer.parseInt(fields[0]));
        assertThat(committedValues.put(task, Long.parseLong(fields[1])))
            .as("second output of %s", task)
            .isNull();
      }
    }
    if (failure != null) {
      assertThat(committedValues).isEmpty();
      return;
    }
    Map<TaskKey, Long> chosenValues = listChosenValues();
    List<long[]> prefixSums = new ArrayList<>();
    for (Stage stage : stages) {
      long[] sums = new long[stage.getTasksCount() + 1];
      boolean hasSink = stage.getFragment().getNodesList().stream().anyMatch(PlanNode::hasSink);
      for (int index = 0; index < stage.getTasksCount(); index++) {
        TaskKey task = new TaskKey(stage.getStageId(), index);
        long inputSum = sumInputs(stage, index, prefixSums);
        long value = computeValue(task, inputSum);
        Long randomValue = chosenValues.getOrDefault(task, committedValues.get(task));
        // A task that no sink depends on may never have run.
        if (stage.getIsNondeterministic() && randomValue != null) {
          value = randomValue;
          assertThat(inputSumsByValue.get(value)).as("input of %s", task).isEqualTo(inputSum);
        }
        if (hasSink && (stage.getStageId() >= shape.restartStageId)) {
          assertThat(committedValues.remove(task)).as("output of %s", task).isEqualTo(value);
        }
        sums[index + 1] = sums[index] + value;
      }
      prefixSums.add(sums);
    }
    assertThat(committedValues).isEmpty();
  }

  private List<String> listResults(int stageId) {
    return results.stream()
        .filter(result -> result.getResultIndex() == stageId)
        .map(result -> result.getContent().toStringUtf8())
        .toList();
  }

  void addOutput(AttemptResult.Builder result, long value) {
    int stageId = result.getAttempt().getStage().getStageId();
    ByteString content = ByteString.copyFromUtf8(result.getAttempt().getTaskIndex() + " " + value);
    if (isQuery) {
      result.addResultOutputsBuilder().setResultIndex(stageId).setContent(content);
    } else {
      result.addSinkOutputsBuilder().setSinkIndex(stageId).addPendingWrites(content);
    }
  }

  static void visitInputs(Fragment fragment, Task task, InputVisitor visitor) {
    for (PlanNode node : fragment.getNodesList()) {
      if (node.getExchangeRead().getIsBroadcast()) {
        visitor.visitInput(node.getExchangeRead().getExchange().getStageId(), 0, Integer.MAX_VALUE);
      }
    }
    for (ExchangeSlice slice : task.getSlicesList()) {
      ExchangeId exchange = fragment.getNodes(slice.getNodeIndex()).getExchangeRead().getExchange();
      visitor.visitInput(exchange.getStageId(), slice.getMapStart(), slice.getMapEnd());
    }
  }

  /**
   * Returns the first logged digest of each task that has one in the last generation of its stage.
   */
  private Map<TaskKey, Long> listChosenValues() {
    Map<TaskKey, ChosenOutputs.Entry> entries = new HashMap<>();
    for (SchedulerDecision decision : loggedDecisions) {
      for (ChosenOutputs.Entry entry : decision.getChosenOutputs().getEntriesList()) {
        entries.merge(
            new TaskKey(entry.getStageId(), entry.getTaskIndex()),
            entry,
            (first, second) -> second.getGeneration() > first.getGeneration() ? second : first);
      }
    }
    int[] generations = computeGenerations();
    return entries.entrySet().stream()
        .filter(entry -> entry.getValue().getGeneration() == generations[entry.getKey().stageId()])
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().getDigest()));
  }

  private int[] computeGenerations() {
    int[] generations = new int[stages.size()];
    for (SchedulerDecision decision : loggedDecisions) {
      if (decision.hasNewGenerations()) {
        generations[decision.getNewGenerations().getRootStageId()] =
            decision.getNewGenerations().getGeneration();
      }
    }
    for (int stageId = 0; stageId < stages.size(); stageId++) {
      for (var input : shape.stages.get(stageId).inputs()) {
        generations[stageId] = Math.max(generations[stageId], generations[input.stageId()]);
      }
    }
    return generations;
  }

  private static long sumInputs(Stage stage, int taskIndex, List<long[]> prefixSums) {
    long[] total = {0};
    visitInputs(
        stage.getFragment(),
        stage.getTasks(taskIndex),
        (stageId, mapStart, mapEnd) -> {
          long[] sums = prefixSums.get(stageId);
          total[0] += sums[Math.min(mapEnd, sums.length - 1)] - sums[mapStart];
        });
    return total[0];
  }

  private static long computeValue(TaskKey task, long inputSum) {
    return new SplittableRandom(inputSum + ((long) task.stageId() << 32) + task.taskIndex())
        .nextLong();
  }

  private static TaskKey getTaskKey(AttemptId attempt) {
    return new TaskKey(attempt.getStage().getStageId(), attempt.getTaskIndex());
  }
}
