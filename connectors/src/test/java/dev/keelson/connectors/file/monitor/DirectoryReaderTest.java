package dev.keelson.connectors.file.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.formats.json.JsonDecoder;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.ReaderWarnings;
import dev.keelson.spi.read.StreamReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Changes files while the scanner's thread reads them. */
@Timeout(60)
final class DirectoryReaderTest extends ScannerTestBase {
  private static final List<Field> COLUMNS = List.of(new Field("id", DataType.BIGINT));

  @Test
  void finishesScanOfFileThatGrowsDuringRead() throws IOException {
    appendText("a.json", createEvents(500_000));
    try (StreamReader reader = openReader()) {
      while (reader.pollStatus().completeTimeMillis() == ReaderStatus.UNKNOWN_TIME) {
        pollReader(reader);
        appendText("a.json", createEvents(1));
        assertThat(reader.pollStatus().waitCause()).isEmpty();
      }
      pollUntilCount(reader, eventCount);
    }

    assertEachEventReadOnce();
  }

  @Test
  void emitsNothingOfTextThatReplacesFileDuringRead() throws IOException {
    // The file exceeds what the scanner reads ahead: 24 chunks of up to 512 KiB.
    Path file = appendText("a.json", createEvents(1_500_000));
    try (StreamReader reader = openReader()) {
      pollUntilCount(reader, 1);
      Files.writeString(file, "{\"id\":-1}\n".repeat(3_000_000));

      assertThatThrownBy(() -> pollUntilCount(reader, eventCount))
          .hasMessageContaining("a.json was replaced");
    }
    assertThat(ids).doesNotContain(-1L);
  }

  @Test
  void reportsBacklogAndMissingDirectory() throws IOException {
    Path file = appendText("a.json", "{\"id\":1}\n".repeat(1_000_000));
    try (StreamReader reader = openReader()) {
      assertThat(reader.pollStatus().backlogRecordCount()).isEmpty();
      pollUntilCount(reader, 1);
      assertThat(ids.size() + reader.pollStatus().backlogRecordCount().orElseThrow())
          .isBetween(800_000L, 1_300_000L);
      while (reader.pollStatus().completeTimeMillis() == ReaderStatus.UNKNOWN_TIME) {
        pollReader(reader);
      }
      assertThat(reader.pollStatus().backlogRecordCount()).hasValue(0);

      Files.delete(file);
      Files.delete(directory);
      while (reader.pollStatus().isReachable()) {
        pollReader(reader);
      }
      assertThat(reader.pollStatus().backlogRecordCount()).isEmpty();
      assertThat(reader.pollStatus().waitCause().orElseThrow()).contains("does not exist");
    }
  }

  @Test
  void reportsModificationTimeAsArrivalTime() throws IOException {
    Files.setLastModifiedTime(writeFile("a.json", createEvents(1)), FileTime.fromMillis(7000));
    Files.setLastModifiedTime(writeFile("b.json", createEvents(1)), FileTime.fromMillis(5000));
    List<Long> arrivalTimesMillis = new ArrayList<>();
    try (StreamReader reader = openReader()) {
      while (arrivalTimesMillis.size() < 2) {
        reader.pollRecords(
            Duration.ofMillis(5), _ -> arrivalTimesMillis.add(reader.getArrivalTimeMillis(0)));
      }
    }

    assertThat(arrivalTimesMillis).containsExactly(7000L, 5000L);
  }

  /** The run of malformed lines exceeds what one background decoding may hold. */
  @Test
  void emitsRowsErrorsAndWarningsOfBackgroundDecodingInOrder() throws IOException {
    StringBuilder text = new StringBuilder();
    List<Long> expectedOffsets = new ArrayList<>();
    List<Long> expectedErrorOffsets = new ArrayList<>();
    for (int index = 0; index < 200_000; index++) {
      boolean isMalformed = index % 1000 == 999 || (index >= 100_000 && index < 130_000);
      (isMalformed ? expectedErrorOffsets : expectedOffsets).add((long) text.length());
      String fraction = index == 150_000 ? ".1" : "";
      text.append(isMalformed ? "x\n" : "{\"id\":" + text.length() + fraction + "}\n");
    }
    writeFile("a.json", text.toString());
    List<Long> errorOffsets = new ArrayList<>();
    List<Long> offsets = new ArrayList<>();
    ReaderWarnings warnings = new ReaderWarnings();
    try (StreamReader reader =
        new MonitoredDirectory(
                createPath(),
                JsonDecoder::new,
                List.of(new Field("id", DataType.ofDecimal(18, 0))),
                List.of())
            .openReader(
                new int[] {0}, 0, 1, Map.of(), (_, offset, _, _) -> errorOffsets.add(offset))) {
      while (reader.pollStatus().completeTimeMillis() == ReaderStatus.UNKNOWN_TIME) {
        warnings.runTask(
            () ->
                reader.pollRecords(
                    Duration.ofMillis(5),
                    batch -> {
                      for (int row = 0; row < batch.getRowCount(); row++) {
                        ids.add(batch.getLongColumn(0).getLong(row));
                        offsets.add(reader.locateRow(row).orElseThrow().offset());
                      }
                    }));
      }
    }

    assertThat(ids).isEqualTo(expectedOffsets).isEqualTo(offsets);
    assertThat(errorOffsets).isEqualTo(expectedErrorOffsets);
    assertThat(warnings.listMessages()).singleElement().asString().contains("rounded");
  }

  private StreamReader openReader() {
    return new MonitoredDirectory(createPath(), JsonDecoder::new, COLUMNS, List.of())
        .openReader(new int[] {0}, 0, 1, Map.of(), (_, _, _, reason) -> lossReasons.add(reason));
  }

  private void pollUntilCount(StreamReader reader, long idCount) {
    while (ids.size() < idCount) {
      pollReader(reader);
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
