package dev.keelson.connectors.file;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.ForwardingStore;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetScanTest {
  private static final List<Field> COLUMNS = List.of(new Field("value", DataType.BIGINT));
  private static final int ROW_GROUP_COUNT = 6;
  private static final int ROW_COUNT = ROW_GROUP_COUNT << 19;

  private static MinioServer server;
  private static ObjectStores store;
  private static TableDefinition table;

  private final List<Long> requestPositions = new CopyOnWriteArrayList<>();

  /** Grants spillable memory up to a limit. */
  private static final class LimitedReservation implements MemoryReservation {
    private final long limitBytes;
    private long reservedBytes;
    private long peakBytes;

    LimitedReservation(long limitBytes) {
      this.limitBytes = limitBytes;
    }

    @Override
    public boolean tryResize(long byteCount) {
      if (byteCount <= limitBytes) {
        resize(byteCount);
      }
      return byteCount <= limitBytes;
    }

    @Override
    public void resize(long byteCount) {
      reservedBytes = byteCount;
      peakBytes = Math.max(peakBytes, byteCount);
    }

    @Override
    public long getReservedBytes() {
      return reservedBytes;
    }

    @Override
    public void close() {
      resize(0);
    }
  }

  @BeforeAll
  static void writeTable() throws IOException {
    server = MinioServer.start();
    store = new ObjectStores(server.getClientEnvironment());
    table =
        TestTables.defineTable(
            COLUMNS, "connector", "delta", "path", "s3://" + MinioServer.BUCKET + "/table");
    TableSink sink =
        new TestTables(store, "file:///unused").createSink(table, SinkDefinition.Mode.CREATE);
    try (SinkWriter writer = sink.createWriter("job", "task");
        SinkCommitter committer = sink.createCommitter(TestTables.TOKEN)) {
      writer.addBatch(
          new RowBatch(ROW_COUNT, new LongColumn(ROW_COUNT, generateValues().toArray(), null)));
      committer.publishCommit(new SinkCommit("job", 1, false, writer.prepareCommit()));
    }
  }

  @AfterAll
  static void stopServer() {
    store.close();
    server.close();
  }

  @Test
  void fetchesAdjacentRowGroupsWithOneAlignedRequest() {
    LimitedReservation memory = new LimitedReservation(Long.MAX_VALUE);

    assertThat(readValues(memory)).isEqualTo(generateValues().toArray());

    assertThat(requestPositions).hasSizeLessThan(ROW_GROUP_COUNT).contains(1L << 20);
    assertThat(memory.peakBytes).isPositive();
    assertThat(memory.getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 20, 3 << 20})
  void readsAheadOnlyWithinReservation(long limitBytes) {
    LimitedReservation memory = new LimitedReservation(limitBytes);

    assertThat(readValues(memory)).isEqualTo(generateValues().toArray());

    assertThat(memory.peakBytes).isLessThanOrEqualTo(limitBytes);
  }

  private long[] readValues(MemoryReservation memory) {
    ObjectStore countingStore =
        new ForwardingStore(store) {
          @Override
          public void readRange(ObjectMetadata object, long position, ByteBuffer destination) {
            requestPositions.add(position);
            super.readRange(object, position, destination);
          }
        };
    TableSource.Bounded source =
        (TableSource.Bounded) new TestTables(countingStore, "file:///unused").createSource(table);
    int[] columns = {0};
    List<ByteString> splits =
        Lists.transform(source.listSplits(columns, List.of()), Split::descriptor);
    assertThat(splits).hasSize(ROW_GROUP_COUNT);
    LongStream.Builder values = LongStream.builder();
    try (SplitReader reader = source.openSplits(splits, columns, memory)) {
      splits.forEach(
          _ ->
              reader.readNextSplit(
                  batch ->
                      Arrays.stream(batch.getLongColumn(0).getValues(), 0, batch.getRowCount())
                          .forEach(values)));
    }
    return values.build().toArray();
  }

  private static LongStream generateValues() {
    return new SplittableRandom(1).longs(ROW_COUNT, 0, 256);
  }
}
