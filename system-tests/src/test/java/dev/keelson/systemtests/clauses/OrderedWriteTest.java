package dev.keelson.systemtests.clauses;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.SubmitJobRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each sink writes the rows of many tasks in the order of the statement's ORDER BY. */
@Timeout(180)
class OrderedWriteTest {
  private static final int ROW_COUNT = 30_000;

  /** More than ten tasks, so that their indexes have different numbers of digits. */
  private static final String NUMBERS =
      """
      SET 'batch.shuffle.partitions' = '13';
      SET 'batch.scan.max-task-rows' = '5000';
      CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '%d');
      """
          .formatted(ROW_COUNT);

  private static final List<String> DESCENDING_IDS =
      IntStream.range(0, ROW_COUNT).mapToObj(Integer::toString).toList().reversed();

  /** Hex digits that do not compress, so that only some tasks' writes exceed the inline limit. */
  private static final String UNEVEN_TEXT =
      "CASE WHEN id / 5000 % 2 = 1 THEN SHA256(CAST(id AS VARCHAR)) END";

  @TempDir static Path directory;
  private static ConnectorCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new ConnectorCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void sortsFilesByName() throws IOException {
    Path output = exportQuery("sorted", "", "SELECT id FROM numbers ORDER BY -id");

    assertThat(listFiles(output, ".csv")).hasSizeGreaterThan(10);
    assertThat(readCsvIds(output)).isEqualTo(DESCENDING_IDS);
  }

  @Test
  void sortsEachPartitionWithoutWritingItFromEveryTask() throws IOException {
    Path output =
        exportQuery(
            "partitioned",
            "PARTITIONED BY (p)",
            "SELECT id, id % 3 AS p FROM numbers ORDER BY id DESC");

    assertThat(listFiles(output, ".csv")).hasSizeBetween(11, 13 + 2);
    assertThat(readCsvIds(output.resolve("p=1")))
        .isEqualTo(DESCENDING_IDS.stream().filter(id -> Integer.parseInt(id) % 3 == 1).toList());
  }

  @Test
  void sortsEachOfSeveralInsertsIntoDeltaTable() throws IOException {
    Path table = directory.resolve("delta");
    runScript(
        """
        CREATE TABLE t (id INT) WITH ('connector' = 'delta', 'path' = '%s');
        INSERT INTO t SELECT id FROM numbers WHERE id >= 20000 ORDER BY CAST(id AS VARCHAR) DESC;
        INSERT INTO t VALUES (19999);
        INSERT INTO t SELECT id FROM numbers WHERE id < 19999 ORDER BY -id
        """
            .formatted(table));

    List<String> ids = new ArrayList<>();
    for (Path file : listFiles(table, ".parquet")) {
      Path copy = Files.copy(file, directory.resolve(file.getFileName()));
      ids.addAll(
          readStoredIds(
              "'connector' = 'filesystem', 'format' = 'parquet', 'path' = '%s'".formatted(copy)));
    }
    assertThat(ids).isEqualTo(DESCENDING_IDS);
  }

  @ParameterizedTest
  @CsvSource({"appended, ''", "upserted, PRIMARY KEY"})
  void assignsSerialNumbersInOrder(String name, String constraint) throws SQLException {
    cluster.executeInPostgres(
        "CREATE TABLE %s (id BIGINT %s, note TEXT, n SERIAL)".formatted(name, constraint));
    String options = cluster.formatPostgresOptions(name);

    insertDescendingRows(constraint, options);

    assertThat(
            queryColumn("CREATE TABLE t WITH (%s); SELECT id FROM t ORDER BY n".formatted(options)))
        .isEqualTo(DESCENDING_IDS);
  }

  @ParameterizedTest
  @CsvSource({"appended, ''", "upserted, PRIMARY KEY"})
  void sendsRecordsInOrder(String name, String constraint) {
    String options = cluster.createTopic(name);

    insertDescendingRows(constraint, options);

    assertThat(readStoredIds(options + ", 'scan.bounded.mode' = 'latest-offset'"))
        .isEqualTo(DESCENDING_IDS);
  }

  private static void insertDescendingRows(String constraint, String options) {
    runScript(
        "CREATE TABLE t (id BIGINT NOT NULL %s, note VARCHAR) WITH (%s); INSERT INTO t SELECT id, %s FROM numbers GROUP BY id ORDER BY id DESC"
            .formatted(constraint, options, UNEVEN_TEXT));
  }

  private static Path exportQuery(String name, String partitioning, String query) {
    Path output = directory.resolve(name);
    runScript(
        "CREATE TABLE t %s WITH ('connector' = 'filesystem', 'format' = 'csv', 'path' = '%s') AS %s"
            .formatted(partitioning, output, query));
    return output;
  }

  private static void runScript(String statements) {
    cluster.getRunner().runJob(SubmitJobRequest.forScript(NUMBERS + statements));
  }

  private static List<String> readStoredIds(String options) {
    return queryColumn("CREATE TABLE t (id INT) WITH (%s); SELECT id FROM t".formatted(options));
  }

  private static List<String> queryColumn(String script) {
    return cluster.getRunner().runQuery(script).stream().map(List::getFirst).toList();
  }

  private static List<Path> listFiles(Path root, String suffix) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(path -> path.toString().endsWith(suffix)).sorted().toList();
    }
  }

  private static List<String> readCsvIds(Path root) throws IOException {
    List<String> ids = new ArrayList<>();
    for (Path file : listFiles(root, ".csv")) {
      Files.readAllLines(file).stream().filter(line -> !line.equals("id")).forEach(ids::add);
    }
    return ids;
  }
}
