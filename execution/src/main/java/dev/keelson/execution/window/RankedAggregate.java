package dev.keelson.execution.window;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.aggregation.Accumulators;
import dev.keelson.execution.aggregation.Percentile;
import dev.keelson.execution.aggregation.RetractableAccumulator;
import dev.keelson.execution.sort.SortedRows;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Percentiles, MODE, MAX_BY, MIN_BY and DISTINCT aggregates over moving frames. It sorts the
 * arguments of all rows once, and counts the {@link ValueRanks} of the rows in the frame.
 */
final class RankedAggregate implements MovingAggregate {
  static final Set<BuiltInAggregate> PERCENTILES =
      Set.of(
          BuiltInAggregate.MEDIAN,
          BuiltInAggregate.PERCENTILE_CONT,
          BuiltInAggregate.PERCENTILE_DISC);
  private static final Set<BuiltInAggregate> SELECTIONS =
      Set.of(BuiltInAggregate.MODE, BuiltInAggregate.MAX_BY, BuiltInAggregate.MIN_BY);
  private static final int[] FIRST_GROUP = {0};

  /** EXCLUDE TIES leaves the current row, and the rows before and after its peers. */
  private static final int MAX_PART_COUNT = 3;

  /** Derives a function's result from the counts. */
  private interface ResultFunction {
    /** Receives a rank whose count has become 1 or, unless {@code isEntering}, 0. */
    default void changeDistinctRank(int rank, boolean isEntering) {}

    void appendResult(ColumnBuilder results);
  }

  private final FrameArguments arguments;
  private final ValueRanks ranks;
  private final MemoryReservation reservation;
  private final RankCounts counts;
  private final ResultFunction function;
  private final SortedRows rows;

  /**
   * If the values are not in memory, the row that entered the frame last for each rank. Otherwise
   * empty.
   */
  private final int[] lastRowsByRank;

  // The counts cover the rows [start, end) of each part of a frame.
  private final int[] starts = new int[MAX_PART_COUNT];
  private final int[] ends = new int[MAX_PART_COUNT];

  private RankedAggregate(
      FrameArguments arguments, SortedRows rows, ValueRanks ranks, MemoryReservation reservation) {
    this.rows = rows;
    this.arguments = arguments;
    this.ranks = ranks;
    this.reservation = reservation;
    AggregateCall call = arguments.getCall();
    int rankCount = ranks.getRankCount();
    lastRowsByRank = new int[ranks.hasValues() ? 0 : rankCount];
    if (call.getIsDistinct()) {
      counts = new RankCounts(rankCount, RankCounts.Summary.NONE);
      function = new DistinctFunction(call);
    } else if (BuiltInAggregate.getFunction(call) == BuiltInAggregate.MODE) {
      counts = new RankCounts(rankCount, RankCounts.Summary.MAXIMUM);
      function = results -> appendFirstArgument(counts.findMostFrequentRank(), results);
    } else if (PERCENTILES.contains(BuiltInAggregate.getFunction(call))) {
      counts = new RankCounts(rankCount, RankCounts.Summary.SUM);
      Percentile percentile = new Percentile(call);
      function = results -> appendPercentile(percentile, results);
    } else {
      counts = new RankCounts(rankCount, RankCounts.Summary.SUM);
      function =
          results -> appendFirstArgument(counts.getSize() == 0 ? 0 : counts.findRank(0), results);
    }
  }

  /**
   * Returns nothing if the ranks do not fit in memory.
   *
   * @param mayExceedShare whether the ranks may take memory beyond the task's share
   */
  static Optional<MovingAggregate> tryCreate(
      FrameArguments arguments,
      SortedRows rows,
      List<DataType> types,
      OperatorContext context,
      boolean mayExceedShare) {
    MemoryReservation reservation = context.createReservation("Window value ranks");
    long byteCount = (long) ValueRanks.BYTES_PER_ROW * rows.getRowCount();
    if (!reservation.tryResize(byteCount)
        && !(mayExceedShare && tryExceedShare(reservation, byteCount))) {
      reservation.close();
      return Optional.empty();
    }
    return Optional.of(
        new RankedAggregate(
            arguments,
            rows,
            ValueRanks.rankRows(arguments, rows, types, reservation, context),
            reservation));
  }

  private static boolean tryExceedShare(MemoryReservation reservation, long byteCount) {
    try {
      reservation.resize(byteCount);
      return true;
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.OUT_OF_MEMORY) {
        throw e;
      }
      return false;
    }
  }

  static boolean isSupported(AggregateCall call) {
    BuiltInAggregate function = BuiltInAggregate.getFunction(call);
    return call.getIsDistinct()
        ? Accumulators.isRetractable(call)
        : call.getClassName().isEmpty()
            && (PERCENTILES.contains(function) || SELECTIONS.contains(function));
  }

  @Override
  public Column aggregateFrames(Frames frames) {
    return aggregateParts(List.of(frames));
  }

  /** Aggregates, for each index, the rows at that index of all {@code parts}. */
  Column aggregateParts(List<Frames> parts) {
    int frameCount = parts.getFirst().starts().length;
    ColumnBuilder results = arguments.createResultBuilder(frameCount);
    for (int index = 0; index < frameCount; index++) {
      for (int part = 0; part < parts.size(); part++) {
        movePart(part, parts.get(part).starts()[index], parts.get(part).ends()[index]);
      }
      function.appendResult(results);
    }
    return results.build();
  }

  private void movePart(int part, int newStart, int newEnd) {
    int start = starts[part];
    int end = ends[part];
    countRows(start, Math.min(newStart, end), -1);
    countRows(Math.max(newEnd, start), end, -1);
    countRows(newStart, Math.min(start, newEnd), 1);
    countRows(Math.max(newStart, end), newEnd, 1);
    starts[part] = newStart;
    ends[part] = newEnd;
  }

  private void countRows(int firstRow, int endRow, int change) {
    for (int row = firstRow; row < endRow; row++) {
      int rank = ranks.getRank(row);
      if (rank == ValueRanks.IGNORED) {
        continue;
      }
      if (change > 0 && !ranks.hasValues()) {
        lastRowsByRank[rank] = row;
      }
      if (counts.changeCount(rank, change) == Math.max(0, change)) {
        function.changeDistinctRank(rank, change > 0);
      }
    }
  }

  private void appendFirstArgument(int rank, ColumnBuilder results) {
    if (counts.getSize() == 0) {
      results.appendNull();
    } else {
      results.appendRow(readArgument(0, rank), 0);
    }
  }

  /** Returns an argument of {@code rank}, which is in the frame, as a column of one row. */
  private Column readArgument(int argumentIndex, int rank) {
    return ranks.hasValues()
        ? ranks.getValues().getColumn(argumentIndex).slice(rank, 1)
        : gatherArguments(new int[] {rank}, 1).getColumn(argumentIndex);
  }

  private RowBatch gatherArguments(int[] selectedRanks, int count) {
    return ranks.hasValues()
        ? ranks.getValues().gather(selectedRanks, 0, count)
        : rows.gatherRows(
            Arrays.copyOf(
                arguments.getColumnIndexes(), arguments.getCall().getArgumentColumnsCount()),
            Arrays.stream(selectedRanks, 0, count).map(rank -> lastRowsByRank[rank]).toArray(),
            count);
  }

  private void appendPercentile(Percentile percentile, ColumnBuilder results) {
    if (counts.getSize() == 0) {
      results.appendNull();
      return;
    }
    RowBatch values =
        ranks.hasValues() ? ranks.getValues() : gatherArguments(new int[] {counts.findRank(0)}, 1);
    // The fraction is a constant.
    if (values.getColumn(0).isNull(0)) {
      results.appendNull();
      return;
    }

    percentile.appendResult(
        percentile.readFraction(values, 0),
        counts.getSize(),
        index -> readArgument(values.getColumnCount() - 1, counts.findRank((int) index)),
        results);
  }

  @Override
  public void close() {
    reservation.close();
  }

  /** Keeps one state, which each value enters with its first row and leaves with its last. */
  private final class DistinctFunction implements ResultFunction {
    private final RetractableAccumulator accumulator;
    private final RangeBatcher enteringRanks;
    private final RangeBatcher leavingRanks;
    private Column result;
    private boolean hasChanged;

    DistinctFunction(AggregateCall call) {
      accumulator = Accumulators.createRetractable(call);
      accumulator.ensureCapacity(1);
      enteringRanks = createBatcher(accumulator::addRows);
      leavingRanks = createBatcher(accumulator::removeRows);
      result = accumulator.gatherResults(FIRST_GROUP, 1);
    }

    private RangeBatcher createBatcher(BiConsumer<int[], RowBatch> consumer) {
      return new RangeBatcher(
          rows.getChunkRowCount(),
          (groupIndexes, rankIndexes, count) ->
              consumer.accept(groupIndexes, gatherArguments(rankIndexes, count)));
    }

    @Override
    public void changeDistinctRank(int rank, boolean isEntering) {
      (isEntering ? enteringRanks : leavingRanks).addRange(0, rank, rank + 1);
      hasChanged = true;
    }

    @Override
    public void appendResult(ColumnBuilder results) {
      if (hasChanged) {
        enteringRanks.flushRanges();
        leavingRanks.flushRanges();
        result = accumulator.gatherResults(FIRST_GROUP, 1);
        hasChanged = false;
      }
      results.appendRow(result, 0);
    }
  }
}
