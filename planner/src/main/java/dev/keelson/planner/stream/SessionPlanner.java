package dev.keelson.planner.stream;

import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.window.SessionFunction;
import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.TimeShift;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.AggregateNode.Step;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.TimeBound;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Plans an aggregation per session of append-only rows, with one stored row per session and group.
 * That row has the keys, the session's start and end, and the partial states of the calls. The
 * reducer merges the rows whose intervals touch.
 */
final class SessionPlanner {
  private final AggregateNode aggregate;
  private final LogicalNode window;
  private final List<Integer> partitionColumns;

  /** The aggregate's input columns, as expressions over the window's output. */
  private final List<Expression> columns;

  /** The partition columns, then the aggregate's other keys except the session's bounds. */
  private final List<Expression> rowKeys = new ArrayList<>();

  private SessionPlanner(AggregateNode aggregate, LogicalNode window, List<Expression> columns) {
    this.aggregate = aggregate;
    this.window = window;
    this.columns = columns;
    this.partitionColumns = window.getOperator().getWindow().getPartitionColumnsList();
    partitionColumns.forEach(column -> rowKeys.add(window.getColumn(column)));
    listKeys().stream()
        .filter(key -> !readsBounds(key))
        .forEach(key -> Nodes.findOrAdd(rowKeys, key));
  }

  /** Returns a planner if each group of {@code node} is within one session, and can be merged. */
  static Optional<SessionPlanner> matchAggregate(LogicalNode node) {
    LogicalNode input = node.getInput(0);
    List<Expression> columns = input.getColumns();
    while (input.getKind() == PlanNode.KindCase.PROJECT
        && !input.getOperator().getProject().hasCondition()
        && Nodes.isDeterministic(input.getOperator())) {
      columns =
          Expressions.substituteAll(columns, input.getOperator().getProject()::getProjections);
      input = input.getInput(0);
    }
    return isSessionWindow(input)
        ? Optional.of(new SessionPlanner(node.getOperator().getAggregate(), input, columns))
            .filter(SessionPlanner::isApplicable)
        : Optional.empty();
  }

  static boolean isSessionWindow(LogicalNode node) {
    return node.getOperator().getWindow().getCallsCount() > 0
        && node.getOperator().getWindow().getCallsList().stream()
            .allMatch(
                call ->
                    SessionFunction.FUNCTIONS.contains(
                        BuiltInAggregate.getFunction(call.getFunction())));
  }

  static long getGapMicros(LogicalNode sessionWindow) {
    return sessionWindow
        .getOperator()
        .getWindow()
        .getCalls(0)
        .getFrameEnd()
        .getOffset()
        .getLiteral()
        .getLongValue();
  }

  LogicalNode getWindow() {
    return window;
  }

  private boolean isApplicable() {
    List<Expression> boundKeys = listKeys().stream().filter(this::readsBounds).toList();
    return !boundKeys.isEmpty()
        && boundKeys.stream().allMatch(Expression::hasColumnIndex)
        && listKeys().containsAll(rowKeys)
        && aggregate.getCallsList().stream().allMatch(this::isMergeable);
  }

  private boolean isMergeable(AggregateCall call) {
    return AggregateFunctions.isDecomposable(call)
        && call.getArgumentColumnsList().stream().map(columns::get).noneMatch(this::readsBounds)
        && !(call.hasFilterColumn() && readsBounds(columns.get(call.getFilterColumn())));
  }

  /**
   * Returns the aggregate's result.
   *
   * @param input the window's input
   * @param timeBound the bound of the window's time column, if the job has an effective watermark
   */
  StreamRelation planSessions(
      StreamNode.Builder operator, StreamRelation input, Optional<TimeBound> timeBound) {
    StreamRelation partials = aggregateIntervals(input);
    LogicalNode states = Bodies.createInput(0, partials.getTypes());
    int endColumn = rowKeys.size() + 1;
    List<AggregateCall> mergeCalls =
        AggregateSteps.listMergeCalls(endColumn + 1, aggregate.getCallsList());
    LogicalNode reducer =
        AggregateSteps.createStep(
            Step.INTERMEDIATE,
            appendSessionBounds(states),
            Nodes.concatenate(
                Nodes.listRange(0, rowKeys.size()),
                Nodes.listRange(states.getColumnCount(), states.getColumnCount() + 2)),
            mergeCalls);
    List<Integer> keyColumns = listKeys().stream().map(this::findStateColumn).toList();
    // A partial row has events up to two gaps before its end, and merges with those one gap
    // earlier.
    timeBound.ifPresent(
        bound ->
            operator
                .getIncrementalBuilder()
                .setListExpiry(
                    TimeBounds.widenSpan(bound, 3 * getGapMicros(window)).toBuilder()
                        .setColumnIndex(endColumn)));
    List<Integer> stateKeyColumns = Nodes.listRange(0, partitionColumns.size());
    return Bodies.maintainBody(
        operator,
        partials,
        stateKeyColumns,
        AggregateSteps.createStep(Step.FINAL, states, keyColumns, mergeCalls),
        reducer,
        stateKeyColumns.stream().map(keyColumns::indexOf).toList());
  }

  /** Combines the rows in each interval of one gap's length, which are always in one session. */
  private StreamRelation aggregateIntervals(StreamRelation input) {
    long gapMicros = getGapMicros(window);
    Expression time =
        window.getColumn(window.getOperator().getWindow().getOrder(0).getColumnIndex());
    Expression end = new TimeShift(time, gapMicros).toExpression();
    List<Expression> projections =
        new ArrayList<>(
            Nodes.concatenate(
                rowKeys, List.of(TimeShift.roundDown(time, gapMicros, 0), time, end)));
    List<AggregateCall> calls = new ArrayList<>();
    for (BuiltInAggregate function : List.of(BuiltInAggregate.MIN, BuiltInAggregate.MAX)) {
      Expression argument =
          Expressions.createColumn(rowKeys.size() + 1 + calls.size(), time.getType());
      calls.add(Nodes.createAggregateCall(function, time.getType(), List.of(argument)));
    }
    for (AggregateCall call : aggregate.getCallsList()) {
      AggregateCall.Builder moved = call.toBuilder().clearArgumentColumns();
      call.getArgumentColumnsList()
          .forEach(
              column ->
                  moved.addArgumentColumns(Nodes.findOrAdd(projections, columns.get(column))));
      if (call.hasFilterColumn()) {
        moved.setFilterColumn(Nodes.findOrAdd(projections, columns.get(call.getFilterColumn())));
      }
      calls.add(moved.build());
    }
    StreamRelation partials =
        AggregatePlanner.aggregatePartially(
            input.addProject(List.of(), projections),
            Nodes.listRange(0, rowKeys.size() + 1),
            calls);
    List<Expression> outputs = new ArrayList<>(partials.node().getColumns());
    outputs.remove(rowKeys.size());
    return partials.addProject(List.of(), outputs);
  }

  private LogicalNode appendSessionBounds(LogicalNode states) {
    List<Expression> interval = states.getColumns().subList(rowKeys.size(), rowKeys.size() + 2);
    WindowNode.Builder sessions =
        WindowNode.newBuilder()
            .addAllPartitionColumns(Nodes.listRange(0, partitionColumns.size()))
            .addOrder(Nodes.createSortKey(rowKeys.size()));
    for (BuiltInAggregate function :
        List.of(BuiltInAggregate.SESSION_START, BuiltInAggregate.SESSION_END)) {
      sessions
          .addCallsBuilder()
          .setFunction(
              Nodes.createAggregateCall(function, interval.getFirst().getType(), interval));
    }
    return Nodes.createWindow(states, sessions);
  }

  private int findStateColumn(Expression key) {
    if (!readsBounds(key)) {
      return rowKeys.indexOf(key);
    }
    int callIndex = key.getColumnIndex() - window.getInput(0).getColumnCount();
    BuiltInAggregate function =
        BuiltInAggregate.getFunction(
            window.getOperator().getWindow().getCalls(callIndex).getFunction());
    return rowKeys.size() + (function == BuiltInAggregate.SESSION_START ? 0 : 1);
  }

  private List<Expression> listKeys() {
    return aggregate.getKeyColumnsList().stream().map(columns::get).toList();
  }

  private boolean readsBounds(Expression expression) {
    return Expressions.findColumns(expression).length() > window.getInput(0).getColumnCount();
  }
}
