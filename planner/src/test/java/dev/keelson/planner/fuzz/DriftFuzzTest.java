package dev.keelson.planner.fuzz;

import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalJobRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares queries with DuckDB on a table whose distributions change within a file and a task. It
 * has enough rows for the optimizer rules and the kernels that depend on the input's size.
 */
final class DriftFuzzTest {
  private static final int ROW_GROUP_SIZE = 30_720;
  private static final int MIN_ROW_GROUP_COUNT = 20;
  private static final int MAX_PHASE_COUNT = 9;

  /** Each has the columns of the table. */
  private static final List<String> ROW_QUERIES =
      List.of(
          "SELECT id, k, LAG(status) OVER w AS status, LEAD(label) OVER w AS label, cents, amount FROM t WINDOW w AS (PARTITION BY k ORDER BY id)",
          // The rows stay packed from one exchange through a deduplication to the next and a
          // window.
          "SELECT id, k, LAG(status) OVER w AS status, label, MIN(cents) OVER w + twice AS cents, amount FROM ("
              + "SELECT * FROM (SELECT *, 2 * id + k % 7 AS twice FROM t) QUALIFY"
              + " ROW_NUMBER() OVER (PARTITION BY id - (id % 50) / 49 ORDER BY twice DESC, id) = 1)"
              + " WHERE k % 200 <> 3 WINDOW w AS (PARTITION BY k ORDER BY id)",
          "SELECT DISTINCT id, k, status, label, cents, amount FROM t",
          "SELECT * FROM t QUALIFY ROW_NUMBER() OVER (PARTITION BY id - (id % 50) / 49 ORDER BY id DESC) = 1",
          "SELECT a.id, b.k, a.status, b.label, a.cents, b.amount FROM t a JOIN t b ON a.id = b.id + 7",
          "SELECT MIN(id) AS id, k, status, label, MAX(cents) AS cents, MIN(amount) AS amount FROM t GROUP BY k, status, label",
          // Partial counts and sums share a word, until the values become too wide for it.
          "SELECT COUNT(*) AS id, k, 's' AS status, 'g' || id % 3 AS label, CAST(SUM(NULLIF(cents % (1 + id / 8), 7)) AS BIGINT) AS cents,"
              + " COUNT(*) FILTER (WHERE amount > 0) AS amount FROM t GROUP BY k, id % 3",
          "SELECT id / 9 AS id, COUNT(DISTINCT k % 40) AS k, 's' AS status, 'l' AS label, MAX(cents) AS cents, COUNT(DISTINCT cents) AS amount FROM t GROUP BY id / 9",
          // The scan applies the pattern and the sort's threshold before it decodes the rest.
          "SELECT id, LENGTH(label) AS k, status, label, cents, amount FROM t WHERE label LIKE '%l-1%' AND status NOT LIKE '_2' ORDER BY cents NULLS FIRST, id LIMIT 20",
          "SELECT * FROM t ORDER BY cents DESC NULLS LAST, id LIMIT 5000",
          "SELECT a.id, a.k, b.status, a.label, b.cents, a.amount FROM t a JOIN (SELECT k, MAX(status) AS status, MIN(cents) AS cents FROM t GROUP BY k) b ON a.k = b.k WHERE a.id % 1000 = 3",
          "SELECT * FROM t WHERE id IN (SELECT id + 1 FROM t WHERE amount > 0 AND cents % 5 = 0)");

  /** A checksum, in which a value that moves to another row changes its group's sums. */
  private static final String SUMMARY =
      "SELECT status, label, id % 7, COUNT(*), SUM(id), SUM(k), COUNT(cents), SUM(cents % 1000003), SUM(amount) FROM ({rows}) q GROUP BY status, label, id % 7";

  @TempDir Path parentDirectory;

  @TestFactory
  Stream<DynamicTest> givesRowsOfDuckDb() {
    return FuzzRuns.createTests(
        3,
        parentDirectory,
        (random, directory, description) -> {
          try (DuckDbOracle duckDb = new DuckDbOracle(directory)) {
            String table = writeTable(duckDb, directory, random, description);
            for (String rowQuery : ROW_QUERIES) {
              String query = SUMMARY.replace("{rows}", rowQuery);
              String options =
                  random.nextBoolean() ? "SET 'batch.join.broadcast.max-rows' = '0';" : "";
              // With few slots, a task sees several phases. With little memory, it spills.
              int slotCount = 1 << random.nextInt(3);
              ClusterShape cluster =
                  new ClusterShape(1, slotCount, random.nextInt(4) == 0 ? 8 << 20 : 256 << 20);
              description.append(cluster).append(options).append(query).append('\n');
              FuzzRuns.assertSameRows(
                  rowQuery,
                  LocalJobRunner.runScript(
                          options + table + query, Map.of(), directory, cluster, random.nextLong())
                      .getRows(),
                  duckDb.queryRows(query));
            }
          }
        });
  }

  /** Returns the table's declaration. */
  private static String writeTable(
      DuckDbOracle duckDb, Path directory, Random random, StringBuilder description)
      throws SQLException, IOException {
    int groupCount = random.nextInt(MIN_ROW_GROUP_COUNT, 3 * MIN_ROW_GROUP_COUNT / 2);
    int rowCount = groupCount * ROW_GROUP_SIZE;
    Drift drift = new Drift(random, rowCount);
    String rows =
        """
        CREATE TABLE t AS SELECT id, %s AS k, 's' || %s AS status, 'label-' || %s AS label, %s AS cents,
          CAST(%s * 1.25 AS DECIMAL(30, 2)) AS amount
        FROM RANGE(%d) ids (id)"""
            .formatted(
                drift.generateCodes(1000, 20_000),
                drift.generateCodes(random.nextInt(2, 7), 1),
                drift.generateCodes(1, 3),
                drift.generateNumbers(),
                drift.generateNumbers(),
                rowCount);
    description.append(rows).append('\n');
    duckDb.execute(rows);
    Path tableDirectory = Files.createDirectory(directory.resolve("t"));
    int fileCount = 1 << random.nextInt(4);
    for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
      duckDb.execute(
          "COPY (FROM t WHERE id / %d * %d / %d = %d ORDER BY id) TO '%s/%4$d.parquet' (ROW_GROUP_SIZE %1$d)"
              .formatted(ROW_GROUP_SIZE, fileCount, groupCount, fileIndex, tableDirectory));
    }
    return "CREATE TABLE t WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'parquet');";
  }

  /** Generates expressions of {@code id} that have another distribution in each range of ids. */
  private record Drift(Random random, int rowCount) {
    /** Each phase adds up to {@code maxIncrement} values to those of the previous one. */
    String generateCodes(int initialCount, int maxIncrement) {
      StringBuilder expression = new StringBuilder("(CASE");
      int valueCount = initialCount;
      for (int endId : drawPhaseEnds()) {
        expression.append(formatPhase(endId, generateUniform(valueCount)));
        valueCount += 1 + random.nextInt(maxIncrement);
      }
      return expression + " END)";
    }

    /** The base, the unit and the range change. */
    String generateNumbers() {
      StringBuilder expression = new StringBuilder("(CASE");
      for (int endId : drawPhaseEnds()) {
        String value =
            "(%d + %s * %d)"
                .formatted(
                    random.nextLong() >> random.nextInt(12, Long.SIZE),
                    generateUniform(1L << random.nextInt(24)),
                    random.nextBoolean() ? 1 : 1000);
        expression.append(formatPhase(endId, value));
      }
      return expression + " END)";
    }

    /** Half of the phases start with a row group, whose first batch brings a new dictionary. */
    private int[] drawPhaseEnds() {
      int[] endIds =
          random
              .ints(random.nextInt(4, MAX_PHASE_COUNT), 1, rowCount)
              .map(id -> random.nextBoolean() ? id : id - id % ROW_GROUP_SIZE)
              .sorted()
              .toArray();
      endIds[endIds.length - 1] = rowCount;
      return endIds;
    }

    private String formatPhase(int endId, String value) {
      int nullsPerMille =
          random.nextInt(4) > 0 ? 0 : List.of(1, 300, 990, 1000).get(random.nextInt(4));
      return " WHEN id < %d THEN CASE WHEN %s >= %d THEN %s END"
          .formatted(endId, generateUniform(1000), nullsPerMille, value);
    }

    private String generateUniform(long bound) {
      return "CAST(HASH(id + %d) %% %d AS BIGINT)".formatted(random.nextLong(1L << 60), bound);
    }
  }
}
