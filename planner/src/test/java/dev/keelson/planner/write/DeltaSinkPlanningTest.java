package dev.keelson.planner.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.planner.LocalJobRunner;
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
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plans statements that write an existing Delta table, and verifies their commits. */
class DeltaSinkPlanningTest {
  private static final String OPTIONS = " WITH ('connector' = 'delta', 'path' = 't');";
  private static final String TABLE =
      "CREATE TABLE t (id BIGINT, email VARCHAR, region VARCHAR) PARTITIONED BY (region)" + OPTIONS;

  @TempDir Path directory;

  @BeforeEach
  void createTable() {
    commitRows(
        planSink(TABLE + "INSERT INTO t VALUES (1, 'x', 'a')"),
        List.of(List.of(1L, "kept", "a"), List.of(2L, "erased", "b")));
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
