package dev.keelson.planner.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalStreamRunner;
import dev.keelson.protocol.plan.JobPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Changes a joined table at random. A checkpoint fails exactly if one of its events has no match or
 * is dropped, and the table's keys have changed, and a reload then joins every event of that
 * checkpoint.
 */
final class BoundedJoinModelTest {
  private static final String INNER_JOIN = "JOIN rates r ON e.k = r.k AND r.rate > 0";

  @TempDir Path directory;
  private int fileIndex;

  /** With {@code fillerCount} further rows, the table exceeds the task's memory. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1|true|false|0|" + INNER_JOIN,
        "2|true|true|0|LEFT " + INNER_JOIN,
        "3|true|false|0|WHERE k IN (SELECT k FROM rates WHERE rate > 0)",
        "4|false|true|0|WHERE NOT EXISTS (SELECT 1 FROM rates r WHERE r.k = e.k AND rate > 0)",
        "5|true|false|0|JOIN rates r ON e.k BETWEEN r.k AND r.k + 0.5 AND r.rate > 0",
        "6|true|false|0|JOIN (SELECT k FROM rates GROUP BY k HAVING MAX(rate) > 0) USING (k)",
        "8|false|true|0|WHERE k NOT IN (SELECT k FROM rates WHERE rate > 0)",
        "9|false|true|0|LEFT " + INNER_JOIN + " WHERE r.name IS NULL",
        "7|true|false|200000|JOIN rates r ON CAST(e.k AS VARCHAR) = r.name AND r.rate > 0"
      })
  void noEventMissesAnAddedRow(
      long seed, boolean keepsMatched, boolean keepsUnmatched, int fillerCount, String clauses)
      throws IOException {
    Random random = new Random(seed);
    Set<Long> keys = new TreeSet<>();
    writeRates(keys, fillerCount);
    Set<Long> pinnedKeys = Set.of();
    List<List<Object>> expectedRows = new ArrayList<>();
    int failureCount = 0;
    JobPlan plan = planJob(clauses, "fail-on-drop");
    try (LocalStreamRunner runner = new LocalStreamRunner(plan, directory, random)) {
      for (long id = 0; id < (fillerCount > 0 ? 10 : 60); id++) {
        long changedKey = random.nextLong(8);
        if (changedKey < 4 && !keys.add(changedKey)) {
          keys.remove(changedKey);
        }
        if (changedKey < 6) {
          writeRates(keys, fillerCount);
        } else if (changedKey == 6 && id > 0) {
          runner.restart(plan);
        }
        long key = random.nextLong(4);
        addEvent(runner, id, key);
        if ((!pinnedKeys.contains(key) || !keepsMatched) && !pinnedKeys.equals(keys)) {
          assertThatThrownBy(runner::takeCheckpoint)
              .hasMessageContaining("no match in the tables [rates]");
          failureCount++;
          pinnedKeys = Set.copyOf(keys);
          plan = planJob(clauses, "fail-on-drop");
          runner.restart(plan);
          addEvent(runner, id, key);
        }
        runner.takeCheckpoint();
        if (pinnedKeys.contains(key) ? keepsMatched : keepsUnmatched) {
          expectedRows.add(List.of(id));
        }
        assertThat(runner.getCommittedRows(0)).isEqualTo(expectedRows);
      }
    }
    assertThat(failureCount).isPositive();
  }

  /** The event has a match in {@code r}, whose rate is 1 in the pinned version and then 2. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "LEFT JOIN rates r USING (k) WHERE COALESCE(r.rate, 9) > id",
        "WHERE id = 7 OR id < (SELECT MAX(rate) FROM rates)",
        "JOIN rates r USING (k) JOIN (VALUES (1), (5)) zones (zone_id) ON zone_id = r.rate - id",
        "LEFT JOIN rates r USING (k) CROSS JOIN UNNEST(ARRAY[r.rate]) u (factor) WHERE factor > id"
      })
  void failsOnlyIfAnOutdatedValueOfAMatchDropsAnEvent(String clauses) throws IOException {
    writeRates(Set.of(100L), 0);
    try (LocalStreamRunner runner =
        new LocalStreamRunner(planJob(clauses, "fail-on-drop"), directory, new Random(1))) {
      addEvent(runner, 1, 100);
      runner.takeCheckpoint();
      Files.writeString(
          directory.resolve("rates/1.json"), formatRate(1, 0) + "\n\n" + formatRate(100, 2) + "\n");
      addEvent(runner, 0, 100);
      runner.takeCheckpoint();
      addEvent(runner, 1, 100);

      assertThatThrownBy(runner::takeCheckpoint)
          .hasMessageContaining("[rates], which have changed");
      runner.restart(planJob(clauses, "fail-on-drop"));
      addEvent(runner, 1, 100);
      runner.takeCheckpoint();
      assertThat(runner.getCommittedRows(0)).containsExactly(List.of(0L), List.of(1L));
    }
  }

  /** A task cannot see which rows a later stage drops, so every joined row may be one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "true|GROUP BY id HAVING SUM(rate) > 1",
        "true|GROUP BY id HAVING MEDIAN(rate) > 1",
        "true|JOIN (SELECT id, MAX(rate) OVER (PARTITION BY id) AS top FROM events JOIN rates USING (k)) USING (id) WHERE top > 1 GROUP BY id",
        "true|QUALIFY ROW_NUMBER() OVER (PARTITION BY id ORDER BY k) = 1 AND rate > 1",
        "true|JOIN (SELECT id + 1 AS other_id FROM events) ON other_id = rate GROUP BY id",
        "true|QUALIFY ROW_NUMBER() OVER (PARTITION BY id ORDER BY rate) = 1",
        "true|GROUP BY id ORDER BY SUM(rate) DESC LIMIT 1",
        "true|JOIN (SELECT id, COUNT(*) OVER (PARTITION BY id, rate) AS n FROM events JOIN rates USING (k)) USING (id) WHERE n = 1 GROUP BY id",
        "false|GROUP BY id HAVING COUNT(*) > 0",
        "false|GROUP BY id HAVING COUNT(DISTINCT k) > 0",
        "false|QUALIFY ROW_NUMBER() OVER (PARTITION BY id ORDER BY k) = 1",
        "false|JOIN (SELECT id AS other_id, MAX(k) FROM events GROUP BY id HAVING SUM(k) > 0) ON other_id = id GROUP BY id"
      })
  void failsOnlyIfAConditionAfterAStatefulOperatorUsesAChangedColumn(
      boolean usesRate, String clauses) throws IOException {
    writeRates(Set.of(100L), 0);
    String statement =
        "INSERT INTO totals SELECT id, %s FROM events JOIN rates USING (k) %s"
            .formatted(clauses.matches("GROUP BY.*|.*GROUP BY id") ? "SUM(rate)" : "rate", clauses);
    try (LocalStreamRunner runner =
        new LocalStreamRunner(planStatement(statement, "fail-on-drop"), directory, new Random(1))) {
      Files.delete(directory.resolve("rates/1.json"));
      Files.write(directory.resolve("rates/2.json"), List.of(formatRate(1, 0), formatRate(100, 2)));
      runner.takeCheckpoint();
      addEvent(runner, 1, 100);
      if (usesRate) {
        assertThatThrownBy(runner::takeCheckpoint).hasMessageContaining("which have changed");
        runner.restart(planStatement(statement, "fail-on-drop"));
        addEvent(runner, 1, 100);
      }
      runner.takeCheckpoint();

      assertThat(runner.getCommittedRows(0)).containsExactly(List.of(1L, usesRate ? 2L : 1L));
    }
  }

  /** The model prices each event with the table's rows at the time of its arrival. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT rate FROM events JOIN rates USING (k)",
        "SELECT rate FROM events LEFT JOIN rates USING (k)",
        "SELECT top FROM events JOIN (SELECT k, MAX(rate) AS top FROM rates GROUP BY k) USING (k)"
      })
  void noEventGetsAnOutdatedValue(String query) throws IOException {
    Random random = new Random(query.length());
    String statement = "INSERT INTO sink " + query;
    writeRates(Set.of(100L), 0);
    List<List<Object>> expectedRows = new ArrayList<>();
    JobPlan plan = planStatement(statement, "fail");
    try (LocalStreamRunner runner = new LocalStreamRunner(plan, directory, random)) {
      for (long id = 0; id < 20; id++) {
        Path file = directory.resolve("rates/%d.json".formatted(fileIndex));
        boolean changesRate = random.nextInt(3) == 0;
        if (changesRate) {
          writeRates(Set.of(100L), 0);
        } else {
          // The query does not read the names.
          Files.writeString(file, Files.readString(file).replace("name\":\"", "name\":\"x"));
        }
        runner.takeCheckpoint();
        addEvent(runner, id, 100);
        if (changesRate) {
          assertThatThrownBy(runner::takeCheckpoint)
              .hasMessageContaining("[rates], which have changed");
          runner.restart(planStatement(statement, "fail"));
          addEvent(runner, id, 100);
        }
        runner.takeCheckpoint();
        expectedRows.add(List.of((long) fileIndex));
        assertThat(runner.getCommittedRows(0)).isEqualTo(expectedRows);
      }
    }
    assertThat(fileIndex).isGreaterThan(2);
  }

  @Test
  void unmatchedEventIsDroppedIfTheJobIgnoresChanges() throws IOException {
    writeRates(Set.of(1L), 0);
    try (LocalStreamRunner runner =
        new LocalStreamRunner(planJob(INNER_JOIN, "ignore"), directory, new Random(1))) {
      writeRates(Set.of(2L), 0);
      addEvent(runner, 10, 1);
      addEvent(runner, 20, 2);

      runner.takeCheckpoint();

      assertThat(runner.getCommittedRows(0)).containsExactly(List.of(10L));
    }
  }

  private static void addEvent(LocalStreamRunner runner, long id, long key) {
    runner.addRows(
        "events",
        ColumnValues.createBatch(
            List.of(DataType.BIGINT, DataType.BIGINT), List.of(List.of(id, key))));
  }

  /**
   * Replaces the table's file. Each version has other rates, and another row that no query selects.
   */
  private void writeRates(Set<Long> keys, int fillerCount) throws IOException {
    Path table = Files.createDirectories(directory.resolve("rates"));
    Files.deleteIfExists(table.resolve(fileIndex++ + ".json"));
    List<String> lines = new ArrayList<>(List.of(formatRate(fileIndex, 0)));
    keys.forEach(key -> lines.add(formatRate(key, fileIndex)));
    for (int index = 0; index < fillerCount; index++) {
      lines.add(formatRate(Long.MIN_VALUE + index, 1));
    }
    Files.write(table.resolve(fileIndex + ".json"), lines);
  }

  private static String formatRate(long key, long rate) {
    return "{\"k\":" + key + ",\"name\":\"" + key + "\",\"rate\":" + rate + "}";
  }

  private JobPlan planJob(String clauses, String changePolicy) throws IOException {
    return planStatement("INSERT INTO sink SELECT id FROM events e " + clauses, changePolicy);
  }

  private JobPlan planStatement(String statement, String changePolicy) throws IOException {
    Files.createDirectories(directory.resolve("events"));
    return LocalJobRunner.planScript(
        """
        CREATE TABLE events (id BIGINT, k BIGINT) WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'events', 'source.monitor-interval' = '1 s');
        CREATE TABLE rates (k BIGINT, name VARCHAR, rate BIGINT) WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'rates');
        CREATE TABLE sink (id BIGINT) WITH ('connector' = 'delta', 'path' = 'sink');
        CREATE TABLE totals (id BIGINT PRIMARY KEY, cents BIGINT) WITH ('connector' = 'delta', 'path' = 'totals');
        """
            + statement,
        Map.of("stream.snapshot-tables", "rates", "stream.snapshot-tables.on-change", changePolicy),
        directory);
  }
}
