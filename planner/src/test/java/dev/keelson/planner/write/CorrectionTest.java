package dev.keelson.planner.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.PlanConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The syntax, refusals and special cases of the statements that correct a Delta table. */
class CorrectionTest {
  private static final String OPTIONS = " WITH ('connector' = 'delta', 'path' = 't');\n";
  private static final String TABLE =
      "CREATE TABLE t (id INT, email VARCHAR, day INT) PARTITIONED BY (day)" + OPTIONS;
  private static final String KEYED_TABLE =
      TABLE.replace("id INT", "id INT PRIMARY KEY NOT ENFORCED");
  private static final String INITIAL_ROWS = "1,a,1 2,b,1 3,null,2";

  private LocalTables tables;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    tables = new LocalTables(directory);
    tables.runScript(TABLE + "INSERT INTO t VALUES (1, 'a', 1), (2, 'b', 1), (3, NULL, 2)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          DELETE FROM t | ~~
          MERGE INTO t USING (VALUES (9, 'x', 1, 0), (9, 'y', 4, 0)) s (DAY, email, id, other) ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT * | 1,x,9 2,b,1 3,null,2 4,y,9
          MERGE INTO t AS x USING (SELECT 2 AS k) ON id = k WHEN MATCHED AND CASE WHEN k = 2 THEN TRUE END THEN UPDATE SET x.email = CASE k WHEN 2 THEN 'z' END WHEN NOT MATCHED BY SOURCE THEN DELETE; INSERT INTO t VALUES (5, 'e', 5) | 2,z,1 5,e,5
          MERGE INTO t USING (VALUES 1, 7, 7, NULL) s (id) ON t.id = s.id WHEN NOT MATCHED BY TARGET THEN INSERT (day, id) VALUES (0, id) | 1,a,1 2,b,1 3,null,2 7,null,0 7,null,0 null,null,0
          MERGE INTO t USING t u ON t.id = u.id WHEN MATCHED AND u.id = 1 THEN DELETE WHEN MATCHED AND 1 / (u.id - 1) = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET day = 8 / (u.id - 1) / (u.id - 2) | 3,null,4
          EXPLAIN MERGE INTO t USING t u ON t.id = u.id WHEN MATCHED THEN DELETE | 1,a,1 2,b,1 3,null,2
          DELETE FROM T AS x WHERE x.email <> 'a' -- comment | 1,a,1 3,null,2
          DELETE FROM t "a b" WHERE EXISTS (SELECT * FROM t WHERE id = "a b".id + 1) | 3,null,2
          TRUNCATE TABLE t; INSERT INTO t (id, day) VALUES (4, 4); INSERT INTO t VALUES (5, 'e', 5) | 4,null,4 5,e,5
          EXPLAIN ANALYZE UPDATE t SET id = 0 WHERE id = 1 | 0,a,1 2,b,1 3,null,2
          EXPLAIN DELETE FROM t | 1,a,1 2,b,1 3,null,2
          EXPLAIN INSERT INTO t REPLACE WHERE id = 1 VALUES (1, 'x', 1); DELETE FROM t WHERE id > 1 | 1,a,1
          UPDATE t x SET id = day, day = x.id, email = ARRAY['p', 'q'][2] WHERE id = 3 | 1,a,1 2,b,1 2,q,3
          INSERT INTO t (day, id) REPLACE WHERE day = 1 WITH n AS (SELECT 1, 7) SELECT * FROM n | 3,null,2 7,null,1
          INSERT INTO t REPLACE WHERE day = 1 SELECT id * 10, email, day FROM t WHERE day = 1 | 10,a,1 20,b,1 3,null,2
          INSERT INTO t REPLACE WHERE day = 1 VALUES (7, 'x', 1); INSERT INTO t VALUES (8, 'y', 9) | 3,null,2 7,x,1 8,y,9
          INSERT INTO t REPLACE WHERE day = 1 SELECT t.* FROM t JOIN (VALUES 2) v (k) ON k = id | 2,b,1 3,null,2
          INSERT INTO t REPLACE WHERE day = 1 SELECT * FROM t ORDER BY id LIMIT 1 | 1,a,1 3,null,2
          INSERT INTO t REPLACE WHERE day = 1 SELECT * FROM t WHERE id = 2 ORDER BY email | 2,b,1 3,null,2
          INSERT OVERWRITE TABLE t PARTITION (DAY = '1') (id) VALUES (7) | 3,null,2 7,null,1
          INSERT OVERWRITE t PARTITION (day = 1) SELECT id, email FROM t WHERE FALSE | 3,null,2
          INSERT OVERWRITE t PARTITION (day = (SELECT MAX(day) FROM t)) (SELECT 7, 'x') | 1,a,1 2,b,1 7,x,2
          """)
  void appliesStatement(String script, String expectedRows) {
    tables.runScript(TABLE + script);

    assertThat(readTable()).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          DELETE FROM t is_cancelled | expected WHERE
          DELETE FROM t WHERE | expected an expression
          DELETE FROM t WHERE id = 1) OR (TRUE | column 27
          DELETE FROM t WHERE (id = 1 | a closing parenthesis
          DELETE FROM t WHERE id > 0 LIMIT 1 | Found LIMIT
          DELETE FROM t WHERE id > 0 ORDER BY id | Found ORDER
          DELETE FROM t WHERE id = 1 RETURNING id | column 28
          DELETE FROM t USING t u WHERE id = 1 | expected WHERE
          DELETE FROM t WHERE id = 1 AND absent = 1 | column 32
          DELETE FROM t WHERE email | BOOLEAN
          DELETE FROM t WHERE 1 / (id - 3) < 9 | zero
          DELETE FROM t WHERE id = 1; DELETE FROM t WHERE id = 2 | line 2 writes
          DELETE FROM t WHERE id = 1; SELECT * FROM t | line 2 writes
          INSERT INTO t VALUES (4, 'd', 1); DELETE FROM t WHERE id = 4 | line 2 writes
          DELETE FROM t WHERE id = 1; INSERT OVERWRITE t VALUES (4, 'd', 1) | already writes
          CREATE VIEW v AS SELECT * FROM t; DELETE FROM v | is not a table
          CREATE TABLE u (id INT) WITH ('connector' = 'delta', 'path' = 'u'); DELETE FROM u | does not exist
          CREATE OR REPLACE TABLE t WITH ('connector' = 'delta', 'path' = 't'); DELETE FROM t | both replaces and corrects
          CREATE TABLE u (id INT) WITH ('connector' = 'filesystem', 'path' = 'u', 'format' = 'csv'); DELETE FROM u | does not support DELETE
          CREATE TABLE u (id INT) WITH ('connector' = 'kafka'); INSERT INTO u REPLACE WHERE id = 1 VALUES (1) | does not support DELETE
          CREATE TABLE u (id INT) WITH ('connector' = 'jdbc'); UPDATE u SET id = 1 | does not support DELETE
          CREATE TABLE s (id INT) WITH ('connector' = 'filesystem', 'path' = 's', 'format' = 'json', 'source.monitor-interval' = '1 s'); DELETE FROM t WHERE id IN (SELECT id FROM s) | A stream job cannot remove rows
          UPDATE t SET id = 1, ID = 2 | more than one value
          UPDATE t SET id = (SELECT 9) LIMIT 1 | Found LIMIT
          UPDATE t SET id = SELECT MAX(id) FROM t WHERE day = 1 | a subquery in parentheses
          DELETE FROM t WHERE (SELECT TRUE) FETCH FIRST 1 ROW ONLY | Found FETCH
          INSERT OVERWRITE t PARTITION (day = 1 + RAND_INTEGER(2)) SELECT 7, 'x' WHERE FALSE | nondeterministic
          UPDATE t SET id = SUM(id) | an expression on a changed row
          UPDATE t SET id = RANK() OVER (ORDER BY id) | an expression on a changed row
          UPDATE t SET absent = 1 | Column absent is unknown
          UPDATE t SET id = 1.5 | 1.5
          UPDATE t SET id = DATE '2027-01-01' | has type INTEGER
          UPDATE t SET id = k FROM (VALUES 1) v (k) | ine 2
          MERGE INTO t USING t u ON t.id = u.id | expected WHEN
          MERGE INTO t USING t u ON t.id = u.id WHEN MATCHED THEN INSERT * | expected UPDATE SET or DELETE
          MERGE INTO t USING t u ON t.id = u.id WHEN NOT MATCHED THEN DELETE | expected INSERT
          MERGE INTO t USING t u ON t.id = u.id WHEN NOT MATCHED BY SOURCE THEN UPDATE SET * | expected an identifier
          MERGE INTO t USING t u ON t.id = u.id WHEN NOT MATCHED BY SOURCE THEN UPDATE SET id = u.id | not found
          MERGE INTO t USING t u ON t.id = u.id WHEN NOT MATCHED AND t.id > 0 THEN INSERT * | not found
          MERGE INTO t USING t u ON t.id = u.id WHEN NOT MATCHED THEN INSERT (id, ID) VALUES (1, 2) | expected 1
          MERGE INTO t USING t u ON t.id = u.id WHEN NOT MATCHED THEN INSERT VALUES (1) | expected 3
          MERGE INTO t USING t u ON t.id = u.id WHEN MATCHED AND id > 1 THEN DELETE | ambiguous
          MERGE INTO t USING t u ON t.id = u.id WHEN MATCHED AND u.id THEN DELETE | ine 2
          MERGE INTO t USING t u ON t.id = u.id WHEN MATCHED THEN DELETE WHERE t.id = 1 | Found WHERE
          MERGE INTO t USING t u ON t.id = u.id WHEN MATCHED THEN UPDATE SET id = 1 WHERE t.id = 2 | WHERE
          MERGE INTO t USING t u ON t.id = u.id WHEN MATCHED THEN UPDATE SET u.id = 1 | expected =
          MERGE INTO t USING t u ON t.id = u.id WHEN MATCHED THEN UPDATE SET id = 1.5 | 1.5
          MERGE INTO t USING t u ON t.id = u.id WHEN MATCHED THEN DELETE WHEN MATCHED AND u.id = 1 THEN DELETE | unreachable
          MERGE INTO t USING t u ON t.id = u.id WHEN MATCHED THEN DELETE; SELECT * FROM t | line 2 writes
          MERGE INTO t USING t ON TRUE WHEN MATCHED THEN DELETE | two tables named
          MERGE INTO t USING (SELECT 1 AS id) u ON FALSE WHEN NOT MATCHED THEN INSERT * | 0 columns named email
          MERGE INTO t USING t u ON t.day = u.day WHEN MATCHED THEN DELETE | Several source rows
          MERGE INTO t USING t u ON t.day = u.day WHEN MATCHED AND u.id = 1 THEN UPDATE SET * | Several source rows
          INSERT INTO t REPLACE WHERE day = 1 VALUES (7, 'x', 1), (8, 'y', 2) | is false or NULL
          INSERT INTO t REPLACE WHERE email = 'a' VALUES (7, NULL, 1) | is false or NULL
          INSERT INTO t REPLACE WHERE id IN (SELECT id FROM t) SELECT * FROM t ORDER BY id | remove the ORDER BY
          INSERT INTO t REPLACE WHERE id IN (SELECT 1) | expected a query
          INSERT OVERWRITE t PARTITION (id = 1) VALUES ('x', 1) | not in the PARTITIONED BY clause
          INSERT OVERWRITE t PARTITION (day) VALUES (7, 'x', 1) | expected =
          INSERT OVERWRITE t PARTITION (day = 1) VALUES (7, 'x', 1) | the PARTITION clause supplies [day]
          INSERT OVERWRITE t PARTITION (day = day) SELECT day, email FROM t | column 37
          INSERT OVERWRITE t PARTITION (day = 1.5) VALUES (7, 'x') | 1.5
          INSERT INTO t PARTITION (day = 1) VALUES (7, 'x') | ine 2
          DELETE FROM t; CREATE TABLE u PARTITIONED BY (p) WITH ('connector' = 'delta', 'path' = 'u') AS SELECT 1 AS id, '' AS p | empty string
          """)
  void refusesStatementAndKeepsRows(String script, String expectedMessage) {
    assertThatThrownBy(() -> tables.runScript(TABLE + script))
        .isInstanceOf(KeelsonException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("$");
    assertThat(readTable()).isEqualTo(INITIAL_ROWS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "(ID INT)", "(day INT, email VARCHAR(1) NOT NULL, id INT)"})
  void keepsStoredColumnsWhateverDeletionDeclares(String columns) {
    tables.runScript(TABLE + "INSERT INTO t VALUES (4, NULL, 3), (5, 'long', 3), (6, 'f', 3)");

    tables.runScript("CREATE TABLE t " + columns + OPTIONS + "DELETE FROM t WHERE id IN (1, 6)");

    assertThat(readTable()).isEqualTo("2,b,1 3,null,2 4,null,3 5,long,3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET id = 7 WHERE day = 2",
        "INSERT INTO t REPLACE WHERE day = 2 VALUES (7, NULL, 2)",
        "INSERT OVERWRITE t PARTITION (day = 2) VALUES (7, NULL)"
      })
  void takesColumnsAndPartitioningFromStoredTable(String script) {
    tables.runScript("CREATE TABLE t" + OPTIONS + script);

    assertThat(readTable()).isEqualTo("1,a,1 2,b,1 7,null,2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"$row_position\" = 0",
        "t.\"$row_file\" IS NOT NULL",
        "id IN (SELECT id FROM \"$input\")"
      })
  void hidesRowIdsFromScript(String condition) {
    assertThatThrownBy(() -> tables.runScript(TABLE + "DELETE FROM t WHERE " + condition))
        .hasMessageContaining("not found");
  }

  @Test
  void keepsPrimaryKeyUniqueInMerge() {
    String table =
        "CREATE TABLE k (id INT PRIMARY KEY, n INT) WITH ('connector' = 'delta', 'path' = 'k');";
    String merge =
        table
            + "MERGE INTO k USING (VALUES %s) s (id, n) ON k.id = s.id WHEN MATCHED THEN UPDATE SET id = s.n WHEN NOT MATCHED THEN INSERT *";
    tables.runScript(merge.formatted("(1, 0), (2, 0)"));

    for (String rows : List.of("(3, 0), (3, 1)", "(1, 3), (3, 0)", "(1, 2)")) {
      assertThatThrownBy(() -> tables.runScript(merge.formatted(rows)), rows)
          .hasMessageContaining("the primary key [id]");
    }
    tables.runScript(merge.formatted("(1, 2), (2, 4), (3, 3)"));

    assertThat(tables.readRows(table + "TABLE k")).containsExactly("2,0", "3,3", "4,0");
  }

  @Test
  void appliesOneClauseToEachRowDespiteRandomConditions() {
    String numbers = TABLE + "CREATE TABLE n WITH ('connector' = 'range', 'end' = '500');";
    for (PlanConfiguration configuration : PlanConfiguration.values()) {
      if (configuration.injectsFailures()) {
        continue; // Unlike a scheduler, that runner does not discard the descendants of a random
        // output.
      }
      tables.runScript(numbers + "TRUNCATE TABLE t; INSERT INTO t SELECT id, 'old', 1 FROM n");

      tables.commitJob(
          LocalJobRunner.runScript(
              numbers
                  + """
        MERGE INTO t USING (SELECT id, RAND() AS r FROM n) s ON t.id = s.id AND RAND() < 0.7
        WHEN MATCHED AND RAND() < r THEN UPDATE SET email = 'first' WHEN MATCHED THEN UPDATE SET email = 'second'
        WHEN NOT MATCHED THEN INSERT VALUES (id, 'new', 1) WHEN NOT MATCHED BY SOURCE THEN DELETE""",
              tables.directory(),
              configuration,
              0));

      assertThat(
              tables.readRows(
                  TABLE + "SELECT COUNT(*), COUNT(DISTINCT id), COUNT(DISTINCT email) FROM t"))
          .containsExactly("500,500,3");
    }
  }

  @Test
  void omitsRowIdsFromStarOfTarget() {
    tables.runScript(
        TABLE + "DELETE FROM t WHERE EXISTS (SELECT 1 FROM (SELECT t.*) c (i, e, d) WHERE i > 1)");

    assertThat(readTable()).isEqualTo("1,a,1");
  }

  @Test
  void correctsColumnWithNameOfRowId() {
    String table =
        "CREATE TABLE u (id INT, \"$row_position\" BIGINT) WITH ('connector' = 'delta', 'path' = 'u');";
    tables.runScript(table + "INSERT INTO u VALUES (1, 1), (2, 0)");

    tables.runScript(table + "UPDATE u SET id = 7 WHERE \"$row_position\" = 0");

    assertThat(tables.readRows(table + "SELECT * FROM u")).containsExactly("1,1", "7,0");
  }

  @Test
  void refusesUpdateThatWouldEraseUndeclaredColumn() {
    assertThatThrownBy(
            () ->
                tables.runScript(
                    "CREATE TABLE t (id INT, day INT)" + OPTIONS + "UPDATE t SET id = 0"))
        .hasMessageContaining("email VARCHAR");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INTO u REPLACE WHERE day = 1 SELECT 7 AS id, 1 AS day",
        "OVERWRITE u PARTITION (day = 1) SELECT 7 AS id"
      })
  void createsMissingTableAndRepeatsLoad(String load) {
    String table =
        "CREATE TABLE u PARTITIONED BY (day) WITH ('connector' = 'delta', 'path' = 'u');";
    LocalJobRunner.JobResult concurrentLoad = tables.runTasks(table + "INSERT " + load);

    tables.runScript(table + "INSERT " + load);
    assertThatThrownBy(() -> tables.commitJob(concurrentLoad))
        .hasMessageContaining("concurrent writer");
    tables.runScript(table + "INSERT " + load);

    assertThat(tables.readRows(table + "SELECT * FROM u")).containsExactly("7,1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE t VALUES (1, 'x', 2)",
        "INSERT OVERWRITE t PARTITION (day = 2) VALUES (1, 'x')",
        "INSERT INTO t REPLACE WHERE email = 'a' VALUES (2, 'a', 1)",
        "UPDATE t SET id = 2 WHERE id = 1"
      })
  void refusesSecondRowOfPrimaryKey(String script) {
    assertThatThrownBy(() -> tables.runScript(KEYED_TABLE + script))
        .hasMessageContaining("primary key");
    assertThat(readTable()).isEqualTo(INITIAL_ROWS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE u VALUES (1, 2)",
        "INSERT INTO u REPLACE WHERE day = 2 VALUES (1, 2)",
        "INSERT INTO u REPLACE WHERE day = 2 VALUES (7, 2), (7, 2)",
        "DELETE FROM u WHERE day = 2; INSERT INTO u VALUES (1, 2)",
        "UPDATE u SET id = 1"
      })
  void enforcesStoredKeyThatScriptDoesNotDeclare(String script) {
    String table =
        "CREATE TABLE u (id INT %s, day INT) PARTITIONED BY (day) WITH ('connector' = 'delta', 'path' = 'u');";
    tables.runScript(
        table.formatted("PRIMARY KEY NOT ENFORCED")
            + "INSERT INTO u VALUES (1, 1), (2, 2), (3, 3)");
    String keylessTable = table.formatted("");

    assertThatThrownBy(() -> tables.runScript(keylessTable + script))
        .hasMessageContaining("primary key");

    tables.runScript(keylessTable + "UPDATE u SET day = day + 1");
    tables.runScript(keylessTable + "DELETE FROM u WHERE id = 3");
    assertThat(tables.readRows(keylessTable + "SELECT * FROM u")).containsExactly("1,2", "2,3");
  }

  @Test
  void refusesKeyThatConcurrentOverwriteHasAdded() {
    LocalJobRunner.JobResult job =
        tables.runTasks(KEYED_TABLE + "INSERT OVERWRITE t VALUES (7, 'x', 7)");
    tables.runScript(KEYED_TABLE + "INSERT OVERWRITE t VALUES (7, 'y', 8)");

    assertThatThrownBy(() -> tables.commitJob(job)).hasMessageContaining("partition day=8");
  }

  @Test
  void movesKeyWithinReplacedRows() {
    tables.runScript(KEYED_TABLE + "INSERT INTO t REPLACE WHERE id = 1 VALUES (1, 'x', 2)");
    tables.runScript(KEYED_TABLE + "UPDATE t SET day = 3 WHERE id = 2");

    assertThat(readTable()).isEqualTo("1,x,2 2,b,3 3,null,2");
    assertThatThrownBy(
            () ->
                tables.runScript(
                    KEYED_TABLE + "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (2, 'y', 1)"))
        .hasMessageContaining("cannot upsert");
  }

  /**
   * Spark reads a time without a zone in its session's zone, so adding one could change the value.
   */
  @Test
  void keepsPartitionTextOfRemainingRows() throws IOException {
    String table =
        "CREATE TABLE u (id INT, day TIMESTAMP_LTZ) PARTITIONED BY (day) WITH ('connector' = 'delta', 'path' = 'u');";
    tables.runScript(
        table
            + "INSERT INTO u SELECT id, TIMESTAMP '2027-01-01 10:00:00' FROM (VALUES 1, 2) v (id)");
    Path log = tables.directory().resolve("u/_delta_log");
    Path creation = log.resolve("%020d.json".formatted(0));
    Files.writeString(
        creation, Files.readString(creation).replace("T10:00:00.000000Z", " 10:00:00"));

    tables.runScript(table + "DELETE FROM u WHERE id = 1");

    assertThat(Files.readAllLines(log.resolve("%020d.json".formatted(1))))
        .filteredOn(line -> line.startsWith("{\"add\""))
        .singleElement()
        .asString()
        .contains("\"2027-01-01 10:00:00\"");
  }

  @Test
  void updatesRandomRowsExactlyOnce() {
    String numbers = "CREATE TABLE n WITH ('connector' = 'range', 'end' = '1000');";
    tables.runScript(TABLE + numbers + "INSERT INTO t SELECT id + 4, 'old', id % 5 FROM n");

    tables.runScript(
        TABLE
            + "SET 'batch.shuffle.partitions' = '3'; UPDATE t SET email = 'new' WHERE RAND() < 0.5");

    assertThat(
            tables.readRows(
                TABLE
                    + "SELECT COUNT(*), COUNT(DISTINCT id), COUNT_IF(email = 'new') BETWEEN 300 AND 700 FROM t"))
        .containsExactly("1003,1003,true");
  }

  @Test
  void rewritesFilesInParallelAlthoughFewRowsMatch() {
    String table =
        "CREATE TABLE u (id BIGINT, day BIGINT) PARTITIONED BY (day) WITH ('connector' = 'delta', 'path' = 'u');";
    tables.runScript(
        table
            + "CREATE TABLE n WITH ('connector' = 'range', 'end' = '800000'); INSERT INTO u SELECT id, id % 16 FROM n");

    LocalJobRunner.JobResult job = tables.runTasks(table + "DELETE FROM u WHERE id < 16");
    tables.commitJob(job);

    assertThat(job.sinkInputs().stream().filter(input -> !input.batches().isEmpty()))
        .hasSizeGreaterThan(1);
    assertThat(tables.readRows(table + "SELECT COUNT(*), MIN(id) FROM u"))
        .containsExactly("799984,16");
  }

  private String readTable() {
    return String.join(" ", tables.readRows(TABLE + "SELECT * FROM t"));
  }
}
