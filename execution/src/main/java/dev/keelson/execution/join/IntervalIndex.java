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
import java.util.concurrent.atomic.AtomicBoolean;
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

  /** The keys are sorted in chunks of about this many rows, which fit the CPU cache. */
  private static final int CHUNK_ROW_COUNT = 1 << 13;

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

  private IntervalIndex(JoinSchema schema, JoinTable table) {
    this.schema = schema;
    this.payload = table.getPayload();
    this.conditions = IntervalCondition.findConditions(schema);
    this.rows = new int[table.getRowCount()];
    this.bounds = new long[conditions.size()][table.getRowCount()];
  }

  static boolean isUseful(JoinSchema schema, JoinTable table) {
    int[] groupStarts = table.getGroupStarts();
    return groupStarts != null
        && table.getRowCount() >= (long) MIN_ROWS_PER_KEY * (groupStarts.length - 1)
        && !IntervalCondition.findConditions(schema).isEmpty();
  }

  /** Returns the index of a table for which it is useful, or null if a build value fails. */
  static @Nullable IntervalIndex tryBuildIndex(
      JoinSchema schema, JoinTable table, BuildBatches source) {
    IntervalIndex index = new IntervalIndex(schema, table);
    int[] groupStarts = Objects.requireNonNull(table.getGroupStarts());
    AtomicBoolean hasFailed = new AtomicBoolean();
    source.runLoop(
        Math.ceilDiv(table.getRowCount(), CHUNK_ROW_COUNT),
        () -> {
          List<Projection> projections =
              compileValues(index.conditions, IntervalCondition::buildValue);
          return chunk -> {
            int[] chunkStarts =
                Arrays.copyOfRange(
                    groupStarts,
                    findFirstGroup(groupStarts, chunk),
                    findFirstGroup(groupStarts, chunk + 1) + 1);
            if (chunkStarts.length > 1 && !index.tryAddGroups(chunkStarts, projections)) {
              hasFailed.set(true);
            }
          };
        });
    return hasFailed.get() ? null : index;
  }

  /** Returns the first group that starts in or after {@code chunk}, or else the group count. */
  private static int findFirstGroup(int[] groupStarts, int chunk) {
    int group = Arrays.binarySearch(groupStarts, chunk * CHUNK_ROW_COUNT);
    return Math.min(group < 0 ? ~group : group, groupStarts.length - 1);
  }

  /** Indexes consecutive groups. The last of {@code groupStarts} is the end of the last group. */
  private boolean tryAddGroups(int[] groupStarts, List<Projection> projections) {
    int firstRow = groupStarts[0];
    int rowCount = groupStarts[groupStarts.length - 1] - firstRow;
    long[][] values = tryComputeValues(firstRow, rowCount, projections);
    if (values == null) {
      return false;
    }
    long[] groups = new long[rowCount];
    for (int group = 0; group + 1 < groupStarts.length; group++) {
      Arrays.fill(groups, groupStarts[group] - firstRow, groupStarts[group + 1] - firstRow, group);
    }
    int[] order = RowSorter.computePermutation(groups, values[0]);
    for (int position = 0; position < rowCount; position++) {
      rows[firstRow + position] = firstRow + order[position];
    }
    for (int index = 0; index < values.length; index++) {
      storeMaximums(groupStarts, values[index], order, bounds[index]);
    }
    return true;
  }

  private static void storeMaximums(
      int[] groupStarts, long[] values, int[] order, long[] maximums) {
    for (int group = 0; group + 1 < groupStarts.length; group++) {
      long maximum = Long.MIN_VALUE;
      for (int position = groupStarts[group]; position < groupStarts[group + 1]; position++) {
        maximum = Math.max(maximum, values[order[position - groupStarts[0]]]);
        maximums[position] = maximum;
      }
    }
  }

  /** Returns each condition's values for a range of rows, or null if one fails. */
  private long @Nullable [][] tryComputeValues(
      int firstRow, int rowCount, List<Projection> projections) {
    long[][] values = new long[conditions.size()][rowCount];
    int step = BatchSizes.limitRowCount(RowBatch.TARGET_ROW_COUNT, payload.getMaxRowBytes());
    for (int start = 0; start < rowCount; start += step) {
      int count = Math.min(step, rowCount - start);
      RowBatch pairs =
          gatherPairs(
              schema,
              schema.probe.createNullRows(count),
              payload,
              GroupTable.createSequence(firstRow + start, count));
      for (int index = 0; index < values.length; index++) {
        long[] batchValues =
            conditions.get(index).computeOrderedValues(projections.get(index), pairs);
        if (batchValues == null) {
          return null;
        }
        System.arraycopy(batchValues, 0, values[index], start, count);
      }
    }
    return values;
  }

  /** The values compute no strings and call no user code, so they need no task context. */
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

    private final RangeSearch search = new RangeSearch();

    /** Shrinks the positions {@code [starts[r], ends[r])} of the key of each probe row r. */
    void narrowRanges(RowBatch probe, int[] starts, int[] ends) {
      RowBatch pairs = gatherPairs(schema, probe, payload, new int[probe.getRowCount()]);
      for (int index = 0; index < bounds.length; index++) {
        IntervalCondition condition = conditions.get(index);
        long[] values = condition.computeOrderedValues(projections.get(index), pairs);
        if (values != null && condition.isLowerBound()) {
          search.removeGreaterValues(bounds[index], values, starts, ends);
        } else if (values != null) {
          search.removeSmallerValues(bounds[index], values, starts, ends);
        }
      }
    }
  }
}
