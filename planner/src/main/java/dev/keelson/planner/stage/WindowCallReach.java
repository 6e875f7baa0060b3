package dev.keelson.planner.stage;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.expression.Coercions;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.Optional;

/**
 * The rows beyond its own range that a window call reads when its partition is divided.
 *
 * @param precedingRowCount how many context rows it needs before the range
 * @param needsAllPeers whether a boundary must not divide the rows that tie in the window's order
 */
record WindowCallReach(
    Kind kind, int precedingRowCount, int followingRowCount, boolean needsAllPeers) {
  enum Kind {
    /** Reads the count of the preceding rows. */
    RANK,
    /** Reads only the context rows. */
    NEIGHBORS,
    /** Reads an aggregate of all rows on one or both sides. */
    SUMMARY
  }

  /** Each range receives this many context rows from every map task. */
  private static final int MAX_CONTEXT_ROW_COUNT = 100;

  /** No sum of fewer than 10^12 values of this precision overflows. */
  private static final int MAX_SUM_PRECISION = DataType.MAX_DECIMAL_PRECISION - 12;

  /** Returns nothing if {@code call} needs its whole partition in one task. */
  static Optional<WindowCallReach> findReach(WindowNode window, WindowCall call) {
    AggregateCall function = call.getFunction();
    BuiltInAggregate name = BuiltInAggregate.getFunction(function);
    if (!function.getClassName().isEmpty()
        || call.getExclusion() != WindowCall.Exclusion.EXCLUDE_NO_OTHER) {
      return Optional.empty();
    }
    return switch (name) {
      case ROW_NUMBER, RANK ->
          Optional.of(new WindowCallReach(Kind.RANK, 1, 0, name == BuiltInAggregate.RANK));
      case LAG -> findShiftReach(call, -1);
      case LEAD -> findShiftReach(call, 1);
      case COUNT, MIN, MAX, BOOL_AND, BOOL_OR ->
          findRowsFrameReach(call).or(() -> findSummaryReach(window, call));
      case SUM -> findSumReach(window, call);
      case AVG -> findAverageReach(call);
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> findRowsFrameReach(call);
      default -> Optional.empty();
    };
  }

  private static Optional<WindowCallReach> findShiftReach(WindowCall call, int direction) {
    boolean hasDistance = call.getFunction().getArgumentColumnsCount() > 1;
    if (call.getIgnoresNulls() || (hasDistance && !call.hasConstantDistance())) {
      return Optional.empty();
    }
    long distance = direction * (hasDistance ? call.getConstantDistance() : 1);
    return findNeighborReach(distance, distance);
  }

  /** Summaries and the frames of context rows are arbitrary subsets, which must not overflow. */
  private static Optional<WindowCallReach> findSumReach(WindowNode window, WindowCall call) {
    DataType type = TypeCodec.decodeType(call.getFunction().getArgumentTypes(0));
    return Coercions.isInteger(type)
            || (type.kind() == TypeKind.DECIMAL && type.precision() <= MAX_SUM_PRECISION)
        ? findRowsFrameReach(call).or(() -> findSummaryReach(window, call))
        : Optional.empty();
  }

  /** The frame of a context row may have one value, so every value must fit the result type. */
  private static Optional<WindowCallReach> findAverageReach(WindowCall call) {
    DataType type = TypeCodec.decodeType(call.getFunction().getArgumentTypes(0));
    DataType resultType = TypeCodec.decodeType(call.getFunction().getResultType());
    boolean canOverflow =
        type.kind() == TypeKind.DECIMAL
            && type.precision() - type.scale() > resultType.precision() - resultType.scale();
    return canOverflow ? Optional.empty() : findRowsFrameReach(call);
  }

  private static Optional<WindowCallReach> findRowsFrameReach(WindowCall call) {
    return call.getFrameUnit() == WindowCall.FrameUnit.ROWS
        ? findNeighborReach(getDistance(call.getFrameStart()), getDistance(call.getFrameEnd()))
        : Optional.empty();
  }

  /** Returns the signed row count from the current row, or {@code Long.MAX_VALUE} for no limit. */
  private static long getDistance(FrameBound bound) {
    if (bound.getKind() == FrameBound.Kind.CURRENT_ROW) {
      return 0;
    }
    if (!bound.hasOffset() || !Coercions.isInteger(Coercions.getType(bound.getOffset()))) {
      return Long.MAX_VALUE;
    }
    long rowCount = bound.getOffset().getLiteral().getLongValue();
    return bound.getKind() == FrameBound.Kind.PRECEDING ? -rowCount : rowCount;
  }

  private static Optional<WindowCallReach> findNeighborReach(long startDistance, long endDistance) {
    long minDistance = Math.min(0, Math.min(startDistance, endDistance));
    long maxDistance = Math.max(0, Math.max(startDistance, endDistance));
    return minDistance < -MAX_CONTEXT_ROW_COUNT || maxDistance > MAX_CONTEXT_ROW_COUNT
        ? Optional.empty()
        : Optional.of(
            new WindowCallReach(Kind.NEIGHBORS, (int) -minDistance, (int) maxDistance, false));
  }

  private static Optional<WindowCallReach> findSummaryReach(WindowNode window, WindowCall call) {
    AggregateCall function = call.getFunction();
    if (call.getFrameStart().hasOffset()
        || call.getFrameEnd().hasOffset()
        || function.getIsDistinct()
        || function.hasFilterColumn()
        || function.getArgumentColumnsCount() > 1) {
      return Optional.empty();
    }
    boolean includesPeers = call.getFrameUnit() != WindowCall.FrameUnit.ROWS;
    boolean isOnePeerGroup = includesPeers && window.getOrderCount() == 0;
    boolean readsPreceding =
        isOnePeerGroup || call.getFrameStart().getKind() != FrameBound.Kind.CURRENT_ROW;
    boolean readsFollowing =
        isOnePeerGroup || call.getFrameEnd().getKind() != FrameBound.Kind.CURRENT_ROW;
    return Optional.of(
        new WindowCallReach(
            Kind.SUMMARY,
            readsPreceding ? 1 : 0,
            readsFollowing ? 1 : 0,
            includesPeers && !(readsPreceding && readsFollowing)));
  }
}
