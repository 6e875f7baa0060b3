package dev.keelson.execution.aggregation;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code median(value)}, {@code percentile_cont(fraction, value)} and {@code
 * percentile_disc(fraction, value)} of sorted values. It writes a large group's values to disk.
 */
final class PercentileAggregator implements RowAggregator {
  private static final int BLOCK_ROW_COUNT = 1 << 16;

  private final boolean isDiscrete;
  private final List<DataType> argumentTypes;
  private final DataType valueType;
  private final OperatorContext context;
  private ColumnBuilder lastBlock;
  private @Nullable SpillFile fullBlocks;
  private long valueCount;
  private double fraction = 0.5;

  PercentileAggregator(boolean isDiscrete, List<DataType> argumentTypes, OperatorContext context) {
    this.isDiscrete = isDiscrete;
    this.argumentTypes = argumentTypes;
    this.valueType = argumentTypes.getLast();
    this.context = context;
    this.lastBlock = ColumnBuilder.create(valueType.getLayout(), 0);
  }

  @Override
  public void addRow(RowBatch arguments, int rowIndex) {
    Column values = arguments.getColumn(argumentTypes.size() - 1);
    if (values.isNull(rowIndex) || arguments.getColumn(0).isNull(rowIndex)) {
      return;
    }
    if (valueCount++ == 0 && argumentTypes.size() == 2) {
      fraction = ExactNumbers.getDouble(argumentTypes.getFirst(), arguments.getColumn(0), rowIndex);
      if (!(fraction >= 0 && fraction <= 1)) {
        throw new KeelsonException(
            ErrorCode.INVALID_ARGUMENT,
            "The percentile fraction is %s; expected 0 to 1".formatted(fraction));
      }
    }
    lastBlock.appendRow(values, rowIndex);
    if (lastBlock.getRowCount() == BLOCK_ROW_COUNT) {
      if (fullBlocks == null) {
        fullBlocks = context.createSpillFile(List.of(valueType));
      }
      fullBlocks.addBatch(new RowBatch(BLOCK_ROW_COUNT, lastBlock.build()));
    }
  }

  @Override
  public void finishGroup(ColumnBuilder results) {
    Column lastValues = lastBlock.build();
    if (valueCount == 0) {
      results.appendNull();
    } else if (isDiscrete) {
      BigDecimal rank = BigDecimal.valueOf(fraction).multiply(BigDecimal.valueOf(valueCount));
      long index = Math.max(0, rank.setScale(0, RoundingMode.CEILING).longValue() - 1);
      results.appendRow(readValue(index, lastValues), 0);
    } else {
      double position = fraction * (double) (valueCount - 1);
      long index = (long) position;
      double lower = ExactNumbers.getDouble(valueType, readValue(index, lastValues), 0);
      double upper =
          ExactNumbers.getDouble(valueType, readValue((long) Math.ceil(position), lastValues), 0);
      double weight = position - (double) index;
      ((LongColumnBuilder) results)
          .appendDouble(lower == upper ? lower : lower * (1 - weight) + upper * weight);
    }
    if (fullBlocks != null) {
      fullBlocks.close();
      fullBlocks = null;
    }
    lastBlock = ColumnBuilder.create(valueType.getLayout(), 0);
    valueCount = 0;
  }

  private Column readValue(long index, Column lastValues) {
    Column block =
        fullBlocks != null && index < fullBlocks.getRowCount()
            ? fullBlocks.readBatch((int) (index / BLOCK_ROW_COUNT)).getColumn(0)
            : lastValues;
    return block.slice((int) (index % BLOCK_ROW_COUNT), 1);
  }

  @Override
  public long getRetainedBytes() {
    return lastBlock.getRetainedBytes();
  }
}
