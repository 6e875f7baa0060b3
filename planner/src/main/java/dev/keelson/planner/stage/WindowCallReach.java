package dev.keelson.planner.stage;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.expression.Coercions;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.DistantRows;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.List;
import java.util.Optional;

/**
 * The rows beyond its own range that a window call reads when its partition is divided.
 *
 * @param precedingRowCount how many context rows it needs before the range
 * @param needsAllPeers whether a boundary must not divide the rows that tie in the window's order
 * @param distantRows further context rows, on a side whose row count is positive
 */
record WindowCallReach(
    Kind kind,
    int precedingRowCount,
    int followingRowCount,
    boolean needsAllPeers,
    List<DistantRows> distantRows) {
  WindowCallReach(Kind kind, int precedingRowCount, int followingRowCount, boolean needsAllPeers) {
    this(kind, precedingRowCount, followingRowCount, needsAllPeers, List.of());
  }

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
      case FIRST_VALUE, LAST_VALUE -> findRowsFrameReach(call).or(() -> findValueReach(call));
      case NTH_VALUE -> findRowsFrameReach(call);
      default -> Optional.empty();
    };
  }

  private static Optional<WindowCallReach> findShiftReach(WindowCall call, int direction) {
    boolean hasDistance = call.getFunction().getArgumentColumnsCount() > 1;
    if (hasDistance && !call.hasConstantDistance()) {
      return Optional.empty();
    }
    long distance = direction * (hasDistance ? call.getConstantDistance() : 1);
    Optional<WindowCallReach> reach = findNeighborReach(distance, distance);
    return !call.getIgnoresNulls() || distance == 0
        ? reach
        : reach.map(
            found ->
                found.addDistantRows(
                    false, List.of(selectRows(call, distance < 0, false, Math.abs(distance)))));
  }

  /**
   * Covers FIRST_VALUE and LAST_VALUE over a frame with an unbounded end. The result is in the
   * range or among its neighbors, or is the nearest value beyond those, or is at the partition's
   * edge.
   */
  private static Optional<WindowCallReach> findValueReach(WindowCall call) {
    boolean includesPeers = call.getFrameUnit() != WindowCall.FrameUnit.ROWS;
    List<FrameBound> bounds = List.of(call.getFrameStart(), call.getFrameEnd());
    // A frame has at most one offset here, or one that is too large.
    long distance =
        bounds.stream()
            .filter(FrameBound::hasOffset)
            .mapToLong(WindowCallReach::getDistance)
            .max()
            .orElse(0);
    if (bounds.stream().filter(FrameBound::hasOffset).count() > (includesPeers ? 0 : 1)) {
      return Optional.empty();
    }
    boolean isFirst =
        BuiltInAggregate.getFunction(call.getFunction()) == BuiltInAggregate.FIRST_VALUE;
    boolean needsAllPeers =
        includesPeers
            && bounds.stream().anyMatch(bound -> bound.getKind() == FrameBound.Kind.CURRENT_ROW);
    long rowCount = Math.abs(distance) + 1;
    return findNeighborReach(-rowCount, rowCount)
        .filter(_ -> rowCount > 0)
        .map(
            reach ->
                reach.addDistantRows(
                    needsAllPeers,
                    List.of(
                        selectRows(call, true, false, rowCount),
                        selectRows(call, false, false, rowCount),
                        selectRows(call, isFirst, true, 1))));
  }

  private static DistantRows selectRows(
      WindowCall call, boolean isPreceding, boolean isAtEdge, long rowCount) {
    DistantRows.Builder rows =
        DistantRows.newBuilder()
            .setIsPreceding(isPreceding)
            .setIsAtEdge(isAtEdge)
            .setRowCount((int) rowCount);
    if (call.getIgnoresNulls()) {
      rows.setNotNullColumn(call.getFunction().getArgumentColumns(0));
    }
    return rows.build();
  }

  private WindowCallReach addDistantRows(boolean keepsPeers, List<DistantRows> rows) {
    return new WindowCallReach(kind, precedingRowCount, followingRowCount, keepsPeers, rows);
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
