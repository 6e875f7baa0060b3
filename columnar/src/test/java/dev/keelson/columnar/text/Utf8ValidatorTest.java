package dev.keelson.columnar.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

class Utf8ValidatorTest {
  private static final byte[] BOUNDARY_BYTES =
      HexFormat.of().parseHex("007f808f909fa0bfc0c1c2dfe0e1edeeeff0f1f4f5f8ff");

  @Test
  void acceptsExactlyTheBytesThatSurviveDecoding() {
    Random random = new Random(1);
    for (int round = 0; round < 200_000; round++) {
      byte[] bytes = new byte[1 + random.nextInt(5)];
      for (int index = 0; index < bytes.length; index++) {
        bytes[index] = BOUNDARY_BYTES[random.nextInt(BOUNDARY_BYTES.length)];
      }

      assertThat(Utf8Validator.isWellFormed(Arrays.copyOf(bytes, 16), 0, bytes.length))
          .isEqualTo(Arrays.equals(new String(bytes, UTF_8).getBytes(UTF_8), bytes));
    }
  }
}
