package dev.keelson.master.stream.resume;

import com.google.common.collect.Sets;
import dev.keelson.protocol.plan.StateDescription;
import dev.keelson.protocol.plan.StateDescription.Operator;
import dev.keelson.protocol.plan.StateDescription.Origin;
import dev.keelson.protocol.plan.StreamPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Assigns each stateful operator of a plan the state of the previous plan's operator that computes
 * the same. Input filters may change, so they only distinguish operators, or inputs of one
 * operator, that are otherwise equal.
 */
public final class OperatorMatcher {
  private final StreamPlan plan;
  private final StateDescription previous;
  private final StateDescription current;
  private final Map<String, Operator> matchesByNewId = new HashMap<>();

  public OperatorMatcher(StreamPlan plan, StateDescription previous, StateDescription current) {
    this.plan = plan;
    this.previous = previous;
    this.current = current;
  }

  /** Returns the new id of each previous operator whose state is still used. */
  Map<String, String> matchOperators() throws IncompatibleResumeException {
    return matchOperators(false);
  }

  /**
   * With {@code allowsNewOperators}, omits each operator for which the previous plan has no
   * candidate left.
   */
  public Map<String, String> matchOperators(boolean allowsNewOperators)
      throws IncompatibleResumeException {
    Map<String, List<Operator>> oldGroups = groupByDigest(previous);
    groupByDigest(current)
        .forEach((digest, group) -> matchGroup(oldGroups.getOrDefault(digest, List.of()), group));
    Map<String, String> newIdsByOldId = new HashMap<>();
    // The first operator with a difference has the cause; its consumers differ as a consequence.
    for (Operator operator : current.getOperatorsList()) {
      if (allowsNewOperators
          && !matchesByNewId.containsKey(operator.getOperatorId())
          && matchesByNewId
              .values()
              .containsAll(oldGroups.getOrDefault(operator.getDigest(), List.of()))) {
        continue;
      }
      if (!oldGroups.containsKey(operator.getDigest())) {
        throw createMissingStateError(plan, operator);
      }
      Operator match = matchesByNewId.get(operator.getOperatorId());
      if (match == null || !hasSameOrigins(match, operator, newIdsByOldId)) {
        throw new IncompatibleResumeException(
            ("the state of the %s cannot be identified, because operators or inputs that differ only in their filters were added, reordered or edited together."
                    + " Keep their order, and change the filter of only one per resume")
                .formatted(formatOperator(plan, operator)));
      }
      newIdsByOldId.put(match.getOperatorId(), operator.getOperatorId());
    }
    return newIdsByOldId;
  }

  public static IncompatibleResumeException createMissingStateError(
      StreamPlan plan, Operator operator) {
    return new IncompatibleResumeException(
        ("the %s is new, or its keys, functions or input expressions have changed, so the checkpoint has no state for it."
                + " Resume with the unchanged script")
            .formatted(formatOperator(plan, operator)));
  }

  /** Returns whether only filters distinguish two operators, or two inputs of an operator. */
  public static boolean dependsOnFilters(StateDescription description) {
    return groupByDigest(description).size() < description.getOperatorsCount()
        || description.getOperatorsList().stream()
            .anyMatch(
                operator ->
                    operator.getOriginsList().stream()
                        .anyMatch(origin -> !findOwnFilters(operator, origin).isEmpty()));
  }

  static String formatOperator(StreamPlan plan, Operator operator) {
    return StatefulOperator.listOperators(plan).stream()
        .filter(each -> each.getId().equals(operator.getOperatorId()))
        .findFirst()
        .orElseThrow()
        .formatDescription();
  }

  private static Map<String, List<Operator>> groupByDigest(StateDescription description) {
    return description.getOperatorsList().stream()
        .collect(Collectors.groupingBy(Operator::getDigest));
  }

  private void matchGroup(List<Operator> oldGroup, List<Operator> newGroup) {
    List<Operator> unmatchedOld = new ArrayList<>(oldGroup);
    List<Operator> unmatchedNew = new ArrayList<>(newGroup);
    matchEqualFilters(unmatchedOld, Set.of(), unmatchedNew, Set.of());
    if (oldGroup.size() != newGroup.size()) {
      return;
    }
    matchEqualFilters(
        unmatchedOld,
        findCommonFilters(oldGroup.stream().map(Operator::getFiltersList)),
        unmatchedNew,
        findCommonFilters(newGroup.stream().map(Operator::getFiltersList)));
    if (unmatchedNew.size() == 1) {
      matchesByNewId.put(unmatchedNew.getFirst().getOperatorId(), unmatchedOld.getFirst());
    }
    // Another order may be an edit that gives one operator the former filter of another.
    for (int index = 0; index < newGroup.size(); index++) {
      String id = newGroup.get(index).getOperatorId();
      if (!Objects.equals(oldGroup.get(index), matchesByNewId.get(id))) {
        matchesByNewId.remove(id);
      }
    }
  }

  /**
   * Matches, and removes from both lists, the operators whose filters are equal apart from the
   * ignored ones.
   */
  private void matchEqualFilters(
      List<Operator> unmatchedOld,
      Set<String> ignoredOld,
      List<Operator> unmatchedNew,
      Set<String> ignoredNew) {
    Map<Set<String>, List<Operator>> oldByFilters = groupByFilters(unmatchedOld, ignoredOld);
    groupByFilters(unmatchedNew, ignoredNew)
        .forEach(
            (filters, operators) -> {
              List<Operator> matches = oldByFilters.getOrDefault(filters, List.of());
              if (matches.size() == operators.size()) {
                for (int index = 0; index < matches.size(); index++) {
                  matchesByNewId.put(operators.get(index).getOperatorId(), matches.get(index));
                }
                unmatchedOld.removeAll(matches);
                unmatchedNew.removeAll(operators);
              }
            });
  }

  private static Map<Set<String>, List<Operator>> groupByFilters(
      List<Operator> operators, Set<String> ignoredFilters) {
    return operators.stream()
        .collect(
            Collectors.groupingBy(
                operator ->
                    Sets.difference(Set.copyOf(operator.getFiltersList()), ignoredFilters)));
  }

  /** Two edited inputs from one table, as in a self-join, may have been exchanged. */
  private static boolean hasSameOrigins(
      Operator oldOperator, Operator newOperator, Map<String, String> newIdsByOldId) {
    Set<String> editedDigests = new HashSet<>();
    for (int index = 0; index < newOperator.getOriginsCount(); index++) {
      Origin oldOrigin = oldOperator.getOrigins(index);
      Origin newOrigin = newOperator.getOrigins(index);
      boolean isEdited =
          !oldOrigin.getFiltersList().equals(newOrigin.getFiltersList())
              && !findOwnFilters(oldOperator, oldOrigin)
                  .equals(findOwnFilters(newOperator, newOrigin));
      if (!newIdsByOldId
              .getOrDefault(oldOrigin.getOperatorId(), "")
              .equals(newOrigin.getOperatorId())
          || (isEdited && !editedDigests.add(newOrigin.getDigest()))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the filters that distinguish {@code origin} from the operator's other inputs of its
   * table.
   */
  private static Set<String> findOwnFilters(Operator operator, Origin origin) {
    return Sets.difference(
        Set.copyOf(origin.getFiltersList()),
        findCommonFilters(
            operator.getOriginsList().stream()
                .filter(other -> other.getDigest().equals(origin.getDigest()))
                .map(Origin::getFiltersList)));
  }

  private static Set<String> findCommonFilters(Stream<List<String>> filterLists) {
    return filterLists
        .map(Set::copyOf)
        .reduce((left, right) -> Set.copyOf(Sets.intersection(left, right)))
        .orElse(Set.of());
  }
}
