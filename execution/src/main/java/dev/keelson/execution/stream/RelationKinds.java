package dev.keelson.execution.stream;

import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Tells for each node of a stream plan whether its output is bounded, append-only or changing. */
public final class RelationKinds {
  /** In ascending order of generality. */
  public enum Kind {
    BOUNDED,
    APPEND_ONLY,
    CHANGING
  }

  private final List<List<Kind>> kindsByStage = new ArrayList<>();

  public RelationKinds(StreamPlan plan) {
    for (Stage stage : plan.getStagesList()) {
      List<Kind> kinds = new ArrayList<>();
      stage.getFragment().getNodesList().forEach(node -> kinds.add(computeKind(node, kinds)));
      kindsByStage.add(kinds);
    }
  }

  public Kind getKind(int stageId, int nodeIndex) {
    return kindsByStage.get(stageId).get(nodeIndex);
  }

  public List<Kind> listInputKinds(int stageId, PlanNode node) {
    return node.getInputNodesList().stream().map(input -> getKind(stageId, input)).toList();
  }

  private Kind computeKind(PlanNode node, List<Kind> earlierKinds) {
    if (node.hasExchangeRead()) {
      ExchangeId exchange = node.getExchangeRead().getExchange();
      return getKind(exchange.getStageId(), exchange.getNodeIndex());
    }
    if (node.hasStream()) {
      return switch (node.getStream().getKindCase()) {
        case INCREMENTAL ->
            node.getStream().getIncremental().getIsOutputChanging()
                ? Kind.CHANGING
                : Kind.APPEND_ONLY;
        case SOURCE ->
            node.getStream().getSource().getIsChanging() ? Kind.CHANGING : Kind.APPEND_ONLY;
        case CHANGELOG ->
            node.getStream().getChangelog().getEmitsVersions() ? Kind.APPEND_ONLY : Kind.CHANGING;
        case DEAD_LETTER, TEMPORAL_JOIN, DISTINCT, MINI_BATCH, FINALIZE -> Kind.APPEND_ONLY;
        case HOLD, ROW_IDS -> Kind.CHANGING;
        case KIND_NOT_SET -> throw new IllegalArgumentException("A stream node has no known kind");
      };
    }
    Kind kind =
        node.getInputNodesList().stream()
            .map(earlierKinds::get)
            .max(Comparator.naturalOrder())
            .orElse(Kind.BOUNDED);
    // A partial aggregation of changes sums their signed values, and emits no weight.
    return node.hasAggregate() && kind == Kind.CHANGING ? Kind.APPEND_ONLY : kind;
  }
}
