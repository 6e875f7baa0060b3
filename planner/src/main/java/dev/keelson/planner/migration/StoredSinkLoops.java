package dev.keelson.planner.migration;

import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.function.Release;
import java.util.List;

/** Finds the running stream jobs that read their own output, which earlier releases accepted. */
public final class StoredSinkLoops {
  private StoredSinkLoops() {}

  /** Throws the planner's refusal if a source of {@code job} discovers one of its sinks. Blocks. */
  public static void rejectDiscoveredSinks(StoredJob job, ConnectorRegistry connectors) {
    if (job.getRelease() == Release.CURRENT) {
      return;
    }
    List<TableDefinition> writtenTables =
        job.streamNodes()
            .filter(PlanNode::hasSink)
            .map(node -> node.getSink().getSink().getTable())
            .distinct()
            .toList();
    job.streamNodes()
        .filter(node -> node.getStream().hasSource())
        .map(node -> node.getStream().getSource().getTable())
        .filter(table -> !table.getIsFinite())
        .distinct()
        .forEach(
            table ->
                writtenTables.forEach(written -> connectors.rejectDiscoveredSink(table, written)));
  }
}
