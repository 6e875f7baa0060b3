package dev.keelson.systemtests.stream;

import dev.keelson.testservices.DeltaRs;
import dev.keelson.testservices.SparkSql;
import java.nio.file.Path;
import java.util.Random;

/**
 * Makes random commits to a Delta table with the columns id, k, v and s, by Keelson and by other
 * engines.
 */
final class DeltaHistory {
  private static final int ROWS_PER_APPEND = Integer.getInteger("keelson.test.events", 60);
  private static final boolean USES_SPARK = Boolean.getBoolean("keelson.test.spark");

  private final TestCluster cluster;
  private final Random random;
  private final String name;
  private final Path path;
  private final boolean hasDeletionVectors;
  private long nextId;

  /** Creates the table, under the catalog's {@code name}. */
  DeltaHistory(TestCluster cluster, Random random, String name, boolean hasDeletionVectors) {
    this.cluster = cluster;
    this.random = random;
    this.name = name;
    this.hasDeletionVectors = hasDeletionVectors;
    path = cluster.getDirectory().resolve(name);
    cluster.runJob(
        defineRange()
            + "CREATE TABLE %s %s WITH ('connector' = 'delta', 'path' = '%s', 'delta.enableDeletionVectors' = '%s') AS %s"
                .formatted(
                    name,
                    random.nextBoolean() ? "PARTITIONED BY (s)" : "",
                    path,
                    hasDeletionVectors,
                    selectRows("numbers AS n (x)")));
  }

  String defineStream(String streamName) {
    return "CREATE TABLE %s WITH ('connector' = 'delta', 'path' = '%s', 'source.monitor-interval' = '10 ms');"
        .formatted(streamName, path);
  }

  void commitRandomChange() {
    String condition = "id %% %d = %d".formatted(3 + random.nextInt(9), random.nextInt(3));
    switch (random.nextInt(9)) {
      case 0 ->
          cluster.runJob(
              defineRange() + "INSERT INTO %s %s".formatted(name, selectRows("numbers AS n (x)")));
      case 1 -> runStatement("DELETE FROM %s WHERE " + condition.replace("%", "%%"));
      case 2, 3 ->
          runStatement(
              "UPDATE %s SET v = v + 1, k = (k + 1) %% 5, s = 'b' WHERE "
                  + condition.replace("%", "%%"));
      case 4 -> runStatement("OPTIMIZE %s");
      case 5 -> {
        nextId -= ROWS_PER_APPEND / 2;
        cluster.runJob(
            defineRange()
                + "MERGE INTO %s t USING (%s) u ON t.id = u.id WHEN MATCHED AND u.v > 5 THEN DELETE WHEN MATCHED THEN UPDATE SET v = u.v WHEN NOT MATCHED THEN INSERT VALUES (u.id, u.k, u.v, u.s)"
                    .formatted(name, selectRows("numbers AS n (x)")));
      }
      case 6 ->
          runStatement(
              "RESTORE TABLE %s TO VERSION AS OF "
                  + random.nextInt(cluster.runQuery("DESCRIBE HISTORY " + name).size()));
      default -> commitWithDeltaRs(condition);
    }
  }

  private void commitWithDeltaRs(String condition) {
    if (hasDeletionVectors) {
      runStatement("UPDATE %s SET v = NULL WHERE " + condition.replace("%", "%%"));
    } else if (random.nextBoolean()) {
      DeltaRs.deleteRows(path, condition);
    } else {
      DeltaRs.appendRows(
          path, selectRows("range(%d, %d) AS n (x)".formatted(nextId, nextId + ROWS_PER_APPEND)));
      nextId += ROWS_PER_APPEND;
    }
  }

  private void runStatement(String template) {
    if (USES_SPARK && random.nextBoolean()) {
      SparkSql.runStatement(template.formatted(SparkSql.formatDeltaTableName(path)));
    } else {
      cluster.runJob(template.formatted(name));
    }
  }

  private String defineRange() {
    nextId += ROWS_PER_APPEND;
    return "CREATE TEMPORARY TABLE numbers WITH ('connector' = 'range', 'start' = '%d', 'end' = '%d');"
        .formatted(nextId - ROWS_PER_APPEND, nextId);
  }

  private String selectRows(String numbers) {
    return "SELECT x AS id, NULLIF(x * x %% 7, 2) AS k, (x * %d) %% 11 AS v, CASE WHEN x %% 3 = 0 THEN 'a' ELSE 'b' END AS s FROM %s"
        .formatted(1 + random.nextInt(9), numbers);
  }
}
