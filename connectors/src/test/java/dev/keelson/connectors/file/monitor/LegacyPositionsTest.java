package dev.keelson.connectors.file.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.BatchCodec;
import dev.keelson.connectors.file.fingerprint.FileIdentities;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LegacyPositionsTest extends ScannerTestBase {
  enum Release {
    V_F316C2A,
    V_272D3C3B,
    V_6661D097
  }

  @ParameterizedTest
  @EnumSource(Release.class)
  void continuesUnchangedGrownRenamedAndCompressedFiles(Release release) throws IOException {
    for (String name :
        List.of(
            "grown.json", "renamed.json", "unchanged.json.gz", "renamed2.json.gz", "plain.json")) {
      addReadFile(release, name, createEvents(200));
    }
    addReadFile(release, "short.json", createEvents(1));
    appendText("grown.json", createEvents(1));
    appendText("short.json", createEvents(200));
    renameFile("renamed.json", "b.json");
    renameFile("renamed2.json.gz", "c.json.gz");
    writeFile("plain.json.gz", Files.readString(directory.resolve("plain.json")));
    deleteFile("plain.json");
    scanDirectory();
    restartScanner();
    renameFile("grown.json", "d.json");
    appendText("d.json", createEvents(1));
    scanPastTimeouts();

    assertEachEventReadOnce();
  }

  @ParameterizedTest
  @EnumSource(Release.class)
  void continuesEqualFilesThatWereReadAsInput(Release release) throws IOException {
    for (int index = 0; index < 5; index++) {
      addReadFile(release, index + ".json", "{\"id\":1}\n");
    }
    appendText("3.json", "{\"id\":2}\n");
    scanPastTimeouts();

    assertThat(ids).containsExactly(1L, 1L, 1L, 1L, 1L, 2L);
  }

  @Test
  void continuesGrownFileWhoseFormerVersionAnUnchangedFileHas() throws IOException {
    for (String name : List.of("0.json", "1.json")) {
      Path path = writeFile(name, "{\"id\":1}\n");
      addPosition(
          Release.V_F316C2A,
          Files.setLastModifiedTime(path, FileTime.fromMillis(1_000)),
          name,
          "{\"id\":1}\n");
    }
    appendText("1.json", "{\"id\":2}\n");
    scanPastTimeouts();

    assertThat(ids).containsExactly(1L, 1L, 2L);
  }

  @ParameterizedTest
  @CsvSource({
    "V_F316C2A,500",
    "V_F316C2A,300",
    "V_272D3C3B,500",
    "V_6661D097,500",
    "V_6661D097,300",
    "V_6661D097,1"
  })
  void stopsAtCopyOfFileThatWasDeletedBeforeTheUpgrade(Release release, int copiedLineCount)
      throws IOException {
    addReadFile(release, "a.json", createEvents(500));
    deleteFile("a.json");
    scanPastTimeouts();
    restartScanner();
    writeFile("b.json", formatEvents(LongStream.range(0, copiedLineCount)));

    assertEveryRestartFails("b.json repeats text that was read from a.json");
    assertEachEventReadOnce();
  }

  @ParameterizedTest
  @EnumSource(Release.class)
  void readsNewFileWithNameOfDeletedOne(Release release) throws IOException {
    addReadFile(release, "a.json", createEvents(5));
    deleteFile("a.json");
    scanDirectory();
    restartScanner();
    writeFile("a.json", createEvents(1));
    scanDirectory();
    restartScanner();
    scanPastTimeouts();

    assertEachEventReadOnce();
  }

  @ParameterizedTest
  @CsvSource({"a.json,b.json", "d.json,c.json", "b.json,c.json"})
  void keepsPositionsOfFirstReleaseWhoseFilesShareTheirFirstKibibyte(
      String firstName, String secondName) throws IOException {
    String header = "{\"id\":1}" + " ".repeat(1100) + "\n";
    addReadFile(Release.V_F316C2A, "a.json", header + formatEvents(LongStream.range(100, 140)));
    addReadFile(Release.V_F316C2A, "b.json", header + formatEvents(LongStream.range(200, 230)));
    renameFile("b.json", secondName);
    renameFile("a.json", firstName);
    scanDirectory();
    appendText(secondName, "{\"id\":2}\n");
    scanPastTimeouts();

    assertThat(ids).hasSize(73).endsWith(229L, 2L);
  }

  @Test
  void doesNotSkipNewFileThatSharesItsFirstKibibyteWithADeletedOne() throws IOException {
    policy = RepeatedTextPolicy.SKIP;
    String header = "{\"id\":1}" + " ".repeat(1100) + "\n";
    addReadFile(Release.V_F316C2A, "a.json", header + formatEvents(LongStream.range(100, 130)));
    deleteFile("a.json");
    writeFile("b.json", header + formatEvents(LongStream.range(200, 240)));

    assertEveryRestartFails("b.json repeats only a part");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void separatesPositionsOfTwoReleasesWithOneName(boolean hasMissingRecord) throws IOException {
    addReadFile(Release.V_F316C2A, "a.json", createEvents(5));
    if (hasMissingRecord) {
      checkpoint.put(
          "/missing/a.json",
          FilePosition.parseFrom(checkpoint.get("a.json")).toBuilder()
              .setMissingSinceMillis(1)
              .build()
              .toByteString());
    }
    addReadFile(Release.V_272D3C3B, "a.json", createEvents(5));
    appendText("a.json", createEvents(1));
    scanPastTimeouts();

    assertEachEventReadOnce();
    assertThat(checkpoint).hasSize(2);
  }

  /** Adds a file, its ids, and the position that {@code release} stored after reading it. */
  private void addReadFile(Release release, String name, String text) throws IOException {
    addPosition(release, writeFile(name, text), name, text);
  }

  private void addPosition(Release release, Path path, String name, String text)
      throws IOException {
    ObjectMetadata file = store.getMetadata(ObjectUris.toUri(path)).orElseThrow();
    text.lines().forEach(line -> ids.add(Long.valueOf(line.replaceAll("\\D", ""))));
    byte[] bytes = release == Release.V_F316C2A ? Files.readAllBytes(path) : text.getBytes(UTF_8);
    int headLength = Math.min(bytes.length, 1024);
    FilePosition.Builder position =
        FilePosition.newBuilder()
            .setOffset(text.length())
            .setCompletedVersion(FileIdentities.getVersion(file))
            .setHeadLength(headLength)
            .setHeadChecksum(BatchCodec.computeChecksum(bytes, 0, headLength));
    if (release != Release.V_F316C2A) {
      position
          .setName(name)
          .setFirstLineChecksum(BatchCodec.computeChecksum(bytes, 0, text.indexOf('\n')))
          .setContentChecksum(BatchCodec.computeChecksum(bytes, 0, bytes.length));
    }
    if (release == Release.V_6661D097) {
      position.setIdentity(FileIdentities.readIdentity(file));
    }
    checkpoint.put(
        release == Release.V_F316C2A ? name : "/" + checkpoint.size(),
        position.build().toByteString());
  }
}
