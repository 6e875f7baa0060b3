package dev.keelson.columnar.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.BytesColumn;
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

  @Test
  void acceptsColumnExactlyIfEachEntrySurvivesDecoding() {
    Random random = new Random(2);
    int[] codePoints = {0x41, 0x80, 0x7FF, 0x800, 0xD7FF, 0xE000, 0xFFFF, 0x10000, 0x10FFFF};
    int acceptedCount = 0;
    for (int round = 0; round < 200_000; round++) {
      StringBuilder text = new StringBuilder();
      int codePointBound = 1 + random.nextInt(codePoints.length);
      for (int count = random.nextInt(1, 14); count > 0; count--) {
        text.appendCodePoint(codePoints[random.nextInt(codePointBound)]);
      }
      byte[] bytes = text.toString().getBytes(UTF_8);
      if (random.nextBoolean()) {
        bytes[random.nextInt(bytes.length)] = BOUNDARY_BYTES[random.nextInt(BOUNDARY_BYTES.length)];
      }
      int[] offsets = {0, random.nextInt(bytes.length + 1), bytes.length, bytes.length};
      offsets[0] = random.nextInt(4) == 0 ? random.nextInt(offsets[1] + 1) : 0;
      int entryCount = random.nextInt(1, offsets.length);

      boolean isExpected = true;
      for (int entry = 0; entry < entryCount; entry++) {
        byte[] value = Arrays.copyOfRange(bytes, offsets[entry], offsets[entry + 1]);
        isExpected &= Arrays.equals(new String(value, UTF_8).getBytes(UTF_8), value);
      }
      acceptedCount += isExpected ? 1 : 0;
      assertThat(Utf8Validator.isWellFormed(new BytesColumn(entryCount, bytes, offsets, null)))
          .isEqualTo(isExpected);
    }
    assertThat(acceptedCount).isGreaterThan(20_000);
  }
}
