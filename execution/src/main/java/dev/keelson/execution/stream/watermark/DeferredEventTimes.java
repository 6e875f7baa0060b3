package dev.keelson.execution.stream.watermark;

import dev.keelson.spi.read.RecordLocation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The events of one partition that are ahead of the arrival time, as ascending buckets. A bucket's
 * width grows with that lead, so there are at most a few thousand. The approximation only delays or
 * lowers a watermark.
 */
final class DeferredEventTimes {
  private static final int BUCKETS_PER_LEAD = 256;
  private static final long MIN_BUCKET_MICROS = 1 << 15;

  static final class Bucket {
    long minMicros = Long.MAX_VALUE;
    long maxMicros = Long.MIN_VALUE;
    long eventCount;
    Optional<RecordLocation> maxLocation = Optional.empty();
  }

  private final Deque<Bucket> buckets = new ArrayDeque<>();

  void addEvent(long timeMicros, long leadMicros, Optional<RecordLocation> location) {
    long bucketMask =
        Long.highestOneBit(Math.max(MIN_BUCKET_MICROS, leadMicros / BUCKETS_PER_LEAD)) - 1;
    if (buckets.isEmpty() || timeMicros > (buckets.getLast().maxMicros | bucketMask)) {
      buckets.addLast(new Bucket());
    }
    Bucket bucket = buckets.getLast();
    bucket.eventCount++;
    bucket.minMicros = Math.min(bucket.minMicros, timeMicros);
    if (timeMicros > bucket.maxMicros) {
      bucket.maxMicros = timeMicros;
      bucket.maxLocation = location;
    }
  }

  boolean isEmpty() {
    return buckets.isEmpty();
  }

  void removeTimesAfter(long timeMicros) {
    while (!buckets.isEmpty() && buckets.getLast().maxMicros > timeMicros) {
      buckets.removeLast();
    }
  }

  /** Moves the buckets that {@code arrivalMicros} has reached to {@code output}. */
  void drainReachedBuckets(long arrivalMicros, Consumer<Bucket> output) {
    while (!buckets.isEmpty() && buckets.getFirst().maxMicros <= arrivalMicros) {
      output.accept(buckets.removeFirst());
    }
  }

  /** Requires an event. */
  long getLatestMicros() {
    return buckets.getLast().maxMicros;
  }
}
