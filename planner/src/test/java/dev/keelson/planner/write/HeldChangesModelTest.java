package dev.keelson.planner.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalStreamRunner;
import dev.keelson.protocol.plan.JobPlan;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares aggregations of a followed table with a model, under random partial barriers, overflows
 * on parts of versions, and restores at other parallelisms.
 */
final class HeldChangesModelTest {
  private static final String TABLES =
      """
      CREATE TABLE scans (k BIGINT, a BIGINT, b BIGINT) WITH ('connector' = 'delta', 'path' = 'scans', 'source.monitor-interval' = '1 s');
      CREATE TABLE totals (k BIGINT PRIMARY KEY, total BIGINT, n BIGINT) WITH ('connector' = 'delta', 'path' = 'totals');
      """;
  private static final int SEED_COUNT = 6;
  private static final int VERSION_COUNT = 8;
  private static final int KEY_COUNT = 5;
  private static final int PENDING_ROW_LIMIT = 16_384;

  private record Row(long k, long a, long b) {
    List<Object> toChange(long weight) {
      return List.of(k, a, b, weight);
    }
  }

  @TempDir Path directory;
  private int heldRestoreCount;

  @Test
  void matchesModelWithOneStoredRowPerGroup() {
    checkQuery("SELECT k, SUM(a), COUNT(*) FROM scans GROUP BY k", Row::k, List::size);
  }

  @Test
  void matchesModelWithoutGroupKeys() {
    checkQuery("SELECT 0, SUM(a), COUNT(*) FROM scans HAVING COUNT(*) > 0", _ -> 0, List::size);
  }

  @Test
  void matchesModelWithStoredInputRows() {
    checkQuery(
        "SELECT k, SUM(a), COUNT(*) + 100 * COUNT(DISTINCT b) + 1000 * MAX(b) FROM scans GROUP BY k",
        Row::k,
        rows ->
            rows.size()
                + 100 * rows.stream().map(Row::b).distinct().count()
                + 1000 * rows.stream().mapToLong(Row::b).max().orElseThrow());
  }

  @Test
  void matchesModelWithWindowFunction() {
    checkQuery(
        "SELECT k, MAX(s), COUNT(*) FROM (SELECT k, SUM(a) OVER (PARTITION BY k) AS s FROM scans) GROUP BY k",
        Row::k,
        List::size);
  }

  /** {@code getKey} and {@code computeCount} model the columns k and n of {@code query}. */
  private void checkQuery(
      String query, ToLongFunction<Row> getKey, ToLongFunction<List<Row>> computeCount) {
    new LocalTables(directory)
        .runScript(
            "CREATE TABLE scans WITH ('connector' = 'delta', 'path' = 'scans') AS SELECT * FROM (VALUES (CAST(0 AS BIGINT), CAST(0 AS BIGINT), CAST(0 AS BIGINT))) AS t (k, a, b)");
    JobPlan plan =
        LocalJobRunner.planScript(TABLES + "INSERT INTO totals " + query, Map.of(), directory);
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      List<Row> table = new ArrayList<>();
      try (LocalStreamRunner runner = new LocalStreamRunner(plan, directory, random)) {
        for (int version = 0; version < VERSION_COUNT; version++) {
          readVersion(runner, commitVersion(table, getKey, random), random);
          assertThat(runner.getCommittedRows(0))
              .as("version %d of seed %d", version, seed)
              .containsExactlyInAnyOrderElementsOf(
                  groupRows(table, getKey).entrySet().stream()
                      .map(
                          group ->
                              List.<Object>of(
                                  group.getKey(),
                                  computeSum(group.getValue()).longValueExact(),
                                  computeCount.applyAsLong(group.getValue())))
                      .toList());
        }
      }
    }
    assertThat(heldRestoreCount).as("restores of an aggregation's held changes").isPositive();
  }

  /** Changes {@code table} so that each sum fits a BIGINT, and returns the shuffled changes. */
  private static List<List<Object>> commitVersion(
      List<Row> table, ToLongFunction<Row> getKey, Random random) {
    List<List<Object>> changes = new ArrayList<>();
    for (int count = random.nextInt(table.size() / 2 + 1); count > 0; count--) {
      changes.add(table.remove(random.nextInt(table.size())).toChange(-1));
    }
    List<Row> insertions = new ArrayList<>();
    for (int count = random.nextInt(12); count > 0; count--) {
      insertions.add(createRow(random.nextInt(KEY_COUNT), random.nextInt(3) - 1, random));
    }
    int insertedCount = insertions.size();
    table.addAll(insertions);
    for (List<Row> group : groupRows(table, getKey).values()) {
      BigInteger sum = computeSum(group);
      while (sum.bitLength() >= Long.SIZE) {
        insertions.add(createRow(group.getFirst().k(), -sum.signum(), random));
        sum = sum.add(BigInteger.valueOf(insertions.getLast().a()));
      }
    }
    table.addAll(insertions.subList(insertedCount, insertions.size()));
    insertions.forEach(row -> changes.add(row.toChange(1)));
    Collections.shuffle(changes, random);
    return changes;
  }

  /** The sum of two rows with the same nonzero {@code sign} overflows. */
  private static Row createRow(long key, int sign, Random random) {
    return new Row(key, sign * (Long.MAX_VALUE - 9) + random.nextInt(3), random.nextInt(3));
  }

  private static Map<Long, List<Row>> groupRows(List<Row> table, ToLongFunction<Row> getKey) {
    return table.stream().collect(Collectors.groupingBy(getKey::applyAsLong));
  }

  private static BigInteger computeSum(List<Row> rows) {
    return rows.stream()
        .map(row -> BigInteger.valueOf(row.a()))
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  /** After a restore, adds the changes that follow the restored checkpoint again. */
  private void readVersion(LocalStreamRunner runner, List<List<Object>> changes, Random random) {
    List<List<Object>> previousRows = List.copyOf(runner.getCommittedRows(0));
    int checkpointedCount = 0;
    int readCount = 0;
    while (readCount < changes.size()) {
      int endIndex = Math.min(changes.size(), readCount + 1 + random.nextInt(3));
      addChanges(runner, changes.subList(readCount, endIndex));
      readCount = endIndex;
      if (random.nextInt(12) == 0) {
        addChanges(runner, createCancelingChanges(random));
      }
      if (random.nextBoolean()) {
        runner.takePartialCheckpoint();
        checkpointedCount = readCount;
        assertThat(runner.getCommittedRows(0)).isEqualTo(previousRows);
      }
      if (random.nextInt(6) == 0) {
        restoreCheckpoint(runner);
        readCount = checkpointedCount;
      }
    }
    runner.takeCheckpoint();
  }

  /**
   * Returns enough changes to make the operator apply its input before a barrier. They must be one
   * batch, because a deletion in another reader's batch could precede its insertion.
   */
  private static List<List<Object>> createCancelingChanges(Random random) {
    Row row = createRow(random.nextInt(KEY_COUNT), 0, random);
    return IntStream.range(0, PENDING_ROW_LIMIT)
        .mapToObj(index -> row.toChange(index % 2 == 0 ? 1 : -1))
        .toList();
  }

  private static void addChanges(LocalStreamRunner runner, List<List<Object>> changes) {
    runner.addRows(
        "scans", ColumnValues.createBatch(Collections.nCopies(4, DataType.BIGINT), changes));
  }

  private void restoreCheckpoint(LocalStreamRunner runner) {
    runner.editCheckpoint(
        checkpoint -> {
          if (checkpoint.getOperatorsList().stream()
              .filter(store -> !StoreNames.getOperatorId(store).startsWith("hold-"))
              .anyMatch(store -> StoreNames.getStoreName(store).equals(StoreNames.HELD_CHANGES))) {
            heldRestoreCount++;
          }
        });
    runner.restart(runner.getPlan());
  }
}
