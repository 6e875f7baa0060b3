package dev.keelson.connectors.delta;

import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeltaUpsertTest extends DeltaTableFixture {
  @BeforeEach
  void addPrimaryKey() {
    table = table.toBuilder().addPrimaryKey("id").build();
  }

  @Test
  void keepsValuesOfColumnsThatColumnListOmits() {
    writeIds(Mode.UPSERT, 100, 200);
    SinkDefinition sink =
        SinkDefinition.newBuilder()
            .setTable(table)
            .setMode(Mode.UPSERT)
            .addOmittedColumns(1)
            .build();

    publishRows(sink, List.of(createRow(100L, null, false), createRow(300L, null, false)));

    assertThat(tables.readRows(table))
        .containsExactlyInAnyOrder(createRow(100L, 1L), createRow(200L, 2L), createRow(300L, null));
  }

  @Test
  void keepsOmittedValuesThatExceedMemory() {
    table = table.toBuilder().clearPartitionColumns().build();
    writeIds(Mode.UPSERT, LongStream.range(0, 150_000).toArray());
    context = context.withMemory(LimitedReservation::new);
    SinkDefinition sink =
        SinkDefinition.newBuilder()
            .setTable(table.toBuilder().removeColumns(1))
            .setMode(Mode.UPSERT)
            .build();

    publishRows(
        sink, LongStream.range(1000, 150_000).mapToObj(id -> createRow(id, false)).toList());

    assertIds(LongStream.range(0, 150_000).toArray());
    assertThat(tables.readRows(table))
        .allMatch(row -> row.getLast().equals((Long) row.getFirst() / 100));
  }

  @Test
  void findsMissingDataFileBeforeDecision() {
    writeIds(Mode.UPSERT, 100);
    store.deleteObject(listLiveFiles().getFirst().uri());
    SinkCommit commit =
        new SinkCommit(
            "job",
            1,
            false,
            tables.stageRows(table, Mode.UPSERT, "job", createRows(Mode.UPSERT, 100)));

    assertFailure(
        ErrorCode.PATH_NOT_FOUND,
        () -> createCommitter(Mode.UPSERT).verifyCommit(commit),
        "Delta data file");
  }

  private void publishRows(SinkDefinition sink, List<List<Object>> rows) {
    try (SinkCommitter committer =
        new DeltaConnector().createSink(sink, context).createCommitter(TestTables.TOKEN)) {
      committer.publishCommit(
          new SinkCommit(
              "job", 1, false, tables.stageRows(sink.getTable(), Mode.UPSERT, "job", rows)));
    }
  }

  private static final class LimitedReservation implements MemoryReservation {
    private static final long LIMIT_BYTES = 12 << 20;
    private long reservedBytes;

    @Override
    public boolean tryResize(long byteCount) {
      if (byteCount > LIMIT_BYTES) {
        return false;
      }
      reservedBytes = byteCount;
      return true;
    }

    @Override
    public void resize(long byteCount) {
      if (!tryResize(byteCount)) {
        throw new KeelsonException(
            ErrorCode.OUT_OF_MEMORY, "Cannot reserve %d bytes".formatted(byteCount));
      }
    }

    @Override
    public long getReservedBytes() {
      return reservedBytes;
    }

    @Override
    public void close() {
      reservedBytes = 0;
    }
  }
}
