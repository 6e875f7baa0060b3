package dev.keelson.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans statements that write an existing Delta table, and verifies their commits. */
class DeltaSinkPlanningTest {
  private static final String OPTIONS = " WITH ('connector' = 'delta', 'path' = 't');";
  private static final String TABLE =
      "CREATE TABLE t (id BIGINT, email VARCHAR, region VARCHAR) PARTITIONED BY (region)" + OPTIONS;

  private static final String OVERWRITE_WITH_VIEW =
      TABLE
          + "CREATE VIEW u(k, r) AS VALUES (2, 'b'), (8, 'a'), (9, 'absent'); INSERT OVERWRITE t ";

  private static final String KEEP_OPTION = "SET 'batch.overwrite.unwritten-partitions' = 'keep'";

  @TempDir Path directory;

  @BeforeEach
  void createTable() {
    commitRows(
        planSink(TABLE + "INSERT INTO t VALUES (1, 'x', 'a')"),
        List.of(List.of(1L, "kept", "a"), List.of(2L, "erased", "b")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t WHERE email <> 'erased'",
        "SELECT t.* FROM t JOIN (SELECT id, MIN(region) AS region FROM t GROUP BY id) f USING (id, region)",
        "SELECT * FROM t o WHERE region = (SELECT MIN(region) FROM t WHERE id = o.id)",
        "SELECT * FROM t WHERE (id, region) IN (SELECT id, region FROM t WHERE email <> 'erased')",
        "SELECT id, email, 'b' FROM t WHERE region = 'b' AND email <> 'erased'",
        "SELECT t.id, t.email, COALESCE(u.region, t.region) FROM t FULL JOIN (VALUES (9, 'a')) u (id, region) ON t.id = u.id WHERE t.email IS DISTINCT FROM 'erased'",
        "SELECT id, MIN(email), MIN(region) FROM t GROUP BY id",
        "SELECT * FROM t WHERE FALSE"
      })
  void refusesOverwriteThatFiltersOutPartition(String query) {
    SinkDefinition sink = planSink(TABLE + "INSERT OVERWRITE t " + query);

    assertThatThrownBy(() -> commitRows(sink, List.of(List.of(1L, "kept", "a"))))
        .hasMessageContaining("every row of partition region=b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t WHERE region = 'a' AND email <> 'erased'",
        "SELECT id, email, 'a' FROM t WHERE region = 'b' AND id > 0",
        "SELECT id, email, region || '-copy' FROM t WHERE id > 0",
        "SELECT * FROM t WHERE id > 0 AND region IN (SELECT region FROM t WHERE email = 'kept')",
        "SELECT * FROM t WHERE id > 0 AND region = (SELECT MIN(region) FROM t)",
        "SELECT u.id, t.email, u.region FROM (VALUES (1, 'a'), (3, 'a')) u (id, region) LEFT JOIN t USING (id, region)"
      })
  void acceptsOverwriteThatDoesNotRewritePartition(String query) {
    SinkDefinition sink = planSink(TABLE + "INSERT OVERWRITE t " + query);

    assertThatCode(() -> commitRows(sink, List.of(List.of(1L, "kept", "a"))))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          DATE_SUB(day, 7), shard; false
          DATE_ADD(day, -7), shard; false
          ADD_MONTHS(day, 1), shard; false
          TIMESTAMPADD(DAY, 1, day), shard; false
          day - INTERVAL '1' DAY, shard; false
          day + 2 * 7, shard; false
          day, 1 + shard; false
          day + 0, shard; true
          day + 1 - 1, shard; true
          DATE_SUB(day, 0), shard; true
          DATE_ADD(day, id - 1), shard; true
          DATE_ADD(day, id), shard; false
          LAST_DAY(day), shard; false
          CAST(day + INTERVAL '1' HOUR AS DATE), shard; true
          day, shard + 0; true
          day, 2 - shard; true
          """)
  void failsOnlyIfComputedValuesKeepPartition(String values, boolean keepsPartition) {
    String table =
        "CREATE TABLE s (id INT, day DATE, shard BIGINT) PARTITIONED BY (day, shard) WITH ('connector' = 'delta', 'path' = 's');";
    commitRows(
        planSink(table + "INSERT INTO s VALUES (1, DATE '2027-01-11', 1)"),
        List.of(List.of(1, LocalDate.of(2027, 1, 11), 1L)));

    Throwable failure =
        catchThrowable(
            () -> {
              LocalJobRunner.JobResult job =
                  LocalJobRunner.runScript(
                      table + "INSERT OVERWRITE s SELECT id, " + values + " FROM s WHERE id > 1",
                      directory);
              commitRows(job.plan().getSinks(0), List.of(List.of(2, LocalDate.of(2030, 1, 1), 1L)));
            });

    if (keepsPartition) {
      assertThat(failure).hasMessageContaining("every row of partition day=2027-01-11/shard=1");
    } else {
      assertThat(failure).isNull();
    }
  }

  @Test
  void treatsShiftAsCopyAlthoughNullKeepsItsPartition() {
    runAndCommit(TABLE + "INSERT INTO t VALUES (3, 'x', NULL)");
    String script = TABLE + "INSERT OVERWRITE t SELECT id, email, region || '-copy' FROM t WHERE ";

    assertThatThrownBy(() -> runAndCommit(script + "id < 3"))
        .hasMessageContaining("partition region=NULL");
    assertThatCode(() -> runAndCommit(script + "id > 1")).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = 1", "id = 1 AND region IN (SELECT r FROM u)"})
  void keepsUnwrittenPartitionIfScriptSaysSo(String condition) {
    String script = OVERWRITE_WITH_VIEW + "SELECT id, 'new', region FROM t WHERE " + condition;
    assertThatThrownBy(() -> runAndCommit(script)).hasMessageContaining(KEEP_OPTION);

    runAndCommit(KEEP_OPTION + ";" + script);

    assertThat(
            LocalJobRunner.runScript(TABLE + "SELECT email FROM t ORDER BY id", directory)
                .getRows())
        .containsExactly(List.of("new"), List.of("erased"));
  }

  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("random.first-seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("random.queries", 150));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void failsGeneratedOverwriteOnlyForEmptiedPartition(long seed) {
    runAndCommit(OverwriteGenerator.DECLARATIONS + "INSERT INTO s " + OverwriteGenerator.VALUES);
    OverwriteGenerator overwrite = new OverwriteGenerator(seed);

    Throwable failure = catchThrowable(() -> runAndCommit(overwrite.getScript()));

    if (overwrite.listEmptiedDays().isEmpty()) {
      assertThat(failure).as(overwrite.getScript()).isNull();
    } else {
      assertThat(failure)
          .as(overwrite.getScript())
          .hasMessageFindingMatch("every row of partition day=" + overwrite.listEmptiedDays());
    }
  }

  @Test
  void checksPathsBeyondMaxPathCount() {
    String script =
        TABLE
            + "CREATE VIEW v AS SELECT * FROM t; CREATE VIEW u(r) AS VALUES ('b'); INSERT OVERWRITE t "
            + IntStream.range(0, 300)
                .mapToObj(
                    "SELECT * FROM v WHERE region = 'a' AND region <> '%d' AND id = 1 UNION ALL "
                        ::formatted)
                .collect(Collectors.joining())
            + "SELECT * FROM v WHERE region IN (SELECT r FROM u) AND id = 1";

    assertThatThrownBy(() -> runAndCommit(script))
        .hasMessageContaining("every row of partition region=b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t WHERE region IN (SELECT r FROM u) AND id NOT IN (SELECT k FROM u)",
        "SELECT * FROM t WHERE region = (SELECT MAX(region) FROM t) AND email <> 'erased'",
        "SELECT id, email, TRIM(region) FROM t WHERE email <> 'erased'",
        "SELECT id, email, region || '' FROM t WHERE email <> 'erased'",
        "SELECT id, email, CONCAT(region, SUBSTRING(email, 9)) FROM t WHERE email <> 'erased'",
        "SELECT * FROM (SELECT id, MAX(email), region FROM t WHERE email <> 'erased' GROUP BY id, region) WHERE region IN (SELECT r FROM u)",
        "SELECT * FROM (SELECT MAX(id), MAX(email), region FROM t WHERE email <> 'erased' GROUP BY region) WHERE region IN (SELECT r FROM u)",
        "SELECT i, e, r FROM (SELECT MAX(id) i, MAX(email) e, region FROM t WHERE email <> 'erased' GROUP BY region) JOIN u ON r = region",
        "SELECT id, MAX(email), region FROM t WHERE region IN (SELECT r FROM u) AND id = 1 GROUP BY region, ROLLUP (id)",
        "SELECT id, e, region FROM t, UNNEST(ARRAY_REMOVE(ARRAY[email], 'erased')) x (e) WHERE region IN (SELECT r FROM u)",
        "SELECT id, email, 'b' FROM t WHERE region IN (SELECT r FROM u WHERE k = 2) AND email <> 'erased'",
        "SELECT id, email, (SELECT MAX(r) FROM u) FROM t WHERE region = 'b' AND email <> 'erased'",
        "SELECT id, email, LEFT(region || '-copy', 1) FROM t WHERE email <> 'erased'",
        "SELECT id, email, CHR(96 + id) FROM t WHERE email <> 'erased'",
        "SELECT id, email, REPLACE(region, 'b', 'c') FROM t WHERE email <> 'erased'",
        "SELECT id, email, CASE WHEN id = 2 THEN 'archive' ELSE region END FROM t",
        "SELECT * FROM t WHERE region LIKE '_' AND id = 1",
        "SELECT s.id, t.email, s.region FROM (SELECT MAX(id) id, region FROM t WHERE id = 1 GROUP BY region) s JOIN t ON t.id = s.id",
        "WITH v AS (SELECT * FROM t WHERE id = 1) SELECT id, e, region FROM v JOIN (SELECT region, MAX(email) e FROM v GROUP BY region) USING (region)",
        "SELECT t.* FROM t JOIN u ON r = region WHERE id < k",
        "SELECT id / 9, 'x', (ARRAY_AGG(region ORDER BY id))[1] FROM t GROUP BY id / 9",
        "SELECT MAX(id), 'x', region FROM t GROUP BY region HAVING MAX(id) NOT IN (SELECT k FROM u)",
        "SELECT MAX(id) * (SELECT MAX(k) FROM u), 'x', region FROM t WHERE id = 1 GROUP BY region",
        "SELECT COUNT(*) * (SELECT MAX(id) FROM t), 'x', region FROM t WHERE id = 1 GROUP BY region",
        "SELECT i, r, region FROM (SELECT MAX(id) i, region FROM t WHERE id = 1 GROUP BY region) LEFT JOIN u ON k = i",
        "SELECT i * k, 'x', r FROM (SELECT MAX(id) i, region FROM t WHERE id = 1 GROUP BY region) JOIN u ON r = region",
        "SELECT id, email, r FROM u JOIN t ON k > id AND r IS NOT DISTINCT FROM region",
        "SELECT id, email, r FROM t JOIN u ON r IS NOT DISTINCT FROM region WHERE id = 1",
        "SELECT * FROM t WHERE id NOT IN (SELECT k FROM u)",
        "SELECT k, email, r FROM u LEFT JOIN (VALUES 2, 7) x (e) ON e = k LEFT JOIN t ON id = k WHERE e IS NULL",
        "SELECT k, email, r FROM u JOIN (VALUES 8, 7) x (e) ON e = k LEFT JOIN t ON id = k",
        "SELECT k, email, r FROM (SELECT * FROM u WHERE NOT EXISTS (SELECT 1 FROM (VALUES 2, 7) x (e) WHERE e = k)) LEFT JOIN t ON id = k",
        "SELECT * FROM t WHERE id < 2 AND region IN (SELECT region FROM t WHERE 2 > id)",
        "SELECT k, email, r FROM u LEFT JOIN t ON id = k AND region = r WHERE k <> 2",
        "SELECT id, email, r FROM u LEFT JOIN t ON id = k WHERE k <> 2",
        "SELECT k, email, r FROM u LEFT JOIN t ON id = k WHERE k NOT IN (SELECT 2)",
        "SELECT * FROM t WHERE id = 1 AND ARRAY_CONTAINS((SELECT ARRAY_AGG(region) FROM t WHERE id = 1), region)",
        "SELECT id, email, LAG('c', 1, region) OVER (ORDER BY id) FROM t WHERE id = 1",
        "SELECT id, email, CHR(96 + NTILE(2) OVER (ORDER BY id)) FROM t WHERE id = 1",
        "SELECT m, r, 'b' FROM (SELECT MAX(id) m FROM t WHERE region = 'b' AND id = 1), u WHERE k = m",
        "SELECT id, email, COALESCE(r, region || '-copy') FROM t FULL JOIN (SELECT * FROM u WHERE k = 2) ON id = k WHERE COALESCE(id, k) = 1",
        "SELECT id, email, r FROM u LEFT JOIN t ON k = id WHERE email IS DISTINCT FROM 'erased'",
        "SELECT id, email, (SELECT r FROM u WHERE r = region) FROM t WHERE id = 1",
        "SELECT k, r, region FROM (SELECT DISTINCT region FROM t WHERE id = 1), u",
        "SELECT COUNT(*), 'x', region FROM (SELECT * FROM t WHERE id = 1) JOIN (SELECT * FROM t WHERE email = 'kept') USING (region) GROUP BY region",
        "SELECT id, e, region FROM t JOIN (SELECT region, MAX(email) e FROM t WHERE id = 1 GROUP BY region) USING (region)",
        "WITH v AS (SELECT * FROM t WHERE id > 0) SELECT id, e, region FROM v JOIN (SELECT region, MAX(email) e FROM v GROUP BY region HAVING MAX(id) = 1) USING (region)",
        "SELECT i, 'x', r FROM u LEFT JOIN (SELECT MAX(id) i, region FROM t GROUP BY region) ON r = region WHERE k > COALESCE(i, 9)",
        "SELECT MIN(id), MIN(email), MIN(region) FROM t WHERE id > 0",
        "SELECT * FROM t WHERE id = 1 AND (SELECT COUNT(*) FROM u WHERE r >= region) > 0",
        "SELECT * FROM t WHERE id = 1 AND (SELECT k FROM u WHERE r = region) > 0",
        "SELECT id, email, r FROM t JOIN (VALUES (1, 'a'), (2, 'b')) m (k, r) ON k = id WHERE id < 2",
        "SELECT id, email, r FROM t JOIN u ON k = id WHERE region = 'b' AND email <> 'erased'",
        "SELECT id, email, r FROM t JOIN u ON k = id WHERE region = 'b' AND email <> 'erased' UNION ALL VALUES (3, 'new', 'c')",
        "SELECT id, email, r FROM t JOIN u ON k = id + 7 AND r >= region",
        "SELECT k, 'x', 'b' FROM t JOIN u ON k = id WHERE region = 'b' AND email <> 'erased'",
        "WITH v AS (SELECT * FROM t WHERE id = 1) SELECT * FROM v WHERE region IN (SELECT region FROM v GROUP BY region HAVING COUNT(*) > 0)",
        "SELECT * FROM t WHERE id = 1 AND region IN (SELECT r FROM u WHERE r IN (SELECT region FROM t WHERE id = 1))",
        "SELECT COUNT(*), 'x', region FROM t JOIN u ON r = region WHERE email <> 'erased' GROUP BY region",
        "SELECT COUNT(*) * (SELECT MAX(k) FROM u), 'x', 'b' FROM t WHERE region = 'b' AND id = 1 GROUP BY region",
        "SELECT t.* FROM t JOIN (SELECT region r, AVG(id) m FROM t WHERE email <> 'erased' GROUP BY region) ON r = region WHERE id >= m",
        "SELECT id, e, region FROM t JOIN (SELECT region r, MAX(email) e FROM t WHERE email <> 'erased' GROUP BY region) ON r = region WHERE id = 1",
        "VALUES (CAST(1 AS BIGINT), 'kept', 'a'), (2, 'erased', 'b') INTERSECT SELECT * FROM t WHERE id = 1",
        "SELECT id, email, CHR(97 + id / 9) FROM t",
        "SELECT id, email, CASE WHEN id < 9 THEN 'a' ELSE 'b' END FROM t",
        "SELECT * FROM t WHERE region NOT IN (SELECT r FROM u WHERE k = 9) AND id = 1",
        "SELECT DISTINCT id, email, r FROM u, t WHERE r = region AND email <> 'erased'",
        "SELECT * FROM t WHERE EXISTS (SELECT 1 FROM u WHERE r = region) AND id = 1 UNION ALL VALUES (3, 'new', 'c')"
      })
  void failsJobThatEmptiesSelectedPartition(String query) {
    assertThatThrownBy(() -> runAndCommit(OVERWRITE_WITH_VIEW + query))
        .hasMessageFindingMatch("every row of partition region=b/? of ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t WHERE region IN (SELECT r FROM u WHERE k > 2) AND id NOT IN (SELECT k FROM u)",
        "SELECT * FROM t WHERE region = (SELECT MIN(region) FROM t) AND id > 0 ORDER BY id",
        "SELECT * FROM t WHERE region IN (SELECT r FROM u) AND region <> 'b' AND id = 1",
        "SELECT id, email, region || '-copy' FROM t WHERE id = 1",
        "SELECT id, email, UPPER(region) FROM t WHERE id = 1",
        "SELECT id, email, email FROM t WHERE id = 1",
        "SELECT id, MAX(email), MAX(region) || '-copy' FROM t WHERE id = 1 GROUP BY id",
        "SELECT id, email, COALESCE(r, region || '-copy') FROM t FULL JOIN (SELECT * FROM u WHERE k = 9) ON id = k WHERE COALESCE(id, k) = 1",
        "SELECT id, email, e FROM t, UNNEST(ARRAY['c']) x (e) WHERE id = 1",
        "SELECT id, email, 'c' FROM t WHERE region IN (SELECT r FROM u) AND id = 1",
        "SELECT id, email, (SELECT MIN(r) FROM u) FROM t WHERE id = 1",
        "SELECT * FROM t WHERE UPPER(region) = 'A' AND id > 0",
        "SELECT * FROM t WHERE region NOT IN ('b', 'c') AND id > 0",
        "SELECT * FROM t WHERE (region = 'a' AND id > 0) OR (region = 'c' AND id > 5)",
        "SELECT k - 1, email, 'c' FROM u JOIN t ON k = id",
        "SELECT id - 1, email, LOWER(r) FROM u JOIN t ON id = k - 6 AND region > LOWER(r)",
        "SELECT id - 1, email, LOWER(r) FROM (SELECT k, UPPER(r) r FROM u) JOIN t ON id = k - 6 AND region > LOWER(r)",
        "SELECT k, email, r FROM (VALUES (1, 'a', 7), (2, 'b', 6)) m (k, r, batch) LEFT JOIN t ON id = k WHERE batch = 7 AND k > 0",
        "SELECT id - 1, email, CHR(k + 89) FROM u JOIN t ON id = k - 6 AND region = CHR(k + 90)",
        "SELECT id - 1, email, r FROM (SELECT *, CHR(ASCII(r) + 1) n FROM u) JOIN t ON id = k - 6 AND region = n",
        "SELECT k - 7, email, r FROM u LEFT JOIN t ON id = k AND region > r WHERE k = 8",
        "SELECT k - 7, email, r FROM (SELECT * FROM u WHERE k > 0 AND r = (SELECT MIN(r) FROM u)) LEFT JOIN t ON id = k",
        "SELECT k - 7, email, r FROM u LEFT JOIN t ON id = k WHERE (r = 'a' AND k > 0) OR r = 'c'",
        "SELECT id, email, CHR(ASCII(region) + 9 + RAND_INTEGER(2)) FROM t WHERE id = 1",
        "SELECT id, email, CAST(NTILE(2) OVER (ORDER BY id) + ASCII(region) AS VARCHAR) FROM t WHERE id = 1",
        "SELECT t.* FROM t JOIN (SELECT region r, AVG(id) m FROM t WHERE region = 'a' GROUP BY region) ON r = region WHERE id >= m",
        "SELECT t.* FROM t JOIN (SELECT region r, AVG(id) m FROM t WHERE region = 'a' AND id > 0 GROUP BY region) ON r = region WHERE id >= m",
        "SELECT a.id, b.email, a.region FROM t a JOIN t b ON a.id = b.id AND a.region = b.region WHERE UPPER(a.region) = 'A'",
        "SELECT * FROM t a WHERE region = 'a' AND region = (SELECT MAX(region) FROM t WHERE id = a.id)",
        "SELECT id, email, CHR(96 + id) FROM t WHERE CHR(96 + id) = 'a'",
        "SELECT id, email, r FROM t JOIN u ON k = id + 8",
        "SELECT id, email, r FROM t JOIN u ON k = id + 8 UNION ALL SELECT k, 'x', r FROM u WHERE k > 9",
        "SELECT id - 1, email, r FROM t JOIN u ON k = id + 6 WHERE region = 'b'",
        "SELECT id - 1, email, r FROM t JOIN u ON k = id + 6 AND r < region",
        "SELECT k - 7, email, r FROM u LEFT JOIN t ON id = k WHERE k = 8 AND r = 'a'",
        "SELECT k - 7, 'x', r FROM u LEFT JOIN t ON id = k WHERE id IS NULL AND k < 9",
        "SELECT k - 7, 'x', r FROM u WHERE k NOT IN (SELECT id FROM t) AND k < 9",
        "SELECT k - 7, 'x', r FROM u WHERE k - 7 IN (SELECT id FROM t WHERE email = 'kept')",
        "SELECT k - 7, 'x', r FROM u JOIN t ON k - 7 = id WHERE email = 'kept'",
        "SELECT * FROM t WHERE email = 'kept' AND region = (SELECT region FROM t WHERE id = 1)",
        "WITH v AS (SELECT * FROM t WHERE id = 1) SELECT * FROM v WHERE region = (SELECT MAX(region) FROM v)",
        "SELECT * FROM t WHERE id > 0 AND (SELECT k FROM u WHERE r = region) > 2",
        "SELECT id, (SELECT r || email FROM u WHERE k = id), region || '-copy' FROM t WHERE id = 1",
        "SELECT id, (SELECT MAX(email) FROM t b WHERE b.region >= a.region AND b.id > 0), region FROM t a WHERE region = 'a'",
        "SELECT id, e, region FROM t JOIN (SELECT region, MAX(email) e FROM t GROUP BY region) USING (region) WHERE id = 1 AND region IN (SELECT r FROM u WHERE k = 8)",
        "WITH v AS (SELECT * FROM t WHERE id > 0 AND region = 'a') SELECT id, e, region FROM v JOIN (SELECT region, MAX(email) e FROM v GROUP BY region) USING (region)",
        "SELECT t.* FROM t JOIN u ON r = region WHERE k > 2 AND id < k",
        "SELECT id, email, region || '-' || CAST(ROW_NUMBER() OVER (ORDER BY id) AS VARCHAR) FROM t WHERE id = 1",
        "SELECT k - 7, 'x', r FROM u WHERE k > (SELECT MAX(id) FROM t WHERE region = r)",
        "SELECT k - 7, 'x', r FROM u JOIN (SELECT MAX(id) i, region FROM t GROUP BY region) ON r = region AND k > i",
        "SELECT k - 9 + (SELECT MAX(id) FROM t WHERE id > 0), 'x', r FROM u WHERE k = 8",
        "SELECT id, email, CAST(1 / (id - 2) AS VARCHAR) FROM t WHERE id <> 2",
        "SELECT id, email, e FROM t, UNNEST(ARRAY[region || '-copy']) x (e) WHERE id = 1",
        "SELECT * FROM t WHERE NOT EXISTS (SELECT 1 FROM u WHERE r = region AND k = 2) AND id > 0",
        "SELECT * FROM t WHERE region NOT IN (SELECT r FROM u WHERE k = 2) AND id > 0",
        "SELECT COUNT(*), 'new', r FROM u JOIN (SELECT DISTINCT region FROM t WHERE id = 1) ON r = region GROUP BY r",
        "SELECT * FROM t WHERE region IN (SELECT r FROM u) AND region NOT IN (SELECT r FROM u WHERE k = 2) AND id > 0",
        "SELECT t.* FROM t JOIN u ON r = region JOIN (VALUES (8)) v (k) ON u.k = v.k WHERE id > 0",
        "SELECT id, email, r FROM t JOIN (SELECT region AS r FROM t WHERE id = 1) f ON r = region WHERE id > 0",
        "SELECT * FROM t WHERE region IN (SELECT r FROM u WHERE k = 2) AND id <> 2 UNION ALL VALUES (1, 'new', 'b')"
      })
  void runsOverwriteThatWritesAllSelectedPartitions(String query) {
    assertCommitsFirstRow(OVERWRITE_WITH_VIEW + query);
  }

  private void assertCommitsFirstRow(String script) {
    LocalJobRunner.JobResult job = LocalJobRunner.runScript(script, directory);
    List<List<Object>> rows = job.sinks().getOrDefault(0, List.of());

    assertThat(rows).extracting(List::getFirst).containsExactly(1L);
    assertThatCode(() -> commitRows(job.plan().getSinks(0), rows)).doesNotThrowAnyException();
  }

  /** Each query can be meant as a filter of the table, or as a load of some of its partitions. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, email, COALESCE(r, region || '-copy') FROM t FULL JOIN u ON id = k WHERE COALESCE(id, k) = 1",
        "SELECT id, e, region FROM t JOIN (SELECT region, MAX(email) e FROM t WHERE id = 1 GROUP BY region) USING (region)",
        "WITH v AS (SELECT * FROM t WHERE id > 0) SELECT id, e, region FROM v JOIN (SELECT region, MAX(email) e FROM v GROUP BY region HAVING MAX(id) = 1) USING (region)",
        "SELECT i, 'x', r FROM u LEFT JOIN (SELECT MAX(id) i, region FROM t GROUP BY region) ON r = region WHERE k > COALESCE(i, 9)",
        "SELECT MIN(id), MIN(email), MIN(region) FROM t WHERE id > 0"
      })
  void runsAmbiguousOverwriteOnlyWithOption(String query) {
    assertThatThrownBy(() -> runAndCommit(OVERWRITE_WITH_VIEW + query))
        .hasMessageContaining(KEEP_OPTION);

    assertCommitsFirstRow(KEEP_OPTION + ";" + OVERWRITE_WITH_VIEW + query);
  }

  @Test
  void recordsColumnsThatAllOrSomeInsertsOmit() {
    SinkDefinition sink =
        planSink(
            "CREATE TABLE t (id BIGINT, email VARCHAR, region VARCHAR)"
                + OPTIONS
                + "INSERT INTO t (id) VALUES (1); INSERT INTO t (id, region) VALUES (2, 'a')");

    assertThat(sink.getDefaultedColumnsList()).containsExactly(1);
    assertThat(sink.getPartlyOmittedColumnsList()).containsExactly(2);
  }

  @Test
  void recordsOmittedColumnsOfATableWithAKey() {
    String script =
        "CREATE TABLE t (id BIGINT, email VARCHAR, region VARCHAR, PRIMARY KEY (id, region) NOT ENFORCED)"
            + OPTIONS;

    assertThat(
            planSink(script + "INSERT OVERWRITE t (id, region) VALUES (1, 'a')")
                .getDefaultedColumnsList())
        .containsExactly(1);
    assertThat(planSink(script + "INSERT INTO t (id) VALUES (1)").getPartlyOmittedColumnsList())
        .containsExactly(2);
  }

  @Test
  void recordsColumnsThatUpsertOmits() {
    String script =
        "CREATE TABLE t (id BIGINT PRIMARY KEY NOT ENFORCED, email VARCHAR, region VARCHAR)"
            + OPTIONS;

    assertThat(
            planSink(script + "INSERT INTO t (REGION, id) VALUES ('a', 1)").getOmittedColumnsList())
        .containsExactly(1);
    assertThat(planSink(script + "INSERT INTO t VALUES (1, NULL, 'a')").getOmittedColumnsList())
        .isEmpty();
  }

  @Test
  void refusesPositionalInsertIntoTableCreatedWithOtherColumnOrder() {
    String prefix = "CREATE TABLE u WITH ('connector' = 'delta', 'path' = 'u'); INSERT INTO u ";
    List<List<Object>> rows = List.of(List.of("x", "y"));
    SinkDefinition first = planSink(prefix + "SELECT 'x' AS a, 'y' AS b");
    SinkDefinition reordered = planSink(prefix + "SELECT 'x' AS b, 'y' AS a");
    SinkDefinition named = planSink(prefix + "(b, a) VALUES ('x', 'y')");
    List.of(first, first, named).forEach(sink -> commitRows(sink, rows));

    assertThatThrownBy(() -> commitRows(reordered, rows)).hasMessageContaining("[a, b]");
  }

  @Test
  void writesColumnsInLetterCaseOfTable() {
    SinkDefinition sink =
        planSink(
            "CREATE TABLE t (ID BIGINT NOT NULL, Email VARCHAR, REGION VARCHAR) PARTITIONED BY (Region)"
                + OPTIONS
                + "INSERT INTO t VALUES (3, 'x', 'a')");

    commitRows(sink, List.of(List.of(3L, "x", "a")));

    assertThat(sink.getTable().getColumnsList())
        .extracting(FieldDescriptor::getName)
        .containsExactly("id", "email", "region");
    assertThat(sink.getTable().getNotNullColumnsList()).containsExactly("id");
  }

  private void runAndCommit(String script) {
    LocalJobRunner.JobResult job = LocalJobRunner.runScript(script, directory);
    commitRows(job.plan().getSinks(0), job.sinks().getOrDefault(0, List.of()));
  }

  private SinkDefinition planSink(String script) {
    return LocalJobRunner.planScript(script, Map.of(), directory).getSinks(0);
  }

  private void commitRows(SinkDefinition definition, List<List<Object>> rows) {
    String jobId = UUID.randomUUID().toString();
    try (ObjectStores store = new ObjectStores(Map.of())) {
      TableSink sink =
          new ConnectorRegistry(new ConnectorContext(store, ObjectUris.toUri(directory), Map.of()))
              .createSink(definition);
      try (SinkWriter writer = sink.createWriter(jobId, "writer");
          SinkCommitter committer = sink.createCommitter(new FencingToken("cluster", 1))) {
        writer.addBatch(
            ColumnValues.createBatch(
                definition.getTable().getColumnsList().stream()
                    .map(column -> TypeCodec.decodeType(column.getType()))
                    .toList(),
                rows));
        committer.publishCommit(new SinkCommit(jobId, 1, false, writer.prepareCommit()));
      }
    }
  }
}
