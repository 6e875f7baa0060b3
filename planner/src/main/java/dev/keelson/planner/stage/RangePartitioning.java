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
import java.util.List;

/** Divides rows into ranges of a sort order, with boundaries from a sample. */
final class RangePartitioning {
  private static final int SAMPLE_ROWS_PER_RANGE = 64;
  private static final int MAX_SAMPLE_ROWS = 100_000;

  private RangePartitioning() {}

  /**
   * Returns a node that appends each row's range index. The sample is chosen by the hash of whole
   * rows, so it depends only on the input multiset, and a recomputation routes rows as before.
   */
  static LogicalNode addRangeIndex(
      LogicalNode input, List<SortKey> keys, double rowCount, int rangeCount) {
    double sampleRows = Math.min(MAX_SAMPLE_ROWS, (double) SAMPLE_ROWS_PER_RANGE * rangeCount);
    long sampleInterval = Math.max(1, (long) (rowCount / sampleRows));
    Expression hash =
        Expressions.createCall(BuiltInScalar.HASH64, Expressions.BIGINT, input.getColumns());
    Expression remainder =
        Expressions.createCall(
            BuiltInScalar.MOD,
            Expressions.BIGINT,
            hash,
            Expressions.createLiteral(sampleInterval, Expressions.BIGINT));
    LogicalNode sample =
        input.addProject(
            List.of(Expressions.compareWithInteger(BuiltInScalar.EQUAL, remainder, 0)),
            keys.stream().map(key -> input.getColumn(key.getColumnIndex())).toList());
    RangeIndexNode.Builder rangeIndex =
        RangeIndexNode.newBuilder().addAllKeys(keys).setRangeCount(rangeCount);
    return LogicalNode.create(
            PlanNode.newBuilder().setRangeIndex(rangeIndex),
            Nodes.concatenate(input.getTypes(), List.of(Expressions.BIGINT)),
            input,
            sample)
        .setName(input.getName());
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
