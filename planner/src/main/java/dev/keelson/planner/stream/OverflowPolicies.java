package dev.keelson.planner.stream;

import com.google.protobuf.ByteString;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.OverflowPolicy;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.protocol.plan.TopRankNode;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds the {@code OverflowPolicy} of top-N, ORDER BY with LIMIT, and MIN and MAX. */
final class OverflowPolicies {
  /** So many rows beyond the result must be deleted before a key's other rows are read. */
  private static final int MIN_SPARE_ROW_COUNT = 256;

  private static final long MAX_LIMIT = 1_000_000;

  private OverflowPolicies() {}

  static Optional<OverflowPolicy> findPolicy(LogicalNode node) {
    List<TopRankNode> rankings = listRankings(node.getOperator());
    if (rankings.isEmpty()
        || rankings.stream().anyMatch(ranking -> ranking.getLimit() > MAX_LIMIT)) {
      return Optional.empty();
    }
    List<Integer> keyColumns = rankings.getFirst().getPartitionColumnsList();
    OverflowPolicy.Builder policy =
        OverflowPolicy.newBuilder()
            .addAllOutputKeyColumns(
                node.getOperator().hasAggregate()
                    ? Nodes.listRange(0, keyColumns.size())
                    : keyColumns);
    for (TopRankNode ranking : rankings) {
      long candidateCount = 2 * ranking.getLimit() + MIN_SPARE_ROW_COUNT;
      policy
          .addCandidateSelectors(encodeSelector(node, ranking.toBuilder().setLimit(candidateCount)))
          .addBoundSelectors(
              encodeSelector(
                  node,
                  ranking.toBuilder().setFunction(TopRankNode.Function.ROW_NUMBER).setLimit(1)))
          .setMaxCandidateCount(policy.getMaxCandidateCount() + 2 * candidateCount);
    }
    return Optional.of(policy.build());
  }

  /** Returns rankings whose rows determine the operator's result, or none. */
  private static List<TopRankNode> listRankings(PlanNode operator) {
    SortNode sort = operator.getSort();
    if (sort.hasLimit() && Math.max(sort.getLimit(), sort.getOffset()) <= MAX_LIMIT) {
      return List.of(
          TopRankNode.newBuilder()
              .addAllOrder(sort.getKeysList())
              .setLimit(sort.getOffset() + sort.getLimit())
              .build());
    }
    if (operator.hasTopRank()) {
      return List.of(operator.getTopRank());
    }
    AggregateNode aggregate = operator.getAggregate();
    if (!aggregate.getCallsList().stream().allMatch(OverflowPolicies::isExtremum)) {
      return List.of();
    }
    return aggregate.getCallsList().stream()
        .map(
            call ->
                TopRankNode.newBuilder()
                    .addAllPartitionColumns(aggregate.getKeyColumnsList())
                    .addOrder(
                        SortKey.newBuilder()
                            .setColumnIndex(call.getArgumentColumns(0))
                            .setIsDescending(
                                BuiltInAggregate.getFunction(call) == BuiltInAggregate.MAX))
                    .setLimit(1)
                    .build())
        .toList();
  }

  private static boolean isExtremum(AggregateCall call) {
    return Set.of(BuiltInAggregate.MIN, BuiltInAggregate.MAX)
            .contains(BuiltInAggregate.getFunction(call))
        && !call.hasFilterColumn();
  }

  private static ByteString encodeSelector(LogicalNode node, TopRankNode.Builder ranking) {
    LogicalNode rows = Bodies.createInput(0, node.getInput(0).getTypes());
    LogicalNode ranked =
        LogicalNode.create(
            PlanNode.newBuilder().setTopRank(ranking),
            Nodes.concatenate(rows.getTypes(), List.of(Expressions.BIGINT)),
            rows);
    return Bodies.encodeBody(ranked.selectColumns(Nodes.listRange(0, rows.getColumnCount())));
  }
}
