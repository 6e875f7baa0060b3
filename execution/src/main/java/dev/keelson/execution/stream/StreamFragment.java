package dev.keelson.execution.stream;

import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.OperatorFactory;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.execution.expression.Projection;
import dev.keelson.execution.fragment.FragmentRunner;
import dev.keelson.execution.join.JoinOperator;
import dev.keelson.execution.stream.RelationKinds.Kind;
import dev.keelson.execution.stream.bounded.BoundedJoinInput;
import dev.keelson.execution.stream.bounded.RefreshedJoin;
import dev.keelson.execution.stream.change.UpsertOperator;
import dev.keelson.execution.stream.state.Futures;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.TaskIntake;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.StreamSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The operators of one stream task with their state. One thread calls it. */
public final class StreamFragment implements AutoCloseable {
  private final Fragment fragment;
  private final StateEnvironment environment;
  private final List<OperatorState> states = new ArrayList<>();
  private final List<BoundedJoinInput> boundedInputs = new ArrayList<>();
  private final Map<Integer, BoundedJoinInput> boundedInputsByJoinIndex = new HashMap<>();
  private final List<RefreshedJoin> refreshedJoins = new ArrayList<>();
  private final List<UpsertOperator> upsertOperators = new ArrayList<>();

  /** Consumers precede their producers. */
  private final List<IncrementalOperator> incrementalOperators = new ArrayList<>();

  private final OperatorContext context;
  private final StreamSettings settings;
  private final RelationKinds kinds;
  private final int stageId;
  private final boolean isPlanStateful;
  private final FragmentRunner runner;
  private final DeadLetterWriter deadLetters;
  private long effectiveWatermarkMicros = Long.MIN_VALUE;
  private Barrier lastBarrier = Barrier.getDefaultInstance();
  private @Nullable BoundedScans boundedScans;

  /**
   * Creates the operators and restores their state.
   *
   * @param outputs creates the exchange-write and sink operators
   */
  public StreamFragment(
      StreamPlan plan,
      int stageId,
      OperatorContext context,
      StateEnvironment environment,
      OperatorFactory outputs) {
    this.fragment = plan.getStages(stageId).getFragment();
    this.settings = plan.getSettings();
    this.kinds = new RelationKinds(plan);
    this.stageId = stageId;
    this.isPlanStateful =
        plan.getStagesList().stream()
            .flatMap(stage -> stage.getFragment().getNodesList().stream())
            .anyMatch(node -> !node.getStream().getOperatorId().isEmpty());
    this.environment = environment;
    this.context = context;
    this.deadLetters =
        new DeadLetterWriter(fragment, (batch, leafIndex) -> addBatch(leafIndex, batch));
    OperatorFactory operators =
        specification ->
            specification.node().hasStream()
                ? createOperator(specification)
                : outputs.createOperator(specification);
    try {
      // Every task has the whole of each bounded input, so every task is task 0 for VALUES.
      runner = new FragmentRunner(createRunnableFragment(plan), 0, context, operators, null);
    } catch (RuntimeException | Error e) {
      states.forEach(OperatorState::close);
      throw e;
    }
  }

  /**
   * Marks the batch operators that need a wrapper as stream nodes, so that the runner lets {@link
   * #createOperator} create them, and appends a node for each {@link BoundedJoinInput}.
   */
  private Fragment createRunnableFragment(StreamPlan plan) {
    Fragment.Builder result = fragment.toBuilder();
    for (int nodeIndex = 0; nodeIndex < fragment.getNodesCount(); nodeIndex++) {
      PlanNode node = fragment.getNodes(nodeIndex);
      Kind kind = kinds.getKind(stageId, nodeIndex);
      boolean joinsBoundedInput = node.hasJoin() && kind != Kind.BOUNDED;
      if (joinsBoundedInput
          || (kind == Kind.CHANGING && ChangeProjection.isNeeded(node.getProject()))) {
        result.getNodesBuilder(nodeIndex).setStream(StreamNode.getDefaultInstance());
      }
      if (joinsBoundedInput) {
        boundedInputs.add(new BoundedJoinInput(plan, stageId, nodeIndex));
        boundedInputsByJoinIndex.put(nodeIndex, boundedInputs.getLast());
        result
            .addNodesBuilder()
            .addInputNodes(node.getInputNodes(1))
            .setStream(StreamNode.getDefaultInstance());
      }
    }
    return result.build();
  }

  private Operator createOperator(OperatorSpecification marked) {
    if (marked.nodeIndex() >= fragment.getNodesCount()) {
      return boundedInputs.get(marked.nodeIndex() - fragment.getNodesCount());
    }
    PlanNode node = fragment.getNodes(marked.nodeIndex());
    OperatorSpecification specification =
        new OperatorSpecification(
            marked.nodeIndex(),
            node,
            marked.inputTypes(),
            marked.outputTypes(),
            marked.context(),
            marked.output());
    if (node.hasProject()) {
      return createProjection(specification);
    }
    List<Kind> inputKinds = kinds.listInputKinds(stageId, node);
    if (node.hasJoin()) {
      BoundedJoinInput input =
          Objects.requireNonNull(boundedInputsByJoinIndex.get(marked.nodeIndex()));
      if (input.hasRefreshedTable()) {
        refreshedJoins.add(
            new RefreshedJoin(
                specification,
                input,
                () -> Objects.requireNonNull(boundedScans),
                !settings.getIgnoresTableChanges()));
        return refreshedJoins.getLast();
      }

      Operator join = new JoinOperator(specification, null, input::recordUnmatchedRow);
      return inputKinds.contains(Kind.CHANGING) && NetChangeJoin.canFail(node)
          ? new NetChangeJoin(specification, inputKinds, join)
          : join;
    }
    Operator operator = createStreamOperator(specification);
    return inputKinds.contains(Kind.CHANGING)
            && operator instanceof IncrementalOperator incremental
            && incremental.isFallibleJoin()
        ? new NetChangeJoin(specification, inputKinds, operator)
        : operator;
  }

  private Operator createProjection(OperatorSpecification specification) {
    ProjectNode project = specification.node().getProject();
    for (PlanNode consumer : fragment.getNodesList()) {
      if (consumer.hasAggregate() && consumer.getInputNodes(0) == specification.nodeIndex()) {
        SignedValues signs =
            new SignedValues(specification, project, consumer.getAggregate().getKeyColumnsCount());
        return new ChangeProjection(specification, signs.getUnsignedProjection(), signs);
      }
    }
    return new ChangeProjection(specification, project, specification.output());
  }

  private Operator createStreamOperator(OperatorSpecification specification) {
    StreamNode node = specification.node().getStream();
    OperatorState state = new OperatorState(node, environment, specification.context());
    states.add(state);
    Operator operator =
        switch (node.getKindCase()) {
          case DISTINCT ->
              node.getDistinct().getFilterCount() > 0
                  ? new FilteredDistinctOperator(specification, state)
                  : new DistinctOperator(specification, state);
          case INCREMENTAL -> createIncrementalOperator(specification, state);
          case MINI_BATCH ->
              settings.getUsesGeneralOperators()
                  ? new MiniBatchOperator(specification)
                  : createUpsertOperator(specification);
          case HOLD -> new HoldOperator(specification, state, () -> lastBarrier.getIsPartial());
          case ROW_IDS -> new RowIdOperator(specification, state);
          case FINALIZE ->
              new FinalizeOperator(specification, state, settings, () -> effectiveWatermarkMicros);
          case CHANGELOG ->
              new ChangelogOperator(specification, state, deadLetters, () -> lastBarrier);
          case TEMPORAL_JOIN ->
              new TemporalJoinOperator(
                  specification, state, settings, deadLetters, () -> lastBarrier);
          case SOURCE, DEAD_LETTER, KIND_NOT_SET ->
              throw new IllegalArgumentException(
                  "A %s node has inputs".formatted(node.getKindCase()));
        };
    state.verifyStoreNames();
    return operator;
  }

  private Operator createUpsertOperator(OperatorSpecification specification) {
    upsertOperators.add(new UpsertOperator(specification, new MiniBatchOperator(specification)));
    return upsertOperators.getLast();
  }

  /** Adds the changes that wait for the next barrier to {@code intake}. */
  public void addMergedRows(TaskIntake.Builder intake) {
    for (UpsertOperator operator : upsertOperators) {
      intake
          .setMergedRowCount(intake.getMergedRowCount() + operator.estimateKeyCount())
          .setIsMergeBufferFull(intake.getIsMergeBufferFull() || operator.isFull());
    }
  }

  /** Returns about how many rows the last barrier has emitted for merged changes. */
  public long getFlushedKeyCount() {
    return upsertOperators.stream().mapToLong(UpsertOperator::getFlushedKeyCount).sum();
  }

  private Operator createIncrementalOperator(
      OperatorSpecification specification, OperatorState state) {
    if (specification.node().getStream().getIncremental().hasSlicedWindows()) {
      return new SlicedWindowOperator(specification, state, () -> effectiveWatermarkMicros);
    }
    incrementalOperators.add(
        new IncrementalOperator(
            specification,
            state,
            settings.getUsesGeneralOperators(),
            () -> effectiveWatermarkMicros,
            () -> lastBarrier.getIsPartial()));
    return incrementalOperators.getLast();
  }

  /** Reads the bounded tables that the stream is joined with. Precedes the first batch. */
  public void readBoundedInputs(BoundedScans scans) {
    boundedScans = scans;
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
    boundedInputs.forEach(input -> input.verifyChecksum(environment.checkpoint()));
  }

  /** Returns whether any stage of the job has state. */
  boolean isPlanStateful() {
    return isPlanStateful;
  }

  public DeadLetterWriter getDeadLetters() {
    return deadLetters;
  }

  Projection compileExpression(Expression expression) {
    return new ExpressionCompiler(context.getUserClassLoader())
        .compileProjection(List.of(expression));
  }

  public List<Long> getTableChecksums() {
    return boundedInputs.stream().map(BoundedJoinInput::getChecksum).toList();
  }

  /**
   * Returns the event times whose state has expired, but which a reset has put at or after the
   * effective watermark.
   */
  TimeRanges findExpiredTimes() {
    TimeRanges times = new TimeRanges();
    environment
        .checkpoint()
        .getOperatorsList()
        .forEach(store -> times.addRanges(store.getTimes().getExpiredRangesList()));
    times.removeTimesBefore(environment.checkpoint().getEffectiveWatermarkMicros());
    return times;
  }

  /** Pushes a batch of a source, dead-letter or exchange-read node through the operators. */
  public void addBatch(int leafIndex, RowBatch batch) {
    runner.addBatch(leafIndex, batch);
  }

  /**
   * Tells the operators that the keys of the batches so far will not occur again before the
   * barrier.
   */
  public void finishKeys() {
    incrementalOperators.reversed().forEach(IncrementalOperator::applyPendingChanges);
  }

  /** Makes the operators emit everything that the input before {@code barrier} implies. */
  public void flushOutput(Barrier barrier) {

    if (barrier.hasEffectiveWatermarkMicros()) {
      effectiveWatermarkMicros = barrier.getEffectiveWatermarkMicros();
    }
    lastBarrier = barrier;
    // Operators reject records only as they arrive.
    deadLetters.flushRecords();
    runner.flushOutput();
  }

  /**
   * Throws if a row had no match in a pinned table that has changed, and advances the refreshed
   * tables. It follows {@link #flushOutput}, and must succeed before the snapshot is reported.
   */
  public void updateBoundedInputs() {
    BoundedScans scans = Objects.requireNonNull(boundedScans);
    boundedInputs.forEach(
        input ->
            input.verifyUnmatchedRows(
                this::countExclusions, runner::getOutputRowCount, scans, context));
    Set<Integer> changedScans = scans.adoptCopies(lastBarrier);
    refreshedJoins.forEach(join -> join.refreshTables(changedScans));
    scans.copyNewVersions();
  }

  /** Returns a number that grows if a filter or a join drops a row, or a row has no match. */
  private long countExclusions(int nodeIndex) {
    PlanNode node = fragment.getNodes(nodeIndex);
    BoundedJoinInput input = boundedInputsByJoinIndex.get(nodeIndex);
    long droppedCount =
        node.hasProject() || node.getJoin().getType() == JoinNode.Type.ANTI
            ? runner.getOutputRowCount(node.getInputNodes(0)) - runner.getOutputRowCount(nodeIndex)
            : 0;
    return droppedCount + (input == null ? 0 : input.getUnmatchedReportCount());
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
