package dev.keelson.execution.stream;

import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.LeafReader;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.OperatorFactory;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.fragment.FragmentRunner;
import dev.keelson.execution.stream.state.Futures;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.StreamNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The operators of one stream task with their state. One thread calls it. */
public final class StreamFragment implements AutoCloseable {
  private final Fragment fragment;
  private final StateEnvironment environment;
  private final List<OperatorState> states = new ArrayList<>();
  private final FragmentRunner runner;
  private long effectiveWatermarkMicros = Long.MIN_VALUE;

  /**
   * Creates the operators and restores their state.
   *
   * @param outputs creates the exchange-write and sink operators
   */
  public StreamFragment(
      Fragment fragment,
      OperatorContext context,
      StateEnvironment environment,
      OperatorFactory outputs) {
    this.fragment = fragment;
    this.environment = environment;
    OperatorFactory operators =
        specification ->
            specification.node().hasStream()
                ? createOperator(specification)
                : outputs.createOperator(specification);
    try {
      // Every task has the whole of each bounded input, so every task is task 0 for VALUES.
      runner = new FragmentRunner(fragment, 0, context, operators, null);
    } catch (RuntimeException | Error e) {
      states.forEach(OperatorState::close);
      throw e;
    }
  }

  private Operator createOperator(OperatorSpecification specification) {
    StreamNode node = specification.node().getStream();
    OperatorState state = new OperatorState(node, environment, specification.context());
    states.add(state);
    return switch (node.getKindCase()) {
      case DISTINCT ->
          new DistinctOperator(
              state.openStore(specification.outputTypes()), specification.output());
      case INCREMENTAL ->
          new IncrementalOperator(specification, state, () -> effectiveWatermarkMicros);
      case MINI_BATCH -> new MiniBatchOperator(specification);
      case FINALIZE ->
          new FinalizeOperator(
              specification,
              state.openStore(specification.outputTypes()),
              () -> effectiveWatermarkMicros);
      case SOURCE, DEAD_LETTER, KIND_NOT_SET ->
          throw new IllegalArgumentException("A %s node has inputs".formatted(node.getKindCase()));
    };
  }

  /** Reads the bounded tables that the stream is joined with. Precedes the first batch. */
  public void readBoundedInputs(LeafReader scans) {
    for (int nodeIndex = 0; nodeIndex < fragment.getNodesCount(); nodeIndex++) {
      PlanNode node = fragment.getNodes(nodeIndex);
      int leafIndex = nodeIndex;
      if (node.hasScan()) {
        scans.readLeaf(leafIndex, batch -> runner.addBatch(leafIndex, batch));
      }
      if (node.hasScan() || node.hasValues()) {
        runner.finishLeaf(leafIndex);
      }
    }
  }

  /** Pushes a batch of a source, dead-letter or exchange-read node through the operators. */
  public void addBatch(int leafIndex, RowBatch batch) {
    runner.addBatch(leafIndex, batch);
  }

  /** Makes the operators emit everything that the input before {@code barrier} implies. */
  public void flushOutput(Barrier barrier) {
    if (barrier.hasEffectiveWatermarkMicros()) {
      effectiveWatermarkMicros = barrier.getEffectiveWatermarkMicros();
    }
    runner.flushOutput();
  }

  /** Captures the state after {@link #flushOutput}. The result completes once it is durable. */
  public CompletableFuture<List<OperatorSnapshot>> takeSnapshot() {
    List<CompletableFuture<OperatorSnapshot>> snapshots = new ArrayList<>();
    states.forEach(state -> snapshots.addAll(state.takeSnapshots(effectiveWatermarkMicros)));
    return Futures.combineResults(snapshots);
  }

  @Override
  public void close() {
    try (runner) {
      states.forEach(OperatorState::close);
    }
  }
}
