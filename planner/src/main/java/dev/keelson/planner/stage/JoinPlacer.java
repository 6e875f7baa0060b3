package dev.keelson.planner.stage;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.execution.join.JoinTableSize;
import dev.keelson.execution.join.page.PageTable;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.planner.ExchangeLayout;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * Chooses how one join runs. In order of preference: in the tasks that already hold matching rows,
 * with a broadcast, or after a shuffle. Only a measured input is broadcast, so an input that may be
 * small enough is stored first, and the choice is made in a later step.
 */
final class JoinPlacer {
  /** The peak memory of a hash table per encoded byte of long strings. */
  private static final double VALUE_BYTES_FACTOR = 3;

  /** The factor by which the estimate of a filtered or aggregated input may be too high. */
  private static final double ESTIMATE_ERROR = 16;

  /** A large table of string keys misses the cache this many times as often as one of integers. */
  private static final double STRING_KEY_COST = 3;

  /** Above this fraction of matching rows, a key filter costs more than it saves. */
  private static final double MAX_FILTER_FRACTION = 0.25;

  private final NodePlacer placer;
  private final RemainingPlan plan;
  private final Sizing sizing;
  private final LogicalNode node;

  JoinPlacer(NodePlacer placer, RemainingPlan plan, Sizing sizing, LogicalNode node) {
    this.placer = placer;
    this.plan = plan;
    this.sizing = sizing;
    this.node = node;
  }

  Optional<Placement> placeJoin() {
    if (getJoin().getIsBuildShared()) {
      return placer.placeNode(node.getInput(0)).map(_ -> placeWithInput(0));
    }
    if (node.getInputs().stream().anyMatch(input -> placer.placeNode(input).isEmpty())) {
      storeSmallInput();
      shuffleTableEarly();
      shuffleStoredInputEarly();
      return Optional.empty();
    }
    if (isColocated()) {
      return placeColocatedJoin();
    }
    if (broadcastPages()) {
      return Optional.of(placeWithInput(0));
    }
    if (encodePages()) {
      return Optional.empty();
    }
    OptionalInt candidate = findBroadcastCandidate();
    if (candidate.isPresent() && isMeasured(candidate.getAsInt())) {
      return Optional.of(broadcastInput(candidate.getAsInt()));
    }
    if (placer.mergeIntoSingleTask(node.getInputs())) {
      return Optional.of(placeLocalJoin());
    }
    for (int inputIndex : List.of(getSmallerInput(), 1 - getSmallerInput())) {
      if (canBroadcast(inputIndex)
          && sizing.isTinyBuild(estimateRows(inputIndex))
          && mayBroadcastPay(inputIndex)) {
        // Either is faster than the stage that would measure an input.
        if (isMeasured(inputIndex)) {
          return Optional.of(broadcastInput(inputIndex));
        }
        if (placer.getReplicatedBuilds().shouldReplicate(node, inputIndex)) {
          return Optional.of(replicateInput(inputIndex));
        }
      }
    }
    if (candidate.isPresent()) {
      placer.requestStorage(node.getInput(candidate.getAsInt()));
    } else {
      shuffleInputs();
    }
    return Optional.empty();
  }

  private JoinNode getJoin() {
    return node.getOperator().getJoin();
  }

  private Placement getPlacement(int inputIndex) {
    return placer.placeNode(node.getInput(inputIndex)).orElseThrow();
  }

  private double estimateRows(int inputIndex) {
    return placer.estimateRows(node.getInput(inputIndex));
  }

  private int getSmallerInput() {
    return estimateRows(0) < estimateRows(1) ? 0 : 1;
  }

  private boolean isMeasured(int inputIndex) {
    return plan.isMeasured(skipColumnSelection(node.getInput(inputIndex)));
  }

  static LogicalNode skipColumnSelection(LogicalNode input) {
    return Nodes.isColumnSelection(input) && input.getInput(0).getOperator().hasExchangeRead()
        ? input.getInput(0)
        : input;
  }

  private boolean canBroadcast(int inputIndex) {
    JoinNode.Type type = getJoin().getType();
    return !Joins.emitsUnmatchedRows(type, inputIndex)
        && (inputIndex == 1 || Joins.canSwapInputs(type));
  }

  /** Computes a small input while the other is blocked, which takes it off the critical path. */
  private void storeSmallInput() {
    for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
      Optional<Placement> placement = placer.placeNode(node.getInput(inputIndex));
      if (placement.isPresent()
          && canBroadcast(inputIndex)
          && !isMeasured(inputIndex)
          && isStorageLikely(inputIndex)
          && !node.getInput(1 - inputIndex).getOperator().hasExchangeWrite()
          && !skipColumnSelection(node.getInput(1 - inputIndex)).getOperator().hasExchangeRead()) {
        placer.requestStorage(node.getInput(inputIndex));
      }
    }
  }

  /** Returns whether an input will probably be stored anyway once the other one is placed. */
  private boolean isStorageLikely(int inputIndex) {
    LogicalNode input = node.getInput(inputIndex);
    return (sizing.isSmallStage(getPlacement(inputIndex).getGroup().getRowCount())
            && sizing.isLikelyBroadcast(
                estimateRows(inputIndex), input, estimateRows(1 - inputIndex)))
        || (isFinalAggregate(input)
            && isPartitionedOnKeys(inputIndex)
            && inputIndex == getSmallerInput()
            && !isFinalAggregate(node.getInput(1 - inputIndex)));
  }

  private static boolean isFinalAggregate(LogicalNode input) {
    return input.getOperator().hasProject()
        ? isFinalAggregate(input.getInput(0))
        : input.getOperator().getAggregate().getStep() == AggregateNode.Step.FINAL;
  }

  /**
   * With one key and a fixed partition count, the shuffle of a large table does not depend on the
   * blocked input. It can then use the slots that earlier stages leave idle.
   */
  private void shuffleTableEarly() {
    int inputIndex = getSmallerInput();
    LogicalNode input = node.getInput(inputIndex);
    if (sizing.hasFixedPartitionCount()
        && getJoin().getProbeKeyColumnsCount() == 1
        && placer.placeNode(input).filter(found -> found.getGroup().isUnpartitioned()).isPresent()
        && placer.estimateRetainedFraction(input) == 1
        && !isMeasured(inputIndex)
        && !sizing.isLikelyBroadcast(
            estimateRows(inputIndex), input, estimateRows(1 - inputIndex))) {
      addExchange(inputIndex, List.of(0), choosePartitionCount());
    }
  }

  /**
   * Shuffles the larger input while the smaller one is blocked, if that one is already known to be
   * too large for a broadcast, and a wrong guess would cost less than a stage.
   */
  private void shuffleStoredInputEarly() {
    int smallerIndex = getSmallerInput();
    int inputIndex = 1 - smallerIndex;
    LogicalNode smaller = node.getInput(smallerIndex);
    if (sizing.hasFixedPartitionCount()
        && getJoin().getProbeKeyColumnsCount() == 1
        && isMeasured(inputIndex)
        && !getPlacement(inputIndex).keys().isKnown()
        && sizing.isShuffleCheaperThanStage(estimateRows(inputIndex))
        // Rows of fixed width may still be broadcast as pages.
        && !hasFixedWidthRows(smaller)
        && hasRowsOfMeasuredInputs(smaller)
        && !sizing.isLikelyBroadcast(estimateRows(smallerIndex), smaller, estimateRows(inputIndex))) {
      addExchange(inputIndex, List.of(0), choosePartitionCount());
    }
  }

  /** Returns whether only filters make the row count of {@code input} uncertain. */
  private boolean hasRowsOfMeasuredInputs(LogicalNode input) {
    return switch (input.getKind()) {
      case EXCHANGE_READ -> plan.isMeasured(input);
      case PROJECT, WINDOW, RANGE_INDEX, EXCHANGE_WRITE -> hasRowsOfMeasuredInputs(input.getInput(0));
      case UNION -> input.getInputs().stream().allMatch(this::hasRowsOfMeasuredInputs);
      default -> false;
    };
  }

  private boolean isColocated() {
    TaskGroup probeGroup = getPlacement(0).getGroup();
    TaskGroup buildGroup = getPlacement(1).getGroup();
    return (probeGroup.isSingle() && buildGroup.isSingle())
        || (probeGroup.isAlignedWith(buildGroup)
            && getPlacement(0).keys().matchesBuildKeys(getJoin(), getPlacement(1).keys()));
  }

  private Placement placeLocalJoin() {
    if (getSmallerInput() == 0 && Joins.canSwapInputs(getJoin().getType())) {
      Joins.swapInputs(node);
    }
    Placement probe = placeWithInput(0);
    Placement build = placeWithInput(1);
    return new Placement(
        probe.getGroup(),
        probe.getGroup().isSingle() ? HashKeys.NONE : probe.keys().addEqualKeys(build.keys()),
        getJoin().getType() == JoinNode.Type.RIGHT ? build.formerKeys() : probe.formerKeys());
  }

  private Optional<Placement> placeColocatedJoin() {
    for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
      LogicalNode input = node.getInput(inputIndex);
      if (getPlacement(inputIndex).getGroup().isPartitioned()
          && plan.hasLayout(input, ExchangeLayout.Kind.HASH)
          && !plan.getLayout(input).getIsUnsplittable()
          && canBroadcast(1 - inputIndex)) {
        List<Integer> hotPartitions = sizing.findHotJoinPartitions(plan.getPartitionRows(input));
        if (!hotPartitions.isEmpty()) {
          return splitHotPartitions(inputIndex, hotPartitions);
        }
      }
    }
    getPlacement(0).getGroup().mergeGroup(getPlacement(1).getGroup());
    return Optional.of(placeLocalJoin());
  }

  /** Lets several tasks share a hot partition of one input; each reads all of the other's part. */
  private Optional<Placement> splitHotPartitions(int inputIndex, List<Integer> hotPartitions) {
    LogicalNode other = node.getInput(1 - inputIndex);
    if (!isMeasured(1 - inputIndex)) {
      placer.requestStorage(other);
      return Optional.empty();
    }
    // Only this join tolerates the repeated rows, so it gets leaves of its own.
    for (int index = 0; index < 2; index++) {
      LogicalNode read = skipColumnSelection(node.getInput(index));
      LogicalNode copy = plan.copyRead(read, plan.getLayout(read));
      node.setInput(
          index,
          read.equals(node.getInput(index))
              ? copy
              : copy.addProject(other.getOperator().getProject().getProjectionsList()));
    }
    TaskGroup group = getPlacement(0).getGroup();
    group.mergeGroup(getPlacement(1).getGroup());
    group.splitPartitions(node.getInput(inputIndex), hotPartitions);
    return Optional.of(new Placement(group, HashKeys.NONE, placeLocalJoin().formerKeys()));
  }

  private Placement placeWithInput(int inputIndex) {
    return getPlacement(inputIndex).mapThrough(node, inputIndex);
  }

  /** Returns an input that is worth a broadcast, or that may turn out to be once it is measured. */
  private OptionalInt findBroadcastCandidate() {
    int smallerInput = getSmallerInput();
    for (int inputIndex : List.of(smallerInput, 1 - smallerInput)) {
      if (canBroadcast(inputIndex)
          && (getJoin().getProbeKeyColumnsCount() == 0 || mayBroadcastPay(inputIndex))) {
        return OptionalInt.of(inputIndex);
      }
    }
    return OptionalInt.empty();
  }

  private boolean mayBroadcastPay(int inputIndex) {
    LogicalNode input = node.getInput(inputIndex);
    double rowCount = estimateRows(inputIndex);
    if (!hasKnownSize(input)
        && isPartitionedOnKeys(inputIndex)
        && inputIndex == getSmallerInput()) {
      // No estimate bounds an aggregate, and storing it keeps its partitioning, so measure it.
      rowCount = isPartitionedOnKeys(1 - inputIndex) ? rowCount / ESTIMATE_ERROR : 0;
    }
    double rowBytes = RowEstimator.estimateRowBytes(input);
    if (isMeasured(inputIndex)) {
      double byteCount = plan.getLeafByteCount(skipColumnSelection(input));
      rowBytes = Math.max(rowBytes, VALUE_BYTES_FACTOR * byteCount / Math.max(1, rowCount));
    }
    boolean hasStringKeys =
        !hasFixedWidthRows(input.selectColumns(Joins.getKeyColumns(getJoin(), inputIndex)));
    double shuffledRowCount =
        countShuffledRows(inputIndex, rowCount) / (hasStringKeys ? STRING_KEY_COST : 1);
    return rowCount <= Math.max(1, estimateRows(1 - inputIndex)) * ESTIMATE_ERROR
        && !(isKeyFilterUseful(inputIndex) && !sizing.fitsSingleTask(rowCount, 0))
        && (isMeasured(inputIndex) && hasFixedWidthRows(input)
            ? sizing.isMeasuredBroadcastBetter(
                rowCount, rowBytes, estimateTableSize(inputIndex), shuffledRowCount)
            : sizing.isBroadcastBetter(rowCount, rowBytes, shuffledRowCount));
  }

  /** Returns the rows that are shuffled unless an input of {@code rowCount} rows is broadcast. */
  private double countShuffledRows(int inputIndex, double rowCount) {
    int otherIndex = 1 - inputIndex;
    double shuffledRowCount = isPartitionedOnKeys(inputIndex) ? 0 : rowCount;
    if (!isPartitionedOnKeys(otherIndex)) {
      // An input that is partitioned on other keys will probably have to be shuffled back.
      shuffledRowCount +=
          estimateRows(otherIndex)
              * (getPlacement(otherIndex).keys().isKnown() ? 2 : 1)
              / countJoinsSharingShuffle(otherIndex);
    }
    return shuffledRowCount;
  }

  private static boolean hasFixedWidthRows(LogicalNode input) {
    return TypeCodec.decodeTypes(input.getTypes()).stream()
        .noneMatch(type -> type.getLayout() == ColumnLayout.BYTES);
  }

  private JoinTableSize estimateTableSize(int inputIndex) {
    LogicalNode join = orientJoin(inputIndex);
    LogicalNode read = skipColumnSelection(join.getInput(1));
    return JoinTableSize.estimateSize(
        absorbSelection(join.getOperator().getJoin(), join.getInput(0), join.getInput(1)).build(),
        TypeCodec.decodeTypes(join.getInput(0).getTypes()),
        TypeCodec.decodeTypes(read.getTypes()),
        plan.getStatistics(read));
  }

  private int countJoinsSharingShuffle(int inputIndex) {
    List<Integer> keyColumns = Joins.getKeyColumns(getJoin(), inputIndex);
    return Math.max(1, placer.findJoinsOnKeys(node.getInput(inputIndex), keyColumns).size());
  }

  private static boolean hasKnownSize(LogicalNode input) {
    PlanNode operator = input.getOperator();
    return input.getInputs().isEmpty()
        || operator.hasPageDecode()
        || (operator.hasProject()
            && !operator.getProject().hasCondition()
            && hasKnownSize(input.getInput(0)));
  }

  private boolean isPartitionedOnKeys(int inputIndex) {
    Placement placement = getPlacement(inputIndex);
    return placement.getGroup().isPartitioned()
        && placement.keys().isCoveredBy(Joins.getKeyColumns(getJoin(), inputIndex));
  }

  private Placement broadcastInput(int inputIndex) {
    LogicalNode join = orientJoin(inputIndex);
    node.replaceWith(
        createBroadcastJoin(join.getOperator().getJoin(), join.getInput(0), join.getInput(1)));
    return placeWithInput(0);
  }

  private Placement replicateInput(int inputIndex) {
    LogicalNode join = orientJoin(inputIndex);
    node.replaceWith(
        Joins.createJoin(
            join.getOperator().getJoin().toBuilder().setIsBuildShared(true),
            join.getInput(0),
            placer.getReplicatedBuilds().copyNodes(join.getInput(1))));
    placer.skipReplicatedBuilds(List.of(node));
    return placeWithInput(0);
  }

  /** Returns a copy of the join whose build input is input {@code inputIndex}. */
  private LogicalNode orientJoin(int inputIndex) {
    LogicalNode copy = Joins.createJoin(getJoin().toBuilder(), node.getInput(0), node.getInput(1));
    if (inputIndex == 0) {
      Joins.swapInputs(copy);
    }
    return copy;
  }

  private LogicalNode createBroadcastJoin(JoinNode original, LogicalNode probe, LogicalNode build) {
    return Joins.createJoin(
        absorbSelection(original, probe, build).setIsBuildShared(true),
        probe,
        plan.createBroadcast(skipColumnSelection(build)));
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
  private boolean encodePages() {
    int inputIndex = getSmallerInput();
    if (getJoin().getHasPagedInput()
        || !canBroadcast(inputIndex)
        || !isMeasured(inputIndex)
        || isKeyFilterUseful(1 - inputIndex)) {
      return false;
    }
    LogicalNode join = orientJoin(inputIndex);
    LogicalNode read = skipColumnSelection(join.getInput(1));
    JoinPages pages =
        new JoinPages(
            absorbSelection(join.getOperator().getJoin(), join.getInput(0), join.getInput(1))
                .build(),
            join.getInput(0),
            read,
            plan.getStatistics(read));
    double rowCount = estimateRows(inputIndex);
    OptionalDouble tableBytes = pages.estimateTableBytes();
    if (tableBytes.isEmpty()
        || !sizing.isPageEncodingBetter(
            rowCount,
            tableBytes.getAsDouble(),
            countShuffledRows(inputIndex, rowCount),
            mayBroadcastPay(inputIndex))) {
      return false;
    }
    LogicalNode exchange =
        pages.createExchange(
            sizing.choosePageTaskCount(rowCount, RowEstimator.estimateRowBytes(read)));
    placer.assumeSize(exchange);
    node.replaceWith(pages.createJoin(exchange, plan.getLayout(read).getSourceRowCount()));
    return true;
  }

  /** Broadcasts the build input if it is pages whose table pays, and returns whether it did. */
  private boolean broadcastPages() {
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
            (double) tableBytes.getAsLong(), countShuffledRows(1, estimateRows(1)))) {
      return false;
    }
    LogicalNode sharedDecoder = decoder.copyNode();
    sharedDecoder.setInput(0, plan.createBroadcast(decoder.getInput(0)));
    node.replaceWith(
        Joins.createJoin(
            getJoin().toBuilder().setIsBuildShared(true), node.getInput(0), sharedDecoder));
    return true;
  }

  private void shuffleInputs() {
    if (getJoin().getProbeKeyColumnsCount() == 0) {
      for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
        addExchange(inputIndex, List.of(), 1);
      }
      return;
    }
    int smallerInput = getSmallerInput();
    int largerInput = 1 - smallerInput;
    if (isPartitionedOnKeys(largerInput)) {
      shuffleLike(smallerInput, largerInput);
      return;
    }
    boolean isFilterUseful = isKeyFilterUseful(largerInput);
    boolean isSmallerPartitioned =
        isPartitionedOnKeys(smallerInput) && hasEnoughTasks(smallerInput);
    int partitionCount = choosePartitionCount();
    if (isFilterUseful && isMeasured(smallerInput)) {
      addKeyFilter(largerInput);
    }
    boolean awaitsFilter = isFilterUseful && !isMeasured(smallerInput);
    if (isSmallerPartitioned && awaitsFilter) {
      placer.requestStorage(node.getInput(smallerInput));
    } else if (isSmallerPartitioned) {
      shuffleLike(largerInput, smallerInput);
    } else {
      List<Integer> keyIndexes = Nodes.listRange(0, getJoin().getProbeKeyColumnsCount());
      // If the smaller input turns out to be small, the larger one is filtered or never shuffled.
      boolean awaitsSize = !hasKnownSize(node.getInput(smallerInput));
      addExchange(smallerInput, keyIndexes, partitionCount);
      if (!awaitsFilter && !awaitsSize) {
        addExchange(largerInput, keyIndexes, partitionCount);
      }
    }
  }

  /** Returns whether the other input's keys are few, and match few rows of this input. */
  private boolean isKeyFilterUseful(int inputIndex) {
    LogicalNode other = node.getInput(1 - inputIndex);
    return !Joins.emitsUnmatchedRows(getJoin().getType(), inputIndex)
        && placer.estimateRetainedFraction(other) <= MAX_FILTER_FRACTION
        && estimateRows(1 - inputIndex) <= MAX_FILTER_FRACTION * estimateRows(inputIndex)
        && sizing.isKeyFilterBetter(
            estimateRows(1 - inputIndex),
            getJoin().getProbeKeyColumnsCount(),
            estimateRows(inputIndex));
  }

  /** Drops the rows of an input that have no match before they are shuffled. */
  private void addKeyFilter(int inputIndex) {
    LogicalNode input = node.getInput(inputIndex);
    JoinNode semiJoin =
        JoinNode.newBuilder()
            .setType(JoinNode.Type.SEMI)
            .addAllProbeKeyColumns(Joins.getKeyColumns(getJoin(), inputIndex))
            .addAllBuildKeyColumns(Joins.getKeyColumns(getJoin(), 1 - inputIndex))
            .addAllNullsMatch(getJoin().getNullsMatchList())
            .addAllOutputColumns(Nodes.listRange(0, input.getColumnCount()))
            .build();
    node.setInput(inputIndex, createBroadcastJoin(semiJoin, input, node.getInput(1 - inputIndex)));
  }

  private boolean hasEnoughTasks(int inputIndex) {
    int maxTaskCount = getPlacement(inputIndex).getGroup().getBoundaries().length - 1;
    return 4 * maxTaskCount >= choosePartitionCount();
  }

  private int choosePartitionCount() {
    return sizing.choosePartitionCount(
        estimateRows(0) + estimateRows(1),
        RowEstimator.estimateRowBytes(node.getInput(getSmallerInput())));
  }

  private void shuffleLike(int inputIndex, int partitionedIndex) {
    Placement partitioned = getPlacement(partitionedIndex);
    addExchange(
        inputIndex,
        partitioned
            .keys()
            .findPositions(Joins.getKeyColumns(getJoin(), partitionedIndex))
            .orElseThrow(),
        partitioned.getGroup().getPartitionCount());
  }

  private void addExchange(int inputIndex, List<Integer> keyIndexes, int partitionCount) {
    List<Integer> keyColumns =
        keyIndexes.stream().map(Joins.getKeyColumns(getJoin(), inputIndex)::get).toList();
    LogicalNode input = node.getInput(inputIndex);
    if (input.getOperator().hasExchangeWrite()) {
      // A self join on the same keys got this exchange together with its other input.
      return;
    }
    LogicalNode exchange = Exchanges.addExchange(input, keyColumns, partitionCount);
    if (!keyColumns.isEmpty()) {
      placer.findJoinsOnKeys(input, keyColumns).forEach(edge -> edge.setInput(exchange));
    }
    node.setInput(inputIndex, exchange);
  }
}
