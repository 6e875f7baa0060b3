package dev.keelson.connectors.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.table.format.TableHistory;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cases that {@link IcebergFuzzTest} does not generate. */
final class IcebergFormatTest extends IcebergTableFixture {
  @Test
  void readsImportedFilesWithoutFieldIdsOrPartitionColumns() {
    Path source = directory.resolve("source");
    runSpark(
        """
        INSERT OVERWRITE DIRECTORY '%s/p=7' USING parquet
        SELECT id, -id AS other, MAP(NAMED_STRUCT('x', id), ARRAY(NAMED_STRUCT('x', 10 * id))) AS nested FROM RANGE(1, 4)"""
            .formatted(source));
    runSpark(
        "CREATE TABLE $t (id BIGINT, other BIGINT, nested MAP<STRUCT<x: BIGINT>, ARRAY<STRUCT<x: BIGINT>>>, p INT) USING iceberg PARTITIONED BY (p)");
    runSpark("CALL $c.system.add_files('db.t', '`parquet`.`%s`')".formatted(source));
    Table table = openTable();
    table.updateSchema().renameColumn("id", "number").renameColumn("nested.value.x", "y").commit();
    table.updateSpec().removeField("p").commit();
    table
        .newRowDelta()
        .addDeletes(
            writeEqualityDeletes(
                table.spec(),
                null,
                List.of("number", "p"),
                List.of(List.of(2L, 7), List.of(3L, 8))))
        .commit();

    assertThat(formatRows(scanTable()))
        .containsExactly("[1, -1, {[1] -> [{10}]}, 7]", "[3, -3, {[3] -> [{30}]}, 7]");
  }

  /** The keys exceed one set, and the file has several row groups. */
  @Test
  void appliesEqualityDeletesByDroppedColumnOnlyToEarlierRows() {
    runSpark(
        "CREATE TABLE $t USING iceberg TBLPROPERTIES ('write.parquet.row-group-size-bytes' = '20000') AS SELECT id, id * 50 AS k FROM RANGE(0, 5000, 1, 1)");
    List<List<Object>> keys =
        LongStream.range(0, 125_000)
            .mapToObj(index -> List.<Object>of(2 * index + (index % 50 == 0 ? 0 : 1)))
            .toList();
    openTable()
        .newRowDelta()
        .addDeletes(writeEqualityDeletes(PartitionSpec.unpartitioned(), null, List.of("k"), keys))
        .commit();
    runSpark("INSERT INTO $t VALUES (5001, 0)");
    openTable().updateSchema().deleteColumn("k").commit();
    openTable().updateSchema().addColumn("k", Types.StringType.get()).commit();

    Scan scan = scanTable();

    assertThat(scan.splitCount()).isGreaterThan(2);
    assertThat(formatRows(scan))
        .isEqualTo(
            LongStream.rangeClosed(0, 2500)
                .mapToObj(index -> "[%d, null]".formatted(2 * index + 1))
                .toList());
  }

  @Test
  void keepsPartitionsApartAfterTheirColumnIsDropped() {
    runSpark(
        "CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id % 2 AS id, id DIV 2 AS p FROM RANGE(4)");
    Table table = openTable();
    Snapshot first = table.currentSnapshot();
    PartitionData partition = new PartitionData(table.spec().partitionType());
    partition.set(0, 1L);
    table
        .newRowDelta()
        .addDeletes(
            writeEqualityDeletes(table.spec(), partition, List.of("id"), List.of(List.of(0L))))
        .commit();
    table.updateSpec().removeField("p").commit();
    table.updateSchema().deleteColumn("p").commit();
    table.updateSchema().addColumn("p", Types.StringType.get()).commit();

    assertThat(formatRows(scanTable()))
        .containsExactlyInAnyOrder("[0, null]", "[1, null]", "[1, null]");
    assertThat(formatRows(scanVersion(first.sequenceNumber())))
        .containsExactlyInAnyOrder("[0, 0]", "[1, 0]", "[0, 1]", "[1, 1]");
  }

  @Test
  void readsUuidsAndDefaultsOfAllTypes() {
    runSpark(
        "CREATE TABLE $t USING iceberg TBLPROPERTIES ('format-version' = '3', 'read.parquet.vectorization.enabled' = 'false') AS SELECT 1 AS id");
    UUID uuid = UUID.fromString("f79c3e09-677c-4bbd-a479-3f349cb785e7");
    openTable()
        .updateSchema()
        .addColumn("u", Types.UUIDType.get(), Expressions.lit(uuid))
        .addColumn("b", Types.FixedType.ofLength(2), Expressions.lit(new byte[] {0, -1}))
        .addColumn("s", Types.StringType.get(), Expressions.lit(" "))
        .addColumn("amount", Types.DecimalType.of(30, 2), Expressions.lit(new BigDecimal("-1.50")))
        .addColumn("ts", Types.TimestampType.withZone(), Expressions.lit(-1L))
        .commit();
    runSpark("INSERT INTO $t VALUES (2, '%s', X'0102', NULL, 1, NULL)".formatted(new UUID(-1, 1)));
    openTable().updateSpec().addField("u").commit();
    runSpark("INSERT INTO $t VALUES (3, '%s', X'0304', '', 2, NULL)".formatted(new UUID(2, -2)));

    assertThat(formatRows(assertSameRowsAsSpark()))
        .contains("[1, %s, 00ff,  , -1.50, -1]".formatted(uuid));
  }

  @Test
  void omitsRolledBackVersionsFromHistory() {
    runSpark("CREATE TABLE $t (id INT) USING iceberg");
    assertThat(assertSameRowsAsSpark().rows()).isEmpty();
    runSpark("INSERT INTO $t VALUES 1");
    Snapshot first = openTable().currentSnapshot();
    runSpark("INSERT INTO $t VALUES 2");
    openTable().manageSnapshots().rollbackTo(first.snapshotId()).commit();
    runSpark("INSERT INTO $t VALUES 3");
    TableHistory history = format.getHistory();

    assertThat(formatRows(scanTable())).containsExactly("[1]", "[3]");
    assertThat(history.listVersions(3)).containsExactly(1L, 3L);
    assertThat(history.readCommit(2)).isEmpty();
    assertThat(history.forEachSuccessor(1, 3, _ -> {})).isEqualTo(3);
    assertThat(history.forEachSuccessor(2, 3, _ -> {})).isEqualTo(2);
    assertThat(history.readCommit(3).orElseThrow().summarize().addedFileCount()).isEqualTo(1);
  }

  @Test
  void readsLastVersionWithSchemaOfItsCommit() {
    runSpark("CREATE TABLE $t USING iceberg AS SELECT 1 AS id, 2 AS k");
    runSpark("ALTER TABLE $t DROP COLUMN k");
    runSpark("ALTER TABLE $t ADD COLUMN k INT");

    assertThat(formatRows(scanTable())).containsExactly("[1, null]");
    assertSameRowsAsSpark(1, openTable().currentSnapshot().snapshotId());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'format-version' = '1'         | 1               | format version 1
          'write.format.default' = 'avro' | 1               | AVRO files
          'format-version' = '3'         | PARSE_JSON('1') | type variant of value
          """)
  void refusesUnsupportedFeatureByName(String property, String value, String expectedName) {
    runSpark(
        "CREATE TABLE $t USING iceberg TBLPROPERTIES (%s) AS SELECT %s AS value"
            .formatted(property, value));

    TestTables.assertFailure(ErrorCode.UNSUPPORTED, this::scanTable, expectedName);
  }

  @Test
  void reportsAbsentTableAndDamagedManifest() throws IOException {
    TestTables.assertFailure(ErrorCode.PATH_NOT_FOUND, this::scanTable, "does not exist");
    runSpark("CREATE TABLE $t USING iceberg AS SELECT 1 AS id");
    Table table = openTable();
    Path manifest = Path.of(table.currentSnapshot().allManifests(table.io()).getFirst().path());
    byte[] content = Files.readAllBytes(manifest);

    Files.write(manifest, Arrays.copyOf(content, content.length - 20));
    TestTables.assertFailure(ErrorCode.MALFORMED_INPUT, this::scanTable, manifest.toString());
    Files.delete(manifest);
    TestTables.assertFailure(ErrorCode.INPUT_CHANGED, this::scanTable, manifest.toString());
  }
}
