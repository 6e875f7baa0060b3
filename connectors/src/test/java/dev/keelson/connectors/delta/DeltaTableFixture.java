package dev.keelson.connectors.delta;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.createRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A table that is partitioned by region, and the commits that another engine would make to it. */
abstract class DeltaTableFixture {
  static final List<Field> COLUMNS =
      List.of(new Field("id", DataType.BIGINT), new Field("region", DataType.BIGINT));

  @TempDir Path directory;
  final InterceptingStore store = new InterceptingStore();
  ConnectorContext context;
  TestTables tables;
  TableDefinition table;
  String tableUri;

  @BeforeEach
  void defineTable() {
    tableUri = ObjectUris.toUri(directory.resolve("table"));
    context = new ConnectorContext(store, ObjectUris.toUri(directory.resolve("storage")), Map.of());
    tables = new TestTables(store, context.storageUri());
    table =
        TestTables.defineTable(COLUMNS, "connector", "delta", "path", tableUri).toBuilder()
            .addPartitionColumns("region")
            .build();
  }

  /** The region of a row is its id divided by 100. */
  static List<List<Object>> createRows(Mode mode, long... ids) {
    return Arrays.stream(ids)
        .mapToObj(
            id -> mode == Mode.UPSERT ? createRow(id, id / 100, false) : createRow(id, id / 100))
        .toList();
  }

  void writeIds(Mode mode, long... ids) {
    tables.writeRows(table, mode, createRows(mode, ids));
  }

  SinkCommitter createCommitter(Mode mode) {
    return tables.createSink(table, mode).createCommitter(TOKEN);
  }

  SinkCommit stageStreamCommit(Mode mode, long sequenceNumber, long... ids) {
    return new SinkCommit(
        "stream",
        sequenceNumber,
        true,
        tables.stageRows(table, mode, "stream", createRows(mode, ids)));
  }

  void assertIds(long... expectedIds) {
    assertThat(
            tables.readRows(table).stream()
                .mapToLong(row -> (Long) row.getFirst())
                .sorted()
                .toArray())
        .isEqualTo(expectedIds);
  }

  DeltaSnapshot readSnapshot() {
    return ((DeltaSink) tables.createSink(table, Mode.APPEND)).openLog().refreshSnapshot();
  }

  List<FileAction> listLiveFiles() {
    List<FileAction> files = new ArrayList<>();
    readSnapshot().getFiles().forEachFile(files::add);
    return files;
  }

  String getCommitUri(long version) {
    return "%s/_delta_log/%020d.json".formatted(tableUri, version);
  }

  void commitAsOtherEngine(String operation, List<ObjectNode> entries) {
    StringBuilder content =
        new StringBuilder(
            "{\"commitInfo\":{\"timestamp\":1,\"operation\":\"%s\"}}\n".formatted(operation));
    entries.forEach(entry -> content.append(entry).append('\n'));
    store.writeObject(
        getCommitUri(readSnapshot().getVersion() + 1), content.toString().getBytes(UTF_8));
  }

  void replaceFiles(String operation, List<FileAction> removedFiles, List<FileAction> addedFiles) {
    boolean isDataChange = !operation.equals("OPTIMIZE");
    List<ObjectNode> entries = new ArrayList<>();
    removedFiles.forEach(file -> entries.add(file.createRemoveEntry(isDataChange, false)));
    addedFiles.forEach(
        file ->
            entries.add(
                DeltaJson.createEntry(
                    "add", file.action().<ObjectNode>deepCopy().put("dataChange", isDataChange))));
    commitAsOtherEngine(operation, entries);
  }

  void changeMetadata(Consumer<ObjectNode> change) {
    ObjectNode metadata = readSnapshot().getMetadata().deepCopy();
    change.accept(metadata);
    commitAsOtherEngine("ALTER TABLE", List.of(DeltaJson.createEntry("metaData", metadata)));
  }

  void setProperty(String key, String value) {
    changeMetadata(metadata -> metadata.withObjectProperty("configuration").put(key, value));
  }
}
