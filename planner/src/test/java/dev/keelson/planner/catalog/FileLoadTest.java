package dev.keelson.planner.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.keelson.columnar.KeelsonException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileLoadTest {
  private static final String DEAD_LETTERS =
      "SET 'batch.dead-letter-table' = 'bad'; CREATE TABLE bad WITH ('connector' = 'delta', 'path' = 'bad');";

  @TempDir Path directory;

  private void writeFile(String name, String content) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.writeString(directory.resolve(name), content);
  }

  private List<String> runScript(String script) {
    return new LocalCatalog(directory).runScript(script);
  }

  private static String declareTable(String nameAndColumns, String path, String format) {
    return "CREATE TABLE %s WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = %s);"
        .formatted(nameAndColumns, path, format);
  }

  private List<String> readDeadLetters(String columns) {
    return runScript(
        DEAD_LETTERS
            + "SELECT %s FROM bad ORDER BY source_partition, source_offset".formatted(columns));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      in/*.csv | 1 2 6
      in/?1.csv | 1
      in/[!a]?.csv | 2
      in/[a-b][0-9].* | 1 2 3
      in/{a1.txt,day=2} | 3 5
      in/*/*.csv | 4
      in/**/a1.csv | 1 4 5
      in/day=* | 4 5
      i?/day=1 | 4
      in/a[1].csv | 6
      x[1]/*.csv | 7
      in/empty* |
      """)
  void readsFilesThatMatchPattern(String pattern, @Nullable String expected) throws IOException {
    List<String> names =
        List.of(
            "in/a1.csv",
            "in/b2.csv",
            "in/a1.txt",
            "in/day=1/a1.csv",
            "in/day=2/h/a1.csv",
            "in/a[1].csv",
            "x[1]/a.csv",
            "in/_a.csv",
            "in/.h/a1.csv",
            "in/a1.csv.tmp");
    for (String name : names) {
      writeFile(name, names.indexOf(name) + 1 + "\n");
    }
    writeFile("in/empty.csv", "");
    assertThat(
            String.join(
                " ", runScript(declareTable("t (n INT)", pattern, "'csv'") + "TABLE t ORDER BY n")))
        .isEqualTo(Strings.nullToEmpty(expected));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      in/*.json | no file matches
      absent/*.csv | no file matches
      in/{a | no valid pattern
      in/t/**.parquet | a Delta table
      in/**/part-* | a Delta table
      in/spark/*.csv | a Spark stream
      """)
  void refusesPattern(String pattern, String message) throws IOException {
    runScript("CREATE TABLE d WITH ('connector' = 'delta', 'path' = 'in/t') AS SELECT 1 AS n");
    writeFile("in/spark/a.csv", "1");
    writeFile("in/spark/_spark_metadata/0", "v1");
    assertThatThrownBy(() -> runScript(declareTable("t (n INT)", pattern, "'csv'") + "TABLE t"))
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource({
    "in/spark/day=1, 1 4",
    "in/spark/day=1/hour=2, 1 4",
    "in/spark/day=1/*/*.csv, 1 4",
    "in, 1 3 4"
  })
  void readsNoUncommittedFileOfSparkStreamAtAnyPath(String path, String expected)
      throws IOException {
    String name = "day=1/hour=2/part-00000-0b1e6a3c-6d2f-4c0e-9a51-3f1d2c7b8e0%d.c000.csv";
    writeFile("in/spark/" + name.formatted(1), "1");
    writeFile(
        "in/spark/_spark_metadata/0",
        "v1\n{\"path\":\"file:///old/%s\"}".formatted(name.formatted(1)));
    writeFile("in/plain/" + name.formatted(3), "3");
    writeFile("in/spark/day=1/hour=2/backfill.csv", "4");
    String query = declareTable("t (n INT)", path, "'csv'") + "TABLE t ORDER BY n";
    assertThat(String.join(" ", runScript(query))).isEqualTo(expected);

    writeFile("in/spark/" + name.formatted(2), "2");

    assertThatThrownBy(() -> runScript(query))
        .hasMessageContaining("not in the log of the Spark stream");
    assertThat(runScript(declareTable("t (n INT)", "in/spark", "'csv'") + "TABLE t"))
        .containsExactly("1");
    String skippingTable =
        declareTable("t (n INT)", path, "'csv', 'scan.on-uncommitted-files' = 'skip'");
    assertThat(String.join(" ", runScript(skippingTable + "TABLE t ORDER BY n")))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"in/spark/day=1", "in/spark/day=1/*.csv", "in"})
  void readsFileThatSparkBatchJobHasWrittenToPartitionOfStream(String path) throws IOException {
    writeFile("in/spark/_spark_metadata/0", "v1");
    writeFile("in/spark/day=1/part-00000-0b1e6a3c-6d2f-4c0e-9a51-3f1d2c7b8e01-c000.csv", "1");

    assertThat(runScript(declareTable("t (n INT)", path, "'csv'") + "TABLE t"))
        .containsExactly("1");
  }

  @Test
  void refusesLoadKeyThatWouldSkipLaterLoad() throws IOException {
    writeFile("in/a.csv", "1");
    String tables =
        DEAD_LETTERS + declareTable("t (n INT)", "in", "'csv'") + declareTable("o", "out", "'csv'");

    assertThatThrownBy(() -> runScript("SET 'batch.load-key' = 'day-1';" + tables + "TABLE t"))
        .hasMessageContaining("writes only its dead-letter table");
    assertThatThrownBy(
            () ->
                runScript(
                    "SET 'batch.load-key' = 'day-${env:DAY}';" + tables + "INSERT INTO o TABLE t"))
        .hasMessageContaining("without ${env:NAME}");
  }

  @ParameterizedTest
  @CsvSource({
    "in, in/a.csv.filepart, unfinished copy",
    "in, in/a.csv in/b.csv.filepart, unfinished copy",
    "in/*.csv, in/a.csv in/b.csv.tmp, unfinished copy",
    "in, in/_SUCCESS, no data file"
  })
  void refusesKeyedLoadBeforeItsFilesHaveArrived(String path, String names, String message)
      throws IOException {
    for (String name : Splitter.on(' ').split(names)) {
      writeFile(name, "1");
    }
    String script =
        "SET 'batch.load-key' = 'day-1';"
            + declareTable("t (n INT)", path, "'csv'")
            + declareTable("o", "out", "'csv'")
            + "INSERT INTO o TABLE t";

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          in | INSERT INTO o SELECT n FROM t WHERE day = 2
          in/day=2 | INSERT INTO o SELECT n FROM t JOIN depots USING (n)
          in | INSERT INTO o SELECT n FROM t WHERE day = 2 AND n IN (SELECT n FROM t WHERE day = 1)
          in | CREATE VIEW v AS SELECT * FROM t; INSERT INTO o SELECT a.n FROM v a JOIN v b USING (n) WHERE a.day = 2 AND b.day = 2
          in | SET 'batch.dead-letter-table' = 'bad'; INSERT INTO o SELECT n FROM t WHERE day = 2
          """)
  void refusesKeyedLoadUntilEachScanHasAFile(String path, String statements) throws IOException {
    writeFile("in/day=1/a.csv", "7");
    writeFile("in/day=2/_SUCCESS", "");
    writeFile("depots/a.csv", "7");
    String output = declareTable("o (n INT)", "out", "'csv'");
    String script =
        "SET 'batch.load-key' = 'day-2'; CREATE TABLE bad WITH ('connector' = 'delta', 'path' = 'bad');"
            + declareTable("t (n INT, day INT) PARTITIONED BY (day)", path, "'csv'")
            + declareTable("depots (n INT)", "depots", "'csv'")
            + output
            + statements;

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("no data file");
    writeFile("in/day=2/a.csv", "7");
    runScript(script);
    assertThat(runScript(output + "TABLE o")).containsExactly("7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DATE | SELECT n FROM t WHERE file_name LIKE 'scans-2027-02-04%'
          VARCHAR | SELECT n FROM t WHERE day = DATE '2027-02-04'
          DATE | SELECT n FROM t WHERE day >= TIMESTAMP '2027-02-04 00:00:00'
          VARCHAR | SELECT n FROM t WHERE day <> 'unknown' AND CAST(day AS DATE) = DATE '2027-02-04'
          VARCHAR | SELECT n FROM t WHERE day LIKE '2027-02%' AND n > 0
          DATE | SELECT n FROM t WHERE EXTRACT(MONTH FROM day) = 2
          VARCHAR | SELECT n FROM t WHERE (day LIKE '%-02-%' AND n > 0) OR (day LIKE '%-03-%' AND n < 0)
          DATE | WITH v AS (SELECT n, day FROM t) SELECT n FROM v WHERE day = DATE '2027-02-04' AND n IN (SELECT n FROM v WHERE day = DATE '2027-01-03')
          DATE | WITH v AS (SELECT n, EXTRACT(MONTH FROM day) AS m FROM t) SELECT n FROM v WHERE m = 2 AND n IN (SELECT n FROM v WHERE m = 1)
          """)
  void refusesKeyedLoadUntilAFileSatisfiesItsCondition(String dayType, String query)
      throws IOException {
    writeFile("in/day=2027-01-03/scans-2027-01-03.csv", "7");
    String script = declareKeyedLoad(dayType) + "INSERT INTO o " + query;

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("no data file");
    writeFile("in/day=2027-02-04/scans-2027-02-04.csv", "7");
    runScript(script);
    assertThat(readLoadedRows()).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "day LIKE '2027-02%' OR n = 7",
        "NOT (day LIKE '2027-02%' AND n = 7)",
        "CASE WHEN n = 7 THEN day LIKE '2027-01%' ELSE FALSE END",
        "n = 7 OR CAST(file_name AS INT) = 1",
        "day LIKE '2027-01%' AND RAND() >= 0"
      })
  void runsKeyedLoadWhoseConditionDependsOnRows(String condition) throws IOException {
    writeFile("in/day=2027-01-03/a.csv", "7");

    runScript(declareKeyedLoad("VARCHAR") + "INSERT INTO o SELECT n FROM t WHERE " + condition);

    assertThat(readLoadedRows()).containsExactly("7");
  }

  @Test
  void runsKeyedLoadWhoseConstantColumnSwitchesOffAUseOfItsView() throws IOException {
    String script =
        declareKeyedLoad("DATE")
            + declareTable("rejects (n INT)", "rejects", "'csv'")
            + """
            CREATE VIEW v AS SELECT n, day, 'scans' AS target FROM t;
            INSERT INTO o SELECT n FROM v WHERE target = 'scans' AND day = DATE '2027-02-04';
            INSERT INTO rejects SELECT n FROM v WHERE target = 'rejects'""";
    writeFile("in/day=2027-01-03/a.csv", "6");

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("no data file");
    writeFile("in/day=2027-02-04/a.csv", "7");
    runScript(script);
    assertThat(readLoadedRows()).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CASE WHEN day IS NULL THEN 'rejects' ELSE 'scans' END",
        "CASE WHEN day IS NOT NULL THEN 'scans' ELSE 'rejects' END",
        "CASE WHEN day IS NULL THEN 'rejects' WHEN day > DATE '2020-01-01' THEN 'scans' END"
      })
  void runsKeyedLoadWithoutAFileForItsBranchOfNullPartitions(String target) throws IOException {
    String script =
        declareKeyedLoad("DATE")
            + declareTable("rejects (n INT)", "rejects", "'csv'")
            + """
            CREATE VIEW v AS SELECT n, %s AS target FROM t WHERE file_name = 'b.csv';
            INSERT INTO o SELECT n FROM v WHERE target = 'scans';
            INSERT INTO rejects SELECT n FROM v WHERE target = 'rejects'"""
                .formatted(target);
    writeFile("in/day=2027-01-03/a.csv", "6");

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("no data file");
    writeFile("in/day=2027-02-04/b.csv", "7");
    runScript(script);
    assertThat(readLoadedRows()).containsExactly("7");
  }

  /** A use that names values may be the one whose upload is missing. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "day > DATE '2027-01-03'",
        "day > DATE '2027-01-03' OR day IS NULL",
        "day > DATE '2027-01-03' AND n IS NULL",
        "CASE WHEN day <= DATE '2027-01-03' THEN 'late' ELSE 'scans' END = 'scans'"
      })
  void refusesKeyedLoadWithoutAFileForABranchThatNamesPartitions(String condition)
      throws IOException {
    writeFile("in/day=2027-01-03/a.csv", "6");
    String script =
        declareKeyedLoad("DATE")
            + declareTable("history (n INT)", "history", "'csv'")
            + "CREATE VIEW v AS TABLE t; INSERT INTO history SELECT n FROM v;"
            + "INSERT INTO o SELECT n FROM v WHERE "
            + condition;

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("no data file");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n FROM t WHERE day = (SELECT day FROM control)",
        "SELECT n FROM t WHERE day >= (SELECT MAX(day) FROM control)",
        "SELECT n FROM t WHERE day > (SELECT MIN(day) FROM t)",
        "SELECT n FROM t WHERE day IN (SELECT day FROM control)",
        "SELECT n FROM t WHERE EXISTS (SELECT 1 FROM control c WHERE c.day = t.day)",
        "SELECT n FROM t WHERE day = (SELECT MAX(day) FROM control WHERE id = 7) AND n > 0",
        "SELECT n FROM t WHERE file_name LIKE (SELECT CAST(day AS VARCHAR) || '%' FROM control)",
        "SELECT n FROM t WHERE day IN (SELECT day FROM control) ORDER BY n",
        "SELECT n FROM t WHERE day IN (SELECT day FROM control) ORDER BY n LIMIT 1",
        "SELECT MAX(n) FROM t WHERE day IN (SELECT day FROM control)",
        "SELECT n FROM (SELECT n, day, ROW_NUMBER() OVER (PARTITION BY n ORDER BY day DESC) AS r FROM t) WHERE r = 1 AND day = DATE '2027-02-04'",
        "SELECT n FROM (SELECT day, MAX(n) AS n FROM t GROUP BY day) WHERE day IN (SELECT day FROM control)",
        "WITH v AS (SELECT n FROM t WHERE day IN (SELECT day FROM control)) SELECT n FROM v WHERE n > 0 UNION ALL SELECT n FROM v WHERE n < 0"
      })
  void failsKeyedLoadUntilAFileSatisfiesAConditionAboveAnotherOperator(String query)
      throws IOException {
    writeFile("in/day=2027-01-03/2027-01-03.csv", "6");
    String script = declareKeyedLoad("DATE") + declareControlTable() + "INSERT INTO o " + query;

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("no data file");
    assertThat(directory.resolve("out")).doesNotExist();
    writeFile("in/day=2027-02-04/2027-02-04.csv", "7");
    runScript(script);
    assertThat(readLoadedRows()).containsExactly("7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT n FROM t WHERE day < (SELECT day FROM control) AND n > 9 |
          SELECT n FROM control c JOIN t ON c.day > t.day AND n > id |
          SELECT n FROM t JOIN control ON n = id |
          SELECT n FROM t WHERE day IN (SELECT day FROM control WHERE id > 9) |
          SELECT n FROM t WHERE day = (SELECT MAX(day) FROM t WHERE n > 9) |
          SELECT n FROM t WHERE (SELECT id FROM control) > 9 |
          SELECT n FROM (SELECT n, day, RANK() OVER (ORDER BY n) AS r FROM t) WHERE r = 2 AND day = DATE '2027-01-03' |
          SELECT n FROM t WHERE day = (SELECT MAX(day) FROM t) | 6
          SELECT n FROM t WHERE day = (SELECT day FROM control) OR n = 6 | 6
          SELECT n FROM t LEFT JOIN control USING (day) | 6
          SELECT id FROM control LEFT JOIN t USING (day) | 7
          SELECT id FROM control c WHERE NOT EXISTS (SELECT 1 FROM t WHERE t.day > c.day) | 7
          SELECT COALESCE((SELECT MAX(n) FROM t WHERE t.day > c.day), id) FROM control c | 7
          SELECT n FROM t WHERE NOT EXISTS (SELECT 1 FROM control c WHERE c.day <= t.day) | 6
          SELECT n FROM t UNION ALL SELECT n FROM t JOIN control USING (day) | 6
          SELECT n FROM t WHERE n > (SELECT COUNT(*) FROM t JOIN control USING (day)) | 6
          SELECT n FROM t JOIN control ON CASE WHEN id = 0 THEN CAST(file_name AS INT) = 1 ELSE TRUE END | 6
          """)
  void runsKeyedLoadWhoseJoinMissesNoUpload(String query, @Nullable String expected)
      throws IOException {
    writeFile("in/day=2027-01-03/a.csv", "6");

    runScript(declareKeyedLoad("DATE") + declareControlTable() + "INSERT INTO o " + query);

    assertThat(String.join(" ", readLoadedRows())).isEqualTo(Strings.nullToEmpty(expected));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n, day FROM t UNION ALL SELECT n, day FROM west WHERE n < 0",
        "SELECT n, day FROM west UNION SELECT n, day FROM t",
        "SELECT n, day FROM t EXCEPT SELECT -n, day FROM west",
        "SELECT DISTINCT n, day FROM t",
        "SELECT day, MAX(n) AS n FROM t GROUP BY day",
        "SELECT n, t.day FROM control JOIN t ON n <= id",
        "SELECT n, t.day FROM t LEFT JOIN control ON n = id",
        "SELECT t.n, west.day FROM west JOIN t ON west.day = t.day",
        "SELECT n, day FROM t WHERE n IN (SELECT n FROM west)",
        "SELECT MAX(n) OVER (PARTITION BY day) AS n, day FROM t",
        "SELECT * FROM (SELECT n, day, ROW_NUMBER() OVER (PARTITION BY n ORDER BY day DESC) AS r FROM t) WHERE r = 1",
        "SELECT x AS n, day FROM t CROSS JOIN UNNEST(ARRAY[n]) AS u (x)",
        "SELECT n, day FROM t ORDER BY n LIMIT 9",
        "SELECT DISTINCT n, t.day FROM (SELECT n, day FROM west UNION ALL SELECT n, day FROM t) t JOIN control ON n <= id"
      })
  void refusesKeyedLoadUntilEachUseOfAViewWithAnotherOperatorHasAFile(String view)
      throws IOException {
    String script = declareTwoUses(view, "day = DATE '2027-01-03'", "day = DATE '2027-02-04'");

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("no data file");
    writeFile("in/day=2027-02-04/a.csv", "7");
    runScript(script);
    assertThat(readLoadedRows()).containsExactly("7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT DISTINCT n, day FROM t | day IS NULL |
          SELECT DISTINCT n, day FROM t | day IS NOT NULL AND n > 9 |
          SELECT DISTINCT n, day FROM t | day > DATE '2027-01-03' OR n = 6 | 6
          SELECT DISTINCT n, day, 'a' AS mode FROM t | mode = 'b' AND day > DATE '2027-01-03' |
          SELECT day, MAX(n) AS n FROM t GROUP BY day | n IS NULL AND day IS NOT NULL |
          SELECT day, MAX(n) AS n FROM t GROUP BY ROLLUP (day) | day IS NULL | 6
          SELECT n, MAX(day) AS day FROM t GROUP BY n | day > DATE '2027-01-03' |
          SELECT n, day, 't' AS origin FROM t UNION ALL SELECT n, day, 'west' FROM west | origin = 'west' AND day > DATE '2027-01-03' | 7
          SELECT west.n, west.day FROM west LEFT JOIN t ON west.day = t.day | day > DATE '2027-01-03' | 7
          SELECT west.n, t.day FROM west LEFT JOIN t ON west.day = t.day | day IS NULL | 7
          SELECT west.n, west.day FROM west JOIN t ON west.day >= t.day | day > DATE '2027-01-03' | 7
          SELECT n, day FROM west EXCEPT SELECT n, day FROM t | day > DATE '2027-01-03' | 7
          SELECT DISTINCT n, day FROM t | NOT EXISTS (SELECT MAX(id) FROM control WHERE id > v.n AND v.day > DATE '2027-01-03' HAVING COUNT(*) > 0) | 6
          """)
  void runsKeyedLoadWhoseUseOfAViewMissesNoUpload(
      String view, String condition, @Nullable String expected) throws IOException {
    runScript(declareTwoUses(view, "TRUE", condition));

    assertThat(String.join(" ", readLoadedRows())).isEqualTo(Strings.nullToEmpty(expected));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n FROM today EXCEPT SELECT n FROM yesterday",
        "SELECT a.n FROM today a JOIN yesterday b ON a.n > b.n",
        "SELECT n FROM yesterday FULL JOIN today USING (n) WHERE n > 6",
        "SELECT n FROM control LEFT JOIN today ON n = id UNION ALL SELECT n FROM yesterday WHERE n < 0"
      })
  void refusesKeyedLoadUntilEachUseOfAViewInOneQueryHasAFile(String query) throws IOException {
    writeFile("in/day=2027-01-03/a.csv", "6");
    String script =
        declareKeyedLoad("DATE")
            + declareControlTable()
            + """
            CREATE VIEW v AS SELECT DISTINCT n, day FROM t;
            CREATE VIEW yesterday AS SELECT n FROM v WHERE day = DATE '2027-01-03';
            CREATE VIEW today AS SELECT n FROM v WHERE day = DATE '2027-02-04';
            INSERT INTO o
            """
            + query;

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("no data file");
    writeFile("in/day=2027-02-04/a.csv", "7");
    runScript(script);
    assertThat(readLoadedRows()).containsExactly("7");
  }

  /** The planner gives each of these statements several consumers of the view. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n FROM v WHERE (SELECT COUNT(*) FROM control WHERE id > v.n AND %s) = 0",
        "SELECT n FROM v WHERE NOT EXISTS (SELECT 1 FROM control WHERE id > v.n AND %s)",
        "SELECT n FROM v WHERE n NOT IN (SELECT id FROM control WHERE %s)",
        "SELECT CASE WHEN %s THEN (SELECT MAX(id) FROM control WHERE id > v.n) ELSE n END FROM v",
        "SELECT CASE WHEN %s THEN (SELECT id / 2 FROM control WHERE id = v.n) ELSE n END FROM v",
        "SELECT n FROM v LEFT JOIN LATERAL (SELECT id FROM control WHERE id > v.n AND %s ORDER BY id LIMIT 1) ON TRUE",
        "SELECT n FROM v LEFT JOIN control ON %s",
        "SELECT n FROM v FULL JOIN control ON n = id AND %s WHERE id IS NULL",
        "SELECT MAX(n) + COUNT(DISTINCT n) FILTER (WHERE %s) - 1 + COUNT(DISTINCT day) FROM v"
      })
  void runsKeyedLoadWhoseConditionOnAViewRemovesNoRow(String query) throws IOException {
    writeFile("in/day=2027-01-03/a.csv", "6");

    runScript(
        declareKeyedLoad("DATE")
            + declareControlTable()
            + "CREATE VIEW v AS SELECT DISTINCT n, day FROM t; INSERT INTO o "
            + query.formatted("v.day > DATE '2027-01-03'"));

    assertThat(readLoadedRows()).containsExactly("6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n FROM t JOIN control c ON c.day = t.day AND n = id",
        "SELECT id FROM control c JOIN t ON c.day = t.day",
        "SELECT n FROM t JOIN (VALUES (DATE '2027-01-01')) holidays (day) ON t.day = holidays.day",
        "SELECT n FROM t LEFT JOIN (VALUES (DATE '2027-01-03')) c (day) ON t.day = c.day WHERE c.day IS NULL",
        "SELECT n FROM t WHERE EXISTS (SELECT 1 FROM control c WHERE t.day BETWEEN c.day AND c.day + INTERVAL '1' DAY)",
        "SELECT id FROM control WHERE day IN (SELECT day FROM t)",
        "SELECT n FROM t WHERE EXISTS (SELECT 1 FROM control c WHERE c.day = t.day AND n = id)",
        "SELECT n + total FROM t JOIN (SELECT day, SUM(id) AS total FROM control GROUP BY day) USING (day)",
        "SELECT n FROM t LEFT JOIN control c ON c.day > t.day WHERE COALESCE(id, 0) = 0",
        "SELECT n FROM t JOIN control USING (day) WHERE file_name = 'a.csv'",
        "SELECT n FROM t WHERE day = DATE '2027-01-03' AND file_name IN (SELECT loaded FROM control)",
        "SELECT n FROM t LEFT JOIN (VALUES (DATE '2027-01-03')) c (day) ON c.day = t.day WHERE c.day IS NULL AND t.day < DATE '2027-02-04'"
      })
  void runsKeyedLoadWhoseJoinOfRowsHasNoMatch(String query) throws IOException {
    writeFile("in/day=2027-01-03/a.csv", "6");

    runScript(declareKeyedLoad("DATE") + declareControlTable() + "INSERT INTO o " + query);

    assertThat(readLoadedRows()).isEmpty();
  }

  /** The expected failure of the known issue inputs-1. The load should fail. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n FROM t WHERE file_name NOT IN (SELECT loaded FROM control)",
        "SELECT n FROM t WHERE NOT EXISTS (SELECT 1 FROM control WHERE loaded = file_name)",
        "SELECT n FROM t LEFT JOIN control ON loaded = file_name WHERE loaded IS NULL",
        "SELECT n FROM t JOIN control USING (day)",
        "SELECT n FROM control c JOIN t ON t.day BETWEEN c.day AND c.day + INTERVAL '1' DAY",
        "SELECT n FROM control c JOIN t ON c.day = t.day AND n = id",
        "SELECT n FROM control a, control b, t WHERE a.id = n AND b.day = t.day"
      })
  void runsKeyedLoadBeforeUploadOfPartitionThatAJoinOfRowsSelects(String query) throws IOException {
    writeFile("in/day=2027-01-03/2027-01-03.csv", "6");

    runScript(declareKeyedLoad("DATE") + declareControlTable() + "INSERT INTO o " + query);

    assertThat(readLoadedRows()).isEmpty();
  }

  /** The expected failure of the known issue selections-1. The load should succeed. */
  @Test
  void failsKeyedLoadWhoseListOfPartitionsRightlySelectsNoFile() throws IOException {
    writeFile("in/day=2027-01-03/a.csv", "6");
    writeFile("holidays/a.csv", "2027-01-01");
    String script =
        declareKeyedLoad("DATE")
            + declareTable("holidays (day DATE)", "holidays", "'csv'")
            + "INSERT INTO o SELECT n FROM t WHERE day IN (SELECT day FROM holidays)";

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("no data file");
  }

  /** Table west has two days, and t only the first. */
  private String declareTwoUses(String view, String firstCondition, String secondCondition)
      throws IOException {
    writeFile("in/day=2027-01-03/a.csv", "6");
    writeFile("west/day=2027-01-03/a.csv", "6");
    writeFile("west/day=2027-02-04/a.csv", "7");
    return declareKeyedLoad("DATE")
        + declareControlTable()
        + declareTable("west (n INT, day DATE) PARTITIONED BY (day)", "west", "'csv'")
        + declareTable("history (n INT)", "history", "'csv'")
        + """
        CREATE VIEW v AS %s;
        INSERT INTO history SELECT n FROM v WHERE %s;
        INSERT INTO o SELECT n FROM v WHERE %s"""
            .formatted(view, firstCondition, secondCondition);
  }

  /** The expected failure of the known issue inputs-1. The load should fail. */
  @Test
  void runsKeyedLoadBeforeUploadOfPartitionThatTwoJoinsSelect() throws IOException {
    writeFile("in/day=2027-01-03/a.csv", "6");
    writeFile("calendar/a.csv", "2027-01-03,6\n2027-02-04,7");

    runScript(
        declareKeyedLoad("DATE")
            + declareControlTable()
            + declareTable("calendar (day DATE, id INT)", "calendar", "'csv'")
            + "INSERT INTO o SELECT n FROM t JOIN calendar USING (day) JOIN control USING (id)");

    assertThat(readLoadedRows()).isEmpty();
  }

  private String declareControlTable() throws IOException {
    writeFile("control/a.csv", "2027-02-04,7,2027-01-03.csv");
    return declareTable("control (day DATE, id INT, loaded VARCHAR)", "control", "'csv'");
  }

  @Test
  void refusesKeyedLoadWhoseFilesAreAllEmpty() throws IOException {
    writeFile("in/day=2027-01-03/a.csv", "6");
    writeFile("in/day=2027-02-04/a.csv", "");
    writeFile("in/day=2027-02-04/b.csv", "");
    String script =
        declareKeyedLoad("DATE") + "INSERT INTO o SELECT n FROM t WHERE day = DATE '2027-02-04'";

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("only empty ones");
    writeFile("in/day=2027-02-04/b.csv", "7");
    runScript(script);
    assertThat(readLoadedRows()).containsExactly("7");
  }

  @Test
  void failsInsteadOfDeadLetteringJsonThatMayHaveAnotherEncoding() throws IOException {
    Files.writeString(directory.resolve("in"), "{\"a\": \"Köln\"}", ISO_8859_1);
    String script = DEAD_LETTERS + declareTable("t (a VARCHAR)", "in", "'json'%s") + "TABLE t";

    assertThatThrownBy(() -> runScript(script.formatted(""))).hasMessageContaining("'encoding'");
    assertThat(runScript(script.formatted(", 'encoding' = 'windows-1252'")))
        .containsExactly("Köln");
    assertThat(runScript(script.formatted(", 'encoding' = 'UTF-8'"))).isEmpty();
    assertThat(readDeadLetters("source_table")).containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {".part", ".download"})
  void refusesKeyedLoadOfPatternBesideUnfinishedDownload(String suffix) throws IOException {
    writeFile("in/a.csv", "1");
    writeFile("in/b.csv" + suffix, "2");
    writeFile("in/a.json" + suffix, "3");
    String script =
        "SET 'batch.load-key' = 'day-2';"
            + declareTable("t (n INT)", "in/*.csv", "'csv'")
            + declareTable("o (n INT)", "out", "'csv'")
            + "INSERT INTO o TABLE t";

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("b.csv" + suffix);
    Files.move(directory.resolve("in/b.csv" + suffix), directory.resolve("in/b.csv"));
    runScript(script);
    assertThat(readLoadedRows()).containsExactlyInAnyOrder("1", "2");
  }

  private String declareKeyedLoad(String dayType) {
    return "SET 'batch.load-key' = 'day-2';"
        + declareTable(
            "t (n INT, day %s, file_name VARCHAR METADATA FROM 'file.name') PARTITIONED BY (day)"
                .formatted(dayType),
            "in",
            "'csv'")
        + declareTable("o (n INT)", "out", "'csv'");
  }

  private List<String> readLoadedRows() {
    return runScript(declareTable("o (n INT)", "out", "'csv'") + "TABLE o");
  }

  @ParameterizedTest
  @CsvSource({"_SUCCESS, ignore", "a.csv, fail"})
  void runsKeyedLoadWithOptionalTableOrWithoutMatchingRow(String fileName, String policy)
      throws IOException {
    writeFile("in/a.csv", "7");
    writeFile("corrections/" + fileName, "1");
    String output = declareTable("o (n INT)", "out", "'csv'");

    runScript(
        "SET 'batch.load-key' = 'day-2';"
            + declareTable("t (n INT)", "in", "'csv'")
            + declareTable(
                "c (n INT)", "corrections", "'csv', 'scan.on-missing-files' = '" + policy + "'")
            + output
            + "INSERT INTO o SELECT n FROM t UNION ALL SELECT n FROM c WHERE n > 9");

    assertThat(runScript(output + "TABLE o")).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"in/day=4/*/*.json", "in/day=4", "in/day=4/slot=2/a.json"})
  void takesDeclaredPartitionValuesFromThePath(String path) throws IOException {
    writeFile("in/day=4/slot=2/a.json", "{\"n\": 1}");
    String table =
        declareTable("t (n INT, day INT, slot INT) PARTITIONED BY (day, slot)", path, "'json'");

    assertThat(runScript(table + "TABLE t")).containsExactly("1,4,2");
  }

  @Test
  void refusesScanOfOnlyAnUnfinishedCopy() throws IOException {
    writeFile("in/a.csv.filepart", "1");

    assertThatThrownBy(() -> runScript(declareTable("t (n INT)", "in", "'csv'") + "TABLE t"))
        .hasMessageContaining("a.csv.filepart");
  }

  @ParameterizedTest
  @ValueSource(strings = {"~", ".bak", ".part"})
  void readsPossibleBackupOnlyIfThePathNamesIt(String suffix) throws IOException {
    writeFile("in/a.csv", "1");
    writeFile("in/a.csv" + suffix, "2");
    writeFile("dask/0.part", "3");
    Function<String, List<String>> reader =
        path -> runScript(declareTable("t (n INT)", path, "'csv'") + "TABLE t");

    assertThatThrownBy(() -> reader.apply("in")).hasMessageContaining("a.csv" + suffix);
    assertThat(reader.apply("in/**/*.csv")).containsExactly("1");
    assertThat(reader.apply("in/*.csv" + suffix)).containsExactly("2");
    assertThat(reader.apply("dask")).containsExactly("3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DECIMAL(9, 3) | 1;12,5 | csv.decimal-separator | , | 1,12.500
          DECIMAL(9, 3) | 1;120.125 | csv.decimal-separator | . | 1,120.125
          DATE | 1;04/01/2027 | csv.date-order | day-first | 1,2027-01-04
          VARCHAR | 1;Köln | encoding | windows-1252 | 1,Köln
          VARCHAR | 1;a~; | csv.skip-empty-records | true | 1,a
          """)
  void failsInsteadOfDeadLetteringRecordThatNeedsAnOption(
      String type, String records, String key, String value, String expected) throws IOException {
    Files.writeString(
        directory.resolve("in"), "a;b\n" + records.replace('~', '\n') + "\n", ISO_8859_1);
    String script =
        DEAD_LETTERS
            + declareTable("t (a INT, b " + type + ")", "in", "'csv', 'csv.header' = 'true'%s")
            + "TABLE t";

    assertThatThrownBy(() -> runScript(script.formatted(""))).hasMessageContaining("'" + key + "'");
    assertThat(runScript(script.formatted(", '%s' = '%s'".formatted(key, value))))
        .containsExactly(expected);
  }

  @Test
  void failsInsteadOfDeadLetteringRecordsWithAnotherDelimiter() throws IOException {
    writeFile("in", "1;2\n3;4\n");

    assertThatThrownBy(
            () ->
                runScript(
                    DEAD_LETTERS + declareTable("t (a INT, b INT)", "in", "'csv'") + "TABLE t"))
        .hasMessageContaining("csv.field-delimiter");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          DECIMAL(9, 2) # 1;2,50
          VARCHAR # 1;"a;b"
          VARCHAR # 1|Smith, John
          """)
  void failsInsteadOfDeadLetteringRecordThatIsValidWithAnotherDelimiter(String type, String record)
      throws IOException {
    writeFile("in", record + "\n");
    String script =
        DEAD_LETTERS + declareTable("t (a INT, b " + type + ")", "in", "'csv'") + "TABLE t";

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("csv.field-delimiter");
  }

  @Test
  void deadLettersRecordThatIsInvalidWithEveryDelimiter() throws IOException {
    writeFile("in", "x,a;b\n1,a;b\ny,\"a;b\"\n");

    assertThat(
            runScript(
                DEAD_LETTERS + declareTable("t (a INT, b VARCHAR)", "in", "'csv'") + "TABLE t"))
        .containsExactly("1,a;b");
    assertThat(readDeadLetters("source_offset")).containsExactly("0", "12");
  }

  @Test
  void refusesStaleReadOnlyIfPatternCanMatchTheOutput() throws IOException {
    writeFile("day1/a.csv", "1");
    String script =
        declareTable("t (n INT)", "day*/*.csv", "'csv'")
            + declareTable("o", "%s", "'csv'")
            + "INSERT INTO o TABLE t; TABLE t";
    assertThatThrownBy(() -> runScript(script.formatted("day2")))
        .hasMessageContaining("would not see");
    assertThatThrownBy(() -> runScript(script.formatted("copy*"))).hasMessageContaining("wildcard");
    assertThat(runScript(script.formatted("copy"))).containsExactly("1");
    Files.createSymbolicLink(directory.resolve("day3"), directory.resolve("target"));
    assertThatThrownBy(() -> runScript(script.formatted("target")))
        .hasMessageContaining("would not see");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json", "parquet"})
  void readsAndPrunesByMetadataColumns(String format) throws IOException {
    runScript(
        declareTable("o", "in/day=3", "'%s', 'sink.file-name' = 'a b'".formatted(format))
            + "INSERT INTO o SELECT 7 AS n");
    writeFile("in/day=2/corrupt", "corrupt");
    Path file = directory.resolve("in/day=3/a b");
    String table =
        declareTable(
            "s.t (p STRING METADATA FROM 'file.path' VIRTUAL, n INT, \"file.name\" STRING NOT NULL METADATA, size BIGINT METADATA FROM 'file.size', day INT) PARTITIONED BY (day)",
            "in/day=*",
            "'" + format + "'");
    LocalCatalog catalog = new LocalCatalog(directory);
    catalog.runScript("CREATE SCHEMA s;" + table);
    catalog.runScript("DROP TABLE s.t;" + catalog.runScript("SHOW CREATE TABLE s.t").getFirst());
    assertThat(catalog.runScript("SELECT * FROM s.t WHERE \"file.name\" <> 'corrupt'"))
        .containsExactly("file://%s,7,a b,%d,3".formatted(file, Files.size(file)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      'csv' | 1,5~2,x~3~4,5,6~7,8 | 4,2,x 8,3 10,4,5,6
      'csv' | 2,x~1,5~7,8~3 | 0,2,x 12,3
      'csv' | 3~1,5~7,8~ | 0,3
      'csv', 'csv.header' = 'true' | a,b~2,x~1,5~7,8 | 4,2,x
      'csv', 'csv.header' = 'true' | a,b~x,y,z~1,5~7,8~total | 4,x,y,z 18,total
      'csv', 'csv.header' = 'true' | a,b~x,y~1,5~a,b~7,8 | 4,x,y 12,a,b
      'json' | oops~{"a":1}~{"a":2,"b":"x"}~{"a":~{"a":7} | 0,oops 13,{"a":2,"b":"x"} 29,{"a":
      'json' | [{"a":1},~{"a":2,"b":"x"},{"a":7}] | 10,{"a":2,"b":"x"}
      """)
  void writesEachMalformedRecordOnce(String format, String content, String expected)
      throws IOException {
    writeFile("in", content.replace('~', '\n'));
    String script =
        declareTable("t (a INT, b INT)", "in", format)
            + "SELECT (SELECT COUNT(*) FROM t), (SELECT SUM(a) FROM t), (SELECT COUNT(*) FROM t WHERE b < 0)";
    assertThatThrownBy(() -> runScript(script)).isInstanceOf(KeelsonException.class);

    assertThat(runScript(DEAD_LETTERS + script)).containsExactly("2,8,0");
    assertThatThrownBy(() -> runScript(DEAD_LETTERS + script + "; TABLE bad"))
        .hasMessageContaining("would not see");
    assertThat(String.join(" ", readDeadLetters("source_offset, CAST(record AS VARCHAR)")))
        .isEqualTo(expected);
  }

  @Test
  void reportsOnlyThePartitionsThatTheJobReads() throws IOException {
    for (int day = 1; day <= 3; day++) {
      writeFile("in/day=%d/a.csv".formatted(day), "1\nx\n");
    }
    runScript(
        DEAD_LETTERS
            + declareTable(
                "t (a INT, day INT, f STRING METADATA FROM 'file.name') PARTITIONED BY (day)",
                "in",
                "'csv'")
            + "SELECT a FROM t WHERE day = 1; SELECT f FROM t WHERE day = 3");
    assertThat(readDeadLetters("source_table, source_partition, reason LIKE 'column a%'"))
        .containsExactly(
            "t,file://%s/in/day=1/a.csv,true".formatted(directory),
            "t,file://%s/in/day=3/a.csv,true".formatted(directory));
  }

  /** A file has one row if its name starts with d, and only a line break if it starts with n. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      in/a.csv | a.csv | INSERT OVERWRITE rates SELECT n FROM t | refused
      in | a.csv | INSERT OVERWRITE rates SELECT n FROM t | refused
      in | n.csv | INSERT OVERWRITE rates SELECT n FROM t | refused
      in | a.csv.gz | INSERT OVERWRITE rates SELECT n FROM t | refused
      in | .keep | INSERT OVERWRITE rates SELECT n FROM t | refused
      in/*.csv | a.csv d.csv | INSERT OVERWRITE rates SELECT n FROM t | refused
      in | a.csv | CREATE OR REPLACE TABLE rates AS SELECT n FROM t | refused
      in | a.csv | DELETE FROM rates WHERE n NOT IN (SELECT n FROM t) | refused
      in | k=1/d.csv k=2/a.csv | INSERT OVERWRITE rates SELECT n FROM t WHERE k = 2 | refused
      in | k=1/d.csv k=2/a.csv | INSERT OVERWRITE rates SELECT n FROM t WHERE k = 1 | 1
      in | d.csv upload.ok 000001_0 | INSERT OVERWRITE rates SELECT n FROM t | 1
      in | k=1/a.csv _SUCCESS | INSERT OVERWRITE rates SELECT n FROM t | 0
      in/*.csv | a.csv _SUCCESS | INSERT OVERWRITE rates SELECT n FROM t | 0
      in/a.csv | a.csv _SUCCESS | INSERT OVERWRITE rates SELECT n FROM t | 0
      in | _SUCCESS | INSERT OVERWRITE rates SELECT n FROM t | 0
      in | a.csv | INSERT INTO rates SELECT n FROM t | 10
      in | a.csv | MERGE INTO rates r USING t ON r.n = t.n WHEN NOT MATCHED THEN INSERT VALUES (t.n) | 10
      in | a.csv | MERGE INTO rates r USING t ON r.n = t.n WHEN NOT MATCHED THEN INSERT VALUES (t.n) WHEN NOT MATCHED BY SOURCE THEN DELETE | refused
      """)
  void refusesToRemoveRowsAfterFailedExport(
      String path, String names, String statement, String expectedSum) throws IOException {
    for (String name : Splitter.on(' ').split(names)) {
      writeFile(
          "in/" + name, name.matches("(.*/)?d.*") ? "n\n1\n" : name.startsWith("n") ? "\n" : "");
      if (name.endsWith(".gz")) {
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("in/" + name))).close();
      }
    }
    LocalCatalog catalog = new LocalCatalog(directory);
    catalog.runScript("CREATE SCHEMA s; CREATE TABLE s.rates AS SELECT 10 AS n");
    String columns =
        statement.contains("WHERE k") ? "t (n INT, k INT) PARTITIONED BY (k)" : "t (n INT)";
    String format = "'csv', 'csv.header' = 'true'";
    String script = declareTable(columns, path, format) + statement.replace("rates", "s.rates");
    String sumQuery = "SELECT COALESCE(SUM(n), 0) FROM s.rates";

    if (expectedSum.equals("refused")) {
      assertThatThrownBy(() -> catalog.runScript(script)).hasMessageContaining("failed export");
      assertThat(catalog.runScript(sumQuery)).containsExactly("10");
      catalog.runScript(script.replace(format, format + ", 'scan.on-missing-files' = 'ignore'"));
      assertThat(catalog.runScript(sumQuery)).doesNotContain("10");
    } else {
      catalog.runScript(script);
      assertThat(catalog.runScript(sumQuery)).containsExactly(expectedSum);
    }
  }

  @Test
  void storesNoRowsBelowAnUnconfirmedHeader() throws IOException {
    writeFile("in", "Report,January\ndepot,city\nNorth,Rome\nSouth,Bari\n");
    String format = "'csv', 'csv.header' = 'true'";
    String copy = "CREATE TABLE c WITH ('connector' = 'delta', 'path' = 'c')";
    String load = copy + " AS TABLE t";

    assertThat(runScript(declareTable("t", "in", format) + "TABLE t")).hasSize(3);
    assertThatThrownBy(() -> runScript(declareTable("t", "in", format) + load))
        .hasMessageContaining("csv.skip-lines");
    runScript(declareTable("t", "in", format + ", 'csv.skip-lines' = '1'") + load);

    assertThat(runScript(copy + "; SELECT depot FROM c ORDER BY 1"))
        .containsExactly("North", "South");
  }

  @Test
  void failsIfTheEndOfMalformedRecordIsUncertain() throws IOException {
    writeFile("in", "1,2\n3,\"4\n5,6\n");
    assertThatThrownBy(
            () ->
                runScript(
                    DEAD_LETTERS + declareTable("t (a INT, b INT)", "in", "'csv'") + "TABLE t"))
        .hasMessageContaining("no closing quote");
  }

  @ParameterizedTest
  @CsvSource({"0, ORDER BY n", "600000, ORDER BY n", "600000, ''"})
  void exportsOneFile(int rowCount, String order) throws IOException {
    String script =
        "SET 'batch.scan.max-task-rows' = '100000'; SET 'batch.shuffle.partitions' = '4'; CREATE TABLE r WITH ('connector' = 'range', 'end' = '%d');"
            .formatted(rowCount);
    for (String name : List.of("a", "b")) {
      script +=
          declareTable(name, name, "'csv', 'sink.file-name' = 'all.csv'")
              + "INSERT INTO %s SELECT MOD(id * 7, 600000) AS n FROM r %s;".formatted(name, order);
    }
    runScript(script);
    for (String name : List.of("a", "b")) {
      assertThat(directory.resolve(name).toFile().list())
          .containsExactlyInAnyOrder("_SUCCESS", "all.csv");
      IntStream values =
          Files.readAllLines(directory.resolve(name + "/all.csv")).stream()
              .mapToInt(Integer::parseInt);
      assertThat(
              Arrays.mismatch(
                  (order.isEmpty() ? values.sorted() : values).toArray(),
                  IntStream.range(0, rowCount).toArray()))
          .isEqualTo(-1);
    }
  }
}
