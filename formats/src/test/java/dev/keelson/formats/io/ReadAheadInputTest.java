package dev.keelson.formats.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAheadInputTest {
  private static final int LENGTH = 20 << 20;

  @ParameterizedTest
  @ValueSource(longs = {0, 5 << 20, LENGTH - 1, Long.MAX_VALUE})
  void readsToEndOfObjectWhateverEndIsExpected(long expectedEnd, @TempDir Path directory)
      throws IOException {
    byte[] content = new byte[LENGTH];
    new Random(1).nextBytes(content);
    String uri = ObjectUris.toUri(Files.write(directory.resolve("object"), content));

    try (ObjectStores store = new ObjectStores(Map.of());
        InputStream input =
            new ReadAheadInput(store, store.getMetadata(uri).orElseThrow(), 7, expectedEnd)) {
      assertThat(Arrays.mismatch(input.readAllBytes(), Arrays.copyOfRange(content, 7, LENGTH)))
          .isNegative();
      assertThat(input.available()).isZero();
    }
  }
}
