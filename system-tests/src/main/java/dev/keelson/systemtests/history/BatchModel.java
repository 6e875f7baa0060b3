package dev.keelson.systemtests.history;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Doubles;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** The batch jobs of the workload, and their results computed without Keelson. */
final class BatchModel {
  static final List<String> COLUMNS =
      List.of("batch_number", "group_id", "key_count", "row_count", "id_sum", "quotient_sum");

  private static final int GROUP_COUNT = 5;
  private static final int KEY_COUNT = 100_003;
  private static final int[] ROW_COUNTS = {1000, 300_000, 50_000, 2_000_000, 700_000, 12_000_000};
  private static final Map<Integer, double[][]> RESULTS_BY_ROW_COUNT = new ConcurrentHashMap<>();
  private static final List<String> CHECKPOINT_MODES = List.of("off", "storage", "storage");

  /** The random numbers cancel only if both inputs of the join come from the same run of a task. */
  private static final String RANDOM_VIEWS =
      """
      CREATE VIEW drawn AS SELECT k, n, s, RAND_INTEGER(1000000) AS r FROM sums;
      CREATE VIEW shifted AS SELECT k + 1 AS next_k, MAX(r) AS r FROM drawn GROUP BY 1;
      CREATE VIEW keyed AS SELECT k, n, s + drawn.r - shifted.r AS s FROM drawn JOIN shifted ON k = next_k - 1;
      """;

  /** So many short tasks share their reads, and on about 24 workers use proxies. */
  private static final int LARGE_PARTITION_COUNT = 1000;

  /** The aggregate makes the planner measure the build input, and broadcast it as pages. */
  private static final String JOINED_NUMBERS =
      """
      CREATE TABLE lookup_keys WITH ('connector' = 'range', 'end' = '2400000');
      CREATE VIEW lookup AS SELECT id AS lookup_key, MAX(MOD(id * 7919, 65521)) AS v FROM lookup_keys GROUP BY 1;
      CREATE VIEW numbers AS SELECT id + v - MOD(MOD(id * 7, 2400000) * 7919, 65521) AS id
        FROM ids JOIN lookup ON MOD(id * 7, 2400000) = lookup_key;
      """;

  /** Each window partition is named after its first id. The first is large enough to be split. */
  private static final String WINDOWED_NUMBERS =
      """
      CREATE VIEW numbers AS SELECT COALESCE(LAG(id) OVER (PARTITION BY first_id ORDER BY id) + 1, first_id) AS id
        FROM (SELECT id, CASE WHEN id < 1600000 THEN 0 ELSE id - MOD(id, 100) END AS first_id FROM ids);
      """;

  private BatchModel() {}

  /**
   * Returns statements that define the view {@code results}, which takes at least two shuffles. The
   * sizes, partition counts, checkpoint modes and plans alternate with coprime periods.
   */
  static String createViews(long batchNumber) {
    long variant = batchNumber / ROW_COUNTS.length;
    return """
    SET 'batch.shuffle.partitions' = '%d';
    SET 'batch.lineage-checkpoint.mode' = '%s';
    SET 'batch.lineage-checkpoint.min-recomputation-seconds' = '0';
    CREATE TABLE ids WITH ('connector' = 'range', 'end' = '%d');
    %s
    CREATE VIEW sums AS SELECT MOD(id * 7919, %d) AS k, COUNT(*) AS n, SUM(id) AS s FROM numbers GROUP BY 1;
    %s
    CREATE VIEW results AS SELECT CAST(%d AS BIGINT) AS batch_number, CAST(MOD(k, %d) AS BIGINT) AS group_id,
      COUNT(*) AS key_count, CAST(SUM(n) AS BIGINT) AS row_count, CAST(SUM(s) AS BIGINT) AS id_sum,
      SUM(CAST(s AS DOUBLE) / CAST(k + 3 AS DOUBLE)) AS quotient_sum FROM keyed GROUP BY 2;
    """
        .formatted(
            batchNumber % 7 < 2 ? LARGE_PARTITION_COUNT : 12,
            CHECKPOINT_MODES.get((int) (variant % CHECKPOINT_MODES.size())),
            getRowCount(batchNumber),
            createNumbersView(getRowCount(batchNumber), variant % 2 == 0),
            KEY_COUNT,
            variant % 5 < 2 ? RANDOM_VIEWS : "CREATE VIEW keyed AS SELECT * FROM sums;",
            batchNumber,
            GROUP_COUNT);
  }

  /** Every variant of the view {@code numbers} has the rows of {@code ids}. */
  private static String createNumbersView(int rowCount, boolean addsOperator) {
    if (addsOperator && rowCount >= 2_000_000) {
      return rowCount >= 12_000_000 ? JOINED_NUMBERS : WINDOWED_NUMBERS;
    }
    return "CREATE VIEW numbers AS SELECT id FROM ids;";
  }

  /** Returns a row (batch number, digest of the multiset of its rows) for each batch number. */
  static List<List<Long>> summarizeRows(List<double[]> rows) {
    Map<Long, Long> digests = new TreeMap<>();
    for (double[] row : rows) {
      Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
      Arrays.stream(row).forEach(hasher::putDouble);
      digests.merge((long) row[0], hasher.hash().asLong(), Long::sum);
    }
    return digests.entrySet().stream()
        .map(entry -> List.of(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the job's row in {@link #summarizeRows}. */
  static List<Long> computeSummary(long batchNumber) {
    List<double[]> rows = new ArrayList<>();
    for (double[] totals :
        RESULTS_BY_ROW_COUNT.computeIfAbsent(getRowCount(batchNumber), BatchModel::computeTotals)) {
      rows.add(Doubles.concat(new double[] {batchNumber, rows.size()}, totals));
    }
    return summarizeRows(rows).getFirst();
  }

  private static int getRowCount(long batchNumber) {
    return ROW_COUNTS[Math.floorMod(batchNumber, ROW_COUNTS.length)];
  }

  /** Every integer here is below 2^53, so a double holds it exactly. */
  private static double[][] computeTotals(int rowCount) {
    long[] counts = new long[KEY_COUNT];
    long[] sums = new long[KEY_COUNT];
    for (long id = 0; id < rowCount; id++) {
      int key = (int) (id * 7919 % KEY_COUNT);
      counts[key]++;
      sums[key] += id;
    }
    double[][] totals = new double[GROUP_COUNT][4];
    for (int group = 0; group < GROUP_COUNT; group++) {
      BigDecimal quotientSum = BigDecimal.ZERO;
      for (int key = group; key < KEY_COUNT; key += GROUP_COUNT) {
        totals[group][0] += counts[key] > 0 ? 1 : 0;
        totals[group][1] += (double) counts[key];
        totals[group][2] += (double) sums[key];
        quotientSum = quotientSum.add(new BigDecimal((double) sums[key] / (key + 3)));
      }
      totals[group][3] = quotientSum.doubleValue();
    }
    return totals;
  }
}
