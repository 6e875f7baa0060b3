package dev.keelson.planner.stage;

import com.google.common.math.DoubleMath;
import dev.keelson.execution.fingerprint.FingerprintFormat;
import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.FingerprintNode;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SubtractNode;
import dev.keelson.protocol.plan.TopRankNode;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.Stream;

/**
 * Removes duplicates without a shuffle by their key.
 *
 * <ol>
 *   <li>Each map shuffles its rows as each consumer needs them, duplicates included. It also stores
 *       them, and shuffles the fingerprints of their keys.
 *   <li>A stage finds the repeated fingerprints, and returns them to the maps that have them.
 *   <li>The stored rows with those fingerprints, the <em>candidates</em>, are shuffled by their
 *       key.
 *   <li>A window ranks them. Those with a rank above 1 are shuffled like the rows of step 1.
 *   <li>Each consumer subtracts these duplicates from its rows.
 * </ol>
 *
 * <p>Invariant: the candidates include all rows of each key that has several. Any other candidate
 * has the rank 1, so the duplicates do not depend on collisions or on the estimates.
 *
 * @param duplicateFraction the estimated share of the {@code rowCount} rows that is removed
 */
record FingerprintPlan(
    Sizing sizing, LogicalNode topRank, double rowCount, double duplicateFraction) {
  /** A collision costs as much time as about 300 bits do in the shuffle of the fingerprints. */
  private static final double COLLISION_FRACTION = 1.0 / 256;

  /** Each task of step 2 sends a request to every worker, so there are few. */
  private static final double MAX_TASK_VALUE_COUNT = 64_000_000;

  /** A fingerprint needs about 4 bytes, and leaves room for an estimate that is too low. */
  private static final double MEMORY_PER_VALUE = 16;

  private static final int TASKS_PER_SLOT = 4;

  /** Makes {@code consumers}, which are all of the top rank's, independent of that node. */
  void redirectConsumers(List<RankConsumer> consumers) {
    LogicalNode duplicates = createDuplicates(createCandidates());
    for (RankConsumer consumer : consumers) {
      List<Integer> selectiveColumns = consumer.listSelectiveColumns();
      List<Integer> keyColumns =
          consumer.shuffleColumns().isEmpty() ? selectiveColumns : consumer.shuffleColumns();
      int partitionCount = choosePartitionCount(sizing, consumer);
      SubtractNode.Builder subtract =
          SubtractNode.newBuilder().addAllSelectiveColumns(selectiveColumns);
      consumer
          .redirector()
          .accept(
              LogicalNode.create(
                      PlanNode.newBuilder().setSubtract(subtract),
                      consumer.projection().getTypes(),
                      Stream.of(topRank.getInput(0), duplicates)
                          .map(consumer::projectRows)
                          .map(rows -> Exchanges.addExchange(rows, keyColumns, partitionCount))
                          .toArray(LogicalNode[]::new))
                  .setName(topRank.getName()));
    }
  }

  static int choosePartitionCount(Sizing sizing, RankConsumer consumer) {
    return sizing.chooseHashPartitionCount(
        consumer.rowCount(), RowEstimator.estimateRowBytes(consumer.projection()));
  }

  private LogicalNode createCandidates() {
    LogicalNode input = topRank.getInput(0);
    FingerprintNode format = chooseFormat();
    LogicalNode blocks =
        LogicalNode.create(
            PlanNode.newBuilder().setFingerprintEncode(format),
            Nodes.concatenate(
                FingerprintFormat.BLOCK_TYPES.stream().map(TypeCodec::encodeType).toList(),
                List.of(Expressions.BIGINT)),
            input);
    // FingerprintPlacer completes this node and its exchange once the maps are known.
    LogicalNode repeated =
        LogicalNode.create(
                PlanNode.newBuilder().setFingerprintMerge(format),
                List.of(Expressions.BIGINT, Expressions.BIGINT),
                RoutedExchanges.addTaskExchange(blocks, format.getPartitionCount()))
            .setName(topRank.getName() + " fingerprints");
    return LogicalNode.create(
            PlanNode.newBuilder().setFingerprintFilter(format),
            input.getTypes(),
            Exchanges.addUnpartitionedExchange(input),
            RangePartitioning.addRangeExchange(repeated, 1))
        .setName(topRank.getName() + " candidates");
  }

  private FingerprintNode chooseFormat() {
    ClusterShape cluster = sizing.getCluster();
    double taskValueCount =
        Math.min(MAX_TASK_VALUE_COUNT, cluster.taskMemoryBytesPerSlot() / MEMORY_PER_VALUE);
    double waveCount =
        Math.max(TASKS_PER_SLOT, Math.ceil(rowCount / taskValueCount / cluster.slotCount()));
    int partitionCount =
        (int) Math.min(Sizing.MAX_PARTITION_COUNT, waveCount * cluster.slotCount());
    int bitCount =
        DoubleMath.log2(
            Math.max(1, rowCount / partitionCount / COLLISION_FRACTION), RoundingMode.HALF_UP);
    return FingerprintNode.newBuilder()
        .addAllKeyColumns(topRank.getOperator().getTopRank().getPartitionColumnsList())
        .setPartitionCount(partitionCount)
        .setPartitionBitCount(Math.min(bitCount, FingerprintFormat.MAX_PARTITION_BIT_COUNT))
        .setRepeatedFraction(2 * duplicateFraction + 2 * COLLISION_FRACTION)
        .build();
  }

  private LogicalNode createDuplicates(LogicalNode candidates) {
    TopRankNode ranking = topRank.getOperator().getTopRank();
    WindowCall.Builder call =
        WindowCall.newBuilder()
            .setFunction(
                Nodes.createAggregateCall(
                    BuiltInAggregate.valueOf(ranking.getFunction().name()),
                    Expressions.BIGINT,
                    List.of()))
            .setFrameEnd(FrameBound.newBuilder().setKind(FrameBound.Kind.CURRENT_ROW));
    LogicalNode ranked =
        Nodes.createWindow(
                candidates,
                WindowNode.newBuilder()
                    .addAllPartitionColumns(ranking.getPartitionColumnsList())
                    .addAllOrder(ranking.getOrderList())
                    .addAllTieBreakers(ranking.getTieBreakersList())
                    .addCalls(call))
            .setName(topRank.getName() + " duplicates");
    List<Integer> columns = Nodes.listRange(0, candidates.getColumnCount());
    return ranked.addProject(
        List.of(
            Expressions.compareWithInteger(
                BuiltInScalar.GREATER, ranked.getColumn(columns.size()), 1)),
        columns.stream().map(ranked::getColumn).toList());
  }
}
