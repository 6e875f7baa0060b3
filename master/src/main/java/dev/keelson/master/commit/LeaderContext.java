package dev.keelson.master.commit;

import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.DecisionLog;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableSink;
import dev.keelson.storage.StorageMarker;
import java.util.function.Function;

/** What the blocking work of one leader epoch shares. The end of the epoch interrupts that work. */
public record LeaderContext(
    long epoch,
    ReplicatedState state,
    DecisionLog log,
    BlobStore blobs,
    ConnectorContext connectorContext,
    Function<SinkDefinition, TableSink> sinkFactory,
    PinnedTables pinnedTables,
    WaitCauses waitCauses,
    JobIds jobIds) {
  /** Returns the URI of the cluster's objects that belong to no job. */
  public String getClusterDirectory() {
    return StorageMarker.getClusterDirectory(connectorContext.storageUri(), jobIds.getClusterId());
  }
}
