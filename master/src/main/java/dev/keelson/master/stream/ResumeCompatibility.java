package dev.keelson.master.stream;

import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamPlan;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Decides whether an edited script can continue from another job's checkpoint. */
public final class ResumeCompatibility {
  private ResumeCompatibility() {}

  /** Returns whether the sinks are the old ones, in order, and at most a new dead-letter table. */
  public static boolean hasSameSinks(
      JobPlan plan, List<String> tableIdentities, List<String> oldTableIdentities) {
    boolean hasDeadLetterSink =
        plan.getStream().getStagesList().stream()
            .flatMap(stage -> stage.getFragment().getNodesList().stream())
            .anyMatch(node -> node.getStream().hasDeadLetter());
    return tableIdentities.equals(oldTableIdentities)
        || (hasDeadLetterSink
            && tableIdentities.subList(0, tableIdentities.size() - 1).equals(oldTableIdentities));
  }

  /**
   * Gives the sinks of an unchanged script the columns of {@code previousPlan} if the job will run
   * that plan. This version may derive other column types for CREATE TABLE AS.
   */
  public static JobPlan keepSinkColumns(
      JobPlan plan, JobPlan previousPlan, StreamCheckpoint checkpoint) {
    if (StatefulOperator.listIds(checkpoint)
        .containsAll(StatefulOperator.listIds(plan.getStream()))) {
      return plan;
    }
    JobPlan.Builder result = plan.toBuilder();
    for (int index = 0;
        index < Math.min(plan.getSinksCount(), previousPlan.getSinksCount());
        index++) {
      result
          .getSinksBuilder(index)
          .getTableBuilder()
          .clearColumns()
          .addAllColumns(previousPlan.getSinks(index).getTable().getColumnsList());
    }
    return result.build();
  }

  /** Returns why {@code plan} would give wrong results from {@code checkpoint}, if it would. */
  public static Optional<String> findIncompatibility(StreamPlan plan, StreamCheckpoint checkpoint) {
    if (checkpoint.getCheckpointId() == 0) {
      return Optional.empty();
    }
    Set<String> oldSourceIds = listSourceIds(checkpoint.getSourcesList());
    Set<String> newSourceIds = listSourceIds(plan.getSettings().getStartPositionsList());
    if (!oldSourceIds.containsAll(newSourceIds) && !newSourceIds.containsAll(oldSourceIds)) {
      return Optional.of(
          "the script reads the tables %s, but the checkpoint has the positions of %s; keep the names"
              .formatted(newSourceIds, oldSourceIds));
    }
    for (Stage stage : plan.getStagesList()) {
      for (PlanNode node : stage.getFragment().getNodesList()) {
        SourceNode source = node.getStream().getSource();
        if (checkpoint.containsWatermarksBySource(source.getSourceId())
            && !source.hasTimeColumn()) {
          return Optional.of(
              "the checkpoint's state has expired by the event time of table %s, so the script must keep its WATERMARK and retention"
                  .formatted(source.getSourceId()));
        }
      }
    }
    List<String> storedIds = StatefulOperator.listIds(checkpoint);
    // The first stage with a difference has the cause; later operators differ as a consequence.
    return StatefulOperator.listOperators(plan).stream()
        .filter(operator -> !storedIds.contains(operator.getId()))
        .min(
            Comparator.comparing((StatefulOperator operator) -> operator.stage().getStageId())
                .thenComparing(StatefulOperator::nodeIndex))
        .map(
            operator ->
                ("the %s is new, or its keys, functions or input expressions have changed, so the checkpoint has no state for it."
                        + " Resume with the unchanged script; after an upgrade, do that once before you edit it")
                    .formatted(operator.formatDescription()))
        .or(() -> findDiscardedBuffer(plan, storedIds));
  }

  /** Other state may be dropped, but a buffer holds results that no sink has received. */
  private static Optional<String> findDiscardedBuffer(StreamPlan plan, List<String> storedIds) {
    List<String> newIds = StatefulOperator.listIds(plan);
    return storedIds.stream()
        .filter(
            id ->
                Set.of("buffer", "finalize").contains(StatefulOperator.getKind(id))
                    && !newIds.contains(id))
        .findAny()
        .map(
            _ ->
                "the checkpoint has rows that are not yet final, which this script would never write; keep appending final rows to the same table");
  }

  private static Set<String> listSourceIds(List<SourcePositions> sources) {
    return sources.stream()
        .map(SourcePositions::getSourceId)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
