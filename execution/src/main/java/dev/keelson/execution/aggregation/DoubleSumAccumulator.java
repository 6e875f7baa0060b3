package dev.keelson.execution.aggregation;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.spi.function.Release;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The exact sum of floating-point values, rounded once at the end.
 *
 * <p>A group's sum is two doubles, the second of which collects the rounding errors of the first,
 * plus a remainder. A value goes to the remainder only if the two doubles cannot absorb it exactly,
 * which takes values more than about 2^53 apart, so most groups have no remainder.
 */
final class DoubleSumAccumulator extends SumAccumulator {
  /** The leading part, then the error part, of each group. */
  private double[] parts = new double[0];

  private @Nullable FixedPointSum[] remainders = new FixedPointSum[0];
  private int remainderCount;

  /** The release 272d3c3b divides the rounded sum. */
  private final boolean dividesExactSum;

  DoubleSumAccumulator(DataType resultType, Release release) {
    super(resultType);
    this.dividesExactSum = !release.isBefore(Release.THIRD);
  }

  @Override
  public void ensureCapacity(int groupCount) {
    super.ensureCapacity(groupCount);
    parts = ArrayGrowth.ensureLength(parts, 2L * groupCount);
  }

  @Override
  void addValues(int[] groupIndexes, Column column) {
    addSignedValues(groupIndexes, (LongColumn) column, 1);
  }

  @Override
  void subtractValues(int[] groupIndexes, Column column) {
    addSignedValues(groupIndexes, (LongColumn) column, -1);
  }

  private void addSignedValues(int[] groupIndexes, LongColumn column, int sign) {
    double[] target = parts;
    long[] values = column.getValues();
    long signBit = sign < 0 ? Long.MIN_VALUE : 0;
    for (int row = 0; row < column.getRowCount(); row++) {
      int position = 2 * groupIndexes[row];
      double value = Double.longBitsToDouble(values[row] ^ signBit);
      double leading = target[position] + value;
      double error = computeRoundingError(target[position], value, leading);
      double errorSum = target[position + 1] + error;
      // An overflow or a value that is not finite makes the left side NaN.
      if (computeRoundingError(target[position + 1], error, errorSum) == 0) {
        target[position] = leading;
        target[position + 1] = errorSum;
      } else {
        getOrCreateRemainder(groupIndexes[row]).addValue(column.getDouble(row), sign);
      }
    }
  }

  /** Returns exactly {@code first + second - sum}, by Knuth's two-sum algorithm. */
  private static double computeRoundingError(double first, double second, double sum) {
    double secondPart = sum - first;
    return (first - (sum - secondPart)) + (second - secondPart);
  }

  private @Nullable FixedPointSum getRemainder(int groupIndex) {
    return groupIndex < remainders.length ? remainders[groupIndex] : null;
  }

  private FixedPointSum getOrCreateRemainder(int groupIndex) {
    FixedPointSum remainder = getRemainder(groupIndex);
    if (remainder == null) {
      if (groupIndex >= remainders.length) {
        remainders = Arrays.copyOf(remainders, parts.length / 2);
      }
      remainder = new FixedPointSum();
      remainders[groupIndex] = remainder;
      remainderCount++;
    }
    return remainder;
  }

  @Override
  public void mergeStates(int[] groupIndexes, RowBatch states) {
    addRows(groupIndexes, states);
    addValues(groupIndexes, states.getColumn(1));
    BytesColumn encoded = states.getBytesColumn(2);
    for (int row = 0; row < encoded.getRowCount(); row++) {
      if (!encoded.isNull(row)) {
        getOrCreateRemainder(groupIndexes[row]).addEncodedSum(encoded.getBytes(row));
      }
    }
  }

  @Override
  public List<Column> gatherStates(int[] groupIndexes, int count) {
    long[] leadingParts = new long[count];
    long[] errorParts = new long[count];
    for (int index = 0; index < count; index++) {
      leadingParts[index] = LongColumn.encodeDouble(parts[2 * groupIndexes[index]]);
      errorParts[index] = LongColumn.encodeDouble(parts[2 * groupIndexes[index] + 1]);
    }
    return List.of(
        new LongColumn(count, leadingParts, valueFlags.gatherNulls(groupIndexes, count)),
        new LongColumn(count, errorParts, null),
        gatherRemainders(groupIndexes, count));
  }

  private Column gatherRemainders(int[] groupIndexes, int count) {
    if (remainderCount == 0) {
      return RowBatches.createNullColumn(ColumnLayout.BYTES, count);
    }
    BytesColumnBuilder builder = new BytesColumnBuilder(count);
    for (int index = 0; index < count; index++) {
      FixedPointSum remainder = getRemainder(groupIndexes[index]);
      if (remainder == null) {
        builder.appendNull();
      } else {
        builder.appendBytes(remainder.encodeSum());
      }
    }
    return builder.build();
  }

  @Override
  public List<Column> createRowStates(RowBatch arguments) {
    int rowCount = arguments.getRowCount();
    return List.of(
        arguments.getColumn(0),
        StateColumns.createZeros(rowCount),
        RowBatches.createNullColumn(ColumnLayout.BYTES, rowCount));
  }

  /** Returns the sum of a group's infinities and NaNs, which is 0 if it has none. */
  double getNonFiniteSum(int groupIndex) {
    FixedPointSum remainder = getRemainder(groupIndex);
    return remainder == null ? 0 : remainder.getNonFiniteSum();
  }

  /** Returns a group's sum if it is an integer and all in the leading part, and otherwise NaN. */
  double getIntegerSum(int groupIndex) {
    double sum = parts[2 * groupIndex];
    return sum == Math.rint(sum)
            && parts[2 * groupIndex + 1] == 0
            && getRemainder(groupIndex) == null
        ? sum
        : Double.NaN;
  }

  BigDecimal getFiniteSum(int groupIndex) {
    BigDecimal sum =
        new BigDecimal(parts[2 * groupIndex]).add(new BigDecimal(parts[2 * groupIndex + 1]));
    FixedPointSum remainder = getRemainder(groupIndex);
    return remainder == null ? sum : sum.add(remainder.getFiniteSum());
  }

  @Override
  void appendQuotient(int groupIndex, long divisor, ColumnBuilder results) {
    double nonFiniteSum = getNonFiniteSum(groupIndex);
    if (nonFiniteSum != 0) {
      ((LongColumnBuilder) results).appendDouble(nonFiniteSum);
      return;
    }
    if (dividesExactSum && divisor > 1) {
      ExactNumbers.appendFinite(divideExactSum(groupIndex, divisor), resultType, results);
      return;
    }
    // Both branches round the exact sum to the nearest double.
    double sum =
        getRemainder(groupIndex) == null
            ? parts[2 * groupIndex] + parts[2 * groupIndex + 1]
            : getFiniteSum(groupIndex).doubleValue();
    if (Double.isFinite(sum)) {
      ExactNumbers.appendFinite(sum / divisor, resultType, results);
    } else {
      ExactNumbers.appendQuotient(getFiniteSum(groupIndex), divisor, resultType, results);
    }
  }

  /** Returns the double that is nearest to a group's finite sum divided by {@code divisor}. */
  private double divideExactSum(int groupIndex, long divisor) {
    if (getRemainder(groupIndex) == null) {
      double sum = parts[2 * groupIndex] + parts[2 * groupIndex + 1];
      double sumError = computeRoundingError(parts[2 * groupIndex], parts[2 * groupIndex + 1], sum);
      double quotient = sum / divisor;
      if (sumError == 0) {
        return quotient;
      }
      double correction = (Math.fma(-quotient, (double) divisor, sum) + sumError) / divisor;
      // The correction is itself rounded, which matters only near a tie or an underflow.
      double result = quotient + correction * (1 + 0x1p-40);
      if (Math.abs(quotient) > 0x1p-900 && result == quotient + correction * (1 - 0x1p-40)) {
        return result;
      }
    }
    BigDecimal sum = getFiniteSum(groupIndex);
    // A quotient that has a finite decimal form, as each tie has, is exact at this precision.
    return sum.divide(BigDecimal.valueOf(divisor), new MathContext(sum.precision() + Long.SIZE))
        .doubleValue();
  }

  @Override
  public long getRetainedBytes() {
    return (long) Double.BYTES * (parts.length + remainders.length)
        + parts.length / 2
        + (long) FixedPointSum.RETAINED_BYTES * remainderCount;
  }
}
