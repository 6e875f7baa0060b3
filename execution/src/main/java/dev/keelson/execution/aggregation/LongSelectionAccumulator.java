package dev.keelson.execution.aggregation;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.Arrays;
import java.util.List;

/**
 * The 64-bit value of the row with the largest or smallest 64-bit rank. Among equal ranks the
 * smallest value wins, and NULL is the largest. A state is a rank and a value, like the arguments.
 */
final class LongSelectionAccumulator implements Accumulator {
  private static final byte NO_ROW = 0;
  private static final byte NULL_VALUE = 1;
  private static final byte VALUE = 2;

  private final long directionMask;
  private final long rankFlipMask;
  private final long valueFlipMask;

  /** Mapped so that the best rank is the largest. */
  private long[] rankKeys = {};

  private long[] valueKeys = {};
  private byte[] contents = {};

  LongSelectionAccumulator(AggregateCall call) {
    this.directionMask =
        BuiltInAggregate.getFunction(call) == BuiltInAggregate.MAX_BY_LONG ? 0 : -1;
    this.rankFlipMask = ValueOrder.getFlipMask(TypeCodec.decodeType(call.getArgumentTypes(0)));
    this.valueFlipMask = ValueOrder.getFlipMask(TypeCodec.decodeType(call.getArgumentTypes(1)));
  }

  @Override
  public void ensureCapacity(int groupCount) {
    int previousLength = rankKeys.length;
    rankKeys = ArrayGrowth.ensureLength(rankKeys, groupCount);
    Arrays.fill(rankKeys, previousLength, rankKeys.length, Long.MIN_VALUE);
    valueKeys = ArrayGrowth.ensureLength(valueKeys, groupCount);
    contents = ArrayGrowth.ensureLength(contents, groupCount);
  }

  @Override
  public void addRows(int[] groupIndexes, RowBatch arguments) {
    LongColumn ranks = arguments.getLongColumn(0);
    for (int row = 0; row < ranks.getRowCount(); row++) {
      long rankKey = ValueOrder.toOrderedLong(ranks.getLong(row), rankFlipMask) ^ directionMask;
      if (rankKey >= rankKeys[groupIndexes[row]] && !ranks.isNull(row)) {
        offerRow(groupIndexes[row], rankKey, arguments.getLongColumn(1), row);
      }
    }
  }

  private void offerRow(int groupIndex, long rankKey, LongColumn values, int row) {
    long valueKey = ValueOrder.toOrderedLong(values.getLong(row), valueFlipMask);
    if (rankKey > rankKeys[groupIndex]
        || contents[groupIndex] != VALUE
        || (!values.isNull(row) && valueKey < valueKeys[groupIndex])) {
      rankKeys[groupIndex] = rankKey;
      valueKeys[groupIndex] = valueKey;
      contents[groupIndex] = values.isNull(row) ? NULL_VALUE : VALUE;
    }
  }

  @Override
  public void mergeStates(int[] groupIndexes, RowBatch states) {
    addRows(groupIndexes, states);
  }

  @Override
  public List<Column> gatherStates(int[] groupIndexes, int count) {
    LongColumnBuilder ranks = new LongColumnBuilder(count);
    for (int index = 0; index < count; index++) {
      if (contents[groupIndexes[index]] == NO_ROW) {
        ranks.appendNull();
      } else {
        ranks.appendLong(
            ValueOrder.toOrderedLong(rankKeys[groupIndexes[index]] ^ directionMask, rankFlipMask));
      }
    }
    return List.of(ranks.build(), gatherResults(groupIndexes, count));
  }

  @Override
  public List<Column> createRowStates(RowBatch arguments) {
    return arguments.getColumns();
  }

  @Override
  public Column gatherResults(int[] groupIndexes, int count) {
    LongColumnBuilder values = new LongColumnBuilder(count);
    for (int index = 0; index < count; index++) {
      if (contents[groupIndexes[index]] == VALUE) {
        values.appendLong(ValueOrder.toOrderedLong(valueKeys[groupIndexes[index]], valueFlipMask));
      } else {
        values.appendNull();
      }
    }
    return values.build();
  }

  @Override
  public long getRetainedBytes() {
    return (2L * Long.BYTES + 1) * rankKeys.length;
  }
}
