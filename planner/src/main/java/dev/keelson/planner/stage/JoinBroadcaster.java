package dev.keelson.planner.stage;

import dev.keelson.execution.join.JoinTableSize;
import dev.keelson.execution.join.page.PageTable;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.JoinNode;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;

/** Decides whether every task should have all of one input of a join, and rewrites the join so. */
final class JoinBroadcaster {
  /** The peak memory of a hash table per encoded byte of long strings. */
  private static final double VALUE_BYTES_FACTOR = 3;

  /** The factor by which the estimate of a filtered or aggregated input may be too high. */
  private static final double ESTIMATE_ERROR = 16;

  /** A large table of string keys misses the cache this many times as often as one of integers. */
  private static final double STRING_KEY_COST = 3;

  private final NodePlacer placer;
  private final RemainingPlan plan;
  private final Sizing sizing;
  private final LogicalNode node;
  private final JoinInputs inputs;

  JoinBroadcaster(NodePlacer placer, RemainingPlan plan, Sizing sizing, LogicalNode node) {
    this.placer = placer;
    this.plan = plan;
    this.sizing = sizing;
    this.node = node;
    this.inputs = new JoinInputs(placer, plan, sizing, node);
  }

  /** Computes a small input while the other is blocked, which takes it off the critical path. */
  void storeSmallInput() {
    for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
      Optional<Placement> placement = placer.placeNode(node.getInput(inputIndex));
      if (placement.isPresent()
          && inputs.canBroadcast(inputIndex)
          && !inputs.isMeasured(inputIndex)
          // The one row of a scalar subquery will be the build input.
          && inputs.estimateRows(1 - inputIndex) > 1
          && isStorageLikely(inputIndex)
          && !node.getInput(1 - inputIndex).getOperator().hasExchangeWrite()
          && !JoinInputs.skipColumnSelection(node.getInput(1 - inputIndex))
              .getOperator()
              .hasExchangeRead()) {
        storeInput(inputIndex);
      }
    }
  }

  /** Stores a placed input, so that a later step can decide on its broadcast. */
  void storeInput(int inputIndex) {
    LogicalNode input = node.getInput(inputIndex);
    placer.requestStorage(input);
    if (JoinInputs.hasFixedWidthRows(input) && !inputs.getJoin().getHasPagedInput()) {
      PageRouting.predictRouting(
              plan,
              sizing,
              inputs.getPlacement(inputIndex),
              Joins.getKeyColumns(inputs.getJoin(), inputIndex),
              2 * inputs.estimateRows(1 - inputIndex))
          .ifPresent(routing -> placer.requestPageRouting(input, routing));
    }
  }

  /** Returns whether an input will probably be stored anyway once the other one is placed. */
  private boolean isStorageLikely(int inputIndex) {
    LogicalNode input = node.getInput(inputIndex);
    return (sizing.isSmallStage(inputs.getPlacement(inputIndex).getGroup().getRowCount())
            && sizing.isLikelyBroadcast(
                inputs.estimateRows(inputIndex), input, inputs.estimateRows(1 - inputIndex)))
        || (isFinalAggregate(input)
            && inputs.isPartitionedOnKeys(inputIndex)
            && inputIndex == inputs.getSmallerInput()
            && !isFinalAggregate(node.getInput(1 - inputIndex)));
  }

  private static boolean isFinalAggregate(LogicalNode input) {
    return input.getOperator().hasProject()
        ? isFinalAggregate(input.getInput(0))
        : input.getOperator().getAggregate().getStep() == AggregateNode.Step.FINAL;
  }

  /** Returns an input that is worth a broadcast, or that may turn out to be once it is measured. */
  OptionalInt findBroadcastCandidate() {
    int smallerInput = inputs.getSmallerInput();
    for (int inputIndex : List.of(smallerInput, 1 - smallerInput)) {
      if (inputs.canBroadcast(inputIndex)
          && (inputs.getJoin().getProbeKeyColumnsCount() == 0 || mayBroadcastPay(inputIndex))) {
        return OptionalInt.of(inputIndex);
      }
    }
    return OptionalInt.empty();
  }

  boolean mayBroadcastPay(int inputIndex) {
    LogicalNode input = node.getInput(inputIndex);
    double rowCount = inputs.estimateRows(inputIndex);
    if (!JoinInputs.hasKnownSize(input)
        && inputs.isPartitionedOnKeys(inputIndex)
        && inputIndex == inputs.getSmallerInput()) {
      // No estimate bounds an aggregate, and storing it keeps its partitioning, so measure it.
      rowCount = inputs.isPartitionedOnKeys(1 - inputIndex) ? rowCount / ESTIMATE_ERROR : 0;
    }
    double rowBytes = RowEstimator.estimateRowBytes(input);
    if (inputs.isMeasured(inputIndex)) {
      double byteCount = plan.getLeafByteCount(JoinInputs.skipColumnSelection(input));
      rowBytes = Math.max(rowBytes, VALUE_BYTES_FACTOR * byteCount / Math.max(1, rowCount));
    }
    boolean hasStringKeys =
        !JoinInputs.hasFixedWidthRows(
            input.selectColumns(Joins.getKeyColumns(inputs.getJoin(), inputIndex)));
    double shuffledRowCount =
        countShuffledRows(inputIndex, rowCount) / (hasStringKeys ? STRING_KEY_COST : 1);
    return rowCount <= Math.max(1, inputs.estimateRows(1 - inputIndex)) * ESTIMATE_ERROR
        && (Joins.listInequalities(node).isEmpty()
            || sizing.fitsBroadcastMemory(
                rowCount, rowBytes + JoinTableSize.INTERVAL_INDEX_BYTES_PER_ROW))
        && !(inputs.isKeyFilterUseful(inputIndex) && !sizing.fitsSingleTask(rowCount, 0))
        && (inputs.isMeasured(inputIndex) && JoinInputs.hasFixedWidthRows(input)
            ? sizing.isMeasuredBroadcastBetter(
                rowCount, rowBytes, estimateTableSize(inputIndex), shuffledRowCount)
            : sizing.isBroadcastBetter(rowCount, rowBytes, shuffledRowCount));
  }

  /** Returns the rows that are shuffled unless an input of {@code rowCount} rows is broadcast. */
  private double countShuffledRows(int inputIndex, double rowCount) {
    int otherIndex = 1 - inputIndex;
    double shuffledRowCount = inputs.isPartitionedOnKeys(inputIndex) ? 0 : rowCount;
    if (!inputs.isPartitionedOnKeys(otherIndex)) {
      // An input that is partitioned on other keys will probably have to be shuffled back.
      shuffledRowCount +=
          inputs.estimateRows(otherIndex)
              * (inputs.getPlacement(otherIndex).keys().isKnown() ? 2 : 1)
              / countJoinsSharingShuffle(otherIndex);
    }
    return shuffledRowCount;
  }

  private JoinTableSize estimateTableSize(int inputIndex) {
    LogicalNode join = orientJoin(inputIndex);
    LogicalNode read = JoinInputs.skipColumnSelection(join.getInput(1));
    return JoinTableSize.estimateSize(
        absorbSelection(join.getOperator().getJoin(), join.getInput(0), join.getInput(1)).build(),
        TypeCodec.decodeTypes(join.getInput(0).getTypes()),
        TypeCodec.decodeTypes(read.getTypes()),
        plan.getStatistics(read));
  }

  private int countJoinsSharingShuffle(int inputIndex) {
    List<Integer> keyColumns = Joins.getKeyColumns(inputs.getJoin(), inputIndex);
    return Math.max(1, placer.findJoinsOnKeys(node.getInput(inputIndex), keyColumns).size());
  }

  Placement broadcastInput(int inputIndex) {
    LogicalNode join = orientJoin(inputIndex);
    node.replaceWith(
        createBroadcastJoin(join.getOperator().getJoin(), join.getInput(0), join.getInput(1)));
    return inputs.placeWithInput(0);
  }

  Placement replicateInput(int inputIndex) {
    LogicalNode join = orientJoin(inputIndex);
    node.replaceWith(
        Joins.createJoin(
            join.getOperator().getJoin().toBuilder().setIsBuildShared(true),
            join.getInput(0),
            placer.getReplicatedBuilds().copyNodes(join.getInput(1))));
    placer.skipReplicatedBuilds(List.of(node));
    return inputs.placeWithInput(0);
  }

  /** Returns a copy of the join whose build input is input {@code inputIndex}. */
  private LogicalNode orientJoin(int inputIndex) {
    LogicalNode copy =
        Joins.createJoin(inputs.getJoin().toBuilder(), node.getInput(0), node.getInput(1));
    if (inputIndex == 0) {
      Joins.swapInputs(copy);
    }
    return copy;
  }

  private LogicalNode createBroadcastJoin(JoinNode original, LogicalNode probe, LogicalNode build) {
    return Joins.createJoin(
        absorbSelection(original, probe, build).setIsBuildShared(true),
        probe,
        plan.createBroadcast(JoinInputs.skipColumnSelection(build)));
  }

  /** A shared table is built from the exchange itself, so the join takes over any selection. */
  private static JoinNode.Builder absorbSelection(
      JoinNode join, LogicalNode probe, LogicalNode build) {
    return Joins.remapBuildColumns(
        join,
        probe.getColumnCount(),
        build.getOperator().hasProject()
            ? column -> build.getOperator().getProject().getProjections(column).getColumnIndex()
            : column -> column);
  }

  /** Has the smaller input encoded as pages if that may pay, and returns whether it did. */
  boolean encodePages() {
    int inputIndex = inputs.getSmallerInput();
    if (inputs.getJoin().getHasPagedInput()
        || !inputs.canBroadcast(inputIndex)
        || !inputs.isMeasured(inputIndex)
        || inputs.isKeyFilterUseful(1 - inputIndex)
        // The aggregation would shuffle the joined rows anyway.
        || placer.isAggregatedBy(
            node,
            HashKeys.ofColumns(Joins.getKeyColumns(inputs.getJoin(), 1 - inputIndex))
                .mapThrough(node, 1 - inputIndex))) {
      return false;
    }
    LogicalNode join = orientJoin(inputIndex);
    LogicalNode read = JoinInputs.skipColumnSelection(join.getInput(1));
    JoinPages pages =
        new JoinPages(
            absorbSelection(join.getOperator().getJoin(), join.getInput(0), join.getInput(1))
                .build(),
            join.getInput(0),
            read,
            plan.getStatistics(read));
    double rowCount = inputs.estimateRows(inputIndex);
    OptionalDouble tableBytes = pages.estimateTableBytes();
    if (tableBytes.isEmpty()
        || !sizing.isPageEncodingBetter(
            rowCount,
            tableBytes.getAsDouble(),
            countShuffledRows(inputIndex, rowCount),
            mayBroadcastPay(inputIndex))) {
      return false;
    }
    node.replaceWith(
        pages.createJoin(
            plan,
            placer,
            sizing.choosePageTaskCount(rowCount, RowEstimator.estimateRowBytes(read))));
    return true;
  }

  /** Broadcasts the build input if it is pages whose table pays, and returns whether it did. */
  boolean broadcastPages() {
    LogicalNode decoder = node.getInput(1);
    if (!decoder.getOperator().hasPageDecode()) {
      return false;
    }
    OptionalLong tableBytes =
        PageTable.estimateTableBytes(
            plan.getStatistics(decoder.getInput(0)),
            decoder.getOperator().getPageDecode().getKeyCount());
    if (tableBytes.isEmpty()
        || !sizing.isPageBroadcastBetter(
            (double) tableBytes.getAsLong(), countShuffledRows(1, inputs.estimateRows(1)))) {
      return false;
    }
    LogicalNode sharedDecoder = decoder.copyNode();
    sharedDecoder.setInput(0, plan.createBroadcast(decoder.getInput(0)));
    node.replaceWith(
        Joins.createJoin(
            inputs.getJoin().toBuilder().setIsBuildShared(true), node.getInput(0), sharedDecoder));
    return true;
  }

  /** Drops the rows of an input that have no match before they are shuffled. */
  void addKeyFilter(int inputIndex) {
    LogicalNode input = node.getInput(inputIndex);
    JoinNode semiJoin =
        JoinNode.newBuilder()
            .setType(JoinNode.Type.SEMI)
            .addAllProbeKeyColumns(Joins.getKeyColumns(inputs.getJoin(), inputIndex))
            .addAllBuildKeyColumns(Joins.getKeyColumns(inputs.getJoin(), 1 - inputIndex))
            .addAllNullsMatch(inputs.getJoin().getNullsMatchList())
            .addAllOutputColumns(Nodes.listRange(0, input.getColumnCount()))
            .build();
    node.setInput(inputIndex, createBroadcastJoin(semiJoin, input, node.getInput(1 - inputIndex)));
  }
}
