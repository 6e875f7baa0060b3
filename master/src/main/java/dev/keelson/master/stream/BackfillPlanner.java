package dev.keelson.master.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.execution.stream.state.KeyGroupRange;
import dev.keelson.protocol.Backfills;
import dev.keelson.protocol.control.Backfill;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.plan.ResultNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.Task;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Plans the batch stages of a {@link Backfill}. A stage is planned once its producers have
 * finished, so that their measured rows decide its task count.
 */
public final class BackfillPlanner {
  private static final long MIN_TASK_BYTES = 256 << 10;
  private static final long MAX_TASK_BYTES = 32 << 20;
  private static final long MIN_TASK_ROW_COUNT = 4096;

  /** The input and the new state of such a task usually stay in memory. */
  private static final long MAX_TASK_ROW_COUNT = 1 << 20;

  private static final double SECONDS_PER_BYTE = 30e-9;
  private static final double SECONDS_PER_ROW = 200e-9;

  private final Backfill.Builder backfill;
  private final StreamPlan plan;
  private final Map<ExchangeId, ExchangeStatistics> statistics;
  private final int slotCount;

  private BackfillPlanner(Backfill backfill, List<ExchangeStatistics> statistics, int slotCount) {
    this.backfill = backfill.toBuilder();
    this.plan = backfill.getDeployment().getPlan();
    this.statistics = Maps.uniqueIndex(statistics, ExchangeStatistics::getExchange);
    this.slotCount = slotCount;
  }

  /** Returns nothing while the next stage has an unfinished producer. */
  public static Optional<PlanStep> planNextStep(
      ByteString plannerState, List<ExchangeStatistics> statistics, int slotCount) {
    return new BackfillPlanner(Backfills.decodeBackfill(plannerState), statistics, slotCount)
        .planStep();
  }

  private Optional<PlanStep> planStep() {
    PlanStep.Builder step = PlanStep.newBuilder();
    for (Stage stage : listUnplannedStages()) {
      if (!statistics.keySet().containsAll(indexExchanges(stage).values())) {
        break;
      }
      Stage planned = planStage(stage);
      step.addStages(planned);
      backfill.addTaskCounts(planned.getTasksCount());
    }
    listUnplannedStages().stream()
        .flatMap(stage -> indexExchanges(stage).values().stream())
        .map(ExchangeId::getStageId)
        .filter(stageId -> stageId < backfill.getTaskCountsCount())
        .distinct()
        .forEach(step::addRetainedStageIds);
    double stageCost = step.getStagesList().stream().mapToDouble(Stage::getEstimatedCost).sum();
    step.setIsLast(listUnplannedStages().isEmpty())
        .setRemainingCost(stageCost * listUnplannedStages().size())
        .setPlannerState(backfill.build().toByteString());
    return step.getStagesCount() == 0 ? Optional.empty() : Optional.of(step.build());
  }

  private List<Stage> listUnplannedStages() {
    return plan.getStagesList().subList(backfill.getTaskCountsCount(), plan.getStagesCount());
  }

  /** Returns the exchanges that {@code stage} reads, by node index. */
  private static Map<Integer, ExchangeId> indexExchanges(Stage stage) {
    Map<Integer, ExchangeId> exchanges = new TreeMap<>();
    for (int index = 0; index < stage.getFragment().getNodesCount(); index++) {
      PlanNode node = stage.getFragment().getNodes(index);
      if (node.hasExchangeRead()) {
        exchanges.put(index, node.getExchangeRead().getExchange());
      }
    }
    return exchanges;
  }

  private Stage planStage(Stage stage) {
    Stage.Builder result =
        stage.toBuilder()
            .clearTasks()
            .setFragment(createFragment(stage))
            .setPlanningEpoch(backfill.getBarrier().getCheckpointId());
    if (indexExchanges(stage).isEmpty()) {
      addSourceTasks(stage, result);
    } else {
      addExchangeTasks(stage, result);
    }
    return result.build();
  }

  private void addSourceTasks(Stage stage, Stage.Builder result) {
    Set<String> sourceIds =
        stage.getFragment().getNodesList().stream()
            .map(node -> node.getStream().getSource().getSourceId())
            .collect(Collectors.toSet());
    long byteCount =
        VersionRanges.listUnfinishedSources(plan, backfill.getDeployment().getCheckpoint()).stream()
            .filter(source -> sourceIds.contains(source.getSourceId()))
            .mapToLong(source -> source.getRange().getEnd().getByteCount())
            .sum();
    result
        .addAllTasks(
            Collections.nCopies(
                countTasks(byteCount, MIN_TASK_BYTES, MAX_TASK_BYTES), Task.getDefaultInstance()))
        .setEstimatedCost(SECONDS_PER_BYTE * byteCount);
  }

  private void addExchangeTasks(Stage stage, Stage.Builder result) {
    Map<Integer, ExchangeId> exchanges = indexExchanges(stage);
    long rowCount =
        exchanges.values().stream()
            .mapToLong(exchange -> requireNonNull(statistics.get(exchange)).getRowCount())
            .sum();
    int taskCount =
        Math.min(
            countTasks(rowCount, MIN_TASK_ROW_COUNT, MAX_TASK_ROW_COUNT),
            plan.getSettings().getMaxStageParallelisms(stage.getStageId()));
    for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
      Task.Builder task = result.addTasksBuilder().setEstimatedRowCount(rowCount / taskCount);
      for (Map.Entry<Integer, ExchangeId> exchange : exchanges.entrySet()) {
        ExchangeSlice.Builder slice = createSlice(exchange.getValue(), taskIndex, taskCount);
        if (slice.getMapStart() < slice.getMapEnd()) {
          task.addSlices(slice.setNodeIndex(exchange.getKey()));
        }
      }
    }
    result.setEstimatedCost(SECONDS_PER_ROW * rowCount);
  }

  /** Returns a count that fills the slots in whole waves. */
  private int countTasks(long size, long minTaskSize, long maxTaskSize) {
    long waveCount = Math.ceilDiv(size, maxTaskSize * slotCount);
    return Math.clamp(
        Math.min(waveCount * slotCount, size / minTaskSize), 1, KeyGroupRange.KEY_GROUP_COUNT);
  }

  /** The tasks divide a hash exchange by key group, and any other by map. */
  private ExchangeSlice.Builder createSlice(ExchangeId exchange, int taskIndex, int taskCount) {
    int mapCount = backfill.getTaskCounts(exchange.getStageId());
    ExchangeWriteNode writer =
        plan.getStages(exchange.getStageId())
            .getFragment()
            .getNodes(exchange.getNodeIndex())
            .getExchangeWrite();
    if (writer.getHashColumnsCount() == 0) {
      return ExchangeSlice.newBuilder()
          .setPartitionEnd(1)
          .setMapStart(taskIndex * mapCount / taskCount)
          .setMapEnd((taskIndex + 1) * mapCount / taskCount);
    }
    KeyGroupRange keyGroups = KeyGroupRange.ofTask(taskIndex, taskCount);
    return ExchangeSlice.newBuilder()
        .setPartitionStart(keyGroups.start())
        .setPartitionEnd(keyGroups.end())
        .setMapEnd(mapCount);
  }

  /** The result node makes the scheduler keep the snapshot of exactly one attempt per task. */
  private Fragment.Builder createFragment(Stage stage) {
    Fragment.Builder fragment = stage.getFragment().toBuilder();
    for (PlanNode.Builder node : fragment.getNodesBuilderList()) {
      if (node.hasExchangeWrite() && node.getExchangeWrite().getHashColumnsCount() == 0) {
        node.getExchangeWriteBuilder().setPartitionCount(1);
      }
    }
    fragment.addNodesBuilder().addInputNodes(0).setResult(ResultNode.getDefaultInstance());
    Set<String> operatorIds =
        stage.getFragment().getNodesList().stream()
            .map(node -> node.getStream().getOperatorId())
            .collect(Collectors.toSet());
    List<OperatorSnapshot> stores =
        backfill.getDeployment().getCheckpoint().getOperatorsList().stream()
            .filter(store -> operatorIds.contains(StoreNames.getOperatorId(store)))
            .toList();
    Backfill.Builder part = backfill.clone();
    part.getDeploymentBuilder().getCheckpointBuilder().clearOperators().addAllOperators(stores);
    return fragment.setBackfill(part.build().toByteString());
  }
}
