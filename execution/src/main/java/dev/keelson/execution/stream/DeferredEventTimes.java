package dev.keelson.execution.stream;

import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;

/**
 * A sample of one partition's event times that are ahead of the clock. It keeps one time per
 * bucket, whose width grows with the distance from the clock, so it has at most a few thousand.
 */
final class DeferredEventTimes {
  private static final int BUCKETS_PER_LEAD = 256;
  private static final long MIN_BUCKET_MICROS = 1 << 15;

  private final NavigableSet<Long> times = new TreeSet<>();

  void addTime(long timeMicros, long clockMicros) {
    long bucketMask =
        Long.highestOneBit(
                Math.max(MIN_BUCKET_MICROS, (timeMicros - clockMicros) / BUCKETS_PER_LEAD))
            - 1;
    NavigableSet<Long> bucket =
        times.subSet(timeMicros & ~bucketMask, true, timeMicros | bucketMask, true);
    bucket.add(timeMicros);
    bucket.headSet(bucket.last()).clear();
  }

  void removeTimesAfter(long timeMicros) {
    times.tailSet(timeMicros, false).clear();
  }

  /** Removes the times that the clock has reached, and returns the latest of them. */
  OptionalLong removeReachedTimes(long clockMicros) {
    Long latestMicros = times.floor(clockMicros);
    times.headSet(clockMicros, true).clear();
    return latestMicros == null ? OptionalLong.empty() : OptionalLong.of(latestMicros);
  }

  OptionalLong findLatestTime() {
    return times.isEmpty() ? OptionalLong.empty() : OptionalLong.of(times.last());
  }
}
