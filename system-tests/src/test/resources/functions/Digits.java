package example;

import dev.keelson.api.function.AggregateFunction;
import dev.keelson.api.function.TableFunction;
import java.util.ArrayList;
import java.util.List;

public final class Digits {
  public record Digit(int exponent, int digit) {}

  public static final class Split implements TableFunction {
    public List<Digit> evaluate(long number) {
      List<Digit> digits = new ArrayList<>();
      for (long remaining = number; remaining > 0; remaining /= 10) {
        digits.add(new Digit(digits.size(), (int) (remaining % 10)));
      }
      return digits;
    }
  }

  /** Keeps 1 KiB for each row, and returns the row count. */
  public static final class CountPages implements AggregateFunction {
    private final List<byte[]> pages = new ArrayList<>();

    @Override
    public void addRow(List<Object> arguments) {
      pages.add(new byte[1024]);
    }

    @Override
    public Integer getResult() {
      return pages.size();
    }

    @Override
    public long getRetainedBytes() {
      return 1024L * pages.size();
    }
  }

  public static final class SumSquares implements AggregateFunction {
    private long sum;

    @Override
    public void addRow(List<Object> arguments) {
      int value = (Integer) arguments.getFirst();
      sum += value * value;
    }

    @Override
    public Long getResult() {
      return sum;
    }
  }
}
