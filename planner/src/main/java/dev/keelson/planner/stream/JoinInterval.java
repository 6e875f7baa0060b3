package dev.keelson.planner.stream;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.TimeShift;
import dev.keelson.protocol.plan.ExpandNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/**
 * A join condition that keeps {@code buildColumn - probeColumn} between {@code minMicros} and
 * {@code maxMicros}. Each column index refers to its own input.
 */
record JoinInterval(int probeColumn, int buildColumn, long minMicros, long maxMicros) {
  private static final long MIN_BUCKET_MICROS = 1_000_000;

  /** Returns the pairs of timestamp columns whose distance has a lower and an upper limit. */
  static List<JoinInterval> listIntervals(LogicalNode join) {
    int probeCount = join.getInput(0).getColumnCount();
    Map<List<Integer>, JoinInterval> intervals = new LinkedHashMap<>();
    for (Expression conjunct : Joins.listConjuncts(join)) {
      BuiltInScalar function = BuiltInScalar.getFunction(conjunct.getCall());
      boolean isLess = function == BuiltInScalar.LESS || function == BuiltInScalar.LESS_OR_EQUAL;
      if (!isLess
          && function != BuiltInScalar.GREATER
          && function != BuiltInScalar.GREATER_OR_EQUAL) {
        continue;
      }
      List<Expression> operands = Expressions.getArguments(conjunct);
      TimeShift smaller = TimeShift.parseShift(operands.get(isLess ? 0 : 1));
      TimeShift larger = TimeShift.parseShift(operands.get(isLess ? 1 : 0));
      int smallerColumn = smaller.operand().getColumnIndex();
      int largerColumn = larger.operand().getColumnIndex();
      if (smaller.operand().hasColumnIndex()
          && larger.operand().hasColumnIndex()
          && TimeShift.isTimestamp(smaller.operand())
          && (smallerColumn < probeCount) != (largerColumn < probeCount)) {
        long gapMicros = smaller.micros() - larger.micros();
        JoinInterval limit =
            smallerColumn < probeCount
                ? new JoinInterval(
                    smallerColumn, largerColumn - probeCount, gapMicros, Long.MAX_VALUE)
                : new JoinInterval(
                    largerColumn, smallerColumn - probeCount, Long.MIN_VALUE, -gapMicros);
        intervals.merge(
            List.of(limit.probeColumn, limit.buildColumn), limit, JoinInterval::intersectLimits);
      }
    }
    return intervals.values().stream()
        .filter(limits -> limits.minMicros != Long.MIN_VALUE && limits.maxMicros != Long.MAX_VALUE)
        .toList();
  }

  private JoinInterval intersectLimits(JoinInterval other) {
    return new JoinInterval(
        probeColumn,
        buildColumn,
        Math.max(minMicros, other.minMicros),
        Math.min(maxMicros, other.maxMicros));
  }

  /**
   * Returns an equivalent of {@code node} with a time bucket as a further key, so that its state
   * expires. A probe row's matches span at most two buckets, so each build row is stored in two,
   * and the join must not emit unmatched build rows.
   */
  LogicalNode addBucketKey(LogicalNode node) {
    long widthMicros = Math.max(MIN_BUCKET_MICROS, maxMicros - minMicros);
    LogicalNode probe = node.getInput(0);
    LogicalNode build = node.getInput(1);
    Expression probeBucket =
        TimeShift.roundDown(
            new TimeShift(probe.getColumn(probeColumn), minMicros).toExpression(), widthMicros, 0);
    Expression buildBucket = TimeShift.roundDown(build.getColumn(buildColumn), widthMicros, 0);
    ExpandNode.Builder expand = ExpandNode.newBuilder();
    for (Expression bucket :
        List.of(buildBucket, new TimeShift(buildBucket, -widthMicros).toExpression())) {
      expand.addProjectionsBuilder().addAllProjections(build.getColumns()).addProjections(bucket);
    }
    int probeCount = probe.getColumnCount();
    IntUnaryOperator mapping = column -> column < probeCount ? column : column + 1;
    JoinNode join = node.getOperator().getJoin();
    JoinNode.Builder bucketed =
        join.toBuilder()
            .addProbeKeyColumns(probeCount)
            .addBuildKeyColumns(build.getColumnCount())
            .setResidualCondition(Expressions.remapColumns(join.getResidualCondition(), mapping))
            .clearOutputColumns()
            .addAllOutputColumns(
                join.getOutputColumnsList().stream().map(mapping::applyAsInt).toList());
    if (join.getNullsMatchCount() > 0) {
      bucketed.addNullsMatch(false);
    }
    return Joins.createJoin(
        bucketed,
        probe.addProject(Nodes.concatenate(probe.getColumns(), List.of(probeBucket))),
        LogicalNode.create(
            PlanNode.newBuilder().setExpand(expand),
            Nodes.concatenate(build.getTypes(), List.of(buildBucket.getType())),
            build));
  }
}
