package dev.keelson.connectors.delta;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.storage.ObjectUris;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No rewrite gives a zone to a partition time that another engine has written without one. */
class DeltaPartitionTimeTest extends DeltaTableFixture {
  private static final Instant TIME = Instant.parse("2027-01-04T05:06:07Z");
  private static final String ZONELESS_TEXT = "2027-01-04 05:06:07";
  private static final String ZONELESS_DIRECTORY = "region=2027-01-04 05%3A06%3A07";

  @BeforeEach
  void partitionByTime() {
    Field column = new Field("region", DataType.TIMESTAMP_TZ);
    table =
        table.toBuilder().setColumns(1, TypeCodec.encodeFields(List.of(column)).getFirst()).build();
  }

  @Test
  void upsertKeepsTextOfRemainingRows() {
    table = table.toBuilder().addPrimaryKey("id").build();
    tables.writeRows(
        table, Mode.UPSERT, List.of(createRow(1L, TIME, false), createRow(2L, TIME, false)));
    moveFilesAndRemoveZone(ZONELESS_DIRECTORY);

    tables.writeRows(table, Mode.UPSERT, List.of(createRow(1L, TIME.plusSeconds(1), false)));

    assertNeedsOption();
    assertThat(tables.readRows(addOption()))
        .containsExactlyInAnyOrder(createRow(1L, TIME.plusSeconds(1)), createRow(2L, TIME));
  }

  @Test
  void upsertNeedsOptionToKeepOmittedTime() {
    table = table.toBuilder().addPrimaryKey("id").build();
    tables.writeRows(table, Mode.UPSERT, List.of(createRow(1L, TIME, false)));
    moveFilesAndRemoveZone(ZONELESS_DIRECTORY);
    tables.writeRows(table, Mode.UPSERT, List.of(createRow(2L, TIME, false)));

    // Neither a new key nor a row with a zone depends on the file without one.
    publishUpsert(table, stageUpsertWithoutTime(1, 2L, 3L));
    SinkCommit commit = stageUpsertWithoutTime(2, 1L);
    assertFailure(
        ErrorCode.INVALID_OPTION, () -> publishUpsert(table, commit), "without a time zone");
    assertNeedsOption();

    publishUpsert(addOption(), commit);
    assertThat(tables.readRows(table))
        .containsExactlyInAnyOrder(createRow(1L, TIME), createRow(2L, TIME), createRow(3L, null));
  }

  @Test
  void upsertNeedsOptionForKeyThatLosesZoneAfterPlanning() {
    table = table.toBuilder().addPrimaryKey("id").addPrimaryKey("region").build();
    List<List<Object>> rows = List.of(createRow(1L, TIME.plusSeconds(3600), false));
    tables.writeRows(table, Mode.UPSERT, List.of(createRow(1L, TIME, false)));
    moveFilesAndRemoveZone(ZONELESS_DIRECTORY);

    assertFailure(
        ErrorCode.INVALID_OPTION,
        () -> tables.writeRows(table, Mode.UPSERT, rows),
        "without a time zone");

    tables.writeRows(addOption(), Mode.UPSERT, rows);
    assertThat(tables.readRows(addOption())).hasSize(2);
  }

  @Test
  @Timeout(120)
  void streamCompactsOnlyFilesWithZone() {
    for (long id = 0; id < 20; id++) {
      tables.writeRows(table, Mode.APPEND, List.of(createRow(id, TIME)));
    }
    moveFilesAndRemoveZone(ZONELESS_DIRECTORY);

    long commitCount = 0;
    try (SinkCommitter committer = createCommitter(Mode.APPEND)) {
      while (listLiveFiles().size() == 20 + commitCount) {
        List<List<Object>> rows = List.of(createRow(20 + commitCount++, TIME));
        committer.publishCommit(
            new SinkCommit(
                "stream", commitCount, true, tables.stageRows(table, Mode.APPEND, "stream", rows)));
      }
    }

    assertNeedsOption();
    assertThat(tables.readRows(addOption())).hasSize(20 + (int) commitCount);
  }

  @Test
  void needsOptionForCopyThatEarlierReleaseHasMade() {
    tables.writeRows(table, Mode.APPEND, List.of(createRow(1L, TIME)));
    moveFilesAndRemoveZone("job-1/region=2027-01-04T05%3A06%3A07.000000Z");

    assertNeedsOption();
  }

  @Test
  void readsAndRewritesFileOfFirstReleaseWithoutOption() {
    table = table.toBuilder().addPrimaryKey("id").build();
    tables.writeRows(
        table, Mode.UPSERT, List.of(createRow(1L, TIME, false), createRow(2L, TIME, false)));
    moveFilesAndRemoveZone("job-1/" + ZONELESS_DIRECTORY);
    assertThat(tables.readRows(table)).hasSize(2);

    tables.writeRows(table, Mode.UPSERT, List.of(createRow(1L, TIME, true)));

    assertThat(tables.readRows(table)).containsExactly(createRow(2L, TIME));
  }

  @Test
  void upsertKeepsOmittedTimeOfFirstReleaseWithoutOption() {
    table = table.toBuilder().addPrimaryKey("id").build();
    tables.writeRows(table, Mode.UPSERT, List.of(createRow(1L, TIME, false)));
    moveFilesAndRemoveZone("job-1/" + ZONELESS_DIRECTORY);

    publishUpsert(table, stageUpsertWithoutTime(1, 1L));

    assertThat(tables.readRows(table)).containsExactly(createRow(1L, TIME));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2027-01-04T05:06:07", "2027-01-04T05:06:07Z", ZONELESS_TEXT, "a=b/c+d%20"})
  void recognizesFileOfFirstReleaseBesideOtherPartitionText(String label) {
    table =
        table.toBuilder()
            .addAllColumns(TypeCodec.encodeFields(List.of(new Field("label", DataType.VARCHAR))))
            .addPartitionColumns("label")
            .build();
    String labelDirectory = "/label=" + PartitionPaths.encodeSegment(label);
    tables.writeRows(table, Mode.APPEND, List.of(createRow(1L, TIME, label)));

    moveFilesAndRemoveZone("job-1/" + ZONELESS_DIRECTORY + labelDirectory);
    assertThat(tables.readRows(table)).containsExactly(createRow(1L, TIME, label));

    moveFilesAndRemoveZone("job-2/region=2027-01-04T05%3A06%3A07.000000Z" + labelDirectory);
    assertNeedsOption();
  }

  private SinkCommit stageUpsertWithoutTime(long sequenceNumber, Long... ids) {
    List<List<Object>> rows = Stream.of(ids).map(id -> createRow(id, null, false)).toList();
    return new SinkCommit(
        "stream", sequenceNumber, true, tables.stageRows(table, Mode.UPSERT, "stream", rows));
  }

  private void publishUpsert(TableDefinition definition, SinkCommit commit) {
    SinkDefinition sink =
        SinkDefinition.newBuilder()
            .setTable(definition)
            .setMode(Mode.UPSERT)
            .addOmittedColumns(1)
            .build();
    try (SinkCommitter committer =
        new DeltaConnector().createSink(sink, context).createCommitter(TOKEN)) {
      committer.publishCommit(commit);
    }
  }

  private void moveFilesAndRemoveZone(String directoryName) {
    List<ObjectNode> entries = new ArrayList<>();
    for (FileAction file : listLiveFiles()) {
      String path = directoryName + "/" + ObjectUris.getFileName(file.uri());
      store.writeObject(tableUri + "/" + path, store.readObject(file.uri()).orElseThrow());
      ObjectNode action = file.action().deepCopy();
      action.put("path", path.replace("%", "%25").replace(" ", "%20"));
      action.withObjectProperty("partitionValues").put("region", ZONELESS_TEXT);
      entries.add(file.createRemoveEntry(true, false));
      entries.add(DeltaJson.createEntry("add", action));
    }
    commitAsOtherEngine("UPDATE", entries);
  }

  private TableDefinition addOption() {
    return table.toBuilder().putOptions("partition.on-missing-time-zone", "utc").build();
  }

  private void assertNeedsOption() {
    assertFailure(ErrorCode.INVALID_OPTION, () -> tables.readRows(table), "without a time zone");
  }
}
