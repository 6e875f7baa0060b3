package dev.keelson.planner.stream;

import static java.util.Objects.requireNonNull;

import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.TimeShift;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.AggregateNode.Step;
import dev.keelson.protocol.plan.ExpandNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.TimeBound;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Plans an aggregation by overlapping windows. It aggregates each row once, into the slice of rows
 * that are in the same windows. The key of a slice is the group keys that are no window times, the
 * time of its first window, and the time limit if there is one.
 */
final class SlicePlanner {
  private final LogicalNode aggregate;
  private final WindowCopies copies;
  private final List<Integer> keyColumns;
  private final List<AggregateCall> calls;

  // Columns of the first copies.
  private final List<Integer> groupColumns;
  private final int timeColumn;

  private final int sliceKeyCount;

  private SlicePlanner(LogicalNode aggregate, WindowCopies copies) {
    this.aggregate = aggregate;
    this.copies = copies;
    keyColumns = aggregate.getOperator().getAggregate().getKeyColumnsList();
    calls = aggregate.getOperator().getAggregate().getCallsList();
    groupColumns =
        keyColumns.stream().filter(column -> !copies.windowShifts().containsKey(column)).toList();
    timeColumn =
        keyColumns.stream().filter(copies.windowShifts()::containsKey).findFirst().orElseThrow();
    sliceKeyCount = groupColumns.size() + (copies.hasTimeLimit() ? 2 : 1);
  }

  /** Matches if a key is a time of the window, and no call reads one. */
  static Optional<SlicePlanner> matchAggregate(LogicalNode node) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    if (aggregate.getCallsCount() == 0 || !AggregateSteps.isDecomposable(node)) {
      return Optional.empty();
    }
    List<Integer> operands = AggregateSteps.listOperandColumns(aggregate.getCallsList());
    return WindowCopies.matchNode(node.getInput(0))
        .filter(
            copies ->
                aggregate.getKeyColumnsList().stream().anyMatch(copies.windowShifts()::containsKey)
                    && operands.stream().noneMatch(copies.windowShifts()::containsKey))
        .map(copies -> new SlicePlanner(node, copies));
  }

  WindowCopies getCopies() {
    return copies;
  }

  /**
   * Returns the bound on a slice's key at which its last window is final. Returns nothing if
   * another key could make a group final before its window, because later operators rely on that
   * bound too.
   */
  Optional<TimeBound> findSliceExpiry(TimeBounds timeBounds) {
    Map<Integer, TimeBound> bounds = timeBounds.getResult(aggregate.getInput(0));
    TimeBound windowBound = bounds.get(timeColumn);
    if (windowBound == null) {
      return Optional.empty();
    }
    for (int column : groupColumns) {
      TimeBound bound = bounds.get(column);
      Long limitShift = copies.limitShifts().get(column);
      if (bound != null
          && (limitShift == null
              || !bound.getTimeZone().equals(windowBound.getTimeZone())
              || limitShift + bound.getOffsetMicros()
                  < getShift(timeColumn) + windowBound.getOffsetMicros())) {
        return Optional.empty();
      }
    }
    long extentMicros = (copies.windowCount() - 1) * copies.slideMicros();
    return Optional.of(
        TimeBounds.widenSpan(windowBound, extentMicros).toBuilder()
            .setColumnIndex(groupColumns.size())
            .setOffsetMicros(windowBound.getOffsetMicros() + extentMicros)
            .build());
  }

  /**
   * Returns the rows of the aggregation once they are final. The state has only the slices.
   *
   * @param operator has the id and the result of {@link #findSliceExpiry}
   */
  StreamRelation planFinalWindows(StreamNode.Builder operator, StreamRelation firstCopies) {
    StreamRelation slices = aggregateSlices(firstCopies);
    LogicalNode states = Bodies.createInput(0, slices.getTypes());
    operator
        .getKeyConditionsBuilder()
        .addAllConjuncts(
            Expressions.substituteAll(
                aggregate.getKeyConditions(), listAggregateKeys(states)::get));
    operator
        .getIncrementalBuilder()
        .addInputs(Bodies.describeInput(slices, Nodes.listRange(0, sliceKeyCount), false))
        .setReducer(
            Bodies.encodeBody(
                AggregateSteps.mergeStates(Step.INTERMEDIATE, states, sliceKeyCount, calls)))
        .setBody(Bodies.encodeBody(mergeWindows(Step.FINAL, states)))
        .getSlicedWindowsBuilder()
        .setGroupKeyCount(groupColumns.size())
        .setSlideMicros(copies.slideMicros())
        .setWindowCount(copies.windowCount())
        .setHasTimeLimit(copies.hasTimeLimit());
    return StreamRelation.createOutput(
        operator,
        aggregate.getTypes(),
        false,
        groupColumns.stream().map(keyColumns::indexOf).toList(),
        List.of(slices.partitionBy(Nodes.listRange(0, groupColumns.size()))));
  }

  /** Returns partial states of the aggregation, for which each task copies its slices. */
  StreamRelation planWindowStates(StreamRelation firstCopies) {
    LogicalNode slices = aggregateSlices(firstCopies).node();
    Expression time = slices.getColumn(groupColumns.size());
    ExpandNode.Builder expand = ExpandNode.newBuilder();
    for (int index = 0; index < copies.windowCount(); index++) {
      expand
          .addProjectionsBuilder()
          .addAllProjections(slices.getColumns())
          .setProjections(
              groupColumns.size(),
              new TimeShift(time, index * copies.slideMicros()).toExpression());
    }
    LogicalNode windows =
        LogicalNode.create(PlanNode.newBuilder().setExpand(expand), slices.getTypes(), slices)
            .setName(slices.getName());
    if (copies.hasTimeLimit()) {
      Expression limit = slices.getColumn(groupColumns.size() + 1);
      windows =
          windows.addFilter(
              List.of(
                  Expressions.createCall(
                      BuiltInScalar.LESS_OR_EQUAL, Expressions.BOOLEAN, time, limit)));
    }
    return new StreamRelation(mergeWindows(Step.PARTIAL_MERGE, windows), false, null);
  }

  private StreamRelation aggregateSlices(StreamRelation firstCopies) {
    StreamRelation rows = firstCopies;
    List<Integer> sliceColumns = Nodes.concatenate(groupColumns, List.of(timeColumn));
    if (copies.hasTimeLimit()) {
      List<Expression> columns = rows.node().getColumns();
      columns.add(new TimeShift(columns.removeLast(), getShift(timeColumn)).toExpression());
      rows = rows.addProject(List.of(), columns);
      sliceColumns.add(columns.size() - 1);
    }
    return AggregatePlanner.aggregatePartially(rows, sliceColumns, calls);
  }

  /** Merges slices, each with the time of one of its windows, by the keys of the aggregation. */
  private LogicalNode mergeWindows(Step step, LogicalNode slices) {
    List<Expression> columns = listAggregateKeys(slices);
    columns.addAll(slices.getColumns().subList(sliceKeyCount, slices.getColumnCount()));
    return AggregateSteps.mergeStates(step, slices.addProject(columns), keyColumns.size(), calls);
  }

  private List<Expression> listAggregateKeys(LogicalNode slices) {
    Expression time = slices.getColumn(groupColumns.size());
    List<Expression> columns = new ArrayList<>();
    for (int column : keyColumns) {
      columns.add(
          groupColumns.contains(column)
              ? slices.getColumn(groupColumns.indexOf(column))
              : new TimeShift(time, getShift(column) - getShift(timeColumn)).toExpression());
    }
    return columns;
  }

  private long getShift(int column) {
    return requireNonNull(copies.windowShifts().get(column));
  }
}
