package dev.keelson.master.stream.edit;

import dev.keelson.columnar.DataType;
import dev.keelson.master.stream.edit.ComparedPlan.SinkColumn;
import dev.keelson.master.stream.resume.IncompatibleResumeException;
import dev.keelson.planner.state.Aggregation;
import dev.keelson.planner.state.Aggregation.Aggregate;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Matches the aggregates of two aggregations with the same groups. A sink column keeps its total,
 * so the aggregates of one column match first: by their meaning, and then by their function. The
 * others match only by their meaning.
 */
final class AggregateMatcher {
  private final ComparedPlan previousPlan;
  private final ComparedPlan currentPlan;
  private final Aggregation previous;
  private final Aggregation current;
  private final Map<Aggregate, Aggregate> sources = new HashMap<>();

  AggregateMatcher(
      ComparedPlan previousPlan,
      Aggregation previous,
      ComparedPlan currentPlan,
      Aggregation current) {
    this.previousPlan = previousPlan;
    this.currentPlan = currentPlan;
    this.previous = previous;
    this.current = current;
  }

  AggregationEdit matchAggregates(SinkMapping sinks) throws IncompatibleResumeException {
    Map<String, SinkColumn> formerColumns = previousPlan.indexSharedColumns(sinks);
    for (Map.Entry<String, SinkColumn> column : currentPlan.indexSharedColumns(sinks).entrySet()) {
      if (formerColumns.get(column.getKey()) instanceof SinkColumn formerColumn) {
        matchColumn(
            selectAggregates(previous, formerColumn), selectAggregates(current, column.getValue()));
      }
    }
    for (Aggregate aggregate : current.aggregates()) {
      findEqualAggregate(previous.aggregates(), aggregate)
          .ifPresent(source -> sources.putIfAbsent(aggregate, source));
      boolean isKept =
          sources.get(aggregate) instanceof Aggregate source
              && source.digest().equals(aggregate.digest());
      if (!isKept && current.isInputChanging()) {
        throw new IncompatibleResumeException(
            "%s is new or has another formula, and its input rows can be updated or deleted. Such a change of an earlier row would take back a value that the aggregate has never added. Compute it in a new job"
                .formatted(currentPlan.formatAggregate(aggregate.id())));
      }
    }
    return new AggregationEdit(previous, current, sources);
  }

  private static List<Aggregate> selectAggregates(Aggregation aggregation, SinkColumn column) {
    return aggregation.aggregates().stream()
        .filter(aggregate -> column.aggregateIds().contains(aggregate.id()))
        .toList();
  }

  private static Optional<Aggregate> findEqualAggregate(
      List<Aggregate> candidates, Aggregate aggregate) {
    return candidates.stream()
        .filter(candidate -> candidate.digest().equals(aggregate.digest()))
        .findFirst();
  }

  private void matchColumn(List<Aggregate> formerAggregates, List<Aggregate> aggregates)
      throws IncompatibleResumeException {
    for (Aggregate aggregate : aggregates) {
      List<Aggregate> candidates =
          listUnmatchedCalls(formerAggregates, aggregates, aggregate.finalCall());
      if (findEqualAggregate(formerAggregates, aggregate).orElse(null)
          instanceof Aggregate source) {
        addSource(aggregate, source);
      } else if (candidates.size() == 1
          && listUnmatchedCalls(aggregates, formerAggregates, aggregate.finalCall())
              .equals(List.of(aggregate))) {
        checkStateTypes(aggregate, candidates.getFirst());
        addSource(aggregate, candidates.getFirst());
      }
    }
  }

  /**
   * Returns those of {@code aggregates} that call the function of {@code call} and equal none of
   * {@code others}. A DISTINCT aggregate cannot change its formula, because it would count a value
   * again.
   */
  private static List<Aggregate> listUnmatchedCalls(
      List<Aggregate> aggregates, List<Aggregate> others, AggregateCall call) {
    return aggregates.stream()
        .filter(
            aggregate ->
                aggregate.finalCall().getFunctionName().equals(call.getFunctionName())
                    && aggregate.finalCall().getClassName().equals(call.getClassName())
                    && aggregate.distinctOperatorId().isEmpty()
                    && findEqualAggregate(others, aggregate).isEmpty())
        .toList();
  }

  private void addSource(Aggregate aggregate, Aggregate source) throws IncompatibleResumeException {
    Aggregate other = sources.put(aggregate, source);
    if (other != null && !other.equals(source)) {
      throw new IncompatibleResumeException(
          "%s would continue two totals: %s, and %s. Give the columns different formulas"
              .formatted(
                  currentPlan.formatAggregate(aggregate.id()),
                  previousPlan.formatAggregate(other.id()),
                  previousPlan.formatAggregate(source.id())));
    }
  }

  private void checkStateTypes(Aggregate aggregate, Aggregate source)
      throws IncompatibleResumeException {
    List<DataType> types = TypeCodec.decodeTypes(aggregate.finalCall().getArgumentTypesList());
    List<DataType> formerTypes = TypeCodec.decodeTypes(source.finalCall().getArgumentTypesList());
    boolean hasSameUnit =
        switch (BuiltInAggregate.getFunction(aggregate.finalCall())) {
          case COUNT -> true;
          case SUM, AVG ->
              types.getFirst().scale() == formerTypes.getFirst().scale()
                  && types.getFirst().isFloatingPoint() == formerTypes.getFirst().isFloatingPoint();
          default -> types.equals(formerTypes);
        };
    if (!hasSameUnit
        || !aggregate.finalCall().getResultType().equals(source.finalCall().getResultType())
        || !listStateTypes(current, aggregate).equals(listStateTypes(previous, source))) {
      throw new IncompatibleResumeException(
          "%s has the argument types %s, but its total was computed from %s. Cast the arguments to those types"
              .formatted(currentPlan.formatAggregate(aggregate.id()), types, formerTypes));
    }
  }

  private static List<TypeDescriptor> listStateTypes(Aggregation aggregation, Aggregate aggregate) {
    return aggregate.stateColumns().stream().map(aggregation.storedTypes()::get).toList();
  }
}
