package dev.keelson.execution.stream.state;

import dev.keelson.execution.stream.state.KeyedStateStore.KeyExpiry;
import dev.keelson.execution.stream.state.KeyedStateStore.ValueExpiry;
import java.util.List;
import java.util.function.Predicate;

/** Selects the entries that a store may drop, provided that they hide no older entry. */
record DeadEntries(KeyExpiry keyExpiry, ValueExpiry valueExpiry) implements Predicate<Entry> {
  @Override
  public boolean test(Entry entry) {
    return entry.isTombstone
        || keyExpiry.isExpired(entry.data, entry.keyStart)
        || valueExpiry.isExpired(entry.data, entry.keyStart, entry.valueStart, entry.end);
  }

  /** Returns whether any entry can become dead without a write. */
  boolean canExpire() {
    return !keyExpiry.equals(KeyExpiry.NEVER) || !valueExpiry.equals(ValueExpiry.NEVER);
  }

  boolean canExpireRuns() {
    return keyExpiry instanceof TimeExpiry;
  }

  /**
   * Returns whether all entries of {@code run} are expired, and hide no different entry in {@code
   * olderRuns}. A scan would find such an entry again, and might emit a final row twice.
   */
  boolean canDropRun(SortedRun run, List<SortedRun> olderRuns) {
    return keyExpiry instanceof TimeExpiry times
        && times.areAllExpired(run.getKeyRanges())
        && olderRuns.stream().noneMatch(olderRun -> mayHideEntries(run, olderRun));
  }

  private static boolean mayHideEntries(SortedRun run, SortedRun olderRun) {
    return !(run.getForm().isKeySet() && olderRun.getForm().isKeySet())
        && !run.getKeyGroups().intersectRange(olderRun.getKeyGroups()).isEmpty()
        && !run.getKeyRanges().isDisjointFrom(olderRun.getKeyRanges());
  }
}
