package dev.keelson.execution.hash;

/** A HyperLogLog sketch of well-mixed hashes. Its standard error is about 7%. */
public final class DistinctCounter {
  private static final int REGISTER_COUNT = 256;
  private static final double BIAS_CORRECTION = 0.7213 / (1 + 1.079 / REGISTER_COUNT);

  /** The rows of one task agree in the highest bits of their hashes, so ranks stop below those. */
  private static final long MAX_RANK_BIT = 1L << 36;

  /** A register has the bit of each rank that it has seen. */
  private final long[] registers = new long[REGISTER_COUNT];

  public void addHashes(long[] hashes, int count) {
    for (int index = 0; index < count; index++) {
      long hash = hashes[index];
      registers[(int) hash & (REGISTER_COUNT - 1)] |=
          Long.lowestOneBit((hash >>> Byte.SIZE) | MAX_RANK_BIT);
    }
  }

  public double estimateCount() {
    double inverseSum = 0;
    int emptyCount = 0;
    for (long register : registers) {
      inverseSum += 1.0 / (double) Math.max(1, 2 * Long.highestOneBit(register));
      emptyCount += register == 0 ? 1 : 0;
    }
    double count = BIAS_CORRECTION * REGISTER_COUNT * REGISTER_COUNT / inverseSum;
    return count < 2.5 * REGISTER_COUNT && emptyCount > 0
        ? REGISTER_COUNT * Math.log((double) REGISTER_COUNT / emptyCount)
        : count;
  }
}
