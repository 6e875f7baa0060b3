package dev.keelson.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApproximateKeySetTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 1000, ApproximateKeySet.MAX_KEY_COUNT})
  void selectsEveryKeyAndFewOtherValues(int keyCount) {
    Random random = new Random(keyCount);
    for (int shift = 0; shift < Long.SIZE; shift += 3) {
      long[] keys =
          random
              .longs(keyCount, Long.MIN_VALUE >> shift, Long.MAX_VALUE >> shift)
              .sorted()
              .toArray();
      long[] otherValues =
          random
              .longs(10_000, -1 << 22, 1 << 22)
              .filter(value -> Arrays.binarySearch(keys, value) < 0)
              .toArray();
      ApproximateKeySet bitmap = new ApproximateKeySet(keys, keyCount, keys[0], keys[keyCount - 1]);

      assertThat(countSelected(bitmap, keys)).isEqualTo(keyCount);
      assertThat(countSelected(bitmap, otherValues)).isLessThanOrEqualTo(shift >= 43 ? 0 : 800);
    }
  }

  @Test
  void selectsNothingWithoutKeys() {
    ApproximateKeySet bitmap =
        new ApproximateKeySet(new long[0], 0, Long.MAX_VALUE, Long.MIN_VALUE);

    assertThat(countSelected(bitmap, Long.MIN_VALUE, -1, 0, Long.MAX_VALUE)).isZero();
  }

  private static int countSelected(ApproximateKeySet bitmap, long... values) {
    return bitmap.selectRows(
        new RowBatch(values.length, new LongColumn(values.length, values, null)),
        new int[values.length]);
  }
}
