package dev.keelson.execution.expression.function.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class Utf8Test {
  @Test
  void findsTheSamePositionAsStringIndexOf() {
    Random random = new Random(1);
    for (int trial = 0; trial < 20_000; trial++) {
      String text = generateText(random, random.nextInt(30));
      String needle = generateText(random, random.nextInt(5));
      int end = random.nextInt(text.length() + 1);
      int start = random.nextInt(end + 1);

      assertThat(
              Utf8.findBytes(
                  text.getBytes(UTF_8), start, end, needle.getBytes(UTF_8), 0, needle.length()))
          .as("'%s' in '%s'[%d..%d)", needle, text, start, end)
          .isEqualTo(text.indexOf(needle, start, end));
    }
  }

  @Test
  void matchesExactlyTheEqualBytes() {
    Random random = new Random(1);
    byte[] alphabet = {0, 1, 2, 127, -128, -127, -1};
    for (int trial = 0; trial < 5_000; trial++) {
      byte[] data = new byte[random.nextInt(90)];
      for (int index = 0; index < data.length; index++) {
        data[index] = alphabet[random.nextInt(alphabet.length)];
      }
      byte value = alphabet[random.nextInt(alphabet.length)];
      int end = Math.max(0, data.length - random.nextInt(10));
      int start = Math.min(end, random.nextInt(10));
      long expectedMatches = 0;
      for (int index = start; index < Math.min(end, start + Long.SIZE); index++) {
        expectedMatches |= data[index] == value ? 1L << (index - start) : 0;
      }

      assertThat(Utf8.matchBytes(data, start, end, value)).isEqualTo(expectedMatches);
    }
  }

  /** 'b' and 'c' differ in the lowest bit, which causes false hits after a true one. */
  private static String generateText(Random random, int length) {
    return new String(random.ints(length, 'a', 'd').toArray(), 0, length);
  }
}
