package dev.keelson.examples.nightrun;

import java.util.stream.LongStream;

/** A summary of durations, in seconds. All values are 0 without samples. */
public record Percentiles(int sampleCount, double p50, double p95, double p99, double max) {
  public static Percentiles summarizeNanos(LongStream durationsNanos) {
    long[] sorted = durationsNanos.sorted().toArray();
    return new Percentiles(
        sorted.length,
        selectSeconds(sorted, 50),
        selectSeconds(sorted, 95),
        selectSeconds(sorted, 99),
        selectSeconds(sorted, 100));
  }

  private static double selectSeconds(long[] sortedNanos, int percent) {
    return sortedNanos.length == 0
        ? 0
        : sortedNanos[(int) Math.ceilDiv((long) sortedNanos.length * percent, 100) - 1] / 1e9;
  }
}
