package dev.keelson.planner.write;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.storage.ObjectUris;
import dev.keelson.testservices.DeltaRs;
import dev.keelson.testservices.SparkSql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Writes tables with the features that Spark gives them, and lets Spark and delta-rs check the
 * results.
 */
class DeltaFeatureTest {
  private static final String OPTIONS = " WITH ('connector' = 'delta', 'path' = 't');";
  private static final String TABLE = "CREATE TABLE t" + OPTIONS;

  private LocalTables tables;
  private Path tableDirectory;

  @BeforeEach
  void createTables(@TempDir Path directory) {
    tables = new LocalTables(directory);
    tableDirectory = directory.resolve("t");
  }

  @Test
  void takesTurnsWithSparkOnTableWithVectorsMappingAndChangeFeed() throws IOException {
    runSpark(
        """
        CREATE TABLE $t USING delta PARTITIONED BY (p) TBLPROPERTIES (delta.enableDeletionVectors = true,
          delta.columnMapping.mode = 'name', delta.enableInCommitTimestamps = true)
        AS SELECT id, 0 AS `a b`, id % 2 AS p, ARRAY(NAMED_STRUCT('n', MAP('k', NAMED_STRUCT('v', id)))) AS nested FROM RANGE(0, 20, 1, 1)""");
    runSpark("DELETE FROM $t WHERE id IN (0, 1)");
    tables.runScript(TABLE + "ALTER TABLE t SET ('delta.enableChangeDataFeed' = 'true')");

    tables.runScript(TABLE + "DELETE FROM t WHERE id < 3");
    tables.runScript(
        "CREATE TABLE t PARTITIONED BY (p)"
            + OPTIONS
            + "UPDATE t SET \"a b\" = 1, p = 0 WHERE id = 3; INSERT INTO t (id, p) VALUES (20, 1)");
    tables.runScript(
        TABLE
            + """
            MERGE INTO t USING (VALUES 4, 5, 21) s (id) ON t.id = s.id WHEN MATCHED AND s.id = 4 THEN DELETE
            WHEN MATCHED THEN UPDATE SET "a b" = 2 WHEN NOT MATCHED THEN INSERT (id) VALUES (id)""");
    tables.runScript(
        "CREATE TABLE t (id BIGINT PRIMARY KEY, \"a b\" INT, p BIGINT) PARTITIONED BY (p)"
            + OPTIONS
            + "INSERT INTO t VALUES (6, 3, 0), (22, 3, 0)");
    tables.runScript(TABLE + "OPTIMIZE t");
    tables.runScript(TABLE + "DELETE FROM t WHERE id = 7");

    assertThat(
            runSpark(
                "SELECT _commit_version - 1, _change_type, id, `a b`, p, nested[0].n['k'].v FROM TABLE_CHANGES('$t', 3)"))
        .containsExactlyInAnyOrder(
            "2,delete,2,0,0,2",
            "3,update_preimage,3,0,1,3",
            "3,update_postimage,3,1,0,3",
            "3,insert,20,null,1,null",
            "4,delete,4,0,0,4",
            "4,update_preimage,5,0,1,5",
            "4,update_postimage,5,2,1,5",
            "4,insert,21,null,null,null",
            "5,update_preimage,6,0,0,6",
            "5,update_postimage,6,3,0,6",
            "5,insert,22,3,0,null",
            "7,delete,7,0,1,7");
    runSpark("DELETE FROM $t WHERE id BETWEEN 9 AND 19");
    tables.runScript(
        TABLE + "ALTER TABLE t RENAME COLUMN \"a b\" TO a; ALTER TABLE t DROP COLUMN nested");
    tables.runScript(TABLE + "VACUUM t RETAIN 0 HOURS");

    assertAllEnginesRead(
        "SELECT * FROM $t",
        "20,null,1",
        "21,null,null",
        "22,3,0",
        "3,1,0",
        "5,2,1",
        "6,3,0",
        "8,0,0");
    assertThat(tables.listStoredFiles("t"))
        .map(ObjectUris::toUri)
        .containsExactlyInAnyOrderElementsOf(tables.listFiles("t"));
    assertThat(tables.readRows(TABLE + "DESCRIBE HISTORY t"))
        .hasSize(12)
        .anyMatch(row -> row.matches("5,[^,]+,MERGE,.*"));
    assertThat(runSpark("DESCRIBE HISTORY $t")).hasSize(12);
  }

  /** A table that was converted from another format has files with other names than its log. */
  @Test
  void readsColumnsByFieldIdWhateverTheirStoredNames() throws IOException {
    runSpark(
        """
        CREATE TABLE $t USING delta TBLPROPERTIES (delta.columnMapping.mode = 'id')
        AS SELECT id AS a, id + 100 AS b, id + 200 AS c, ARRAY(NAMED_STRUCT('x', id, 'y', -id)) AS nested FROM RANGE(1, 3, 1, 1)""");
    Path commit = tableDirectory.resolve("_delta_log/00000000000000000000.json");
    Files.writeString(commit, Files.readString(commit).replace("col-", "other-"));
    // Each file of the log has a checksum, which the edit invalidates.
    try (Stream<Path> files = Files.list(commit.getParent())) {
      for (Path checksum : files.filter(file -> file.toString().endsWith(".crc")).toList()) {
        Files.delete(checksum);
      }
    }
    // Spark has cached the log of the former path.
    tableDirectory = Files.move(tableDirectory, tableDirectory.resolveSibling("edited"));
    runSpark("ALTER TABLE $t DROP COLUMN a");
    runSpark("ALTER TABLE $t RENAME COLUMN b TO a");
    runSpark("ALTER TABLE $t ADD COLUMN b BIGINT");
    runSpark("ALTER TABLE $t RENAME COLUMN nested.element.y TO z");
    runSpark("INSERT INTO $t VALUES (103, 203, ARRAY(NAMED_STRUCT('x', 3, 'z', -3)), 7)");
    String table = TABLE.replace("'path' = 't'", "'path' = 'edited'");

    assertThat(tables.readRows(table + "SELECT a, b, c, nested[1].z FROM t"))
        .containsExactlyInAnyOrderElementsOf(runSpark("SELECT a, b, c, nested[0].z FROM $t"))
        .containsExactlyInAnyOrder("101,null,201,-1", "102,null,202,-2", "103,7,203,-3");
    assertThat(tables.readRows(table + "SELECT c FROM t WHERE a = 102")).containsExactly("202");
  }

  @Test
  void enforcesConstraintsAndComputesColumnsAsSparkDoes() {
    List<String> generatedColumns =
        List.of(
            "day DATE: CAST(time AS DATE)",
            "hour_start TIMESTAMP: DATE_TRUNC('HOUR', time)",
            "month_name STRING: DATE_FORMAT(time, 'yyyy-MM')",
            "year_month INT: YEAR(time) * 100 + MONTH(time)",
            "label STRING: CONCAT(SUBSTRING(`code`, 2, 2), '-', CAST(id AS STRING))",
            "bucket BIGINT: CASE WHEN code IS NULL THEN -1L ELSE id % 3 END",
            "total DECIMAL(12, 2): CAST(price * id AS DECIMAL(12, 2))");
    runSpark(
        """
        CREATE TABLE $t (id INT, code STRING, time TIMESTAMP, price DECIMAL(6, 3) DEFAULT 1.005, %s) USING delta PARTITIONED BY (day)
        TBLPROPERTIES ('delta.feature.allowColumnDefaults' = 'supported')"""
            .formatted(
                generatedColumns.stream()
                    .map(column -> column.replace(": ", " GENERATED ALWAYS AS (") + ")")
                    .collect(Collectors.joining(", "))));
    runSpark(
        "ALTER TABLE $t ADD CONSTRAINT valid CHECK (id * 1000 <> 0 AND (code IS NULL OR code NOT LIKE 'x%'))");
    String table = "CREATE TABLE t PARTITIONED BY (day)" + OPTIONS;
    String insertion =
        " (id, code, time) VALUES (1, 'Łódź', TIMESTAMP '2027-01-31 23:59:59'), (-5, 'a', NULL), (7, NULL, TIMESTAMP '1969-12-31 23:30:00')";

    tables.runScript(table + "INSERT INTO t" + insertion);
    List<String> rows = tables.readRows(TABLE + "SELECT * FROM t");
    runSpark("INSERT INTO $t" + insertion);
    assertThat(tables.readRows(TABLE + "SELECT DISTINCT * FROM t")).hasSize(3).isEqualTo(rows);

    Map.of(
            "INSERT INTO t (id) VALUES (0)",
            "CHECK constraint valid",
            "INSERT INTO t (code) VALUES ('a')",
            "CHECK constraint valid",
            "INSERT INTO t (id) VALUES (2), (3000000), (4)",
            "CHECK constraint valid",
            "UPDATE t SET code = 'xy'",
            "CHECK constraint valid",
            "INSERT INTO t (id, bucket) VALUES (2, 2)",
            "generated column bucket",
            "ALTER TABLE t RENAME COLUMN price TO cost",
            "generated column total",
            "ALTER TABLE t DROP COLUMN id",
            "CHECK constraint valid",
            "CREATE TABLE k (id INT PRIMARY KEY, day DATE) PARTITIONED BY (day)"
                + OPTIONS
                + "INSERT INTO k (id) VALUES (1)",
            "must write column code")
        .forEach(
            (script, message) ->
                assertThatThrownBy(() -> tables.runScript(table + script), "%s", script)
                    .hasMessageContaining(message));
    tables.runScript(
        TABLE + "UPDATE t SET time = TIMESTAMP '2028-02-29 01:00:00', price = 2 WHERE id = 1");
    tables.runScript(
        TABLE
            + "MERGE INTO t USING (VALUES 7, 8) s (id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET id = 70 WHEN NOT MATCHED THEN INSERT (id) VALUES (id)");
    assertAllEnginesRead(
        "SELECT DISTINCT id, day, total FROM $t",
        "-5,null,-5.03",
        "1,2028-02-29,2.00",
        "70,1969-12-31,70.35",
        "8,null,8.04");
  }

  @Test
  void keepsClusteringAndRefusesOnlyInsertionsIntoIdentityColumn() {
    runSpark(
        "CREATE TABLE $t (id BIGINT GENERATED ALWAYS AS IDENTITY, n INT) USING delta CLUSTER BY (n)");
    runSpark("INSERT INTO $t (n) VALUES (1), (2), (3)");

    assertThatThrownBy(() -> tables.runScript(TABLE + "INSERT INTO t (n) VALUES (4)"))
        .hasMessageContaining("identity column id");
    assertThatThrownBy(() -> tables.runScript(TABLE + "ALTER TABLE t DROP COLUMN n"))
        .hasMessageContaining("clustering column");
    tables.runScript(TABLE + "DELETE FROM t WHERE n = 2");
    tables.runScript(TABLE + "VACUUM t RETAIN 0 HOURS");

    assertThat(tableDirectory.resolve("_delta_log/_last_checkpoint")).exists();
    assertThat(tables.readSnapshot("t").getDomains()).containsKey("delta.clustering");
    assertAllEnginesRead("SELECT n FROM $t", "1", "3");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void restoresClusteringColumnsButNoEarlierIdentityValue(int step) {
    runSpark(
        "CREATE TABLE $t (id BIGINT GENERATED ALWAYS AS IDENTITY (START WITH 0 INCREMENT BY %d), n INT) USING delta CLUSTER BY (n)"
            .formatted(step));
    runSpark("INSERT INTO $t (n) VALUES (1)");
    runSpark("INSERT INTO $t (n) VALUES (2)");
    List<String> issuedIds = runSpark("SELECT id FROM $t");
    runSpark("ALTER TABLE $t ADD COLUMN depot INT");
    runSpark("ALTER TABLE $t CLUSTER BY (depot)");

    tables.runScript(TABLE + "RESTORE TABLE t TO VERSION AS OF 1");

    assertThat(tables.readSnapshot("t").getDomains().toString()).doesNotContain("depot");
    runSpark("INSERT INTO $t (n) VALUES (3)");
    runSpark("OPTIMIZE $t");
    assertThat(runSpark("SELECT id FROM $t WHERE n = 3"))
        .hasSize(1)
        .doesNotContainAnyElementsOf(issuedIds);
  }

  @Test
  void roundsDecimalArithmeticAsSparkDoes() {
    List<String> expressions =
        List.of(
            "x * x",
            "a * a",
            "a * -x * a",
            "a * CAST(0.0000005 AS DECIMAL(38, 18))",
            "a + a - 0.5",
            "-a * 3",
            "a * n + 1",
            "x * -x * 2.5",
            "ABS(a) * n",
            "(a + x) % 0.7",
            "COALESCE(x, 0) * x",
            "CASE WHEN n > 0 THEN x ELSE 1.5 END * x",
            "CAST(a AS DECIMAL(30, 20)) * 7",
            "a * (n + 1L)",
            "a - YEAR(DATE '2027-01-01')");
    runSpark(
        "CREATE TABLE $t (a DECIMAL(38, 18), x DECIMAL(30, 8), n INT, %s) USING delta"
            .formatted(
                IntStream.range(0, expressions.size())
                    .mapToObj(
                        index ->
                            "g%d DECIMAL(38, 20) GENERATED ALWAYS AS (CAST(%s AS DECIMAL(38, 20)))"
                                .formatted(index, expressions.get(index)))
                    .collect(Collectors.joining(", "))));
    String insertion =
        " (a, x, n) VALUES (1.123456789123456789, 1.12345678, 3), (-0.000000000000000555, 0.00123455, -7), (0.999999999999999999, -98765.4321, 1)";

    tables.runScript(TABLE + "INSERT INTO t" + insertion);
    List<String> rows = tables.readRows(TABLE + "TABLE t");
    runSpark("INSERT OVERWRITE $t" + insertion);

    assertThat(rows).isEqualTo(tables.readRows(TABLE + "TABLE t"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"CAST(a AS DECIMAL(38, 20)) * a > 0", "code RLIKE '^[[:digit:]]+'"})
  void refusesConstraintThatSparkEvaluatesDifferently(String condition) {
    runSpark("CREATE TABLE $t (a DECIMAL(38, 18), code STRING) USING delta");
    runSpark("ALTER TABLE $t ADD CONSTRAINT valid CHECK (%s)".formatted(condition));

    assertThatThrownBy(() -> tables.runScript(TABLE + "INSERT INTO t VALUES (0.0001234, '7')"))
        .hasMessageContaining("cannot evaluate as Spark does");
  }

  /** Each file has one row, so a wrong bound makes an engine skip the row that it looks for. */
  @Test
  void noEngineSkipsFileByStatisticsOfAnother() {
    Map<String, List<String>> valuesByType = new LinkedHashMap<>();
    valuesByType.put("BIGINT", List.of("-9223372036854775807", "9007199254740993"));
    valuesByType.put(
        "DECIMAL(38, 10)", List.of("1234567890123456789012345678.0000000001", "-0.0000000001"));
    valuesByType.put("DECIMAL(18, 2)", List.of("1.15", "9007199254740993.01"));
    valuesByType.put("REAL", List.of("0.1", "-3e38"));
    valuesByType.put("DOUBLE", List.of("1e-300", "Infinity"));
    valuesByType.put("STRING", List.of("a".repeat(31) + "😀😀", "é".repeat(100)));
    valuesByType.put("DATE", List.of("1970-01-01", "9999-12-31"));
    valuesByType.put(
        "TIMESTAMP_NTZ", List.of("2027-01-04 06:00:00.000999", "1969-12-31 23:59:59.999999"));
    List<String> types = List.copyOf(valuesByType.keySet());
    List<String> queries = new ArrayList<>();
    List<String> conditions = new ArrayList<>();
    for (int row = 0; row < 2; row++) {
      StringJoiner query = new StringJoiner(", ", "SELECT ", "");
      StringJoiner condition = new StringJoiner(" AND ");
      for (String type : types) {
        String value = "CAST('%s' AS %s)".formatted(valuesByType.get(type).get(row), type);
        query.add(value + " AS c" + types.indexOf(type));
        condition.add("c" + types.indexOf(type) + " = " + value);
      }
      queries.add(query.toString());
      conditions.add(condition.toString());
    }
    queries.forEach(query -> tables.runScript(TABLE + "INSERT INTO t " + query));
    List.of("<", ">")
        .forEach(
            operator ->
                DeltaRs.appendRows(
                    tableDirectory, "SELECT * FROM target WHERE c0 " + operator + " 0"));
    runSpark("INSERT INTO $t " + String.join(" UNION ALL ", queries));

    String condition = " WHERE " + String.join(" OR ", conditions);
    assertThat(tables.listFiles("t")).hasSize(6);
    assertThat(tables.readRows(TABLE + "SELECT COUNT(*) FROM t" + condition)).containsExactly("6");
    // The other two lose rows by the rounded decimals of delta-rs, so they read only Keelson's
    // files.
    tables.runScript(TABLE + "RESTORE TABLE t TO VERSION AS OF 1");
    assertThat(runSpark("SELECT COUNT(*) FROM $t" + condition)).containsExactly("2");
    assertThat(
            DeltaRs.runQuery(
                tableDirectory, "SELECT COUNT(*) FROM target" + condition.replace("_NTZ", "")))
        .containsExactly(List.of("2"));
  }

  @Test
  void usesPartitionTimeWithoutZoneOnlyWithOption() {
    String table = "CREATE TABLE t (id INT, p TIMESTAMP_LTZ) PARTITIONED BY (p)" + OPTIONS;
    String acceptingTable = table.replace("'t')", "'t', 'partition.on-missing-time-zone' = 'utc')");
    String query = "SELECT id FROM t WHERE p = TIMESTAMP '2027-01-01 10:00:00'";
    String overwrite = "INSERT OVERWRITE t VALUES (3, TIMESTAMP '2027-01-01 10:00:00')";
    tables.runScript(table + overwrite.replace("(3,", "(1,"));
    DeltaRs.appendRows(tableDirectory, "SELECT * FROM target");

    assertThat(tables.readRows(table + "SELECT id FROM t")).containsExactly("1", "1");
    for (String statement : List.of(query, overwrite)) {
      assertThatThrownBy(() -> tables.runScript(table + statement))
          .hasMessageContaining("add the table option");
    }

    assertThat(tables.readRows(acceptingTable + query)).containsExactly("1", "1");
    tables.runScript(acceptingTable + overwrite);
    assertThat(tables.readRows(table + query)).containsExactly("3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"OPTIMIZE t", "DELETE FROM t WHERE id = 3"})
  void needsOptionForPartitionTimeWithoutZoneAfterRewrite(String statement) {
    String table = "CREATE TABLE t (id INT, p TIMESTAMP_LTZ) PARTITIONED BY (p)" + OPTIONS;
    String acceptingTable = table.replace("'t')", "'t', 'partition.on-missing-time-zone' = 'utc')");
    String query = "SELECT id FROM t WHERE p = TIMESTAMP '2027-01-01 10:00:00' AND id = 2";
    tables.runScript(
        table
            + "INSERT INTO t VALUES (2, TIMESTAMP '2027-01-01 10:00:00'), (3, TIMESTAMP '2027-01-01 10:00:00')");
    DeltaRs.appendRows(tableDirectory, "SELECT * FROM target");
    DeltaRs.appendRows(tableDirectory, "SELECT * FROM target");

    tables.runScript(acceptingTable + statement);
    DeltaRs.createCheckpoint(tableDirectory);

    assertThatThrownBy(() -> tables.runScript(table + query))
        .hasMessageContaining("add the table option");
    assertThatThrownBy(
            new DeltaStreamFollower(requireNonNull(tableDirectory.getParent()), 1, "p")::catchUp)
        .hasMessageContaining("add the table option");
    assertThat(tables.readRows(acceptingTable + query)).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeDataKeepsPartitionTimeWithoutZone(boolean hasDeletionVectors) throws IOException {
    String table =
        "CREATE TABLE t (id INT PRIMARY KEY, p TIMESTAMP_LTZ) PARTITIONED BY (p)" + OPTIONS;
    String time = "TIMESTAMP '2027-01-01 10:00:00'";
    tables.runScript(
        table + "INSERT INTO t VALUES (1, %1$s), (2, %1$s), (3, %1$s)".formatted(time));
    DeltaRs.appendRows(tableDirectory, "SELECT CAST(id + 3 AS INT) AS id, p FROM target");
    tables.runScript(
        TABLE
            + "ALTER TABLE t SET ('delta.enableChangeDataFeed' = 'true', 'delta.enableDeletionVectors' = '%s')"
                .formatted(hasDeletionVectors));

    tables.runScript(TABLE + "DELETE FROM t WHERE id IN (1, 4)");
    assertThat(listLatestChangeTimes())
        .containsExactlyInAnyOrder("2027-01-01T10:00:00.000000Z", "2027-01-01 10:00:00.000000");

    tables.runScript(table + "INSERT INTO t VALUES (2, %1$s), (5, %1$s)".formatted(time));
    assertThat(listLatestChangeTimes())
        .containsExactlyInAnyOrder("2027-01-01T10:00:00.000000Z", "2027-01-01 10:00:00.000000");
    assertThat(runSpark("SELECT _change_type, id FROM TABLE_CHANGES('$t', 3)"))
        .containsExactlyInAnyOrder(
            "delete,1",
            "delete,4",
            "update_preimage,2",
            "update_postimage,2",
            "update_preimage,5",
            "update_postimage,5");
    assertThat(runSpark("SELECT id FROM $t")).containsExactlyInAnyOrder("2", "3", "5", "6");
  }

  private List<String> listLatestChangeTimes() throws IOException {
    String name = "_delta_log/%020d.json".formatted(tables.readSnapshot("t").getVersion());
    List<String> times = new ArrayList<>();
    for (String line : Files.readAllLines(tableDirectory.resolve(name))) {
      times.add(new ObjectMapper().readTree(line).at("/cdc/partitionValues/p").asText());
    }
    return times.stream().filter(time -> !time.isEmpty()).toList();
  }

  @Test
  void truncatesFractionalDefaultOfIntegerColumnAsSparkDoes() {
    runSpark(
        """
        CREATE TABLE $t (id INT, a INT DEFAULT 1.5, b BIGINT DEFAULT -2.7) USING delta
        TBLPROPERTIES ('delta.feature.allowColumnDefaults' = 'supported')""");
    runSpark("INSERT INTO $t (id) VALUES (1)");

    tables.runScript(TABLE + "INSERT INTO t (id) VALUES (1)");

    assertThat(tables.readRows(TABLE + "TABLE t")).containsExactly("1,1,-2", "1,1,-2");
  }

  @Test
  void addsRowsThatLackAFieldWhichAnotherEngineHasAdded() {
    String table = "CREATE TABLE t (id INT %s, r ROW<a INT, items ARRAY<ROW<b INT>>>)" + OPTIONS;
    String insertion =
        "INSERT INTO t VALUES (2, ROW(4, ARRAY[ROW(5)])), (3, NULL), (4, ROW(6, NULL))";
    String upsert = table.formatted("PRIMARY KEY NOT ENFORCED") + insertion;
    tables.runScript(table.formatted("") + "INSERT INTO t VALUES (1, ROW(1, ARRAY[ROW(1)]))");
    runSpark("ALTER TABLE $t ADD COLUMN r.c INT FIRST");
    runSpark(
        """
        INSERT INTO $t SELECT /*+ COALESCE(1) */ id, named_struct('c', 7, 'a', id, 'items', array(named_struct('b', id)))
        FROM VALUES (2), (3), (5) ids (id)""");

    tables.runScript(upsert);
    runSpark("ALTER TABLE $t ADD COLUMN r.items.element.d INT");
    tables.runScript(upsert);
    tables.runScript(table.formatted("") + "INSERT INTO t VALUES (6, ROW(8, ARRAY[ROW(9)]))");

    assertThat(runSpark("SELECT id, r.c, r.a, r.items[0].b, r.items[0].d FROM $t"))
        .containsExactlyInAnyOrder(
            "1,null,1,1,null",
            "2,7,4,5,null",
            "3,null,null,null,null",
            "4,null,6,null,null",
            "5,7,5,5,null",
            "6,null,8,9,null");
  }

  @Test
  void upsertKeepsAddedFieldsOfKeyArrayAndMap() {
    String table =
        "CREATE TABLE t (k ROW<a INT> PRIMARY KEY NOT ENFORCED, items ARRAY<ROW<b VARBINARY>>, m MAP<VARCHAR, ROW<c INT>>)"
            + OPTIONS;
    runSpark(
        """
        CREATE TABLE $t USING delta AS SELECT named_struct('x', 7, 'a', id) AS k,
          array(named_struct('b', X'61', 'y', 1), named_struct('b', X'62', 'y', 2)) AS items,
          map('kept', named_struct('c', 1, 'z', 3), 'removed', named_struct('c', 1, 'z', 4)) AS m
        FROM VALUES (1), (2), (3) ids (id)""");

    for (String row :
        List.of(
            "ROW(1), ARRAY[ROW(X'63'), ROW(X'62'), ROW(X'61')], MAP['kept', ROW(5), 'new', ROW(6)]",
            "ROW(2), ARRAY[ROW(X'62')], NULL",
            "ROW(4), ARRAY[ROW(X'61')], MAP['kept', ROW(8)]")) {
      tables.runScript(table + "INSERT INTO t VALUES (" + row + ")");
    }

    // The new element may be a changed one, whose field y would be lost.
    assertThatThrownBy(
            () ->
                tables.runScript(
                    table + "INSERT INTO t VALUES (ROW(3), ARRAY[ROW(X'61'), ROW(X'64')], NULL)"))
        .hasMessageContainingAll("items", "k=[3]", "declare its type");
    assertThat(
            runSpark(
                "SELECT k.a, k.x, CAST(items.y AS STRING), m['kept'].c, m['kept'].z, m['new'].c, m['new'].z FROM $t"))
        .containsExactlyInAnyOrder(
            "1,7,[null, 2, 1],5,3,6,null",
            "2,7,[2],null,null,null,null",
            "3,7,[1, 2],1,3,null,null",
            "4,null,[null],8,null,null,null");
  }

  @Test
  void vacuumErasesFieldThatAnotherEngineHasDropped() {
    runSpark(
        """
        CREATE TABLE $t USING delta TBLPROPERTIES (delta.columnMapping.mode = 'name')
        AS SELECT 1 AS id, map('k', array(named_struct('kept', 2, 'erased', 3))) AS m""");
    Set<String> files = tables.listFiles("t");
    tables.runScript(TABLE + "VACUUM t RETAIN 0 HOURS");
    assertThat(tables.listFiles("t")).isEqualTo(files);

    runSpark("ALTER TABLE $t DROP COLUMN m.value.element.erased");
    tables.runScript(TABLE + "VACUUM t RETAIN 0 HOURS");

    assertThat(tables.listFiles("t")).doesNotContainAnyElementsOf(files);
    assertThat(runSpark("SELECT id, m['k'][0].kept FROM $t")).containsExactly("1,2");
  }

  @Test
  void deltaRsSkipsManyValuesOfIntegerColumns() {
    tables.runScript(
        TABLE
            + "CREATE TABLE n WITH ('connector' = 'range', 'end' = '2000'); INSERT INTO t SELECT id, CAST(id * id AS INT) AS a, id * id AS b FROM n");

    assertThat(DeltaRs.runQuery(tableDirectory, "SELECT a, b FROM target WHERE id = 1500"))
        .containsExactly(List.of("2250000", "2250000"));
  }

  private void assertAllEnginesRead(String query, String... expectedRows) {
    assertThat(tables.readRows(TABLE + query.replace("$t", "t")))
        .containsExactlyInAnyOrder(expectedRows);
    assertThat(runSpark(query)).containsExactlyInAnyOrder(expectedRows);
    assertThat(DeltaRs.runQuery(tableDirectory, query.replace("$t", "target")))
        .map(LocalTables::formatRow)
        .containsExactlyInAnyOrder(expectedRows);
  }

  private List<String> runSpark(String statement) {
    return SparkSql.runStatement(
            statement.replace("$t", SparkSql.formatDeltaTableName(tableDirectory)))
        .stream()
        .map(LocalTables::formatRow)
        .toList();
  }
}
