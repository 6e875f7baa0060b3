package dev.keelson.planner.write;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.job.ScriptPlanner;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.TablePins;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.storage.ObjectUris;
import dev.keelson.testservices.DeltaRs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * ALTER TABLE, AS OF, DESCRIBE HISTORY, RESTORE, OPTIMIZE and VACUUM on a table with two versions.
 */
class TableStatementTest {
  private static final String OPTIONS = " WITH ('connector' = 'delta', 'path' = 't')";
  private static final String TABLE = "CREATE TABLE t PARTITIONED BY (p)" + OPTIONS + ";";
  private static final String ENABLE_VECTORS =
      "ALTER TABLE t SET ('delta.enableDeletionVectors' = 'true')";

  private LocalTables tables;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    tables = new LocalTables(directory);
    runScript("INSERT INTO t (id, name, p) VALUES (1, 'a', 0), (2, 'b', 0), (3, 'c', 1)");
    runScript("INSERT INTO t VALUES (4, 'd', 0), (5, 'e', 1)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ALTER TABLE t ADD COLUMN NAME INT | already has a column
          ALTER TABLE t ADD COLUMN "a b" INT | Spark would reject
          ALTER TABLE t ADD COLUMN at_time TIME | cannot store
          ALTER TABLE t RENAME COLUMN id TO name | already has a column
          ALTER TABLE t RENAME COLUMN missing TO other | has no column missing
          ALTER TABLE t DROP COLUMN p | partitions the table
          ALTER TABLE t DROP COLUMNS (id, name) | last column
          ALTER TABLE t SET ('path' = 'u') | Cannot change property 'path'
          ALTER TABLE t SET ('delta.constraints.positive' = 'id > 3') | Cannot change property
          ALTER TABLE t SET ('delta.enableRowTracking' = 'true') | does not implement
          ALTER TABLE t SET ('delta.logRetentionDuration' = 'long') | invalid
          ALTER TABLE t SET ('delta.setTransactionRetentionDuration' = '1 hour') | exactly once
          ALTER TABLE t DROP COLUMN name; ALTER TABLE t RESET ('delta.columnMapping.mode') | cannot be turned off
          ALTER TABLE t ADD _change_type INT; ALTER TABLE t SET ('delta.enableChangeDataFeed' = true) | reserved
          ALTER TABLE t ADD COLUMN n INT; INSERT INTO t VALUES (6, 'f', 0) | use two scripts
          ALTER TABLE t ADD COLUMN n INT; SELECT * FROM t | would not see
          DELETE FROM t; VACUUM t | use two scripts
          VACUUM t; VACUUM t RETAIN 0 HOURS | use two scripts
          RESTORE TABLE t TO VERSION AS OF 2 | its latest is 1
          SELECT * FROM t FOR TIMESTAMP AS OF TIMESTAMP '2001-01-01 00:00:00' | starts with version 0
          SELECT * FROM t FOR TIMESTAMP AS OF TIMESTAMP '2999-01-01 00:00:00' | may still get another version
          RESTORE TABLE t TO TIMESTAMP AS OF TIMESTAMP '2999-01-01 00:00:00' | may still get another version
          SELECT * FROM t FOR TIMESTAMP AS OF 'yesterday' | The time is
          CREATE TABLE u PARTITIONED BY (p) WITH ('connector' = 'delta', 'path' = 't', 'delta.appendOnly' = 'true'); INSERT INTO u TABLE t | ALTER TABLE
          """)
  void refusesStatementWithoutChange(String script, String expectedMessage) {
    assertThatThrownBy(() -> runScript(script))
        .isInstanceOf(KeelsonException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(tables.readSnapshot("t").getVersion()).isEqualTo(1);
  }

  @Test
  void renamesColumnInKeyPartitioningAndStatistics() {
    tables.runScript(
        "CREATE OR REPLACE TABLE t (id INT PRIMARY KEY, n INT, p INT) PARTITIONED BY (p)"
            + OPTIONS
            + " AS VALUES (1, 1, 1)");
    runScript(
        "ALTER TABLE t SET ('delta.dataSkippingStatsColumns' = 'id, n'); ALTER TABLE t RENAME id TO k; ALTER TABLE t RENAME p TO id; ALTER TABLE t DROP n");

    String renamedTable =
        "CREATE TABLE t (k INT PRIMARY KEY, id INT) PARTITIONED BY (id)" + OPTIONS + ";";
    tables.runScript(renamedTable + "INSERT INTO t VALUES (1, 2), (2, 3)");
    tables.runScript(renamedTable + "INSERT OVERWRITE t VALUES (3, 3)");

    assertThat(tables.readRows(renamedTable + "TABLE t")).containsExactly("1,2", "3,3");
    assertThat(tables.readSnapshot("t").getProperty("delta.dataSkippingStatsColumns"))
        .contains("`k`");
    assertThatThrownBy(() -> tables.runScript(renamedTable + "ALTER TABLE t DROP k"))
        .hasMessageContaining("primary key");
  }

  @Test
  void replacesTableWithColumnMapping() {
    runScript("ALTER TABLE t DROP name; ALTER TABLE t RENAME id TO name");

    tables.runScript(
        "CREATE OR REPLACE TABLE t"
            + OPTIONS
            + " AS SELECT 7 AS name, 'x' AS id, ARRAY[CAST(ROW(8) AS ROW(n INT))] AS \"a b\"");

    assertThat(readRows("SELECT name, id, \"a b\"[1].n FROM t")).containsExactly("7,x,8");
    assertThat(
            DeltaRs.runQuery(
                tables.directory().resolve("t"), "SELECT name, id, \"a b\"[1]['n'] FROM target"))
        .containsExactly(List.of("7", "x", "8"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          INSERT INTO t VALUES (6, 'f', 0) | ALTER TABLE t DROP name; ALTER TABLE t ADD name STRING
          DELETE FROM t WHERE name = 'a' | ALTER TABLE t DROP name; ALTER TABLE t ADD name STRING
          DELETE FROM t WHERE id = 1 | ALTER TABLE t SET ('delta.enableChangeDataFeed' = 'true')
          DELETE FROM t WHERE id = 1 | ALTER TABLE t SET ('delta.enableDeletionVectors' = 'false')
          DELETE FROM t WHERE id = 1 | DELETE FROM t WHERE id = 2
          DELETE FROM t WHERE id = 1 | OPTIMIZE t
          OPTIMIZE t | ALTER TABLE t ADD n INT
          """)
  void failsJobThatConcurrentStatementInvalidates(String script, String concurrentScript) {
    runScript(ENABLE_VECTORS);
    LocalJobRunner.JobResult job = tables.runTasks(TABLE + script);
    runScript(concurrentScript);

    assertConflict(job);
  }

  @Test
  void refusesRecentTimeAfterLatestVersion() throws IOException {
    Instant commitTime = Instant.now().minusSeconds(120).truncatedTo(ChronoUnit.SECONDS);
    for (int version = 0; version <= 1; version++) {
      setCommitTime(version, commitTime.minusSeconds(1 - version));
    }
    String query = "SELECT id FROM t FOR TIMESTAMP AS OF '%s'";

    assertThat(readRows(query.formatted(commitTime))).hasSize(5);
    assertThatThrownBy(() -> readRows(query.formatted(commitTime.plusSeconds(60))))
        .hasMessageContaining("may still get another version");

    for (int version = 0; version <= 1; version++) {
      setCommitTime(version, Instant.EPOCH.plusSeconds(version));
    }
    assertThat(readRows(query.formatted(commitTime.minusSeconds(7200)))).hasSize(5);
  }

  private void setCommitTime(int version, Instant time) throws IOException {
    Path commit = getCommitPath(version);
    Files.writeString(
        commit,
        Files.readString(commit)
            .replaceFirst("\"timestamp\":\\d+", "\"timestamp\":" + time.toEpochMilli()));
  }

  @Test
  void readsVersionByNumberAndTime() throws IOException {
    runScript("ALTER TABLE t RENAME name TO label; ALTER TABLE t ADD n INT");
    for (int version = 0; version <= 2; version++) {
      setCommitTime(version, Instant.parse("2020-01-01T1%d:00:00Z".formatted(version)));
    }

    assertThat(
            readRows(
                "SELECT t.name FROM t FOR TIMESTAMP AS OF TIMESTAMP '2020-01-01 10:59:59.999999'"))
        .containsExactly("a", "b", "c");
    assertThat(
            readRows(
                "SELECT name FROM t FOR TIMESTAMP AS OF TIMESTAMP '2020-01-01 13:00:00+02:00'"))
        .hasSize(5);
    assertThat(
            readRows(
                "SELECT label FROM t LEFT JOIN t FOR VERSION AS OF '0' AS earlier USING (id) WHERE earlier.name IS NULL"))
        .containsExactly("d", "e");
    assertThat(
            tables.readRows(
                "CREATE TABLE t (n INT, p INT, id BIGINT)"
                    + OPTIONS
                    + "; SELECT * FROM t FOR VERSION AS OF 0"))
        .containsExactly("0,1", "0,2", "1,3");
    assertThat(tables.runTasks(TABLE + "DESCRIBE HISTORY t LIMIT 2").getRows())
        .map(row -> LocalTables.formatRow(row.subList(0, 3)))
        .containsExactly("2,2020-01-01T12:00:00Z,ALTER TABLE", "1,2020-01-01T11:00:00Z,APPEND");
  }

  @Test
  void writesEarlierVersionBackToItsTable() {
    runScript("DELETE FROM t WHERE id > 1");
    runScript("DELETE FROM t; INSERT INTO t SELECT * FROM t FOR VERSION AS OF 1 WHERE p = 1");

    assertThat(readRows("SELECT id FROM t")).containsExactly("3", "5");
  }

  @Test
  void refusesVersionWhoseFilesAreDeleted() throws IOException {
    runScript("DELETE FROM t WHERE id = 1");
    runScript("VACUUM t RETAIN 0 HOURS");

    assertThatThrownBy(() -> runScript("RESTORE t VERSION AS OF 1"))
        .hasMessageContaining("has been deleted");
    assertThatThrownBy(() -> readRows("SELECT * FROM t FOR VERSION AS OF 1"))
        .hasMessageContaining("is missing");
    Files.delete(getCommitPath(0));
    assertThatThrownBy(() -> readRows("SELECT * FROM t FOR VERSION AS OF 2"))
        .hasMessageContaining("no longer has the log files");
    assertThat(readRows("DESCRIBE HISTORY t")).hasSize(3);
    assertThat(readRows("SELECT id FROM t")).containsExactly("2", "3", "4", "5");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void vacuumErasesStatisticsOfDeletedRowWithTheExpiredLog(boolean hasVectors) throws IOException {
    if (hasVectors) {
      runScript(ENABLE_VECTORS);
    }
    runScript("INSERT INTO t VALUES (6, 'erased', 0), (7, 'kept', 0)");
    runScript("DELETE FROM t WHERE name = 'erased'");
    runScript("VACUUM t RETAIN 0 HOURS");
    assertThat(getCommitPath(0)).exists();

    tables.runScript(
        TABLE.replace("'t')", "'t', 'log.retention' = '0 s')") + "VACUUM t RETAIN 0 HOURS");

    long version = tables.readSnapshot("t").getVersion();
    try (Stream<Path> files = Files.list(requireNonNull(getCommitPath(0).getParent()))) {
      assertThat(
              files.map(file -> file.getFileName().toString()).filter(name -> name.startsWith("0")))
          .isNotEmpty()
          .allMatch(name -> name.startsWith("%020d.".formatted(version)));
    }
    assertThat(Files.readString(getCommitPath((int) version))).doesNotContain("erased");
    List<String> actions = new ArrayList<>();
    tables
        .readSnapshot("t")
        .getFiles()
        .forEachAction(action -> actions.add(action.createEntry().toString()));
    assertThat(actions).noneMatch(action -> action.contains("erased"));
    assertThat(readRows("SELECT id FROM t")).containsExactly("1", "2", "3", "4", "5", "7");
  }

  @ParameterizedTest
  @CsvSource({"''", "OPTIMIZE t;"})
  void vacuumErasesDroppedColumn(String optimization) throws IOException {
    runScript("INSERT INTO t VALUES (6, 'f', 2)");
    runScript("ALTER TABLE t DROP COLUMN name");
    runScript("ALTER TABLE t ADD COLUMN name VARCHAR");
    runScript("INSERT INTO t VALUES (7, 3, 'kept')");
    Set<String> files = tables.listFiles("t");
    runScript("VACUUM t");
    assertThat(tables.listFiles("t")).isEqualTo(files);

    runScript(optimization + "VACUUM t RETAIN 0 HOURS");

    assertThat(listStoredColumnNames()).contains("id").doesNotContain("name");
    assertThat(readRows("SELECT id, p, name FROM t"))
        .containsExactly(
            "1,0,null", "2,0,null", "3,1,null", "4,0,null", "5,1,null", "6,2,null", "7,3,kept");
    files = tables.listFiles("t");
    runScript("VACUUM t RETAIN 0 HOURS");
    assertThat(tables.listFiles("t")).isEqualTo(files);
  }

  @Test
  void vacuumErasesDroppedColumnBesideCorrection() throws IOException {
    runScript("ALTER TABLE t DROP COLUMN name");
    LocalJobRunner.JobResult optimization =
        tables.runTasks(TABLE + "OPTIMIZE t; VACUUM t RETAIN 0 HOURS");
    LocalJobRunner.JobResult vacuum = tables.runTasks(TABLE + "VACUUM t RETAIN 0 HOURS");
    runScript("DELETE FROM t WHERE id = 1");

    // The changed file shares its group with one that still has the column.
    assertConflict(optimization);
    tables.commitJob(vacuum);
    for (String uri : tables.listFiles("t")) {
      assertThat(readColumnNames(ObjectUris.toPath(uri))).doesNotContain("name");
    }
    assertThat(readRows("SELECT id FROM t")).containsExactly("2", "3", "4", "5");
  }

  @Test
  void vacuumErasesColumnThatWasDroppedWithoutColumnMapping() throws IOException {
    Path tableDirectory = tables.directory().resolve("t");
    DeltaRs.overwriteSchema(tableDirectory, "p = 1", "SELECT id, p FROM target WHERE p = 1");
    assertThat(listStoredColumnNames()).contains("name");

    runScript("VACUUM t RETAIN 0 HOURS");

    assertThat(listStoredColumnNames()).contains("id").doesNotContain("name");
    assertThat(readRows("SELECT * FROM t")).containsExactly("1,0", "2,0", "3,1", "4,0", "5,1");
    Set<String> files = tables.listFiles("t");
    runScript("VACUUM t RETAIN 0 HOURS");
    assertThat(tables.listFiles("t")).isEqualTo(files);
  }

  @Test
  void vacuumSkipsFooterOfDeletedFile() throws IOException {
    Set<String> files = tables.listFiles("t");
    Files.delete(ObjectUris.toPath(files.iterator().next()));

    runScript("VACUUM t RETAIN 0 HOURS");

    assertThat(tables.listFiles("t")).isEqualTo(files);
  }

  private List<String> listStoredColumnNames() throws IOException {
    try (Stream<Path> files = Files.walk(tables.directory().resolve("t"))) {
      return files
          .filter(file -> file.getFileName().toString().matches("part-.*\\.parquet"))
          .flatMap(file -> readColumnNames(file).stream())
          .toList();
    }
  }

  private List<String> readColumnNames(Path file) {
    return tables
        .runTasks(
            "CREATE TABLE f WITH ('connector' = 'filesystem', 'format' = 'parquet', 'path' = '%s'); DESCRIBE f"
                .formatted(file))
        .getRows()
        .stream()
        .map(row -> String.valueOf(row.getFirst()))
        .toList();
  }

  @Test
  void skipsFileByItsStatisticsInTheLog() throws IOException {
    runScript("INSERT INTO t VALUES (6, 'f', 0), (8, 'h', 0)");
    Files.writeString(
        getCommitPath(2),
        Files.readString(getCommitPath(2)).replace("\\\"id\\\":8", "\\\"id\\\":7"));

    assertThat(readRows("SELECT id FROM t WHERE id >= 7")).containsExactly("8");
    assertThat(readRows("SELECT id FROM t WHERE id > 7")).isEmpty();
  }

  @Test
  void optimizesTheGroupsThatConcurrentDeletionLeavesUnchanged() throws IOException {
    LocalJobRunner.JobResult job = tables.runTasks(TABLE + "OPTIMIZE t");
    runScript("DELETE FROM t WHERE id = 1");

    tables.commitJob(job);
    runScript("VACUUM t RETAIN 0 HOURS");

    assertThat(readRows("SELECT id FROM t")).containsExactly("2", "3", "4", "5");
    assertThat(tables.listStoredFiles("t")).hasSize(3);
  }

  @Test
  void failsVacuumThatWouldLeaveDeletedRows() {
    LocalJobRunner.JobResult job = runTasksBetweenDeletions("VACUUM t RETAIN 0 HOURS");
    runScript("ALTER TABLE t SET ('delta.enableDeletionVectors' = 'false')");

    assertConflict(job);
  }

  @ParameterizedTest
  @CsvSource({"4, true", "1, false"})
  void failsVacuumOnlyIfConcurrentOptimizeCopiesEarlierDeletion(
      int deletedId, boolean isDeletedFirst) {
    runScript(ENABLE_VECTORS);
    Runnable optimization = tables.stageJob(tables.runTasks(TABLE + "OPTIMIZE t"));
    String deletion = "DELETE FROM t WHERE id = " + deletedId;
    if (isDeletedFirst) {
      runScript(deletion);
    }
    LocalJobRunner.JobResult vacuum = tables.runTasks(TABLE + "VACUUM t RETAIN 0 HOURS");
    if (!isDeletedFirst) {
      runScript(deletion);
    }
    optimization.run();

    if (isDeletedFirst) {
      assertConflict(vacuum);
    } else {
      tables.commitJob(vacuum);
    }
    assertThat(readRows("SELECT id FROM t")).hasSize(4).doesNotContain(String.valueOf(deletedId));
  }

  @Test
  void erasesRowOfChangeFileWhoseCommitHasExpired() throws IOException {
    runScript(
        "ALTER TABLE t SET ('delta.enableChangeDataFeed' = 'true', 'delta.checkpointInterval' = '1')");
    runScript("UPDATE t SET name = 'z' WHERE id = 1");
    tables.runScript(
        TABLE.replace("'t')", "'t', 'log.retention' = '0 ms')")
            + "INSERT INTO t VALUES (6, 'f', 0)");
    assertThat(getCommitPath(3)).doesNotExist();

    runScript("DELETE FROM t WHERE id = 1");
    runScript("VACUUM t RETAIN 0 HOURS");

    assertThat(readStoredIds()).containsExactly("2", "3", "4", "5", "6");
  }

  @Test
  void vacuumErasesEarlierDeletionAndKeepsConcurrentOne() throws IOException {
    tables.commitJob(runTasksBetweenDeletions("VACUUM t RETAIN 0 HOURS"));

    assertThat(readRows("SELECT id FROM t")).containsExactly("3", "4", "5");
    assertThat(readStoredIds()).containsExactly("2", "3", "4", "5");
  }

  @Test
  void optimizeDoesNotStoreRowThatConcurrentVacuumHasErased() throws IOException {
    runScript(ENABLE_VECTORS);
    Runnable commit = tables.stageJob(tables.runTasks(TABLE + "OPTIMIZE t"));
    runScript("DELETE FROM t WHERE id = 1");
    runScript("VACUUM t RETAIN 0 HOURS");
    commit.run();

    assertThat(readStoredIds()).containsOnly("2", "3", "4", "5");
  }

  @Test
  void repeatsUpsertWhoseFilesVacuumDeletesDuringItsCommit() {
    LocalJobRunner.JobResult job =
        tables.runTasks(
            "CREATE TABLE t (id INT PRIMARY KEY, name STRING, p INT) PARTITIONED BY (p)"
                + OPTIONS
                + "; INSERT INTO t VALUES (1, 'z', 0)");
    List<ByteString> writes =
        job.sinkInputs().stream()
            .flatMap(input -> tables.stageRows("upsert", input).stream())
            .toList();
    // The committer reads its writes after its snapshot.
    Supplier<List<ByteString>> writesAfterVacuum =
        Suppliers.memoize(
            () -> {
              runScript("OPTIMIZE t; VACUUM t RETAIN 0 HOURS");
              return writes;
            });

    try (SinkCommitter committer =
        tables.createSink(job.plan().getSinks(0)).createCommitter(LocalTables.TOKEN)) {
      committer.publishCommit(
          new SinkCommit("upsert", 1, false, () -> writesAfterVacuum.get().iterator()));
    }
    assertThat(readRows("SELECT name FROM t")).containsExactly("b", "c", "d", "e", "z");
  }

  /** Deletes the ids 1 and 2 from one file, before and after the tasks of {@code script}. */
  private LocalJobRunner.JobResult runTasksBetweenDeletions(String script) {
    runScript(ENABLE_VECTORS);
    runScript("OPTIMIZE t");
    runScript("DELETE FROM t WHERE id = 1");
    LocalJobRunner.JobResult job = tables.runTasks(TABLE + script);
    runScript("DELETE FROM t WHERE id = 2");
    return job;
  }

  private List<String> readStoredIds() throws IOException {
    return tables.listStoredFiles("t").stream()
        .filter(file -> file.toString().endsWith(".parquet"))
        .flatMap(
            file ->
                tables
                    .readRows(
                        "CREATE TABLE f (id INT) WITH ('connector' = 'filesystem', 'format' = 'parquet', 'path' = '%s'); TABLE f"
                            .formatted(file))
                    .stream())
        .sorted()
        .toList();
  }

  @Test
  void vacuumDeletesOnlyExpiredFilesOfTheTable() throws IOException {
    runScript("DELETE FROM t WHERE id = 1");
    tables.runScript("CREATE TABLE n" + OPTIONS.replace("'t'", "'t/p=7'") + " AS SELECT 1 AS id");
    List<String> expiredNames =
        List.of(
            "old.parquet",
            "job-1/p=0/part-1.parquet",
            "_change_data/cdc.parquet",
            "ab/deletion_vector_1.bin");
    for (String name :
        Iterables.concat(
            expiredNames,
            List.of(
                "notes.txt",
                "export/part-1.parquet",
                "eu/part-1.parquet",
                "_hidden.parquet",
                "recent.parquet"))) {
      Path file = tables.directory().resolve("t").resolve(name);
      Files.createDirectories(file.getParent());
      Files.createFile(file);
    }
    List<Path> files = tables.listStoredFiles("t");
    for (Path file : files) {
      Files.setLastModifiedTime(
          file,
          FileTime.from(
              Instant.now().minus(Duration.ofDays(file.endsWith("recent.parquet") ? 6 : 8))));
    }
    List<Path> keptFiles =
        files.stream().filter(file -> expiredNames.stream().noneMatch(file::endsWith)).toList();

    runScript("VACUUM t RETAIN 200 HOURS");
    assertThat(tables.listStoredFiles("t")).containsExactlyInAnyOrderElementsOf(files);
    runScript("VACUUM t");
    assertThat(tables.listStoredFiles("t")).containsExactlyInAnyOrderElementsOf(keptFiles);
    runScript("ALTER TABLE t SET ('delta.deletedFileRetentionDuration' = 'interval 0 hours')");
    runScript("VACUUM t");
    assertThat(tables.listStoredFiles("t"))
        .hasSize(keptFiles.size() - 1)
        .anyMatch(file -> file.endsWith("recent.parquet"));
    assertThat(readRows("SELECT id FROM t")).containsExactly("2", "3", "4", "5");
  }

  @Test
  void vacuumKeepsAndReportsOldFilesThatAnotherJobMayCommit() throws IOException {
    Path file =
        Files.createDirectory(tables.directory().resolve("t/job-abandoned"))
            .resolve("part-1.parquet");
    Files.setLastModifiedTime(Files.createFile(file), FileTime.fromMillis(0));
    LocalJobRunner.SinkInput planned =
        Iterables.getOnlyElement(tables.runTasks(TABLE + "VACUUM t").sinkInputs());
    SinkDefinition sink =
        planned.node().getSink().toBuilder().addRetainedJobIds("abandoned").build();
    LocalJobRunner.SinkInput input =
        new LocalJobRunner.SinkInput(
            planned.node().toBuilder().setSink(sink).build(), planned.batches());
    SinkCommit commit = new SinkCommit("vacuum", 1, false, tables.stageRows("vacuum", input));

    try (SinkCommitter committer = tables.createSink(sink).createCommitter(LocalTables.TOKEN)) {
      committer.publishCommit(commit);
      assertThat(committer.deleteExpiredFiles(commit))
          .singleElement()
          .asString()
          .contains("[abandoned]");
    }
    assertThat(file).exists();
    runScript("VACUUM t");
    assertThat(file).doesNotExist();
  }

  @Test
  void refusesRestoreOfExpiredFile() {
    String table = "CREATE TABLE e WITH ('connector' = 'delta', 'path' = 'e');";
    String expiringTable = table.replace(");", ", 'vacuum.retention' = '1ms');");
    tables.runScript(table + "INSERT INTO e SELECT 1 AS id");
    tables.runScript(table + "INSERT OVERWRITE e SELECT 2 AS id");

    assertThatThrownBy(() -> tables.runScript(expiringTable + "RESTORE TABLE e TO VERSION AS OF 0"))
        .hasMessageContaining("has expired");
    tables.runScript(expiringTable + "INSERT OVERWRITE e SELECT * FROM e FOR VERSION AS OF 0");

    assertThat(tables.readRows(table + "SELECT * FROM e")).containsExactly("1");
  }

  @Test
  void refusesRestoreDuringVacuum() {
    Set<String> pinNames = new HashSet<>();
    TablePins pins =
        new TablePins() {
          @Override
          public void pinTable(String name) {
            pinNames.add(name);
          }

          @Override
          public OptionalLong findOldestPinMillis(String name) {
            return pinNames.contains(name) ? OptionalLong.of(0) : OptionalLong.empty();
          }
        };
    ConnectorContext context = LocalJobRunner.createContext(tables.directory()).withPins(pins);
    SinkDefinition restore =
        tables.runTasks(TABLE + "RESTORE t VERSION AS OF 0").plan().getSinks(0);
    SinkCommit commit = new SinkCommit("restore", 1, false, List.of());

    try (SinkCommitter committer =
        new ConnectorRegistry(context).createSink(restore).createCommitter(LocalTables.TOKEN)) {
      committer.verifyCommit(commit);
      var _ =
          ScriptPlanner.planScript(
              new ScriptRequest(
                  "vacuum", TABLE + "VACUUM t", Map.of(), tables.directory().toString(), 0),
              context);
      assertThatThrownBy(() -> committer.verifyCommit(commit))
          .hasMessageContaining("unfinished VACUUM");
    }
  }

  private void assertConflict(LocalJobRunner.JobResult job) {
    long version = tables.readSnapshot("t").getVersion();
    assertThatThrownBy(() -> tables.commitJob(job))
        .isInstanceOfSatisfying(
            KeelsonException.class,
            error -> assertThat(error.getErrorCode()).isEqualTo(ErrorCode.SINK_CONFLICT));
    assertThat(tables.readSnapshot("t").getVersion()).isEqualTo(version);
  }

  private Path getCommitPath(long version) {
    return tables.directory().resolve("t/_delta_log/%020d.json".formatted(version));
  }

  private void runScript(String statements) {
    tables.runScript(TABLE + statements);
  }

  private List<String> readRows(String query) {
    return tables.readRows("CREATE TABLE t" + OPTIONS + ";" + query);
  }
}
