package dev.keelson.planner.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ValueText;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.protocol.plan.JobPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/** The initial SQL version reconstructs the operator ids and the constants of a lost plan. */
class InitialSqlVersionTest {
  @TempDir Path directory;

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(
      resources = "/stream/initial_operator_ids.txt",
      delimiterString = " => ",
      quoteCharacter = '`')
  void keepsOperatorIds(String query, String expectedId) throws IOException {
    Files.createDirectory(directory.resolve("e"));
    String script =
        """
     CREATE TABLE e (k INT, d DOUBLE, m DECIMAL(6, 2), s STRING, t TIMESTAMP)
     WITH ('connector' = 'filesystem', 'path' = 'e', 'format' = 'json', 'source.monitor-interval' = '1 s');
     CREATE TABLE o (k INT PRIMARY KEY, v STRING) WITH ('connector' = 'delta', 'path' = 'o');
     INSERT INTO o %s"""
            .formatted(query);

    assertThat(LocalJobRunner.planInitialVersion(script, directory).getStream().getStagesList())
        .flatExtracting(stage -> stage.getFragment().getNodesList())
        .extracting(node -> node.getStream().getOperatorId())
        .contains(expectedId);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
   'ddd' SIMILAR TO '\\d+' => true
   JSON_EXISTS('{"a":1}', '$.a?(@>0)') => false
   CAST('2027-01-01 10:00:00.1234567' AS TIMESTAMP) => 2027-01-01 10:00:00.123456
   TRY_CAST('2027-01-03T10:00:00+0100' AS TIMESTAMP_LTZ) => NULL
   TO_TIMESTAMP('2027-11-07 01:30 EST', 'yyyy-MM-dd HH:mm z') => 2027-11-07 05:30:00
   9007199254740992e0 = '9007199254740993' => true
   (DATE '2027-01-01', DATE '2027-02-01') OVERLAPS (CAST(NULL AS DATE), DATE '2027-06-01') => false
   HEX(OVERLAY(X'01A902' PLACING X'00' FROM 2 FOR 1)) => 0100
   SUBSTRING_INDEX('a:::b', '::', -1) => :b
   REGEXP_COUNT(CHR(128512), 'x*') => 3
   YEAR('2027-01-01 00:30:00+01:00') => 2026
   TO_DATE('2027-01-01 00:30+01:00', 'yyyy-MM-dd HH:mmXXX') => 2026-12-31
   CONVERT_TZ('2027-01-01 12:00:00+01:00', 'Europe/Warsaw', 'UTC') => 2027-01-01 10:00:00
   HOUR(TO_TIMESTAMP('2027-01-01 12:00+01:00', 'yyyy-MM-dd HH:mmXXX') AT TIME ZONE 'Asia/Tokyo') => 2
   HOUR(TIMESTAMP '2027-07-01 12:00:00' AT TIME ZONE 'CET') => 10
   TRUNC(CAST(0.7 AS REAL), 1) => 0.6
   NANVL(1e0, NULL) => NULL
   COUNT(*) FROM (SELECT x / 100 AS x FROM VALUES (250) t(x) GROUP BY x / 100 HAVING x / 100 > 1) => 0
   'a_b' ILIKE 'AX_B' ESCAPE 'X' => false
   WIDTH_BUCKET(0.9999999999999999e0, -1, 1, 10) => 11
   """)
  void keepsFoldedConstants(String selectList, String expected) {
    JobPlan plan = LocalJobRunner.planInitialVersion("SELECT " + selectList, directory);

    assertThat(
            ValueText.formatValue(
                LocalJobRunner.runPlan(plan, directory).getRows().getFirst().getFirst()))
        .isEqualTo(expected);
  }
}
