package dev.keelson.execution.window;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.execution.sort.RowSet;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.spi.function.BuiltInAggregate;

/** The functions of a row's position in its partition. */
final class RankingFunction implements WindowFunction {

  private final AggregateCall call;
  private final WindowRows window;

  RankingFunction(AggregateCall call, WindowRows window) {
    this.call = call;
    this.window = window;
  }

  @Override
  public Column computeChunk(Chunk chunk) {
    int[] starts = chunk.getPartitionStarts();
    int offset = chunk.getOffset();
    int rowCount = chunk.getRowCount();
    long[] values = chunk.getArena().allocateLongs(rowCount);
    switch (BuiltInAggregate.getFunction(call)) {
      case ROW_NUMBER -> {
        for (int index = 0; index < rowCount; index++) {
          values[index] = offset + index - starts[index] + 1L;
        }
      }
      case RANK -> {
        int[] peerStarts = chunk.getPeerStarts();
        for (int index = 0; index < rowCount; index++) {
          values[index] = peerStarts[index] - starts[index] + 1L;
        }
      }
      case DENSE_RANK -> {
        RowSet peers = window.getPeerStarts();
        for (int index = 0; index < rowCount; index++) {
          values[index] =
              peers.countMembersBefore(offset + index + 1)
                  - peers.countMembersBefore(starts[index]);
        }
      }
      case PERCENT_RANK -> computeFractions(chunk, chunk.getPeerStarts(), 1, values);
      case CUME_DIST -> computeFractions(chunk, chunk.getPeerEnds(), 0, values);
      default -> {
        return computeTiles(chunk, values);
      }
    }
    return new LongColumn(chunk.getRowCount(), values, null);
  }

  /** Divides each position in the partition by the partition's size less {@code excludedCount}. */
  private static void computeFractions(
      Chunk chunk, int[] positions, int excludedCount, long[] values) {
    int[] starts = chunk.getPartitionStarts();
    int[] ends = chunk.getPartitionEnds();
    for (int index = 0; index < chunk.getRowCount(); index++) {
      double divisor = Math.max(1, ends[index] - starts[index] - excludedCount);
      values[index] = LongColumn.encodeDouble((positions[index] - starts[index]) / divisor);
    }
  }

  private Column computeTiles(Chunk chunk, long[] values) {
    LongColumn tileCounts = chunk.getBatch().getLongColumn(call.getArgumentColumns(0));
    int[] starts = chunk.getPartitionStarts();
    int[] ends = chunk.getPartitionEnds();
    for (int index = 0; index < chunk.getRowCount(); index++) {
      values[index] = 0;
      if (!tileCounts.isNull(index)) {
        long tileCount =
            ValueFunction.checkPositive(tileCounts.getLong(index), BuiltInAggregate.NTILE);
        long position = (long) chunk.getOffset() + index - starts[index];
        long smallSize = (ends[index] - starts[index]) / tileCount;
        // The first tiles have one row more than the others.
        long largeCount = (ends[index] - starts[index]) % tileCount;
        values[index] =
            position < largeCount * (smallSize + 1)
                ? position / (smallSize + 1) + 1
                : (position - largeCount) / smallSize + 1;
      }
    }
    return new LongColumn(chunk.getRowCount(), values, tileCounts.getNulls());
  }
}
