package dev.keelson.execution.window;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.execution.NullMasks;
import dev.keelson.execution.sort.RowSet;
import dev.keelson.execution.sort.SortedRows;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.spi.function.BuiltInAggregate;
import org.jspecify.annotations.Nullable;

/** The functions that return another row's value: LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE. */
final class ValueFunction implements WindowFunction {

  private static final int NO_ROW = -1;

  private final AggregateCall call;
  private final FrameLocator frames;
  private final SortedRows rows;
  private final RowSet partitionStarts;

  /** The rows that count, for IGNORE NULLS. */
  private final @Nullable RowSet countedRows;

  ValueFunction(WindowCall call, FrameLocator frames, WindowRows window) {
    this.call = call.getFunction();
    this.frames = frames;
    this.rows = window.getRows();
    this.partitionStarts = window.getPartitionStarts();
    this.countedRows =
        call.getIgnoresNulls()
            ? RowSet.findNonNullRows(rows, this.call.getArgumentColumns(0))
            : null;
  }

  static long checkPositive(long value, BuiltInAggregate function) {
    if (value < 1) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The argument of %s is %d; expected at least 1".formatted(function, value));
    }
    return value;
  }

  @Override
  public Column computeChunk(Chunk chunk) {
    BuiltInAggregate function = BuiltInAggregate.getFunction(call);
    LongColumn distances = (LongColumn) findArgument(chunk, 1);
    int direction =
        function == BuiltInAggregate.LAG ? -1 : function == BuiltInAggregate.LEAD ? 1 : 0;
    if (direction != 0
        && (distances == null || areAllOne(distances))
        && countedRows == null
        && findArgument(chunk, 0) instanceof LongColumn column) {
      return shiftColumn(chunk, column, direction);
    }
    int[] targets = new int[chunk.getRowCount()];
    if (direction != 0) {
      findDistantRows(chunk, distances, direction, targets);
    } else {
      findFrameRows(
          frames.locateFrames(chunk), distances, function == BuiltInAggregate.LAST_VALUE, targets);
    }
    int[] readRows = new int[targets.length];
    for (int index = 0; index < targets.length; index++) {
      readRows[index] = targets[index] == NO_ROW ? chunk.getOffset() + index : targets[index];
    }
    Column values =
        rows.gatherRows(new int[] {call.getArgumentColumns(0)}, readRows, targets.length)
            .getColumn(0);
    Column defaults = findArgument(chunk, 2);
    if (defaults == null) {
      long[] hasTarget = chunk.getArena().allocateLongs(targets.length);
      for (int index = 0; index < targets.length; index++) {
        hasTarget[index] = ~targets[index] >>> 31;
      }
      return NullMasks.maskRows(values, hasTarget, chunk.getArena());
    }
    ColumnBuilder builder = ColumnBuilder.create(values.getLayout(), targets.length);
    for (int index = 0; index < targets.length; index++) {
      if (targets[index] != NO_ROW) {
        builder.appendRow(values, index);
      } else if (defaults == null || (distances != null && distances.isNull(index))) {
        builder.appendNull();
      } else {
        builder.appendRow(defaults, index);
      }
    }
    return builder.build();
  }

  private @Nullable Column findArgument(Chunk chunk, int argumentIndex) {
    return argumentIndex < call.getArgumentColumnsCount()
        ? chunk.getBatch().getColumn(call.getArgumentColumns(argumentIndex))
        : null;
  }

  /**
   * LAG or LEAD by one row: copies the chunk's own column, then gives each partition's edge row the
   * default.
   */
  private Column shiftColumn(Chunk chunk, LongColumn column, int direction) {
    int count = chunk.getRowCount();
    int sourceStart = Math.max(direction, 0);
    long[] values = chunk.getArena().allocateLongs(count);
    boolean[] nulls = new boolean[count];
    System.arraycopy(column.getValues(), sourceStart, values, 1 - sourceStart, count - 1);
    boolean[] sourceNulls = column.getNulls();
    if (sourceNulls != null) {
      System.arraycopy(sourceNulls, sourceStart, nulls, 1 - sourceStart, count - 1);
    }
    int edgeIndex = direction < 0 ? 0 : count - 1;
    int neighborRow = chunk.getOffset() + edgeIndex + direction;
    values[edgeIndex] = 0;
    nulls[edgeIndex] = true;
    if (neighborRow >= 0 && neighborRow < rows.getRowCount()) {
      LongColumn neighbor =
          rows.readRange(new int[] {call.getArgumentColumns(0)}, neighborRow, 1).getLongColumn(0);
      values[edgeIndex] = neighbor.getLong(0);
      nulls[edgeIndex] = neighbor.isNull(0);
    }
    // A partition that starts at row r clears row r for LAG, and row r - 1 for LEAD.
    LongColumn defaults = (LongColumn) findArgument(chunk, 2);
    int firstRow = chunk.getOffset() + sourceStart;
    for (int start :
        partitionStarts.listMembers(firstRow, Math.min(firstRow + count, rows.getRowCount()))) {
      values[start - firstRow] = 0;
      nulls[start - firstRow] = true;
      if (defaults != null) {
        copyDefault(defaults, start - firstRow, values, nulls);
      }
    }
    if (defaults != null && neighborRow == rows.getRowCount()) {
      copyDefault(defaults, edgeIndex, values, nulls);
    }
    boolean hasNulls =
        defaults == null || defaults.getNulls() != null || sourceNulls != null || nulls[edgeIndex];
    return new LongColumn(count, values, hasNulls ? nulls : null);
  }

  private static void copyDefault(LongColumn defaults, int index, long[] values, boolean[] nulls) {
    values[index] = defaults.getLong(index);
    nulls[index] = defaults.isNull(index);
  }

  private static boolean areAllOne(LongColumn column) {
    long[] values = column.getValues();
    long differences = 0;
    for (int index = 0; index < column.getRowCount(); index++) {
      differences |= values[index] ^ 1;
    }
    return differences == 0;
  }

  private void findDistantRows(
      Chunk chunk, @Nullable LongColumn distances, int direction, int[] targets) {
    int[] starts = chunk.getPartitionStarts();
    int[] ends = chunk.getPartitionEnds();
    for (int index = 0; index < targets.length; index++) {
      int row = chunk.getOffset() + index;
      long distance =
          distances == null
              ? 1
              : Math.clamp(distances.getLong(index), -Integer.MAX_VALUE, Integer.MAX_VALUE);
      distance *= direction;
      if (distances != null && distances.isNull(index)) {
        targets[index] = NO_ROW;
      } else if (distance == 0) {
        targets[index] = row;
      } else {
        targets[index] =
            distance > 0
                ? findNthRow(row + 1, ends[index], distance)
                : findNthRow(starts[index], row, distance);
      }
    }
  }

  private void findFrameRows(
      Frames located, @Nullable LongColumn ordinals, boolean isLast, int[] targets) {
    for (int index = 0; index < targets.length; index++) {
      if (ordinals != null && ordinals.isNull(index)) {
        targets[index] = NO_ROW;
      } else {
        long ordinal =
            ordinals == null
                ? 1
                : checkPositive(ordinals.getLong(index), BuiltInAggregate.NTH_VALUE);
        targets[index] =
            findNthRow(located.starts()[index], located.ends()[index], isLast ? -1 : ordinal);
      }
    }
  }

  /**
   * Returns the counted row of {@code [start, end)} at {@code ordinal}: 1 is the first, -1 the
   * last.
   */
  private int findNthRow(int start, int end, long ordinal) {
    int low = countedRows == null ? start : countedRows.countMembersBefore(start);
    int high = countedRows == null ? end : countedRows.countMembersBefore(end);
    if (Math.abs(ordinal) > high - low) {
      return NO_ROW;
    }
    int position = (int) (ordinal > 0 ? low + ordinal - 1 : high + ordinal);
    return countedRows == null ? position : countedRows.findMember(position);
  }
}
