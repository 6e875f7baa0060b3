package dev.keelson.planner.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/** Overwrites a partitioned Delta table with queries of many shapes that read it. */
class OverwriteTest {
  static final String KEEP_OPTION = "SET 'batch.overwrite.unwritten-partitions' = 'keep'";
  private static final String DECLARATIONS =
      """
      CREATE TABLE t (id BIGINT, email VARCHAR, region VARCHAR) PARTITIONED BY (region) WITH ('connector' = 'delta', 'path' = 't');
      CREATE VIEW u (k, r) AS VALUES (2, 'b'), (8, 'a'), (9, 'absent');
      """;
  private static final List<String> INITIAL_ROWS = List.of("1,kept,a", "2,erased,b");

  private LocalTables tables;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    tables = new LocalTables(directory);
    tables.runScript(DECLARATIONS + "INSERT INTO t VALUES (1, 'kept', 'a'), (2, 'erased', 'b')");
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/overwrites/refused.txt", delimiter = ';')
  void leavesScannedPartitionUnwrittenOnlyWithOption(String query) {
    assertThatThrownBy(() -> tables.runScript(DECLARATIONS + "INSERT OVERWRITE t " + query))
        .hasMessageContainingAll("reads partition region=", "DELETE", KEEP_OPTION);
    assertThat(tables.readRows(DECLARATIONS + "SELECT * FROM t")).isEqualTo(INITIAL_ROWS);

    assertReplacesWrittenPartitions(KEEP_OPTION + ";", query);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/overwrites/accepted.txt", delimiter = ';')
  void needsNoOption(String query) {
    assertReplacesWrittenPartitions("", query);
  }

  @Test
  void refusesUnwrittenNullPartition() {
    tables.runScript(DECLARATIONS + "INSERT INTO t VALUES (3, 'x', NULL)");

    for (String region : List.of("region", "NULL")) {
      String statement =
          "INSERT OVERWRITE t SELECT id, email, "
              + region
              + " FROM t WHERE id < 0 AND region IS NULL";
      assertThatThrownBy(() -> tables.runScript(DECLARATIONS + statement), statement)
          .hasMessageContaining("reads partition region=");
    }
  }

  @Test
  void checksEachReferenceToView() {
    String statements =
        "CREATE VIEW v AS SELECT * FROM t; INSERT OVERWRITE t "
            + "SELECT * FROM v WHERE region = 'a' UNION ALL ".repeat(300)
            + "SELECT * FROM v WHERE region IN (SELECT r FROM u) AND id = 1";

    assertThatThrownBy(() -> tables.runScript(DECLARATIONS + statements))
        .hasMessageContaining("reads partition region=b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '~',
      textBlock =
          """
          day, shard; true
          day + 0, 2 - shard; true
          DATE_SUB(day, 7), shard; true
          day, 1; true
          '2027-01-11', shard; true
          DATE '2027-01-11', 1; true
          day, 2; false
          DATE '2027-01-12', 1; false
          """)
  void checksPartitionUnlessLiteralExcludesIt(String partitionValues, boolean isRefused) {
    String table =
        "CREATE TABLE s (id INT, day DATE, shard BIGINT) PARTITIONED BY (day, shard) WITH ('connector' = 'delta', 'path' = 's');";
    tables.runScript(table + "INSERT INTO s VALUES (1, DATE '2027-01-11', 1)");
    String statement = "INSERT OVERWRITE s SELECT id, " + partitionValues + " FROM s WHERE id > 1";

    Throwable failure = catchThrowable(() -> tables.runScript(table + statement));

    if (isRefused) {
      assertThat(failure).hasMessageContaining("reads partition day=2027-01-11/shard=1");
    } else {
      assertThat(failure).isNull();
    }
  }

  private void assertReplacesWrittenPartitions(String options, String query) {
    List<String> newRows = tables.readRows(DECLARATIONS + query);
    List<String> writtenRegions = newRows.stream().map(OverwriteTest::getRegion).toList();
    Stream<String> keptRows =
        INITIAL_ROWS.stream().filter(row -> !writtenRegions.contains(getRegion(row)));

    tables.runScript(options + DECLARATIONS + "INSERT OVERWRITE t " + query);

    assertThat(tables.readRows(DECLARATIONS + "SELECT * FROM t"))
        .isEqualTo(Stream.concat(keptRows, newRows.stream()).sorted().toList());
  }

  private static String getRegion(String row) {
    return row.substring(row.lastIndexOf(',') + 1);
  }
}
