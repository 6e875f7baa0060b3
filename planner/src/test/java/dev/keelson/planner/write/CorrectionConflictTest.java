package dev.keelson.planner.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.storage.ObjectUris;
import dev.keelson.testservices.DeltaRs;
import dev.keelson.testservices.SparkSql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Other writers commit to a table after a correction has read it, and before that commits. */
@Timeout(60)
class CorrectionConflictTest {
  private static final String TABLE =
      "CREATE TABLE t (id INT, day INT) PARTITIONED BY (day) WITH ('connector' = 'delta', 'path' = 't');";

  private LocalTables tables;
  private SinkCommitter stream;
  private int streamCommitCount;

  /** The first case would otherwise spend most of its timeout on the start of Spark. */
  @BeforeAll
  static void startSpark() {
    var _ = SparkSql.runStatement("SELECT 1");
  }

  @BeforeEach
  void createTable(@TempDir Path directory) {
    tables = new LocalTables(directory);
    tables.runScript(TABLE + "INSERT INTO t VALUES (-1, 1), (-2, 1), (-3, 2), (-4, 2)");
    stream = createStreamCommitter();
  }

  @AfterEach
  void closeStream() {
    stream.close();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "3, false", "2, true"})
  void commitsAfterAppendsAndCompactionsOfStream(int compactionCount, boolean hasDeletionVectors) {
    if (hasDeletionVectors) {
      tables.runScript(TABLE + "ALTER TABLE t SET ('delta.enableDeletionVectors' = 'true')");
    }
    IntStream.range(0, 5).forEach(_ -> appendStreamRow());
    LocalJobRunner.JobResult deletion = tables.runTasks(TABLE + "DELETE FROM t WHERE id % 2 = 0");
    appendStreamRow();
    IntStream.range(0, compactionCount).forEach(_ -> appendUntilCompaction());

    tables.commitJob(deletion);
    Path table = tables.directory().resolve("t");
    List<List<String>> rows = readIds().stream().map(id -> List.of(id.toString())).toList();
    assertThat(DeltaRs.runQuery(table, "SELECT id FROM target"))
        .containsExactlyInAnyOrderElementsOf(rows);
    assertThat(SparkSql.runStatement("SELECT id FROM " + SparkSql.formatDeltaTableName(table)))
        .containsExactlyInAnyOrderElementsOf(rows);
    appendUntilCompaction();

    assertThat(readIds())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(-4, streamCommitCount)
                .filter(id -> id > 5 || id % 2 != 0)
                .boxed()
                .toList());
  }

  @Test
  void failsSecondOfTwoMergesThatInsertOneKey() {
    String merge =
        TABLE
            + "MERGE INTO t USING (VALUES (7, %d)) s (id, day) ON t.id = s.id WHEN NOT MATCHED THEN INSERT *";
    LocalJobRunner.JobResult second = tables.runTasks(merge.formatted(8));
    tables.runScript(merge.formatted(9));

    assertThatThrownBy(() -> tables.commitJob(second))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SINK_CONFLICT);
    assertThat(readIds()).containsOnlyOnce(7);
  }

  @Test
  void letsStreamResumeAfterLogOfDeletionHasExpired() throws IOException {
    appendStreamRow();
    stream.close();
    tables.runScript(TABLE + "DELETE FROM t WHERE id = 1");
    // The deletion of the expired file causes a checkpoint.
    tables.runScript(
        TABLE.replace("'t')", "'t', 'vacuum.retention' = '1 ms')")
            + "INSERT INTO t VALUES (-5, 2)");
    for (long version = tables.readSnapshot("t").getVersion() - 1; version >= 0; version--) {
      Files.delete(getCommitPath(version));
    }

    stream = createStreamCommitter();
    appendStreamRow();

    assertThat(readIds()).containsExactlyInAnyOrder(-5, -4, -3, -2, -1, 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE id = -2",
        "UPDATE t SET day = 1, id = -1 WHERE id = -3",
        "INSERT OVERWRITE t VALUES (-1, 1)",
        "INSERT INTO t SELECT * FROM t",
        "CREATE OR REPLACE TABLE t WITH ('connector' = 'delta', 'path' = 't') AS SELECT 1 AS id"
      })
  void failsAfterChangeOfScannedPartition(String concurrentScript) {
    LocalJobRunner.JobResult deletion =
        tables.runTasks(TABLE + "DELETE FROM t WHERE day = 1 AND id = -1");
    tables.runScript(TABLE + concurrentScript);

    assertConflict(deletion);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      RESTORE TABLE t TO VERSION AS OF 0 | INSERT INTO t VALUES (9, 9, 9)
      RESTORE TABLE t TO VERSION AS OF 0 | UPDATE t SET n = 9
      ALTER TABLE t DROP COLUMN n        | INSERT INTO t VALUES (9, 9, 9)
      """)
  void failsCommandThatWouldRemoveValuesWhichItsScriptHasNotCopied(
      String command, String concurrentScript) {
    String table = TABLE.replace("day INT", "day INT, n INT");
    tables.runScript(TABLE + "ALTER TABLE t ADD n INT");
    LocalJobRunner.JobResult copyingJob =
        tables.runTasks(
            table
                + "CREATE TABLE copy WITH ('connector' = 'delta', 'path' = 'copy') AS TABLE t;"
                + command);
    LocalJobRunner.JobResult blindJob = tables.runTasks(table + command);
    tables.runScript(table + concurrentScript);

    assertConflict(copyingJob);
    tables.commitJob(blindJob);
  }

  @Test
  void failsSecondOfTwoLoadsOfEmptyPartition() {
    String load = TABLE + "INSERT OVERWRITE t PARTITION (day = 3) VALUES (7)";
    LocalJobRunner.JobResult secondLoad = tables.runTasks(load);
    tables.runScript(load);

    assertConflict(secondLoad);
  }

  @Test
  void failsAfterChangeOfPartitionThatSubqueryReads() {
    LocalJobRunner.JobResult deletion =
        tables.runTasks(
            TABLE + "DELETE FROM t WHERE day = 1 AND EXISTS (SELECT 1 FROM t WHERE day = 2)");
    tables.runScript(
        TABLE + "DELETE FROM t WHERE day = 2 AND EXISTS (SELECT 1 FROM t WHERE day = 1)");

    assertConflict(deletion);
  }

  @Test
  void commitsCorrectionsOfDifferentPartitions() {
    List<LocalJobRunner.JobResult> jobs =
        Stream.of(
                "DELETE FROM t WHERE day = 1 AND id = -1",
                "INSERT OVERWRITE t PARTITION (day = 2) VALUES (7)",
                "INSERT INTO t REPLACE WHERE day = 3 VALUES (8, 3)")
            .map(script -> tables.runTasks(TABLE + script))
            .toList();

    jobs.forEach(tables::commitJob);

    assertThat(readIds()).containsExactlyInAnyOrder(-2, 7, 8);
  }

  @Test
  void failsAfterOtherEngineHasMovedRowsOfAffectedFile() throws IOException {
    LocalJobRunner.JobResult affected = tables.runTasks(TABLE + "DELETE FROM t WHERE id = -1");
    LocalJobRunner.JobResult unaffected = tables.runTasks(TABLE + "DELETE FROM t WHERE id = -3");
    List<FileAction> files = new ArrayList<>();
    tables.readSnapshot("t").getFiles().forEachFile(files::add);
    FileAction file =
        files.stream().filter(action -> action.uri().contains("day=1")).findFirst().orElseThrow();
    Files.copy(ObjectUris.toPath(file.uri()), tables.directory().resolve("t/moved.parquet"));
    Files.writeString(
        getCommitPath(1),
        "{\"commitInfo\":{\"operation\":\"OPTIMIZE\"}}\n%s\n{\"add\":%s}\n"
            .formatted(
                file.createRemoveEntry(false, false),
                file.action()
                    .<ObjectNode>deepCopy()
                    .put("path", "moved.parquet")
                    .put("dataChange", false)));

    assertConflict(affected);
    tables.commitJob(unaffected);
    assertThat(readIds()).containsExactlyInAnyOrder(-1, -2, -4);
  }

  private void assertConflict(LocalJobRunner.JobResult job) {
    Set<String> files = tables.listFiles("t");
    assertThatThrownBy(() -> tables.commitJob(job))
        .isInstanceOfSatisfying(
            KeelsonException.class,
            error -> assertThat(error.getErrorCode()).isEqualTo(ErrorCode.SINK_CONFLICT));
    assertThat(tables.listFiles("t")).isEqualTo(files);
  }

  private SinkCommitter createStreamCommitter() {
    SinkDefinition append =
        tables.runTasks(TABLE + "INSERT INTO t VALUES (0, 1)").plan().getSinks(0);
    return tables.createSink(append).createCommitter(LocalTables.TOKEN);
  }

  /** Commits a row whose id is the commit's sequence number. */
  private void appendStreamRow() {
    LocalJobRunner.JobResult rows =
        tables.runTasks(TABLE + "INSERT INTO t VALUES (%d, 1)".formatted(++streamCommitCount));
    stream.publishCommit(
        new SinkCommit(
            "stream",
            streamCommitCount,
            true,
            tables.stageRows("stream", rows.sinkInputs().getFirst())));
  }

  private void appendUntilCompaction() {
    int earlierFileCount;
    do {
      earlierFileCount = tables.listFiles("t").size();
      appendStreamRow();
    } while (tables.listFiles("t").size() > earlierFileCount);
  }

  private Path getCommitPath(long version) {
    return tables.directory().resolve("t/_delta_log/%020d.json".formatted(version));
  }

  private List<Integer> readIds() {
    return tables.readRows(TABLE + "SELECT id FROM t").stream().map(Integer::valueOf).toList();
  }
}
