package dev.keelson.planner.stage;

import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.RowEstimator;
import java.util.List;
import java.util.Optional;

/** Inserts the exchanges that bring the matching rows of a join to the same tasks. */
final class JoinShuffler {
  private final NodePlacer placer;
  private final RemainingPlan plan;
  private final Sizing sizing;
  private final LogicalNode node;
  private final JoinInputs inputs;
  private final JoinBroadcaster broadcaster;

  JoinShuffler(NodePlacer placer, RemainingPlan plan, Sizing sizing, LogicalNode node) {
    this.placer = placer;
    this.plan = plan;
    this.sizing = sizing;
    this.node = node;
    this.inputs = new JoinInputs(placer, plan, sizing, node);
    this.broadcaster = new JoinBroadcaster(placer, plan, sizing, node);
  }

  /**
   * The shuffle of a large table need not wait for the blocked input if that input's partitioning
   * is predictable, as it always is with one key and a fixed partition count. It can then use the
   * slots that earlier stages leave idle.
   */
  void shuffleTableEarly() {
    int inputIndex = inputs.getSmallerInput();
    LogicalNode input = node.getInput(inputIndex);
    if (placer.placeNode(input).filter(found -> found.getGroup().isUnpartitioned()).isEmpty()
        || placer.estimateRetainedFraction(input) != 1
        || inputs.isMeasured(inputIndex)
        || sizing.isLikelyBroadcast(
            inputs.estimateRows(inputIndex), input, inputs.estimateRows(1 - inputIndex))) {
      return;
    }
    if (sizing.hasFixedPartitionCount() && inputs.getJoin().getProbeKeyColumnsCount() == 1) {
      addExchange(inputIndex, List.of(0), choosePartitionCount());
      return;
    }
    Optional<Placement> other = placer.predictPlacement(node.getInput(1 - inputIndex));
    if (other.isPresent() && other.get().getGroup().isPartitioned()) {
      other
          .get()
          .keys()
          .findPositions(Joins.getKeyColumns(inputs.getJoin(), 1 - inputIndex))
          .ifPresent(
              keyIndexes ->
                  addExchange(inputIndex, keyIndexes, other.get().getGroup().getPartitionCount()));
    }
  }

  /**
   * Shuffles the larger input while the smaller one is blocked, if that one is already known to be
   * too large for a broadcast, and a wrong guess would cost less than a stage.
   */
  void shuffleStoredInputEarly() {
    int smallerIndex = inputs.getSmallerInput();
    int inputIndex = 1 - smallerIndex;
    LogicalNode smaller = node.getInput(smallerIndex);
    if (sizing.hasFixedPartitionCount()
        && inputs.getJoin().getProbeKeyColumnsCount() == 1
        && inputs.isMeasured(inputIndex)
        && !inputs.getPlacement(inputIndex).keys().isKnown()
        && sizing.isShuffleCheaperThanStage(inputs.estimateRows(inputIndex))
        // Rows of fixed width may still be broadcast as pages.
        && !JoinInputs.hasFixedWidthRows(smaller)
        && hasRowsOfMeasuredInputs(smaller)
        && !sizing.isLikelyBroadcast(
            inputs.estimateRows(smallerIndex), smaller, inputs.estimateRows(inputIndex))) {
      addExchange(inputIndex, List.of(0), choosePartitionCount());
    }
  }

  /** Returns whether only filters make the row count of {@code input} uncertain. */
  private boolean hasRowsOfMeasuredInputs(LogicalNode input) {
    return switch (input.getKind()) {
      case EXCHANGE_READ -> plan.isMeasured(input);
      case PROJECT, WINDOW, RANGE_INDEX, SUBTRACT, EXCHANGE_WRITE ->
          hasRowsOfMeasuredInputs(input.getInput(0));
      case UNION -> input.getInputs().stream().allMatch(this::hasRowsOfMeasuredInputs);
      default -> false;
    };
  }

  void shuffleInputs() {
    if (inputs.getJoin().getProbeKeyColumnsCount() == 0) {
      for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
        addExchange(inputIndex, List.of(), 1);
      }
      return;
    }
    int smallerInput = inputs.getSmallerInput();
    int largerInput = 1 - smallerInput;
    if (inputs.isPartitionedOnKeys(largerInput)) {
      shuffleLike(smallerInput, largerInput);
      return;
    }
    boolean isFilterUseful = inputs.isKeyFilterUseful(largerInput);
    boolean isSmallerPartitioned =
        inputs.isPartitionedOnKeys(smallerInput) && hasEnoughTasks(smallerInput);
    int partitionCount = choosePartitionCount();
    if (isFilterUseful && inputs.isMeasured(smallerInput)) {
      broadcaster.addKeyFilter(largerInput);
    }
    boolean awaitsFilter = isFilterUseful && !inputs.isMeasured(smallerInput);
    if (isSmallerPartitioned && awaitsFilter) {
      placer.requestStorage(node.getInput(smallerInput));
    } else if (isSmallerPartitioned) {
      shuffleLike(largerInput, smallerInput);
    } else {
      List<Integer> keyIndexes = Nodes.listRange(0, inputs.getJoin().getProbeKeyColumnsCount());
      // If the smaller input turns out to be small, the larger one is filtered or never shuffled.
      boolean awaitsSize = !JoinInputs.hasKnownSize(node.getInput(smallerInput));
      addExchange(smallerInput, keyIndexes, partitionCount);
      if (!awaitsFilter && !awaitsSize) {
        addExchange(largerInput, keyIndexes, partitionCount);
      }
    }
  }

  private boolean hasEnoughTasks(int inputIndex) {
    int maxTaskCount = inputs.getPlacement(inputIndex).getGroup().getBoundaries().length - 1;
    return 4 * maxTaskCount >= choosePartitionCount();
  }

  private int choosePartitionCount() {
    return sizing.chooseHashPartitionCount(
        inputs.estimateRows(0) + inputs.estimateRows(1),
        RowEstimator.estimateRowBytes(node.getInput(inputs.getSmallerInput())));
  }

  private void shuffleLike(int inputIndex, int partitionedIndex) {
    Placement partitioned = inputs.getPlacement(partitionedIndex);
    addExchange(
        inputIndex,
        partitioned
            .keys()
            .findPositions(Joins.getKeyColumns(inputs.getJoin(), partitionedIndex))
            .orElseThrow(),
        partitioned.getGroup().getPartitionCount());
  }

  private void addExchange(int inputIndex, List<Integer> keyIndexes, int partitionCount) {
    List<Integer> keyColumns =
        keyIndexes.stream().map(Joins.getKeyColumns(inputs.getJoin(), inputIndex)::get).toList();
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
