package dev.keelson.execution.aggregation;

import static dev.keelson.execution.RandomTable.chooseElement;
import static dev.keelson.execution.TestPlans.createAggregateCall;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.RandomTable;
import dev.keelson.execution.TestOperators;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class PackedSumAggregationTest {
  private static final int KEY_COUNT = 2;

  /** Two keys, a condition and two values. */
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.BIGINT, DataType.BOOLEAN, DataType.BIGINT, DataType.BIGINT);

  private static final List<AggregateCall> CALLS =
      List.of(
          createAggregateCall("count", DataType.BIGINT, TYPES).build(),
          createAggregateCall("count", DataType.BIGINT, TYPES).setFilterColumn(2).build(),
          createAggregateCall("count", DataType.BIGINT, TYPES, 3).build(),
          createAggregateCall("sum", DataType.ofDecimal(38, 0), TYPES, 3).build(),
          createAggregateCall("avg", DataType.ofDecimal(38, 6), TYPES, 3).build(),
          createAggregateCall("sum", DataType.ofDecimal(38, 0), TYPES, 3)
              .setFilterColumn(2)
              .build(),
          createAggregateCall("sum", DataType.ofDecimal(38, 0), TYPES, 4).build());

  @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
  void emitsStatesOfAcceptedRowsWhileRangesNullsAndSkewChange(@ForAll long seed) {
    Random random = new Random(seed);
    List<AggregateCall> calls = new ArrayList<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      calls.add(chooseElement(random, CALLS));
    }
    AggregationTable finalTable = new AggregationTable(TYPES.subList(0, KEY_COUNT), calls);
    List<RowBatch> retainedStates = new ArrayList<>();
    PackedSumAggregation aggregation =
        createAggregation(
            calls,
            chooseElement(random, List.of(0, 20_000)),
            random.nextBoolean()
                ? retainedStates::add
                : BatchConsumer.createNonRetaining(finalTable::addStates));

    List<List<Object>> acceptedRows = new ArrayList<>();
    for (int phase = random.nextInt(1, 6); phase > 0; phase--) {
      for (RowBatch batch : generatePhase(random).createBatches(random)) {
        if (aggregation.tryAddBatch(batch)) {
          acceptedRows.addAll(TestOperators.readRows(TYPES, batch));
        }
      }
    }
    aggregation.emitGroups();
    retainedStates.forEach(finalTable::addStates);

    List<DataType> resultTypes = new ArrayList<>(TYPES.subList(0, KEY_COUNT));
    calls.forEach(call -> resultTypes.add(TypeCodec.decodeType(call.getResultType())));
    List<List<Object>> results = new ArrayList<>();
    finalTable.emitGroups(true, 1000, TestOperators.createRowCollector(resultTypes, results));
    assertThat(RandomTable.countRows(results))
        .isEqualTo(
            RandomTable.countRows(NaiveAggregation.aggregateRows(acceptedRows, KEY_COUNT, calls)));
  }

  @Test
  void widensTheCountInsteadOfEmittingHotKeysRepeatedly() {
    long[] stateCount = {0};
    PackedSumAggregation aggregation =
        createAggregation(CALLS.subList(3, 4), 0, states -> stateCount[0] += states.getRowCount());
    // Keys of 40 bits and values of 7 leave 8 bits of their word to the count.
    Random random = new Random(1);
    List<Supplier<Object>> generators =
        List.of(
            () -> (long) random.nextInt(64) << 34,
            () -> 0L,
            () -> true,
            () -> random.nextLong(128),
            () -> 0L);
    RandomTable table = RandomTable.generate(TYPES, generators, 100_000);

    assertThat(table.createBatches(random)).allMatch(aggregation::tryAddBatch);
    aggregation.emitGroups();

    assertThat(stateCount[0]).isBetween(64L, 128L);
  }

  private static PackedSumAggregation createAggregation(
      List<AggregateCall> calls, int expectedGroupCount, BatchConsumer output) {
    AggregateNode node =
        AggregateNode.newBuilder()
            .setStep(AggregateNode.Step.PARTIAL)
            .addAllKeyColumns(List.of(0, 1))
            .addAllCalls(calls)
            .build();
    assertThat(PackedSumAggregation.isSupported(node, TYPES.subList(0, KEY_COUNT))).isTrue();
    return new PackedSumAggregation(node, TYPES.subList(0, KEY_COUNT), expectedGroupCount, output);
  }

  private static RandomTable generatePhase(Random random) {
    Supplier<Object> firstKeys = createGenerator(random, List.of(0, 4, 12, 12, 26, 38, 62));
    Supplier<Object> secondKeys = createGenerator(random, List.of(0, 0, 1, 3));
    List<Object> hotKeys = Arrays.asList(firstKeys.get(), firstKeys.get());
    double hotFraction = chooseElement(random, List.of(0.0, 0.5, 0.99));
    List<Integer> valueBitCounts = List.of(0, 1, 3, 8, 8, 15, 20, 35, 46, 62);
    return RandomTable.generate(
        TYPES,
        List.of(
            () ->
                random.nextDouble() < hotFraction
                    ? chooseElement(random, hotKeys)
                    : firstKeys.get(),
            secondKeys,
            random::nextBoolean,
            createGenerator(random, valueBitCounts),
            createGenerator(random, valueBitCounts)),
        chooseElement(random, List.of(5, 2000, 6000)));
  }

  private static Supplier<Object> createGenerator(Random random, List<Integer> bitCounts) {
    long span = 1L << chooseElement(random, bitCounts);
    long base = chooseElement(random, List.of(0L, 0L, 0L, -span / 2, -span, 5L));
    double nullFraction = chooseElement(random, List.of(0.0, 0.0, 0.0, 0.001, 0.3, 1.0));
    return () ->
        random.nextDouble() < nullFraction ? null : (Object) (base + random.nextLong(span));
  }
}
