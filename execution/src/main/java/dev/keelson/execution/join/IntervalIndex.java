package dev.keelson.execution.join;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.execution.expression.Projection;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.execution.sort.RowSorter;
import dev.keelson.protocol.plan.Expression;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Orders the build rows of each key by their first {@link IntervalCondition}, so that two binary
 * searches exclude most rows that a probe row cannot match. The residual condition still tests the
 * others. Immutable.
 */
final class IntervalIndex {
  /** The peak memory while the index is built. */
  static final int BUILD_BYTES_PER_ROW = 64;

  /** Testing this many pairs takes about as long as the searches. */
  private static final int MIN_ROWS_PER_KEY = 8;

  private final JoinSchema schema;
  private final JoinPayload payload;
  private final List<IntervalCondition> conditions;

  /** The build row at each position. A key has the same range of positions as of rows. */
  private final int[] rows;

  /**
   * Per condition and position, the greatest value of the key's rows up to that position. For the
   * first condition, that is the row's own value.
   */
  private final long[][] bounds;

  private IntervalIndex(
      JoinSchema schema,
      JoinPayload payload,
      List<IntervalCondition> conditions,
      int[] groupStarts,
      long[][] values) {
    this.schema = schema;
    this.payload = payload;
    this.conditions = conditions;
    this.rows = sortRows(groupStarts, values[0]);
    this.bounds = new long[values.length][values[0].length];
    for (int index = 0; index < values.length; index++) {
      for (int group = 0; group + 1 < groupStarts.length; group++) {
        long maximum = Long.MIN_VALUE;
        for (int position = groupStarts[group]; position < groupStarts[group + 1]; position++) {
          maximum = Math.max(maximum, values[index][rows[position]]);
          bounds[index][position] = maximum;
        }
      }
    }
  }

  static boolean isUseful(JoinSchema schema, JoinTable table) {
    int[] groupStarts = table.getGroupStarts();
    return groupStarts != null
        && table.getRowCount() >= (long) MIN_ROWS_PER_KEY * (groupStarts.length - 1)
        && !IntervalCondition.findConditions(schema).isEmpty();
  }

  /** Returns the index of a table for which it is useful, or null if a build value fails. */
  static @Nullable IntervalIndex tryBuildIndex(JoinSchema schema, JoinTable table) {
    List<IntervalCondition> conditions = IntervalCondition.findConditions(schema);
    List<Projection> projections = compileValues(conditions, IntervalCondition::buildValue);
    long[][] values = new long[conditions.size()][table.getRowCount()];
    int step =
        BatchSizes.limitRowCount(RowBatch.TARGET_ROW_COUNT, table.getPayload().getMaxRowBytes());
    for (int start = 0; start < table.getRowCount(); start += step) {
      int count = Math.min(step, table.getRowCount() - start);
      RowBatch pairs =
          gatherPairs(
              schema,
              schema.probe.createNullRows(count),
              table.getPayload(),
              GroupTable.createSequence(start, count));
      for (int index = 0; index < values.length; index++) {
        long[] batchValues =
            conditions.get(index).computeOrderedValues(projections.get(index), pairs);
        if (batchValues == null) {
          return null;
        }
        System.arraycopy(batchValues, 0, values[index], start, count);
      }
    }
    int[] groupStarts = Objects.requireNonNull(table.getGroupStarts());
    return new IntervalIndex(schema, table.getPayload(), conditions, groupStarts, values);
  }

  /** The values have no strings and call no user code, so they need no task context. */
  private static List<Projection> compileValues(
      List<IntervalCondition> conditions, Function<IntervalCondition, Expression> getValue) {
    ExpressionCompiler compiler = new ExpressionCompiler(IntervalIndex.class.getClassLoader());
    return conditions.stream()
        .map(getValue)
        .map(value -> compiler.compileProjection(List.of(value)))
        .toList();
  }

  private static RowBatch gatherPairs(
      JoinSchema schema, RowBatch probe, JoinPayload payload, int[] buildRows) {
    return schema.residualColumns.gatherPairs(
        probe, null, payload, buildRows, buildRows.length, false, ArrayArena.NO_REUSE);
  }

  private static int[] sortRows(int[] groupStarts, long[] values) {
    long[] groups = new long[values.length];
    for (int group = 0; group + 1 < groupStarts.length; group++) {
      Arrays.fill(groups, groupStarts[group], groupStarts[group + 1], group);
    }
    return RowSorter.computePermutation(groups, values);
  }

  /** Replaces {@code positions[0..count)} by their build rows. */
  void convertToRows(int[] positions, int count) {
    for (int index = 0; index < count; index++) {
      positions[index] = rows[positions[index]];
    }
  }

  long getRetainedBytes() {
    return (Integer.BYTES + (long) Long.BYTES * bounds.length) * rows.length;
  }

  Searcher createSearcher() {
    return new Searcher();
  }

  /** One thread's access to the index. */
  final class Searcher {
    private final List<Projection> projections =
        compileValues(conditions, IntervalCondition::probeValue);

    /** Shrinks the positions {@code [starts[r], ends[r])} of the key of each probe row r. */
    void narrowRanges(RowBatch probe, int[] starts, int[] ends) {
      RowBatch pairs = gatherPairs(schema, probe, payload, new int[probe.getRowCount()]);
      for (int index = 0; index < bounds.length; index++) {
        IntervalCondition condition = conditions.get(index);
        long[] values = condition.computeOrderedValues(projections.get(index), pairs);
        for (int row = 0; values != null && row < values.length; row++) {
          if (condition.isLowerBound()) {
            ends[row] = findFirstGreater(bounds[index], starts[row], ends[row], values[row]);
          } else if (values[row] > Long.MIN_VALUE) {
            starts[row] = findFirstGreater(bounds[index], starts[row], ends[row], values[row] - 1);
          }
        }
      }
    }
  }

  /**
   * Returns the first position in {@code [start, end)} with more than {@code value}, or the end.
   */
  private static int findFirstGreater(long[] sortedValues, int start, int end, long value) {
    if (start == end) {
      return end;
    }
    // The loop's length does not depend on the comparisons, so they need no branch.
    int position = start;
    for (int length = end - start; length > 1; length -= length / 2) {
      int middle = position + length / 2;
      position = sortedValues[middle] <= value ? middle : position;
    }
    return position + (sortedValues[position] <= value ? 1 : 0);
  }
}
