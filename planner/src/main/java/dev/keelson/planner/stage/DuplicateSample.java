package dev.keelson.planner.stage;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.optimizer.ColumnPruning;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ResultNode;
import dev.keelson.protocol.planner.PinnedSplit;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures the duplicates in a few splits of a deduplication's input, and the skew of its
 * consumers' keys.
 *
 * <p>The sample has two halves, whose runs of adjacent splits alternate at equal distances. Copies
 * that are near each other in the table show within a half, at their true rate. Distant copies show
 * as keys that both halves have, at a rate that is proportional to the sampled fraction.
 *
 * <p>Its exchanges are the hashes of the keys, those that are distinct within their half, those
 * that are distinct, and then the keys of each consumer that shuffles.
 *
 * @param group the tasks that compute the input of {@code topRank}
 */
record DuplicateSample(
    NodePlacer placer, RemainingPlan plan, Sizing sizing, LogicalNode topRank, TaskGroup group) {
  private static final int RUN_UNIT_COUNT = 2;
  private static final int HALF_COUNT = 2;
  private static final int COUNT_EXCHANGE_COUNT = 3;

  /** With this many rows per square root of all rows, 4% of distant copies give 30 common keys. */
  private static final double SAMPLE_ROW_FACTOR = 40;

  private static final double MAX_SAMPLED_FRACTION = 0.1;

  /** Returns false, and changes nothing, if the input has no small sample. */
  boolean tryAddExchanges(List<RankConsumer> consumers) {
    LogicalNode input = topRank.getInput(0);
    if (!canSample(input) || getSampledFraction() == 0) {
      return false;
    }
    List<LogicalNode> halves = IntStream.range(0, HALF_COUNT).mapToObj(this::copyHalf).toList();
    List<LogicalNode> outputs = new ArrayList<>();
    outputs.add(
        Nodes.createUnion(
            IntStream.range(0, HALF_COUNT)
                .mapToObj(index -> hashKeys(halves.get(index), index))
                .toList()));
    List<RankConsumer> shufflingConsumers =
        consumers.stream().filter(consumer -> !consumer.shuffleColumns().isEmpty()).toList();
    for (RankConsumer consumer : shufflingConsumers) {
      outputs.add(
          Nodes.createUnion(
              halves.stream()
                  .map(half -> consumer.projectRows(half).selectColumns(consumer.shuffleColumns()))
                  .toList()));
    }
    List<LogicalNode> prunedOutputs = pruneColumns(outputs);
    placer.skipReplicatedBuilds(new LogicalPlan(prunedOutputs).listNodes());
    LogicalNode hashes =
        Exchanges.addExchange(prunedOutputs.getFirst(), List.of(0), sizing.getCluster().slotCount())
            .setName(topRank.getName() + " sample");
    List<LogicalNode> inputs = new ArrayList<>(List.of(input, hashes));
    for (List<Integer> keyColumns : List.of(List.of(0, 1), List.of(0))) {
      inputs.add(
          Exchanges.addUnpartitionedExchange(
              Nodes.createAggregate(hashes, keyColumns, List.of()).selectColumns(List.of())));
    }
    for (int index = 0; index < shufflingConsumers.size(); index++) {
      LogicalNode keys = prunedOutputs.get(index + 1);
      inputs.add(
          Exchanges.addExchange(
              keys,
              Nodes.listRange(0, keys.getColumnCount()),
              FingerprintPlan.choosePartitionCount(sizing, shufflingConsumers.get(index))));
    }
    topRank.replaceWith(new LogicalNode(topRank.getOperator(), inputs));
    inputs.forEach(placer::placeNode);
    return true;
  }

  /** Returns whether each row of {@code node} comes from one row of a scan. */
  private static boolean canSample(LogicalNode node) {
    return switch (node.getKind()) {
      case SCAN -> true;
      case PROJECT, UNNEST, UNION -> node.getInputs().stream().allMatch(DuplicateSample::canSample);
      case JOIN ->
          node.getOperator().getJoin().getIsBuildShared()
              && !node.getInput(1).getOperator().hasPageDecode()
              && canSample(node.getInput(0));
      default -> false;
    };
  }

  /** Returns a copy of {@code node} that has no other consumers, and scans only one half. */
  private LogicalNode copyHalf(LogicalNode node, int halfIndex) {
    LogicalNode copy = node.copyNode();
    if (node.getOperator().hasScan()) {
      plan.setSplits(copy, selectSplits(node, listSampledUnits(node, halfIndex)));
    }
    for (int index = 0; index < node.getInputs().size(); index++) {
      copy.setInput(
          index,
          node.getOperator().hasJoin() && index == 1
              ? placer.getReplicatedBuilds().copyNodes(node.getInput(index))
              : copyHalf(node.getInput(index), halfIndex));
    }
    return copy;
  }

  private LogicalNode copyHalf(int halfIndex) {
    return copyHalf(topRank.getInput(0), halfIndex);
  }

  private List<PinnedSplit> selectSplits(LogicalNode scan, List<Integer> units) {
    if (!units.isEmpty() && plan.findDividedSplit(scan).orElse(null) instanceof PinnedSplit split) {
      return List.of(
          split.toBuilder()
              .setRowCount(split.getRowCount() / split.getPartCount() * units.size())
              .setByteCount(split.getByteCount() / split.getPartCount() * units.size())
              .setPartCount(units.size())
              .addAllSampledParts(units)
              .build());
    }
    return units.stream().map(plan.getSplits(scan)::get).toList();
  }

  private int countUnits(LogicalNode scan) {
    return plan.findDividedSplit(scan)
        .map(PinnedSplit::getPartCount)
        .orElse(plan.getSplits(scan).size());
  }

  /** Returns the indexes of the splits or parts of {@code scan} that one half reads. */
  private List<Integer> listSampledUnits(LogicalNode scan, int halfIndex) {
    int unitCount = countUnits(scan);
    double fraction = Math.min(MAX_SAMPLED_FRACTION, getIntendedFraction());
    int runCount = HALF_COUNT * (int) Math.ceil(fraction * unitCount / HALF_COUNT / RUN_UNIT_COUNT);
    List<Integer> units = new ArrayList<>();
    if (HALF_COUNT * RUN_UNIT_COUNT <= MAX_SAMPLED_FRACTION * unitCount) {
      for (int run = halfIndex; run < runCount; run += HALF_COUNT) {
        int start = (int) ((run + 0.5) * unitCount / runCount);
        units.addAll(Nodes.listRange(start, start + RUN_UNIT_COUNT));
      }
    }
    return units;
  }

  private double getIntendedFraction() {
    return SAMPLE_ROW_FACTOR / Math.sqrt(Math.max(1, placer.estimateRows(topRank.getInput(0))));
  }

  private double getSampledFraction() {
    double sampledRows = 0;
    double rowCount = 0;
    for (LogicalNode scan : group.getLeaves()) {
      double scanRows = plan.getLeafRowCount(scan);
      rowCount += scanRows;
      sampledRows +=
          scanRows * HALF_COUNT * listSampledUnits(scan, 0).size() / Math.max(1, countUnits(scan));
    }
    return sampledRows / Math.max(1, rowCount);
  }

  /** Returns the hash of each row's key, and {@code halfIndex}. */
  private LogicalNode hashKeys(LogicalNode half, int halfIndex) {
    Expression hash =
        Expressions.createCall(
            BuiltInScalar.HASH64,
            Expressions.BIGINT,
            topRank.getOperator().getTopRank().getPartitionColumnsList().stream()
                .map(half::getColumn)
                .toList());
    return half.addProject(List.of(hash, Expressions.createLiteral(halfIndex, Expressions.BIGINT)));
  }

  private static List<LogicalNode> pruneColumns(List<LogicalNode> outputs) {
    PlanNode result = PlanNode.newBuilder().setResult(ResultNode.getDefaultInstance()).build();
    List<LogicalNode> roots =
        outputs.stream().map(output -> new LogicalNode(result, List.of(output))).toList();
    ColumnPruning.pruneColumns(new LogicalPlan(roots));
    return roots.stream().map(root -> root.getInput(0)).toList();
  }

  /** Returns the share of the rows that the deduplication removes, from the measured exchanges. */
  double estimateDuplicateFraction(List<LogicalNode> reads) {
    double rowCount = plan.getLeafRowCount(reads.get(0));
    double halfKeyCount = plan.getLeafRowCount(reads.get(1));
    double commonKeyCount = halfKeyCount - plan.getLeafRowCount(reads.get(2));
    // A row is in the sample, and its distant copy in the other half, which is half that fraction.
    double distantCopyCount = commonKeyCount * HALF_COUNT / getSampledFraction();
    return rowCount == 0 ? 1 : (rowCount - halfKeyCount + distantCopyCount) / rowCount;
  }

  boolean hasHotPartitions(List<LogicalNode> reads) {
    double fraction = getSampledFraction();
    return reads.stream()
        .skip(COUNT_EXCHANGE_COUNT)
        .map(read -> Arrays.stream(plan.getPartitionRows(read)).map(rows -> rows / fraction))
        .anyMatch(rows -> !sizing.findHotJoinPartitions(rows.toArray()).isEmpty());
  }
}
