package dev.keelson.execution.stream;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.keelson.protocol.control.StateTimes;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** A set of event times in microseconds, which covers small gaps in order to stay small. */
final class TimeRanges {
  private static final int TARGET_RANGE_COUNT = 8;

  private final RangeSet<Long> ranges = TreeRangeSet.create();

  void addRange(long startMicros, long endMicros) {
    ranges.add(Range.closedOpen(startMicros, endMicros));
  }

  void addRanges(List<StateTimes.Range> encodedRanges) {
    encodedRanges.forEach(range -> addRange(range.getStartMicros(), range.getEndMicros()));
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Returns the exclusive end of the range that contains {@code micros}, if any does. */
  Optional<Long> findRangeEnd(long micros) {
    return Optional.ofNullable(ranges.rangeContaining(micros)).map(Range::upperEndpoint);
  }

  /** Removes and returns the times before {@code endMicros}. */
  List<StateTimes.Range> removeTimesBefore(long endMicros) {
    List<StateTimes.Range> removed = encodeSet(ranges.subRangeSet(Range.lessThan(endMicros)));
    ranges.remove(Range.lessThan(endMicros));
    return removed;
  }

  /**
   * Reduces the range count by covering the gaps up to {@code maxEndMicros} that are shortest
   * relative to their age.
   */
  void compactRanges(long maxEndMicros) {
    while (ranges.asRanges().size() > TARGET_RANGE_COUNT) {
      double latestMicros = ranges.span().upperEndpoint().doubleValue();
      Optional<Range<Long>> shortestGap =
          ranges.complement().subRangeSet(ranges.span()).asRanges().stream()
              .filter(gap -> gap.upperEndpoint() <= maxEndMicros)
              .min(
                  Comparator.comparingDouble(
                      gap ->
                          (gap.upperEndpoint().doubleValue() - gap.lowerEndpoint())
                              / (latestMicros - gap.lowerEndpoint())));
      if (shortestGap.isEmpty()) {
        return;
      }
      ranges.add(shortestGap.get());
    }
  }

  List<StateTimes.Range> encodeRanges() {
    return encodeSet(ranges);
  }

  private static List<StateTimes.Range> encodeSet(RangeSet<Long> set) {
    return set.asRanges().stream()
        .map(
            range ->
                StateTimes.Range.newBuilder()
                    .setStartMicros(range.lowerEndpoint())
                    .setEndMicros(range.upperEndpoint())
                    .build())
        .toList();
  }
}
