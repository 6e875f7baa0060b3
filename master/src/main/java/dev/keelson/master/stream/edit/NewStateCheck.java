package dev.keelson.master.stream.edit;

import dev.keelson.execution.stream.RelationKinds;
import dev.keelson.execution.stream.RelationKinds.Kind;
import dev.keelson.master.stream.edit.ComparedPlan.SinkColumn;
import dev.keelson.master.stream.resume.IncompatibleResumeException;
import dev.keelson.master.stream.resume.StatefulOperator;
import dev.keelson.planner.state.Aggregation.AggregateId;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamNode;
import java.util.Map;
import java.util.Set;

/**
 * Refuses the new state of an edit that would make a sink wrong.
 *
 * @param keptOperatorIds the operators of {@code current} that continue one of {@code previous}
 */
record NewStateCheck(ComparedPlan previous, ComparedPlan current, Set<String> keptOperatorIds) {
  /** Throws if one of {@code newAggregateIds} is written to one of {@code totalColumnIds}. */
  void checkColumns(Set<AggregateId> newAggregateIds, Set<String> totalColumnIds, SinkMapping sinks)
      throws IncompatibleResumeException {
    for (Map.Entry<String, SinkColumn> column : current.indexSharedColumns(sinks).entrySet()) {
      for (AggregateId id : column.getValue().aggregateIds()) {
        if (newAggregateIds.contains(id) && totalColumnIds.contains(column.getKey())) {
          throw new IncompatibleResumeException(
              "%s is new, so it would overwrite the totals in column %s. Write it to a new column"
                  .formatted(
                      current.lineage().getAggregateSql(id), column.getValue().formatName()));
        }
      }
    }
  }

  /** Checks an operator that starts without state at {@code checkpoint}. */
  void checkOperator(StatefulOperator operator, StreamCheckpoint checkpoint)
      throws IncompatibleResumeException {
    if (current.isCallDeduplication(operator.getId())) {
      return;
    }
    for (int sinkIndex : current.listSharedSinks(operator.getId())) {
      boolean hasStatefulResults =
          StatefulOperator.listIds(previous.job().getStream()).stream()
              .anyMatch(id -> previous.listSharedSinks(id).contains(sinkIndex));
      if (hasStatefulResults || current.state().description().containsSinkKeyDigests(sinkIndex)) {
        throw new IncompatibleResumeException(
            "the %s is new, or its keys, columns or input have changed, so it would start without state and make the results in table %s wrong. Write its results to a new table"
                .formatted(
                    operator.formatDescription(),
                    current.job().getSinks(sinkIndex).getTable().getName()));
      }
    }
    if (getsEarlierRows(
        operator.stage(),
        operator.nodeIndex(),
        new RelationKinds(current.job().getStream()),
        checkpoint)) {
      throw new IncompatibleResumeException(
          "the %s is new, but would get the updates and deletions of rows that it has never seen. Compute it in a new job"
              .formatted(operator.formatDescription()));
    }
  }

  /**
   * Returns whether an input of the node can retract a row that it emitted before {@code
   * checkpoint}.
   */
  private boolean getsEarlierRows(
      Stage stage, int nodeIndex, RelationKinds kinds, StreamCheckpoint checkpoint) {
    PlanNode node = stage.getFragment().getNodes(nodeIndex);
    if (node.hasExchangeRead()) {
      ExchangeId exchange = node.getExchangeRead().getExchange();
      return getsEarlierRows(
          current.job().getStream().getStages(exchange.getStageId()),
          exchange.getNodeIndex(),
          kinds,
          checkpoint);
    }
    return node.getInputNodesList().stream()
        .filter(input -> kinds.getKind(stage.getStageId(), input) == Kind.CHANGING)
        .anyMatch(
            input ->
                isKept(stage.getFragment().getNodes(input).getStream(), checkpoint)
                    || getsEarlierRows(stage, input, kinds, checkpoint));
  }

  private boolean isKept(StreamNode node, StreamCheckpoint checkpoint) {
    return keptOperatorIds.contains(node.getOperatorId())
        || checkpoint.getSourcesList().stream()
            .anyMatch(source -> source.getSourceId().equals(node.getSource().getSourceId()));
  }
}
