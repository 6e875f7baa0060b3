package dev.keelson.planner.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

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

    assertReplacesWrittenPartitions(KEEP_OPTION + ";", query);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/overwrites/accepted.txt", delimiter = ';')
  void needsNoOption(String query) {
    assertReplacesWrittenPartitions("", query);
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
