package dev.keelson.connectors.file.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.KeelsonException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies random file operations, crashes and clock jumps. The emitted ids equal the model's, or
 * the scanner has stopped for an ambiguous operation before it emitted any wrong id.
 */
final class DirectoryScannerModelTest extends ScannerTestBase {
  private static final int[] LINE_COUNTS = {1, 1, 2, 7, 15, 16, 17, 300};

  private static final class ModelFile {
    String name;
    String text = "";
    final List<Long> ids = new ArrayList<>();

    /** The rest of a line that the producer has begun. */
    String pendingText = "";

    /** The file that this one is a copy of, unless it gets lines of its own. */
    @Nullable ModelFile original;

    boolean isScanned;
    boolean hasUnscannedName;

    ModelFile(String name) {
      this.name = name;
    }

    boolean isPlain() {
      return !name.endsWith(".gz");
    }
  }

  private static final class Crash extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Random random = new Random();
  private final List<ModelFile> files = new ArrayList<>();
  private final List<Long> expectedIds = new ArrayList<>();
  private boolean hasUnscannedCopy;
  private int nameCount;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 30));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void equalsModelOrStopsAtCorrectPrefix(long seed) throws IOException {
    random.setSeed(seed);
    policy = RepeatedTextPolicy.values()[(int) (seed % 3)];
    for (int step = 0; step < 150; step++) {
      if (files.isEmpty() || random.nextInt(8) == 0) {
        appendEvents(createFile(createName()));
      } else {
        changeFile(files.get(random.nextInt(files.size())));
      }
      switch (random.nextInt(10)) {
        case 0, 1, 2 -> scanAndCompare();
        case 3 -> scanUntilCrash();
        case 4 -> restartScanner();
        case 5 -> nowMillis += Duration.ofHours(random.nextInt(-24, 72)).toMillis();
        default -> {}
      }
    }
    scanAndCompare();
  }

  private void changeFile(ModelFile file) throws IOException {
    if (!file.pendingText.isEmpty()) {
      appendEvents(file);
      return;
    }
    switch (random.nextInt(10)) {
      case 0 -> {
        // A compressed file is a successor only under a name that derives from its original's.
        if (file.isPlain() || file.isScanned) {
          moveFile(file, createName() + (file.isPlain() ? "" : ".gz"));
          file.hasUnscannedName = true;
        }
      }
      case 1 -> {
        if (file.isPlain()) {
          String name = file.name;
          moveFile(file, name + "." + nameCount++);
          appendEvents(createFile(name));
        }
      }
      case 2 -> compressFile(file);
      case 3 -> copyFile(file);
      case 4 -> {
        if (file.isScanned) {
          copyFile(file).original = file.original;
          removeFile(file);
        }
      }
      case 5 -> {
        if (file.isScanned) {
          removeFile(file);
        }
      }
      case 6 -> moveAwayAndBack(file);
      case 7 -> concatenateFiles(file, files.get(random.nextInt(files.size())));
      default -> appendEvents(file);
    }
  }

  private String createName() {
    return "%d_%d.json".formatted(random.nextInt(10), nameCount++);
  }

  private ModelFile createFile(String name) {
    files.add(new ModelFile(name));
    return files.getLast();
  }

  private void moveFile(ModelFile file, String name) throws IOException {
    renameFile(file.name, name);
    file.name = name;
  }

  private void removeFile(ModelFile file) throws IOException {
    deleteFile(file.name);
    files.remove(file);
  }

  private void appendEvents(ModelFile file) throws IOException {
    if (!file.isPlain() || (file.original != null && !file.original.pendingText.isEmpty())) {
      return;
    }
    file.isScanned = false;
    if (file.original != null) {
      appendText(file.name, file.original.text.substring(file.text.length()));
      copyContent(file.original, file);
    } else if (!file.pendingText.isEmpty()) {
      appendText(file.name, file.pendingText);
      file.pendingText = "";
      expectedIds.add(file.ids.getLast());
    } else {
      long firstId = eventCount;
      String text = createEvents(LINE_COUNTS[random.nextInt(LINE_COUNTS.length)]);
      int pendingLength = random.nextInt(5) == 0 ? 4 : 0;
      appendText(file.name, text.substring(0, text.length() - pendingLength));
      file.text += text;
      file.pendingText = text.substring(text.length() - pendingLength);
      LongStream.range(firstId, eventCount).forEach(file.ids::add);
      LongStream.range(firstId, eventCount - Integer.signum(pendingLength))
          .forEach(expectedIds::add);
    }
  }

  private static void copyContent(ModelFile source, ModelFile target) {
    target.text = source.text;
    target.ids.clear();
    target.ids.addAll(source.ids);
  }

  private ModelFile copyFile(ModelFile file) throws IOException {
    ModelFile copy = createFile(createName());
    copyContent(file, copy);
    writeFile(copy.name, copy.text);
    if (policy == RepeatedTextPolicy.READ) {
      expectedIds.addAll(copy.ids);
    } else {
      copy.original = file;
    }
    hasUnscannedCopy = true;
    return copy;
  }

  private void compressFile(ModelFile file) throws IOException {
    if (file.isPlain()
        && !file.hasUnscannedName
        && !Files.exists(directory.resolve(file.name + ".gz"))) {
      writeFile(file.name + ".gz", file.text);
      if (random.nextBoolean()) {
        scanAndCompare();
      }
      deleteFile(file.name);
      file.name += ".gz";
      file.isScanned = false;
    }
  }

  private void moveAwayAndBack(ModelFile file) throws IOException {
    if (file.isScanned) {
      Path path = directory.resolve(file.name);
      Path outsidePath = Files.move(path, outsideDirectory.resolve("away"));
      nowMillis += Duration.ofDays(400).toMillis();
      scanAndCompare();
      Files.move(outsidePath, path);
      file.isScanned = false;
    }
  }

  private void concatenateFiles(ModelFile first, ModelFile second) throws IOException {
    if (!second.pendingText.isEmpty() || first.ids.getFirst().equals(second.ids.getFirst())) {
      return;
    }
    if (hasUnscannedCopy) {
      scanAndCompare();
    }
    boolean isAppended = first.isPlain() && first.original == null && random.nextBoolean();
    if (policy == RepeatedTextPolicy.READ) {
      ModelFile target = isAppended ? first : copyFile(first);
      appendText(target.name, second.text);
      target.text += second.text;
      target.ids.addAll(second.ids);
      target.isScanned = false;
      expectedIds.addAll(second.ids);
      return;
    }
    Path path =
        isAppended
            ? appendText(first.name, second.text)
            : writeFile("all.json", first.text + second.text);
    assertThatThrownBy(this::scanPastTimeouts).hasMessageContaining(path + " repeats");
    assertCorrectPrefix();
    if (isAppended) {
      Files.writeString(path, first.text);
      first.isScanned = false;
    } else {
      deleteFile("all.json");
    }
  }

  private void scanUntilCrash() {
    afterEvent =
        () -> {
          if (random.nextBoolean()) {
            throw new Crash();
          }
        };
    try {
      scanAndResolveCopies();
    } catch (Crash _) {
      assertCorrectPrefix();
    }
    afterEvent = () -> {};
  }

  private void scanAndResolveCopies() {
    try {
      scanDirectory();
    } catch (KeelsonException e) {
      assertThat(e).hasMessageContaining("may be a copy or new input");
      assertThat(policy == RepeatedTextPolicy.FAIL && hasUnscannedCopy).as(e.toString()).isTrue();
      assertCorrectPrefix();
      policy = RepeatedTextPolicy.SKIP;
      try {
        scanDirectory();
        scanDirectory();
      } finally {
        policy = RepeatedTextPolicy.FAIL;
        restartScanner();
      }
    }
  }

  private void scanAndCompare() {
    // A partial copy may need a file that the first scan reads after it.
    scanAndResolveCopies();
    scanAndResolveCopies();
    assertThat(ids.stream().sorted().toList()).isEqualTo(expectedIds.stream().sorted().toList());
    assertThat(waitCause.filter(cause -> !cause.contains("incomplete line"))).isEmpty();
    hasUnscannedCopy = false;
    for (ModelFile file : files) {
      file.isScanned = true;
      file.hasUnscannedName = false;
    }
  }

  private void assertCorrectPrefix() {
    Map<Long, Integer> remainingCounts = new HashMap<>();
    expectedIds.forEach(id -> remainingCounts.merge(id, 1, Integer::sum));
    ids.forEach(id -> remainingCounts.merge(id, -1, Integer::sum));
    assertThat(remainingCounts.values()).allMatch(count -> count >= 0);
  }
}
