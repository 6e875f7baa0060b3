package dev.keelson.connectors.file.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.text.TextFiles;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.DataLossPolicy;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;

/** Scans a directory on the test's thread, with a clock that only the test advances. */
abstract class ScannerTestBase {
  @TempDir Path directory;
  @TempDir Path outsideDirectory;
  @AutoClose final ObjectStores localStore = new ObjectStores();

  final Map<String, ByteString> checkpoint = new HashMap<>();
  final List<Long> ids = new ArrayList<>();
  final List<String> lossReasons = new ArrayList<>();
  Optional<String> waitCause = Optional.empty();
  ObjectStore store = localStore;
  DataLossPolicy dataLossPolicy = DataLossPolicy.FAIL;
  RepeatedTextPolicy policy = RepeatedTextPolicy.FAIL;
  Optional<Duration> retention = Optional.empty();
  boolean skipsUncommittedFiles;
  long maxKnownFileCount = Long.MAX_VALUE;
  long nowMillis = 1_000_000;
  long eventCount;
  Runnable afterEvent = () -> {};
  private @Nullable DirectoryScanner scanner;

  String getDirectoryUri() {
    return ObjectUris.toUri(directory);
  }

  final MonitoredPath createPath() {
    TableOptions options =
        new TableOptions(
            TableDefinition.getDefaultInstance(), new ConnectorContext(store, "", Map.of()));
    return new MonitoredPath(
        store,
        getDirectoryUri(),
        new TextFiles(store, options, 1 << 20),
        Duration.ofMillis(1),
        dataLossPolicy,
        policy,
        retention,
        skipsUncommittedFiles);
  }

  /** Scans once. After a failure, the next scan starts from the checkpoint. */
  final void scanDirectory() {
    DirectoryScanner current =
        scanner != null
            ? scanner
            : new DirectoryScanner(
                createPath(),
                checkpoint,
                maxKnownFileCount,
                () -> Instant.ofEpochMilli(nowMillis),
                this::applyEvent);
    scanner = null;
    current.scanDirectory();
    scanner = current;
  }

  final void restartScanner() {
    scanner = null;
  }

  final void scanPastTimeouts() {
    scanDirectory();
    nowMillis += Duration.ofDays(2).toMillis();
    scanDirectory();
  }

  private void applyEvent(ScanEvent event) {
    checkpoint.putAll(event.positionChanges());
    checkpoint.values().removeIf(ByteString::isEmpty);
    switch (event) {
      case ScanEvent.Lines lines ->
          new String(lines.bytes(), 0, lines.length(), UTF_8)
              .lines()
              .filter(line -> !line.isBlank())
              .map(line -> line.substring(line.indexOf(':') + 1, line.indexOf('}')))
              .forEach(id -> ids.add(Long.valueOf(id)));
      case ScanEvent.LostInput loss -> lossReasons.add(loss.reason());
      case ScanEvent.ScanEnd end -> waitCause = end.waitCause();
    }
    afterEvent.run();
  }

  final void assertEveryRestartFails(String... expectedTexts) {
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      assertThatThrownBy(this::scanPastTimeouts)
          .isInstanceOf(KeelsonException.class)
          .hasMessageContainingAll(expectedTexts);
    }
  }

  final void assertEachEventReadOnce() {
    assertThat(ids.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, eventCount).boxed().toList());
    assertThat(lossReasons).isEmpty();
  }

  static String formatEvents(LongStream eventIds) {
    return eventIds.mapToObj(id -> "{\"id\":" + id + "}\n").collect(Collectors.joining());
  }

  /** Returns lines with ids that no earlier call has used. */
  final String createEvents(int lineCount) {
    eventCount += lineCount;
    return formatEvents(LongStream.range(eventCount - lineCount, eventCount));
  }

  final Path appendText(String name, String text) throws IOException {
    return Files.writeString(
        directory.resolve(name), text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  /** Creates or replaces a file in one step. A name that ends in {@code .gz} compresses it. */
  final Path writeFile(String name, String text) throws IOException {
    byte[] content = text.getBytes(UTF_8);
    if (name.endsWith(".gz")) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
        output.write(content);
      }
      content = bytes.toByteArray();
    }
    Files.createDirectories(directory.resolve(name).resolveSibling(""));
    return Files.move(
        Files.write(outsideDirectory.resolve("next"), content),
        directory.resolve(name),
        StandardCopyOption.ATOMIC_MOVE);
  }

  final Path renameFile(String name, String newName) throws IOException {
    return Files.move(
        directory.resolve(name), directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
  }

  /**
   * Keeps the inode in use. A test can create, scan and delete a file within one tick of the file
   * system's clock, and the next file would get both its inode number and its creation time.
   */
  final void deleteFile(String name) throws IOException {
    Files.move(
        directory.resolve(name),
        Files.createTempFile(outsideDirectory, "deleted", ""),
        StandardCopyOption.ATOMIC_MOVE);
  }
}
