package dev.keelson.master.stream.resume;

import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.StateDescription;
import dev.keelson.protocol.plan.StateDescription.Condition;
import dev.keelson.protocol.plan.StateDescription.Conditions;
import dev.keelson.protocol.plan.StateDescription.Operator;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.spi.option.ResumeOptions;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Refuses the edits of conditions on updated rows that would leave wrong rows in a sink. */
public final class EditedConditions {
  private EditedConditions() {}

  /** {@code newIdsByOldId} is the result of {@link ResumeCompatibility#matchState}. */
  static void checkConditions(
      StreamPlan plan, Predecessor predecessor, Map<String, String> newIdsByOldId)
      throws IncompatibleResumeException {
    Optional<StateDescription> previous = predecessor.findDescription();
    if (predecessor.checkpoint().getCheckpointId() == 0 || previous.isEmpty()) {
      return;
    }
    checkConditions(
        plan,
        previous.get(),
        predecessor.describeSuccessor(plan),
        newIdsByOldId,
        predecessor.job().getSubmission().getSinksList());
  }

  /** The sink indexes of both descriptions refer to {@code sinks}. */
  public static void checkConditions(
      StreamPlan plan,
      StateDescription previous,
      StateDescription current,
      Map<String, String> newIdsByOldId,
      List<SinkDefinition> sinks)
      throws IncompatibleResumeException {
    // The deletion of a sink row must pass every condition after the last stateful operator.
    for (Map.Entry<Integer, Conditions> sink : current.getSinkConditionsMap().entrySet()) {
      Conditions oldConditions =
          previous.getSinkConditionsOrDefault(sink.getKey(), sink.getValue());
      if (!sink.getValue().getConditionsList().stream()
          .allMatch(condition -> isImplied(condition, oldConditions))) {
        throw new IncompatibleResumeException(
            "it adds or changes a condition on the updated rows of table %s, so a row in that table that fails the condition would keep its last value. Restore the condition, or set '%s' to 'true'"
                .formatted(
                    sinks.get(sink.getKey()).getTable().getName(), ResumeOptions.ALLOW_STALE_ROWS));
      }
    }
    // A condition may move between WHERE and HAVING, which changes no filter of the plan.
    if (!listInputFilters(previous).equals(listInputFilters(current))) {
      checkKeyConditions(plan, previous, current, newIdsByOldId);
    }
  }

  private static boolean isImplied(Condition condition, Conditions oldConditions) {
    return oldConditions.getConditionsList().stream()
        .anyMatch(other -> other.getDigestsList().containsAll(condition.getDigestsList()));
  }

  private static List<List<String>> listInputFilters(StateDescription description) {
    return description.getOperatorsList().stream()
        .flatMap(operator -> operator.getOriginsList().stream())
        .map(origin -> List.copyOf(origin.getFiltersList()))
        .toList();
  }

  private static void checkKeyConditions(
      StreamPlan plan,
      StateDescription previous,
      StateDescription current,
      Map<String, String> newIdsByOldId)
      throws IncompatibleResumeException {
    for (Operator operator : current.getOperatorsList()) {
      for (Operator oldOperator : previous.getOperatorsList()) {
        if (operator.getOperatorId().equals(newIdsByOldId.get(oldOperator.getOperatorId()))) {
          checkKeyConditions(oldOperator, operator, OperatorMatcher.formatOperator(plan, operator));
        }
      }
    }
  }

  /** In an earlier release's plan, each filter on the keys may have been a key condition. */
  private static void checkKeyConditions(Operator previous, Operator current, String name)
      throws IncompatibleResumeException {
    boolean isEdited =
        previous.getAreKeyConditionsKnown()
            ? !previous.getKeyConditionsList().equals(current.getKeyConditionsList())
            : current.getKeyConditionsCount() > 0
                && !previous.getKeyFiltersList().containsAll(current.getKeyFiltersList());
    if (isEdited) {
      throw new IncompatibleResumeException(
          "it adds, changes or removes a condition on the keys of the %s, such as a HAVING. An excluded key would keep its last value, and an admitted one would lack its earlier events. Restore the condition, or set '%s' to 'true'"
              .formatted(name, ResumeOptions.ALLOW_STALE_ROWS));
    }
    if (!previous.getAreKeyConditionsKnown()
        && !current.getKeyFiltersList().containsAll(previous.getKeyFiltersList())) {
      throw new IncompatibleResumeException(
          "it changes or removes a filter on the keys of the %s, and the earlier release's plan does not show whether that was a HAVING. An admitted key would lack its earlier events. To accept that, set '%s' to 'true'"
              .formatted(name, ResumeOptions.ALLOW_STALE_ROWS));
    }
  }
}
