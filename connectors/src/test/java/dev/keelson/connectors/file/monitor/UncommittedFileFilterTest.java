package dev.keelson.connectors.file.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test monitors the parent and a partition of the Spark stream's output {@code out}. */
final class UncommittedFileFilterTest extends ScannerTestBase {
  private static final String NAME_PREFIX =
      "out/day=1/part-00000-0b1e6a3c-6d2f-4c0e-9a51-3f1d2c7b8e0";
  private static final String FIRST_FILE = NAME_PREFIX + "1.c000.json";
  private static final String SECOND_FILE = NAME_PREFIX + "2.c000.json";

  private String monitoredPath = "";

  @Override
  String getDirectoryUri() {
    return ObjectUris.toUri(directory.resolve(monitoredPath));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "out/day=1"})
  void waitsForCommitOfSlowBatch(String path) throws IOException {
    startStream(path);
    writeFileNow(SECOND_FILE, createEvents(1));
    scanAfterMinutes(0, 30);
    assertThat(ids).containsExactly(0L);
    assertThat(waitCause.orElseThrow()).contains("has not committed", SECOND_FILE);

    commitFile(1, SECOND_FILE);
    scanDirectory();
    assertEachEventReadOnce();
    assertThat(waitCause).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "out/day=1"})
  void failsAtFileOfBatchJobUntilItIsRenamed(String path) throws IOException {
    startStream(path);
    writeFileNow(SECOND_FILE, createEvents(1));
    assertEveryRestartFails(SECOND_FILE, "scan.on-uncommitted-files");

    renameFile(SECOND_FILE, "out/day=1/backfill.json");
    scanPastTimeouts();
    assertEachEventReadOnce();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "out/day=1"})
  void failsAtFileThatLaterCommitLacksUntilOptionIsSet(String path) throws IOException {
    startStream(path);
    String events = createEvents(1);
    writeFileNow(NAME_PREFIX + "3.c000.json", events);
    writeFileNow(SECOND_FILE, events);
    commitFile(1, SECOND_FILE);
    assertThatThrownBy(() -> scanAfterMinutes(0, 2)).hasMessageContaining(NAME_PREFIX + "3");

    skipsUncommittedFiles = true;
    scanPastTimeouts();
    assertEachEventReadOnce();
    assertThat(waitCause).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "out/day=1"})
  void readsFileThatBatchJobHasWrittenToPartition(String path) throws IOException {
    startStream(path);
    writeFileNow(NAME_PREFIX + "2-c000.json", createEvents(1));
    scanPastTimeouts();

    assertEachEventReadOnce();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "out/day=1"})
  void keepsReadFileThatLogNoLongerHas(String path) throws IOException {
    startStream(path);
    writeFileNow("out/_spark_metadata/9.compact", "v1");
    restartScanner();
    scanPastTimeouts();

    assertEachEventReadOnce();
  }

  private void startStream(String path) throws IOException {
    monitoredPath = path;
    writeFileNow(FIRST_FILE, createEvents(1));
    commitFile(0, FIRST_FILE);
    scanDirectory();
  }

  private void commitFile(int batchId, String name) throws IOException {
    writeFileNow("out/_spark_metadata/" + batchId, "v1\n{\"path\":\"file:///%s\"}".formatted(name));
  }

  private void writeFileNow(String name, String text) throws IOException {
    nowMillis += 1000;
    Files.setLastModifiedTime(writeFile(name, text), FileTime.fromMillis(nowMillis));
  }

  private void scanAfterMinutes(int... delaysMinutes) {
    for (int delayMinutes : delaysMinutes) {
      nowMillis += Duration.ofMinutes(delayMinutes).toMillis();
      scanDirectory();
    }
  }
}
