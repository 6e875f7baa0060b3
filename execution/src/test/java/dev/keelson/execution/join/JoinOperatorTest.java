package dev.keelson.execution.join;

import static dev.keelson.execution.RandomTable.chooseElement;
import static dev.keelson.execution.RandomTable.countRows;
import static dev.keelson.execution.TestPlans.UNLIMITED_BYTES;
import static dev.keelson.execution.TestPlans.createContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.RandomTable;
import dev.keelson.execution.TestOperators;
import dev.keelson.execution.TestPlans;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class JoinOperatorTest {
  private static final List<DataType> KEY_AND_TEXT = List.of(DataType.BIGINT, DataType.VARCHAR);

  /** Both inputs have the same types: the keys, then a BIGINT that the residual condition reads. */
  private record Scenario(JoinNode node, RandomTable probe, RandomTable build) {
    static Scenario generate(Random random) {
      int keyCount = chooseElement(random, List.of(0, 1, 1, 1, 2));
      int distinctCount = chooseElement(random, List.of(1, 40, 1000, 1000));
      List<DataType> types = new ArrayList<>();
      JoinNode.Builder node = JoinNode.newBuilder().setTypeValue(random.nextInt(7));
      for (int index = 0; index < keyCount; index++) {
        types.add(chooseElement(random, RandomTable.KEY_TYPES));
        node.addProbeKeyColumns(index)
            .addBuildKeyColumns(index)
            .addNullsMatch(random.nextBoolean());
      }
      types.addAll(List.of(DataType.BIGINT, DataType.VARCHAR, RandomTable.WIDE_DECIMAL));
      List<Supplier<Object>> generators =
          types.stream()
              .map(type -> RandomTable.createGenerator(random, type, distinctCount))
              .toList();
      if (random.nextBoolean()) {
        node.setResidualCondition(TestPlans.createLessThan(keyCount, types.size() + keyCount));
      }
      boolean isFilter =
          node.getType() == JoinNode.Type.SEMI || node.getType() == JoinNode.Type.ANTI;
      for (int count = random.nextInt(6); count > 0; count--) {
        node.addOutputColumns(random.nextInt(types.size() * (isFilter ? 1 : 2)));
      }
      List<Integer> rowCounts = List.of(0, 5, 250, 250, 250);
      RandomTable build = RandomTable.generate(types, generators, chooseElement(random, rowCounts));
      if (random.nextInt(3) == 0) {
        List<List<Object>> seenKeys = new ArrayList<>();
        build.rows().removeIf(row -> !addIfAbsent(seenKeys, row.subList(0, keyCount)));
      }
      return new Scenario(
          node.build(),
          RandomTable.generate(types, generators, chooseElement(random, rowCounts)),
          build);
    }

    private static boolean addIfAbsent(List<List<Object>> keys, List<Object> key) {
      return !keys.contains(key) && keys.add(key);
    }

    boolean isMatch(List<Object> probeRow, List<Object> buildRow) {
      int keyCount = node.getProbeKeyColumnsCount();
      for (int index = 0; index < keyCount; index++) {
        if (!Objects.equals(probeRow.get(index), buildRow.get(index))
            || (probeRow.get(index) == null && !node.getNullsMatch(index))) {
          return false;
        }
      }
      return !node.hasResidualCondition()
          || (probeRow.get(keyCount) instanceof Long left
              && buildRow.get(keyCount) instanceof Long right
              && left < right);
    }

    List<List<Object>> joinWithNestedLoops() {
      JoinNode.Type type = node.getType();
      List<Object> nulls = Collections.nCopies(probe.types().size(), null);
      List<List<Object>> rows = new ArrayList<>();
      BitSet matchedBuildRows = new BitSet();
      for (List<Object> probeRow : probe.rows()) {
        int[] matches =
            IntStream.range(0, build.rows().size())
                .filter(index -> isMatch(probeRow, build.rows().get(index)))
                .limit(type == JoinNode.Type.SEMI ? 1 : Long.MAX_VALUE)
                .toArray();
        for (int index = 0; type != JoinNode.Type.ANTI && index < matches.length; index++) {
          matchedBuildRows.set(matches[index]);
          rows.add(selectOutput(probeRow, build.rows().get(matches[index])));
        }
        if (matches.length == 0
            && List.of(
                    JoinNode.Type.LEFT,
                    JoinNode.Type.FULL,
                    JoinNode.Type.SINGLE,
                    JoinNode.Type.ANTI)
                .contains(type)) {
          rows.add(selectOutput(probeRow, nulls));
        }
      }
      for (int index = 0; index < build.rows().size(); index++) {
        if (!matchedBuildRows.get(index)
            && (type == JoinNode.Type.RIGHT || type == JoinNode.Type.FULL)) {
          rows.add(selectOutput(nulls, build.rows().get(index)));
        }
      }
      return rows;
    }

    <T> List<T> selectOutput(List<T> probeRow, List<T> buildRow) {
      List<T> pair = Stream.concat(probeRow.stream(), buildRow.stream()).toList();
      return node.getOutputColumnsList().stream().map(pair::get).toList();
    }

    /** Runs the operator on a random interleaving of the inputs' batches and ends. */
    List<List<Object>> runOperator(Random random, TaskContext context) {
      List<DataType> outputTypes = selectOutput(probe.types(), build.types());
      List<List<Object>> rows = new ArrayList<>();
      BatchConsumer output = TestOperators.createRowCollector(outputTypes, rows);
      try (Operator operator = createOperator(node, probe.types(), context, output)) {
        List<Queue<RowBatch>> inputs =
            List.of(
                new ArrayDeque<>(probe.createBatches(random)),
                new ArrayDeque<>(build.createBatches(random)));
        List<Integer> openInputs = new ArrayList<>(List.of(0, 1));
        while (!openInputs.isEmpty()) {
          Integer input = chooseElement(random, openInputs);
          if (inputs.get(input).isEmpty()) {
            operator.finishInput(input);
            openInputs.removeIf(input::equals);
          } else {
            TestOperators.addReusedBatch(operator, input, inputs.get(input).remove());
          }
        }
      }
      return rows;
    }
  }

  private static Operator createOperator(
      JoinNode node, List<DataType> types, TaskContext context, BatchConsumer output) {
    PlanNode plan = PlanNode.newBuilder().setJoin(node).build();
    return new JoinOperator(
        new OperatorSpecification(0, plan, List.of(types, types), List.of(), context, output),
        null);
  }

  private static JoinNode createKeyJoin(JoinNode.Type type) {
    return JoinNode.newBuilder()
        .setType(type)
        .addProbeKeyColumns(0)
        .addBuildKeyColumns(0)
        .addAllOutputColumns(List.of(1, 3))
        .build();
  }

  private static RowBatch createRows(int rowCount, long key, String text) {
    return ColumnValues.createBatch(
        KEY_AND_TEXT, Collections.nCopies(rowCount, List.of(key, text)));
  }

  @Property(tries = 500, seed = "8", shrinking = ShrinkingMode.OFF)
  void matchesNestedLoops(@ForAll long seed) {
    Random random = new Random(seed);
    Scenario scenario = Scenario.generate(random);
    List<List<Object>> expectedRows = scenario.joinWithNestedLoops();
    try (TaskContext context =
        createContext(chooseElement(random, List.of(1L, 20_000L, UNLIMITED_BYTES)))) {
      if (scenario.node().getType() == JoinNode.Type.SINGLE
          && expectedRows.size() > scenario.probe().rows().size()) {
        assertThatThrownBy(() -> scenario.runOperator(random, context))
            .hasMessage("A scalar subquery returned more than one row");
      } else {
        assertThat(countRows(scenario.runOperator(random, context)))
            .isEqualTo(countRows(expectedRows));
      }
    }
  }

  @Property(tries = 28, seed = "9", shrinking = ShrinkingMode.OFF)
  void spilledJoinOfOneHugeKeyAndManySmallKeysMatchesJoinInMemory(@ForAll long seed) {
    Random random = new Random(seed);
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT);
    Supplier<Object> buildKeys = () -> random.nextBoolean() ? 0 : random.nextLong(60_000);
    Supplier<Object> probeKeys = () -> random.nextInt(300) == 0 ? 0 : random.nextLong(60_000);
    JoinNode.Builder node =
        createKeyJoin(JoinNode.Type.forNumber(random.nextInt(6))).toBuilder()
            .setResidualCondition(TestPlans.createLessThan(1, 3));
    if (node.getType() == JoinNode.Type.SEMI || node.getType() == JoinNode.Type.ANTI) {
      node.setOutputColumns(1, 0);
    }
    Scenario scenario =
        new Scenario(
            node.build(),
            RandomTable.generate(
                types, List.of(probeKeys, () -> random.nextLong(9900, 10_010)), 3000),
            RandomTable.generate(types, List.of(buildKeys, () -> random.nextLong(10_000)), 30_000));
    try (TaskContext limited = createContext(700_000);
        TaskContext unlimited = createContext(UNLIMITED_BYTES)) {
      assertThat(countRows(scenario.runOperator(random, limited)))
          .isEqualTo(countRows(scenario.runOperator(random, unlimited)));
      assertThat(limited.getSpilledBytes()).isPositive();
    }
  }

  @Property(tries = 24, seed = "10", shrinking = ShrinkingMode.OFF)
  void joinOnDenseKeysMatchesJoinOnTheSameKeysSpreadOut(@ForAll long seed) {
    Random random = new Random(seed);
    JoinNode.Builder node = createKeyJoin(JoinNode.Type.forNumber(random.nextInt(6))).toBuilder();
    node.addNullsMatch(random.nextBoolean());
    if (node.getType() == JoinNode.Type.SEMI || node.getType() == JoinNode.Type.ANTI) {
      node.setOutputColumns(1, 1);
    }
    LongStream buildKeys = random.longs(20_000, -50_000, 100_000);
    long[][] keys = {
      random.longs(20_000, -200_000, 200_000).toArray(),
      (random.nextBoolean() ? buildKeys.distinct() : buildKeys).toArray()
    };
    List<Map<List<Object>, Long>> results = new ArrayList<>();
    for (long factor : List.of(1L, 1L << 40)) {
      try (TaskContext context = createContext(UNLIMITED_BYTES)) {
        Scenario scenario =
            new Scenario(
                node.build(), createKeyTable(keys[0], factor), createKeyTable(keys[1], factor));
        results.add(countRows(scenario.runOperator(random, context)));
      }
    }

    assertThat(results.getFirst()).isNotEmpty().isEqualTo(results.getLast());
  }

  /** Returns each key times {@code factor}, or NULL in row 0, with the row's index. */
  private static RandomTable createKeyTable(long[] keys, long factor) {
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 0; row < keys.length; row++) {
      rows.add(Arrays.asList(row == 0 ? null : keys[row] * factor, (long) row));
    }
    return new RandomTable(List.of(DataType.BIGINT, DataType.BIGINT), rows);
  }

  @Example
  void keepsBuildBatchesOnDiskWhenOnlyTheTableFits() {
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT);
    Random random = new Random(11);
    long[] expectedSums = new long[1 << 20];
    long[] sums = new long[expectedSums.length];
    BatchConsumer output = batch -> addValuesByKey(batch, sums);
    try (TaskContext context = createContext(16 << 20);
        Operator join =
            createOperator(createKeyJoin(JoinNode.Type.INNER), types, context, output)) {
      for (int batchIndex = 0; batchIndex < 250; batchIndex++) {
        RowBatch batch =
            createPairs(
                random.longs(4000, 0, sums.length).toArray(),
                random.longs(4000, 0, 1L << 40).toArray());
        addValuesByKey(batch, expectedSums);
        join.addBatch(1, batch);
      }
      join.finishInput(1);
      long[] keys = LongStream.range(0, sums.length).toArray();
      join.addBatch(0, createPairs(keys, keys));

      // A partitioned join would emit nothing before the probe input ends.
      assertThat(sums).isEqualTo(expectedSums);
      assertThat(context.getSpilledBytes()).isPositive();
    }
  }

  private static RowBatch createPairs(long[] keys, long[] values) {
    return new RowBatch(
        keys.length,
        new Column[] {
          new LongColumn(keys.length, keys, null), new LongColumn(keys.length, values, null)
        });
  }

  private static void addValuesByKey(RowBatch pairs, long[] sums) {
    for (int row = 0; row < pairs.getRowCount(); row++) {
      sums[(int) pairs.getLongColumn(0).getLong(row)] += pairs.getLongColumn(1).getLong(row);
    }
  }

  @Example
  void sharesProbeColumnsWhenEveryRowMatchesOnce() {
    List<RowBatch> output = new ArrayList<>();
    RowBatch probe = createRows(10, 1, "probe");
    try (TaskContext context = createContext(UNLIMITED_BYTES);
        Operator join =
            createOperator(
                createKeyJoin(JoinNode.Type.INNER), KEY_AND_TEXT, context, output::add)) {
      join.addBatch(1, createRows(1, 1, "build"));
      join.finishInput(1);
      join.addBatch(0, probe);
    }

    assertThat(output.getFirst().getColumn(0)).isSameAs(probe.getColumn(1));
  }

  @Example
  void flushEmitsSpilledMegabyteValuesInBoundedBatches() {
    List<Integer> rowCounts = new ArrayList<>();
    BatchConsumer output =
        batch -> {
          assertThat(BatchSizes.computeCopyBytes(batch))
              .isLessThan(2L * RowBatch.TARGET_BYTE_COUNT);
          rowCounts.add(batch.getRowCount());
        };
    try (TaskContext context = createContext(16 << 20);
        Operator join =
            createOperator(createKeyJoin(JoinNode.Type.LEFT), KEY_AND_TEXT, context, output)) {
      for (int index = 0; index < 20; index++) {
        join.addBatch(1, createRows(1, 1, "b".repeat(1 << 20)));
      }
      join.finishInput(1);
      for (int flushCount = 1; flushCount <= 2; flushCount++) {
        join.addBatch(0, createRows(50, 1, "probe"));
        join.flushOutput();

        assertThat(rowCounts.stream().mapToInt(Integer::intValue).sum())
            .isEqualTo(flushCount * 20 * 50);
      }
      assertThat(context.getSpilledBytes()).isPositive();
    }
  }
}
