package dev.keelson.planner.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.ScanSplit;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.protocol.planner.PinnedSplit;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class EarlyLimitTest {
  private static final class NondeterministicSource implements TableStatistics {
    @Override
    public List<PinnedSplit> getSplits(LogicalNode node) {
      return List.of(
          PinnedSplit.newBuilder()
              .setSplit(ScanSplit.newBuilder().setIsNondeterministic(true))
              .build());
    }

    @Override
    public LogicalNode copyScan(LogicalNode scan) {
      return scan.copyNode();
    }

    @Override
    public OptionalLong getDistinctCount(LogicalNode scan, int columnIndex) {
      return OptionalLong.empty();
    }

    @Override
    public boolean hasMostlyDistinctValues(LogicalNode scan, int columnIndex) {
      return false;
    }

    @Override
    public OptionalDouble estimateRangeFraction(
        LogicalNode scan, int columnIndex, long min, long max) {
      return OptionalDouble.empty();
    }
  }

  @Test
  void readsSharedNondeterministicSourceOnce() {
    LogicalNode scan =
        LogicalNode.create(
            PlanNode.newBuilder().setScan(ScanNode.getDefaultInstance()),
            List.of(Expressions.BIGINT));
    LogicalNode view = scan.addProject(List.of(scan.getColumn(0), Expressions.TRUE));
    LogicalPlan plan =
        new LogicalPlan(
            List.of(
                addLimit(scan, 1),
                addLimit(view, 2),
                addLimit(scan, 3),
                addLimit(view, 4),
                Nodes.createDistinct(scan)));

    EarlyLimit.addHeads(plan, new NondeterministicSource());

    assertThat(plan.listNodes())
        .filteredOn(node -> node.getOperator().hasScan())
        .containsExactly(scan);
    assertThat(plan.listNodes())
        .filteredOn(node -> node.getInputs().contains(scan))
        .singleElement()
        .matches(node -> node.getOperator().hasHead());
    assertThat(plan.listNodes())
        .filteredOn(node -> node.getOperator().getSort().getKeysCount() == 1)
        .hasSize(4);
  }

  private static LogicalNode addLimit(LogicalNode input, long rowCount) {
    return LogicalNode.create(
        PlanNode.newBuilder().setSort(SortNode.newBuilder().setLimit(rowCount)),
        input.getTypes(),
        input);
  }
}
