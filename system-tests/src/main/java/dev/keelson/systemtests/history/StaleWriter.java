package dev.keelson.systemtests.history;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.ConnectorRegistry;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.history.Event.StaleWrite;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Acts as a deposed leader. A real one steps down within seconds and then rarely writes, so faults
 * alone seldom reach a sink's epoch check.
 */
final class StaleWriter {
  private StaleWriter() {}

  /** Publishes a commit without rows, with an epoch below the one that {@code reader} has seen. */
  static void publishStaleCommit(SinkReader reader) {
    long epoch = reader.getLastEpoch() - 1;
    if (epoch < 0) {
      return;
    }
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
    String errorCode = null;
    try (SinkCommitter committer =
        new ConnectorRegistry(context)
            .createSink(sink)
            .createCommitter(new FencingToken(reader.clusterId, epoch))) {
      committer.publishCommit(new SinkCommit(UUID.randomUUID().toString(), 1, false, List.of()));
    } catch (KeelsonException e) {
      errorCode = e.getErrorCode().name();
    }
    reader.history.addEvent(
        new StaleWrite(reader.history.getTimeMicros(), reader.table.name(), epoch, errorCode));
  }
}
