package dev.keelson.execution.expression;

import static dev.keelson.execution.expression.TestExpressions.createCall;
import static dev.keelson.execution.expression.TestExpressions.createColumn;
import static dev.keelson.execution.expression.TestExpressions.createConstant;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.RandomTable;
import dev.keelson.execution.TestOperators;
import dev.keelson.execution.expression.function.kernel.LongArrays;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.LongRange;

/** Compares kernels that write into reused arrays with Java's results for each row. */
class ArenaKernelsTest {
  private static final DataType WIDE = RandomTable.WIDE_DECIMAL;
  private static final Expression LEFT = createColumn(0, WIDE);
  private static final Expression RIGHT = createColumn(1, WIDE);

  @Property(tries = 30, seed = "1", shrinking = ShrinkingMode.OFF)
  void decimalKernelsMatchBigDecimal(@ForAll long seed) {
    Random random = new Random(seed);
    int bitCount = RandomTable.chooseElement(random, List.of(2, 30, 63, 64, 90));
    boolean hasNulls = random.nextBoolean();
    Supplier<Object> values =
        () ->
            hasNulls && random.nextInt(5) == 0
                ? null
                : new BigDecimal(
                    new BigInteger(bitCount, random)
                        .setBit(0)
                        .multiply(BigInteger.valueOf(random.nextBoolean() ? 1 : -1)),
                    2);
    RandomTable table = RandomTable.generate(List.of(WIDE, WIDE), List.of(values, values), 200);

    verifyRows(
        table,
        createCall("add", WIDE, LEFT, RIGHT),
        (BigDecimal left, BigDecimal right) -> left.add(right));
    verifyRows(
        table,
        createCall("divide", WIDE, LEFT, RIGHT),
        (BigDecimal left, BigDecimal right) -> left.divide(right, RoundingMode.HALF_UP));
    verifyRows(
        table,
        createCall("less", DataType.BOOLEAN, LEFT, RIGHT),
        (BigDecimal left, BigDecimal right) -> left.compareTo(right) < 0);
    if (!hasNulls) {
      verifyRows(table, createCall("least", WIDE, LEFT, RIGHT), BigDecimal::min);
    }
  }

  @Property(tries = 200, seed = "4", shrinking = ShrinkingMode.OFF)
  void quotientsWithManyFractionalDigitsMatchBigDecimal(@ForAll long seed) {
    Random random = new Random(seed);
    int scale = random.nextInt(10, 20);
    RandomTable table =
        RandomTable.generate(
            List.of(WIDE, WIDE),
            List.of(
                createDecimals(random, random.nextInt(1, 64)),
                createDecimals(random, random.nextInt(1, 36))),
            100);
    verifyRows(
        table,
        createCall("divide", DataType.ofDecimal(38, scale), LEFT, RIGHT),
        (BigDecimal left, BigDecimal right) -> left.divide(right, scale, RoundingMode.HALF_UP));
  }

  /** Returns a source of NULL and of values other than zero. Powers of two give ties. */
  private static Supplier<Object> createDecimals(Random random, int bitCount) {
    return () -> {
      long magnitude =
          random.nextBoolean()
              ? 1L << random.nextInt(bitCount)
              : Math.max(1, random.nextLong() >>> -bitCount);
      return random.nextInt(9) == 0
          ? null
          : BigDecimal.valueOf(random.nextBoolean() ? magnitude : -magnitude, 2);
    };
  }

  @Property(tries = 10, seed = "2", shrinking = ShrinkingMode.OFF)
  void timestampKernelsMatchLocalDateTime(@ForAll long seed) {
    Random random = new Random(seed);
    LocalDateTime epoch = LocalDate.EPOCH.atStartOfDay();
    RandomTable table =
        RandomTable.generate(
            List.of(DataType.TIMESTAMP, DataType.INTERVAL_DAY),
            List.of(
                () ->
                    random.nextInt(5) == 0
                        ? null
                        : epoch.plus(
                            random.nextLong() >> random.nextInt(12, 64), ChronoUnit.MICROS),
                () ->
                    random.nextInt(5) == 0
                        ? null
                        : Duration.of(
                            random.nextLong() >> random.nextInt(12, 64), ChronoUnit.MICROS)),
            500);
    Expression time = createColumn(0, DataType.TIMESTAMP);
    Expression interval = createColumn(1, DataType.INTERVAL_DAY);
    Expression sum = createCall("add", DataType.TIMESTAMP, time, interval);

    verifyRows(
        table,
        createCall("subtract", DataType.TIMESTAMP, time, interval),
        (LocalDateTime left, Duration right) -> left.minus(right));
    verifyRows(
        table,
        createCall("extract", DataType.BIGINT, createConstant(DataType.VARCHAR, "HOUR"), sum),
        (LocalDateTime left, Duration right) -> (long) left.plus(right).getHour());
    verifyRows(
        table,
        createCall("extract", DataType.BIGINT, createConstant(DataType.VARCHAR, "MINUTE"), sum),
        (LocalDateTime left, Duration right) -> (long) left.plus(right).getMinute());
  }

  @Property(tries = 5000, seed = "3")
  void divisionByAConstantMatchesTheOperator(
      @ForAll long dividend, @ForAll @LongRange(min = 1) long divisor) {
    long multiple = dividend / divisor * divisor;
    long[] values = {
      dividend, multiple, multiple - 1, multiple + 1, Long.MIN_VALUE, Long.MAX_VALUE
    };
    long[] quotients = new long[values.length];

    LongArrays.divideByConstant(values, divisor, values.length, quotients);

    assertThat(quotients).isEqualTo(Arrays.stream(values).map(value -> value / divisor).toArray());
  }

  @Property(tries = 1000, seed = "5", shrinking = ShrinkingMode.OFF)
  void quotientsAndRemaindersOfConstantDivisorsMatchTheOperators(@ForAll long seed) {
    Random random = new Random(seed);
    List<Long> bounds =
        List.of(1L, 2L, 3L, (1L << 31) - 1, 1L << 31, (1L << 32) - 1, 1L << 32, Long.MAX_VALUE);
    long divisor =
        random.nextBoolean()
            ? RandomTable.chooseElement(random, bounds)
            : Math.max(1, random.nextLong() >>> random.nextInt(1, 64));
    // Operands of up to 32 bits take another path.
    long mask = -1L >>> -RandomTable.chooseElement(random, List.of(8, 32, 32, 33, 48, 63, 64));
    Supplier<Object> dividends =
        () ->
            switch (random.nextInt(6)) {
              case 0 -> null;
              case 1 -> mask;
              case 2 -> Long.MIN_VALUE & mask;
              case 3 -> ((random.nextLong() & mask) / divisor * divisor - random.nextInt(2)) & mask;
              default -> random.nextLong() & mask;
            };
    RandomTable table =
        RandomTable.generate(
            List.of(DataType.BIGINT, DataType.BIGINT), List.of(dividends, () -> divisor), 50);
    Expression dividend = createColumn(0, DataType.BIGINT);
    Expression constant = createConstant(DataType.BIGINT, divisor);

    verifyRows(
        table,
        createCall("divide", DataType.BIGINT, dividend, constant),
        (Long left, Long right) -> left / right);
    verifyRows(
        table,
        createCall("modulo", DataType.BIGINT, dividend, constant),
        (Long left, Long right) -> left % right);
  }

  @SuppressWarnings("unchecked") // The model's parameters have the classes of the table's columns.
  private static <L, R> void verifyRows(
      RandomTable table, Expression expression, BiFunction<L, R, Object> model) {
    ArrayArena arena = ArrayArena.createReusing();
    // Released arrays are overwritten, so a kernel that skips a row returns a wrong value.
    for (int index = 0; index < 16; index++) {
      var _ = arena.allocateLongs(1);
    }
    arena.releaseArrays();

    RowBatch result =
        TestExpressions.createCompiler()
            .compileProjection(List.of(expression))
            .projectRows(new Scope(ColumnValues.createBatch(table.types(), table.rows()), arena));

    assertThat(TestOperators.readRows(List.of(TypeCodec.decodeType(expression.getType())), result))
        .isEqualTo(
            table.rows().stream()
                .map(
                    row ->
                        Collections.singletonList(
                            row.contains(null)
                                ? null
                                : model.apply((L) row.get(0), (R) row.get(1))))
                .toList());
  }
}
