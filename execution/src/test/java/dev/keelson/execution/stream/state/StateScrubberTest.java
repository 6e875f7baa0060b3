package dev.keelson.execution.stream.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.protocol.control.StateFile;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StateScrubberTest {

  @TempDir Path directory;

  private final ObjectStores objectStore = new ObjectStores();
  private final List<StateFile> liveFiles = new ArrayList<>();
  private final List<String> repairedUris = new ArrayList<>();
  private StateScrubber scrubber;
  private Path storedPath;
  private Path localPath;
  private byte[] content;

  @BeforeEach
  void writeStateFile() throws IOException {
    StateFiles files =
        new StateFiles(
            directory.resolve("local"),
            objectStore,
            ObjectUris.toUri(directory.resolve("stored")),
            InlineLimits.NONE);
    long[] values = new Random(1).longs(200_000).toArray();
    StateKeys keys =
        StateKeys.encodeKeys(
            new RowBatch(values.length, new LongColumn(values.length, values, null)));
    try (ExecutorService threads = Executors.newCachedThreadPool();
        TaskContext context = TaskContext.createStandalone(64 << 20, directory);
        KeyedStateStore store =
            new KeyedStateStore(
                files,
                KeyGroupRange.ofTask(0, 1),
                List.of(),
                context.createReservation("state"),
                threads,
                StoreSizes.DEFAULT)) {
      store.addAbsentKeys(keys, new int[values.length]);
      liveFiles.addAll(
          store
              .takeSnapshot(KeyedStateStore.KeyExpiry.NEVER, KeyedStateStore.ValueExpiry.NEVER)
              .join());
    }
    storedPath = ObjectUris.toPath(liveFiles.getFirst().getUri());
    localPath = files.localDirectory().resolve(storedPath.getFileName());
    content = Files.readAllBytes(storedPath);
    scrubber = new StateScrubber(files, () -> liveFiles);
    scrubber.scrubFiles(0, repairedUris::add);
  }

  @AfterEach
  void closeStore() {
    objectStore.close();
  }

  @Test
  void repairsEachKindOfDamageAtTheNextVerification() throws IOException {
    Random random = new Random(2);
    long nowMillis = 10_000;
    for (int round = 1; round <= 9; round++, nowMillis *= 2) {
      switch (round % 3) {
        case 0 -> Files.delete(storedPath);
        case 1 -> flipBit(storedPath, random);
        default -> Files.write(storedPath, Arrays.copyOf(content, random.nextInt(content.length)));
      }

      scrubber.scrubFiles(nowMillis - 1, repairedUris::add);
      assertThat(repairedUris).hasSize(round - 1);
      scrubber.scrubFiles(nowMillis, repairedUris::add);

      assertThat(repairedUris).hasSize(round);
      assertThat(storedPath).hasBinaryContent(content);
    }
  }

  @Test
  void neverUploadsDamagedLocalCopy() throws IOException {
    flipBit(localPath, new Random(3));
    scrubber.scrubFiles(10_000, repairedUris::add);
    assertThat(storedPath).hasBinaryContent(content);

    Files.delete(storedPath);
    scrubber.scrubFiles(20_000, repairedUris::add);

    assertThat(storedPath).doesNotExist();
    assertThat(repairedUris).isEmpty();
  }

  @Test
  void doesNotRestoreGarbage() throws IOException {
    liveFiles.clear();
    Files.delete(storedPath);

    scrubber.scrubFiles(10_000, repairedUris::add);

    assertThat(storedPath).doesNotExist();
  }

  private void flipBit(Path path, Random random) throws IOException {
    byte[] damaged = content.clone();
    damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    Files.write(path, damaged);
  }
}
