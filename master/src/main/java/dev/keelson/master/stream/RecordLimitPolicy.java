package dev.keelson.master.stream;

import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.TaskSnapshot;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Limits the records that each source task reads between two barriers, so that the backlog of a
 * slow sink stays in the source. Without a limit, each commit would be larger than the previous
 * one.
 *
 * <p>The budget is in sink rows, so a query that aggregates many records into few rows is not
 * slowed by a sink whose commits have a high fixed cost. {@link ChangeMergePolicy} raises the limit
 * while the changes of a keyed sink merge.
 */
final class RecordLimitPolicy {
  static final long MIN_ROW_BUDGET = 250_000;

  /** A checkpoint may have the rows that the sinks accept in this time, or in one interval. */
  private static final long MIN_PUBLICATION_BUDGET_MILLIS = 5000;

  private static final double ASSUMED_ROWS_PER_MILLISECOND =
      (double) MIN_ROW_BUDGET / MIN_PUBLICATION_BUDGET_MILLIS;

  private final long publicationBudgetMillis;
  private final NavigableMap<Long, Long> rowCountsByCheckpointId = new TreeMap<>();
  private long rowBudget = MIN_ROW_BUDGET;
  private double rowsPerMillisecond = ASSUMED_ROWS_PER_MILLISECOND;

  RecordLimitPolicy(long checkpointIntervalMillis) {
    publicationBudgetMillis = Math.max(MIN_PUBLICATION_BUDGET_MILLIS, checkpointIntervalMillis);
  }

  /** Returns the limit of the barrier or the deployment that follows {@code checkpoint}. */
  static long getRecordLimit(StreamCheckpoint checkpoint) {
    return checkpoint.hasRecordLimit() ? checkpoint.getRecordLimit() : MIN_ROW_BUDGET;
  }

  /** Records the size of a complete checkpoint, and returns the limit to store in it. */
  long recordCheckpoint(StreamCheckpoint previous, List<TaskSnapshot> snapshots) {
    long rowCount = snapshots.stream().mapToLong(TaskSnapshot::getSinkRowCount).sum();
    rowCountsByCheckpointId.put(previous.getCheckpointId() + 1, rowCount);
    LongSummaryStatistics records =
        snapshots.stream().mapToLong(TaskSnapshot::getRecordCount).summaryStatistics();
    if (records.getSum() == 0) {
      return getRecordLimit(previous);
    }
    // Rows beyond the record count come from closing windows, which a lower limit would not avoid.
    double growthFactor = (double) rowBudget / Math.clamp(rowCount, 1, records.getSum());
    return (long) Math.ceil(records.getMax() * growthFactor);
  }

  void recordPublication(long checkpointId, long durationMillis) {
    Map<Long, Long> published = rowCountsByCheckpointId.headMap(checkpointId, true);
    long rowCount = published.getOrDefault(checkpointId, 0L);
    published.clear();
    if (rowCount > 0) {
      rowBudget =
          Math.max(
              MIN_ROW_BUDGET, rowCount * publicationBudgetMillis / Math.max(1, durationMillis));
      rowsPerMillisecond = (double) rowCount / Math.max(1, durationMillis);
      // The time of a short publication may be its fixed cost.
      if (durationMillis < MIN_PUBLICATION_BUDGET_MILLIS) {
        rowsPerMillisecond = Math.max(rowsPerMillisecond, ASSUMED_ROWS_PER_MILLISECOND);
      }
    }
  }

  /** Returns an estimate of the sinks' rate in a large commit. */
  double getRowsPerMillisecond() {
    return rowsPerMillisecond;
  }

  long getRowBudget() {
    return rowBudget;
  }
}
