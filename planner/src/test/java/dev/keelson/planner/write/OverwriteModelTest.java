package dev.keelson.planner.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random overwrites against a map from partitions to rows, which also predicts each refusal.
 */
class OverwriteModelTest {
  private static final int DAY_COUNT = 4;
  private static final int STATEMENT_COUNT = 12;

  private record Row(int id, int day) {}

  /** {@code isPruning} holds if {@code sql} compares only the partition column with literals. */
  private record Condition(String sql, boolean isPruning, Predicate<Row> predicate) {}

  private record Value(String sql, boolean isLiteral, ToIntFunction<Row> function) {}

  @TempDir Path directory;

  private final ListMultimap<Integer, Row> rowsByDay = ArrayListMultimap.create();
  private SplittableRandom random;
  private LocalTables tables;
  private boolean hasPrimaryKey;
  private String declaration;
  private int nextId;

  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("random.first-seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("random.queries", 16));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void replacesWrittenPartitionsOrFailsAsPredicted(long seed) {
    tables = new LocalTables(directory);
    random = new SplittableRandom(seed);
    hasPrimaryKey = seed % 2 == 0;
    declaration =
        "CREATE TABLE t (id INT %s, day INT) PARTITIONED BY (day) WITH ('connector' = 'delta', 'path' = 't');"
            .formatted(hasPrimaryKey ? "PRIMARY KEY NOT ENFORCED" : "");
    loadNewRows("TRUE");
    for (int index = 0; index < STATEMENT_COUNT; index++) {
      if (random.nextInt(4) == 0) {
        loadNewRows("id NOT IN (SELECT id FROM t)");
      } else {
        rewriteRows();
      }
    }
  }

  /** {@code condition} is true for each new row. */
  private void loadNewRows(String condition) {
    List<Row> rows =
        Stream.generate(() -> new Row(nextId++, random.nextInt(DAY_COUNT))).limit(6).toList();
    String values =
        rows.stream()
            .map(row -> "(%d, %d)".formatted(row.id, row.day))
            .collect(Collectors.joining(", "));
    overwriteTable(
        "",
        "SELECT id, MIN(day) FROM (VALUES %s) v (id, day) WHERE %s GROUP BY id"
            .formatted(values, condition),
        rows,
        Set.of());
  }

  private void rewriteRows() {
    List<Condition> conditions =
        Stream.generate(this::generateCondition).limit(random.nextInt(1, 3)).toList();
    Value day = generateValue();
    boolean keepsPartitions = random.nextInt(5) == 0;
    List<Row> newRows = new ArrayList<>();
    Set<Integer> requiredDays = new HashSet<>();
    for (Row row : rowsByDay.values()) {
      int newDay = day.function.applyAsInt(row);
      if (conditions.stream().allMatch(condition -> condition.predicate.test(row))) {
        newRows.add(new Row(row.id, newDay));
      }
      boolean isScanned =
          conditions.stream()
              .filter(Condition::isPruning)
              .allMatch(condition -> condition.predicate.test(row));
      if (isScanned && !keepsPartitions && (!day.isLiteral || newDay == row.day)) {
        requiredDays.add(row.day);
      }
    }
    overwriteTable(
        keepsPartitions ? OverwriteTest.KEEP_OPTION + ";" : "",
        "SELECT id, %s FROM t WHERE %s %s"
            .formatted(
                day.sql,
                conditions.stream().map(Condition::sql).collect(Collectors.joining(" AND ")),
                hasPrimaryKey
                    ? "QUALIFY ROW_NUMBER() OVER (PARTITION BY id ORDER BY day) = 1"
                    : ""),
        newRows,
        requiredDays);
  }

  /**
   * {@code query} gives {@code newRows}, and must fail unless these are in all {@code
   * requiredDays}.
   */
  private void overwriteTable(
      String options, String query, List<Row> newRows, Set<Integer> requiredDays) {
    Set<Integer> writtenDays = newRows.stream().map(Row::day).collect(Collectors.toSet());
    Set<Integer> writtenIds = newRows.stream().map(Row::id).collect(Collectors.toSet());
    Set<Integer> unwrittenDays = Sets.difference(requiredDays, writtenDays);
    boolean duplicatesKey =
        hasPrimaryKey
            && rowsByDay.values().stream()
                .anyMatch(row -> !writtenDays.contains(row.day) && writtenIds.contains(row.id));

    Throwable failure =
        catchThrowable(
            () -> tables.runScript(options + declaration + "INSERT OVERWRITE t " + query));

    if (!unwrittenDays.isEmpty()) {
      assertThat(failure).as(query).hasMessageFindingMatch("reads partition day=" + unwrittenDays);
    } else if (duplicatesKey) {
      assertThat(failure).as(query).hasMessageContaining("a value of the primary key [id]");
    } else {
      assertThat(failure).as(query).isNull();
      writtenDays.forEach(rowsByDay::removeAll);
      newRows.forEach(row -> rowsByDay.put(row.day, row));
    }
    assertThat(tables.readRows(declaration + "SELECT * FROM t"))
        .as(query)
        .isEqualTo(
            rowsByDay.values().stream().map(row -> row.id + "," + row.day).sorted().toList());
  }

  private Condition generateCondition() {
    int value = random.nextInt(DAY_COUNT);
    return switch (random.nextInt(8)) {
      case 0 -> new Condition("day = " + value, true, row -> row.day == value);
      case 1 -> new Condition("day >= " + value, true, row -> row.day >= value);
      case 2 -> new Condition("day NOT IN (9, %d)".formatted(value), true, row -> row.day != value);
      case 3 -> new Condition("ABS(day) <> " + value, false, row -> row.day != value);
      case 4 ->
          new Condition(
              "day NOT IN (SELECT day FROM t WHERE day = %d)".formatted(value),
              false,
              row -> row.day != value);
      default -> new Condition("id % 4 <> " + value, false, row -> row.id % 4 != value);
    };
  }

  private Value generateValue() {
    int value = random.nextInt(DAY_COUNT);
    return switch (random.nextInt(5)) {
      case 0 -> new Value(String.valueOf(value), true, _ -> value);
      case 1 -> new Value("(day + 1) % 4", false, row -> (row.day + 1) % 4);
      case 2 -> new Value("id % 4", false, row -> row.id % 4);
      default -> new Value("day", false, Row::day);
    };
  }
}
