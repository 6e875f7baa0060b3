package dev.keelson.execution.aggregation;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Percentile} of each group's sorted values. It writes a large group's to disk.
 *
 * <p>A call with four arguments reads only the values around its position. Between its fraction and
 * its value are the count of the values before those, and the count of all values.
 */
final class PercentileAggregator implements RowAggregator {
  private final Percentile percentile;
  private final OperatorContext context;

  /** The index of each batch of {@link #fullBlocks}, by the index of its first value. */
  private final NavigableMap<Long, Integer> blockIndexes = new TreeMap<>();

  private ColumnBuilder lastBlock;
  private @Nullable SpillFile fullBlocks;
  private long valueCount;
  private long omittedCount;
  private long totalCount;
  private double fraction;

  PercentileAggregator(Percentile percentile, OperatorContext context) {
    this.percentile = percentile;
    this.context = context;
    this.lastBlock = createBlock();
  }

  private ColumnBuilder createBlock() {
    return ColumnBuilder.create(percentile.getValueType().getLayout(), 0);
  }

  @Override
  public void addRow(RowBatch arguments, int rowIndex) {
    Column values = arguments.getColumn(arguments.getColumnCount() - 1);
    if (values.isNull(rowIndex) || arguments.getColumn(0).isNull(rowIndex)) {
      return;
    }
    if (valueCount++ == 0) {
      fraction = percentile.readFraction(arguments, rowIndex);
      if (arguments.getColumnCount() == 4) {
        omittedCount = arguments.getLongColumn(1).getLong(rowIndex);
        totalCount = arguments.getLongColumn(2).getLong(rowIndex);
      }
    }
    if (lastBlock.getRetainedBytes() > RowBatch.TARGET_BYTE_COUNT) {
      if (fullBlocks == null) {
        fullBlocks = context.createSpillFile(List.of(percentile.getValueType()));
      }
      blockIndexes.put(fullBlocks.getRowCount(), blockIndexes.size());
      fullBlocks.addBatch(new RowBatch(lastBlock.getRowCount(), lastBlock.build()));
    }
    lastBlock.appendRow(values, rowIndex);
  }

  @Override
  public void finishGroup(ColumnBuilder results) {
    Column lastValues = lastBlock.build();
    if (valueCount == 0) {
      results.appendNull();
    } else {
      percentile.appendResult(
          fraction,
          Math.max(totalCount, valueCount),
          index -> readValue(index - omittedCount, lastValues),
          results);
    }
    if (fullBlocks != null) {
      fullBlocks.close();
      fullBlocks = null;
      blockIndexes.clear();
    }
    lastBlock = createBlock();
    valueCount = 0;
  }

  private Column readValue(long index, Column lastValues) {
    long lastStart = valueCount - lastValues.getRowCount();
    if (fullBlocks == null || index >= lastStart) {
      return lastValues.slice((int) (index - lastStart), 1);
    }
    Map.Entry<Long, Integer> block = Objects.requireNonNull(blockIndexes.floorEntry(index));
    return fullBlocks
        .readBatch(block.getValue())
        .getColumn(0)
        .slice((int) (index - block.getKey()), 1);
  }

  @Override
  public long getRetainedBytes() {
    return lastBlock.getRetainedBytes();
  }
}
