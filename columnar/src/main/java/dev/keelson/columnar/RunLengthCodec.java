package dev.keelson.columnar;

import static dev.keelson.columnar.ByteReader.createCorruptionError;

import java.util.Arrays;

/**
 * Encodes runs of equal 64-bit values as their count, values and lengths. The key of a stored view
 * has such runs, because the rows leave a window or an aggregation in groups. Not thread-safe.
 */
final class RunLengthCodec {
  private static final int MIN_MEAN_RUN_LENGTH = 4;

  /** A narrower field costs less time than finding its runs. */
  private static final long MIN_SPAN = 1 << 12;

  private static final int SAMPLE_ROW_COUNT = 256;

  private final IntegerCodec integerCodec = new IntegerCodec();
  private long[] runValues = {};
  private long[] runLengths = {};

  /** Returns whether the first rows of {@code column} are much smaller as runs than as fields. */
  static boolean isSuitable(Column column) {
    if (!(column instanceof LongColumn longs) || column.getNulls() != null) {
      return false;
    }
    long[] values = longs.getValues();
    int count = Math.min(column.getRowCount(), SAMPLE_ROW_COUNT);
    long[] range = new long[2];
    BitPacking.findRange(values, 0, count, range);
    int runCount = 1;
    for (int row = 1; row < count; row++) {
      runCount += values[row] == values[row - 1] ? 0 : 1;
    }
    return runCount * MIN_MEAN_RUN_LENGTH <= count
        && Long.compareUnsigned(range[1] - range[0], MIN_SPAN) >= 0;
  }

  /**
   * Writes {@code values[offset..offset + count)}, unless most of them differ from the previous.
   */
  boolean tryWriteRuns(long[] values, int offset, int count, ByteWriter output) {
    // The first rows end the search early for a column without runs.
    int sampleCount = Math.min(count, SAMPLE_ROW_COUNT);
    reserveRuns(count);
    if (findRunEnds(values, offset, sampleCount, runLengths) > sampleCount * 3 / 4) {
      return false;
    }
    int runCount = findRunEnds(values, offset, count, runLengths);
    if (runCount > count / 2) {
      return false;
    }
    for (int run = 0, start = 0; run < runCount; run++) {
      int end = (int) runLengths[run];
      runValues[run] = values[offset + start];
      runLengths[run] = (long) end - start;
      start = end;
    }
    output.writeVarint(runCount);
    integerCodec.writeLongs(runValues, 0, runCount, output);
    integerCodec.writeLongs(runLengths, 0, runCount, output);
    return true;
  }

  /** Returns the number of runs. A loop per run would mispredict its end. */
  private static int findRunEnds(long[] values, int offset, int count, long[] ends) {
    int run = 0;
    for (int index = 1; index < count; index++) {
      long difference = values[offset + index] ^ values[offset + index - 1];
      ends[run] = index;
      run += (int) ((difference | -difference) >>> (Long.SIZE - 1));
    }
    ends[run] = count;
    return run + 1;
  }

  void readRuns(ByteReader input, long[] values, int offset, int count) {
    int runCount = input.readCount(count);
    reserveRuns(runCount);
    IntegerCodec.readLongs(input, runValues, 0, runCount);
    IntegerCodec.readLongs(input, runLengths, 0, runCount);
    int row = offset;
    int end = offset + count;
    // Each run's first row gets its difference from the previous run, and a sum spreads it.
    Arrays.fill(values, offset, end, 0);
    long previousValue = 0;
    for (int run = 0;
        run < runCount && runLengths[run] > 0 && runLengths[run] <= end - row;
        run++) {
      values[row] = runValues[run] - previousValue;
      previousValue = runValues[run];
      row += (int) runLengths[run];
    }
    computePrefixSums(values, offset, end);
    if (row != end) {
      throw createCorruptionError("the lengths of runs do not total %d rows".formatted(count));
    }
  }

  private static void computePrefixSums(long[] values, int start, int end) {
    long sum = 0;
    for (int row = start; row < end; row++) {
      sum += values[row];
      values[row] = sum;
    }
  }

  private void reserveRuns(int runCount) {
    if (runValues.length < runCount) {
      runValues = new long[runCount + runCount / 4];
      runLengths = new long[runValues.length];
    }
  }
}
