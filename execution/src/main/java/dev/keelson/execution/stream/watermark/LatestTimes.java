package dev.keelson.execution.stream.watermark;

import java.util.Arrays;

/** The {@code rank} latest of the added times, including duplicates. */
final class LatestTimes {
  private static final int MIN_CAPACITY = 32;

  private final int rank;
  private final long[] timesMicros;
  private int size;
  private boolean isSorted = true;

  /** The earliest of the {@code rank} latest times at the last sort. */
  private long thresholdMicros = Long.MIN_VALUE;

  LatestTimes(int rank) {
    this.rank = rank;
    timesMicros = new long[Math.max(MIN_CAPACITY, 2 * rank)];
  }

  void addTime(long timeMicros) {
    if (timeMicros > thresholdMicros) {
      timesMicros[size++] = timeMicros;
      isSorted = false;
      if (size == timesMicros.length) {
        retainLatestTimes();
      }
    }
  }

  void addRepeatedTime(long timeMicros, long count) {
    for (long index = 0; index < Math.min(count, rank); index++) {
      addTime(timeMicros);
    }
  }

  /** Returns the time that {@code rank} times have reached, or {@link Long#MIN_VALUE}. */
  long getThresholdMicros() {
    retainLatestTimes();
    return thresholdMicros;
  }

  /** Returns the retained times after {@code minMicros}, in ascending order. */
  long[] listTimesAfter(long minMicros) {
    retainLatestTimes();
    return Arrays.stream(timesMicros, 0, size).filter(micros -> micros > minMicros).toArray();
  }

  private void retainLatestTimes() {
    if (isSorted) {
      return;
    }
    Arrays.sort(timesMicros, 0, size);
    isSorted = true;
    if (size >= rank) {
      System.arraycopy(timesMicros, size - rank, timesMicros, 0, rank);
      size = rank;
      thresholdMicros = timesMicros[0];
    }
  }
}
