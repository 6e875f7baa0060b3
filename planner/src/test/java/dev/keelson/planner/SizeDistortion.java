package dev.keelson.planner;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.ValueBounds;
import dev.keelson.protocol.planner.NodeState;
import dev.keelson.protocol.planner.PlannerState;
import java.util.List;
import java.util.Random;

/**
 * Replaces the sizes that the stage planner sees by random ones. No result may depend on them,
 * except that a recursion ends at an empty exchange.
 */
final class SizeDistortion {
  private static final double MAX_MAGNITUDE = 7.5;

  private final Random random;
  private final double minMagnitude;

  SizeDistortion(long seed, double minMagnitude) {
    this.minMagnitude = minMagnitude;
    random = new Random(seed);
  }

  ByteString distortSplits(ByteString plannerState) {
    try {
      PlannerState.Builder state = PlannerState.parseFrom(plannerState).toBuilder();
      for (NodeState.Builder node : state.getNodesBuilderList()) {
        long rowCount = drawRowCount();
        node.getSplitsBuilderList().forEach(split -> split.setRowCount(rowCount));
      }
      return state.build().toByteString();
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  ExchangeStatistics distortStatistics(ExchangeStatistics statistics) {
    long rowCount = statistics.getRowCount() == 0 ? 0 : drawRowCount();
    List<Long> partitionRows = divideRows(rowCount, statistics.getPartitionRowCountsCount());
    return statistics.toBuilder()
        .setRowCount(partitionRows.stream().mapToLong(Long::longValue).sum())
        .setValueBounds(distortBounds(statistics.getValueBounds(), 4 * rowCount))
        .clearPartitionRowCounts()
        .addAllPartitionRowCounts(partitionRows)
        .clearMapRowCounts()
        .addAllMapRowCounts(divideRows(rowCount, statistics.getMapRowCountsCount()))
        .build();
  }

  /**
   * Half of the exchanges seem to have the range {@code span} in each column, so keys are dense.
   */
  private ValueBounds distortBounds(ValueBounds bounds, long span) {
    ValueBounds.Builder result = bounds.toBuilder();
    for (int index = 0; span % 8 == 0 && index < bounds.getMinimumsCount(); index++) {
      if (bounds.getMinimums(index) < bounds.getMaximums(index)) {
        result.setMinimums(index, 1).setMaximums(index, span);
      }
    }
    return result.build();
  }

  private long drawRowCount() {
    return (long) Math.pow(10, minMagnitude + (MAX_MAGNITUDE - minMagnitude) * random.nextDouble());
  }

  /** About one part in ten is as large as all others together. */
  private List<Long> divideRows(long rowCount, int partCount) {
    return random
        .ints(partCount, 0, 10)
        .mapToObj(draw -> draw == 0 ? rowCount : rowCount * draw / 5 / partCount)
        .toList();
  }
}
