package dev.keelson.planner.stage;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.RangeIndexNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.Collections;
import java.util.List;

/** Divides rows into ranges of a sort order, with boundaries from a sample. */
final class RangePartitioning {
  private static final int SAMPLE_ROWS_PER_RANGE = 64;
  private static final int MAX_SAMPLE_ROWS = 100_000;

  /** The factor by which a sample may differ from its intended size. */
  private static final double SAMPLE_TOLERANCE = 4;

  private RangePartitioning() {}

  /** Returns a node that appends each row's range index. */
  static LogicalNode addRangeIndex(
      LogicalNode input, List<SortKey> keys, double rowCount, int rangeCount) {
    return addRangeIndex(
        input,
        createSample(input, keys, rowCount, rangeCount),
        RangeIndexNode.newBuilder().addAllKeys(keys).setRangeCount(rangeCount));
  }

  static LogicalNode addRangeIndex(
      LogicalNode input, LogicalNode sample, RangeIndexNode.Builder ranges) {
    return LogicalNode.create(
            PlanNode.newBuilder().setRangeIndex(ranges),
            Nodes.concatenate(
                input.getTypes(),
                Collections.nCopies(
                    ranges.hasWindowContext() || ranges.getEndKeysCount() > 0 ? 2 : 1,
                    Expressions.BIGINT)),
            input,
            sample)
        .setName(input.getName());
  }

  /**
   * Returns whether a sample that was sized from an estimate is small enough to broadcast, and its
   * {@code usedFraction} is large enough to give even ranges.
   */
  static boolean isSampleUsable(double sampleRowCount, double usedFraction, int rangeCount) {
    return sampleRowCount <= SAMPLE_TOLERANCE * MAX_SAMPLE_ROWS
        && sampleRowCount * usedFraction * SAMPLE_TOLERANCE >= getSampleRowCount(rangeCount);
  }

  private static double getSampleRowCount(int rangeCount) {
    return Math.min(MAX_SAMPLE_ROWS, (double) SAMPLE_ROWS_PER_RANGE * rangeCount);
  }

  /**
   * Returns the keys of a sample. It is chosen by the hash of whole rows, so it depends only on the
   * input multiset, and a recomputation routes rows as before.
   */
  static LogicalNode createSample(
      LogicalNode input, List<SortKey> keys, double rowCount, int rangeCount) {
    long sampleInterval = Math.max(1, (long) (rowCount / getSampleRowCount(rangeCount)));
    Expression hash =
        Expressions.createCall(BuiltInScalar.HASH64, Expressions.BIGINT, input.getColumns());
    Expression remainder =
        Expressions.createCall(
            BuiltInScalar.MOD,
            Expressions.BIGINT,
            hash,
            Expressions.createLiteral(sampleInterval, Expressions.BIGINT));
    return input.addProject(
        List.of(Expressions.compareWithInteger(BuiltInScalar.EQUAL, remainder, 0)),
        keys.stream().map(key -> input.getColumn(key.getColumnIndex())).toList());
  }

  /** Returns an exchange that takes each row's partition from the last column, and drops it. */
  static LogicalNode addRangeExchange(LogicalNode indexed, int rangeCount) {
    ExchangeWriteNode.Builder write =
        ExchangeWriteNode.newBuilder().setPartitionCount(rangeCount).setHasPartitionColumn(true);
    return LogicalNode.create(
            PlanNode.newBuilder().setExchangeWrite(write),
            indexed.getTypes().subList(0, indexed.getColumnCount() - 1),
            indexed)
        .setName(indexed.getName());
  }
}
