package dev.keelson.connectors.table.publish;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.delta.format.DeltaFormat;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.write.RowInserter;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LateFileCleanerTest {
  @Test
  @Timeout(60)
  void deletesOnlyUncommittedFilesOfEarlierExecutions(@TempDir Path directory)
      throws InterruptedException {
    String tableUri = ObjectUris.toUri(directory);
    ConnectorContext context = new ConnectorContext(new ObjectStores(Map.of()), tableUri, Map.of());
    TableDefinition table =
        TestTables.defineTable(List.of(new Field("id", DataType.BIGINT)), "path", tableUri);
    TableOptions options = new TableOptions(table, context);
    TableTarget target =
        TableTarget.createTarget(
            context,
            DeltaFormat.parseOptions(context, options),
            SinkDefinition.newBuilder().setTable(table).build(),
            false);
    SinkCommit lastCommit = stageCommit(target, 2, "e2-x1-t0");
    SinkCommit nextCommit = stageCommit(target, 3, "e2-x1-t1");
    AtomicLong nowMillis = new AtomicLong();
    try (TableCommitter committer = new TableCommitter(target, TestTables.TOKEN);
        LateFileCleaner cleaner =
            new LateFileCleaner(target, () -> Instant.ofEpochMilli(nowMillis.get()))) {
      committer.publishCommit(stageCommit(target, 1, "e1-x5-t0"));
      committer.publishCommit(lastCommit);
      cleaner.recordPublishedCommit(lastCommit);
      stageCommit(target, 2, "e1-x5-t1");

      nowMillis.set(30_000);
      cleaner.startSweepIfDue();
      while (context.objectStore().listObjects(target.getStagingUri("job")).size() == 4) {
        Thread.sleep(10);
      }

      committer.publishCommit(nextCommit);
      assertThat(context.objectStore().listObjects(target.getStagingUri("job")))
          .hasSize(3)
          .noneMatch(file -> file.uri().contains("e1-x5-t1"));
    }
  }

  private static SinkCommit stageCommit(
      TableTarget target, long sequenceNumber, String writerName) {
    try (SinkWriter writer = new RowInserter(target, "job", writerName, FixedReservation::new)) {
      writer.addBatch(new RowBatch(1, new LongColumn(1, new long[] {sequenceNumber}, null)));
      return new SinkCommit("job", sequenceNumber, true, writer.prepareCommit());
    }
  }
}
