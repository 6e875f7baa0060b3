package dev.keelson.planner.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.formats.RecordDecoder;
import dev.keelson.formats.RecordGroup;
import dev.keelson.formats.debezium.DebeziumFormat;
import dev.keelson.planner.stream.ChangelogJob.Change;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Changelog;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectStores;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Applies Debezium's PostgreSQL events of the key 0, in orders that a real connector produces.
 *
 * <p>An event is written as its operation, the LSN of the previous commit, its LSN, its transaction
 * id, its time in seconds, its cents, and optionally the other members of its row. A dash is null.
 * An event without a transaction id has the position that e39a200f stored.
 */
final class DebeziumOrderTest {
  private static final List<Field> COLUMNS =
      List.of(
          Changelog.COLUMNS.get(Changelog.POSITION),
          new Field("depot", DataType.INTEGER),
          new Field("code", DataType.VARCHAR),
          new Field(
              "weights",
              new DataType(TypeKind.ARRAY, 0, 0, List.of(new Field("element", DataType.DOUBLE)))));

  @TempDir Path directory;
  private ChangelogJob job;
  private String ambiguousChanges = "fail";
  private String positionFields = "lsn";

  /** The key's committed cents after each event. */
  private final List<Object> committedCents = new ArrayList<>();

  @BeforeEach
  void startJob() {
    job =
        new ChangelogJob(
            directory,
            new Random(1),
            "",
            "depot INT PRIMARY KEY, cents BIGINT",
            "SELECT depot, cents FROM tariffs");
    job.getRunner().takeCheckpoint();
  }

  @AfterEach
  void closeJob() {
    job.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
"""
# An insertion waits for the deletion of its key, and both are repeated.
d 90 120 1 5 -; c 130 110 2 5 7; d 90 120 1 5 -; c 130 110 2 5 7 | - 7 7 7
d 90 120 1 5 -; c 130 99 2 6 7; u 140 150 3 7 8; c 130 99 2 6 7  | - 7 8 8
# The same across an upgrade, and repetitions of a transaction that began before the previous commit.
d - 120 - 5 -; c 130 110 2 5 7                                   | - 7
u - 100 - 5 1; u - 110 - 5 2; u 130 100 2 5 1; u 130 110 2 5 2; u 140 150 3 6 3 | 1 2 2 2 3
# After a restart inside a transaction, the connector has another previous commit.
u 130 100 2 5 1; u 90 110 2 5 2; u 140 100 2 5 1                 | 1 2 2
# A blocking snapshot at the position of the first one, and a repetition of each record.
r - 100 1 1 7; r - 100 1 9 700; r - 100 1 1 7; r - 100 1 9 700   | 7 700 700 700
# A blocking snapshot at an earlier position than an update, and its repetition after a crash.
u 90 120 1 5 1; r 130 110 2 6 2                                  | 1 2
r 90 100 1 2 2; u 110 120 2 5 3; r 90 100 1 9 3; u 110 120 2 5 3; u 130 140 3 12 4 | 2 3 3 3 4
# Changes that a blocking snapshot includes.
u 80 90 1 1 1; r 95 100 2 9 4; u 110 120 3 2 2; d 125 130 4 3 -; c 135 140 5 4 4; u 145 150 6 12 5 | 1 4 4 4 4 5
# A key is deleted with the default identity, and with the full one.
c 1 2 1 1 1 "code":"a"; d 3 4 2 2 - "code":""                    | 1 -
c 1 2 1 1 1 "code":"a"; d 3 4 2 2 - "code":"a"                   | 1 -
# An unlogged geometry that is NOT NULL has a value of Debezium's choice.
c 1 2 1 1 1 "at":{"x":1.0,"y":2.0,"srid":null}; d 3 4 2 2 - "at":{"x":0.0,"y":0.0,"srid":null} | 1 -
c 1 2 1 1 1 "area":{"wkb":"AQMAAAAB","srid":4326}; d 3 4 2 2 - "area":{"wkb":"AQcAAAAAAAAA"} | 1 -
# A column is added, and an array stays NULL.
c 1 2 1 1 1 "weights":null; u 3 4 2 2 2 "weights":null; u 5 6 3 3 3 "weights":null,"code":"a" | 1 2 3
""")
  void followsTable(String events, String expectedCents) {
    addEvents(events);

    assertThat(committedCents).isEqualTo(parseCents(expectedCents));
    assertThat(job.runBatchJob()).isEqualTo(job.getStreamRows());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
"""
r - 200 1 1 10; r - 100 2 9 7                                   | log has been reset
r - 100 1 1 10; u 150 200 2 2 11; r - 150 3 9 7                 | log has been reset
d 3 4 2 2 - "code":"a"                                          | REPLICA IDENTITY USING INDEX
r - 2 1 1 1 "code":"z"; d 3 4 2 2 - "code":"a"                  | REPLICA IDENTITY USING INDEX
r - 2 1 1 1 "code":"z"; u 3 4 2 2 2 "other":1                   | generated column
c 1 2 1 1 1 "weights":[1.5]; u 3 4 2 2 2 "weights":null         | unchanged large array
c 1 2 1 1 1; c 3 4 2 2 2; d 3 5 2 2 -                           | DEFERRABLE
""")
  void failsAtEventThatContradictsRow(String events, String expectedMessage) {
    assertThatThrownBy(() -> addEvents(events)).hasMessageContaining(expectedMessage);
    assertThatThrownBy(job::runBatchJob).hasMessageContaining(expectedMessage);
  }

  /** A batch job reads a key's partitions in the order of their names. */
  @ParameterizedTest
  @CsvSource({"p1, p2, false", "p2, p1, true"})
  void batchJobTakesNoOmittedValueFromOutdatedRow(
      String secondPartition, String thirdPartition, boolean isRejected) {
    try (ChangelogJob notes =
        new ChangelogJob(
            directory.resolve("notes"),
            new Random(1),
            "",
            "depot INT PRIMARY KEY, note VARCHAR",
            "SELECT depot, note FROM tariffs")) {
      notes.addChanges(
          List.of(
              new Change(Changelog.UPSERT, 0, 1L, "old", 0L, "p0", 1L, 1),
              new Change(Changelog.UPSERT, 0, 1L, "new", 0L, secondPartition, 2L, 2),
              new Change(
                  Changelog.UPSERT, 0, 1L, ChangelogJob.UNCHANGED, 0L, thirdPartition, 3L, 3)),
          change ->
              decodePosition(
                  Splitter.on(' ')
                      .splitToList(
                          "u %1$d0 %1$d5 %1$d %1$d 1 \"code\":\"%2$s\""
                              .formatted(
                                  change.position(),
                                  change
                                      .note()
                                      .replace(
                                          ChangelogJob.UNCHANGED,
                                          "__debezium_unavailable_value")))));

      if (isRejected) {
        assertThatThrownBy(notes::runBatchJob).hasMessageContaining("from an older row");
      } else {
        assertThat(notes.runBatchJob()).containsExactly(List.of(0, "new"));
      }
    }
  }

  @Test
  void appliesAmbiguousChangeOnRequest() {
    ambiguousChanges = "apply";

    addEvents("c 1 2 1 1 1 \"weights\":[1.5]; u 3 4 2 2 2 \"weights\":null");

    assertThat(committedCents).containsExactly(1L, 2L);
  }

  /** Known issue suspects-3. The table has lost key 0, as by a TRUNCATE that Debezium skips. */
  @Test
  void keepsRowThatSecondSnapshotLacks() {
    addEvents("r - 100 1 1 7");

    job.addChanges(
        List.of(new Change(Changelog.SNAPSHOT_ROW, 1, 8L, null, 0L, "p0", 0L, 9)),
        _ -> decodePosition(List.of("r", "-", "200", "2", "9", "8")));
    job.getRunner().takeCheckpoint();

    assertThat(job.getStreamRows()).containsExactlyInAnyOrder(List.of(0, 7L), List.of(1, 8L));
    assertThat(job.runBatchJob()).isEqualTo(job.getStreamRows());
  }

  @Test
  @Timeout(120)
  void publishesOlderChangeThatSnapshotLacksAfterRestart() throws InterruptedException {
    addEvents("r 95 100 2 9 4; u 110 120 3 8 5");
    assertThat(committedCents).containsExactly(4L, 4L);

    job.getRunner().restart(job.getRunner().getPlan());
    job.getRunner().setHasUnreadInput(true);
    Thread.sleep(10_100);
    job.getRunner().takeCheckpoint();
    assertThat(job.getStreamRows()).as("while a reader is behind").containsExactly(List.of(0, 4L));

    job.getRunner().setHasUnreadInput(false);
    job.getRunner().takeCheckpoint();
    assertThat(job.getStreamRows()).containsExactly(List.of(0, 5L));

    addEvents("d 130 140 4 20 -");
    assertThat(job.getStreamRows()).isEmpty();
  }

  @Test
  void keepsSnapshotRowAtOlderChangeRightAfterRestart() {
    addEvents("r 95 100 2 9 4");
    job.getRunner().restart(job.getRunner().getPlan());

    addEvents("u 110 120 3 2 2");

    assertThat(committedCents).containsExactly(4L, 4L);
  }

  @Test
  void delaysNoRowOfJobThatEndsWhenCaughtUp() {
    addEvents("r 95 100 2 9 4; u 110 120 3 7 5");
    assertThat(committedCents).containsOnly(4L);

    job.getRunner().setEndsWhenCaughtUp(true);
    job.getRunner().takeCheckpoint();
    assertThat(job.getStreamRows()).containsExactly(List.of(0, 5L));

    addEvents("u 130 140 4 8 6");
    assertThat(job.getStreamRows()).containsExactly(List.of(0, 6L));
  }

  /** Other databases than PostgreSQL can give all changes of a transaction one position. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "c - 10 1 5 1; u - 10 1 5 2; u - 10 1 5 3 | 1 2 3",
        "c - 10 1 5 1; d - 10 1 5 -; c - 10 1 5 4 | 1 - 4",
        "c - 10 1 5 1; c - 10 1 5 1; u - 20 1 6 2; c - 10 1 5 1; u - 20 1 6 2 | 1 1 2 2 2"
      })
  void ordersChangesAtOnePositionByTheirOffsets(String events, String expectedCents) {
    positionFields = "txId;lsn";

    addEvents(events);

    assertThat(committedCents).isEqualTo(parseCents(expectedCents));
  }

  private static List<Long> parseCents(String words) {
    return Splitter.on(' ').splitToStream(words).map(Longs::tryParse).toList();
  }

  private void addEvents(String events) {
    for (String event : Splitter.on("; ").split(events)) {
      List<String> words = Splitter.on(' ').splitToList(event);
      int kind =
          switch (words.getFirst()) {
            case "d" -> Changelog.DELETION;
            case "r" -> Changelog.SNAPSHOT_ROW;
            default -> Changelog.UPSERT;
          };
      long second = Long.parseLong(words.get(4));
      job.addChanges(
          List.of(new Change(kind, 0, Longs.tryParse(words.get(5)), null, 0L, "p0", 0L, second)),
          _ -> decodePosition(words));
      job.getRunner().takeCheckpoint();
      committedCents.add(
          job.getStreamRows().isEmpty() ? null : job.getStreamRows().iterator().next().getLast());
    }
  }

  private byte[] decodePosition(List<String> words) {
    byte[] record =
"""
{"op":"%s","%s":{"depot":0,%s},"source":{"sequence":"[%s,\\"%s\\"]","lsn":%5$s,"txId":%6$s}}"""
            .formatted(
                words.getFirst(),
                words.getFirst().equals("d") ? "before" : "after",
                Stream.concat(words.stream().skip(6), Stream.of("\"other\":null"))
                    .findFirst()
                    .orElseThrow(),
                words.get(1).equals("-") ? "null" : "\\\"" + words.get(1) + "\\\"",
                words.get(2),
                Longs.tryParse(words.get(3)) == null ? "null" : words.get(3))
            .getBytes(UTF_8);
    TableDefinition table =
        TableDefinition.newBuilder()
            .addAllColumns(TypeCodec.encodeFields(COLUMNS))
            .addPrimaryKey("depot")
            .putOptions("ambiguous-changes", ambiguousChanges)
            .putOptions("position-fields", positionFields)
            .build();
    try (ObjectStores stores = new ObjectStores()) {
      TableOptions options = new TableOptions(table, new ConnectorContext(stores, "", Map.of()));
      RecordDecoder decoder = new DebeziumFormat(options, "", table).createDecoder(COLUMNS);
      RecordGroup group = new RecordGroup();
      group.resetRecords(record);
      group.addRecord(0, record.length);
      decoder.decodeRecords(group);
      List<byte[]> positions = new ArrayList<>();
      decoder.flushRows(rows -> positions.add(rows.getBytesColumn(0).getBytes(0)));
      return positions.getFirst();
    }
  }
}
