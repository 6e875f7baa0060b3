package dev.keelson.master.migration.stream;

import dev.keelson.master.stream.resume.IncompatibleResumeException;
import dev.keelson.master.stream.resume.OperatorMatcher;
import dev.keelson.master.stream.resume.Predecessor;
import dev.keelson.master.stream.resume.StatefulOperator;
import dev.keelson.planner.migration.OperatorDigests;
import dev.keelson.planner.state.StateDescriber;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.StateDescription;
import dev.keelson.protocol.plan.StreamPlan;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reconstructs the lost plan of an earlier release's job from its script and its operator ids. */
final class OperatorIdMatcher {
  private OperatorIdMatcher() {}

  /**
   * Returns {@code predecessor} with {@code job} in place of its lost plan.
   *
   * @param job the submitted script, planned with the predecessor's SQL version
   */
  static Predecessor reconstructPlan(JobPlan job, Predecessor predecessor)
      throws IncompatibleResumeException {
    Map<String, String> storedIdsByNewId =
        matchOperators(job.getStream(), StateDescriber.describePlan(job.getStream()), predecessor);
    JobPlan.Builder result = job.toBuilder();
    for (StatefulOperator operator : StatefulOperator.listOperators(job.getStream())) {
      result
          .getStreamBuilder()
          .getStagesBuilder(operator.stage().getStageId())
          .getFragmentBuilder()
          .getNodesBuilder(operator.nodeIndex())
          .getStreamBuilder()
          .setOperatorId(Objects.requireNonNull(storedIdsByNewId.get(operator.getId())));
    }
    return new Predecessor(
        predecessor.job(),
        Optional.of(result.build()),
        predecessor.checkpoint(),
        predecessor.isScriptUnchanged(),
        true);
  }

  /** Returns the stored id of each operator of {@code plan}. */
  private static Map<String, String> matchOperators(
      StreamPlan plan, StateDescription current, Predecessor predecessor)
      throws IncompatibleResumeException {
    if (!predecessor.isScriptUnchanged() && OperatorMatcher.dependsOnFilters(current)) {
      throw new IncompatibleResumeException(
          "only their filters distinguish some of its operators or inputs, and the previous plan is unavailable. Resume once with the unchanged script. After a rotation of encryption.key, first add the old key to the masters' previous-encryption.keys");
    }
    List<String> storedIds = StatefulOperator.listIds(predecessor.checkpoint());
    List<String> newIds = StatefulOperator.listIds(plan);
    if (!newIds.stream().allMatch(OperatorDigests::hasDigest)) {
      throw new IncompatibleResumeException(
          "its plan is stored under another encryption.key; add that key to the masters' previous-encryption.keys");
    }
    Optional<StateDescription.Operator> unknown =
        current.getOperatorsList().stream()
            .filter(operator -> !storedIds.contains(operator.getOperatorId()))
            .findFirst();
    if (unknown.isEmpty()) {
      return newIds.stream().collect(Collectors.toMap(id -> id, id -> id));
    }
    if (!predecessor.isScriptUnchanged()
        || storedIds.size() != newIds.size()
        || !IntStream.range(0, newIds.size())
            .allMatch(index -> canRename(storedIds.get(index), newIds.get(index), newIds))) {
      throw OperatorMatcher.createMissingStateError(plan, unknown.get());
    }
    for (StatefulOperator operator : StatefulOperator.listOperators(plan)) {
      if (!storedIds.contains(operator.getId())) {
        checkStoredColumns(plan, operator);
      }
    }
    return IntStream.range(0, newIds.size())
        .boxed()
        .collect(Collectors.toMap(newIds::get, storedIds::get));
  }

  /** An id at another position of the new plan shows that the order of the operators differs. */
  private static boolean canRename(String storedId, String newId, List<String> newIds) {
    return storedId.equals(newId)
        || (!newIds.contains(storedId)
            && StatefulOperator.getKind(storedId).equals(StatefulOperator.getKind(newId)));
  }

  private static void checkStoredColumns(StreamPlan plan, StatefulOperator operator)
      throws IncompatibleResumeException {
    if (ChangedTypeRules.mayAffectInput(plan, operator)) {
      throw new IncompatibleResumeException(
          "the release f316c2a may have stored the state of the %s with other numeric types than this version derives. Cast its inputs to the earlier types; see the changelog"
              .formatted(operator.formatDescription()));
    }
    if (plan.getSettings().getMayHaveMergedCounts()) {
      throw new IncompatibleResumeException(
          "the release f316c2a may have stored one count for several COUNT calls of the %s. Write COUNT(*) for a COUNT of a value that is never NULL"
              .formatted(operator.formatDescription()));
    }
  }
}
