package dev.keelson.connectors.delta;

import static dev.keelson.connectors.TestTables.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.delta.metadata.DeltaRetention;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each property of a stored table takes effect or is refused. */
class DeltaPropertiesTest extends DeltaTableFixture {
  @Test
  void checkpointsAtTheTablesIntervalAndDeletesHadoopsChecksum() {
    writeIds(Mode.APPEND, 0);
    setProperty("delta.checkpointInterval", "3");
    String checksumUri = tableUri + "/_delta_log/._last_checkpoint.crc";
    store.writeObject(checksumUri, new byte[12]);

    for (long version = 2; version <= 6; version++) {
      writeIds(Mode.APPEND, version);
    }

    assertThat(store.listObjects(tableUri + "/_delta_log"))
        .filteredOn(file -> file.uri().endsWith(".checkpoint.parquet"))
        .hasSize(2);
    assertThat(store.getMetadata(checksumUri)).isEmpty();
  }

  @Test
  void parsesRetentionWithSeveralUnits() {
    assertThat(DeltaRetention.parseInterval("INTERVAL 1 day 12 hours 5 microseconds"))
        .contains(Duration.ofHours(36).plusNanos(5000));
    assertThat(DeltaRetention.parseInterval("interval 1 month 1 day")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "delta.isolationLevel, Serializable",
    "delta.enableChangeDataFeed, FALSE",
    "delta.logRetentionDuration, 60 days",
    "owner, billing"
  })
  void acceptsPropertyThatItObeys(String key, String value) {
    writeIds(Mode.APPEND, 0);
    setProperty(key, value);

    planAndAppend(1);

    assertIds(0, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "delta.autoOptimize.autoCompact, true",
    "delta.targetFileSize, 1000",
    "delta.checkpoint.writeStatsAsStruct, true",
    "delta.checkpointInterval, 0",
    "delta.deletedFileRetentionDuration, 1.5 days",
    "delta.unknown, x"
  })
  void refusesUnimplementedPropertyUnlessIgnored(String key, String value) {
    writeIds(Mode.APPEND, 0);
    setProperty(key, value);
    assertFailure(
        ErrorCode.UNSUPPORTED, () -> planAndAppend(1), "'sink.ignored-properties' = '" + key + "'");

    table = table.toBuilder().putOptions("sink.ignored-properties", key).build();
    planAndAppend(2);

    assertIds(0, 2);
  }

  @ParameterizedTest
  @CsvSource({
    "delta.compatibility.symlinkFormatManifest.enabled, true",
    "delta.universalFormat.enabledFormats, hudi",
    "delta.enableRowTracking, true",
    "delta.enableIcebergCompatV2, true"
  })
  void neverIgnoresPropertyOnWhichReadersDepend(String key, String value) {
    writeIds(Mode.APPEND, 0);
    setProperty(key, value);
    table = table.toBuilder().putOptions("sink.ignored-properties", key).build();

    assertFailure(ErrorCode.UNSUPPORTED, () -> writeIds(Mode.APPEND, 1), key);
    assertIds(0);
  }

  @Test
  void refusesRowsIfTheTableGotConstraintAfterPlanning() {
    writeIds(Mode.APPEND, 1);
    setProperty("delta.constraints.positive", "id > 0");
    table =
        table.toBuilder()
            .putOptions("sink.ignored-properties", "delta.constraints.positive")
            .build();

    assertFailure(
        ErrorCode.SINK_CONFLICT, () -> writeIds(Mode.APPEND, 0), "CHECK constraint positive");
    assertIds(1);
  }

  @Test
  void enforcesLengthThatTheTableGotAfterPlanning() {
    table =
        TestTables.defineTable(
            List.of(new Field("country", DataType.VARCHAR)),
            "connector",
            "delta",
            "path",
            tableUri);
    tables.writeRows(
        table.toBuilder().putMaxLengths("country", 2).build(), Mode.APPEND, List.of(List.of("PL")));

    assertFailure(
        ErrorCode.ROW_REJECTED,
        () -> tables.writeRows(table, Mode.APPEND, List.of(List.of("DEU"))),
        "length 2");
    tables.writeRows(table, Mode.APPEND, List.of(List.of("DE")));

    assertThat(tables.readRows(table)).containsExactlyInAnyOrder(List.of("PL"), List.of("DE"));
  }

  private void planAndAppend(long id) {
    table = tables.createSink(table, Mode.APPEND).resolveColumnNames(table);
    writeIds(Mode.APPEND, id);
  }
}
