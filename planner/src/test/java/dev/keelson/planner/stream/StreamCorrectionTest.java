package dev.keelson.planner.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalStreamRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests operators whose input rows are corrected or arrive in several pieces per checkpoint. */
final class StreamCorrectionTest {
  private static final LocalDateTime START_TIME = EventTables.START_TIME;
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.BIGINT, DataType.BIGINT, DataType.TIMESTAMP);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void offsetReadsOverflowAfterAllCandidatesAreDeleted(int rowsPerValue) throws IOException {
    try (LocalStreamRunner runner =
        startJob(
            true,
            "SELECT 1, SUM(v) FROM (SELECT v FROM latest WHERE k = 0 ORDER BY v LIMIT 5 OFFSET 10)")) {
      commitRows(runner, createRows(0, 2000, 0, id -> id / rowsPerValue, 0));
      commitRows(runner, createRows(0, 600, 1, id -> id, 1));

      assertThat(runner.getCommittedRows(0).getFirst().getLast())
          .isEqualTo(LongStream.range(610, 615).map(id -> id / rowsPerValue).sum());
    }
  }

  @Test
  void rangeWindowKeepsRowsUntilAllChangesBeforeBarrierAreApplied() throws IOException {
    try (LocalStreamRunner runner =
        startJob(
            false,
            """
            SELECT COALESCE(p, 0), SUM(v) OVER (PARTITION BY k ORDER BY t RANGE INTERVAL '1' HOUR PRECEDING)
            FROM (SELECT *, LAG(id + v) OVER (PARTITION BY k ORDER BY t) AS p FROM events)""")) {
      // The second batch interleaves with the first, so LAG emits 30,000 changes at the barrier.
      runner.addRows("events", createRows(0, 10_000, 0, id -> 2 * id, 0));
      commitRows(runner, createRows(0, 1, 1, _ -> 0, 100_000));
      commitRows(runner, createRows(0, 10_000, 0, id -> 2 * id + 1, 0));

      assertThat(runner.getCommittedRows(0).stream().map(List::getLast).distinct())
          .containsExactly(LongStream.range(0, 20_000).sum());
      assertThat(runner.getCommittedRows(0)).hasSize(20_000);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, 100 * d.n / s.n FROM total s CROSS JOIN depots d",
        "SELECT k, 25 * d.n FROM total s JOIN depots d ON 100 * d.n / s.n > 0",
        "SELECT k, 25 * d.n FROM depots d JOIN total s ON 100 * d.n / s.n > 0",
        "SELECT k, MAX(100 * a / b) FROM (SELECT k, d.n AS a, s.n AS b FROM total s, depots d UNION ALL SELECT k, 0, 1 FROM events) GROUP BY k",
        "SELECT k, MAX(25 * d.n) FROM total s CROSS JOIN depots d JOIN numbers AS r (x) ON (d.n + x) / s.n >= 0 GROUP BY k"
      })
  void intermediateJoinRowFailsNoExpression(String query) throws IOException {
    try (LocalStreamRunner runner = startJob(true, query)) {
      runner.takeCheckpoint();
      runner.addRows("events", createRows(0, 3, 1, _ -> 0, 0));
      commitRows(runner, createRows(3, 4, 2, _ -> 0, 0));

      assertThat(runner.getCommittedRows(0))
          .containsExactlyInAnyOrder(List.of(1L, 75L), List.of(2L, 25L));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 1, SUM(v) + MIN(id) FROM latest
          SELECT k, SUM(v) + MIN(id) FROM latest GROUP BY k
          SELECT k, MAX(n) FROM (SELECT k, SUM(v) OVER (PARTITION BY k) AS n FROM latest) GROUP BY k
          """)
  void sumOverflowsOnlyOnRowsThatExistAtBarrier(String query) throws IOException {
    try (LocalStreamRunner runner = startJob(true, query)) {
      runner.addRows("events", createRows(0, 70_000, 1, id -> id == 0 ? Long.MAX_VALUE : 1, 0));
      // Each call delivers the batches of some channels.
      for (int count = 0; count < 10; count++) {
        runner.addRows("events", createRows(1, 2, 1, _ -> 1, 0));
      }
      commitRows(runner, createRows(0, 1, 1, _ -> 1, 1));

      assertThat(runner.getCommittedRows(0)).containsExactly(List.of(1L, 70_000L));
      assertThatThrownBy(
              () ->
                  commitRows(
                      runner, createRows(0, 70_000, 1, id -> id == 0 ? Long.MAX_VALUE : 2, 2)))
          .hasMessageContaining("BIGINT");
    }
  }

  @Test
  void restoresRowsOfJoinedFileThatHasChanged() throws IOException {
    Path ratesPath = Files.writeString(directory.resolve("rates"), "{\"k\":1,\"rate\":10}");
    try (LocalStreamRunner runner =
        startJob(true, "SELECT rate, SUM(n) FROM depots JOIN rates USING (k) GROUP BY rate")) {
      commitRows(runner, createRows(0, 1, 1, _ -> 0, 0));
      Files.writeString(ratesPath, "{\"k\":1,\"rate\":200}");
      for (int id = 1; id < 3; id++) {
        runner.restart(runner.getPlan());
        commitRows(runner, createRows(id, id + 1, 1, _ -> 0, 0));
      }

      assertThat(runner.getCommittedRows(0)).containsExactly(List.of(10L, 3L));
    }
  }

  @Test
  void failsOnRowThatExistsAtBarrier() throws IOException {
    try (LocalStreamRunner runner = startJob(true, "SELECT k, 100 / (n - 3) FROM depots")) {
      assertThatThrownBy(() -> commitRows(runner, createRows(0, 3, 1, _ -> 0, 0)))
          .hasMessageContaining("Division by zero");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT k, SUM(v) FROM latest GROUP BY k | 10
          SELECT 1, SUM(v) FILTER (WHERE id = 0) + COUNT(*) FROM latest | 7
          SELECT k, CAST(AVG(v) AS BIGINT) + SUM(id) FROM latest GROUP BY k | 6
          """)
  void retractsLeastBigint(String query, long expectedValue) throws IOException {
    try (LocalStreamRunner runner = startJob(true, query)) {
      commitRows(runner, createRows(0, 2, 1, id -> id == 0 ? Long.MIN_VALUE : 0, 0));
      commitRows(runner, createRows(0, 2, 1, _ -> 5, 1));

      assertThat(runner.getCommittedRows(0)).containsExactly(List.of(1L, expectedValue));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, SUM(v) OVER (PARTITION BY k ORDER BY t RANGE INTERVAL '1' HOUR PRECEDING) FROM events",
        "SELECT MAX(id), CAST(MEDIAN(v) AS BIGINT) FROM TABLE(SESSION(TABLE events PARTITION BY k, DESCRIPTOR(t), INTERVAL '1' HOUR)) GROUP BY k, window_end"
      })
  void longListOfUnusedKeyExpires(String query) throws IOException {
    try (LocalStreamRunner runner = startJob(false, query)) {
      for (int day = 0; day < 100; day++) {
        commitRows(runner, createRows(0, 500, day, id -> id, 86_400 * day));
      }

      assertThat(runner.getStateBytes()).isLessThan(500_000);
    }
  }

  private static void commitRows(LocalStreamRunner runner, RowBatch rows) {
    runner.addRows("events", rows);
    runner.takeCheckpoint();
  }

  private static RowBatch createRows(
      long startId, long endId, long key, LongUnaryOperator valueOfId, int timeSeconds) {
    return ColumnValues.createBatch(
        TYPES,
        LongStream.range(startId, endId)
            .mapToObj(
                id ->
                    List.<Object>of(
                        id, key, valueOfId.applyAsLong(id), START_TIME.plusSeconds(timeSeconds)))
            .toList());
  }

  private LocalStreamRunner startJob(boolean hasPrimaryKey, String query) throws IOException {
    Files.createDirectories(directory.resolve("events"));
    String script =
        """
        CREATE TABLE events (id BIGINT, k BIGINT, v BIGINT, t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '5' SECOND)
          WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'events', 'source.monitor-interval' = '1 s');
        CREATE TABLE rates (k BIGINT, rate BIGINT) WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'rates');
        CREATE TABLE numbers WITH ('connector' = 'range', 'start' = '0', 'end' = '2');
        CREATE TABLE sink (k BIGINT, n BIGINT %s) WITH ('connector' = 'delta', 'path' = 'sink');
        CREATE VIEW latest AS SELECT * FROM events QUALIFY ROW_NUMBER() OVER (PARTITION BY id ORDER BY t DESC) = 1;
        CREATE VIEW total AS SELECT COUNT(*) AS n FROM events;
        CREATE VIEW depots AS SELECT k, COUNT(*) AS n FROM events GROUP BY k;
        INSERT INTO sink %s
        """
            .formatted(hasPrimaryKey ? ", PRIMARY KEY (k) NOT ENFORCED" : "", query);
    return new LocalStreamRunner(
        LocalJobRunner.planScript(
            script,
            query.contains("rates")
                ? Map.of(
                    "stream.snapshot-tables",
                    "rates",
                    "stream.snapshot-tables.on-change",
                    "fail-on-drop")
                : Map.of(),
            directory),
        directory,
        new Random(1));
  }
}
