package dev.keelson.planner.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.testservices.DeltaRs;
import dev.keelson.testservices.SparkSql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the changes that a table with 'source.monitor-interval' emits with the table's rows. */
class DeltaStreamModelTest {
  private static final String OPTIONS = "'connector' = 'delta', 'path' = 't'";

  @TempDir Path directory;

  private LocalTables tables;
  private String partitioning = "";

  @BeforeEach
  void createTables() {
    tables = new LocalTables(directory);
  }

  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("random.first-seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("random.queries", 2));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void equalsTableAfterRandomCommits(long seed) {
    Random random = new Random(seed);
    createTable(
        seed % 4 == 0 || seed % 4 == 3 ? "PARTITIONED BY (p)" : "",
        ", 'delta.checkpointInterval' = '3', 'delta.enableDeletionVectors' = '%s'"
            .formatted(seed % 2 == 0),
        40);
    DeltaStreamFollower follower = new DeltaStreamFollower(directory, seed, "v", "p");
    DeltaStreamFollower counter = new DeltaStreamFollower(directory, seed);
    for (int index = 0; index < 16; index++) {
      String condition = "id %% %d = %d".formatted(3 + random.nextInt(5), random.nextInt(3));
      runScript(
          switch (random.nextInt(8)) {
            case 0, 1 -> "INSERT INTO t " + selectRows(random.nextInt(30));
            case 2 -> "DELETE FROM t WHERE " + condition;
            case 3, 4 -> "UPDATE t SET v = v + 1, p = 1 WHERE " + condition;
            case 5 -> "INSERT OVERWRITE t " + selectRows(1 + random.nextInt(20));
            default -> "OPTIMIZE t";
          });
      if (index % 4 == 3) {
        follower.catchUp();
        counter.catchUp();
        assertThat(follower.listRows())
            .containsExactlyInAnyOrderElementsOf(runScript("SELECT v, p FROM t"))
            .hasSameSizeAs(counter.listRows());
      }
    }
  }

  @Test
  void emitsOnlyTheRowsOfChangedDeletionVectorsAndNothingForCompaction() {
    createTable("", ", 'delta.enableDeletionVectors' = 'true'", 10_000);
    DeltaStreamFollower follower = new DeltaStreamFollower(directory, 1, "id", "v");
    assertThat(follower.catchUp()).isEqualTo(10_000);

    runScript("DELETE FROM t WHERE id = 9000");
    assertThat(follower.catchUp()).isEqualTo(1);
    runScript("UPDATE t SET v = -1 WHERE id IN (5, 5000)");
    assertThat(follower.catchUp()).isEqualTo(4);
    runScript("RESTORE TABLE t TO VERSION AS OF 0");
    assertThat(follower.catchUp()).isEqualTo(5);
    runScript("INSERT INTO t " + selectRows(1));
    runScript("OPTIMIZE t");
    assertThat(follower.catchUp()).isEqualTo(1);
    assertThat(follower.listRows())
        .isEqualTo(runScript("SELECT id, v FROM t").stream().sorted().toList());
  }

  @Test
  void deletesNoRowInTheRangeThatInsertsIt() {
    createTable("", "", 4);
    DeltaStreamFollower follower = new DeltaStreamFollower(directory, 1, "id");
    runScript("INSERT INTO t VALUES (100, 0, 0)");
    runScript("OPTIMIZE t");
    runScript("DELETE FROM t WHERE id <> 1");

    follower.catchUp();

    assertThat(follower.listRows()).containsExactly("1");
  }

  @Test
  void findsSizeAndPartitionOfFileThatRemoveActionDoesNotDescribe() throws IOException {
    createTable("PARTITIONED BY (p)", "", 4);
    DeltaStreamFollower follower = new DeltaStreamFollower(directory, 1, "id", "p");
    runScript("DELETE FROM t WHERE p <> 2");
    Path commit = directory.resolve("t/_delta_log/%020d.json".formatted(1));
    Files.writeString(
        commit, Files.readString(commit).replaceAll(",\"extendedFileMetadata\".*", "}}"));
    Files.delete(directory.resolve("t/_delta_log/_keelson_commits"));

    follower.catchUp();

    assertThat(commit).content().contains("remove").doesNotContain("partitionValues");
    assertThat(follower.listRows()).containsExactly("2,2");
  }

  @Test
  void followsOtherColumnsButFailsIfReadColumnIsReplaced() {
    createTable("", ", 'delta.columnMapping.mode' = 'name'", 2);
    DeltaStreamFollower ids = new DeltaStreamFollower(directory, 1, "id");
    DeltaStreamFollower values = new DeltaStreamFollower(directory, 1, "v");
    runScript("ALTER TABLE t DROP COLUMN v; ALTER TABLE t ADD COLUMN v BIGINT");
    runScript("DELETE FROM t WHERE id = 0");

    ids.catchUp();

    assertThat(ids.listRows()).containsExactly("1");
    assertThatThrownBy(values::catchUp)
        .hasMessageContaining("version 1 drops, renames or retypes column v");
  }

  @Test
  void followsColumnThatGainsAField() {
    tables.runScript(
        "CREATE TABLE t WITH (%s) AS SELECT 1 AS id, CAST(ROW(1, 2) AS ROW<a INT, b INT>) AS r"
            .formatted(OPTIONS));
    DeltaStreamFollower rows = new DeltaStreamFollower(directory, 1, "r");
    rows.catchUp();
    String row = rows.listRows().getFirst();
    String tableName = SparkSql.formatDeltaTableName(directory.resolve("t"));

    var _ = SparkSql.runStatement("ALTER TABLE %s ADD COLUMN r.c INT FIRST".formatted(tableName));
    var _ =
        SparkSql.runStatement(
            "INSERT INTO %s SELECT 2, named_struct('c', 9, 'a', 1, 'b', 2)".formatted(tableName));
    rows.catchUp();

    assertThat(rows.listRows()).containsExactly(row, row);
  }

  /** delta-rs 1.5 removes the file without its vector, so the file stays beside its copy. */
  @Test
  void failsAtCompactionThatIgnoresADeletionVector() throws IOException {
    createTable("", ", 'delta.enableDeletionVectors' = 'true'", 3);
    runScript("DELETE FROM t WHERE id = 0");
    DeltaStreamFollower ids = new DeltaStreamFollower(directory, 1, "id");
    ids.catchUp();
    DeltaSnapshot snapshot = tables.readSnapshot("t");
    StringBuilder commit = new StringBuilder();
    snapshot
        .getFiles()
        .forEachFile(
            file -> {
              ObjectNode removal = file.createRemoveEntry(false, false);
              removal.withObjectProperty("remove").remove("deletionVector");
              commit.append(removal).append('\n');
            });
    Files.writeString(
        directory.resolve("t/_delta_log/%020d.json".formatted(snapshot.getVersion() + 1)), commit);

    assertThatThrownBy(ids::catchUp).hasMessageContaining("without its deletion vector");
  }

  @Test
  void failsIfReadFieldIsRenamed() {
    tables.runScript(
        "CREATE TABLE t WITH (%s, 'delta.columnMapping.mode' = 'name') AS SELECT 1 AS id, CAST(ROW(1, 2) AS ROW<a INT, b INT>) AS r"
            .formatted(OPTIONS));
    DeltaStreamFollower ids = new DeltaStreamFollower(directory, 1, "id");
    DeltaStreamFollower rows = new DeltaStreamFollower(directory, 1, "r");

    var _ =
        SparkSql.runStatement(
            "ALTER TABLE %s RENAME COLUMN r.a TO c"
                .formatted(SparkSql.formatDeltaTableName(directory.resolve("t"))));

    assertThat(ids.catchUp()).isEqualTo(1);
    assertThatThrownBy(rows::catchUp)
        .hasMessageContaining("version 1 drops, renames or retypes column r or one of its fields");
  }

  /** Known issue L60. */
  @Test
  void failsIfAnotherEngineHasDeletedTheLogOfAnUnreadVersion() throws IOException {
    createTable("", "", 2);
    DeltaStreamFollower follower = new DeltaStreamFollower(directory, 1, "id");
    follower.catchUp();
    runScript("INSERT INTO t " + selectRows(1));
    runScript("INSERT INTO t " + selectRows(1));
    DeltaRs.createCheckpoint(directory.resolve("t"));

    for (int version = 0; version < 2; version++) {
      Files.delete(directory.resolve("t/_delta_log/%020d.json".formatted(version)));
    }

    assertThatThrownBy(follower::catchUp).hasMessageContaining("no longer has version");
  }

  @Test
  void failsAtPartitionTimeWithoutZone() {
    tables.runScript(
        "CREATE TABLE t (id INT, p TIMESTAMP_LTZ) PARTITIONED BY (p) WITH (%s); INSERT INTO t VALUES (1, TIMESTAMP '2027-01-01 10:00:00')"
            .formatted(OPTIONS));
    DeltaStreamFollower ids = new DeltaStreamFollower(directory, 1, "id");
    DeltaStreamFollower times = new DeltaStreamFollower(directory, 1, "p");
    assertThat(times.catchUp()).isEqualTo(1);

    DeltaRs.appendRows(directory.resolve("t"), "SELECT * FROM target");

    assertThat(ids.catchUp()).isEqualTo(2);
    assertThatThrownBy(times::catchUp).hasMessageContaining("without a time zone");
  }

  @Test
  void failsIfTableIsCreatedAgain() throws IOException {
    createTable("", "", 2);
    DeltaStreamFollower follower = new DeltaStreamFollower(directory, 1, "id");
    follower.catchUp();
    Files.move(directory.resolve("t"), directory.resolve("former"));
    assertThatThrownBy(follower::catchUp).hasMessageContaining("no longer has version 0");

    createTable("", "", 3);
    runScript("INSERT INTO t " + selectRows(1));

    assertThatThrownBy(follower::catchUp).hasMessageContaining("was created again");
  }

  private void createTable(String partitioning, String options, int rowCount) {
    this.partitioning = partitioning;
    tables.runScript(
        defineNumbers()
            + "CREATE TABLE t %s WITH (%s%s) AS %s"
                .formatted(partitioning, OPTIONS, options, selectRows(rowCount)));
  }

  private List<String> runScript(String statement) {
    String script =
        defineNumbers()
            + "CREATE TABLE t %s WITH (%s); %s".formatted(partitioning, OPTIONS, statement);
    if (statement.startsWith("SELECT")) {
      return LocalJobRunner.runScript(script, directory).getRows().stream()
          .map(LocalTables::formatRow)
          .toList();
    }
    tables.runScript(script);
    return List.of();
  }

  private static String defineNumbers() {
    return "CREATE TABLE numbers WITH ('connector' = 'range', 'start' = '0', 'end' = '10000');";
  }

  private static String selectRows(int rowCount) {
    return "SELECT x AS id, x % 5 AS v, x % 3 AS p FROM numbers AS n (x) WHERE x < " + rowCount;
  }
}
