package dev.keelson.benchmarks.query;

import dev.keelson.api.function.AggregateFunction;
import dev.keelson.api.function.ScalarFunction;
import dev.keelson.api.function.TableFunction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The Java functions of {@code benchmarks/queries/features.sql}. */
public final class BenchmarkFunctions {
  private BenchmarkFunctions() {}

  /** Combines a number and a string. */
  public static final class WeighText implements ScalarFunction {
    public long evaluate(long number, String text) {
      return number % 7 * text.length();
    }
  }

  /** Emits a row per word. */
  public static final class SplitWords implements TableFunction {
    public List<String> evaluate(String text) {
      return List.of(text.split(" ", -1));
    }
  }

  /** Adds the squares of INTEGER values. */
  public static final class SumSquares implements AggregateFunction {
    private long sum;

    @Override
    public void addRow(List<@Nullable Object> arguments) {
      sum += arguments.getFirst() instanceof Integer value ? (long) value * value : 0;
    }

    @Override
    public Long getResult() {
      return sum;
    }
  }
}
