package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.spi.function.Release;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Statistic} of arguments converted to DOUBLE. Its state is the exact sums of the values
 * and of their products, then their count, so subtracting the sums loses no precision.
 */
final class MomentAccumulator implements RetractableAccumulator {
  private static final int SUM_COLUMN_COUNT = 3;

  private final Statistic statistic;
  private final List<DataType> argumentTypes;
  private final DoubleSumAccumulator[] sums;
  private final ArrayArena arena = ArrayArena.createReusing();
  private final CountAccumulator counts = new CountAccumulator();

  MomentAccumulator(Statistic statistic, List<DataType> argumentTypes) {
    this.statistic = statistic;
    this.argumentTypes = argumentTypes;
    this.sums = new DoubleSumAccumulator[statistic.getSumCount()];
    Arrays.setAll(sums, _ -> new DoubleSumAccumulator(DataType.DOUBLE, Release.CURRENT));
  }

  @Override
  public void ensureCapacity(int groupCount) {
    for (DoubleSumAccumulator sum : sums) {
      sum.ensureCapacity(groupCount);
    }
    counts.ensureCapacity(groupCount);
  }

  @Override
  public void addRows(int[] groupIndexes, RowBatch arguments) {
    visitTerms(arguments, (sum, terms) -> sum.addRows(groupIndexes, terms));
    counts.addRows(groupIndexes, arguments);
  }

  @Override
  public void removeRows(int[] groupIndexes, RowBatch arguments) {
    visitTerms(arguments, (sum, terms) -> sum.subtractRows(groupIndexes, terms));
    counts.removeRows(groupIndexes, arguments);
  }

  private void visitTerms(RowBatch arguments, BiConsumer<SumAccumulator, RowBatch> visitor) {
    boolean[] nulls = CountAccumulator.combineNulls(arguments);
    LongColumn y = convertArgument(arguments, 0, nulls);
    visitor.accept(sums[0], new RowBatch(y.getRowCount(), y));
    multiplyColumns(y, y).forEach(terms -> visitor.accept(sums[1], terms));
    if (statistic.getArgumentCount() == 2) {
      LongColumn x = convertArgument(arguments, 1, nulls);
      visitor.accept(sums[2], new RowBatch(x.getRowCount(), x));
      multiplyColumns(x, x).forEach(terms -> visitor.accept(sums[3], terms));
      multiplyColumns(x, y).forEach(terms -> visitor.accept(sums[4], terms));
    }
    arena.releaseArrays();
  }

  /** Returns an argument as DOUBLE, with zero in the rows in which any argument is NULL. */
  private LongColumn convertArgument(RowBatch arguments, int index, boolean @Nullable [] nulls) {
    DataType type = argumentTypes.get(index);
    Column column = arguments.getColumn(index);
    double divisor = Math.pow(10, type.scale());
    boolean isFloatingPoint = type.isFloatingPoint();
    long[] values = arena.allocateLongs(column.getRowCount());
    for (int row = 0; row < column.getRowCount(); row++) {
      double value = ExactNumbers.getUnscaledDouble(isFloatingPoint, column, row) / divisor;
      values[row] = nulls != null && nulls[row] ? 0 : Double.doubleToRawLongBits(value);
    }
    return new LongColumn(column.getRowCount(), values, null);
  }

  /** Returns the rounded products, and unless all are exact, the errors of that rounding. */
  private List<RowBatch> multiplyColumns(LongColumn left, LongColumn right) {
    int rowCount = left.getRowCount();
    long[] products = arena.allocateLongs(rowCount);
    long[] errors = arena.allocateLongs(rowCount);
    long errorBits = 0;
    for (int row = 0; row < rowCount; row++) {
      double product = left.getDouble(row) * right.getDouble(row);
      products[row] = Double.doubleToRawLongBits(product);
      errors[row] =
          Double.doubleToRawLongBits(Math.fma(left.getDouble(row), right.getDouble(row), -product));
      errorBits |= errors[row];
    }
    RowBatch productTerms = new RowBatch(rowCount, new LongColumn(rowCount, products, null));
    return errorBits == 0
        ? List.of(productTerms)
        : List.of(productTerms, new RowBatch(rowCount, new LongColumn(rowCount, errors, null)));
  }

  @Override
  public void mergeStates(int[] groupIndexes, RowBatch states) {
    for (int index = 0; index < sums.length; index++) {
      sums[index].mergeStates(
          groupIndexes,
          StateColumns.sliceColumns(states, index * SUM_COLUMN_COUNT, SUM_COLUMN_COUNT));
    }
    counts.mergeStates(
        groupIndexes, StateColumns.sliceColumns(states, sums.length * SUM_COLUMN_COUNT, 1));
  }

  @Override
  public List<Column> gatherStates(int[] groupIndexes, int count) {
    List<Column> columns = new ArrayList<>();
    for (DoubleSumAccumulator sum : sums) {
      columns.addAll(sum.gatherStates(groupIndexes, count));
    }
    columns.addAll(counts.gatherStates(groupIndexes, count));
    return columns;
  }

  @Override
  public List<Column> createRowStates(RowBatch arguments) {
    int rowCount = arguments.getRowCount();
    int[] groupIndexes = GroupTable.createSequence(0, rowCount);
    Accumulator rowStates = new MomentAccumulator(statistic, argumentTypes);
    rowStates.ensureCapacity(rowCount);
    rowStates.addRows(groupIndexes, arguments);
    return rowStates.gatherStates(groupIndexes, rowCount);
  }

  @Override
  public Column gatherResults(int[] groupIndexes, int count) {
    LongColumnBuilder results = new LongColumnBuilder(count);
    for (int index = 0; index < count; index++) {
      appendResult(groupIndexes[index], results);
    }
    return results.build();
  }

  private void appendResult(int groupIndex, LongColumnBuilder results) {
    if (counts.getCount(groupIndex) < statistic.getMinRowCount()) {
      results.appendNull();
      return;
    }
    int xIndex = statistic.getArgumentCount() == 1 ? 0 : 2;
    if (sums[0].getNonFiniteSum(groupIndex) != 0 || sums[xIndex].getNonFiniteSum(groupIndex) != 0) {
      results.appendDouble(Double.NaN);
      return;
    }
    double variance =
        statistic.getArgumentCount() == 1 ? computeSmallVariance(groupIndex) : Double.NaN;
    if (!Double.isNaN(variance)) {
      results.appendDouble(statistic.isStandardDeviation() ? Math.sqrt(variance) : variance);
      return;
    }
    BigDecimal[] values = new BigDecimal[sums.length];
    for (int index = 0; index < sums.length; index++) {
      if (sums[index].getNonFiniteSum(groupIndex) != 0) {
        throw ExactNumbers.createOverflow("of " + statistic, DataType.DOUBLE);
      }
      values[index] = sums[index].getFiniteSum(groupIndex);
    }
    BigDecimal result =
        statistic.computeResult(
            new Statistic.Moments(
                BigDecimal.valueOf(counts.getCount(groupIndex)),
                values[0],
                values[1],
                values[xIndex],
                values[xIndex + 1],
                values[values.length - 1]));
    if (result == null) {
      results.appendNull();
    } else {
      double value = result.doubleValue();
      ExactNumbers.appendFinite(
          statistic.isStandardDeviation() ? Math.sqrt(value) : value, DataType.DOUBLE, results);
    }
  }

  /**
   * Returns the variance if its terms are integers that a double holds, and otherwise NaN. Only the
   * division rounds, so the result has the same bits as that of {@link Statistic#computeResult}.
   */
  private double computeSmallVariance(int groupIndex) {
    double count = (double) counts.getCount(groupIndex);
    double sum = sums[0].getIntegerSum(groupIndex);
    double scaledSquares = sums[1].getIntegerSum(groupIndex) * count;
    double divisor = count * (count - statistic.getMinRowCount() + 1);
    return Math.max(divisor, Math.max(scaledSquares, sum * sum)) < 0x1p52
        ? Math.max(0, scaledSquares - sum * sum) / divisor
        : Double.NaN;
  }

  @Override
  public long getRetainedBytes() {
    long byteCount = counts.getRetainedBytes();
    for (DoubleSumAccumulator sum : sums) {
      byteCount += sum.getRetainedBytes();
    }
    return byteCount;
  }
}
