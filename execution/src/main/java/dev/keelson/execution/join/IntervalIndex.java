package dev.keelson.execution.join;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.execution.sort.RowSorter;
import dev.keelson.execution.sort.SampleRanks;
import dev.keelson.protocol.TypeCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the build rows of each key by their first {@link JoinInequality}. Two binary searches then
 * give the range of positions that a probe row can match. If intervals enclose others, a {@link
 * MaximumTree} finds those in the range that end late enough, so a probe takes logarithmic time per
 * match. The residual condition still tests each pair. Immutable.
 */
final class IntervalIndex {
  /** Testing this many pairs takes about as long as the searches. */
  private static final int MIN_MEAN_ROWS_PER_KEY = 8;

  /** Most probe rows may have the one key that is this frequent. */
  private static final int MIN_HOT_KEY_ROWS = 64;

  /** For a key with this many rows, spilling is faster than testing every pair. */
  private static final int MIN_REQUIRING_KEY_ROWS = 512;

  /** The keys are sorted in chunks of about this many rows, which fit the CPU cache. */
  private static final int CHUNK_ROW_COUNT = 1 << 13;

  private static final int MAX_SAMPLE_ROWS = 1 << 16;
  private static final int MAX_SAMPLE_BYTES = 4 << 20;

  private final JoinSchema schema;
  private final JoinPayload payload;
  private final List<JoinInequality> conditions;

  /** Per condition, the ranks that stand for strings and 128-bit values. */
  private final @Nullable SampleRanks[] ranks;

  /** The build row at each position. A key has the same range of positions as of rows. */
  private final int[] rows;

  /**
   * Per condition and position, the greatest value of the key's rows up to that position. For the
   * first condition, that is the row's own value.
   */
  private final long[][] bounds;

  /** The second condition's value at each position, unless it equals that of {@link #bounds}. */
  private @Nullable MaximumTree intervalEnds;

  private IntervalIndex(JoinSchema schema, JoinTable table) {
    this.schema = schema;
    this.payload = table.getPayload();
    this.conditions = schema.inequalities;
    this.ranks = new SampleRanks[conditions.size()];
    this.rows = new int[table.getRowCount()];
    this.bounds = new long[conditions.size()][table.getRowCount()];
  }

  static boolean isUseful(JoinSchema schema, JoinTable table) {
    int[] groupStarts = table.getGroupStarts();
    return groupStarts != null
        && !schema.inequalities.isEmpty()
        && (table.getRowCount() >= (long) MIN_MEAN_ROWS_PER_KEY * (groupStarts.length - 1)
            || hasKeyWithRows(table, MIN_HOT_KEY_ROWS));
  }

  /** Returns whether a join must rather spill {@code table} than probe it without an index. */
  static boolean isRequired(JoinSchema schema, JoinTable table) {
    return !schema.inequalities.isEmpty() && hasKeyWithRows(table, MIN_REQUIRING_KEY_ROWS);
  }

  private static boolean hasKeyWithRows(JoinTable table, int minRowCount) {
    int[] groupStarts = table.getGroupStarts();
    for (int group = 1; groupStarts != null && group < groupStarts.length; group++) {
      if (groupStarts[group] - groupStarts[group - 1] >= minRowCount) {
        return true;
      }
    }
    return false;
  }

  /** Returns the index of a table for which it is useful, or null if a build value fails. */
  static @Nullable IntervalIndex tryBuildIndex(
      JoinSchema schema, JoinTable table, BuildBatches source) {
    IntervalIndex index = new IntervalIndex(schema, table);
    if (!index.trySampleValues()) {
      return null;
    }
    int[] groupStarts = Objects.requireNonNull(table.getGroupStarts());
    long[] ends = new long[index.bounds.length > 1 ? table.getRowCount() : 0];
    AtomicBoolean hasFailed = new AtomicBoolean();
    source.runLoop(
        Math.ceilDiv(table.getRowCount(), CHUNK_ROW_COUNT),
        () -> {
          List<OrderedOperands> operands = index.compileOperands(1);
          return chunk -> {
            int[] chunkStarts =
                Arrays.copyOfRange(
                    groupStarts,
                    findFirstGroup(groupStarts, chunk),
                    findFirstGroup(groupStarts, chunk + 1) + 1);
            if (chunkStarts.length > 1 && !index.tryAddGroups(chunkStarts, operands, ends)) {
              hasFailed.set(true);
            }
          };
        });
    if (ends.length > 0 && !Arrays.equals(ends, index.bounds[1])) {
      index.intervalEnds = new MaximumTree(ends);
    }
    return hasFailed.get() ? null : index;
  }

  /** Fills {@link #ranks} from evenly spaced build rows. Returns false if a value fails. */
  private boolean trySampleValues() {
    long maxCount =
        Math.clamp(MAX_SAMPLE_BYTES / (payload.getMaxRowBytes() + 1), 1, MAX_SAMPLE_ROWS);
    int count = (int) Math.min(rows.length, maxCount);
    for (int index = 0; index < ranks.length; index++) {
      JoinInequality.Operand operand = conditions.get(index).build();
      DataType type = TypeCodec.decodeType(operand.value().getType());
      if (type.getLayout() != ColumnLayout.LONG) {
        int[] sampledRows = new int[count];
        Arrays.setAll(sampledRows, row -> (int) ((long) row * rows.length / count));
        RowBatch pairs = gatherPairs(schema.probe.createNullRows(count), sampledRows);
        try {
          ranks[index] =
              new SampleRanks(
                  type, OrderedOperands.compileOperand(operand).projectRows(pairs).getColumn(0));
        } catch (KeelsonException _) {
          return false;
        }
      }
    }
    return true;
  }

  private List<OrderedOperands> compileOperands(int inputIndex) {
    return IntStream.range(0, conditions.size())
        .mapToObj(index -> new OrderedOperands(conditions.get(index), inputIndex, ranks[index]))
        .toList();
  }

  /** Returns the first group that starts in or after {@code chunk}, or else the group count. */
  private static int findFirstGroup(int[] groupStarts, int chunk) {
    int group = Arrays.binarySearch(groupStarts, chunk * CHUNK_ROW_COUNT);
    return Math.min(group < 0 ? ~group : group, groupStarts.length - 1);
  }

  /** Indexes consecutive groups. The last of {@code groupStarts} is the end of the last group. */
  private boolean tryAddGroups(int[] groupStarts, List<OrderedOperands> operands, long[] ends) {
    int firstRow = groupStarts[0];
    int rowCount = groupStarts[groupStarts.length - 1] - firstRow;
    long[][] values = tryComputeValues(firstRow, rowCount, operands);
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
    for (int position = 0; values.length > 1 && position < rowCount; position++) {
      ends[firstRow + position] = values[1][order[position]];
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
      int firstRow, int rowCount, List<OrderedOperands> operands) {
    long[][] values = new long[conditions.size()][rowCount];
    int step = BatchSizes.limitRowCount(RowBatch.TARGET_ROW_COUNT, payload.getMaxRowBytes());
    for (int start = 0; start < rowCount; start += step) {
      int count = Math.min(step, rowCount - start);
      RowBatch pairs =
          gatherPairs(
              schema.probe.createNullRows(count),
              GroupTable.createSequence(firstRow + start, count));
      for (int index = 0; index < values.length; index++) {
        long[] batchValues = operands.get(index).tryComputeValues(pairs);
        if (batchValues == null) {
          return null;
        }
        System.arraycopy(batchValues, 0, values[index], start, count);
      }
    }
    return values;
  }

  private RowBatch gatherPairs(RowBatch probe, int[] buildRows) {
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
    return (Integer.BYTES + (long) Long.BYTES * bounds.length) * rows.length
        + (intervalEnds == null ? 0 : intervalEnds.getRetainedBytes())
        + Arrays.stream(ranks)
            .mapToLong(sample -> sample == null ? 0 : sample.getRetainedBytes())
            .sum();
  }

  Searcher createSearcher() {
    return new Searcher();
  }

  /** One thread's access to the index. */
  final class Searcher {
    private final List<OrderedOperands> operands = compileOperands(0);
    private final RangeSearch search = new RangeSearch();

    /** Per row of the last probe batch, the least value at which an interval may end. */
    private long @Nullable [] minEnds;

    /** Shrinks the positions {@code [starts[r], ends[r])} of the key of each probe row r. */
    void narrowRanges(RowBatch probe, int[] starts, int[] ends) {
      RowBatch pairs = gatherPairs(probe, new int[probe.getRowCount()]);
      for (int index = 0; index < bounds.length; index++) {
        long[] values = operands.get(index).tryComputeValues(pairs);
        if (values != null && conditions.get(index).isLowerBound()) {
          search.removeGreaterValues(bounds[index], values, starts, ends);
        } else if (values != null) {
          search.removeSmallerValues(bounds[index], values, starts, ends);
        }
        minEnds = values;
      }
    }

    /** Returns whether {@link #findNextPosition} can skip positions of the narrowed ranges. */
    boolean canSkipPositions() {
      return intervalEnds != null && minEnds != null;
    }

    /** Returns the first position in {@code [start, end)} that a probe row can match, or end. */
    int findNextPosition(int probeRow, int start, int end) {
      return intervalEnds == null || minEnds == null
          ? start
          : intervalEnds.findNext(start, end, minEnds[probeRow]);
    }
  }
}
