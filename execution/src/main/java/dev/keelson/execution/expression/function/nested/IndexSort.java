package dev.keelson.execution.expression.function.nested;

import dev.keelson.execution.expression.function.kernel.ExpressionMemory;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;

/** A stable merge sort of indexes, which boxes none of them. */
final class IndexSort {
  private IndexSort() {}

  /** Returns the indexes from {@code start} to before {@code end}, in {@code order}. */
  static int[] sortRange(int start, int end, IntBinaryOperator order) {
    int count = end - start;
    ExpressionMemory.reserveBytes(2L * count * Integer.BYTES);
    int[] indexes = IntStream.range(start, end).toArray();
    int[] merged = new int[count];
    for (int runLength = 1; runLength < count; runLength *= 2) {
      for (int runStart = 0; runStart < count; runStart += 2 * runLength) {
        int leftEnd = Math.min(runStart + runLength, count);
        int rightEnd = Math.min(leftEnd + runLength, count);
        int left = runStart;
        int right = leftEnd;
        for (int position = runStart; position < rightEnd; position++) {
          boolean takesLeft =
              right == rightEnd
                  || (left < leftEnd && order.applyAsInt(indexes[left], indexes[right]) <= 0);
          merged[position] = indexes[takesLeft ? left++ : right++];
        }
      }
      System.arraycopy(merged, 0, indexes, 0, count);
    }
    return indexes;
  }
}
