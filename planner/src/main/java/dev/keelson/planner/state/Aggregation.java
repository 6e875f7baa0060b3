package dev.keelson.planner.state;

import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * An operator that stores the intermediate states of aggregates, and in which an edit can add,
 * change or drop each aggregate by itself.
 *
 * @param storedTypes those of a stored row, without the weight
 * @param outputKeyCount the count of output columns that precede those of {@code aggregates}
 * @param isInputChanging whether the aggregated rows can be updated or deleted
 */
public record Aggregation(
    String operatorId,
    List<TypeDescriptor> storedTypes,
    int outputKeyCount,
    List<Aggregate> aggregates,
    boolean isInputChanging) {
  /** Names an aggregate in one plan by the output column of its operator. */
  public record AggregateId(String operatorId, int outputColumn) {}

  /**
   * One aggregate call of the script.
   *
   * @param digest covers the function and the derivation of its arguments and filter
   * @param finalCall computes the result from {@code stateColumns} of a stored row
   * @param distinctOperatorId the operator that removes the duplicates of a DISTINCT call
   */
  public record Aggregate(
      AggregateId id,
      String digest,
      AggregateCall finalCall,
      List<Integer> stateColumns,
      Optional<String> distinctOperatorId) {}

  /** Returns the stored columns that belong to no aggregate, such as the keys. */
  public List<Integer> listGroupColumns() {
    return IntStream.range(0, storedTypes.size())
        .filter(
            column ->
                aggregates.stream()
                    .noneMatch(aggregate -> aggregate.stateColumns().contains(column)))
        .boxed()
        .toList();
  }
}
