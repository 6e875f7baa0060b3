package dev.keelson.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.connectors.ConnectorRegistry;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.ConnectorContext;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans statements that write an existing Delta table, and verifies their commits. */
class DeltaSinkPlanningTest {
  private static final String OPTIONS = " WITH ('connector' = 'delta', 'path' = 't');";
  private static final String TABLE =
      "CREATE TABLE t (id BIGINT, email VARCHAR, region VARCHAR) PARTITIONED BY (region)" + OPTIONS;

  private static final String OVERWRITE_WITH_VIEW =
      TABLE
          + "CREATE VIEW u(k, r) AS VALUES (2, 'b'), (8, 'a'), (9, 'absent'); INSERT OVERWRITE t ";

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
        "SELECT id, email, TRIM(region) FROM t WHERE email <> 'erased'",
        "SELECT t.id, t.email, COALESCE(u.region, t.region) FROM t FULL JOIN (VALUES (9, 'a')) u (id, region) ON t.id = u.id WHERE t.email IS DISTINCT FROM 'erased'",
        "SELECT id, email, region || '' FROM t WHERE email <> 'erased'",
        "SELECT id, email, CONCAT(region, SUBSTRING(email, 9)) FROM t WHERE email <> 'erased'",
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
          DATE_ADD(day, id), shard; true
          day, shard + 0; true
          day, 2 - shard; true
          """)
  void treatsOnlyNonzeroConstantOffsetAsOtherPartition(String values, boolean isFilteredCopy) {
    String table =
        "CREATE TABLE s (id INT, day DATE, shard BIGINT) PARTITIONED BY (day, shard) WITH ('connector' = 'delta', 'path' = 's');";
    commitRows(
        planSink(table + "INSERT INTO s VALUES (1, DATE '2027-01-11', 1)"),
        List.of(List.of(1, LocalDate.of(2027, 1, 11), 1L)));

    SinkDefinition sink =
        planSink(table + "INSERT OVERWRITE s SELECT id, " + values + " FROM s WHERE id > 1");

    assertThat(sink.getReadSet().getScansList().stream().anyMatch(ReadSet.Scan::getIsFilteredCopy))
        .isEqualTo(isFilteredCopy);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t WHERE region IN (SELECT r FROM u) AND id NOT IN (SELECT k FROM u)",
        "SELECT * FROM t WHERE region = (SELECT MAX(region) FROM t) AND email <> 'erased'",
        "SELECT DISTINCT id, email, r FROM u, t WHERE r = region AND email <> 'erased'",
        "SELECT * FROM t WHERE EXISTS (SELECT 1 FROM u WHERE r = region) AND id = 1 UNION ALL VALUES (3, 'new', 'c')"
      })
  void failsOverwriteThatFiltersOutPartitionSelectedByJoin(String query) {
    assertThatThrownBy(() -> LocalJobRunner.runScript(OVERWRITE_WITH_VIEW + query, directory))
        .hasMessageContaining("every row of partition region=b of t,");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t WHERE region IN (SELECT r FROM u WHERE k > 2) AND id NOT IN (SELECT k FROM u)",
        "SELECT * FROM t WHERE region = (SELECT MIN(region) FROM t) AND id > 0 ORDER BY id",
        "SELECT * FROM t WHERE region IN (SELECT r FROM u) AND region <> 'b' AND id = 1",
        "SELECT * FROM t WHERE region IN (SELECT r FROM u) AND region NOT IN (SELECT r FROM u WHERE k = 2) AND id > 0",
        "SELECT t.* FROM t JOIN u ON r = region JOIN (VALUES (8)) v (k) ON u.k = v.k WHERE id > 0",
        "SELECT id, email, r FROM t JOIN (SELECT region AS r FROM t WHERE id = 1) f ON r = region WHERE id > 0",
        "SELECT * FROM t WHERE region IN (SELECT r FROM u WHERE k = 2) AND id <> 2 UNION ALL VALUES (1, 'new', 'b')"
      })
  void runsOverwriteThatWritesAllPartitionsSelectedByJoin(String query) {
    LocalJobRunner.JobResult job = LocalJobRunner.runScript(OVERWRITE_WITH_VIEW + query, directory);
    List<List<Object>> rows = job.sinks().getOrDefault(0, List.of());

    assertThat(rows).extracting(List::getFirst).containsExactly(1L);
    assertThatCode(() -> commitRows(job.plan().getSinks(0), rows)).doesNotThrowAnyException();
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
