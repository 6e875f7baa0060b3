package dev.keelson.connectors.delta;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.connectors.ForwardingStore;
import dev.keelson.connectors.SinkContract;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStores;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class DeltaS3SinkTest extends SinkContract {
  private static MinioServer server;
  private static ObjectStores store;

  @BeforeAll
  static void startServer() throws IOException {
    server = MinioServer.start();
    store = new ObjectStores(server.getClientEnvironment());
  }

  @AfterAll
  static void stopServer() {
    store.close();
    server.close();
  }

  @Override
  protected TestTables createTables() {
    return new TestTables(store, "s3://" + MinioServer.BUCKET + "/storage");
  }

  @Override
  protected TableDefinition defineEmptyTable(String name) {
    return TestTables.defineTable(
        COLUMNS, "connector", "delta", "path", "s3://" + MinioServer.BUCKET + "/" + name);
  }

  @Override
  protected List<List<Object>> readCommittedRows() {
    return tables.readRows(table);
  }

  @Override
  protected void resetTable() {
    store.deleteDirectory(table.getOptionsOrThrow("path"), Set.of());
  }

  @Test
  void readsManyFilesFromSampledRanges() {
    List<List<Object>> rows =
        LongStream.range(0, 600_000).mapToObj(id -> TestTables.createRow(id, "name")).toList();
    // The last file has two row groups.
    List<List<List<Object>>> tasks = new ArrayList<>(Lists.partition(rows.subList(0, 1400), 10));
    tasks.add(rows.subList(1400, rows.size()));
    List<ByteString> writes =
        ParallelRequests.mapInParallel(
            tasks,
            task -> tables.stageRows(table, SinkDefinition.Mode.APPEND, "job", task).getFirst());
    SinkCommitter committer = createCommitter(SinkDefinition.Mode.APPEND, TestTables.TOKEN);
    SinkCommit commit = new SinkCommit("job", 1, false, writes);
    committer.verifyCommit(commit);
    committer.publishCommit(commit);

    assertThat(tables.readRows(table).equals(rows)).isTrue();
    assertThat(tables.readRows(table, TestTables.compareColumn(0, "less", 20)))
        .isEqualTo(rows.subList(0, 20));
  }

  @Test
  void verifiesFilesOfManyPartitionsByListing() {
    List<String> requestedUris = new CopyOnWriteArrayList<>();
    tables =
        new TestTables(
            new ForwardingStore(store) {
              @Override
              public Optional<ObjectMetadata> getMetadata(String uri) {
                requestedUris.add(uri);
                return super.getMetadata(uri);
              }
            },
            "s3://" + MinioServer.BUCKET + "/storage");
    table = table.toBuilder().addPartitionColumns(COLUMNS.getFirst().name()).build();
    List<List<Object>> rows =
        LongStream.range(0, 40).mapToObj(id -> TestTables.createRow(id, "name")).toList();
    SinkCommit commit =
        new SinkCommit(
            "job", 1, false, tables.stageRows(table, SinkDefinition.Mode.APPEND, "job", rows));

    createCommitter(SinkDefinition.Mode.APPEND, TestTables.TOKEN).verifyCommit(commit);
    assertThat(requestedUris).isNotEmpty().noneMatch(uri -> uri.endsWith(".parquet"));

    String truncatedUri = StagedFiles.parseFiles(commit.pendingWrites()).iterator().next().getUri();
    store.writeObject(truncatedUri, new byte[1]);
    TestTables.assertFailure(
        ErrorCode.PATH_NOT_FOUND,
        () -> createCommitter(SinkDefinition.Mode.APPEND, TestTables.TOKEN).verifyCommit(commit),
        truncatedUri);
  }
}
