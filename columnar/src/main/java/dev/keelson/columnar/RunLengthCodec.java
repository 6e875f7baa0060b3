package dev.keelson.columnar;

import static dev.keelson.columnar.ByteReader.createCorruptionError;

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
    int maxRunCount = count / 2;
    reserveRuns(maxRunCount);
    int runCount = 0;
    for (int row = offset, end = offset + count; row < end; runCount++) {
      if (runCount == maxRunCount) {
        return false;
      }
      int start = row;
      long value = values[row++];
      while (row < end && values[row] == value) {
        row++;
      }
      runValues[runCount] = value;
      runLengths[runCount] = (long) row - start;
    }
    output.writeVarint(runCount);
    integerCodec.writeLongs(runValues, 0, runCount, output);
    integerCodec.writeLongs(runLengths, 0, runCount, output);
    return true;
  }

  void readRuns(ByteReader input, long[] values, int offset, int count) {
    int runCount = input.readCount(count);
    reserveRuns(runCount);
    IntegerCodec.readLongs(input, runValues, 0, runCount);
    IntegerCodec.readLongs(input, runLengths, 0, runCount);
    int row = offset;
    int end = offset + count;
    for (int run = 0;
        run < runCount && runLengths[run] > 0 && runLengths[run] <= end - row;
        run++) {
      long value = runValues[run];
      for (int runEnd = row + (int) runLengths[run]; row < runEnd; row++) {
        values[row] = value;
      }
    }
    if (row != end) {
      throw createCorruptionError("the lengths of runs do not total %d rows".formatted(count));
    }
  }

  private void reserveRuns(int runCount) {
    if (runValues.length < runCount) {
      runValues = new long[runCount + runCount / 4];
      runLengths = new long[runValues.length];
    }
  }
}
