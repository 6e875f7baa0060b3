package dev.keelson.execution.stream.state;

import java.util.List;
import java.util.function.Predicate;

/**
 * Estimates what a merge of runs would keep. Runs are in hash order, so their first entries are a
 * random sample.
 */
final class LiveFractionEstimator {
  private static final int SAMPLE_ENTRY_COUNT = 1024;

  /** Runs are merged, whatever their sizes, once less than this fraction of them is live. */
  private static final double MIN_LIVE_FRACTION = 0.2;

  /**
   * Bounds what the merge of the runs of {@link #countDeadRuns} keeps, allowing for the sample's
   * error.
   */
  static final double MAX_DEAD_MERGE_FRACTION = 2 * MIN_LIVE_FRACTION;

  /** The effective watermark has clearly reached a run with less than this live fraction. */
  private static final double EXPIRING_LIVE_FRACTION = 0.75;

  private long inputBytes;
  private long inputEntryCount;

  private LiveFractionEstimator() {}

  /** Returns how many of the oldest runs to merge because few of their entries are live. */
  static int countDeadRuns(List<SortedRun> oldestFirst, DeadEntries deadEntries) {
    if (new LiveFractionEstimator().estimateFraction(oldestFirst.reversed(), deadEntries)
        < MIN_LIVE_FRACTION) {
      return oldestFirst.size();
    }
    return deadEntries.canExpireRuns() ? countOverdueRuns(oldestFirst, deadEntries) : 0;
  }

  /**
   * Counts the runs that should have expired as a whole, because a newer run is already expiring.
   * One event from a wrong clock would otherwise keep its run for years.
   */
  private static int countOverdueRuns(List<SortedRun> oldestFirst, DeadEntries deadEntries) {
    Predicate<Entry> isExpired =
        entry -> deadEntries.keyExpiry().isExpired(entry.data, entry.keyStart);
    int overdueCount = 0;
    double totalBytes = 0;
    double liveBytes = 0;
    for (int index = 0; index < oldestFirst.size(); index++) {
      SortedRun run = oldestFirst.get(index);
      double fraction = new LiveFractionEstimator().estimateFraction(List.of(run), isExpired);
      if (fraction < EXPIRING_LIVE_FRACTION && liveBytes < MIN_LIVE_FRACTION * totalBytes) {
        overdueCount = index;
      }
      totalBytes += (double) run.estimateByteCount();
      liveBytes += fraction * run.estimateByteCount();
    }
    return overdueCount;
  }

  /**
   * Returns the fraction of the bytes of {@code newestFirst} that is neither superseded nor dead.
   */
  private double estimateFraction(List<SortedRun> newestFirst, Predicate<Entry> isDead) {
    EntryCursor merged =
        new MergingCursor(
            newestFirst.stream().map(run -> new CountingCursor(run.openCursor())).toList(),
            _ -> false);
    long liveBytes = 0;
    while (merged.advance() && inputEntryCount < SAMPLE_ENTRY_COUNT) {
      Entry entry = merged.getEntry();
      liveBytes += isDead.test(entry) ? 0 : entry.end - entry.start;
    }
    return inputBytes == 0 ? 1 : (double) liveBytes / inputBytes;
  }

  /** Counts an entry when the merge has consumed it. */
  private final class CountingCursor implements EntryCursor {
    private final EntryCursor input;
    private boolean hasEntry;

    CountingCursor(EntryCursor input) {
      this.input = input;
    }

    @Override
    public boolean advance() {
      if (hasEntry) {
        inputBytes += getEntry().end - getEntry().start;
        inputEntryCount++;
      }
      hasEntry = input.advance();
      return hasEntry;
    }

    @Override
    public Entry getEntry() {
      return input.getEntry();
    }
  }
}
