package dev.keelson.planner.state;

import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.StreamPlan;

/** A node of a physical stream plan. */
record PlanLocation(StreamPlan plan, int stageId, int nodeIndex) {
  PlanNode getNode() {
    return plan.getStages(stageId).getFragment().getNodes(nodeIndex);
  }

  /** Returns the node that computes input {@code inputIndex}, which is never an exchange. */
  PlanLocation getInput(int inputIndex) {
    PlanLocation input = new PlanLocation(plan, stageId, getNode().getInputNodes(inputIndex));
    if (input.getNode().hasExchangeRead()) {
      ExchangeId exchange = input.getNode().getExchangeRead().getExchange();
      return new PlanLocation(plan, exchange.getStageId(), exchange.getNodeIndex()).getInput(0);
    }
    return input;
  }

  boolean isAggregateStep(AggregateNode.Step step) {
    return getNode().hasAggregate() && getNode().getAggregate().getStep() == step;
  }
}
