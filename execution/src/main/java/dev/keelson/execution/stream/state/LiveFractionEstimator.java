package dev.keelson.execution.stream.state;

import java.util.List;
import java.util.function.Predicate;

/**
 * Estimates what a merge of all runs would keep. Runs are in hash order, so their first entries are
 * a random sample.
 */
final class LiveFractionEstimator {
  private static final int SAMPLE_ENTRY_COUNT = 1024;

  private long inputBytes;
  private long inputEntryCount;

  /**
   * Returns the fraction of the bytes of {@code newestFirst} that is neither superseded nor dead.
   */
  double estimateFraction(List<SortedRun> newestFirst, Predicate<Entry> isDead) {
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
