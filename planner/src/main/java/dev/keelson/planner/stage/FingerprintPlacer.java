package dev.keelson.planner.stage;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.PlanNode;
import java.util.List;
import java.util.Optional;

/** Places the nodes of a {@link FingerprintPlan}, all of whose inputs are exchanges. */
record FingerprintPlacer(NodePlacer placer, RemainingPlan plan, Sizing sizing) {
  Optional<Placement> placeNode(LogicalNode node) {
    if (!node.getInputs().stream().allMatch(plan::isMeasured)) {
      return Optional.empty();
    }
    Placement input = placer.placeNode(node.getInput(0)).orElseThrow();
    return switch (node.getKind()) {
      case FINGERPRINT_MERGE -> {
        routeToMaps(node);
        yield Optional.of(Placement.createUnpartitioned(input.getGroup()));
      }
      case FINGERPRINT_FILTER -> {
        readRoutedFingerprints(node);
        yield Optional.of(input);
      }
      default -> placeSubtraction(node, input);
    };
  }

  /** Gives the exchange above {@code merge} a partition for each map of the blocks. */
  private void routeToMaps(LogicalNode merge) {
    int mapCount = plan.getLayout(merge.getInput(0)).getMapCount();
    PlanNode.Builder operator = merge.getOperator().toBuilder();
    operator.getFingerprintMergeBuilder().setMapsPerPartition(countMapsPerPartition(mapCount));
    merge.setOperator(operator);
    LogicalNode exchange = plan.getPlan().findConsumers().getEdges(merge).getFirst().consumer();
    exchange.replaceWith(
        RoutedExchanges.addExchange(
            sizing, merge, Math.ceilDiv(mapCount, countMapsPerPartition(mapCount))));
  }

  private static int countMapsPerPartition(int mapCount) {
    return Math.ceilDiv(mapCount, Sizing.MAX_PARTITION_COUNT);
  }

  /** Invariant: one stage has written the blocks and the stored rows, so their maps correspond. */
  private void readRoutedFingerprints(LogicalNode filter) {
    LogicalNode rows = filter.getInput(0);
    RoutedExchanges.routeRead(
        plan, filter.getInput(1), rows, countMapsPerPartition(plan.getLayout(rows).getMapCount()));
  }

  private Optional<Placement> placeSubtraction(LogicalNode node, Placement rows) {
    List<Integer> allColumns = Nodes.listRange(0, node.getColumnCount());
    LogicalNode input = node.getInput(0);
    if (rows.getGroup().isPartitioned()
        && !rows.keys().listColumns().equals(allColumns)
        && !sizing.findPartitionsToReshuffle(plan.getPartitionRows(input)).isEmpty()) {
      // The sample has missed a hot key. The consumer can split one only in a shuffle of its own.
      for (int index = 0; index < 2; index++) {
        node.setInput(
            index,
            Exchanges.addExchange(
                node.getInput(index), allColumns, rows.getGroup().getPartitionCount()));
      }
      return Optional.empty();
    }
    rows.getGroup().mergeGroup(placer.placeNode(node.getInput(1)).orElseThrow().getGroup());
    return Optional.of(rows);
  }
}
