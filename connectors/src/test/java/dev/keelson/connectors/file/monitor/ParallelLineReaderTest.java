package dev.keelson.connectors.file.monitor;

import static dev.keelson.connectors.file.monitor.ParallelLineReader.BLOCK_BYTES;
import static dev.keelson.connectors.file.monitor.ParallelLineReader.OVERLAP_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Random;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParallelLineReaderTest extends ScannerTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "\n\n", "\uFEFF"})
  void readsLinesThatEndAroundBlockBoundaries(String prefix) throws IOException {
    appendText("a.json", prefix + createPaddedEvents(() -> 1024));

    assertContinuesAfterRestart();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 2 * OVERLAP_BYTES, 2 * BLOCK_BYTES})
  void readsLinesOfRandomLengths(int maxLineBytes) throws IOException {
    Random random = new Random(maxLineBytes);
    appendText("a.json", createPaddedEvents(() -> random.nextInt(20, maxLineBytes)));

    assertContinuesAfterRestart();
  }

  @Test
  void finishesFileThatGrowsDuringRead() throws IOException {
    appendText("a.json", createPaddedEvents(() -> 1000));
    long listedEventCount = eventCount;
    runAfterFirstChunk(() -> appendText("a.json", createEvents(1)));
    scanDirectory();

    assertThat(ids).hasSize((int) listedEventCount);
    assertContinuesAfterRestart();
  }

  @Test
  void emitsNothingOfEquallyLongTextThatOverwritesFileDuringRead() throws IOException {
    String text = createPaddedEvents(() -> 1000);
    Path file = Files.setLastModifiedTime(appendText("a.json", text), FileTime.fromMillis(1000));
    runAfterFirstChunk(() -> Files.writeString(file, "{\"id\":-1}\n".repeat(text.length() / 10)));

    assertEveryRestartFails("a.json");
    assertThat(ids).isNotEmpty().doesNotContain(-1L);
  }

  /** The restart verifies the checksum of the text that has been read. */
  private void assertContinuesAfterRestart() throws IOException {
    scanDirectory();
    assertEachEventReadOnce();
    restartScanner();
    appendText("a.json", createPaddedEvents(() -> 999));
    scanDirectory();
    assertEachEventReadOnce();
  }

  private void runAfterFirstChunk(Executable action) {
    afterEvent =
        () -> {
          afterEvent = () -> {};
          assertDoesNotThrow(action);
        };
  }

  /** Returns more blocks than the reader reads ahead. */
  private String createPaddedEvents(IntSupplier lineBytes) {
    StringBuilder text = new StringBuilder();
    while (text.length() < 12 * BLOCK_BYTES) {
      String line = createEvents(1);
      text.repeat(' ', lineBytes.getAsInt() - line.length()).append(line);
    }
    return text.toString();
  }
}
