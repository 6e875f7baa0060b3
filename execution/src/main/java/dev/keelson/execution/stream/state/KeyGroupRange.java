package dev.keelson.execution.stream.state;

import dev.keelson.protocol.control.StateFile;

/**
 * The key groups {@code [start, end)}. A key's group is the high bits of its hash, and each task of
 * a stage owns a range of groups. Checkpoints depend on both, so neither may change.
 */
public record KeyGroupRange(int start, int end) {
  static final int KEY_GROUP_BITS = 10;

  /** Also the largest parallelism of a stateful stage. */
  public static final int KEY_GROUP_COUNT = 1 << KEY_GROUP_BITS;

  public static KeyGroupRange ofTask(int taskIndex, int taskCount) {
    return new KeyGroupRange(
        Math.ceilDiv(taskIndex * KEY_GROUP_COUNT, taskCount),
        Math.ceilDiv((taskIndex + 1) * KEY_GROUP_COUNT, taskCount));
  }

  static KeyGroupRange ofFile(StateFile file) {
    return new KeyGroupRange(file.getKeyGroupStart(), file.getKeyGroupEnd());
  }

  /** Returns the task whose range contains {@code hash}. */
  public static int getTaskIndex(long hash, int taskCount) {
    return (getKeyGroup(hash) * taskCount) >>> KEY_GROUP_BITS;
  }

  static int getKeyGroup(long hash) {
    return (int) (hash >>> (Long.SIZE - KEY_GROUP_BITS));
  }

  /** Returns the smallest hash in the range. */
  long getFirstHash() {
    return (long) start << (Long.SIZE - KEY_GROUP_BITS);
  }

  /** Returns the largest hash in the range, as an unsigned number. */
  long getLastHash() {
    return ((long) end << (Long.SIZE - KEY_GROUP_BITS)) - 1;
  }

  int getGroupCount() {
    return end - start;
  }

  boolean containsHash(long hash) {
    int keyGroup = getKeyGroup(hash);
    return keyGroup >= start && keyGroup < end;
  }

  /**
   * Sets each of {@code partIndexes} to the one of {@code partCount} consecutive parts of the range
   * that has its hash.
   */
  public void divideHashes(long[] hashes, int partCount, int[] partIndexes) {
    long firstHash = getFirstHash();
    long scale = ((long) partCount << (KEY_GROUP_BITS + Short.SIZE)) / getGroupCount();
    for (int index = 0; index < partIndexes.length; index++) {
      partIndexes[index] =
          (int)
              ((((hashes[index] - firstHash) >>> Integer.SIZE) * scale)
                  >>> (Integer.SIZE + Short.SIZE));
    }
  }

  boolean isEmpty() {
    return start >= end;
  }

  /** Returns the smallest range that contains both ranges. */
  KeyGroupRange spanRange(KeyGroupRange other) {
    return new KeyGroupRange(Math.min(start, other.start), Math.max(end, other.end));
  }

  KeyGroupRange intersectRange(KeyGroupRange other) {
    return new KeyGroupRange(Math.max(start, other.start), Math.min(end, other.end));
  }
}
