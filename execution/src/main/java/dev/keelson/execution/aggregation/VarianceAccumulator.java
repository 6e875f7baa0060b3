package dev.keelson.execution.aggregation;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.GroupTable;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;

/**
 * The variance or standard deviation, as a DOUBLE, of values converted to DOUBLE. Its state is the
 * exact sum of the values, the exact sum of their squares and their count, so the subtraction of
 * the two sums loses no precision.
 */
final class VarianceAccumulator implements RetractableAccumulator {
  private static final int SUM_COLUMN_COUNT = 3;

  private final DataType argumentType;
  private final boolean isSample;
  private final boolean isStandardDeviation;
  private final DoubleSumAccumulator sums = new DoubleSumAccumulator(DataType.DOUBLE);
  private final DoubleSumAccumulator squareSums = new DoubleSumAccumulator(DataType.DOUBLE);
  private final CountAccumulator counts = new CountAccumulator();

  VarianceAccumulator(DataType argumentType, boolean isSample, boolean isStandardDeviation) {
    this.argumentType = argumentType;
    this.isSample = isSample;
    this.isStandardDeviation = isStandardDeviation;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    sums.ensureCapacity(groupCount);
    squareSums.ensureCapacity(groupCount);
    counts.ensureCapacity(groupCount);
  }

  @Override
  public void addRows(int[] groupIndexes, RowBatch arguments) {
    RowBatch terms = computeTerms(arguments.getColumn(0));
    sums.addValues(groupIndexes, terms.getColumn(0));
    squareSums.addValues(groupIndexes, terms.getColumn(1));
    squareSums.addValues(groupIndexes, terms.getColumn(2));
    markValues(groupIndexes, arguments);
    counts.addRows(groupIndexes, arguments);
  }

  @Override
  public void removeRows(int[] groupIndexes, RowBatch arguments) {
    RowBatch terms = computeTerms(arguments.getColumn(0));
    sums.subtractValues(groupIndexes, terms.getColumn(0));
    squareSums.subtractValues(groupIndexes, terms.getColumn(1));
    squareSums.subtractValues(groupIndexes, terms.getColumn(2));
    markValues(groupIndexes, arguments);
    counts.removeRows(groupIndexes, arguments);
  }

  private void markValues(int[] groupIndexes, RowBatch arguments) {
    sums.valueFlags.markValues(groupIndexes, arguments.getColumn(0));
    squareSums.valueFlags.markValues(groupIndexes, arguments.getColumn(0));
  }

  /** Returns three DOUBLE columns: the value, its rounded square and that rounding's error. */
  private RowBatch computeTerms(Column column) {
    int rowCount = column.getRowCount();
    double unit = Math.pow(10, argumentType.scale());
    long[] values = new long[rowCount];
    long[] squares = new long[rowCount];
    long[] errors = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      double value = getUnscaledValue(column, row) / unit;
      double square = value * value;
      values[row] = LongColumn.encodeDouble(value);
      squares[row] = LongColumn.encodeDouble(square);
      errors[row] = LongColumn.encodeDouble(Math.fma(value, value, -square));
    }
    return new RowBatch(
        rowCount,
        new LongColumn(rowCount, values, null),
        new LongColumn(rowCount, squares, null),
        new LongColumn(rowCount, errors, null));
  }

  private double getUnscaledValue(Column column, int row) {
    if (column instanceof Int128Column decimals) {
      long low = decimals.getLowWords()[row];
      return (double) (decimals.getHighWords()[row] - (low >> 63)) * 0x1p64 + (double) low;
    }
    LongColumn longs = (LongColumn) column;
    return argumentType.isFloatingPoint() ? longs.getDouble(row) : (double) longs.getLong(row);
  }

  @Override
  public void mergeStates(int[] groupIndexes, RowBatch states) {
    sums.mergeStates(groupIndexes, states);
    squareSums.mergeStates(
        groupIndexes, StateColumns.sliceColumns(states, SUM_COLUMN_COUNT, SUM_COLUMN_COUNT));
    counts.mergeStates(groupIndexes, StateColumns.sliceColumns(states, 2 * SUM_COLUMN_COUNT, 1));
  }

  @Override
  public List<Column> gatherStates(int[] groupIndexes, int count) {
    List<Column> columns = new ArrayList<>(sums.gatherStates(groupIndexes, count));
    columns.addAll(squareSums.gatherStates(groupIndexes, count));
    columns.addAll(counts.gatherStates(groupIndexes, count));
    return columns;
  }

  @Override
  public List<Column> createRowStates(RowBatch arguments) {
    int rowCount = arguments.getRowCount();
    int[] groupIndexes = GroupTable.createSequence(0, rowCount);
    Accumulator rowStates = new VarianceAccumulator(argumentType, isSample, isStandardDeviation);
    rowStates.ensureCapacity(rowCount);
    rowStates.addRows(groupIndexes, arguments);
    return rowStates.gatherStates(groupIndexes, rowCount);
  }

  @Override
  public Column gatherResults(int[] groupIndexes, int count) {
    LongColumnBuilder results = new LongColumnBuilder(count);
    for (int index = 0; index < count; index++) {
      int groupIndex = groupIndexes[index];
      long degreesOfFreedom = counts.getCount(groupIndex) - (isSample ? 1 : 0);
      if (degreesOfFreedom <= 0) {
        results.appendNull();
      } else if (sums.getNonFiniteSum(groupIndex) != 0) {
        results.appendDouble(Double.NaN);
      } else {
        double variance = computeVariance(groupIndex, degreesOfFreedom);
        ExactNumbers.appendFinite(
            isStandardDeviation ? Math.sqrt(variance) : variance, DataType.DOUBLE, results);
      }
    }
    return results.build();
  }

  private double computeVariance(int groupIndex, long degreesOfFreedom) {
    if (squareSums.getNonFiniteSum(groupIndex) != 0) {
      return Double.POSITIVE_INFINITY;
    }
    BigDecimal count = BigDecimal.valueOf(counts.getCount(groupIndex));
    BigDecimal numerator =
        squareSums
            .getFiniteSum(groupIndex)
            .multiply(count)
            .subtract(sums.getFiniteSum(groupIndex).pow(2));
    BigDecimal denominator = count.multiply(BigDecimal.valueOf(degreesOfFreedom));
    // Squares that underflow can make the numerator slightly negative.
    return Math.max(0, numerator.divide(denominator, MathContext.DECIMAL128).doubleValue());
  }

  @Override
  public long getRetainedBytes() {
    return sums.getRetainedBytes() + squareSums.getRetainedBytes() + counts.getRetainedBytes();
  }
}
