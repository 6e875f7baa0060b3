package dev.keelson.protocol;

/** Divides the partitions of an exchange evenly among the targets of a push shuffle. */
public final class PushRanges {
  /** A message costs about as much as this many bytes, so smaller amounts wait or are pulled. */
  public static final int MIN_MESSAGE_BYTES = 32 << 10;

  private PushRanges() {}

  /** Returns the first partition of a target, or {@code partitionCount} for {@code targetCount}. */
  public static int getPartitionStart(int targetIndex, int targetCount, int partitionCount) {
    return (int) Math.ceilDiv((long) targetIndex * partitionCount, targetCount);
  }

  public static int getTargetIndex(int partition, int targetCount, int partitionCount) {
    return (int) ((long) partition * targetCount / partitionCount);
  }
}
