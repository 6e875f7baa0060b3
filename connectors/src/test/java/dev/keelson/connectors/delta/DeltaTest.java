package dev.keelson.connectors.delta;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.RandomRows;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeltaTest {
  private static final List<Field> COLUMNS =
      List.of(new Field("id", DataType.BIGINT), new Field("region", DataType.VARCHAR));

  @TempDir private Path directory;
  private Path tablePath;
  private TestTables tables;
  private TableDefinition table;

  @BeforeEach
  void createTables() {
    tablePath = directory.resolve("table 100%");
    tables = new TestTables(directory.resolve("storage"));
    table = defineTable(COLUMNS);
  }

  @Test
  void createsAppendsAndReplaces() {
    tables.writeRows(table, Mode.CREATE, List.of(createRow(1L, "a")));
    tables.writeRows(table, Mode.APPEND, List.of(createRow(2L, null)));
    assertThat(tables.readRows(table)).containsExactly(createRow(1L, "a"), createRow(2L, null));
    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> tables.writeRows(table, Mode.CREATE, List.of()),
        "already exists");

    List<List<Object>> rows = new RandomRows(1).createRows(RandomRows.ALL_COLUMNS, 100);
    TableDefinition replacement = defineTable(RandomRows.ALL_COLUMNS);
    assertFailure(
        ErrorCode.SCHEMA_MISMATCH,
        () -> tables.writeRows(replacement, Mode.APPEND, rows),
        "region VARCHAR");
    tables.writeRows(replacement, Mode.REPLACE, rows);
    assertThat(tables.readRows(defineTable(List.of()))).isEqualTo(rows);
  }

  @Test
  void overwritesOnlyWrittenPartitions() {
    TableDefinition partitioned = table.toBuilder().addPartitionColumns("region").build();
    tables.writeRows(
        partitioned,
        Mode.CREATE,
        List.of(createRow(1L, "a/b=c %20+é"), createRow(2L, "x"), createRow(3L, null)));

    tables.writeRows(partitioned, Mode.OVERWRITE, List.of(createRow(4L, "x"), createRow(5L, "y")));

    assertThat(tables.readRows(defineTable(List.of())))
        .containsExactlyInAnyOrder(
            createRow(1L, "a/b=c %20+é"),
            createRow(3L, null),
            createRow(4L, "x"),
            createRow(5L, "y"));
    assertFailure(
        ErrorCode.ROW_REJECTED,
        () -> tables.writeRows(partitioned, Mode.APPEND, List.of(createRow(6L, ""))),
        "empty string");
  }

  @Test
  void pinsVersionAtFirstRead() {
    tables.writeRows(table, Mode.CREATE, List.of(createRow(1L, "a")));
    TableSource.Bounded source = (TableSource.Bounded) tables.createSource(table);
    List<Split> splits = source.listSplits(new int[] {0}, List.of());

    tables.writeRows(table, Mode.REPLACE, List.of(createRow(2L, "b"), createRow(3L, "c")));

    assertThat(source.listSplits(new int[] {0}, List.of())).isEqualTo(splits);
  }

  @Test
  void leavesNothingOfUndecidedJob() {
    tables.stageRows(table, Mode.CREATE, "job", List.of(createRow(1L, "a")));
    SinkCommitter committer = tables.createSink(table, Mode.CREATE).createCommitter(TOKEN);

    committer.fenceTable();
    committer.deleteStagedData("job", List.of());

    assertThat(tablePath).doesNotExist();
  }

  @Test
  void deletesOnlyFilesOfDeadAttempts() throws IOException {
    SinkCommitter committer = tables.createSink(table, Mode.APPEND).createCommitter(TOKEN);
    committer.publishCommit(
        new SinkCommit(
            "job",
            1,
            true,
            tables.stageRows(table, Mode.APPEND, "job", List.of(createRow(1L, "a")))));
    tables.stageRows(table, Mode.APPEND, "job", List.of(createRow(2L, "dead")));
    List<ByteString> decided =
        tables.stageRows(table, Mode.APPEND, "job", List.of(createRow(3L, "c")));

    committer.deleteStagedData("job", decided);
    committer.publishCommit(new SinkCommit("job", 2, true, decided));

    assertThat(listFiles("job-job")).hasSize(2);
    assertThat(tables.readRows(table)).containsExactly(createRow(1L, "a"), createRow(3L, "c"));
  }

  @Test
  void appliesConcurrentAppendsOnceEach() {
    List<Long> ids = LongStream.range(0, 16).boxed().toList();

    ParallelRequests.runInParallel(
        ids, id -> tables.writeRows(table, Mode.APPEND, List.of(createRow(id, "a"))));

    assertThat(tables.readRows(table))
        .extracting(List::getFirst)
        .containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void resolvesLostReplyByRepeatingPublish() {
    InterceptingStore store = new InterceptingStore();
    SinkCommitter committer =
        new TestTables(store, "file:///unused")
            .createSink(table, Mode.CREATE)
            .createCommitter(TOKEN);
    SinkCommit commit =
        new SinkCommit(
            "job",
            1,
            false,
            tables.stageRows(table, Mode.CREATE, "job", List.of(createRow(1L, "a"))));

    store.loseNextReply();
    assertFailure(ErrorCode.SERVICE_UNAVAILABLE, () -> committer.publishCommit(commit), "lost");
    committer.publishCommit(commit);

    assertThat(tables.readRows(table)).containsExactly(createRow(1L, "a"));
  }

  @Test
  void rejectsLeaderThatIsFencedBetweenCheckAndWrite() {
    tables.writeRows(table, Mode.CREATE, List.of());
    InterceptingStore store = new InterceptingStore();
    SinkCommitter staleCommitter =
        new TestTables(store, "file:///unused")
            .createSink(table, Mode.APPEND)
            .createCommitter(TOKEN);
    SinkCommit commit =
        new SinkCommit(
            "job",
            1,
            false,
            tables.stageRows(table, Mode.APPEND, "job", List.of(createRow(1L, "a"))));

    store.runBeforeNextPut(
        tables
                .createSink(table, Mode.APPEND)
                .createCommitter(new FencingToken(TOKEN.clusterId(), 2))
            ::fenceTable);

    assertFailure(ErrorCode.STALE_EPOCH, () -> staleCommitter.publishCommit(commit), "epoch 2");
    assertThat(tables.readRows(table)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"rowTracking,true", "v2Checkpoint,false", "icebergCompatV2,true"})
  void refusesUnsupportedFeatureByName(String feature, boolean isReadable) throws IOException {
    tables.writeRows(table, Mode.CREATE, List.of());
    Files.writeString(
        tablePath.resolve("_delta_log/00000000000000000001.json"),
        """
      {"protocol":{"minReaderVersion":3,"minWriterVersion":7,"%s":["%s"]}}
      """
            .formatted(isReadable ? "writerFeatures" : "readerFeatures", feature));

    if (isReadable) {
      assertThat(tables.readRows(table)).isEmpty();
    } else {
      assertFailure(ErrorCode.UNSUPPORTED, () -> tables.readRows(table), feature);
    }
    assertFailure(
        ErrorCode.UNSUPPORTED, () -> tables.writeRows(table, Mode.APPEND, List.of()), feature);
  }

  @Test
  void readsColumnsByPhysicalName() throws IOException {
    DataType row =
        new DataType(
            TypeKind.ROW,
            0,
            0,
            List.of(new Field("a", DataType.BIGINT), new Field("b", DataType.BIGINT)));
    List<Field> columns =
        List.of(
            new Field("x", DataType.BIGINT),
            new Field("y", DataType.BIGINT),
            new Field("p", DataType.VARCHAR),
            new Field("r", row));
    tables.writeRows(
        defineTable(columns).toBuilder().addPartitionColumns("p").build(),
        Mode.CREATE,
        List.of(createRow(1L, 100L, "v", List.of(2L, 3L))));
    Path log = tablePath.resolve("_delta_log");
    ObjectNode entry =
        (ObjectNode)
            Files.readAllLines(log.resolve("%020d.json".formatted(0))).stream()
                .map(line -> DeltaJson.parseJson(line, "log"))
                .filter(line -> line.has("metaData"))
                .findFirst()
                .orElseThrow();
    ObjectNode metadata = entry.withObjectProperty("metaData");
    Map<String, String> newNames =
        Map.of("x", "y", "y", "x", "p", "region", "r", "pair", "a", "b", "b", "a");
    JsonNode schema = DeltaJson.parseJson(metadata.get("schemaString").asText(), "schema");
    for (JsonNode fields : List.of(schema.get("fields"), schema.at("/fields/3/type/fields"))) {
      for (JsonNode field : fields) {
        String name = field.get("name").asText();
        ((ObjectNode) field)
            .put("name", newNames.get(name))
            .putObject("metadata")
            .put("delta.columnMapping.physicalName", name);
      }
    }
    metadata
        .put("schemaString", schema.toString())
        .putObject("configuration")
        .put("delta.columnMapping.mode", "name");
    metadata.putArray("partitionColumns").add("region");
    Files.writeString(log.resolve("%020d.json".formatted(1)), entry.toString());
    TableDefinition renamed =
        defineTable(
            List.of(
                new Field("X", DataType.BIGINT),
                new Field("region", DataType.VARCHAR),
                new Field("pair", row)));

    assertThat(tables.readRows(renamed, TestTables.compareColumn(0, "greater", 50)))
        .containsExactly(createRow(100L, "v", List.of(3L, 2L)));
    assertFailure(
        ErrorCode.UNSUPPORTED,
        () -> tables.writeRows(renamed, Mode.APPEND, List.of()),
        "columnMapping");
  }

  @Test
  void namesV2CheckpointOfCleanedLog() throws IOException {
    Path log = Files.createDirectories(tablePath.resolve("_delta_log"));
    Files.createFile(log.resolve("%020d.checkpoint.%s.json".formatted(10, UUID.randomUUID())));

    assertFailure(ErrorCode.UNSUPPORTED, () -> tables.readRows(table), "v2Checkpoint");
  }

  @Test
  void refusesLogWithMissingVersion() throws IOException {
    for (int index = 0; index < 3; index++) {
      tables.writeRows(table, Mode.APPEND, List.of(createRow(1L, "a")));
    }
    Files.delete(tablePath.resolve("_delta_log/00000000000000000001.json"));

    assertFailure(ErrorCode.MALFORMED_INPUT, () -> tables.readRows(table), "lacks", "01.json");
  }

  private TableDefinition defineTable(List<Field> columns) {
    return TestTables.defineTable(columns, "connector", "delta", "path", tablePath.toString());
  }

  private List<Path> listFiles(String directoryName) throws IOException {
    try (Stream<Path> files = Files.list(tablePath.resolve(directoryName))) {
      return files.toList();
    }
  }
}
