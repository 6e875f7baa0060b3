package dev.keelson.connectors.file.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class CopyDetectorTest extends ScannerTestBase {
  @ParameterizedTest
  @CsvSource({
    "2.json,1,false",
    "2.json,1,true",
    "depot=B/1.json,1,true",
    "1.json,1,true",
    "1.json,500,true",
    "archive/1.json,500,false",
    "1.json.bak,3,true",
    "2.json.gz,500,true",
    "1.json.1.gz,3,false"
  })
  void stopsAtEqualFileUntilPolicyIsSet(String name, int lineCount, boolean deletesOriginal)
      throws IOException {
    String text = createEvents(lineCount);
    Files.setLastModifiedTime(writeFile("1.json", text), FileTime.fromMillis(0));
    scanDirectory();
    if (deletesOriginal) {
      deleteFile("1.json");
    }
    writeFile(name, text);

    assertEveryRestartFails(name + " repeats text", "source.on-repeated-text", "resume");
    assertEachEventReadOnce();

    Map<String, ByteString> stoppedCheckpoint = Map.copyOf(checkpoint);
    policy = RepeatedTextPolicy.SKIP;
    scanPastTimeouts();
    policy = RepeatedTextPolicy.FAIL;
    restartScanner();
    scanPastTimeouts();
    assertEachEventReadOnce();

    checkpoint.clear();
    checkpoint.putAll(stoppedCheckpoint);
    policy = RepeatedTextPolicy.READ;
    restartScanner();
    scanDirectory();
    assertThat(ids).hasSize(2 * lineCount);
  }

  @ParameterizedTest
  @CsvSource({"1,2", "2,1", "500,1", "500,300", "300,500"})
  void stopsAtShorterOrLongerCopyUntilItIsRemoved(int lineCount, int copiedLineCount)
      throws IOException {
    writeFile("a.json", createEvents(lineCount));
    scanDirectory();
    deleteFile("a.json");
    scanPastTimeouts();
    writeFile("b.json", formatEvents(LongStream.range(0, copiedLineCount)).replace("\n", "\r\n"));

    assertEveryRestartFails("b.json repeats text that was read from a.json");
    deleteFile("b.json");
    scanPastTimeouts();
    assertEachEventReadOnce();
  }

  @Test
  void readsFilesThatShareOnlyHeaderRecord() throws IOException {
    writeFile("a.json", formatEvents(LongStream.of(1, 2, 3)));
    scanDirectory();
    deleteFile("a.json");
    writeFile("a.json", formatEvents(LongStream.of(1, 4)));
    writeFile("b.json", formatEvents(LongStream.of(1, 5)));
    scanDirectory();

    assertThat(ids).containsExactly(1L, 2L, 3L, 1L, 4L, 1L, 5L);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 500})
  void skipsCopyWhileItIsWritten(int lineCount) throws IOException {
    policy = RepeatedTextPolicy.SKIP;
    String text = createEvents(lineCount);
    writeFile("a.json", text);
    scanDirectory();
    for (int start = 0, end; start < text.length(); start = end) {
      end = Math.min(text.length(), start + 1 + start / 8);
      appendText("b.json", text.substring(start, end));
      scanPastTimeouts();
    }
    deleteFile("a.json");
    appendText("b.json", createEvents(2));
    scanPastTimeouts();

    assertEachEventReadOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsCopyWhoseOriginalIsDeletedDuringBackPressure(boolean isCopyKnown) throws IOException {
    policy = RepeatedTextPolicy.SKIP;
    String text = createEvents(1000);
    Path original = writeFile("incoming/1.json", text);
    scanDirectory();
    writeFile("processed/1.json", text);
    if (isCopyKnown) {
      scanDirectory();
    }
    writeFile("incoming/2.json", createEvents(200_000));
    afterEvent =
        () -> {
          nowMillis += 2 * FileAccess.TIMEOUT.toMillis();
          localStore.deleteObject(ObjectUris.toUri(original));
        };

    scanPastTimeouts();

    assertEachEventReadOnce();
  }

  @Test
  void continuesRestoredDirectoryAfterOneResumeThatSkipsCopies() throws IOException {
    List<String> texts = List.of(createEvents(1), createEvents(10), createEvents(100));
    for (int index = 0; index < texts.size(); index++) {
      writeFile(index + ".json", texts.get(index));
    }
    scanDirectory();
    for (int index = 0; index < texts.size(); index++) {
      Files.setLastModifiedTime(
          writeFile(index + ".json", texts.get(index)), FileTime.fromMillis(1000));
    }

    assertEveryRestartFails("a file that it has replaced", "'skip'");
    for (RepeatedTextPolicy next : List.of(RepeatedTextPolicy.SKIP, RepeatedTextPolicy.FAIL)) {
      policy = next;
      restartScanner();
      appendText("1.json", createEvents(2));
      scanPastTimeouts();
    }

    assertEachEventReadOnce();
  }

  @Test
  void keepsOnePositionOfFileThatLongerVersionsReplace() throws IOException {
    policy = RepeatedTextPolicy.SKIP;
    String text = "";
    for (int version = 0; version < 10; version++) {
      text += createEvents(5);
      writeFile("a.json", text);
      scanDirectory();
    }

    assertEachEventReadOnce();
    assertThat(checkpoint).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"a.json,5,FAIL", "a.json,5,SKIP", "a.json,400,SKIP", "b.json,400,SKIP"})
  void stopsAtEditedVersion(String name, int editedId, RepeatedTextPolicy initialPolicy)
      throws IOException {
    policy = initialPolicy;
    String text = createEvents(500);
    writeFile("a.json", text);
    scanDirectory();
    writeFile(name, text.replace(":" + editedId + "}", ":-1}"));

    assertEveryRestartFails(name + " repeats only a part");
    assertEachEventReadOnce();
    policy = RepeatedTextPolicy.READ;
    scanDirectory();
    assertThat(ids).hasSize(1000);
  }

  @ParameterizedTest
  @CsvSource({"2,0,FAIL", "100,3,FAIL", "150000,3,SKIP"})
  void stopsAtReplacementWithoutTheFirstLines(
      int keptLineCount, int newLineCount, RepeatedTextPolicy initialPolicy) throws IOException {
    policy = initialPolicy;
    writeFile("a.json", createEvents(keptLineCount + 100));
    scanDirectory();
    appendText("a.json", createEvents(1));
    scanDirectory();
    writeFile(
        "a.json",
        formatEvents(LongStream.range(eventCount - keptLineCount, eventCount + newLineCount)));

    assertEveryRestartFails("a.json repeats only a part");
    writeFile("a.json", createEvents(newLineCount));
    scanDirectory();
    assertEachEventReadOnce();
  }

  @Test
  void readsReplacementThatSharesOnlyAHeaderAndAFooter() throws IOException {
    for (int exportIndex = 0; exportIndex < 3; exportIndex++) {
      writeFile("a.json", "{\"id\":-1}\n" + createEvents(20) + "{\"id\":-2}\n");
      scanDirectory();
    }

    assertThat(ids).hasSize(66);
  }

  @ParameterizedTest
  @CsvSource({"16,'',FAIL", "50000,'',SKIP", "59999,'{\"id\":-1}',FAIL"})
  void stopsAtFileThatEndsLikeAKnownOneUnderAnotherPath(
      int keptLineCount, String firstLine, RepeatedTextPolicy initialPolicy) throws IOException {
    policy = initialPolicy;
    writeFile("a.json", createEvents(59_997));
    scanDirectory();
    restartScanner();
    appendText("a.json", createEvents(3));
    scanDirectory();
    deleteFile("a.json");
    writeFile(
        "b.json",
        firstLine + "\n" + formatEvents(LongStream.range(eventCount - keptLineCount, eventCount)));

    assertEveryRestartFails("b.json repeats only a part of the text that was read from a.json");
    assertEachEventReadOnce();
    policy = RepeatedTextPolicy.READ;
    scanDirectory();
    assertThat(ids.size()).isGreaterThanOrEqualTo(60_000 + keptLineCount);
  }

  @ParameterizedTest
  @CsvSource({"16", "50000"})
  void stopsAtCompressedFileThatEndsLikeAKnownOne(int keptLineCount) throws IOException {
    writeFile("a.json", createEvents(60_000));
    scanDirectory();
    writeFile("b.json.gz", formatEvents(LongStream.range(eventCount - keptLineCount, eventCount)));

    assertEveryRestartFails("b.json.gz repeats only a part of the text that was read from a.json");
    assertEachEventReadOnce();
  }

  @Test
  void readsFilesThatShareOnlyAFooterOrOneRepeatedRecord() throws IOException {
    for (int index = 0; index < 3; index++) {
      writeFile("footer" + index, createEvents(20) + formatEvents(LongStream.range(-5, -1)));
      writeFile("idle" + index, createEvents(20) + "{\"id\":-1}\n".repeat(20));
      scanDirectory();
    }

    assertThat(ids).hasSize(3 * 64);
  }

  @Test
  void doesNotSkipShorterFileThatCannotBeVerified() throws IOException {
    policy = RepeatedTextPolicy.SKIP;
    writeFile("a.json", createEvents(500));
    scanDirectory();
    deleteFile("a.json");
    writeFile("b.json", formatEvents(LongStream.range(0, 300)) + "{\"id\":-1}\n");

    assertEveryRestartFails("b.json repeats only a part");
    assertEachEventReadOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsEqualLogsOnceThroughRotationAndCompression(boolean delaysCompression)
      throws IOException {
    policy = RepeatedTextPolicy.READ;
    String text = createEvents(1);
    int firstCompressedIndex = delaysCompression ? 2 : 1;
    for (int dayIndex = 0; dayIndex < 6; dayIndex++) {
      for (int index = dayIndex - 1; index >= firstCompressedIndex; index--) {
        renameFile("a.json." + index + ".gz", "a.json." + (index + 1) + ".gz");
      }
      if (dayIndex >= firstCompressedIndex) {
        writeFile("a.json." + firstCompressedIndex + ".gz", text);
        deleteFile(delaysCompression ? "a.json.1" : "a.json");
      }
      if (delaysCompression && dayIndex > 0) {
        renameFile("a.json", "a.json.1");
      }
      Files.setLastModifiedTime(writeFile("a.json", text), FileTime.fromMillis(dayIndex));
      scanDirectory();
      assertThat(ids).hasSize(dayIndex + 1);
    }
  }

  @ParameterizedTest
  @EnumSource(RepeatedTextPolicy.class)
  void continuesCompressedSuccessorOfLogThatWasFirstSeenRotated(RepeatedTextPolicy initialPolicy)
      throws IOException {
    policy = initialPolicy;
    String text = createEvents(20);
    writeFile("a.json.1", text);
    writeFile("a.json", createEvents(20));
    scanDirectory();

    writeFile("a.json.2.gz", text + createEvents(2));
    deleteFile("a.json.1");
    renameFile("a.json", "a.json.1");
    writeFile("a.json", createEvents(20));
    scanPastTimeouts();

    assertEachEventReadOnce();
  }

  @ParameterizedTest
  @CsvSource({"false, a.json.2.gz", "true, a.json.3.gz", "true, b.json.2.gz"})
  void stopsAtEqualNumberedFileThatNoRotationExplains(boolean isRotated, String name)
      throws IOException {
    String text = createEvents(20);
    writeFile("a.json.1", text);
    writeFile("a.json", createEvents(20));
    scanDirectory();

    writeFile(name, text);
    deleteFile("a.json.1");
    if (isRotated) {
      renameFile("a.json", "a.json.1");
    }

    assertEveryRestartFails(name + " repeats text");
  }

  @ParameterizedTest
  @EnumSource(RepeatedTextPolicy.class)
  void waitsForUnfinishedSuccessorWithUnreadLines(RepeatedTextPolicy initialPolicy)
      throws IOException {
    policy = initialPolicy;
    String text = createEvents(500);
    writeFile("a.json", text);
    scanDirectory();
    Path successor = writeFile("a.json.gz", text + createEvents(5));
    byte[] content = Files.readAllBytes(successor);
    Files.write(successor, Arrays.copyOf(content, content.length / 2));
    scanDirectory();
    assertThat(waitCause.orElseThrow()).contains("a.json.gz is being written");

    Files.write(successor, content);
    deleteFile("a.json");
    scanPastTimeouts();
    assertEachEventReadOnce();
  }
}
