package dev.keelson.planner.migration;

import dev.keelson.planner.logical.SinkLoops;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.function.Release;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the running stream jobs that read their own output, which earlier releases accepted. */
public final class StoredSinkLoops {
  private StoredSinkLoops() {}

  /** Throws the planner's refusal if a source of {@code job} discovers its own output. Blocks. */
  public static void rejectDiscoveredSinks(StoredJob job, ConnectorRegistry connectors) {
    if (!job.getRelease().isBefore(Release.FIFTH)) {
      return;
    }
    SinkLoops loops = new SinkLoops(connectors);
    List<List<Set<TableDefinition>>> sourcesByStage = new ArrayList<>();
    for (Stage stage : job.plan().getStream().getStagesList()) {
      List<Set<TableDefinition>> sourcesByNode = new ArrayList<>();
      for (PlanNode node : stage.getFragment().getNodesList()) {
        Set<TableDefinition> sources =
            new LinkedHashSet<>(
                listUnboundedTables(
                    node.getStream().hasDeadLetter() ? job.streamNodes() : Stream.of(node)));
        node.getInputNodesList().forEach(input -> sources.addAll(sourcesByNode.get(input)));
        if (node.hasExchangeRead()) {
          ExchangeId exchange = node.getExchangeRead().getExchange();
          sources.addAll(sourcesByStage.get(exchange.getStageId()).get(exchange.getNodeIndex()));
        }
        if (node.hasSink()) {
          loops.addSink(node.getSink().getSink().getTable(), sources);
        }
        sourcesByNode.add(sources);
      }
      sourcesByStage.add(sourcesByNode);
    }
    loops.rejectLoops();
  }

  private static List<TableDefinition> listUnboundedTables(Stream<PlanNode> nodes) {
    return nodes
        .filter(node -> node.getStream().hasSource())
        .map(node -> node.getStream().getSource().getTable())
        .filter(table -> !table.getIsFinite())
        .toList();
  }
}
