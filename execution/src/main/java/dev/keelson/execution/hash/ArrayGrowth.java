package dev.keelson.execution.hash;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.util.Arrays;

/** Geometric growth of arrays. Each method returns its argument if that is long enough. */
public final class ArrayGrowth {
  private static final int MAX_LENGTH = Integer.MAX_VALUE - 16;

  private ArrayGrowth() {}

  public static long[] ensureLength(long[] array, long length) {
    return length <= array.length ? array : Arrays.copyOf(array, growLength(array.length, length));
  }

  public static int[] ensureLength(int[] array, long length) {
    return length <= array.length ? array : Arrays.copyOf(array, growLength(array.length, length));
  }

  public static double[] ensureLength(double[] array, long length) {
    return length <= array.length ? array : Arrays.copyOf(array, growLength(array.length, length));
  }

  public static byte[] ensureLength(byte[] array, long length) {
    return length <= array.length ? array : Arrays.copyOf(array, growLength(array.length, length));
  }

  public static boolean[] ensureLength(boolean[] array, long length) {
    return length <= array.length ? array : Arrays.copyOf(array, growLength(array.length, length));
  }

  /** Returns the next length of an array that needs {@code requiredLength} elements. */
  public static int growLength(int currentLength, long requiredLength) {
    if (requiredLength > MAX_LENGTH) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "A hash table needs an array of %d elements; the limit is %d"
              .formatted(requiredLength, MAX_LENGTH));
    }
    return (int) Math.min(MAX_LENGTH, Math.max(requiredLength, 2L * currentLength));
  }
}
