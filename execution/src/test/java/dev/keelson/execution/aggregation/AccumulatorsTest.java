package dev.keelson.execution.aggregation;

import static dev.keelson.execution.TestPlans.createAggregateCall;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.RandomTable;
import dev.keelson.protocol.plan.AggregateCall;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class AccumulatorsTest {
  private static RowBatch createArguments(DataType type, List<?> values) {
    return new RowBatch(values.size(), ColumnValues.createColumn(type, values));
  }

  /** Aggregates {@code values} into a state, merges that state, and returns the result. */
  private static Object aggregateValues(String name, DataType type, Object... values) {
    AggregateCall call = createAggregateCall(name, type, List.of(type), 0).build();
    Accumulator partial = Accumulators.createAccumulator(call);
    partial.ensureCapacity(1);
    partial.addRows(new int[values.length], createArguments(type, Arrays.asList(values)));
    Accumulator merged = Accumulators.createAccumulator(call);
    merged.ensureCapacity(1);
    merged.mergeStates(
        new int[1], StateColumns.createBatch(1, partial.gatherStates(new int[1], 1)));
    return ColumnValues.getObject(type, merged.gatherResults(new int[1], 1), 0);
  }

  @Example
  void overflowsOnlyIfTheFinalSumIsOutOfRange() {
    long max = Long.MAX_VALUE;
    BigDecimal decimal = new BigDecimal("9".repeat(38));
    DataType decimalType = DataType.ofDecimal(38, 0);
    double large = Double.MAX_VALUE;

    assertThat(aggregateValues("sum", DataType.BIGINT, max, max, -max)).isEqualTo(max);
    assertThat(aggregateValues("sum", decimalType, decimal, decimal, decimal.negate()))
        .isEqualTo(decimal);
    assertThat(aggregateValues("avg", decimalType, decimal, decimal, decimal)).isEqualTo(decimal);
    assertThat(aggregateValues("sum", DataType.DOUBLE, large, large, -large)).isEqualTo(large);
    assertThat(aggregateValues("avg", DataType.DOUBLE, large, large)).isEqualTo(large);
    assertThatThrownBy(() -> aggregateValues("sum", DataType.BIGINT, max, 1))
        .isInstanceOf(KeelsonException.class)
        .hasMessage("The aggregate result 9223372036854775808 is out of range for BIGINT");
    assertThatThrownBy(() -> aggregateValues("sum", decimalType, decimal, 1))
        .hasMessageContaining("out of range for DECIMAL(38, 0)");
    assertThatThrownBy(() -> aggregateValues("sum", DataType.DOUBLE, large, large))
        .hasMessageContaining("out of range for DOUBLE");
  }

  @Example
  void followsPostgresqlForInfinitiesAndNan() {
    double infinity = Double.POSITIVE_INFINITY;

    assertThat(aggregateValues("sum", DataType.DOUBLE, 1.0, infinity)).isEqualTo(infinity);
    assertThat(aggregateValues("sum", DataType.DOUBLE, -infinity, infinity)).isEqualTo(Double.NaN);
    assertThat(aggregateValues("max", DataType.DOUBLE, Double.NaN, infinity)).isEqualTo(Double.NaN);
    assertThat(aggregateValues("min", DataType.DOUBLE, Double.NaN, -1.0, -2.0)).isEqualTo(-2.0);
    assertThat(aggregateValues("stddev_samp", DataType.DOUBLE, 1.0, infinity))
        .isEqualTo(Double.NaN);
  }

  @Example
  void computesVarianceWithoutCancellation() {
    assertThat(
            aggregateValues("var_samp", DataType.DOUBLE, 1e15 + 4, 1e15 + 7, 1e15 + 13, 1e15 + 16))
        .isEqualTo(30.0);
    assertThat(aggregateValues("stddev_samp", DataType.DOUBLE, 1.0, null)).isNull();
  }

  @Property(tries = 300, seed = "6", shrinking = ShrinkingMode.OFF)
  void roundsTheExactSumOfDoublesOfAnyMagnitude(@ForAll long seed) {
    Random random = new Random(seed);
    int maxExponent = random.nextInt(-1070, 1000);
    List<Double> values =
        Stream.generate(() -> Math.scalb(random.nextGaussian(), random.nextInt(-1080, maxExponent)))
            .limit(random.nextInt(1, 40))
            .toList();
    BigDecimal exactSum =
        values.stream().map(BigDecimal::new).reduce(BigDecimal::add).orElseThrow();

    assertThat(aggregateValues("sum", DataType.DOUBLE, values.toArray()))
        .isEqualTo(exactSum.doubleValue() + 0.0);
  }

  @Property(tries = 200, seed = "7", shrinking = ShrinkingMode.OFF)
  void removingRowsRestoresTheResult(@ForAll long seed) {
    Random random = new Random(seed);
    DataType type =
        RandomTable.chooseElement(
            random, List.of(DataType.BIGINT, DataType.DOUBLE, RandomTable.WIDE_DECIMAL));
    String name = RandomTable.chooseElement(random, List.of("sum", "avg"));
    DataType resultType = type.isFloatingPoint() ? type : RandomTable.WIDE_DECIMAL;
    AggregateCall call = createAggregateCall(name, resultType, List.of(type), 0).build();
    List<List<Object>> rows =
        RandomTable.generate(
                List.of(type), List.of(RandomTable.createGenerator(random, type, 50)), 20)
            .rows();
    RowBatch arguments = ColumnValues.createBatch(List.of(type), rows);
    int removedCount = random.nextInt(rows.size() + 1);
    RetractableAccumulator accumulator = Accumulators.createRetractable(call);
    accumulator.ensureCapacity(1);

    accumulator.addRows(new int[rows.size()], arguments);
    accumulator.removeRows(new int[rows.size()], arguments.slice(0, removedCount));

    assertThat(ColumnValues.getObject(resultType, accumulator.gatherResults(new int[1], 1), 0))
        .isEqualTo(NaiveAggregation.computeCall(call, rows.subList(removedCount, rows.size())));
  }
}
