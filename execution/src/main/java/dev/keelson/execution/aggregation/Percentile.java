package dev.keelson.execution.aggregation;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.Release;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Computes {@code median(value)}, {@code percentile_cont(fraction, value)} or {@code
 * percentile_disc(fraction, value)} from sorted values.
 */
public final class Percentile {
  private final boolean isDiscrete;
  private final boolean isExact;
  private final List<DataType> argumentTypes;

  public Percentile(AggregateCall call) {
    this.isDiscrete = BuiltInAggregate.getFunction(call) == BuiltInAggregate.PERCENTILE_DISC;
    this.isExact = !Release.getByNumber(call.getFormerRelease()).isBefore(Release.THIRD);
    this.argumentTypes = TypeCodec.decodeTypes(call.getArgumentTypesList());
  }

  DataType getValueType() {
    return argumentTypes.getLast();
  }

  /** Returns the fraction in a row of {@code arguments}, whose first column is not NULL. */
  public double readFraction(RowBatch arguments, int rowIndex) {
    double fraction =
        argumentTypes.size() == 1
            ? 0.5
            : ExactNumbers.getDouble(argumentTypes.getFirst(), arguments.getColumn(0), rowIndex);
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The percentile fraction is %s; expected 0 to 1".formatted(fraction));
    }
    return isExact && argumentTypes.size() > 1
        ? ExactNumbers.getDecimal(argumentTypes.getFirst(), arguments.getColumn(0), rowIndex)
            .doubleValue()
        : fraction;
  }

  /**
   * Appends the result for {@code valueCount} values, which is at least 1.
   *
   * @param values returns the value at an index in their order, as a column of one row
   */
  public void appendResult(
      double fraction, long valueCount, LongFunction<Column> values, ColumnBuilder results) {
    if (isDiscrete) {
      BigDecimal rank = BigDecimal.valueOf(fraction).multiply(BigDecimal.valueOf(valueCount));
      long index = Math.max(0, rank.setScale(0, RoundingMode.CEILING).longValue() - 1);
      results.appendRow(values.apply(index), 0);
      return;
    }
    if (isExact) {
      ((LongColumnBuilder) results).appendDouble(interpolateExactly(fraction, valueCount, values));
      return;
    }
    double position = fraction * (double) (valueCount - 1);
    long index = (long) position;
    double weight = position - (double) index;
    double lower = ExactNumbers.getDouble(getValueType(), values.apply(index), 0);
    double upper =
        weight == 0 ? lower : ExactNumbers.getDouble(getValueType(), values.apply(index + 1), 0);
    ((LongColumnBuilder) results)
        .appendDouble(lower == upper ? lower : lower * (1 - weight) + upper * weight);
  }

  private double interpolateExactly(double fraction, long valueCount, LongFunction<Column> values) {
    BigDecimal position = BigDecimal.valueOf(fraction).multiply(BigDecimal.valueOf(valueCount - 1));
    long index = position.longValue();
    BigDecimal weight = position.subtract(BigDecimal.valueOf(index));
    Column lower = values.apply(index);
    Column upper = weight.signum() == 0 ? lower : values.apply(index + 1);
    double roundedLower = ExactNumbers.getDouble(getValueType(), lower, 0);
    double roundedUpper = ExactNumbers.getDouble(getValueType(), upper, 0);
    if (!Double.isFinite(roundedLower) || !Double.isFinite(roundedUpper)) {
      return roundedLower + roundedUpper;
    }
    BigDecimal start = ExactNumbers.getDecimal(getValueType(), lower, 0);
    return ExactNumbers.getDecimal(getValueType(), upper, 0)
        .subtract(start)
        .multiply(weight)
        .add(start)
        .doubleValue();
  }
}
