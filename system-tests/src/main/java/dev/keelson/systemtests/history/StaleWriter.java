package dev.keelson.systemtests.history;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.history.Event.StaleWrite;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Acts as a publisher that has been replaced. A real one is closed within seconds and then rarely
 * writes, so faults alone seldom reach the check of its fencing token.
 */
final class StaleWriter {
  private static final String CLUSTER_ID = "stale-writer";

  private StaleWriter() {}

  /** Publishes commits without rows: one with a stale epoch, and one with a stale attempt. */
  static void publishStaleCommit(SinkReader reader) {
    long epoch = reader.getLastEpoch() - 1;
    if (epoch < 0) {
      return;
    }
    publishCommit(reader, new FencingToken(reader.clusterId, epoch), "epoch");
    // With a cluster id of its own, the fence does not reject the cluster's publishers.
    try (SinkCommitter successor = createCommitter(reader, new FencingToken(CLUSTER_ID, 1, 2))) {
      successor.fenceTable();
    } catch (KeelsonException e) {
      return; // The sink is unavailable, so it may not have seen the successor.
    }
    publishCommit(reader, new FencingToken(CLUSTER_ID, 1, 1), "attempt");
  }

  private static SinkCommitter createCommitter(SinkReader reader, FencingToken token) {
    Services services = reader.services;
    ConnectorContext context =
        new ConnectorContext(
            services.store(),
            services.dataUri(),
            Map.of(KafkaBillingEndpoints.PASSWORD_VARIABLE, services.password()));
    SinkDefinition sink =
        SinkDefinition.newBuilder()
            .setMode(SinkDefinition.Mode.APPEND)
            .setTable(
                TableDefinition.newBuilder()
                    .setName(reader.table.name())
                    .addAllColumns(TypeCodec.encodeFields(reader.table.getColumns()))
                    .putAllOptions(reader.table.createOptions(services)))
            .build();
    return new ConnectorRegistry(context).createSink(sink).createCommitter(token);
  }

  private static void publishCommit(SinkReader reader, FencingToken token, String staleField) {
    String errorCode = null;
    try (SinkCommitter committer = createCommitter(reader, token)) {
      committer.publishCommit(new SinkCommit(UUID.randomUUID().toString(), 1, false, List.of()));
    } catch (KeelsonException e) {
      errorCode = e.getErrorCode().name();
    }
    reader.history.addEvent(
        new StaleWrite(reader.history.getTimeMicros(), reader.table.name(), staleField, errorCode));
  }
}
