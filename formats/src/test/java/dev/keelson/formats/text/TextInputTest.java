package dev.keelson.formats.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TextInputTest {
  @Test
  void keepsTakenBytesUnchangedByLaterReads() {
    Random random = new Random(1);
    byte[] text = new byte[8 << 20];
    random.nextBytes(text);
    List<ByteBuffer> chunks = new ArrayList<>();
    try (TextInput input = new TextInput(new ByteArrayInputStream(text), 0, text.length)) {
      while (input.hasBytes()) {
        if (random.nextBoolean()) {
          input.fillBuffer();
        }
        long startPosition = input.getPosition();
        int length = 1 + random.nextInt(input.getLimit() - input.getOffset());
        chunks.add(ByteBuffer.wrap(input.takeBytes(input.getOffset() + length), 0, length));
        assertThat(input.getPosition()).isEqualTo(startPosition + length);
        if (input.isExhausted()) {
          assertThat(input.getPosition() + input.getLimit() - input.getOffset())
              .isEqualTo(text.length);
        }
      }
    }

    ByteBuffer actual = ByteBuffer.allocate(text.length);
    chunks.forEach(actual::put);
    assertThat(actual.array()).isEqualTo(text);
  }
}
