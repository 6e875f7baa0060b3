package dev.keelson.connectors.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.ForwardingStore;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.publish.WriteTracker;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeltaWriteFailureTest {
  @TempDir Path directory;
  private final List<String> reports = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAFailedWriteOnlyIfItsVersionIsAbsent(boolean isWritten) {
    ObjectStore store =
        new ForwardingStore(new ObjectStores(Map.of())) {
          @Override
          public boolean putIfAbsent(String uri, byte[] content) {
            if (reports.isEmpty()) {
              return super.putIfAbsent(uri, content);
            }
            if (isWritten) {
              writeObject(uri, content);
            }
            throw new KeelsonException(ErrorCode.ACCESS_DENIED, "injected");
          }
        };
    WriteTracker tracker =
        new WriteTracker() {
          @Override
          public void reportAbsent() {}

          @Override
          public void beginWrite() {
            reports.add("begun");
          }

          @Override
          public void reportFailedWrite() {
            reports.add("failed");
          }
        };
    TestTables tables = new TestTables(store, ObjectUris.toUri(directory.resolve("storage")));
    TableDefinition table =
        TestTables.defineTable(
            List.of(new Field("id", DataType.BIGINT)),
            "connector",
            "delta",
            "path",
            directory.resolve("table").toString());

    try (SinkCommitter committer =
        tables.createSink(table, SinkDefinition.Mode.APPEND).createCommitter(TestTables.TOKEN)) {
      TestTables.assertFailure(
          ErrorCode.ACCESS_DENIED,
          () -> committer.publishCommit(new SinkCommit("job", 1, false, List.of(), 1, tracker)),
          "injected");
    }

    assertThat(reports.getLast()).isEqualTo(isWritten ? "begun" : "failed");
  }
}
