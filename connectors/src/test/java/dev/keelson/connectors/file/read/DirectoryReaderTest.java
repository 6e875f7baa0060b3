package dev.keelson.connectors.file.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.ForwardingStore;
import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.connectors.file.metadata.RepeatedTextPolicy;
import dev.keelson.formats.text.TextFiles;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.DataLossPolicy;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.StreamReader;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes the files of a monitored directory between and during the runs of several readers. */
@Timeout(60)
final class DirectoryReaderTest {
  private static final List<Field> COLUMNS = List.of(new Field("id", DataType.BIGINT));

  @TempDir private Path directory;
  @TempDir private Path outsideDirectory;

  private final ObjectStores store = new ObjectStores();
  private final AtomicLong nowMillis = new AtomicLong(1_000_000);
  private final List<StreamReader> readers = new ArrayList<>();
  private final List<AtomicLong> listingCounts = new ArrayList<>();
  private final Map<String, ByteString> checkpoint = new HashMap<>();
  private final List<Long> ids = new ArrayList<>();
  private final List<String> deadLetterReasons = new ArrayList<>();
  private DataLossPolicy dataLossPolicy = DataLossPolicy.FAIL;
  private RepeatedTextPolicy repeatedTextPolicy = RepeatedTextPolicy.FAIL;
  private long eventCount;
  private final AtomicReference<Runnable> afterNextListing = new AtomicReference<>(() -> {});

  @AfterEach
  void closeReaders() {
    stopReaders();
    store.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void readsEachLineOnceUnderRandomFileOperations(long seed) throws IOException {
    Random random = new Random(seed);
    List<Path> files = new ArrayList<>(List.of(appendEvents(directory.resolve("first.json"), 1)));
    startReaders(3);
    for (int step = 0; step < 60; step++) {
      boolean isStopped = random.nextInt(4) == 0;
      if (isStopped) {
        stopReaders();
      }
      Path file = files.remove(random.nextInt(files.size()));
      boolean isCompressed = file.toString().endsWith(".gz");
      Path target =
          Files.createDirectories(directory.resolve("d" + random.nextInt(3)))
              .resolve(step + (isCompressed ? ".json.gz" : ".json"));
      int lineCount = random.nextBoolean() ? 1 : 500;
      switch (random.nextInt(isCompressed ? 3 : 6)) {
        case 0 -> files.add(Files.move(file, target));
        case 1 -> {
          Path outsideFile = Files.move(file, outsideDirectory.resolve("moved"));
          waitForScans();
          nowMillis.addAndGet(Duration.ofDays(2).toMillis());
          waitForScans();
          files.add(Files.move(outsideFile, random.nextBoolean() ? file : target));
        }
        case 2 -> {
          files.add(Files.copy(file, target));
          waitForScans();
          Files.delete(file);
        }
        case 3 -> {
          files.add(Files.write(Path.of(target + ".gz"), compressFile(file)));
          waitForScans();
          Files.delete(file);
        }
        case 4 -> {
          files.add(Files.move(appendEvents(file, 1), target));
          files.add(appendEvents(file, lineCount));
        }
        default -> files.add(appendEvents(file, lineCount));
      }
      if (step % 4 == 0) {
        files.add(appendEvents(directory.resolve("new" + step + ".json"), lineCount));
      }
      if (isStopped) {
        startReaders(1 + random.nextInt(4));
      }
      waitForScans();
      assertEachEventReadOnce();
    }
  }

  @Test
  void finishesScanOfFileThatGrowsDuringRead() throws IOException {
    Path file = appendEvents(directory.resolve("a.json"), 500_000);
    openReaders(1);
    while (readers.getFirst().pollStatus().completeTimeMillis() == ReaderStatus.UNKNOWN_TIME) {
      pollReader(readers.getFirst());
      appendEvents(file, 1);
      assertThat(readers.getFirst().pollStatus().waitCause()).isEmpty();
    }
    waitForScans();

    assertEachEventReadOnce();
  }

  @Test
  void emitsNothingOfFileThatReplacesAnotherDuringRead() throws IOException {
    Path file = appendEvents(directory.resolve("a.json"), 500_000);
    openReaders(1);
    while (ids.isEmpty()) {
      pollReader(readers.getFirst());
    }
    Files.writeString(file, "{\"id\":-1}\n".repeat(1_000_000));

    assertThatThrownBy(this::waitForScans).hasMessageContaining("a.json was replaced");
    assertThat(ids).doesNotContain(-1L);
  }

  @Test
  void readsEqualFileWhoseOriginalStays() throws IOException {
    repeatedTextPolicy = RepeatedTextPolicy.READ;
    Path file = appendEvents(directory.resolve("a.json"), 1);
    startReaders(1);
    Files.copy(file, directory.resolve("b.json"));
    waitForScans();
    assertThat(readers.getFirst().pollStatus().waitCause().orElseThrow())
        .contains("b.json may be a copy of a.json");
    assertThat(readers.getFirst().pollStatus().backlogRecordCount())
        .isNotEqualTo(OptionalLong.of(0));
    nowMillis.addAndGet(2001);
    waitForScans();

    assertThat(ids).containsExactly(0L, 0L);
  }

  @Test
  void readsRepeatedShortTextAtOnceWhileOldFilesAreDeleted() throws IOException {
    startReaders(2);
    for (int index = 0; index < 12; index++) {
      Path file = Files.writeString(outsideDirectory.resolve("next"), "{\"id\":1}\n");
      Files.setLastModifiedTime(file, FileTime.fromMillis(index));
      Files.deleteIfExists(directory.resolve((index - 2) + ".json"));
      Files.move(file, directory.resolve(index + ".json"));
      waitForScans();
      if (index == 1) {
        nowMillis.addAndGet(2001);
        waitForScans();
      }
      assertThat(ids).hasSize(index + 1);
    }
    Files.move(directory.resolve("10.json"), directory.resolve("renamed.json"));
    Files.write(directory.resolve("11.json.gz"), compressFile(directory.resolve("11.json")));
    waitForScans();
    Files.delete(directory.resolve("11.json"));
    waitForScans();
    nowMillis.addAndGet(61_000);
    waitForScans();

    assertThat(ids).hasSize(12);
  }

  @Test
  void readsNewFilesThatResembleDeletedOnes() throws IOException {
    repeatedTextPolicy = RepeatedTextPolicy.READ;
    Path shortFile = appendEvents(directory.resolve("a.json"), 1);
    Path longFile = appendEvents(directory.resolve("b.json"), 500);
    String longText = Files.readString(longFile);
    Files.setLastModifiedTime(shortFile, FileTime.fromMillis(0));
    startReaders(2);
    Files.delete(shortFile);
    Files.delete(longFile);
    waitForScans();
    nowMillis.addAndGet(1000);
    Files.writeString(shortFile, "{\"id\":0}\n");
    Files.move(
        Files.writeString(outsideDirectory.resolve("b"), longText.replace("400", "999")), longFile);
    waitForScans();

    assertThat(ids).hasSize(1002).containsOnlyOnce(400L, 999L);
  }

  @Test
  void readsLongFileThatRepeatsDeletedOneUnderAnotherName() throws IOException {
    repeatedTextPolicy = RepeatedTextPolicy.READ;
    Path file = appendEvents(directory.resolve("monday.json"), 500);
    String text = Files.readString(file);
    byte[] compressedText = compressFile(file);
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    startReaders(2);
    Files.delete(file);
    waitForScans();
    nowMillis.addAndGet(1000);
    Path temporaryFile = outsideDirectory.resolve("next");

    Files.move(Files.writeString(temporaryFile, text), directory.resolve("tuesday.json"));
    waitForScans();
    assertThat(ids).hasSize(1000);

    Files.move(Files.write(temporaryFile, compressedText), directory.resolve("monday.json.gz"));
    waitForScans();
    nowMillis.addAndGet(61_000);
    waitForScans();
    assertThat(ids).hasSize(1000);
  }

  @Test
  void continuesPositionsThatAreKeyedByName() throws IOException {
    for (String name :
        List.of("grown.json", "renamed.json", "unchanged.json.gz", "renamed.json.gz")) {
      Path text = appendEvents(outsideDirectory.resolve(name), 200);
      byte[] bytes = name.endsWith(".gz") ? compressFile(text) : Files.readAllBytes(text);
      String uri = ObjectUris.toUri(Files.write(directory.resolve(name), bytes));
      int headLength = Math.min(bytes.length, 1024);
      checkpoint.put(
          name,
          FilePosition.newBuilder()
              .setOffset(Files.size(text))
              .setCompletedVersion(
                  bytes.length + ":" + store.getMetadata(uri).orElseThrow().version())
              .setHeadLength(headLength)
              .setHeadChecksum(BatchCodec.computeChecksum(bytes, 0, headLength))
              .build()
              .toByteString());
    }
    appendEvents(directory.resolve("grown.json"), 1);
    Files.move(directory.resolve("renamed.json"), directory.resolve("b.json"));
    Files.move(directory.resolve("renamed.json.gz"), directory.resolve("c.json.gz"));
    startReaders(3);
    stopReaders();
    Files.move(directory.resolve("grown.json"), directory.resolve("d.json"));
    startReaders(2);

    assertThat(ids).containsExactly(800L);
    assertThat(checkpoint).hasSize(4);
  }

  @Test
  void skipsPartlyReadDeletedFileOnlyOnRequest() throws IOException {
    Path file = Files.writeString(directory.resolve("a.json"), "{\"id\":7}\n{\"id\":");
    startReaders(1);
    Files.delete(file);
    waitForScans();
    nowMillis.addAndGet(61_000);
    assertThatThrownBy(this::waitForScans)
        .hasMessageContainingAll("a.json was deleted", "scan.on-data-loss");
    stopReaders();
    dataLossPolicy = DataLossPolicy.SKIP;
    appendEvents(directory.resolve("b.json"), 1);
    startReaders(1);

    assertThat(ids).containsExactly(7L, 0L);
    assertThat(deadLetterReasons)
        .singleElement()
        .asString()
        .contains("a.json was deleted after 9 bytes");
  }

  @Test
  void boundsPositionsOfDeletedFiles() throws IOException {
    for (int index = 0; index < 1100; index++) {
      appendEvents(directory.resolve(index + ".json"), 1);
    }
    startReaders(1);
    for (int index = 1; index < 1100; index++) {
      Files.delete(directory.resolve(index + ".json"));
    }
    waitForScans();
    nowMillis.addAndGet(Duration.ofHours(2).toMillis());
    waitForScans();
    stopReaders();

    assertThat(checkpoint).hasSize(1 + 1024);
  }

  @Test
  void reportsBacklogAndMissingDirectory() throws IOException {
    Path file = Files.writeString(directory.resolve("a.json"), "{\"id\":1}\n".repeat(1_000_000));
    openReaders(1);
    StreamReader reader = readers.getFirst();
    assertThat(reader.pollStatus().backlogRecordCount()).isEmpty();
    while (ids.isEmpty()) {
      pollReader(reader);
    }
    assertThat(ids.size() + reader.pollStatus().backlogRecordCount().orElseThrow())
        .isBetween(800_000L, 1_300_000L);
    waitForScans();
    assertThat(reader.pollStatus().backlogRecordCount()).hasValue(0);

    Files.delete(file);
    Files.delete(directory);
    while (reader.pollStatus().isReachable()) {
      pollReader(reader);
    }
    assertThat(reader.pollStatus().backlogRecordCount()).isEmpty();
    assertThat(reader.pollStatus().waitCause().orElseThrow()).contains("does not exist");
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 300_000})
  void failsForReplacedFileWithSameHead(int lineCount) throws IOException {
    Path file = appendEvents(directory.resolve("a.json"), lineCount);
    startReaders(1);
    appendEvents(file, 1);
    waitForScans();
    assertEachEventReadOnce();
    writeAtomically("a.json", Files.readString(file).replace(":500}", ":-50}") + "{\"id\":-1}\n");

    assertThatThrownBy(this::waitForScans).hasMessageContaining("a.json was replaced");
    assertEachEventReadOnce();
  }

  @Test
  void continuesGrownFileThatSlowListingMissedDuringRename() throws IOException {
    Path file = appendEvents(directory.resolve("open.json"), 5);
    startReaders(1);
    stopReaders();
    Path hiddenFile = appendEvents(Files.move(file, outsideDirectory.resolve("hidden")), 1);
    String text = Files.readString(hiddenFile);
    afterNextListing.set(
        () ->
            afterNextListing.set(
                () -> {
                  nowMillis.addAndGet(10_000);
                  writeAtomically("closed.json", text);
                }));

    startReaders(1);
    waitForScans();

    assertEachEventReadOnce();
  }

  @Test
  void doesNotTimeOutCopyAgainstOldListing() throws IOException {
    Path file = appendEvents(directory.resolve("a.json"), 500);
    startReaders(1);
    writeAtomically("b.json", Files.readString(file));
    waitForScans();

    afterNextListing.set(
        () -> {
          store.deleteObject(ObjectUris.toUri(file));
          nowMillis.addAndGet(65_000);
        });
    waitForScans();

    assertEachEventReadOnce();
  }

  @Test
  void continuesSmallFileThatReturnsGrown() throws IOException {
    Path file = appendEvents(directory.resolve("a.json"), 5);
    startReaders(1);
    Path hiddenFile = appendEvents(Files.move(file, outsideDirectory.resolve("hidden")), 1);
    advanceClock();

    Files.move(hiddenFile, file);
    waitForScans();

    assertEachEventReadOnce();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 500})
  void waitsForPartialCopyAndDeletionOfOriginal(int lineCount) throws IOException {
    Path file = appendEvents(directory.resolve("a.json"), lineCount);
    startReaders(1);
    writeAtomically("b.json", Files.readString(file).substring(0, 20));
    waitForScans();
    writeAtomically("b.json", Files.readString(file));
    waitForScans();
    nowMillis.addAndGet(5000);
    waitForScans();

    Files.delete(file);
    advanceClock();

    assertEachEventReadOnce();
  }

  @ParameterizedTest
  @CsvSource({
    "b.json,500,READ,1000",
    "b.json,500,SKIP,500",
    "a.json,500,READ,1000",
    "a.json,300,SKIP,500",
    "a.json,20,SKIP,500"
  })
  void stopsAtRepeatedTextUntilPolicyIsSet(
      String name, int repeatedLineCount, RepeatedTextPolicy policy, int expectedCount)
      throws IOException {
    Path file = appendEvents(directory.resolve("a.json"), 500);
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    String text = String.join("\n", Files.readAllLines(file).subList(0, repeatedLineCount)) + "\n";
    startReaders(1);
    Files.deleteIfExists(directory.resolve(name));
    advanceClock();
    writeAtomically(name, text);

    assertThatThrownBy(this::advanceClock)
        .hasMessageContainingAll(name + " repeats text", "source.on-repeated-text");
    assertEachEventReadOnce();

    stopReaders();
    repeatedTextPolicy = policy;
    startReaders(1);
    advanceClock();
    appendEvents(directory.resolve(name), 1);
    waitForScans();
    assertThat(ids).hasSize(expectedCount + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "day.json,1,FAIL,true",
    "day.json,3,FAIL,true",
    "day.json.gz,4,SKIP,true",
    "day.json,2,SKIP,false"
  })
  void stopsAtConcatenatedFilesUntilTheResultIsDeleted(
      String name, int readerCount, RepeatedTextPolicy policy, boolean deletesOriginals)
      throws IOException {
    repeatedTextPolicy = policy;
    concatenateReadFiles(name, readerCount, 200);
    if (deletesOriginals) {
      Files.delete(directory.resolve("b.json"));
      Files.delete(directory.resolve("a.json"));
    }

    for (int runCount = 0; runCount < 2; runCount++) {
      if (runCount > 0) {
        openReaders(readerCount);
      }
      assertThatThrownBy(this::advanceClock).hasMessageContaining(name + " concatenates a.json");
      stopReaders();
    }
    Files.delete(directory.resolve(name));
    startReaders(readerCount);
    advanceClock();

    assertEachEventReadOnce();
  }

  /** The second case is the known issue sources-2: a text under 1 KiB should count once. */
  @ParameterizedTest
  @CsvSource({"READ,200", "FAIL,20"})
  void readsSecondPartOfConcatenationAgain(RepeatedTextPolicy policy, int lineCount)
      throws IOException {
    repeatedTextPolicy = policy;
    concatenateReadFiles("day.json", 1, lineCount);

    Files.delete(directory.resolve("a.json"));
    Files.delete(directory.resolve("b.json"));
    advanceClock();

    assertThat(ids).hasSize(3 * lineCount);
  }

  @Test
  void continuesMovedCopyThatHasNewLines() throws IOException {
    Path file = appendEvents(directory.resolve("a.json"), 200);
    appendEvents(directory.resolve("b.json"), 200);
    startReaders(2);

    Files.move(
        appendEvents(Files.copy(file, outsideDirectory.resolve("copy")), 200),
        directory.resolve("day.json"));
    Files.delete(file);
    advanceClock();

    assertEachEventReadOnce();
  }

  private void concatenateReadFiles(String name, int readerCount, int lineCount)
      throws IOException {
    Path file =
        Files.writeString(
            outsideDirectory.resolve(name),
            Files.readString(appendEvents(directory.resolve("a.json"), lineCount))
                + Files.readString(appendEvents(directory.resolve("b.json"), lineCount)));
    if (name.endsWith(".gz")) {
      Files.write(file, compressFile(file));
    }
    startReaders(readerCount);
    Files.move(file, directory.resolve(name));
  }

  @ParameterizedTest
  @CsvSource({
    "00009.json,00010.json,2001",
    "day=2027-01-08/part-0.json,day=2027-01-09/part-0.json,60001",
    "day=2027-01-08/part-0.json,day=2027-01-09/part-1.json,2001",
    "depot=HH/1.json,depot=B/1.json,60001",
    "scans.mon.json,scans.tue.json,60001",
    "3f2b8c1e-abcd-4e0f-9a7b-5d6c7e8f9a0b.json,7c9e6679-7425-40de-beef-e07fc1f90ae7.json,2001",
    "monday.json,tuesday.json,60001"
  })
  void readsEqualShortFileByDefault(String firstName, String secondName, long delayMillis) {
    writeAtomically(firstName, "{\"id\":1}\n{\"id\":2}\n");
    startReaders(1);
    writeAtomically(secondName, "{\"id\":1}\n{\"id\":2}\n");
    waitForScans();
    nowMillis.addAndGet(delayMillis - 1);
    waitForScans();
    assertThat(ids).hasSize(2);
    nowMillis.incrementAndGet();
    waitForScans();
    assertThat(ids).hasSize(4);

    writeAtomically("third.json", "{\"id\":1}\n{\"id\":2}\n");
    waitForScans();
    assertThat(ids).containsExactly(1L, 2L, 1L, 2L, 1L, 2L);
  }

  @ParameterizedTest
  @CsvSource({"FAIL,1.json 2.json 3.json", "READ,north.json south.json west.json"})
  void readsEqualFilesWithOnePreservedTime(RepeatedTextPolicy policy, String names)
      throws IOException {
    repeatedTextPolicy = policy;
    startReaders(1);
    for (String name : Splitter.on(' ').split(names)) {
      Path file = Files.writeString(outsideDirectory.resolve(name), "{\"id\":1}\n{\"id\":2}\n");
      Files.move(
          Files.setLastModifiedTime(file, FileTime.fromMillis(5000)), directory.resolve(name));
      waitForScans();
      nowMillis.addAndGet(3000);
      waitForScans();
    }
    assertThat(ids).containsExactly(1L, 2L, 1L, 2L, 1L, 2L);
  }

  @Test
  void continuesRecurringTextMovedBetweenPartitions() throws IOException {
    writeAtomically("state=new/1.json", "{\"id\":1}\n{\"id\":2}\n");
    writeAtomically("state=new/2.json", "{\"id\":1}\n{\"id\":2}\n");
    startReaders(1);
    advanceClock();
    writeAtomically("state=done/2.json", "{\"id\":1}\n{\"id\":2}\n");
    waitForScans();
    Files.delete(directory.resolve("state=new/2.json"));
    advanceClock();
    assertThat(ids).containsExactly(1L, 2L, 1L, 2L);
  }

  @Test
  void continuesShortFileMovedBetweenNumberedDirectories() throws IOException {
    writeAtomically("2027-01-08/scans.json", "{\"id\":1}\n{\"id\":2}\n");
    startReaders(1);
    writeAtomically("2027-01-09/scans.json", "{\"id\":1}\n{\"id\":2}\n");
    waitForScans();
    nowMillis.addAndGet(6000);
    waitForScans();
    Files.delete(directory.resolve("2027-01-08/scans.json"));
    advanceClock();
    assertThat(ids).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesLinkOrCopyWithTimeOfRecurringText(boolean isLink) throws IOException {
    writeAtomically("1.json", "{\"id\":1}\n{\"id\":2}\n");
    writeAtomically("2.json", "{\"id\":1}\n{\"id\":2}\n");
    Path file = Files.setLastModifiedTime(directory.resolve("2.json"), FileTime.fromMillis(5000));
    startReaders(1);
    advanceClock();
    Path copy = outsideDirectory.resolve("copy");
    Files.move(
        isLink
            ? Files.createLink(copy, file)
            : Files.copy(file, copy, StandardCopyOption.COPY_ATTRIBUTES),
        directory.resolve("done-2.json"));
    waitForScans();
    nowMillis.addAndGet(6000);
    waitForScans();
    Files.delete(file);
    advanceClock();
    assertThat(ids).containsExactly(1L, 2L, 1L, 2L);
  }

  @ParameterizedTest
  @CsvSource({"SKIP,2", "READ,3"})
  void stopsAtCopyAndDeletionOfRecurringText(RepeatedTextPolicy policy, int expectedCount)
      throws IOException {
    writeAtomically("1.json", "{\"id\":1}\n");
    writeAtomically("2.json", "{\"id\":1}\n");
    startReaders(1);
    advanceClock();
    writeAtomically("done-2.json", "{\"id\":1}\n");
    waitForScans();
    Files.delete(directory.resolve("2.json"));

    assertEveryRestartFails("done-2.json repeats text that was read from 2.json");
    assertThat(ids).hasSize(2);
    repeatedTextPolicy = policy;
    startReaders(1);
    advanceClock();
    assertThat(ids).hasSize(expectedCount);
  }

  @Test
  void stopsIfOriginalIsDeletedSoonAfterItsRepetitionWasRead() throws IOException {
    writeAtomically("1.json", "{\"id\":1}\n");
    startReaders(1);
    writeAtomically("2.json", "{\"id\":1}\n");
    waitForScans();
    nowMillis.addAndGet(5000);
    waitForScans();
    Files.delete(directory.resolve("1.json"));

    assertEveryRestartFails("2.json was read as new input, but it repeats the text of 1.json");
    repeatedTextPolicy = RepeatedTextPolicy.READ;
    startReaders(1);
    assertThat(ids).containsExactly(1L, 1L);
  }

  @Test
  void confirmsHeaderRecordAfterDeletionOfLongerFile() throws IOException {
    writeAtomically("1.json", "{\"id\":1}\n{\"id\":2}\n");
    startReaders(1);
    writeAtomically("2.json", "{\"id\":1}\n");
    waitForScans();
    nowMillis.addAndGet(5000);
    waitForScans();
    Files.delete(directory.resolve("1.json"));
    advanceClock();

    assertThat(ids).containsExactly(1L, 2L, 1L);
  }

  @Test
  void reportsFileThatIsDeletedWhileItWaits() throws IOException {
    writeAtomically("north.json", "{\"id\":1}\n");
    startReaders(1);
    writeAtomically("south.json", "{\"id\":1}\n");
    waitForScans();
    Files.delete(directory.resolve("south.json"));

    assertEveryRestartFails("south.json was deleted after 0 bytes");
    repeatedTextPolicy = RepeatedTextPolicy.SKIP;
    startReaders(1);
    advanceClock();
    assertThat(ids).containsExactly(1L);
  }

  @Test
  void stopsAtLateDeletionOfRecurringTextWithSameFileName() throws IOException {
    writeAtomically("depot=A/1.json", "{\"id\":1}\n");
    writeAtomically("depot=A/2.json", "{\"id\":1}\n");
    startReaders(1);
    advanceClock();
    writeAtomically("depot=B/1.json", "{\"id\":1}\n");
    advanceClock(5000);
    Files.delete(directory.resolve("depot=A/1.json"));
    assertEveryRestartFails("depot=B/1.json repeats text that was read from depot=A/1.json");

    repeatedTextPolicy = RepeatedTextPolicy.READ;
    startReaders(1);
    writeAtomically("depot=B/2.json", "{\"id\":1}\n");
    advanceClock(5000);
    assertThat(ids).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"state=done/scans-7.json", "archive/done-scans-7.json"})
  void stopsAtShortFileWithTextAndNumberOfDeletedOne(String name) throws IOException {
    writeAtomically("state=new/scans-7.json", "{\"id\":1}\n");
    startReaders(1);
    Files.move(directory.resolve("state=new/scans-7.json"), outsideDirectory.resolve("staged"));
    advanceClock();
    writeAtomically(name, "{\"id\":1}\n");

    assertEveryRestartFails(name + " repeats text");
  }

  @Test
  void confirmsFileThatGrowsBesideItsOriginal() throws IOException {
    writeAtomically("1.json", "{\"id\":-1}\n");
    startReaders(1);
    writeAtomically("2.json", "{\"id\":-1}\n");
    advanceClock(5000);
    appendEvents(directory.resolve("2.json"), 200);
    waitForScans();
    Files.delete(directory.resolve("1.json"));
    advanceClock();

    assertThat(ids).hasSize(202);
  }

  @Test
  void waitsForLongCopyThatPausesAfterItsFirstLine() throws IOException {
    Path file = appendEvents(directory.resolve("1.json"), 500);
    startReaders(1);
    writeAtomically("2.json", "{\"id\":0}\n");
    advanceClock(5000);
    writeAtomically("2.json", Files.readString(file));
    Files.delete(file);
    advanceClock();

    assertEachEventReadOnce();
  }

  @ParameterizedTest
  @ValueSource(strings = {"depot=B/scans-3.json", "depot=A/scans-north-3.json"})
  void neverTakesFileOfOtherProducerForRotation(String name) throws IOException {
    repeatedTextPolicy = RepeatedTextPolicy.READ;
    writeAtomically("depot=A/scans.json", "{\"id\":1}\n");
    writeAtomically("depot=B/scans-1.json", "{\"id\":1}\n");
    startReaders(1);
    advanceClock();
    writeAtomically(name, "{\"id\":1}\n");
    Files.delete(directory.resolve("depot=A/scans.json"));
    advanceClock();

    assertThat(ids).hasSize(3);
  }

  @Test
  void stopsIfCopyGrowsTogetherWithItsOriginal() throws IOException {
    List<String> names = List.of("1.json", "2.json");
    names.forEach(name -> writeAtomically(name, "{\"id\":1}\n"));
    startReaders(1);
    advanceClock(5000);
    stopReaders();
    names.forEach(name -> writeAtomically(name, "{\"id\":1}\n{\"id\":2}\n"));
    startReaders(1);
    Files.delete(directory.resolve("1.json"));

    assertEveryRestartFails("2.json was read as new input");
  }

  @Test
  void readsHeaderRecordOfNewLogBeforeNextRotation() throws IOException {
    writeAtomically("a.json.1", "{\"id\":1}\n{\"id\":2}\n");
    startReaders(1);
    writeAtomically("a.json", "{\"id\":1}\n");
    advanceClock(5000);

    assertThat(ids).containsExactly(1L, 2L, 1L);

    Files.write(directory.resolve("a-2.json.gz"), compressFile(directory.resolve("a.json")));
    waitForScans();
    Files.delete(directory.resolve("a.json"));
    advanceClock();
    assertThat(ids).hasSize(3);
  }

  @Test
  void readsEqualRotatedLogThatIsOlderThanCurrentOne() throws IOException {
    writeAtomically("a.json.1", "{\"id\":1}\n");
    FileTime rotationTime = Files.getLastModifiedTime(directory.resolve("a.json.1"));
    do {
      writeAtomically("a.json", "{\"id\":1}\n");
    } while (rotationTime.compareTo(
            (FileTime) Files.getAttribute(directory.resolve("a.json"), "creationTime"))
        >= 0);
    startReaders(1);
    advanceClock();

    assertThat(ids).containsExactly(1L, 1L);
  }

  @Test
  void reportsDeletedWaitingFileWhoseNameAddsPrefix() throws IOException {
    writeAtomically("east.json", "{\"id\":1}\n");
    startReaders(1);
    writeAtomically("north-east.json", "{\"id\":1}\n{\"id\":2}\n");
    waitForScans();
    Files.delete(directory.resolve("north-east.json"));

    assertEveryRestartFails("north-east.json was deleted");
  }

  @Test
  void continuesShortFileThatIsRecreatedWithMoreLines() throws IOException {
    Path file = appendEvents(directory.resolve("a.json"), 5);
    startReaders(1);
    Path hiddenFile = appendEvents(Files.move(file, outsideDirectory.resolve("hidden")), 1);
    advanceClock();
    writeAtomically("a.json", Files.readString(hiddenFile));
    advanceClock();

    assertEachEventReadOnce();
  }

  @Test
  void continuesMovedFilesWithOneLengthAndLongHeader() throws IOException {
    startReaders(1);
    for (String prefix : List.of("", "done-")) {
      for (int id = 1; id <= 3; id++) {
        writeAtomically(
            prefix + id + ".json", "{\"id\":0%s}\n{\"id\":%d}\n".formatted(" ".repeat(1100), id));
      }
      waitForScans();
    }
    for (int id = 1; id <= 3; id++) {
      Files.delete(directory.resolve(id + ".json"));
    }
    advanceClock();

    assertThat(ids).hasSize(6);
  }

  @Test
  void continuesFileThatItsWaitingCopyReplaces() throws IOException {
    Path file = appendEvents(directory.resolve("a.json"), 3);
    startReaders(1);
    Path copy = Files.copy(file, directory.resolve("edited"));
    waitForScans();
    Files.move(appendEvents(copy, 1), file, StandardCopyOption.ATOMIC_MOVE);
    advanceClock();

    assertEachEventReadOnce();
  }

  @Test
  void readsFileThatIsCompressedWhileItWaits() throws IOException {
    writeAtomically("north.json", "{\"id\":1}\n");
    writeAtomically("south.json", "{\"id\":1}\n");
    startReaders(1);
    Files.write(directory.resolve("south.json.gz"), compressFile(directory.resolve("south.json")));
    waitForScans();
    Files.delete(directory.resolve("south.json"));
    advanceClock();

    assertThat(ids).containsExactly(1L, 1L);
  }

  /** Each file has the same text, and the producer keeps only its latest files. */
  @ParameterizedTest
  @CsvSource({"1,1", "500,1", "500,2"})
  void readsRetainedEqualFilesOnlyOnRequest(int lineCount, int retainedFileCount) {
    startReaders(1);
    assertThatThrownBy(() -> produceEqualFiles("a", 1, lineCount, retainedFileCount))
        .hasMessageContaining("repeats text");
    stopReaders();
    repeatedTextPolicy = RepeatedTextPolicy.READ;
    startReaders(1);
    produceEqualFiles("b", 2, lineCount, retainedFileCount);

    assertThat(ids).filteredOn(id -> id == 2).hasSize(5 * lineCount);
  }

  @Test
  void continuesCopyThatIsRenamedWhileItWaits() throws IOException {
    Path file = appendEvents(directory.resolve("a.json"), 3);
    startReaders(1);
    writeAtomically("partial.json", Files.readString(file));
    waitForScans();
    Files.move(directory.resolve("partial.json"), directory.resolve("b.json"));
    waitForScans();
    Files.delete(file);
    advanceClock();

    assertEachEventReadOnce();
  }

  @Test
  void readsEqualFilesOfArchiveThatAreDeletedSoon() throws IOException {
    List<String> names = List.of("north.json", "south.json", "west.json");
    startReaders(1);
    for (String name : names) {
      extractFile(name);
      waitForScans();
    }
    for (String name : names) {
      Files.delete(directory.resolve(name));
      waitForScans();
    }
    advanceClock();

    assertThat(ids).containsExactly(1L, 1L, 1L);
  }

  @Test
  void stopsAtShortFileThatHasOnlyTheTimeOfDeletedOne() throws IOException {
    extractFile("1.json");
    startReaders(1);
    Files.move(directory.resolve("1.json"), outsideDirectory.resolve("processed"));
    advanceClock();
    extractFile("2.json");

    assertEveryRestartFails("2.json repeats text that was read from 1.json");
  }

  @Test
  void readsEqualNumberedFilesThatReplaceOneWhileStopped() throws IOException {
    writeAtomically("1.json", "{\"id\":1}\n");
    startReaders(1);
    stopReaders();
    writeAtomically("2.json", "{\"id\":1}\n");
    writeAtomically("3.json", "{\"id\":1}\n");
    Files.delete(directory.resolve("1.json"));
    startReaders(1);
    advanceClock();

    assertThat(ids).containsExactly(1L, 1L, 1L);
  }

  @Test
  void stopsAtOtherFileWithPathAndFirstLineOfDeletedOne() throws IOException {
    writeAtomically("a.json", "{\"id\":1}\n");
    startReaders(1);
    Files.move(directory.resolve("a.json"), outsideDirectory.resolve("processed"));
    advanceClock();
    writeAtomically("a.json", "{\"id\":1}\n{\"id\":2}\n");

    assertEveryRestartFails("a.json repeats text");
  }

  @Test
  void continuesEqualLogsThroughRotationWithDelayedCompression() throws IOException {
    for (int dayCount = 1; dayCount <= 6; dayCount++) {
      if (dayCount > 3) {
        Files.move(
            directory.resolve("a.json.2.gz"),
            directory.resolve("a.json.3.gz"),
            StandardCopyOption.ATOMIC_MOVE);
      }
      Path rotatedFile = directory.resolve("a.json.1");
      if (dayCount > 2) {
        Files.write(directory.resolve("a.json.2.gz"), compressFile(rotatedFile));
        Files.delete(rotatedFile);
      }
      if (dayCount > 1) {
        Files.move(directory.resolve("a.json"), rotatedFile);
      }
      writeAtomically("a.json", "{\"id\":1}\n");
      startReaders(1);
      advanceClock();
      stopReaders();
      assertThat(ids).hasSize(dayCount);
    }
  }

  /** A producer repeats a few short texts, while other programs archive and delete its files. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void readsEachNumberedFileOnceUnderRandomArchiving(long seed) throws IOException {
    Random random = new Random(seed);
    List<Path> files = new ArrayList<>();
    List<Long> expectedIds = new ArrayList<>();
    Path archive = Files.createDirectories(directory.resolve("archive"));
    startReaders(2);
    for (int step = 0; step < 80; step++) {
      boolean isStopped = random.nextInt(4) == 0;
      if (isStopped) {
        stopReaders();
      }
      if (files.isEmpty() || random.nextBoolean()) {
        StringBuilder text = new StringBuilder();
        for (int lineCount = 1 + random.nextInt(3); lineCount > 0; lineCount--) {
          expectedIds.add(random.nextLong(2));
          text.append("{\"id\":").append(expectedIds.getLast()).append("}\n");
        }
        writeAtomically(step + ".json", text.toString());
        files.add(directory.resolve(step + ".json"));
      } else {
        Path file = files.remove(random.nextInt(files.size()));
        Path target = archive.resolve(file.getFileName());
        switch (file.startsWith(archive) ? 0 : random.nextInt(4)) {
          case 1 -> files.add(Files.move(file, target));
          case 2 -> files.add(Files.copy(file, target));
          case 3 -> files.add(Files.write(Path.of(target + ".gz"), compressFile(file)));
          default -> {}
        }
        waitForScans();
        nowMillis.addAndGet(random.nextInt(30_000));
        waitForScans();
        Files.deleteIfExists(file);
      }
      if (isStopped) {
        startReaders(1 + random.nextInt(3));
      }
      advanceClock();
      assertThat(ids).as("step %d", step).containsExactlyInAnyOrderElementsOf(expectedIds);
    }
  }

  @Test
  void readsThreeEqualShortFilesAtOnce() {
    List.of("a.json", "b.json", "c.json").forEach(name -> writeAtomically(name, "{\"id\":1}\n"));
    startReaders(2);
    waitForScans();
    assertThat(ids).containsExactly(1L, 1L, 1L);
  }

  @Test
  void readsNumberedFilesThatRepeatOneEvent() {
    startReaders(1);
    for (int lineCount : List.of(3, 2, 500, 4)) {
      writeAtomically(lineCount + ".json", "{\"id\":1}\n".repeat(lineCount));
      advanceClock();
    }
    assertThat(ids).hasSize(509);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.json.bak", "archive/1.json"})
  void stopsAtShortCopyWithNameOfOriginal(String name) {
    writeAtomically("1.json", "{\"id\":1}\n");
    writeAtomically("2.json", "{\"id\":1}\n");
    startReaders(1);
    advanceClock();
    writeAtomically(name, "{\"id\":1}\n");
    assertThatThrownBy(this::advanceClock).hasMessageContaining(name + " repeats text");
    assertThat(ids).hasSize(2);
  }

  @Test
  void continuesRenamedAndGrownFileWhoseTextHasRepeated() throws IOException {
    writeAtomically("open-1.json", "{\"id\":-1}\n");
    writeAtomically("open-2.json", "{\"id\":-1}\n");
    startReaders(1);
    advanceClock();
    stopReaders();
    Files.move(appendEvents(directory.resolve("open-2.json"), 1), directory.resolve("closed.json"));
    Files.delete(directory.resolve("open-1.json"));
    writeAtomically("open-3.json", "{\"id\":-1}\n{\"id\":7}\n");
    startReaders(1);
    advanceClock();
    assertThat(ids).containsExactly(-1L, -1L, 0L, -1L, 7L);
  }

  @Test
  void continuesOneLineCopyThatGrowsBeforeDeletionOfOriginal() throws IOException {
    Path file = appendEvents(directory.resolve("a.json"), 1);
    startReaders(1);
    writeAtomically("b.json", Files.readString(file));
    waitForScans();
    appendEvents(directory.resolve("b.json"), 1);
    waitForScans();
    nowMillis.addAndGet(20_000);
    waitForScans();
    Files.delete(file);
    advanceClock();
    assertEachEventReadOnce();
  }

  @Test
  void failsForEditFarBeforePositionOfGrowingFile() throws IOException {
    Path file = appendEvents(directory.resolve("a.json"), 300_000);
    startReaders(1);
    appendEvents(file, 1);
    waitForScans();
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      int offset = Files.readString(file).indexOf(":500}");
      // No listing may show the edit without the appended line.
      afterNextListing.set(
          () -> {
            try {
              channel.write(UTF_8.encode(":-50}"), offset);
              channel.write(UTF_8.encode("{\"id\":-1}\n"), channel.size());
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
      assertThatThrownBy(this::advanceClock).hasMessageContaining("a.json was replaced");
    }
  }

  @Test
  void readsFileThatStartsLikeOneLineFileDeletedLater() throws IOException {
    writeAtomically("a.json", "{\"id\":1}\n");
    startReaders(1);
    writeAtomically("b.json", "{\"id\":1}\n{\"id\":2}\n");
    waitForScans();
    nowMillis.addAndGet(20_000);
    waitForScans();
    Files.delete(directory.resolve("a.json"));
    advanceClock();

    assertThat(ids).containsExactly(1L, 1L, 2L);
  }

  @Test
  void stopsAtExtensionOfShortFileWithoutWaitingForItsDeletion() throws IOException {
    Path file = appendEvents(directory.resolve("a.json"), 2);
    startReaders(1);
    writeAtomically("b.json", Files.readString(file) + "{\"id\":2}\n");
    waitForScans();
    nowMillis.addAndGet(20_000);

    assertThatThrownBy(this::waitForScans).hasMessageContaining("b.json repeats text");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void readsFilesWithOnlyHeaderRecord(int eventFileIndex) {
    startReaders(2);
    for (int index = 0; index < 4; index++) {
      writeAtomically(
          index + ".json", "{\"id\":-1}\n" + (index == eventFileIndex ? "{\"id\":7}\n" : ""));
      advanceClock();
    }

    assertThat(ids).containsExactlyInAnyOrder(-1L, -1L, -1L, -1L, 7L);
  }

  @Test
  void recognizesFileThatIsRestoredWithWholeSeconds() throws IOException {
    Path file = appendEvents(directory.resolve("a.json"), 5);
    Files.setLastModifiedTime(file, FileTime.fromMillis(5678));
    startReaders(1);
    Path backup = Files.move(file, outsideDirectory.resolve("backup"));
    advanceClock();

    Files.move(Files.setLastModifiedTime(backup, FileTime.fromMillis(5000)), file);
    advanceClock();

    assertEachEventReadOnce();
  }

  @Test
  void readsFilesThatShareOnlyTheirFirstLineAtOnce() throws IOException {
    writeAtomically("a.json", "{\"id\":1}\n{\"id\":2}\n{\"id\":3}\n");
    startReaders(1);
    writeAtomically("b.json", "{\"id\":1}\n{\"id\":4}\n");
    Files.delete(directory.resolve("a.json"));
    waitForScans();

    assertThat(ids).containsExactly(1L, 2L, 3L, 1L, 4L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void readsFirstLineThatIsCompletedAfterTimeout(int firstLength) {
    String text = "\n{\"id\":7}\n";
    writeAtomically("a.json", text.substring(0, firstLength));
    startReaders(3);
    advanceClock();

    writeAtomically("a.json", text);
    waitForScans();

    assertThat(ids).containsExactly(7L);
  }

  @Test
  void remembersThatPositionKeyedByNameIsMissing() throws IOException {
    checkpoint.put(
        "a.json",
        FilePosition.newBuilder()
            .setOffset(5)
            .setCompletedVersion("5:1")
            .setHeadLength(5)
            .build()
            .toByteString());
    startReaders(2);
    stopReaders();
    appendEvents(directory.resolve("a.json"), 1);
    startReaders(2);
    stopReaders();
    // This is the checkpoint that release 272d3c3b wrote.
    checkpoint.remove("/missing/a.json");

    startReaders(2);

    assertEachEventReadOnce();
  }

  @Test
  void failsForFileNameThatIsNotUtf8() throws IOException {
    appendEvents(Path.of(URI.create(directory.toUri() + "z%FCrich.json")), 1);

    assertThatThrownBy(() -> startReaders(1)).hasMessageContainingAll("rich.json", "UTF-8");
  }

  private void writeAtomically(String name, String text) {
    store.writeObject(ObjectUris.toUri(directory.resolve(name)), text.getBytes(UTF_8));
  }

  /** Adds a file with a constant text and modification time, as an archive can have them. */
  private void extractFile(String name) throws IOException {
    Path file = Files.writeString(outsideDirectory.resolve(name), "{\"id\":1}\n");
    Files.move(Files.setLastModifiedTime(file, FileTime.fromMillis(5000)), directory.resolve(name));
  }

  private void produceEqualFiles(String prefix, int id, int lineCount, int retainedFileCount) {
    for (int index = 0; index < 5; index++) {
      writeAtomically(prefix + index + ".json", "{\"id\":%d}\n".formatted(id).repeat(lineCount));
      waitForScans();
      store.deleteObject(
          ObjectUris.toUri(directory.resolve(prefix + (index - retainedFileCount) + ".json")));
      waitForScans();
    }
  }

  /** Leaves the readers stopped. */
  private void assertEveryRestartFails(String expectedMessage) {
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      if (restartCount > 0) {
        openReaders(1);
      }
      assertThatThrownBy(this::advanceClock).hasMessageContaining(expectedMessage);
      stopReaders();
    }
  }

  /** Lets the timeouts of the current files expire. */
  private void advanceClock() {
    advanceClock(61_000);
  }

  private void advanceClock(long delayMillis) {
    waitForScans();
    nowMillis.addAndGet(delayMillis);
    waitForScans();
  }

  private void assertEachEventReadOnce() {
    assertThat((long) ids.size()).isEqualTo(eventCount);
    assertThat(ids.stream().distinct().count()).isEqualTo(eventCount);
    assertThat(deadLetterReasons).isEmpty();
  }

  private Path appendEvents(Path file, int lineCount) throws IOException {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < lineCount; index++) {
      text.append("{\"id\":").append(eventCount++).append("}\n");
    }
    return Files.writeString(
        file, text, UTF_8, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  private static byte[] compressFile(Path file) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
      Files.copy(file, output);
    }
    return bytes.toByteArray();
  }

  private void startReaders(int readerCount) {
    openReaders(readerCount);
    waitForScans();
  }

  private void openReaders(int readerCount) {
    TableOptions options =
        new TableOptions(
            TableDefinition.getDefaultInstance(), new ConnectorContext(store, "", Map.of()));
    for (int index = 0; index < readerCount; index++) {
      AtomicLong listingCount = new AtomicLong();
      listingCounts.add(listingCount);
      MonitoredPath path =
          new MonitoredPath(
              countListings(listingCount),
              ObjectUris.toUri(directory),
              new TextFiles(store, options, 1 << 20),
              Duration.ofMillis(1),
              dataLossPolicy,
              repeatedTextPolicy);
      readers.add(
          new DirectoryReader(
              path.uri(),
              COLUMNS,
              new DirectoryScanner(
                  path,
                  index,
                  readerCount,
                  checkpoint,
                  () -> Instant.ofEpochMilli(nowMillis.get())),
              (_, _, _, reason) -> deadLetterReasons.add(reason)));
    }
  }

  private ObjectStore countListings(AtomicLong listingCount) {
    return new ForwardingStore(store) {
      @Override
      public List<ObjectMetadata> listObjects(String uri) {
        listingCount.incrementAndGet();
        Runnable action = afterNextListing.getAndSet(() -> {});
        List<ObjectMetadata> objects = super.listObjects(uri);
        action.run();
        return objects;
      }
    };
  }

  private void stopReaders() {
    for (StreamReader reader : readers) {
      checkpoint.putAll(reader.getPositions());
      reader.close();
    }
    checkpoint.values().removeIf(ByteString::isEmpty);
    readers.clear();
    listingCounts.clear();
  }

  /** Each scan queues an event, so eight listings exceed the queue by at least two whole scans. */
  private void waitForScans() {
    for (int index = 0; index < readers.size(); index++) {
      long targetCount = listingCounts.get(index).get() + 8;
      while (listingCounts.get(index).get() < targetCount) {
        pollReader(readers.get(index));
      }
    }
  }

  private void pollReader(StreamReader reader) {
    reader.pollRecords(
        Duration.ofMillis(5),
        batch ->
            Arrays.stream(batch.getLongColumn(0).getValues(), 0, batch.getRowCount())
                .forEach(ids::add));
  }
}
