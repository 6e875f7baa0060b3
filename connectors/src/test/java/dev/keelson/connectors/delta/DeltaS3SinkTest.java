package dev.keelson.connectors.delta;

import dev.keelson.connectors.SinkContract;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.storage.ObjectStores;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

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
}
