package dev.keelson.execution.expression.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.execution.expression.function.datetime.DayTableKernel;
import dev.keelson.execution.expression.function.datetime.DigitFormat;
import dev.keelson.execution.expression.function.kernel.Decimals;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Slice;
import dev.keelson.execution.expression.function.kernel.TimeUnit;
import dev.keelson.execution.expression.function.kernel.WideInteger;
import dev.keelson.execution.expression.function.text.RegexAutomaton;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the kernels that replace a JDK class for common input with that class. */
class FastPathsTest {
  private static final DataType WIDE = DataType.ofDecimal(38, 0);

  private final Random random = new Random(1);

  private String drawText(int maxCount, String... parts) {
    return random
        .ints(random.nextInt(maxCount + 1), 0, parts.length)
        .mapToObj(index -> parts[index])
        .collect(Collectors.joining());
  }

  @Test
  void automatonFindsWhatPatternFinds() {
    String[] tokens =
        "a a b b B . ( ) ( ) (?: (?= | * + ? *? ++ {2} {0} {1,} {0,2} ^ $ [ab] [^a] [a-c&&[^b]] \\d \\. \\b \\1 é ] }"
            .split(" ", 0);
    int automatonCount = 0;
    for (int round = 0; round < 20_000; round++) {
      Pattern pattern;
      try {
        int flags = Pattern.UNIX_LINES | (round % 3 == 0 ? Pattern.CASE_INSENSITIVE : 0);
        pattern = Pattern.compile(drawText(7, tokens), flags);
      } catch (PatternSyntaxException _) {
        continue;
      }
      RegexAutomaton automaton = RegexAutomaton.compileAutomaton(pattern);
      automatonCount += automaton == null ? 0 : 1;
      for (int textIndex = 0; automaton != null && textIndex < 20; textIndex++) {
        String text = drawText(6, "a", "a", "b", "A", "1", ".", "\n", "é");
        Slice slice =
            new Slice().readRow(ColumnValues.createConstant(DataType.VARCHAR, text, 1), 0);
        if (RegexAutomaton.acceptsText(slice)) {
          assertThat(automaton.findMatch(slice))
              .as("'%s' in '%s'", pattern, text)
              .isEqualTo(pattern.matcher(text).find());
        }
      }
    }
    assertThat(automatonCount).isGreaterThan(3000);
  }

  @ParameterizedTest
  @ValueSource(longs = {-500, Long.MAX_VALUE})
  void dayTableAgreesWithLocalDateAndIgnoresAnAbsentFailingDay(long failingDay) {
    Kernel kernel =
        RowKernels.mapLongs(
            day -> LocalDate.ofEpochDay(day == failingDay ? Long.MAX_VALUE : day).getDayOfYear());
    Kernel tableKernel = new DayTableKernel(kernel, 0);
    for (int bound = 1; bound < 100_000; bound += 1 + bound / 8) {
      List<LocalDate> dates =
          random
              .longs(1000, -bound, bound)
              .mapToObj(day -> day % 10 == 0 ? null : LocalDate.ofEpochDay(day))
              .toList();
      Column[] arguments = {ColumnValues.createColumn(DataType.DATE, dates)};

      assertThat(tableKernel.computeColumn(arguments, dates.size()))
          .usingRecursiveComparison()
          .isEqualTo(kernel.computeColumn(arguments, dates.size()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void dayTableGrowsByASingleDay(int step) {
    Kernel kernel = new DayTableKernel(RowKernels.mapLongs(day -> day + 1000), 0);
    for (int day = 0; Math.abs(day) < 10; day += step) {
      Column[] arguments = {
        ColumnValues.createConstant(DataType.DATE, LocalDate.ofEpochDay(day), 100)
      };

      assertThat(RowKernels.getLong(kernel.computeColumn(arguments, 100), 0)).isEqualTo(day + 1000);
    }
  }

  @Test
  void dayTableKeepsTheResultOfAFunctionThatAcceptsNull() {
    Kernel kernel = RowKernels.computeLongsWithNulls((_, _) -> 1);
    Column[] arguments = {ColumnValues.createConstant(DataType.DATE, null, 100)};

    assertThat(new DayTableKernel(kernel, 0).computeColumn(arguments, 100).isNull(0)).isFalse();
  }

  private BigDecimal drawInteger() {
    BigInteger magnitude =
        random.nextInt(4) == 0
            ? BigInteger.ONE
                .shiftLeft(32 * random.nextInt(4))
                .subtract(BigInteger.valueOf(random.nextInt(2)))
            : new BigInteger(random.nextInt(127), random);
    return new BigDecimal(random.nextBoolean() ? magnitude : magnitude.negate());
  }

  private static WideInteger loadInteger(BigDecimal value) {
    return new WideInteger().loadRow(ColumnValues.createConstant(WIDE, value, 1), 0);
  }

  @Test
  void wideIntegerComputesWhatBigDecimalComputes() {
    int resultCount = 0;
    for (int round = 0; round < 100_000; round++) {
      BigDecimal left = drawInteger();
      BigDecimal right = drawInteger();
      int scaleChange = random.nextInt(-38, 39);
      WideInteger result = loadInteger(left);
      switch (round % 4) {
        case 0 -> result.add(loadInteger(right).negate());
        case 1 -> result.multiply(loadInteger(right));
        case 2 -> result.divide(loadInteger(right));
        default -> result.rescale(scaleChange);
      }
      ColumnBuilder output = ColumnBuilder.create(WIDE.getLayout(), 1);
      if (result.tryAppend(output, WIDE)) {
        resultCount++;
        BigDecimal expected =
            switch (round % 4) {
              case 0 -> left.subtract(right);
              case 1 -> left.multiply(right);
              case 2 -> left.divide(right, 0, RoundingMode.HALF_UP);
              default -> left.movePointRight(scaleChange).setScale(0, RoundingMode.HALF_UP);
            };
        assertThat(Decimals.getDecimal(output.build(), 0, 0)).isEqualByComparingTo(expected);
        assertThat(expected.precision()).isLessThanOrEqualTo(WIDE.precision());
      }
    }
    assertThat(resultCount).isGreaterThan(60_000);
  }

  @Test
  void digitFormatWritesWhatDateTimeFormatterWrites() {
    int resultCount = 0;
    for (int round = 0; round < 5000; round++) {
      String pattern = drawText(4, "yyyy", "MM", "dd", "HH", "mm", "ss", "M", "-", " ", ":");
      long seconds = random.nextLong(-70_000_000_000L, 260_000_000_000L);
      DigitFormat format = DigitFormat.compileFormat(pattern);
      BytesColumnBuilder output = new BytesColumnBuilder(1);
      if (format != null && format.tryAppend(seconds * TimeUnit.MICROS_PER_SECOND + 1, output)) {
        resultCount++;
        assertThat(output.build().getString(0))
            .isEqualTo(
                DateTimeFormatter.ofPattern(pattern, Locale.US)
                    .format(Instant.ofEpochSecond(seconds).atOffset(ZoneOffset.UTC)));
      }
    }
    assertThat(resultCount).isGreaterThan(2000);
  }
}
