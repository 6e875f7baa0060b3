package dev.keelson.execution.aggregation;

import static dev.keelson.execution.RandomTable.WIDE_DECIMAL;
import static dev.keelson.execution.RandomTable.chooseElement;
import static dev.keelson.execution.RandomTable.countRows;
import static dev.keelson.execution.TestPlans.UNLIMITED_BYTES;
import static dev.keelson.execution.TestPlans.createAggregateCall;
import static dev.keelson.execution.TestPlans.createContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.RandomTable;
import dev.keelson.execution.TestOperators;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.AggregateNode.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class AggregateOperatorTest {
  private static final List<Long> MEMORY_LIMITS = List.of(1L, 400_000L, UNLIMITED_BYTES);

  private static final List<DataType> VALUE_TYPES =
      List.of(
          DataType.BOOLEAN,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.DOUBLE,
          WIDE_DECIMAL,
          DataType.VARCHAR);

  /** A table that starts with {@code keyCount} keys, and calls over its other columns. */
  private record Scenario(RandomTable table, int keyCount, List<AggregateCall> calls) {
    static Scenario generate(Random random, boolean allowsDistinct) {
      return generate(random, allowsDistinct, false);
    }

    static Scenario generate(Random random, boolean allowsDistinct, boolean hasManyGroups) {
      int keyCount = hasManyGroups ? 2 : random.nextInt(3);
      List<DataType> types = new ArrayList<>();
      List<Supplier<Object>> generators = new ArrayList<>();
      for (int index = 0; index < keyCount + VALUE_TYPES.size(); index++) {
        types.add(
            index < keyCount
                ? chooseElement(random, RandomTable.KEY_TYPES)
                : VALUE_TYPES.get(index - keyCount));
        int distinctCount =
            chooseElement(
                random,
                hasManyGroups && index == 0 ? List.of(40_000, 1_000_000) : List.of(1, 30, 2000));
        generators.add(RandomTable.createGenerator(random, types.getLast(), distinctCount));
      }
      List<AggregateCall> calls = new ArrayList<>();
      for (int count = random.nextInt(5); count > 0; count--) {
        AggregateCall.Builder call = chooseElement(random, listCalls(types, keyCount));
        call.setIsDistinct(
            allowsDistinct && call.getArgumentColumnsCount() > 0 && random.nextInt(3) == 0);
        calls.add((random.nextInt(4) == 0 ? call.setFilterColumn(keyCount) : call).build());
      }
      int rowCount = hasManyGroups ? 90_000 : chooseElement(random, List.of(0, 10, 4000, 4000));
      RandomTable table = RandomTable.generate(types, generators, rowCount);
      return new Scenario(
          random.nextBoolean() ? table : table.clusterRows(keyCount, random), keyCount, calls);
    }

    private static List<AggregateCall.Builder> listCalls(List<DataType> types, int start) {
      List<AggregateCall.Builder> calls =
          new ArrayList<>(
              List.of(
                  createAggregateCall("count", DataType.BIGINT, types),
                  createAggregateCall("bool_or", DataType.BOOLEAN, types, start),
                  createAggregateCall("sum", DataType.BIGINT, types, start + 1),
                  createAggregateCall("avg", DataType.DOUBLE, types, start + 1),
                  createAggregateCall("sum", DataType.ofDecimal(38, 0), types, start + 2),
                  createAggregateCall("avg", DataType.ofDecimal(38, 6), types, start + 2),
                  createAggregateCall("sum", DataType.DOUBLE, types, start + 3),
                  createAggregateCall("avg", DataType.DOUBLE, types, start + 3),
                  createAggregateCall("var_pop", DataType.DOUBLE, types, start + 1),
                  createAggregateCall("var_pop", DataType.DOUBLE, types, start + 3),
                  createAggregateCall("sum", WIDE_DECIMAL, types, start + 4),
                  createAggregateCall("avg", DataType.ofDecimal(38, 6), types, start + 4)));
      for (int column = start + 2; column < types.size(); column++) {
        calls.add(createAggregateCall("count", DataType.BIGINT, types, column));
        calls.add(createAggregateCall("min", types.get(column), types, column));
        calls.add(createAggregateCall("max", types.get(column), types, column));
      }
      return calls;
    }

    AggregateNode createNode(Step step) {
      AggregateNode.Builder node = AggregateNode.newBuilder().setStep(step);
      IntStream.range(0, keyCount).forEach(node::addKeyColumns);
      int stateColumn = keyCount;
      for (AggregateCall call : calls) {
        if (step == Step.SINGLE || step == Step.PARTIAL) {
          node.addCalls(call);
          continue;
        }
        AggregateCall.Builder merge = call.toBuilder().clearArgumentColumns().clearFilterColumn();
        for (int count = AggregateFunctions.getIntermediateTypes(call).size(); count > 0; count--) {
          merge.addArgumentColumns(stateColumn++);
        }
        node.addCalls(merge);
      }
      return node.build();
    }

    List<DataType> getStateTypes() {
      List<DataType> types = new ArrayList<>(table.types().subList(0, keyCount));
      calls.forEach(call -> types.addAll(AggregateFunctions.getIntermediateTypes(call)));
      return types;
    }

    List<RowBatch> runStep(Step step, List<RowBatch> batches, TaskContext context) {
      boolean readsStates = step == Step.INTERMEDIATE || step == Step.FINAL;
      List<RowBatch> output = new ArrayList<>();
      try (Operator operator =
          AggregateOperator.create(
              createNode(step),
              readsStates ? getStateTypes() : table.types(),
              context,
              output::add)) {
        batches.forEach(batch -> TestOperators.addReusedBatch(operator, 0, batch));
        operator.finishInput(0);
      }
      return output;
    }

    void verifyResults(List<RowBatch> batches) {
      List<DataType> types = new ArrayList<>(table.types().subList(0, keyCount));
      calls.forEach(call -> types.add(TypeCodec.decodeType(call.getResultType())));
      List<List<Object>> rows = new ArrayList<>();
      batches.forEach(batch -> rows.addAll(ColumnValues.getRows(types, batch)));
      assertThat(countRows(rows))
          .isEqualTo(countRows(NaiveAggregation.aggregateRows(table.rows(), keyCount, calls)));
    }
  }

  @Property(tries = 150, seed = "3", shrinking = ShrinkingMode.OFF)
  void singleStepMatchesNaiveAggregation(@ForAll long seed) {
    Random random = new Random(seed);
    Scenario scenario = Scenario.generate(random, true);
    try (TaskContext context = createContext(chooseElement(random, MEMORY_LIMITS))) {
      scenario.verifyResults(
          scenario.runStep(Step.SINGLE, scenario.table().createBatches(random), context));
    }
  }

  @Property(tries = 16, seed = "7", shrinking = ShrinkingMode.OFF)
  void manyGroupsMatchNaiveAggregation(@ForAll long seed) {
    Random random = new Random(seed);
    boolean hasPartialStep = random.nextInt(3) == 0;
    Scenario scenario = Scenario.generate(random, !hasPartialStep, true);
    List<RowBatch> batches = scenario.table().createBatches(random);
    try (TaskContext context =
        createContext(chooseElement(random, List.of(4L << 20, UNLIMITED_BYTES)))) {
      scenario.verifyResults(
          hasPartialStep
              ? scenario.runStep(
                  Step.FINAL, scenario.runStep(Step.PARTIAL, batches, context), context)
              : scenario.runStep(Step.SINGLE, batches, context));
    }
  }

  @Example
  void keepsBufferedRowsWhenKeysStartToRepeat() {
    List<DataType> types = List.of(DataType.BIGINT);
    List<List<Object>> rows =
        LongStream.range(0, 150_000).mapToObj(row -> List.<Object>of(row % 50_000 * 1009)).toList();
    Scenario scenario =
        new Scenario(
            new RandomTable(types, rows),
            1,
            List.of(createAggregateCall("count", DataType.BIGINT, types).build()));
    for (long memoryLimit : MEMORY_LIMITS) {
      try (TaskContext context = createContext(memoryLimit)) {
        scenario.verifyResults(
            scenario.runStep(Step.SINGLE, scenario.table().createBatches(new Random(8)), context));
      }
    }
  }

  @Property(tries = 150, seed = "4", shrinking = ShrinkingMode.OFF)
  void mergedStatesMatchNaiveAggregation(@ForAll long seed) {
    Random random = new Random(seed);
    Scenario scenario = Scenario.generate(random, false);
    List<RowBatch> batches = scenario.table().createBatches(random);
    int split = random.nextInt(batches.size() + 1);
    try (TaskContext partial = createContext(chooseElement(random, MEMORY_LIMITS));
        TaskContext merge = createContext(chooseElement(random, MEMORY_LIMITS))) {
      List<RowBatch> states = scenario.runStep(Step.PARTIAL, batches.subList(0, split), partial);
      states = scenario.runStep(Step.INTERMEDIATE, states, merge);
      states.addAll(
          scenario.runStep(Step.PARTIAL, batches.subList(split, batches.size()), partial));

      scenario.verifyResults(scenario.runStep(Step.FINAL, states, merge));
    }
  }

  @Property(tries = 30, seed = "6", shrinking = ShrinkingMode.OFF)
  void distinguishesStringKeysThatHaveTheSameConcatenation(@ForAll long seed) {
    Random random = new Random(seed);
    List<Object> strings = new ArrayList<>(Arrays.asList(null, "\0", "\1", "\2a"));
    IntStream.of(0, 1, 2, 253, 254, 255, 256).forEach(length -> strings.add("a".repeat(length)));
    Supplier<Object> generator = () -> chooseElement(random, strings);
    List<DataType> types =
        List.of(
            DataType.VARCHAR,
            DataType.BIGINT,
            DataType.VARCHAR,
            DataType.VARCHAR,
            DataType.VARCHAR);
    Scenario scenario =
        new Scenario(
            RandomTable.generate(
                types,
                List.of(generator, () -> random.nextLong(2), generator, generator, generator),
                4000),
            4,
            List.of(
                createAggregateCall("count", DataType.BIGINT, types).build(),
                createAggregateCall("count", DataType.BIGINT, types, 4)
                    .setIsDistinct(true)
                    .build()));
    try (TaskContext context = createContext(chooseElement(random, MEMORY_LIMITS))) {
      scenario.verifyResults(
          scenario.runStep(Step.SINGLE, scenario.table().createBatches(random), context));
    }
  }

  @Example
  void spillsTheDistinctValuesOfOneGroup() {
    List<DataType> types = List.of(DataType.BIGINT);
    Random random = new Random(5);
    Scenario scenario =
        new Scenario(
            RandomTable.generate(types, List.of(() -> random.nextLong(200_000) << 30), 150_000),
            0,
            List.of(
                createAggregateCall("count", DataType.BIGINT, types, 0)
                    .setIsDistinct(true)
                    .build()));
    try (TaskContext context = createContext(1 << 20)) {
      scenario.verifyResults(
          scenario.runStep(Step.SINGLE, scenario.table().createBatches(random), context));

      assertThat(context.getSpilledBytes()).isPositive();
      assertThat(context.getPeakMemoryBytes()).isLessThanOrEqualTo(1 << 20);
    }
  }

  @Example
  void spillsMegabyteKeysAndValues() {
    List<DataType> types = List.of(DataType.VARCHAR, DataType.VARCHAR);
    List<List<Object>> rows = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      rows.add(List.of("k".repeat(1 << 20) + index % 12, "v".repeat(1 << 20) + index));
    }
    Scenario scenario =
        new Scenario(
            new RandomTable(types, rows),
            1,
            List.of(createAggregateCall("max", DataType.VARCHAR, types, 1).build()));
    List<RowBatch> batches =
        rows.stream().map(row -> ColumnValues.createBatch(types, List.of(row))).toList();
    try (TaskContext context = createContext(16 << 20)) {
      scenario.verifyResults(scenario.runStep(Step.SINGLE, batches, context));

      assertThat(context.getSpilledBytes()).isPositive();
    }
  }

  @Example
  void partialStepPassesUniqueKeysThroughUncopied() {
    List<DataType> types = List.of(DataType.BIGINT);
    Scenario scenario =
        new Scenario(
            new RandomTable(types, List.of()),
            1,
            List.of(createAggregateCall("count", DataType.BIGINT, types).build()));
    List<RowBatch> batches = new ArrayList<>();
    for (long start = 0; start < 400_000; start += 4000) {
      long[] keys = LongStream.range(start, start + 4000).toArray();
      batches.add(new RowBatch(keys.length, new LongColumn(keys.length, keys, null)));
    }
    try (TaskContext context = createContext(UNLIMITED_BYTES)) {
      List<RowBatch> states = scenario.runStep(Step.PARTIAL, batches, context);

      assertThat(states.getLast().getColumn(0)).isSameAs(batches.getLast().getColumn(0));
      assertThat(
              states.stream()
                  .flatMapToLong(
                      batch ->
                          Arrays.stream(batch.getLongColumn(1).getValues(), 0, batch.getRowCount()))
                  .sum())
          .isEqualTo(400_000);
    }
  }
}
