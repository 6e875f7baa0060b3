package dev.keelson.execution.fragment;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.BatchSource;
import dev.keelson.execution.LeafReader;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.OperatorFactory;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.fragment.RunningNode.Edge;
import dev.keelson.execution.fragment.RunningNode.EndOfScanException;
import dev.keelson.execution.join.JoinOperator;
import dev.keelson.execution.join.SharedJoinBuilds;
import dev.keelson.execution.join.page.PageDecoder;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProfileNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Instantiates a fragment's operator DAG for one task and pushes batches through it, on the calling
 * thread. A leaf is a node without inputs; the caller supplies the rows of every leaf but VALUES.
 *
 * <p>A batch task calls {@link #runToCompletion} or {@link #runPasses} once. A stream task calls
 * {@link #addBatch}, {@link #flushOutput} and {@link #finishLeaf}. Both close the runner, also
 * after a failure.
 */
public final class FragmentRunner implements AutoCloseable {
  /** Between passes, the open operators keep at most this fraction of the task's memory. */
  private static final int RETAINED_MEMORY_DIVISOR = 3;

  private final Fragment fragment;
  private final int taskIndex;
  private final OperatorContext context;
  private final List<RunningNode> nodes = new ArrayList<>();
  private final BitSet activeLeaves = new BitSet();
  private final NodeTimer timer;
  private final OperatorFactory externalOperators;
  private final @Nullable SharedJoinBuilds sharedBuilds;

  private int passIndex;

  /**
   * Creates the operators. It may wait for another task to finish a shared join build.
   *
   * @param externalOperators creates the exchange-write, sink, result and stream nodes that have
   *     inputs; these operators stay open until the runner is closed
   * @param sharedBuilds the stage's join tables on this worker, or null to share none
   */
  public FragmentRunner(
      Fragment fragment,
      int taskIndex,
      OperatorContext context,
      OperatorFactory externalOperators,
      @Nullable SharedJoinBuilds sharedBuilds) {
    this.fragment = fragment;
    this.taskIndex = taskIndex;
    this.context = context;
    this.timer = new NodeTimer(fragment);
    this.externalOperators = externalOperators;
    this.sharedBuilds = sharedBuilds;
    for (PlanNode node : fragment.getNodesList()) {
      node.getInputNodesList().forEach(inputNode -> nodes.get(inputNode).isTerminal = false);
      nodes.add(new RunningNode(fragment, nodes.size(), context, timer));
    }
    try {
      activateNodes();
    } catch (RuntimeException | Error e) {
      close();
      throw e;
    }
  }

  private void activateNodes() {
    nodes.forEach(RunningNode::startPass);
    // Consumers come first, so a node whose output nobody needs is never created.
    for (RunningNode node : nodes.reversed()) {
      if (node.isTerminal || !node.consumers.isEmpty()) {
        activateNode(node);
      }
    }
  }

  private void activateNode(RunningNode node) {
    List<Integer> inputNodes = node.plan.getInputNodesList();
    timer.switchTo(node.index);
    activeLeaves.set(node.index, inputNodes.isEmpty() && !node.plan.hasProfile());
    if (inputNodes.isEmpty() && !node.plan.hasValues()) {
      return;
    }
    Operator operator = node.operator == null ? createOperator(node) : node.operator;
    node.operator = operator;
    for (int inputIndex = 0; inputIndex < inputNodes.size(); inputIndex++) {
      if (operator.isInputNeeded(inputIndex)) {
        nodes.get(inputNodes.get(inputIndex)).consumers.add(new Edge(node, operator, inputIndex));
        node.openInputCount++;
      }
    }
  }

  private Operator createOperator(RunningNode node) {
    List<List<DataType>> inputTypes = new ArrayList<>();
    for (int inputNode : node.plan.getInputNodesList()) {
      inputTypes.add(nodes.get(inputNode).outputTypes);
    }
    OperatorSpecification specification =
        new OperatorSpecification(
            node.index,
            node.plan,
            inputTypes,
            node.outputTypes,
            context.createOperatorContext(node::isIdle),
            node);
    return BuiltInOperators.isBuiltIn(node.plan)
        ? BuiltInOperators.createOperator(specification, taskIndex, sharedBuilds)
        : externalOperators.createOperator(specification);
  }

  /**
   * Runs the fragment on each of {@code passCount} parts of the task's input, as if each were a
   * task of its own, except that the {@link ContinuingNodes} see the rows of all passes.
   *
   * @param leafReaders returns the reader of the pass with the given index
   */
  public void runPasses(int passCount, IntFunction<LeafReader> leafReaders) {
    if (passCount > 1) {
      ContinuingNodes.findNodes(fragment).stream()
          .forEach(index -> nodes.get(index).continuesAfterPass = true);
      // A broadcast join has the same table in every pass.
      nodes.forEach(
          node ->
              node.outlivesPass =
                  node.continuesAfterPass || node.plan.getJoin().getIsBuildShared());
    }
    while (passIndex < passCount - 1) {
      runLeaves(leafReaders.apply(passIndex));
      callOpenOperators(Operator::finishPass);
      context.revokeIdleMemory(context.getMemoryShareBytes() / RETAINED_MEMORY_DIVISOR);
      passIndex++;
      activateNodes();
    }
    for (RunningNode node : nodes) {
      node.outlivesPass = false;
      node.continuesAfterPass = false;
    }
    runToCompletion(leafReaders.apply(passIndex));
  }

  /** Reads the leaves that the task needs, join builds first, and finishes every operator. */
  public void runToCompletion(LeafReader leafReader) {
    runLeaves(leafReader);
    nodes.stream().filter(node -> node.plan.hasProfile()).forEach(this::emitProfile);
  }

  private void runLeaves(LeafReader leafReader) {
    List<DeferredRead> deferredReads = new ArrayList<>();
    for (int leafIndex : LeafOrder.sortLeaves(fragment, activeLeaves)) {
      RunningNode leaf = nodes.get(leafIndex);
      if (leaf.plan.hasExchangeRead()) {
        deferProbes(leaf, deferredReads);
      }
      runLeaf(leafReader, leaf);
      runDeferredReads(leafReader, deferredReads);
    }
    if (!deferredReads.isEmpty()) {
      throw new IllegalStateException(
          "The build input of node %d has not ended"
              .formatted(deferredReads.getFirst().join().index));
    }
  }

  /**
   * Moves the consumers of {@code leaf} that lead to a join without a table to {@code
   * deferredReads}. Decoding an exchange again costs less than buffering its rows in each join.
   */
  private static void deferProbes(RunningNode leaf, List<DeferredRead> deferredReads) {
    for (Edge edge : List.copyOf(leaf.consumers)) {
      Edge last = edge;
      while (last.consumer().plan.hasProject() && last.consumer().consumers.size() == 1) {
        last = last.consumer().consumers.getFirst();
      }
      RunningNode join = last.consumer();
      if (join.plan.hasJoin() && last.inputIndex() == 0 && join.openInputCount == 2) {
        leaf.consumers.remove(edge);
        deferredReads.add(new DeferredRead(leaf, edge, join));
      }
    }
    // A join's table depends only on earlier nodes, so one pass in this order finishes them all.
    deferredReads.sort(Comparator.comparingInt(read -> read.join().index));
  }

  /** Runs and removes the reads whose joins have their tables. */
  private void runDeferredReads(LeafReader leafReader, List<DeferredRead> deferredReads) {
    for (DeferredRead read : List.copyOf(deferredReads)) {
      if (read.join().openInputCount == 1) {
        deferredReads.remove(read);
        read.leaf().outputRowCount = read.leaf().earlierPassRowCount;
        read.leaf().consumers.add(read.edge());
        runLeaf(leafReader, read.leaf());
      }
    }
  }

  /** Passes all rows of {@code leaf} to its current consumers, and ends their inputs. */
  private void runLeaf(LeafReader leafReader, RunningNode leaf) {
    timer.switchTo(leaf.index);
    if (!leaf.plan.hasValues() && !leaf.consumers.isEmpty()) {
      readLeaf(leafReader, leaf);
    }
    finishLeaf(leaf.index);
  }

  private static void readLeaf(LeafReader leafReader, RunningNode leaf) {
    if (leaf.plan.getExchangeRead().getIsBroadcast()) {
      BatchSource source = output -> leafReader.readLeaf(leaf.index, output);
      if (tryLoadPages(leaf, source)) {
        return;
      }
      leaf.consumers.forEach(edge -> edge.operator().offerInputSource(edge.inputIndex(), source));
    }
    try {
      leafReader.readLeaf(leaf.index, leaf.plan.hasScan() ? leaf.createScanConsumer() : leaf);
    } catch (EndOfScanException _) {
      // The remaining rows cannot change the task's output.
    }
  }

  /** Returns whether {@code leaf} has join pages, and their join took them without decoding. */
  private static boolean tryLoadPages(RunningNode leaf, BatchSource source) {
    RunningNode consumer = leaf.consumers.getFirst().consumer();
    return leaf.consumers.size() == 1
        && consumer.operator instanceof PageDecoder decoder
        && consumer.consumers.size() == 1
        && consumer.consumers.getFirst().operator() instanceof JoinOperator join
        && join.tryLoadPages(decoder.getFormat(), source);
  }

  private void emitProfile(RunningNode leaf) {
    ProfileNode profile = leaf.plan.getProfile();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (RunningNode node : nodes.subList(0, profile.getLabelsCount())) {
      RunningNode counted = node.isTerminal ? nodes.get(node.plan.getInputNodes(0)) : node;
      rows.add(
          List.of(
              (long) profile.getStageId(),
              (long) node.index,
              profile.getLabels(node.index),
              counted.outputRowCount,
              timer.getNanos(node.index)));
    }
    leaf.addBatch(ColumnValues.createBatch(leaf.outputTypes, rows));
    leaf.finishOutput();
  }

  /**
   * Returns conjuncts over the table of scan {@code nodeIndex} that its useful rows satisfy. They
   * come from the keys of the join builds that have ended.
   */
  public List<Expression> listScanConditions(int nodeIndex) {
    RunningNode scan = nodes.get(nodeIndex);
    return scan.listKeyFilters().stream()
        .map(filter -> filter.createCondition(scan.plan.getScan()))
        .toList();
  }

  /** Pushes a batch of leaf {@code leafIndex} through the operators. */
  public void addBatch(int leafIndex, RowBatch batch) {
    nodes.get(leafIndex).addBatch(batch);
  }

  /** Ends a leaf, and every operator whose inputs have then ended. A VALUES leaf emits its rows. */
  public void finishLeaf(int leafIndex) {
    RunningNode leaf = nodes.get(leafIndex);
    if (leaf.operator != null && taskIndex == 0 && passIndex == 0) {
      leaf.operator.finishInput(0);
    }
    leaf.finishOutput();
  }

  /** Calls {@link Operator#flushOutput} on the open operators, inputs before their consumers. */
  public void flushOutput() {
    callOpenOperators(Operator::flushOutput);
  }

  private void callOpenOperators(Consumer<Operator> action) {
    for (RunningNode node : nodes) {
      if (node.operator != null) {
        node.isExecuting = true;
        action.accept(node.operator);
        node.isExecuting = false;
      }
    }
  }

  /** Returns the count of rows that node {@code nodeIndex} has emitted. */
  public long getOutputRowCount(int nodeIndex) {
    return nodes.get(nodeIndex).outputRowCount;
  }

  @Override
  public void close() {
    closeOperators(0);
  }

  /** Closes the operators from {@code startIndex} on, even if one of them throws. */
  private void closeOperators(int startIndex) {
    int index = startIndex;
    try {
      while (index < nodes.size()) {
        nodes.get(index++).closeOperator();
      }
    } finally {
      if (index < nodes.size()) {
        closeOperators(index);
      }
    }
  }

  private record DeferredRead(RunningNode leaf, Edge edge, RunningNode join) {}
}
