package dev.keelson.connectors.delta;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.delta.metadata.DeltaLogFiles;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A stream upserts random keys of a table with deletion vectors, while its compactions run in the
 * background.
 */
@Timeout(120)
class DeletionVectorUpsertTest extends DeltaTableFixture {
  private static final int KEY_COUNT = 20_000;
  private static final int COMMIT_COUNT = 60;

  private final Map<Long, Long> model = new HashMap<>();

  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("random.first-seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("random.queries", 2));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void equalsModelAndWritesInProportionToChanges(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TableDefinition.Builder definition =
        table.toBuilder()
            .addPrimaryKey("id")
            .putOptions("delta.enableDeletionVectors", "true")
            .putOptions("delta.checkpointInterval", "10")
            .putOptions("vacuum.retention", "1 ms");
    table = (seed % 2 == 0 ? definition.clearPartitionColumns() : definition).build();
    LongStream.range(0, KEY_COUNT).forEach(id -> model.put(id, 0L));
    tables.writeRows(
        table,
        Mode.UPSERT,
        model.keySet().stream().map(id -> TestTables.createRow(id, 0L, false)).toList());

    long changeCount = 0;
    SinkCommitter committer = createCommitter(Mode.UPSERT);
    try {
      for (long sequenceNumber = 1; sequenceNumber <= COMMIT_COUNT; sequenceNumber++) {
        List<List<Object>> changes = generateChanges(random);
        changeCount += changes.size();
        committer.publishCommit(
            new SinkCommit(
                "stream",
                sequenceNumber,
                true,
                tables.stageRows(table, Mode.UPSERT, "stream", changes)));

        // The collector throws for a repeated key.
        Map<Object, Object> rows =
            tables.readRows(table).stream()
                .collect(Collectors.toMap(List::getFirst, List::getLast));
        assertThat(Maps.difference(rows, model).toString()).isEqualTo("equal");
        if (random.nextInt(25) == 0) {
          committer.close();
          committer =
              tables
                  .createSink(table, Mode.UPSERT)
                  .createCommitter(
                      new FencingToken(TestTables.TOKEN.clusterId(), sequenceNumber + 1));
        }
      }
    } finally {
      committer.close();
    }

    List<FileAction> additions = listAdditions();
    assertThat(additions)
        .as("compacted files with rows that were deleted during the rewrite")
        .anyMatch(
            file -> !file.action().path("dataChange").asBoolean() && file.getDeletedRowCount() > 0);
    Map<String, Long> rowCountsByUri = new HashMap<>();
    additions.forEach(
        file ->
            rowCountsByUri.put(file.uri(), file.parseStatistics().findRowCount().orElseThrow()));
    assertThat(rowCountsByUri.values().stream().mapToLong(Long::longValue).sum())
        .isLessThan(KEY_COUNT + 6 * changeCount);
    assertThat(store.listObjects(tableUri))
        .filteredOn(file -> file.uri().endsWith(".bin"))
        .hasSizeLessThan(COMMIT_COUNT / 2);
  }

  /** Some commits change only hot keys, so that their files lose all rows. */
  private List<List<Object>> generateChanges(SplittableRandom random) {
    List<List<Object>> changes = new ArrayList<>();
    for (long id :
        random.longs(1000, 0, random.nextInt(3) == 0 ? 20 : KEY_COUNT + 100).distinct().toArray()) {
      boolean isDeleted = random.nextInt(10) == 0;
      long region = random.nextInt(3);
      model.compute(id, (_, _) -> isDeleted ? null : region);
      changes.add(TestTables.createRow(id, region, isDeleted));
    }
    return changes;
  }

  private List<FileAction> listAdditions() {
    List<FileAction> additions = new ArrayList<>();
    for (long version = readSnapshot().getVersion(); version >= 0; version--) {
      DeltaLogFiles.ofTable(store, tableUri)
          .readCommit(version)
          .orElseThrow()
          .forEachEntry(
              entry ->
                  FileAction.parseEntry(tableUri, entry)
                      .filter(FileAction::isAdd)
                      .ifPresent(additions::add));
    }
    return additions;
  }
}
