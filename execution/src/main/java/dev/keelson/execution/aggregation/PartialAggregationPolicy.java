package dev.keelson.execution.aggregation;

import com.google.common.collect.MapMaker;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.plan.AggregateNode;
import java.util.Map;

/**
 * Decides when a partial aggregation emits its table, from how many rows the table removes.
 *
 * <p>A table that removes almost none is replaced by passing rows through. One that removes few,
 * which are those of hot keys, is replaced by tables that fit the CPU cache. Either lasts for a
 * multiple of the rows that were tried, and then a large table is tried again. The rows count
 * across the tasks of a stage, because a short task would spend most of its rows on trying.
 */
final class PartialAggregationPolicy {
  private enum Mode {
    LARGE_TABLE,
    SMALL_TABLES,
    PASS_THROUGH
  }

  /** Bounds the table at about the size of a last-level cache. */
  private static final long MAX_TABLE_BYTES = 48 << 20;

  /** With fewer groups than this, the ratio of groups to rows says little about later rows. */
  private static final int FIRST_SAMPLE_GROUP_COUNT = 1 << 16;

  /** Finds the keys that repeat in cycles, as those of daily snapshots do. */
  private static final int SECOND_SAMPLE_GROUP_COUNT = 1 << 18;

  /** Random keys repeat a little in any sample, whereas cyclic ones do not. */
  private static final double MIN_CYCLIC_GROUPS_PER_ROW = 0.9995;

  private static final double MAX_GROUPS_PER_ROW = 0.9;

  // The states of an earlier partial step often have unique keys, which a small sample shows.
  private static final int UNIQUE_SAMPLE_GROUP_COUNT = 8000;
  private static final double MIN_UNIQUE_GROUPS_PER_ROW = 0.995;

  /** From this size, a new group costs about as much as shuffling a row and merging it. */
  private static final long UNCACHED_TABLE_BYTES = 12 << 20;

  private static final double MAX_UNCACHED_GROUPS_PER_ROW = 0.65;
  private static final int SMALL_TABLE_GROUP_COUNT = 3 << 12;
  private static final int RUN_SAMPLE_ROW_COUNT = 128;
  private static final int RETRY_FACTOR = 16;

  /** The smallest table whose ratio at the end of a task decides for the next task. */
  private static final int MIN_FINAL_SAMPLE_GROUP_COUNT = 1 << 15;

  private record Outcome(
      Mode mode,
      long rowCountUntilRetry,
      int failedSampleCount,
      boolean mayHaveCycles,
      boolean hasDistantRepeats,
      boolean hasRuns,
      boolean allowsPackedSums,
      TableSize onlyTable) {}

  /** The final size of a table that received all rows of a task. */
  private record TableSize(int groupCount, long byteCount) {
    static final TableSize NONE = new TableSize(0, 0);
  }

  /** The keys are compared by identity. The tasks of a stage on one worker have the same node. */
  private static final Map<AggregateNode, Outcome> LAST_OUTCOMES =
      new MapMaker().weakKeys().makeMap();

  private final AggregateNode node;
  private Mode mode = Mode.LARGE_TABLE;
  private long rowCountUntilRetry;
  private int failedSampleCount;
  private boolean mayHaveCycles;
  private boolean hasEmittedTable;
  // That of the previous task, for which the first table is sized.
  private TableSize expectedSize = TableSize.NONE;

  /** Whether rows have returned to a group of the table that a small table would have emitted. */
  private boolean hasDistantRepeats;

  private boolean hasRuns;
  private boolean allowsPackedSums = true;

  PartialAggregationPolicy(AggregateNode node, MemoryReservation reservation) {
    this.node = node;
    Outcome outcome = LAST_OUTCOMES.get(node);
    if (outcome != null) {
      mode = outcome.mode();
      rowCountUntilRetry = outcome.rowCountUntilRetry();
      failedSampleCount = outcome.failedSampleCount();
      mayHaveCycles = outcome.mayHaveCycles();
      hasDistantRepeats = outcome.hasDistantRepeats();
      hasRuns = outcome.hasRuns();
      allowsPackedSums = outcome.allowsPackedSums();
      if (outcome.onlyTable().groupCount() >= RowBatch.TARGET_ROW_COUNT
          && reservation.tryResize(outcome.onlyTable().byteCount())) {
        expectedSize = outcome.onlyTable();
      }
    }
  }

  /** Judges the task's last table, and leaves the outcome for the next task. */
  void finishTask(long rowCount, int groupCount, long byteCount) {
    if (groupCount >= MIN_FINAL_SAMPLE_GROUP_COUNT
        && groupCount > MAX_UNCACHED_GROUPS_PER_ROW * rowCount) {
      switchMode(Mode.SMALL_TABLES, rowCount);
    }
    TableSize onlyTable =
        mode == Mode.LARGE_TABLE && !hasEmittedTable
            ? new TableSize(groupCount, byteCount)
            : TableSize.NONE;
    LAST_OUTCOMES.put(
        node,
        new Outcome(
            mode,
            rowCountUntilRetry,
            failedSampleCount,
            mayHaveCycles,
            hasDistantRepeats,
            hasRuns,
            allowsPackedSums,
            onlyTable));
  }

  void observeGroups(int[] groupIndexes, int rowCount, int groupCount) {
    hasRuns = hasRuns(groupIndexes, Math.min(rowCount, RUN_SAMPLE_ROW_COUNT));
    int minRecentGroup = groupCount - SMALL_TABLE_GROUP_COUNT;
    if (minRecentGroup <= 0 || hasDistantRepeats) {
      hasDistantRepeats = minRecentGroup > 0;
      return;
    }
    int signs = 0;
    for (int row = 0; row < rowCount; row++) {
      signs |= groupIndexes[row] - minRecentGroup;
    }
    hasDistantRepeats = signs < 0;
  }

  private static boolean hasRuns(int[] groupIndexes, int rowCount) {
    int repeatCount = 0;
    for (int row = 1; row < rowCount; row++) {
      repeatCount += groupIndexes[row] == groupIndexes[row - 1] ? 1 : 0;
    }
    return 2 * repeatCount > rowCount;
  }

  /**
   * Returns whether the next table should be a {@link PackedSumAggregation}. That cannot observe
   * the distance between repeated keys, so an earlier table must have shown that it is large. It
   * also looks up each row of a run of equal keys, and not only the first.
   */
  boolean prefersPackedSums() {
    return allowsPackedSums && mode == Mode.LARGE_TABLE && hasDistantRepeats && !hasRuns;
  }

  /** Records that the stage's calls or values do not suit a {@link PackedSumAggregation}. */
  void rejectPackedSums() {
    allowsPackedSums = false;
  }

  boolean usesSmallTables() {
    return mode == Mode.SMALL_TABLES;
  }

  /** Returns whether to pass the next {@code rowCount} rows through, and counts them. */
  boolean passesThrough(int rowCount) {
    if (rowCountUntilRetry <= 0) {
      mode = Mode.LARGE_TABLE;
    }
    rowCountUntilRetry -= rowCount;
    return mode == Mode.PASS_THROUGH;
  }

  /** Returns the group count for which to size the next table. */
  int getExpectedGroupCount() {
    int groupCount =
        mode == Mode.SMALL_TABLES ? SMALL_TABLE_GROUP_COUNT : expectedSize.groupCount();
    return groupCount == 0
        ? 0
        : groupCount + expectedSize.groupCount() / 16 + RowBatch.TARGET_ROW_COUNT;
  }

  /**
   * Returns whether to emit the table, which has {@code groupCount} groups of {@code rowCount}
   * rows.
   */
  boolean shouldEmitTable(long rowCount, int groupCount, long byteCount, boolean exceedsMemory) {
    long usedBytes =
        groupCount < expectedSize.groupCount()
            ? byteCount * groupCount / expectedSize.groupCount()
            : byteCount;
    boolean shouldEmit = judgeTable(rowCount, groupCount, usedBytes, exceedsMemory);
    hasEmittedTable |= shouldEmit;
    expectedSize = shouldEmit ? TableSize.NONE : expectedSize;
    return shouldEmit;
  }

  private boolean judgeTable(long rowCount, int groupCount, long byteCount, boolean exceedsMemory) {
    double groupsPerRow = (double) groupCount / rowCount;
    int sampleGroupCount =
        failedSampleCount == 1 && mayHaveCycles
            ? SECOND_SAMPLE_GROUP_COUNT
            : FIRST_SAMPLE_GROUP_COUNT;
    boolean isFull =
        exceedsMemory
            || byteCount > MAX_TABLE_BYTES
            || (mode == Mode.SMALL_TABLES && groupCount >= SMALL_TABLE_GROUP_COUNT);
    boolean hasOnlyUniqueRows =
        node.getStep() == AggregateNode.Step.PARTIAL_MERGE
            && groupCount >= UNIQUE_SAMPLE_GROUP_COUNT
            && failedSampleCount == 0
            && groupsPerRow >= MIN_UNIQUE_GROUPS_PER_ROW;
    if (!isFull && groupCount < sampleGroupCount && !hasOnlyUniqueRows) {
      return false;
    }
    if (groupsPerRow > MAX_GROUPS_PER_ROW) {
      mayHaveCycles = groupsPerRow >= MIN_CYCLIC_GROUPS_PER_ROW;
      switchMode(Mode.PASS_THROUGH, rowCount);
      return true;
    }
    if (!hasDistantRepeats && groupCount >= sampleGroupCount) {
      // The rows of each group are adjacent, so a small table removes as many.
      mayHaveCycles = true;
      switchMode(Mode.SMALL_TABLES, rowCount);
      return true;
    }
    if (groupsPerRow > MAX_UNCACHED_GROUPS_PER_ROW && byteCount > UNCACHED_TABLE_BYTES) {
      switchMode(Mode.SMALL_TABLES, rowCount);
      return true;
    }
    return isFull;
  }

  private void switchMode(Mode newMode, long triedRowCount) {
    if (mode == Mode.LARGE_TABLE) {
      failedSampleCount++;
      rowCountUntilRetry = RETRY_FACTOR * triedRowCount;
    }
    mode = newMode;
    hasDistantRepeats = false;
  }
}
