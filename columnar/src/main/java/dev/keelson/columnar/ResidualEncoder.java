package dev.keelson.columnar;

import java.util.Arrays;

/**
 * Computes the residuals of one {@link ColumnPrediction}. An outlier would widen the field of every
 * row, so its row stores a typical residual, and the remainder is kept beside the rows.
 */
final class ResidualEncoder {
  /** With fewer rows per outlier, a wide field is cheaper than the outliers are. */
  private static final int MIN_ROWS_PER_OUTLIER = 16;

  /** This many outliers are too few to estimate their share of the rows. */
  private static final int IGNORED_OUTLIER_COUNT = 64;

  /** A column as the sum of {@code residuals}, {@code outliers} and its prediction. */
  record Result(LongColumn residuals, PackedColumn.Outliers outliers) {}

  private final ColumnPrediction prediction;
  private final long typicalResidual;
  private final long minResidual;

  /**
   * A residual is an outlier if its unsigned distance from {@code minResidual} exceeds this. If
   * this is negative, none is.
   */
  private long maxDistance;

  private long totalRowCount;
  private long totalOutlierCount;

  /** Takes the range of the sampled residuals, which later ones may exceed by twice its size. */
  ResidualEncoder(ColumnPrediction prediction, long minSampledResidual, long sampledSpan) {
    this.prediction = prediction;
    this.typicalResidual = minSampledResidual;
    this.minResidual = minSampledResidual - 2 * sampledSpan;
    this.maxDistance = 5 * sampledSpan;
  }

  ColumnPrediction getPrediction() {
    return prediction;
  }

  /** Both arrays need an element per row. The result refers to {@code residuals}. */
  Result encodeColumn(RowBatch batch, long[] residuals, int[] scratchRows) {
    int rowCount = batch.getRowCount();
    LongColumn column = batch.getLongColumn(prediction.columnIndex());
    LongColumn reference = batch.getLongColumn(prediction.referenceIndex());
    long[] references = reference.getValues();
    if (reference.getNulls() != null) {
      // The decoder sees zero in a NULL row, whatever the producer of this batch has left there.
      System.arraycopy(references, 0, residuals, 0, rowCount);
      clearNullRows(reference, residuals, scratchRows);
      references = residuals;
    }
    int candidateCount =
        computeResiduals(column.getValues(), references, rowCount, residuals, scratchRows);
    long[] remainders = new long[candidateCount];
    int outlierCount = 0;
    for (int index = 0; index < candidateCount; index++) {
      int row = scratchRows[index];
      if (!column.isNull(row)) {
        remainders[outlierCount] = residuals[row] - typicalResidual;
        residuals[row] = typicalResidual;
        scratchRows[outlierCount++] = row;
      }
    }
    PackedColumn.Sparse outliers =
        new PackedColumn.Sparse(
            new LongColumn(outlierCount, Arrays.copyOf(remainders, outlierCount), null),
            Arrays.copyOf(scratchRows, outlierCount));
    clearNullRows(column, residuals, scratchRows);
    totalRowCount += rowCount;
    totalOutlierCount += outlierCount;
    if ((totalOutlierCount - IGNORED_OUTLIER_COUNT) * MIN_ROWS_PER_OUTLIER > totalRowCount) {
      maxDistance = -1;
    }
    return new Result(
        new LongColumn(rowCount, residuals, column.getNulls()),
        new PackedColumn.Outliers(prediction, outliers));
  }

  private static void clearNullRows(Column column, long[] values, int[] scratchRows) {
    boolean[] nulls = column.getNulls();
    int nullCount =
        nulls == null ? 0 : FlagSearch.listRows(nulls, column.getRowCount(), true, scratchRows);
    for (int index = 0; index < nullCount; index++) {
      values[scratchRows[index]] = 0;
    }
  }

  /** Returns the number of {@code outlierRows}. */
  private int computeResiduals(
      long[] values, long[] references, int rowCount, long[] residuals, int[] outlierRows) {
    long signs = subtractReferences(values, references, rowCount, residuals);
    if (signs >= 0 || maxDistance < 0) {
      return 0;
    }
    // Adding Long.MIN_VALUE to both sides turns the unsigned comparison into a signed one.
    long offset = Long.MIN_VALUE - minResidual;
    long limit = Long.MIN_VALUE + maxDistance;
    int outlierCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (residuals[row] + offset > limit) {
        outlierRows[outlierCount++] = row;
      }
    }
    return outlierCount;
  }

  /** Returns a negative value if a residual is an outlier. This loop is vectorized. */
  private long subtractReferences(
      long[] values, long[] references, int rowCount, long[] residuals) {
    long factor = prediction.factor();
    long min = minResidual;
    long max = minResidual + maxDistance;
    long signs = 0;
    for (int row = 0; row < rowCount; row++) {
      long residual = values[row] - factor * references[row];
      residuals[row] = residual;
      signs |= (residual - min) | (max - residual);
    }
    return signs;
  }
}
