package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ValueOrderTest {
  @Test
  void comparesBytesAsUnsigned() {
    Random random = new Random(1);
    byte[] data = new byte[400];
    for (int count = 0; count < 12; count++) {
      data[random.nextInt(data.length)] = (byte) random.nextInt();
    }
    for (int count = 0; count < 50_000; count++) {
      int left = random.nextInt(data.length);
      int right = random.nextInt(data.length);
      int leftEnd = Math.min(data.length, left + random.nextInt(1 << random.nextInt(9)));
      int rightEnd = Math.min(data.length, right + random.nextInt(1 << random.nextInt(9)));

      assertThat(
              Integer.signum(ValueOrder.compareBytes(data, left, leftEnd, data, right, rightEnd)))
          .isEqualTo(
              Integer.signum(Arrays.compareUnsigned(data, left, leftEnd, data, right, rightEnd)));
    }
  }
}
