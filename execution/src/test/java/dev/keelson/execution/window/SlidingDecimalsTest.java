package dev.keelson.execution.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.DataType;
import dev.keelson.execution.RandomTable;
import dev.keelson.execution.TestOperators;
import dev.keelson.execution.TestPlans;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Checks moving frames of decimals, some of whose values or sums exceed 64 bits. */
class SlidingDecimalsTest {
  private static final DataType DECIMAL = RandomTable.WIDE_DECIMAL;
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.VARCHAR, DECIMAL);

  @Property(tries = 40, seed = "1", shrinking = ShrinkingMode.OFF)
  void matchesALoopOverEachFrame(@ForAll long seed) {
    Random random = new Random(seed);
    int partitionRowCount = RandomTable.chooseElement(random, List.of(3, 100, 20_000));
    int largeBitCount = RandomTable.chooseElement(random, List.of(20, 49, 63, 100));
    List<List<Object>> rows = new ArrayList<>();
    for (long row = 0; row < 13_000; row++) {
      BigInteger value = new BigInteger(row / 8 == 600 ? largeBitCount : 20, random);
      rows.add(
          Arrays.asList(
              row,
              "p" + row / partitionRowCount,
              random.nextInt(4) == 0
                  ? null
                  : new BigDecimal(random.nextInt(4) == 0 ? value.negate() : value, 2)));
    }
    String name = RandomTable.chooseElement(random, List.of("sum", "sum", "min", "max"));
    BinaryOperator<BigDecimal> function =
        switch (name) {
          case "sum" -> BigDecimal::add;
          case "min" -> BigDecimal::min;
          default -> BigDecimal::max;
        };
    int distance = random.nextInt(12);
    WindowNode node =
        WindowNode.newBuilder()
            .addPartitionColumns(1)
            .addOrder(SortKey.getDefaultInstance())
            .addCalls(
                WindowCall.newBuilder()
                    .setFunction(TestPlans.createAggregateCall(name, DECIMAL, TYPES, 2))
                    .setFrameUnit(WindowCall.FrameUnit.ROWS)
                    .setFrameStart(
                        FrameBound.newBuilder()
                            .setKind(FrameBound.Kind.PRECEDING)
                            .setOffset(
                                Expression.newBuilder()
                                    .setType(TypeCodec.encodeType(DataType.BIGINT))
                                    .setLiteral(Literal.newBuilder().setLongValue(distance))))
                    .setFrameEnd(FrameBound.newBuilder().setKind(FrameBound.Kind.CURRENT_ROW)))
            .build();

    List<List<Object>> results =
        TestOperators.runOperator(
            (context, output) -> new WindowOperator(node, TYPES, context, output),
            new RandomTable(TYPES, rows),
            List.of(DataType.BIGINT, DataType.VARCHAR, DECIMAL, DECIMAL),
            random);

    results.sort(Comparator.comparing(row -> (Long) row.getFirst()));
    assertThat(results.stream().map(List::getLast).toList())
        .isEqualTo(
            IntStream.range(0, rows.size())
                .mapToObj(
                    row ->
                        rows
                            .subList(
                                Math.max(row - distance, row - row % partitionRowCount), row + 1)
                            .stream()
                            .map(values -> (BigDecimal) values.getLast())
                            .filter(Objects::nonNull)
                            .reduce(function)
                            .orElse(null))
                .toList());
  }
}
