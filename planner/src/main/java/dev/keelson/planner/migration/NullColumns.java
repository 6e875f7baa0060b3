package dev.keelson.planner.migration;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamPlan;
import java.util.stream.IntStream;

/**
 * Finds the sink columns that a plan of 272d3c3b or earlier fills with NULL, as if an INSERT
 * omitted them.
 */
final class NullColumns {
  private NullColumns() {}

  static boolean mayOverwriteColumn(StoredJob job) {
    if (!job.submission().getBaseDirectory().isEmpty()) {
      // 6661d097, the first release that records the directory, has already resumed the job.
      return false;
    }
    StreamPlan plan = job.plan().getStream();
    for (Stage stage : plan.getStagesList()) {
      for (PlanNode node : stage.getFragment().getNodesList()) {
        if (node.hasSink()
            && isAffected(node.getSink().getSink())
            && IntStream.range(0, node.getSink().getSink().getTable().getColumnsCount())
                .anyMatch(
                    column ->
                        hasNullLiteral(plan, stage.getStageId(), node.getInputNodes(0), column))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Only these sinks have stored values or defaults for an omitted column. */
  private static boolean isAffected(SinkDefinition sink) {
    return StoredJob.hasConnector(sink.getTable(), "jdbc")
        || (StoredJob.hasConnector(sink.getTable(), "delta")
            && sink.getTable().getPrimaryKeyCount() > 0);
  }

  private static boolean hasNullLiteral(StreamPlan plan, int stageId, int nodeIndex, int column) {
    PlanNode node = plan.getStages(stageId).getFragment().getNodes(nodeIndex);
    if (node.hasExchangeRead()) {
      ExchangeId exchange = node.getExchangeRead().getExchange();
      return hasNullLiteral(plan, exchange.getStageId(), exchange.getNodeIndex(), column);
    }
    if (node.hasProject()) {
      Expression value = node.getProject().getProjections(column);
      return Expressions.isNull(value)
          || (value.hasColumnIndex()
              && hasNullLiteral(plan, stageId, node.getInputNodes(0), value.getColumnIndex()));
    }
    boolean copiesColumns =
        node.hasExchangeWrite()
            || node.hasUnion()
            || node.getStream().hasMiniBatch()
            || node.getStream().hasFinalize();
    return copiesColumns
        && node.getInputNodesList().stream()
            .anyMatch(input -> hasNullLiteral(plan, stageId, input, column));
  }
}
