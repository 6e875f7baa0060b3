package dev.keelson.planner.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.execution.stream.state.StoreSizes;
import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalStreamRunner;
import dev.keelson.protocol.plan.JobPlan;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * Compares windows and aggregates over keys with many rows with DuckDB. The job restarts at other
 * parallelisms, and alternates with the general operators, whose lists are the state of earlier
 * releases.
 */
final class OrderedStateTest {
  private static final long SEED = Long.getLong("keelson.test.seed", 1);
  private static final int CHECKPOINT_COUNT = 10;
  private static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.INTEGER,
          DataType.VARCHAR,
          DataType.INTEGER,
          DataType.DOUBLE,
          DataType.ofDecimal(20, 2),
          DataType.TIMESTAMP);
  private static final StoreSizes SMALL_LEAVES = new StoreSizes(1, 64 << 20, Long.MAX_VALUE);

  /** The column m orders the events of an id, and is negative in a deletion. */
  private static final String CURRENT_ROWS =
      "CREATE VIEW r AS SELECT id, k, s, v, d FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY ABS(m) DESC) AS n FROM a) AS e WHERE n = 1 AND m > 0;";

  @TempDir Path directory;

  private long eventCount;

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/stream/ordered_queries.txt", delimiter = '|', quoteCharacter = '`')
  void commitsResultOfDuckDb(String query) throws IOException, SQLException {
    Random random = new Random(SEED + query.hashCode());
    // Equal rows are counted, so that the sink has a key.
    String countedRows =
        "SELECT x, y, z, COUNT(*) AS n FROM (%s) AS q GROUP BY x, y, z".formatted(query);
    JobPlan plan =
        new EventTables(directory, random).planStream(CURRENT_ROWS, "", "x, y, z", countedRows);
    boolean hasSmallLeaves = random.nextInt(3) > 0;
    try (DuckDbOracle oracle = new DuckDbOracle(directory);
        LocalStreamRunner runner =
            new LocalStreamRunner(
                useGeneralOperators(plan),
                directory,
                random,
                hasSmallLeaves ? SMALL_LEAVES : StoreSizes.DEFAULT)) {
      oracle.execute(
          "CREATE TABLE a (id BIGINT, k INT, s VARCHAR, v INT, d DOUBLE, m DECIMAL(20, 2), t TIMESTAMP); "
              + CURRENT_ROWS);
      for (int index = 0; index < CHECKPOINT_COUNT; index++) {
        int rowCount =
            index % 3 == 2
                ? 1 + random.nextInt(4)
                : 1 + random.nextInt(hasSmallLeaves ? 200 : 1500);
        List<List<Object>> events =
            index == 7 ? deleteMostRows(oracle) : generateEvents(random, rowCount, index);
        insertEvents(oracle, events);
        RowBatch batch = ColumnValues.createBatch(TYPES, events);
        if (index == 6) {
          runner.addRows("a", batch);
          runner.restart(plan);
        }
        runner.addRows("a", batch);
        runner.takeCheckpoint();
        assertThat(formatRows(runner.getCommittedRows(0)))
            .as("checkpoint %d", index)
            .isEqualTo(formatRows(oracle.queryRows(countedRows)));
        if (index == 1 || index == 4) {
          runner.restart(plan);
        } else if (index == 3) {
          assertThat(listStoreNames(runner)).contains(StoreNames.ORDERED_ROWS);
          runner.restart(useGeneralOperators(plan));
        }
      }
    }
  }

  /**
   * The rows of each group of three have the sum 1, but the last two overflow without the first.
   */
  @Test
  void ignoresOverflowOfIncompleteFrame() throws IOException {
    String query =
        "SELECT DISTINCT id, SUM(v * 4611686018427387904) OVER (ORDER BY id ROWS 2 PRECEDING) AS total FROM a";
    JobPlan plan =
        new EventTables(directory, new Random(SEED)).planStream("", "", "id, total", query);
    try (LocalStreamRunner runner =
        new LocalStreamRunner(plan, directory, new Random(SEED), SMALL_LEAVES)) {
      for (int id = 0; id < 30; id++) {
        runner.addRows("a", createEvent(id, id % 3 == 0 ? -1 : 1));
        runner.takeCheckpoint();
      }
      assertThat(runner.getCommittedRows(0)).hasSize(30).contains(List.of(29L, 1L << 62));

      runner.addRows("a", createEvent(30, 1));
      assertThatThrownBy(runner::takeCheckpoint)
          .isInstanceOf(KeelsonException.class)
          .hasMessageContaining("BIGINT");
    }
  }

  /** The operator applies its input several times between two barriers. */
  @Test
  void ignoresOverflowBetweenBarriers() throws IOException {
    String query =
        "SELECT k, SUM(v * 4611686018427387904) AS total, MEDIAN(v) AS middle FROM a GROUP BY k";
    JobPlan plan = new EventTables(directory, new Random(SEED)).planStream("", "", "k", query);
    try (LocalStreamRunner runner = new LocalStreamRunner(plan, directory, new Random(SEED))) {
      for (int value : new int[] {1, -1}) {
        RowBatch rows = createEvent(0, value).gather(new int[4000], 0, 4000);
        IntStream.range(0, 20).forEach(_ -> runner.addRows("a", rows));
      }
      runner.addRows("a", createEvent(0, 1));
      runner.takeCheckpoint();
      assertThat(runner.getCommittedRows(0)).containsExactly(List.of(0, 1L << 62, 1.0));
    }
  }

  private static RowBatch createEvent(long id, int value) {
    return ColumnValues.createBatch(
        TYPES, List.of(Arrays.asList(id, 0, null, value, null, null, EventTables.START_TIME)));
  }

  private static JobPlan useGeneralOperators(JobPlan plan) {
    JobPlan.Builder builder = plan.toBuilder();
    builder.getStreamBuilder().getSettingsBuilder().setUsesGeneralOperators(true);
    return builder.build();
  }

  private static List<String> listStoreNames(LocalStreamRunner runner) {
    List<String> names = new ArrayList<>();
    runner.editCheckpoint(
        checkpoint ->
            checkpoint
                .getOperatorsList()
                .forEach(store -> names.add(StoreNames.getStoreName(store))));
    return names;
  }

  /**
   * The keys are skewed. The ranges, NULLs, string lengths and special values change with {@code
   * phase}.
   */
  private List<List<Object>> generateEvents(Random random, int count, int phase) {
    List<List<Object>> events = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      eventCount++;
      boolean isSpecial = phase % 4 == 1 && random.nextInt(100) == 0;
      List<Object> values =
          Arrays.asList(
              random.nextInt(4) > 0 ? 0 : random.nextInt(6),
              "s".repeat(phase == 4 && random.nextInt(100) == 0 ? 20_000 : random.nextInt(10) / 8),
              random.nextInt(phase < 3 ? 5 : 40) - 2,
              isSpecial
                  ? List.of(Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY)
                      .get(random.nextInt(3))
                  : random.nextInt(4000) / 4.0);
      values.replaceAll(value -> random.nextInt(phase % 2 == 0 ? 30 : 5) == 0 ? null : value);
      List<Object> event = new ArrayList<>(values);
      event.addFirst(random.nextInt(3) == 0 ? random.nextLong(eventCount) : eventCount);
      event.add(BigDecimal.valueOf(random.nextInt(8) == 0 ? -eventCount : eventCount, 2));
      event.add(
          EventTables.START_TIME.plusSeconds(
              eventCount / 3 - random.nextInt(random.nextInt(50) == 0 ? 1000 : 3)));
      events.add(event);
    }
    return events;
  }

  private List<List<Object>> deleteMostRows(DuckDbOracle oracle) throws SQLException {
    List<List<Object>> events = new ArrayList<>();
    for (List<Object> row :
        oracle.queryRows("SELECT id FROM r WHERE k = 0 OR id % 2 = 0 ORDER BY id")) {
      events.add(
          Arrays.asList(
              ((Number) row.getFirst()).longValue(),
              1,
              null,
              null,
              null,
              BigDecimal.valueOf(- ++eventCount, 2),
              EventTables.START_TIME));
    }
    return events;
  }

  private static void insertEvents(DuckDbOracle oracle, List<List<Object>> events)
      throws SQLException {
    oracle.execute(
        events.stream()
            .map(
                event ->
                    event.stream()
                        .map(OrderedStateTest::formatLiteral)
                        .collect(Collectors.joining(", ", "(", ")")))
            .collect(Collectors.joining(", ", "INSERT INTO a VALUES ", "")));
  }

  private static String formatLiteral(Object value) {
    return value == null
        ? "NULL"
        : "'%s'"
            .formatted(
                value instanceof LocalDateTime time
                    ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time)
                    : value);
  }

  /** The two systems have different numeric types. */
  private static List<String> formatRows(List<List<Object>> rows) {
    return rows.stream()
        .map(
            row ->
                row.stream()
                    .map(
                        value ->
                            value instanceof Number number ? (Object) number.doubleValue() : value)
                    .toList()
                    .toString())
        .sorted()
        .toList();
  }
}
