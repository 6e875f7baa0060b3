package dev.keelson.master.stream;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ScanSplit;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.Task;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The plan of a job that resumes another, and the checkpoint that it starts from. */
public record ResumedStream(StreamPlan plan, StreamCheckpoint checkpoint) {
  /** Identifies a scan across two plans of one script. */
  private record ScanKey(String tableName, List<FieldDescriptor> columns, int occurrence) {}

  private record ScanLocation(int stageIndex, int nodeIndex) {}

  /**
   * Matches the checkpoint to the plan of an unchanged script, whose operator ids differ if this
   * version plans an expression differently or the script uses the time of submission.
   *
   * <p>The job then runs {@code previousPlan}, which alone retracts exactly the rows that it
   * inserted. Where the state layouts agree it takes the new ids, so that it can be edited later.
   *
   * @param previousPlan empty if the job ended under f316c2a, which discarded it
   */
  public ResumedStream adaptToUnchangedScript(Optional<StreamPlan> previousPlan) {
    List<String> newIds = StatefulOperator.listIds(plan);
    List<String> storedIds = StatefulOperator.listIds(checkpoint);
    if (storedIds.containsAll(newIds)) {
      return this;
    }
    if (previousPlan.isEmpty()) {
      if (!matchesPairwise(
          storedIds, newIds, (storedId, newId) -> canRename(storedId, newId, newIds))) {
        return this;
      }
      StatefulOperator.listOperators(plan).stream()
          .filter(operator -> !storedIds.contains(operator.getId()))
          .forEach(this::checkStoredTypes);
      return new ResumedStream(plan, renameStores(storedIds, newIds));
    }
    StreamPlan previous = previousPlan.get();
    StreamPlan.Builder adapted = copySplits(plan, previous, _ -> true);
    copyOptions(adapted);
    List<StatefulOperator> operators = StatefulOperator.listOperators(previous);
    if (!matchesPairwise(
        operators, StatefulOperator.listOperators(plan), StatefulOperator::hasSameLayout)) {
      return new ResumedStream(adapted.build(), checkpoint);
    }
    for (int index = 0; index < operators.size(); index++) {
      StatefulOperator operator = operators.get(index);
      adapted
          .getStagesBuilder(operator.stage().getStageId())
          .getFragmentBuilder()
          .getNodesBuilder(operator.nodeIndex())
          .getStreamBuilder()
          .setOperatorId(newIds.get(index));
    }
    return new ResumedStream(
        adapted.build(), renameStores(StatefulOperator.listIds(previous), newIds));
  }

  /** Returns a retained table that the plan reads in a way that {@code previousPlan} does not. */
  public Optional<String> findChangedRetainedTable(StreamPlan previousPlan) {
    Set<ScanKey> previousScans = locateScans(previousPlan).keySet();
    return locateScans(plan).keySet().stream()
        .filter(scan -> isRetained(scan.tableName()) && !previousScans.contains(scan))
        .map(ScanKey::tableName)
        .findFirst();
  }

  /** Makes the plan read the rows of its retained tables that {@code previousPlan} pinned. */
  public ResumedStream retainTables(StreamPlan previousPlan) {
    return new ResumedStream(copySplits(previousPlan, plan, this::isRetained).build(), checkpoint);
  }

  /** Gives {@code target} the options that may differ between two runs of an unchanged script. */
  private void copyOptions(StreamPlan.Builder target) {
    target.setSettings(
        plan.getSettings().toBuilder()
            .clearMaxStageParallelisms()
            .addAllMaxStageParallelisms(target.getSettings().getMaxStageParallelismsList()));
    Map<String, SourceNode> sourcesById = new HashMap<>();
    plan.getStagesList().stream()
        .flatMap(stage -> stage.getFragment().getNodesList().stream())
        .filter(node -> node.getStream().hasSource())
        .map(node -> node.getStream().getSource())
        .forEach(source -> sourcesById.put(source.getSourceId(), source));
    for (Stage.Builder stage : target.getStagesBuilderList()) {
      for (PlanNode.Builder node : stage.getFragmentBuilder().getNodesBuilderList()) {
        SourceNode source = sourcesById.get(node.getStream().getSource().getSourceId());
        if (source != null) {
          node.getStreamBuilder()
              .getSourceBuilder()
              .setIdleTimeoutMillis(source.getIdleTimeoutMillis())
              .setMaxClockSkewMillis(source.getMaxClockSkewMillis());
        }
      }
    }
  }

  private void checkStoredTypes(StatefulOperator operator) {
    if (ChangedTypeRules.mayAffectInput(plan, operator)) {
      throw new KeelsonException(
          ErrorCode.SCHEMA_MISMATCH,
          "The release f316c2a may have stored the state of the %s with other numeric types than this version derives. Cast its inputs to the earlier types; see the changelog"
              .formatted(operator.formatDescription()));
    }
  }

  private boolean isRetained(String tableName) {
    return plan.getSettings().getRetainedTableNamesList().contains(tableName);
  }

  /** An id at another position of the new plan shows that the order of the operators differs. */
  private static boolean canRename(String storedId, String newId, List<String> newIds) {
    return storedId.equals(newId)
        || (!newIds.contains(storedId)
            && StatefulOperator.getKind(storedId).equals(StatefulOperator.getKind(newId)));
  }

  private static <T> boolean matchesPairwise(
      List<T> left, List<T> right, BiPredicate<T, T> matches) {
    return left.size() == right.size()
        && IntStream.range(0, left.size())
            .allMatch(index -> matches.test(left.get(index), right.get(index)));
  }

  private StreamCheckpoint renameStores(List<String> oldIds, List<String> newIds) {
    StreamCheckpoint.Builder renamed = checkpoint.toBuilder();
    for (OperatorSnapshot.Builder store : renamed.getOperatorsBuilderList()) {
      String oldId = StatefulOperator.getOperatorId(store.getOperatorId());
      int index = oldIds.indexOf(oldId);
      if (index >= 0) {
        store.setOperatorId(newIds.get(index) + store.getOperatorId().substring(oldId.length()));
      }
    }
    return renamed.build();
  }

  /** Gives the scans of the selected tables in {@code target} the splits of {@code source}. */
  private static StreamPlan.Builder copySplits(
      StreamPlan source, StreamPlan target, Predicate<String> isTableSelected) {
    StreamPlan.Builder result = target.toBuilder();
    Map<ScanKey, ScanLocation> sourceScans = locateScans(source);
    locateScans(target)
        .forEach(
            (key, location) -> {
              ScanLocation origin = sourceScans.get(key);
              if (origin == null || !isTableSelected.test(key.tableName())) {
                return;
              }
              Task.Builder task = result.getStagesBuilder(location.stageIndex()).getTasksBuilder(0);
              List<ScanSplit> otherSplits =
                  task.getSplitsList().stream()
                      .filter(split -> split.getNodeIndex() != location.nodeIndex())
                      .toList();
              task.clearSplits().addAllSplits(otherSplits);
              source.getStages(origin.stageIndex()).getTasks(0).getSplitsList().stream()
                  .filter(split -> split.getNodeIndex() == origin.nodeIndex())
                  .forEach(
                      split ->
                          task.addSplits(split.toBuilder().setNodeIndex(location.nodeIndex())));
            });
    return result;
  }

  private static Map<ScanKey, ScanLocation> locateScans(StreamPlan plan) {
    Map<ScanKey, ScanLocation> locations = new LinkedHashMap<>();
    Map<String, Integer> scanCounts = new HashMap<>();
    for (Stage stage : plan.getStagesList()) {
      for (int nodeIndex = 0; nodeIndex < stage.getFragment().getNodesCount(); nodeIndex++) {
        PlanNode node = stage.getFragment().getNodes(nodeIndex);
        if (node.hasScan()) {
          TableDefinition table = node.getScan().getTable();
          locations.put(
              new ScanKey(
                  table.getName(),
                  node.getScan().getColumnsList().stream().map(table::getColumns).toList(),
                  scanCounts.merge(table.getName(), 1, Integer::sum)),
              new ScanLocation(stage.getStageId(), nodeIndex));
        }
      }
    }
    return locations;
  }
}
