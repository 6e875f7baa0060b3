package dev.keelson.connectors.delta;

import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.storage.ObjectUris;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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

  private void moveFilesAndRemoveZone(String directoryName) {
    List<ObjectNode> entries = new ArrayList<>();
    for (FileAction file : listLiveFiles()) {
      String path = directoryName + "/" + ObjectUris.getFileName(file.uri());
      store.writeObject(tableUri + "/" + path, store.readObject(file.uri()).orElseThrow());
      ObjectNode action = file.action().deepCopy();
      action.put("path", path.replace("%", "%25").replace(" ", "%20"));
      action.putObject("partitionValues").put("region", ZONELESS_TEXT);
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
