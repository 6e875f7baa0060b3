package dev.keelson.execution.stream.state;

import dev.keelson.columnar.DataType;
import java.util.List;

/**
 * Finds the keys whose tombstones the releases up to 272d3c3b may have dropped. Their partial
 * merges dropped all entries up to some time, but kept the key ranges of their inputs. A run has
 * therefore lost the tombstone of a key only if its range has the key's time, and all its entries
 * are later.
 */
final class UncoveredKeyCursor implements EntryCursor {
  private final List<SortedRun> runs;
  private final List<DataType> keyTypes;
  private final int timeColumn;
  private final int rangeColumn;
  private final long[] earliestTimes;
  private final MergingCursor entries;

  /** {@code runs} are ordered newest first. */
  UncoveredKeyCursor(List<SortedRun> runs, List<DataType> keyTypes, int timeColumn) {
    this.runs = runs;
    this.keyTypes = keyTypes;
    this.timeColumn = timeColumn;
    this.rangeColumn = StateKeys.getRangeColumnIndex(keyTypes, timeColumn);
    this.earliestTimes = runs.stream().mapToLong(this::findEarliestTime).toArray();
    this.entries = RunSet.mergeRuns(runs, entry -> entry.isTombstone);
  }

  @Override
  public boolean advance() {
    while (entries.advance()) {
      long time = readTime(getEntry());
      for (int runIndex = 0; runIndex < entries.getInputIndex(); runIndex++) {
        SortedRun newerRun = runs.get(runIndex);
        if (time < earliestTimes[runIndex]
            && newerRun.getKeyGroups().containsHash(getEntry().hash)
            && newerRun.getKeyRanges().mayContainValue(rangeColumn, time)) {
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public Entry getEntry() {
    return entries.getEntry();
  }

  private long findEarliestTime(SortedRun run) {
    long earliestTime = Long.MAX_VALUE;
    for (EntryCursor cursor = run.openCursor(); cursor.advance(); ) {
      earliestTime = Math.min(earliestTime, readTime(cursor.getEntry()));
    }
    return earliestTime;
  }

  private long readTime(Entry entry) {
    return RowCodec.readLong(keyTypes, timeColumn, entry.data, entry.keyStart)
        .orElse(Long.MAX_VALUE);
  }
}
