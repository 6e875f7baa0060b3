package dev.keelson.execution;

import static dev.keelson.execution.TestPlans.UNLIMITED_BYTES;
import static dev.keelson.execution.TestPlans.createContext;
import static dev.keelson.execution.TestPlans.createNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.fragment.FragmentRunner;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.join.SharedJoinBuilds;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.ExchangeReadNode;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ResultNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.spi.read.RowFilter;
import dev.keelson.spi.read.ScanConsumer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FragmentRunnerTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);
  private static final RowBatch ROWS =
      ColumnValues.createBatch(TYPES, List.of(List.of(1), List.of(2), List.of(2)));
  private static final PlanNode SCAN =
      createNode(TYPES).setScan(ScanNode.getDefaultInstance()).build();
  private static final Fragment SHARED_JOIN =
      createFragment(SCAN, SCAN, createJoin(0, 1, true), createResult(2));

  private final MemoryManager memoryManager = new MemoryManager(1 << 20, 1);
  private long taskMemoryBytes = UNLIMITED_BYTES;
  private final SharedJoinBuilds sharedBuilds = new SharedJoinBuilds(memoryManager);
  private final List<Integer> readLeaves = new CopyOnWriteArrayList<>();
  private LeafReader leafReader =
      (nodeIndex, output) -> {
        readLeaves.add(nodeIndex);
        output.addBatch(ROWS);
      };

  private static Fragment createFragment(PlanNode... nodes) {
    return Fragment.newBuilder().addAllNodes(List.of(nodes)).build();
  }

  private static PlanNode createJoin(int probeNode, int buildNode, boolean isBuildShared) {
    return createNode(TYPES, probeNode, buildNode)
        .setJoin(
            JoinNode.newBuilder()
                .addProbeKeyColumns(0)
                .addBuildKeyColumns(0)
                .addOutputColumns(0)
                .setIsBuildShared(isBuildShared))
        .build();
  }

  private static PlanNode createResult(int inputNode) {
    return createNode(List.of(), inputNode).setResult(ResultNode.getDefaultInstance()).build();
  }

  private static OperatorFactory collectValues(List<Object> values) {
    return _ -> (_, batch) -> ColumnValues.getRows(TYPES, batch).forEach(values::addAll);
  }

  private List<Object> runTask(Fragment fragment, LeafReader reader) {
    List<Object> values = new ArrayList<>();
    try (TaskContext context = createContext(taskMemoryBytes);
        FragmentRunner runner =
            new FragmentRunner(fragment, 0, context, collectValues(values), sharedBuilds)) {
      runner.runToCompletion(reader);
    }
    return values;
  }

  /** Returns the values that the output receives in two passes, each followed by its end. */
  private List<Object> runTwoPasses(PlanNode... nodes) {
    List<Object> events = new ArrayList<>();
    Operator output =
        new Operator() {
          @Override
          public void addBatch(int inputIndex, RowBatch batch) {
            ColumnValues.getRows(TYPES, batch).forEach(events::addAll);
          }

          @Override
          public void finishPass() {
            events.add("pass");
          }

          @Override
          public void finishInput(int inputIndex) {
            events.add("end");
          }
        };
    try (TaskContext context = createContext(taskMemoryBytes);
        FragmentRunner runner =
            new FragmentRunner(createFragment(nodes), 0, context, _ -> output, sharedBuilds)) {
      runner.runPasses(2, _ -> leafReader);
    }
    return events;
  }

  private static PlanNode createDistinct(AggregateNode.Step step) {
    return createNode(TYPES, 0)
        .setAggregate(AggregateNode.newBuilder().setStep(step).addKeyColumns(0))
        .build();
  }

  @Test
  void keepsAPartialAggregationAcrossPassesUnlessItIsStored() {
    PlanNode partial = createDistinct(AggregateNode.Step.PARTIAL);
    PlanNode store =
        createNode(List.of(), 1)
            .setExchangeWrite(ExchangeWriteNode.newBuilder().setPartitionCount(1))
            .build();

    assertThat(runTwoPasses(SCAN, partial, createResult(1))).containsExactly("pass", 1L, 2L, "end");
    assertThat(runTwoPasses(SCAN, partial, store))
        .containsExactly(1L, 2L, "pass", 1L, 2L, "end")
        .isEqualTo(runTwoPasses(SCAN, createDistinct(AggregateNode.Step.SINGLE), createResult(1)));
  }

  @Test
  void emitsValuesAndBuildsASharedTableInTheFirstPassOnly() {
    PlanNode.Builder values = createNode(TYPES);
    values.getValuesBuilder().addRowsBuilder().addValuesBuilder().setLongValue(7);

    assertThat(runTwoPasses(values.build(), createResult(0))).containsExactly(7L, "pass", "end");
    assertThat(runTwoPasses(SCAN, SCAN, createJoin(0, 1, true), createResult(2))).hasSize(2 * 6);
    assertThat(readLeaves).containsExactly(1, 0, 0);
  }

  @Test
  void readsBuildLeavesBeforeTheLeavesThatProbeThem() {
    Fragment fragment =
        createFragment(
            SCAN, SCAN, SCAN, createJoin(1, 2, false), createJoin(0, 3, false), createResult(4));

    assertThat(runTask(fragment, leafReader)).hasSize(1 + 2 * 2 * 2);
    assertThat(readLeaves).containsExactly(2, 1, 0);
  }

  @ParameterizedTest
  @CsvSource({"1000, 64, true, 1", "1000, 512, true, 0", "200000, 512, false, 1"})
  void rereadsBroadcastWhetherOrNotItsTableCanBeShared(
      int keyCount, long taskMebibytes, boolean isShared, int secondLeaf) {
    taskMemoryBytes = taskMebibytes << 20;
    PlanNode broadcast =
        createNode(TYPES)
            .setExchangeRead(ExchangeReadNode.newBuilder().setIsBroadcast(true))
            .build();
    Fragment fragment = SHARED_JOIN.toBuilder().setNodes(1, broadcast).build();
    long[] keys = LongStream.range(0, keyCount).map(index -> 2 + (index / 2 << 40)).toArray();
    RowBatch buildRows = new RowBatch(keyCount, new LongColumn(keyCount, keys, null));
    LeafReader reader =
        (nodeIndex, output) -> {
          readLeaves.add(nodeIndex);
          RowBatches.emitInPieces(nodeIndex == 0 ? ROWS : buildRows, output);
        };

    assertThat(runTask(fragment, reader)).containsExactly(2L, 2L, 2L, 2L);
    assertThat(readLeaves).startsWith(1, secondLeaf);
    readLeaves.clear();
    assertThat(runTask(fragment, reader)).containsExactly(2L, 2L, 2L, 2L);
    assertThat(readLeaves.contains(1)).isEqualTo(!isShared);
  }

  // With 1 MiB the join spills. A stored view needs the joined rows of each pass within that pass.
  @ParameterizedTest
  @CsvSource({"512, false", "512, true", "1, false", "1, true"})
  void buildsAnUnsharedTableOnceForAllPasses(long taskMebibytes, boolean isStored) {
    taskMemoryBytes = taskMebibytes << 20;
    long[] keys = LongStream.range(0, 200_000).map(index -> 1 + (index << 40)).toArray();
    RowBatch buildRows = new RowBatch(keys.length, new LongColumn(keys.length, keys, null));
    leafReader =
        (nodeIndex, output) -> {
          readLeaves.add(nodeIndex);
          RowBatches.emitInPieces(nodeIndex == 0 ? ROWS : buildRows, output);
        };
    PlanNode store =
        createNode(List.of(), 2)
            .setExchangeWrite(ExchangeWriteNode.newBuilder().setPartitionCount(1))
            .build();

    List<Object> events =
        runTwoPasses(SCAN, SCAN, createJoin(0, 1, true), isStored ? store : createResult(2));

    assertThat(readLeaves).containsExactly(1, 0, 0);
    assertThat(events)
        .isEqualTo(
            isStored || taskMebibytes > 1
                ? List.of(1L, "pass", 1L, "end")
                : List.of("pass", 1L, 1L, "end"));
  }

  @Test
  void offersBuildKeysOnlyToAScanThatHasNoOtherConsumer() {
    List<RowFilter> filters = new ArrayList<>();
    LeafReader reader =
        (_, output) -> {
          filters.addAll(ScanConsumer.fromConsumer(output).filters());
          output.addBatch(ROWS);
        };
    runTask(SHARED_JOIN.toBuilder().addNodes(createResult(0)).build(), reader);
    assertThat(filters).isEmpty();

    runTask(SHARED_JOIN, reader);

    RowBatch keys = ColumnValues.createBatch(TYPES, List.of(List.of(0), List.of(2), List.of(3)));
    assertThat(filters).hasSize(1);
    assertThat(filters.getFirst().selector().selectRows(keys, new int[3])).isOne();
  }

  @Test
  void joinsANodeWithItself() {
    Fragment fragment = createFragment(SCAN, createJoin(0, 0, false), createResult(1));

    assertThat(runTask(fragment, leafReader)).containsExactlyInAnyOrder(1L, 2L, 2L, 2L, 2L);
    assertThat(readLeaves).containsExactly(0);
  }

  @Test
  void readsAnExchangeAgainForEachJoinWhoseTableDependsOnIt() {
    PlanNode read =
        createNode(TYPES).setExchangeRead(ExchangeReadNode.getDefaultInstance()).build();
    Fragment fragment =
        createFragment(read, createJoin(0, 0, false), createJoin(0, 1, false), createResult(2));

    assertThat(runTask(fragment, leafReader)).hasSize(1 + 2 * 2 * 2);
    assertThat(readLeaves).containsExactly(0, 0, 0);
  }

  @Test
  void buildsASharedTableOnceForConcurrentTasks() throws Exception {
    Callable<List<Object>> task = () -> runTask(SHARED_JOIN, leafReader);
    try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
      for (Future<List<Object>> result : executor.invokeAll(Collections.nCopies(8, task))) {
        assertThat(result.get()).hasSize(5);
      }
    }

    assertThat(readLeaves).containsOnlyOnce(1);
    assertThat(memoryManager.getReservedBytes()).isPositive();
    sharedBuilds.close();
    assertThat(memoryManager.getReservedBytes()).isZero();
  }

  @Test
  void buildsASharedTableAgainAfterItsBuilderFails() {
    LeafReader failingReader =
        (_, output) -> {
          output.addBatch(ROWS);
          throw new IllegalStateException("The fetch failed");
        };
    assertThatThrownBy(() -> runTask(SHARED_JOIN, failingReader)).hasMessage("The fetch failed");

    assertThat(runTask(SHARED_JOIN, leafReader)).hasSize(5);
  }

  @Test
  void flushesInputsBeforeTheirConsumersAndStopsWhenCancelled() {
    AggregateNode.Builder partial =
        AggregateNode.newBuilder().setStep(AggregateNode.Step.PARTIAL).addKeyColumns(0);
    Fragment fragment =
        createFragment(
            SCAN,
            createNode(TYPES, 0).setAggregate(partial).build(),
            createNode(TYPES, 1).setAggregate(partial).build(),
            createResult(2));
    List<Object> values = new ArrayList<>();
    try (TaskContext context = createContext(UNLIMITED_BYTES);
        FragmentRunner runner =
            new FragmentRunner(fragment, 0, context, collectValues(values), null)) {
      runner.addBatch(0, ROWS);
      runner.flushOutput();
      assertThat(values).containsExactly(1L, 2L);

      context.cancel();
      assertThatThrownBy(() -> runner.addBatch(0, ROWS)).hasMessage("The task was cancelled");
    }
  }
}
