package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlagConversionTest {
  @AfterEach
  void disableVectors() {
    BitPacking.VECTOR_WARM_UP.setReady(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void convertsBetweenConditionsFlagsAndRowIndexes(boolean usesVectors) {
    BitPacking.VECTOR_WARM_UP.setReady(usesVectors);
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      int count = random.nextInt(600);
      double trueFraction = new double[] {0, 0.01, 0.5, 0.99, 1}[random.nextInt(5)];
      long[] conditions = random.doubles(count).mapToLong(x -> x < trueFraction ? 1 : 0).toArray();
      long[] source = random.longs(count).toArray();
      int start = random.nextInt(count + 1);

      int[] rowIndexes = new int[count];
      int trueCount = BitPacking.listTrueRows(conditions, count, rowIndexes);
      boolean[] flags = new boolean[count];
      BitPacking.flagEqualValues(conditions, 1, start, count, flags);
      long[] target = conditions.clone();
      BitPacking.copyFlaggedValues(flags, count, source, target);

      assertThat(Arrays.copyOf(rowIndexes, trueCount))
          .isEqualTo(IntStream.range(0, count).filter(row -> conditions[row] == 1).toArray());
      assertThat(target)
          .isEqualTo(
              IntStream.range(0, count)
                  .mapToLong(
                      row -> row >= start && conditions[row] == 1 ? source[row] : conditions[row])
                  .toArray());
    }
  }
}
