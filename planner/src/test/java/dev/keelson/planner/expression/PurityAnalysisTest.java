package dev.keelson.planner.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.function.ScalarFunction;
import dev.keelson.planner.binder.QueryStructureTest;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Classifies the bytecode of Java functions as pure or as possibly random. */
class PurityAnalysisTest {
  static final class RoundsDecimal implements ScalarFunction {
    private final BigDecimal rate = new BigDecimal("1.19");

    public BigDecimal evaluate(BigDecimal value) {
      return value.multiply(rate).setScale(2, RoundingMode.HALF_UP).max(BigDecimal.ZERO);
    }
  }

  static final class MatchesPattern implements ScalarFunction {
    private static final Pattern DIGITS = Pattern.compile("\\d+");

    public String evaluate(String text) {
      return DIGITS.matcher(text.toLowerCase(Locale.ROOT)).replaceAll("#") + text.length();
    }
  }

  static final class ReadsConstantMap implements ScalarFunction {
    private static final Map<String, Long> RATES = Map.of("a", 1L);

    public long evaluate(String key) {
      return RATES.getOrDefault(key, 0L);
    }
  }

  static final class CountsInConstantList implements ScalarFunction {
    private static final List<long[]> COUNTS = List.of(new long[1], new long[1]);

    public long evaluate(int index) {
      return COUNTS.get(index)[0]++;
    }
  }

  static final class CountsInField implements ScalarFunction {
    private long callCount;

    public long evaluate(long value) {
      return value + callCount++;
    }
  }

  static final class CountsInArray implements ScalarFunction {
    private final long[] callCount = new long[1];

    public long evaluate(long value) {
      return value + callCount[0]++;
    }
  }

  static final class CountsInStaticList implements ScalarFunction {
    private static final List<Long> VALUES = new ArrayList<>();

    public long evaluate(long value) {
      VALUES.add(value);
      return VALUES.size();
    }
  }

  static final class ReferencesRandomMethod implements ScalarFunction {
    public double evaluate(long value) {
      DoubleSupplier noise = Math::random;
      return value + noise.getAsDouble();
    }
  }

  static final class ClockReader implements LongSupplier {
    @Override
    public long getAsLong() {
      return Instant.now().toEpochMilli();
    }
  }

  static final class CallsClockThroughInterface implements ScalarFunction {
    public long evaluate(long value) {
      LongSupplier clock = new ClockReader();
      return value + clock.getAsLong();
    }
  }

  static class RandomBase {
    public long evaluate(long value) {
      return value + System.nanoTime();
    }
  }

  static final class InheritsRandomMethod extends RandomBase implements ScalarFunction {}

  @ParameterizedTest
  @ValueSource(
      classes = {
        RoundsDecimal.class,
        MatchesPattern.class,
        ReadsConstantMap.class,
        UserFunctionTest.Describe.class,
        UserFunctionTest.SplitWords.class,
        UserFunctionTest.Product.class
      })
  void acceptsFunctionOfItsArguments(Class<?> functionClass) {
    assertThat(PurityAnalysis.isPure(functionClass)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        CountsInField.class,
        CountsInConstantList.class,
        CountsInArray.class,
        CountsInStaticList.class,
        ReferencesRandomMethod.class,
        CallsClockThroughInterface.class,
        InheritsRandomMethod.class,
        UserFunctionTest.AddNoise.class,
        QueryStructureTest.UniqueId.class,
        QueryStructureTest.GroupId.class
      })
  void rejectsFunctionWithStateOrRandomSource(Class<?> functionClass) {
    assertThat(PurityAnalysis.isPure(functionClass)).isFalse();
  }
}
