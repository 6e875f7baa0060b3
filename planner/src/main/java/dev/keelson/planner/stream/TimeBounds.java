package dev.keelson.planner.stream;

import com.google.common.math.LongMath;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.datetime.DateTimeConversions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.NodeAnalysis;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.TimeShift;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.TimeBound;
import dev.keelson.protocol.plan.TopRankNode;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Finds the columns that the effective watermark bounds from below in all later changes of a
 * relation, by column index; see {@code TimeBound} in {@code stream.proto}. Such a column is NULL
 * only in the rows of a finite source.
 */
final class TimeBounds extends NodeAnalysis<Map<Integer, TimeBound>> {
  private static final long DAY_MICROS = 86_400_000_000L;

  private static final long MAX_ZONE_OFFSET_MICROS = TimeUnit.HOURS.toMicros(18);

  /** The most by which a change to or from daylight saving time lengthens a period. */
  private static final long MAX_ZONE_CHANGE_MICROS = TimeUnit.HOURS.toMicros(2);

  /** A longer span stands for all earlier events. */
  private static final long MAX_JOIN_SPAN_MICROS = Long.MAX_VALUE / 4;

  /** The longest duration of each unit of {@code date_trunc}. */
  private static final Map<String, Long> UNIT_MICROS =
      Map.of(
          "SECOND",
          1_000_000L,
          "MINUTE",
          60_000_000L,
          "HOUR",
          3_600_000_000L,
          "DAY",
          DAY_MICROS,
          "WEEK",
          7 * DAY_MICROS,
          "MONTH",
          31 * DAY_MICROS,
          "QUARTER",
          92 * DAY_MICROS,
          "YEAR",
          366 * DAY_MICROS);

  private static final Map<String, String> UNIT_ALIASES =
      Map.of("YYYY", "YEAR", "YY", "YEAR", "MM", "MONTH", "MON", "MONTH", "DD", "DAY");

  private static final List<BuiltInScalar> CONVERSIONS =
      List.of(
          BuiltInScalar.CAST,
          BuiltInScalar.EXACT_CAST,
          BuiltInScalar.TO_DATE,
          BuiltInScalar.TO_TIMESTAMP);

  private final Sources sources;

  TimeBounds(Sources sources) {
    this.sources = sources;
  }

  /** Returns the bound among {@code columns} that expires first, indexed within {@code columns}. */
  Optional<TimeBound> findKeyExpiry(LogicalNode node, List<Integer> columns) {
    return chooseTightest(selectBounds(getResult(node), columns));
  }

  /** Returns a bound on the keys of a join that holds for the changes of both inputs. */
  Optional<TimeBound> findJoinKeyExpiry(LogicalNode node) {
    return chooseTightest(findJoinKeyBounds(node));
  }

  /** Prefers the smallest offset among the bounds, which all refer to one event time. */
  private static Optional<TimeBound> chooseTightest(Map<Integer, TimeBound> bounds) {
    return bounds.entrySet().stream()
        .min(Comparator.comparingLong(entry -> removeZone(entry.getValue()).getOffsetMicros()))
        .map(entry -> entry.getValue().toBuilder().setColumnIndex(entry.getKey()).build());
  }

  @Override
  protected Map<Integer, TimeBound> computeResult(LogicalNode node) {
    PlanNode operator = node.getOperator();
    return switch (node.getKind()) {
      case SCAN ->
          sources
              .findEventTime(node)
              .filter(Expression::hasColumnIndex)
              .map(time -> Map.of(time.getColumnIndex(), createBound(getUnitMicros(time), 1, 1)))
              .orElse(Map.of());
      case STREAM -> findTemporalJoinBounds(node);
      case PROJECT -> projectBounds(node.getInput(0), operator.getProject());
      case EXPAND ->
          intersectBounds(
              operator.getExpand().getProjectionsList().stream()
                  .map(project -> projectBounds(node.getInput(0), project))
                  .toList());
      case UNNEST -> retainBounds(node, Nodes.listRange(0, node.getInput(0).getColumnCount() - 1));
      case UNION ->
          sources.isFinite(node)
              ? Map.of()
              : intersectBounds(
                  node.getInputs().stream()
                      .filter(branch -> !sources.isFinite(branch))
                      .map(this::getResult)
                      .toList());
      case AGGREGATE ->
          selectBounds(getResult(node.getInput(0)), operator.getAggregate().getKeyColumnsList());
      case WINDOW -> findWindowBounds(node);
      case TOP_RANK -> findTopRankBounds(node);
      case SORT ->
          operator.getSort().hasLimit() || operator.getSort().getOffset() > 0
              ? Map.of()
              : getResult(node.getInput(0));
      case JOIN -> selectBounds(findJoinBounds(node), operator.getJoin().getOutputColumnsList());
      default -> Map.of();
    };
  }

  /**
   * A temporal join holds an event at most until the effective watermark passes its join time. That
   * time follows the time of any event behind the row by at most the bound's span minus its offset.
   */
  private Map<Integer, TimeBound> findTemporalJoinBounds(LogicalNode node) {
    StreamNode operator = node.getOperator().getStream();
    Map<Integer, TimeBound> bounds = new TreeMap<>(getResult(node.getInput(0)));
    if (!operator.hasTemporalJoin()
        || !(bounds.get(operator.getTemporalJoin().getKeyCount()) instanceof TimeBound time)
        || time.getSpanMicros() > MAX_JOIN_SPAN_MICROS) {
      return Map.of();
    }
    long delayMicros =
        Math.max(0, removeZone(time).getSpanMicros() - removeZone(time).getOffsetMicros());
    bounds.replaceAll(
        (_, bound) -> delayMicros == 0 ? bound : delayBound(removeZone(bound), delayMicros));
    return bounds;
  }

  private static TimeBound delayBound(TimeBound bound, long micros) {
    return widenSpan(bound, micros).toBuilder()
        .setOffsetMicros(bound.getOffsetMicros() + micros)
        .build();
  }

  /** Returns a bound that holds whatever the offset of the zone of {@code bound} is. */
  static TimeBound removeZone(TimeBound bound) {
    return bound.getTimeZone().isEmpty()
        ? bound
        : createBound(
            bound.getUnitMicros(),
            bound.getOffsetMicros() + bound.getInstantOffsetMicros() + MAX_ZONE_OFFSET_MICROS,
            widenSpan(bound, 2 * MAX_ZONE_OFFSET_MICROS).getSpanMicros());
  }

  /** Returns a bound on the output of a window beyond which its input rows are no longer needed. */
  Optional<TimeBound> findRowExpiry(LogicalNode node) {
    WindowNode window = node.getOperator().getWindow();
    OptionalLong lookbackMicros = WindowReach.findLookbackMicros(window.getCallsList());
    if (lookbackMicros.isEmpty()) {
      return chooseTightest(findSessionBounds(node));
    }
    return findListExpiry(node);
  }

  /**
   * Returns a bound on the input of a window. A partition whose rows have all passed it is unused.
   */
  Optional<TimeBound> findListExpiry(LogicalNode node) {
    List<WindowCall> calls = node.getOperator().getWindow().getCallsList();
    OptionalLong reachMicros =
        SessionPlanner.isSessionWindow(node)
            ? OptionalLong.of(SessionPlanner.getGapMicros(node))
            : WindowReach.findLookbackMicros(calls);
    return findOrderBound(node)
        .filter(_ -> reachMicros.isPresent())
        .map(
            bound ->
                widenSpan(bound, 2 * reachMicros.getAsLong()).toBuilder()
                    .setOffsetMicros(bound.getOffsetMicros() + reachMicros.getAsLong())
                    .build());
  }

  private Map<Integer, TimeBound> findWindowBounds(LogicalNode node) {
    WindowNode window = node.getOperator().getWindow();
    Map<Integer, TimeBound> bounds = retainBounds(node, window.getPartitionColumnsList());
    bounds.putAll(findSessionBounds(node));
    if (window.getCallsList().stream().allMatch(WindowReach::looksOnlyBackward)) {
      long lookbackMicros =
          WindowReach.findLookbackMicros(window.getCallsList()).orElse(Long.MAX_VALUE);
      findOrderBound(node)
          .ifPresent(bound -> bounds.put(bound.getColumnIndex(), widenSpan(bound, lookbackMicros)));
    }
    return bounds;
  }

  /** A change of a row affects only sessions that end at or after its time. */
  private Map<Integer, TimeBound> findSessionBounds(LogicalNode node) {
    int callIndex =
        node.getOperator().getWindow().getCallsList().stream()
            .map(call -> BuiltInAggregate.getFunction(call.getFunction()))
            .toList()
            .indexOf(BuiltInAggregate.SESSION_END);
    return findOrderBound(node)
        .filter(_ -> callIndex >= 0)
        .map(
            bound ->
                Map.of(
                    node.getInput(0).getColumnCount() + callIndex,
                    widenSpan(bound, SessionPlanner.getGapMicros(node))))
        .orElse(Map.of());
  }

  /** Returns the bound of a window's first order column, if that order is ascending. */
  Optional<TimeBound> findOrderBound(LogicalNode node) {
    return node.getOperator().getWindow().getOrderList().stream()
        .findFirst()
        .filter(key -> !key.getIsDescending())
        .flatMap(
            key ->
                Optional.ofNullable(getResult(node.getInput(0)).get(key.getColumnIndex()))
                    .map(bound -> bound.toBuilder().setColumnIndex(key.getColumnIndex()).build()));
  }

  /** A change of a row affects only the ranks of rows that follow it. */
  private Map<Integer, TimeBound> findTopRankBounds(LogicalNode node) {
    TopRankNode topRank = node.getOperator().getTopRank();
    Map<Integer, TimeBound> bounds = new TreeMap<>();
    if (topRank.getOrderCount() > 0 && !topRank.getOrder(0).getIsDescending()) {
      retainBounds(node, List.of(topRank.getOrder(0).getColumnIndex()))
          .forEach((column, bound) -> bounds.put(column, widenSpan(bound, Long.MAX_VALUE)));
    }
    bounds.putAll(retainBounds(node, topRank.getPartitionColumnsList()));
    return bounds;
  }

  /** Returns bounds by the index of a column among those of both inputs. */
  private Map<Integer, TimeBound> findJoinBounds(LogicalNode node) {
    JoinNode join = node.getOperator().getJoin();
    int probeCount = node.getInput(0).getColumnCount();
    Map<Integer, TimeBound> bounds = new TreeMap<>();
    if (!sources.isUnbounded(node.getInput(1))) {
      bounds.putAll(getResult(node.getInput(0)));
    } else if (!sources.isUnbounded(node.getInput(0))) {
      getResult(node.getInput(1))
          .forEach((column, bound) -> bounds.put(probeCount + column, bound));
    }
    findJoinKeyBounds(node)
        .forEach(
            (index, bound) -> {
              bounds.put(join.getProbeKeyColumns(index), bound);
              bounds.put(probeCount + join.getBuildKeyColumns(index), bound);
            });
    findInterval(node)
        .ifPresent(
            interval -> {
              TimeBound probe = removeZone(getBound(node.getInput(0), interval.probeColumn()));
              TimeBound build = removeZone(getBound(node.getInput(1), interval.buildColumn()));
              long probeOffset = probe.getOffsetMicros();
              long buildOffset = build.getOffsetMicros();
              long spanMicros =
                  widenSpan(
                          combineBounds(probe, build),
                          Math.max(0, interval.maxMicros()) - Math.min(0, interval.minMicros()))
                      .getSpanMicros();
              bounds.put(
                  interval.probeColumn(),
                  createBound(
                      1, Math.max(probeOffset, buildOffset + interval.maxMicros()), spanMicros));
              bounds.put(
                  probeCount + interval.buildColumn(),
                  createBound(
                      1, Math.max(buildOffset, probeOffset - interval.minMicros()), spanMicros));
            });
    // A column that the join pads with NULL has no bound.
    bounds
        .keySet()
        .removeIf(column -> Joins.emitsUnmatchedRows(join.getType(), column < probeCount ? 1 : 0));
    return bounds;
  }

  /** Returns the join's limits on the distance between two bounded timestamps, if it has both. */
  Optional<JoinInterval> findInterval(LogicalNode node) {
    return JoinInterval.listIntervals(node).stream()
        .filter(interval -> getResult(node.getInput(0)).containsKey(interval.probeColumn()))
        .filter(interval -> getResult(node.getInput(1)).containsKey(interval.buildColumn()))
        .findFirst();
  }

  private TimeBound getBound(LogicalNode node, int column) {
    return Objects.requireNonNull(getResult(node).get(column));
  }

  private Map<Integer, TimeBound> findJoinKeyBounds(LogicalNode node) {
    JoinNode join = node.getOperator().getJoin();
    return intersectBounds(
        List.of(
            selectBounds(getResult(node.getInput(0)), join.getProbeKeyColumnsList()),
            selectBounds(getResult(node.getInput(1)), join.getBuildKeyColumnsList())));
  }

  private Map<Integer, TimeBound> projectBounds(LogicalNode input, ProjectNode project) {
    Map<Integer, TimeBound> bounds = new TreeMap<>();
    for (int index = 0; index < project.getProjectionsCount(); index++) {
      int column = index;
      findBound(input, project.getProjections(column))
          .ifPresent(bound -> bounds.put(column, bound));
    }
    return bounds;
  }

  /**
   * Returns whether {@code field}, a field of a column of {@code node}, has the event time of a
   * scan.
   */
  private boolean isEventTimeField(LogicalNode node, Expression field) {
    PlanNode operator = node.getOperator();
    int column = Expressions.findColumns(field).nextSetBit(0);
    if (operator.hasScan()) {
      return sources
          .findEventTime(node)
          .filter(time -> listFieldPath(time).equals(listFieldPath(field)))
          .isPresent();
    }
    if (listFieldPath(field).isEmpty()) {
      return false;
    }
    if (operator.hasJoin() && !sources.isUnbounded(node.getInput(1))) {
      int inputColumn = operator.getJoin().getOutputColumns(column);
      return inputColumn < node.getInput(0).getColumnCount()
          && isEventTimeField(node.getInput(0), Expressions.remapColumns(field, _ -> inputColumn));
    }
    return operator.hasProject()
        && isEventTimeField(
            node.getInput(0),
            Expressions.substituteColumns(field, operator.getProject()::getProjections));
  }

  /**
   * Returns the column index and then the field indexes that {@code value} selects; for other
   * expressions, none.
   */
  private static List<Long> listFieldPath(Expression value) {
    List<Long> path = new ArrayList<>();
    Expression row = value;
    for (; Expressions.isCall(row, BuiltInScalar.FIELD); row = row.getCall().getArguments(0)) {
      path.addFirst(row.getCall().getArguments(1).getLiteral().getLongValue());
    }
    path.addFirst((long) row.getColumnIndex());
    return row.hasColumnIndex() ? path : List.of();
  }

  /** Returns the bound of the local time of {@code instant} in {@code zone}. */
  private Optional<TimeBound> findLocalBound(
      LogicalNode input, Expression instant, Expression zone) {
    Optional<ZoneId> zoneId =
        DateTimeConversions.findZone(zone.getLiteral().getBytesValue().toStringUtf8());
    return findBound(input, instant)
        .filter(_ -> zoneId.isPresent() && TimeShift.isTimestamp(instant))
        .map(TimeBounds::removeZone)
        .map(
            bound ->
                widenSpan(bound, MAX_ZONE_CHANGE_MICROS).toBuilder()
                    .setTimeZone(zoneId.orElseThrow().getId())
                    .setInstantOffsetMicros(bound.getOffsetMicros() - 1)
                    .setOffsetMicros(1)
                    .build());
  }

  /** {@code expression} is over the columns of {@code input}. */
  private Optional<TimeBound> findBound(LogicalNode input, Expression expression) {
    if (expression.hasColumnIndex()) {
      return Optional.ofNullable(getResult(input).get(expression.getColumnIndex()));
    }
    if (Expressions.isCall(expression, BuiltInScalar.FIELD)) {
      return isEventTimeField(input, expression)
          ? Optional.of(createBound(getUnitMicros(expression), 1, 1))
          : Optional.empty();
    }
    TimeShift shift = TimeShift.parseShift(expression);
    if (!shift.operand().equals(expression)) {
      return findBound(input, shift.operand())
          .map(
              bound ->
                  bound.toBuilder()
                      .setUnitMicros(1)
                      .setOffsetMicros(bound.getOffsetMicros() - shift.micros())
                      .build());
    }
    List<Expression> arguments = Expressions.getArguments(expression);
    if (Expressions.isCall(expression, BuiltInScalar.FROM_UTC_TIMESTAMP)) {
      return findLocalBound(input, arguments.getFirst(), arguments.getLast());
    }
    if (Expressions.isCall(expression, BuiltInScalar.TIMEZONE)
        && Expressions.getTypeKind(arguments.getLast().getType()) == TypeKind.TIMESTAMP_TZ) {
      return findLocalBound(input, arguments.getLast(), arguments.getFirst());
    }
    if (Expressions.isCall(expression, BuiltInScalar.DATE_BIN)
        && TimeShift.isConstantInterval(arguments.getFirst())
        && arguments.stream().skip(2).allMatch(origin -> origin.getLiteral().hasLongValue())) {
      return roundDown(
          input, arguments.get(1), arguments.getFirst().getLiteral().getLongValue(), expression);
    }
    if (arguments.size() == 1
        && CONVERSIONS.stream().anyMatch(function -> Expressions.isCall(expression, function))) {
      return roundDown(input, arguments.getFirst(), getUnitMicros(expression), expression);
    }
    if (Expressions.isCall(expression, BuiltInScalar.FLOOR)) {
      arguments = arguments.reversed();
    } else if (!Expressions.isCall(expression, BuiltInScalar.DATE_TRUNC)) {
      return Optional.empty();
    }
    String unit =
        arguments.getFirst().getLiteral().getBytesValue().toStringUtf8().toUpperCase(Locale.ROOT);
    Long stepMicros = UNIT_MICROS.get(UNIT_ALIASES.getOrDefault(unit, unit.replaceFirst("S$", "")));
    return stepMicros == null
        ? Optional.empty()
        : roundDown(input, arguments.getLast(), stepMicros, expression);
  }

  /** The session time zone is UTC, so every day of a TIMESTAMP_LTZ has 24 hours too. */
  private Optional<TimeBound> roundDown(
      LogicalNode input, Expression time, long stepMicros, Expression result) {
    if (!isPointInTime(time) || !isPointInTime(result)) {
      return Optional.empty();
    }
    long maxDecreaseMicros = Math.max(0, stepMicros - getUnitMicros(time));
    return findBound(input, time)
        .map(
            bound ->
                delayBound(bound, maxDecreaseMicros).toBuilder()
                    .setUnitMicros(getUnitMicros(result))
                    .build());
  }

  private static boolean isPointInTime(Expression value) {
    return TimeShift.isTimestamp(value) || getUnitMicros(value) == DAY_MICROS;
  }

  private static long getUnitMicros(Expression time) {
    return Expressions.getTypeKind(time.getType()) == TypeKind.DATE ? DAY_MICROS : 1;
  }

  /** Returns the bounds of the input's {@code columns}, at the same indexes. */
  private Map<Integer, TimeBound> retainBounds(LogicalNode node, List<Integer> columns) {
    Map<Integer, TimeBound> bounds = new TreeMap<>(getResult(node.getInput(0)));
    bounds.keySet().retainAll(columns);
    return bounds;
  }

  /** Returns the bounds of {@code columns}, by their indexes in that list. */
  private static Map<Integer, TimeBound> selectBounds(
      Map<Integer, TimeBound> bounds, List<Integer> columns) {
    Map<Integer, TimeBound> result = new TreeMap<>();
    for (int index = 0; index < columns.size(); index++) {
      TimeBound bound = bounds.get(columns.get(index));
      if (bound != null) {
        result.put(index, bound);
      }
    }
    return result;
  }

  /** Returns the weakest bound of each column that all {@code alternatives} bound. */
  private static Map<Integer, TimeBound> intersectBounds(
      List<Map<Integer, TimeBound>> alternatives) {
    Map<Integer, TimeBound> result = new TreeMap<>(alternatives.getFirst());
    for (Map<Integer, TimeBound> bounds : alternatives) {
      result.keySet().retainAll(bounds.keySet());
      bounds.forEach(
          (column, bound) ->
              result.computeIfPresent(column, (_, other) -> combineBounds(bound, other)));
    }
    return result;
  }

  /** Returns a bound for a column that has the values of two bounded columns. */
  private static TimeBound combineBounds(TimeBound first, TimeBound second) {
    if (!first.getTimeZone().equals(second.getTimeZone())
        || first.getInstantOffsetMicros() != second.getInstantOffsetMicros()) {
      return combineBounds(removeZone(first), removeZone(second));
    }
    long offsetMicros = Math.max(first.getOffsetMicros(), second.getOffsetMicros());
    return first.toBuilder()
        .setOffsetMicros(offsetMicros)
        .setSpanMicros(
            Math.max(
                widenSpan(first, offsetMicros - first.getOffsetMicros()).getSpanMicros(),
                widenSpan(second, offsetMicros - second.getOffsetMicros()).getSpanMicros()))
        .build();
  }

  /** Returns {@code bound} for rows that also depend on events up to {@code micros} earlier. */
  static TimeBound widenSpan(TimeBound bound, long micros) {
    return bound.toBuilder()
        .setSpanMicros(LongMath.saturatedAdd(bound.getSpanMicros(), micros))
        .build();
  }

  private static TimeBound createBound(long unitMicros, long offsetMicros, long spanMicros) {
    return TimeBound.newBuilder()
        .setUnitMicros(unitMicros)
        .setOffsetMicros(offsetMicros)
        .setSpanMicros(spanMicros)
        .build();
  }
}
