package dev.keelson.planner.stage;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.TopRankNode;
import dev.keelson.protocol.planner.StageOptions.RuleMode;
import java.util.List;

/**
 * Decides whether a deduplication, which is a top rank with a limit of 1, gets a {@link
 * FingerprintPlan} instead of a shuffle of its input. See journal/fingerprints.md.
 *
 * <p>While its {@link DuplicateSample} runs, the node has that sample's exchanges as further
 * inputs.
 */
record FingerprintRule(NodePlacer placer, RemainingPlan plan, Sizing sizing, LogicalNode node) {
  /** With fewer rows, the five further stages take more time than the plan saves. */
  private static final double MIN_ROWS_PER_SLOT = 16_000_000;

  /** A narrower row is hardly larger in an exchange than its fingerprint. */
  private static final int MIN_ROW_BYTES = 40;

  /** Twice the CPU time per row that the plan needs beyond that of a shuffle on one machine. */
  private static final double MIN_TRANSFER_SECONDS = 40e-9;

  /** Bounds the rows that the plan shuffles for consumers that need no shuffle. */
  private static final double MAX_ADDED_BYTE_FRACTION = 0.25;

  private static final double MAX_DUPLICATE_FRACTION = 0.04;

  /** Sizes the exchanges of a plan that {@link RuleMode#ALWAYS} chooses without a sample. */
  private static final double ASSUMED_DUPLICATE_FRACTION = 0.02;

  /** Returns whether the node waits for a sample, or its consumers no longer read it. */
  boolean tryBlockNode() {
    if (node.getInputs().stream().anyMatch(input -> placer.placeNode(input).isEmpty())) {
      return node.getInputs().size() > 1;
    }
    List<LogicalNode> sampleReads = node.getInputs().subList(1, node.getInputs().size());
    LogicalNode input = node.getInput(0);
    node.replaceWith(new LogicalNode(node.getOperator(), List.of(input)));
    TaskGroup group = placer.placeNode(input).orElseThrow().getGroup();
    RuleMode mode = plan.getOptions().getFingerprintMode();
    double rowCount = placer.estimateRows(input);
    if (mode == RuleMode.NEVER
        || (mode == RuleMode.AUTO && !isShuffleExpensive(input))
        || !isDeduplication()
        || !group.isUnpartitioned()
        || !isDeterministic(input)) {
      return false;
    }
    List<RankConsumer> consumers = RankConsumer.listConsumers(placer, plan, sizing, node);
    double duplicateFraction = ASSUMED_DUPLICATE_FRACTION;
    if (mode == RuleMode.AUTO) {
      DuplicateSample sample = new DuplicateSample(placer, plan, sizing, node, group);
      if (sampleReads.isEmpty()) {
        return hasCheapConsumers(consumers, rowCount) && sample.tryAddExchanges(consumers);
      }
      duplicateFraction = sample.estimateDuplicateFraction(sampleReads);
      if (duplicateFraction > MAX_DUPLICATE_FRACTION || sample.hasHotPartitions(sampleReads)) {
        return false;
      }
    }
    new FingerprintPlan(sizing, node, rowCount, duplicateFraction).redirectConsumers(consumers);
    return true;
  }

  private boolean isShuffleExpensive(LogicalNode input) {
    int rowBytes = RowEstimator.estimateRowBytes(input);
    return placer.estimateRows(input) >= MIN_ROWS_PER_SLOT * sizing.getCluster().slotCount()
        && rowBytes >= MIN_ROW_BYTES
        && sizing.estimateTransferSeconds(rowBytes) >= MIN_TRANSFER_SECONDS;
  }

  private boolean isDeduplication() {
    TopRankNode topRank = node.getOperator().getTopRank();
    return topRank.getLimit() == 1 && topRank.getPartitionColumnsCount() > 0;
  }

  /** A map that runs again must write the rows from which the duplicates have been computed. */
  private boolean isDeterministic(LogicalNode input) {
    return new LogicalPlan(List.of(input))
        .listNodes().stream()
            .allMatch(
                source ->
                    Nodes.isDeterministic(source.getOperator())
                        && plan.getSplits(source).stream()
                            .noneMatch(split -> split.getSplit().getIsNondeterministic()));
  }

  private boolean hasCheapConsumers(List<RankConsumer> consumers, double rowCount) {
    double addedBytes =
        consumers.stream()
            .filter(consumer -> consumer.shuffleColumns().isEmpty())
            .mapToDouble(RankConsumer::estimateBytes)
            .sum();
    return addedBytes
        <= MAX_ADDED_BYTE_FRACTION * rowCount * RowEstimator.estimateRowBytes(node.getInput(0));
  }
}
