package dev.keelson.planner.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalStreamRunner;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Event times that are computed, nested or local. */
final class DerivedEventTimeTest {
  private static final String SINK =
      "CREATE TABLE sink (day_start TIMESTAMP, n BIGINT) WITH ('connector' = 'delta', 'path' = 'sink');";

  @TempDir Path directory;

  private LocalStreamRunner startJob(String columns, String settings, String query) {
    String script =
        "CREATE TABLE events (%s) WITH ('connector' = 'memory'); %s %s INSERT INTO sink %s"
            .formatted(columns, settings, SINK, query);
    return new LocalStreamRunner(
        LocalJobRunner.planScript(script, Map.of(), directory), directory, new Random(1));
  }

  private static void advanceWatermark(LocalStreamRunner runner, Instant time) {
    runner.editCheckpoint(
        checkpoint ->
            checkpoint.setEffectiveWatermarkMicros(
                ColumnValues.encodeLong(DataType.TIMESTAMP_TZ, time)));
    runner.takeCheckpoint();
  }

  /** The zones change their offsets on these days, São Paulo at midnight. */
  @ParameterizedTest
  @CsvSource({
    "Europe/Warsaw, 2021-03-28, true",
    "Europe/Warsaw, 2021-10-31, false",
    "America/Sao_Paulo, 2017-10-15, false",
    "America/Sao_Paulo, 2018-02-17, true"
  })
  void closesLocalDayExactlyAtItsEnd(ZoneId zone, LocalDate changeDate, boolean usesWindow) {
    String query =
        usesWindow
            ? "SELECT window_start, COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(local_time), INTERVAL '1' DAY)) GROUP BY window_start, window_end"
            : "SELECT CAST(FROM_UTC_TIMESTAMP(t, '%s') AS DATE), COUNT(*) FROM events GROUP BY 1"
                .formatted(zone);
    try (LocalStreamRunner runner =
        startJob(
            "t TIMESTAMP_LTZ, local_time AS t AT TIME ZONE '%s', WATERMARK FOR t AS t"
                .formatted(zone),
            "",
            query)) {
      List<List<Object>> expectedRows = new ArrayList<>();
      for (LocalDate date : changeDate.minusDays(1).datesUntil(changeDate.plusDays(2)).toList()) {
        Instant end = date.plusDays(1).atStartOfDay(zone).toInstant();
        List<List<Instant>> events =
            Stream.iterate(
                    date.atStartOfDay(zone).toInstant(),
                    end::isAfter,
                    time -> time.plusSeconds(1800))
                .map(List::of)
                .toList();
        runner.addRows("events", ColumnValues.createBatch(List.of(DataType.TIMESTAMP_TZ), events));
        advanceWatermark(runner, end.minusNanos(1000));
        assertThat(runner.getCommittedRows(0)).isEqualTo(expectedRows);

        advanceWatermark(runner, end);

        expectedRows.add(List.of(date.atStartOfDay(), (long) events.size()));
        assertThat(runner.getCommittedRows(0)).isEqualTo(expectedRows);
      }
    }
  }

  @Test
  void closesWindowByComputedTimeAndRejectsEventWithoutOne() {
    try (LocalStreamRunner runner =
        startJob(
            "unread INT, t AS CAST(time_text AS TIMESTAMP) COMMENT 'parsed', time_text VARCHAR, WATERMARK FOR t AS t - INTERVAL '1' HOUR",
            "SET 'stream.dead-letter-table' = 'rejected'; CREATE TABLE rejected WITH ('connector' = 'delta', 'path' = 'rejected');",
            "SELECT window_start, COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' DAY)) GROUP BY window_start")) {
      for (String text :
          List.of(
              "2021-01-01 10:00:00",
              "soon",
              "2021-01-02 00:59:00",
              "2021-01-01 23:59:30",
              "2021-01-02 01:00:00")) {
        runner.addRows(
            "events",
            ColumnValues.createBatch(
                List.of(DataType.INTEGER, DataType.VARCHAR), List.of(List.of(0, text))));
        runner.takeCheckpoint();
        runner.takeCheckpoint();
      }

      assertThat(runner.getCommittedRows(0))
          .containsExactly(List.of(LocalDateTime.of(2021, 1, 1, 0, 0), 2L));
      assertThat(runner.getCommittedRows(1))
          .map(List::getLast)
          .containsExactly("the event time t is NULL, or cannot be computed");
    }
  }

  @Test
  void closesGroupsOnlyByFieldWithWatermark() {
    String columns =
        "scan ROW<printed TIMESTAMP, seen TIMESTAMP>, WATERMARK FOR scan.seen AS scan.seen";
    String query = "SELECT DATE_TRUNC('DAY', scan.%s), COUNT(*) FROM events GROUP BY 1";
    DataType type =
        new DataType(
            TypeKind.ROW,
            0,
            0,
            List.of(
                new Field("printed", DataType.TIMESTAMP), new Field("seen", DataType.TIMESTAMP)));
    LocalDateTime day = LocalDateTime.of(2021, 1, 1, 0, 0);
    try (LocalStreamRunner runner = startJob(columns, "", query.formatted("seen"))) {
      runner.addRows(
          "events",
          ColumnValues.createBatch(
              List.of(type),
              Stream.of(day, day.plusDays(1)).map(time -> List.of(List.of(day, time))).toList()));
      runner.takeCheckpoint();
      runner.takeCheckpoint();

      assertThat(runner.getCommittedRows(0)).containsExactly(List.of(day, 1L));
    }
    assertThatThrownBy(() -> startJob(columns, "", query.formatted("printed")).close())
        .hasMessageContaining("become final");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      n INT, m AS SUM(n)                            | expected an expression of its own row
      n INT, m AS missing                           | missing
      n INT, n AS 1                                 | declared twice
      n INT, m AS n, PRIMARY KEY (m)                | cannot name the computed column m
      n INT, m AS n, WATERMARK FOR m AS m           | of type INTEGER
      r ROW<t DATE>, WATERMARK FOR r.u AS r.u       | has no field u
      """)
  void refusesInvalidDeclaration(String columns, String expectedMessage) {
    assertThatThrownBy(() -> startJob(columns, "", "SELECT NULL, 1 FROM events").close())
        .hasMessageContaining(expectedMessage);
  }
}
