package dev.keelson.connectors.delta;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.connectors.delta.metadata.DeltaSchema;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.publish.RejectedRow;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schemas, constraints and cleanup of a table that another engine also maintains. */
class DeltaSharedTableTest extends DeltaTableFixture {
  private static final List<Field> EXTENDED_COLUMNS =
      List.of(COLUMNS.get(0), COLUMNS.get(1), new Field("note", DataType.VARCHAR));

  @Test
  void keepsValuesOfAddedColumnInUpsert() {
    table = table.toBuilder().addPrimaryKey("id").build();
    SinkCommitter stream = createCommitter(Mode.UPSERT);
    stream.publishCommit(stageStreamCommit(Mode.UPSERT, 1, 1));
    TableDefinition extended = addNotes();

    stream.publishCommit(stageStreamCommit(Mode.UPSERT, 2, 2, 98));

    assertThat(tables.readRows(extended))
        .containsExactlyInAnyOrder(
            createRow(1L, 0L, null),
            createRow(2L, 0L, null),
            createRow(98L, 0L, "a"),
            createRow(99L, 0L, "b"));
  }

  @Test
  @Timeout(60)
  void keepsValuesOfAddedColumnInCompaction() {
    SinkCommitter stream = createCommitter(Mode.APPEND);
    stream.publishCommit(stageStreamCommit(Mode.APPEND, 1, 1));
    TableDefinition extended = addNotes();
    String noteUri = listLiveFiles().getLast().uri();

    int commitCount = 1;
    while (listLiveFiles().stream().anyMatch(file -> file.uri().equals(noteUri))) {
      stream.publishCommit(stageStreamCommit(Mode.APPEND, ++commitCount, 1));
    }
    stream.close();

    assertThat(tables.readRows(extended))
        .hasSize(commitCount + 2)
        .containsOnly(createRow(1L, 0L, null), createRow(98L, 0L, "a"), createRow(99L, 0L, "b"));
    assertFailure(ErrorCode.SCHEMA_MISMATCH, () -> writeIds(Mode.OVERWRITE, 1), "note");
  }

  @ParameterizedTest
  @EnumSource(names = {"APPEND", "UPSERT"})
  void rejectsOnlyRowsThatViolateNotNull(Mode mode) {
    table = table.toBuilder().clearPartitionColumns().addPrimaryKey("id").build();
    writeIds(Mode.CREATE, 100);
    changeMetadata(
        metadata ->
            metadata.put(
                "schemaString", metadata.get("schemaString").asText().replace("true", "false")));
    List<List<Object>> rows = createRows(mode, 100, 101);
    rows.getFirst().set(1, null);
    SinkCommit commit = new SinkCommit("job", 1, true, tables.stageRows(table, mode, "job", rows));
    SinkCommitter committer = createCommitter(mode);

    assertFailure(
        ErrorCode.ROW_REJECTED, () -> committer.verifyCommit(commit), "region", "NOT NULL");
    assertFailure(ErrorCode.ROW_REJECTED, () -> committer.publishCommit(commit), "NOT NULL");
    List<RejectedRow> rejectedRows = new ArrayList<>();
    committer.publishAcceptedRows(commit, rejectedRows::addAll);
    committer.publishAcceptedRows(commit, rejectedRows::addAll);

    assertThat(rejectedRows)
        .extracting(RejectedRow::content)
        .containsExactly("{\"id\":100,\"region\":null}");
    assertThat(tables.readRows(table)).containsExactly(createRow(100L, 1L), createRow(101L, 1L));
  }

  @Test
  void keepsFilesOfEndedJobInTableWithUnknownProtocol() {
    createCommitter(Mode.APPEND).publishCommit(stageStreamCommit(Mode.APPEND, 1, 1));
    // Only a sidecar of a V2 checkpoint might refer to this file.
    stageStreamCommit(Mode.APPEND, 2, 2);
    ObjectNode protocol =
        DeltaJson.createObject().put("minReaderVersion", 3).put("minWriterVersion", 7);
    protocol.putArray("readerFeatures").add("v2Checkpoint");
    commitAsOtherEngine("SET TBLPROPERTIES", List.of(DeltaJson.createEntry("protocol", protocol)));

    createCommitter(Mode.APPEND).deleteStagedData("stream", List.of());

    assertThat(store.listObjects(tableUri + "/job-stream")).hasSize(2);
  }

  @Test
  void refusesDelayedCommitWhoseFilesWereVacuumed() {
    writeIds(Mode.CREATE, 1);
    SinkCommit commit = stageStreamCommit(Mode.APPEND, 1, 2);
    store.deleteDirectory(tableUri + "/job-stream", Set.of());

    assertFailure(
        ErrorCode.PATH_NOT_FOUND,
        () -> createCommitter(Mode.APPEND).publishCommit(commit),
        "Staged file",
        "sink.on-data-loss");
    assertIds(1);
  }

  @Test
  void recordsVacuumedFilesAndCommitsTheOthersOnRequest() {
    SinkCommit commit = stageStreamCommit(Mode.APPEND, 1, 100, 101, 200);
    StagedFile lostFile =
        Iterables.find(
            StagedFiles.parseFiles(commit.pendingWrites()), file -> file.getRowCount() == 2);
    store.deleteObject(lostFile.getUri());
    table = table.toBuilder().putOptions("sink.on-data-loss", "skip").build();
    SinkCommitter committer = createCommitter(Mode.APPEND);
    List<RejectedRow> rejectedRows = new ArrayList<>();

    assertFailure(ErrorCode.ROW_REJECTED, () -> committer.publishCommit(commit), "2 rows");
    committer.publishAcceptedRows(commit, rejectedRows::addAll);

    assertThat(rejectedRows).extracting(RejectedRow::content).containsExactly(lostFile.getUri());
    assertIds(200);
  }

  @Test
  void repairsShortRetentionOfEarlierRelease() {
    createCommitter(Mode.APPEND).publishCommit(stageStreamCommit(Mode.APPEND, 1, 1));
    changeMetadata(
        metadata ->
            metadata
                .putObject("configuration")
                .put("delta.logRetentionDuration", "interval 900 seconds")
                .put("delta.deletedFileRetentionDuration", "interval 900 seconds"));

    createCommitter(Mode.APPEND).publishCommit(stageStreamCommit(Mode.APPEND, 2, 2));

    assertThat(readSnapshot().getMetadata().get("configuration").toString())
        .isEqualTo("{\"keelson.logRetentionDuration\":\"interval 900 seconds\"}");
    assertIds(1, 2);
  }

  @Test
  void readsTableWithVoidColumn() {
    writeIds(Mode.CREATE, 1);

    changeMetadata(
        metadata ->
            metadata.put(
                "schemaString",
                metadata
                    .get("schemaString")
                    .asText()
                    .replace("[", "[{\"name\":\"n\",\"type\":\"void\"},")));

    assertIds(1);
  }

  @Test
  void deletesFilesOfOtherEngineOnlyWithOptions() {
    writeIds(Mode.CREATE, 1);
    setProperty("delta.deletedFileRetentionDuration", "interval 0 seconds");
    setProperty("keelson.logRetentionDuration", "interval 900 seconds");
    String foreignUri = tableUri + "/part-0.parquet";
    store.writeObject(foreignUri, new byte[1]);
    commitAsOtherEngine(
        "DELETE",
        List.of(
            DeltaJson.createEntry(
                "remove",
                DeltaJson.createObject()
                    .put("path", "part-0.parquet")
                    .put("deletionTimestamp", 1))));
    String ownUri = listLiveFiles().getFirst().uri();

    writeIds(Mode.OVERWRITE, 2);
    assertThat(store.getMetadata(ownUri)).isEmpty();
    // The next cleanup finds a checkpoint that is older than the log retention.
    String hourAgoMillis = Long.toString(System.currentTimeMillis() - 3_600_000);
    for (long version = readSnapshot().getVersion(); version >= 0; version--) {
      String uri = getCommitUri(version);
      String content = new String(store.readObject(uri).orElseThrow(), UTF_8);
      store.writeObject(
          uri, content.replaceAll("(?<=\"timestamp\":)\\d+", hourAgoMillis).getBytes(UTF_8));
    }
    writeIds(Mode.OVERWRITE, 4);
    assertThat(store.getMetadata(foreignUri)).isPresent();
    assertThat(store.getMetadata(getCommitUri(1))).isPresent();

    table =
        table.toBuilder()
            .putOptions("vacuum.retention", "0 s")
            .putOptions("log.retention", "0 s")
            .build();
    writeIds(Mode.OVERWRITE, 3);
    assertThat(store.getMetadata(foreignUri)).isEmpty();
    assertThat(store.getMetadata(getCommitUri(1))).isEmpty();
  }

  @Test
  void expiresSupersededFilesOfStreamEarlyAndKeepsOverwrittenOnes() {
    table = table.toBuilder().addPrimaryKey("id").build();
    createCommitter(Mode.UPSERT).publishCommit(stageStreamCommit(Mode.UPSERT, 1, 100, 200));
    List<FileAction> firstFiles = listLiveFiles();
    createCommitter(Mode.UPSERT).publishCommit(stageStreamCommit(Mode.UPSERT, 2, 100));
    writeIds(Mode.OVERWRITE, 201);
    String hourAgoMillis = Long.toString(System.currentTimeMillis() - 3_600_000);
    for (String uri : List.of(getCommitUri(1), getCommitUri(2))) {
      String content = new String(store.readObject(uri).orElseThrow(), UTF_8);
      store.writeObject(
          uri, content.replaceAll("(?<=deletionTimestamp\":)\\d+", hourAgoMillis).getBytes(UTF_8));
    }
    // A job with a longer retention carries both tombstones into a checkpoint.
    try (SinkCommitter stream =
        tables
            .createSink(
                table.toBuilder().putOptions("vacuum.retention", "1 d").build(), Mode.UPSERT)
            .createCommitter(TOKEN)) {
      LongStream.rangeClosed(3, 100)
          .forEach(number -> stream.publishCommit(stageStreamCommit(Mode.UPSERT, number)));
    }
    assertThat(store.getMetadata(firstFiles.getFirst().uri())).isPresent();

    writeIds(Mode.APPEND, 300);

    assertThat(store.getMetadata(firstFiles.getFirst().uri())).isEmpty();
    assertThat(store.getMetadata(firstFiles.getLast().uri())).isPresent();
  }

  @Test
  void refusesTableThatExpiresMarkersEarly() {
    writeIds(Mode.CREATE, 1);
    setProperty("delta.setTransactionRetentionDuration", "interval 1 hour");

    assertFailure(
        ErrorCode.UNSUPPORTED,
        () -> writeIds(Mode.APPEND, 2),
        "setTransactionRetentionDuration",
        "7 days");
  }

  @Test
  void renewsMarkerOfIdleStream() {
    SinkCommit commit = stageStreamCommit(Mode.APPEND, 1, 1);
    createCommitter(Mode.APPEND).publishCommit(commit);
    setProperty("delta.setTransactionRetentionDuration", "interval 7 days");
    String markerId = "keelson/v1/stream/stream";
    commitAsOtherEngine(
        "WRITE",
        List.of(
            DeltaJson.createEntry(
                "txn",
                DeltaJson.createObject()
                    .put("appId", markerId)
                    .put("version", 1)
                    .put("lastUpdated", 1))));

    createCommitter(Mode.APPEND).renewMarker(new SinkCommit("stream", 1, true, List.of()));
    createCommitter(Mode.APPEND).publishCommit(commit);

    assertThat(readSnapshot().getTransactions().get(markerId).get("lastUpdated").asLong())
        .isGreaterThan(1);
    assertIds(1);
  }

  @Test
  void writesInstantPartitionWithZoneAndOverwritesFormerSpelling() {
    table =
        table.toBuilder()
            .setColumns(
                1,
                TypeCodec.encodeFields(List.of(new Field("region", DataType.TIMESTAMP_TZ)))
                    .getFirst())
            .build();
    Instant time = Instant.parse("2027-01-04T05:06:07.123456Z");
    tables.writeRows(table, Mode.CREATE, List.of(createRow(1L, time)));
    String content = new String(store.readObject(getCommitUri(0)).orElseThrow(), UTF_8);
    assertThat(content).contains("\"region\":\"2027-01-04T05:06:07.123456Z\"");
    assertThat(listScanWarnings(1)).isEmpty();
    // Release f316c2a has this text in both the log and the directory name.
    String uri = listLiveFiles().getFirst().uri();
    store.writeObject(
        uri.replace("04T05", "04 05").replace("123456Z", "123456"),
        store.readObject(uri).orElseThrow());
    store.writeObject(
        getCommitUri(0),
        content
            .replace(time.toString(), "2027-01-04 05:06:07.123456")
            .replace("04T05%25", "04%2005%25")
            .replace("123456Z/", "123456/")
            .getBytes(UTF_8));

    assertThat(listScanWarnings(0)).isEmpty();
    assertThat(listScanWarnings(1))
        .singleElement()
        .asString()
        .contains("column region", "without a time zone");

    tables.writeRows(table, Mode.OVERWRITE, List.of(createRow(2L, time)));

    assertThat(tables.readRows(table)).containsExactly(createRow(2L, time));
  }

  @ParameterizedTest
  @ValueSource(strings = {"varchar(3)", "char(3)"})
  void rejectsValueAboveLengthThatSparkHasDeclared(String sparkType) {
    table =
        TestTables.defineTable(
            List.of(new Field("code", DataType.VARCHAR)), "connector", "delta", "path", tableUri);
    tables.writeRows(table, Mode.CREATE, List.of(List.of("a")));
    ObjectNode schema = readSnapshot().getSchema().deepCopy();
    schema.withObject("/fields/0/metadata").put("__CHAR_VARCHAR_TYPE_STRING", sparkType);
    changeMetadata(metadata -> metadata.put("schemaString", schema.toString()));
    table = tables.createSink(table, Mode.APPEND).resolveColumnNames(table);

    tables.writeRows(table, Mode.APPEND, List.of(List.of("äöü")));
    assertFailure(
        ErrorCode.ROW_REJECTED,
        () -> tables.writeRows(table, Mode.APPEND, List.of(List.of("long"))),
        "length 3");
  }

  @Test
  void writesPartitionValueThatExceedsFileNameLimit() {
    table =
        table.toBuilder()
            .setColumns(
                1,
                TypeCodec.encodeFields(List.of(new Field("region", DataType.VARCHAR))).getFirst())
            .build();
    List<List<Object>> rows =
        List.of(createRow(1L, "x".repeat(2000)), createRow(2L, "y".repeat(2000)));

    tables.writeRows(table, Mode.CREATE, rows);

    assertThat(tables.readRows(table)).isEqualTo(rows);
  }

  /** Adds the column note, and the rows 98 and 99 with values in it. */
  private TableDefinition addNotes() {
    changeMetadata(
        metadata ->
            metadata.put("schemaString", DeltaSchema.encodeColumns(EXTENDED_COLUMNS).toString()));
    TableDefinition extended =
        table.toBuilder()
            .clearColumns()
            .addAllColumns(TypeCodec.encodeFields(EXTENDED_COLUMNS))
            .build();
    tables.writeRows(
        extended, Mode.APPEND, List.of(createRow(98L, 0L, "a"), createRow(99L, 0L, "b")));
    return extended;
  }

  private List<String> listScanWarnings(int columnIndex) {
    var source = (TableSource.Bounded) tables.createSource(table);
    source.listSplits(new int[] {columnIndex}, List.of());
    return source.listWarnings();
  }
}
