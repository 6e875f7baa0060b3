package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.optimizer.SortRemoval.OrderedNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SinkNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableColumns;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Makes the sinks of a batch job write their rows in the order of an ORDER BY. */
public final class SinkOrdering {
  private SinkOrdering() {}

  /** Returns whether {@code rows} have an ORDER BY that selects no rows, so only orders them. */
  public static boolean hasUnlimitedOrder(LogicalNode rows) {
    LogicalNode node = rows;
    while (node.getOperator().hasProject()) {
      node = node.getInput(0);
    }
    SortNode sort = node.getOperator().getSort();
    return sort.getKeysCount() > 0 && !sort.hasLimit() && sort.getOffset() == 0;
  }

  /**
   * Gives {@code root} a sort of its own if it is a sink of ordered rows. The partition columns
   * come first, so that each task writes few partitions.
   */
  static void sortSinkInput(LogicalNode root) {
    SinkNode sink = root.getOperator().getSink();
    if (!root.getOperator().hasSink() || sink.getIsOrdered()) {
      return;
    }
    LogicalNode rows = root.getInput(0);
    findOrder(listStatementRows(rows))
        .ifPresent(
            ordered -> {
              TableDefinition table = sink.getSink().getTable();
              SortNode.Builder sort =
                  SortNode.newBuilder()
                      .setIsSingleTask(
                          Connectors.hasCapability(table, TableCapability.NEEDS_SINGLE_WRITER));
              for (int column : TableColumns.findIndexes(table, table.getPartitionColumnsList())) {
                sort.addKeys(Nodes.createSortKey(column));
              }
              LogicalNode sorted =
                  LogicalNode.create(
                      PlanNode.newBuilder().setSort(sort.addAllKeys(ordered.keys())),
                      ordered.node().getTypes(),
                      ordered.node());
              root.setInput(0, sorted.setName(root.getName()).addProject(rows.getColumns()));
              root.setOperator(
                  root.getOperator().toBuilder().setSink(sink.toBuilder().setIsOrdered(true)));
            });
  }

  /** Each further INSERT into a table has added a union whose first input is the earlier rows. */
  private static List<LogicalNode> listStatementRows(LogicalNode rows) {
    Deque<LogicalNode> inputs = new ArrayDeque<>(List.of(rows));
    while (inputs.getFirst().getOperator().hasUnion()) {
      inputs.removeFirst().getInputs().reversed().forEach(inputs::addFirst);
    }
    return List.copyOf(inputs);
  }

  /** Several inputs are ordered by their index, and then each by its own keys. */
  private static Optional<OrderedNode> findOrder(List<LogicalNode> inputs) {
    List<OrderedNode> parts =
        inputs.stream()
            .map(input -> SortRemoval.exposeKeys(input).orElse(new OrderedNode(input, List.of())))
            .toList();
    if (parts.stream().allMatch(part -> part.keys().isEmpty())) {
      return Optional.empty();
    }
    if (parts.size() == 1) {
      return Optional.of(parts.getFirst());
    }
    List<Expression> columns = inputs.getFirst().getColumns();
    List<SortKey> keys = new ArrayList<>(List.of(Nodes.createSortKey(columns.size())));
    List<LogicalNode> extendedInputs = new ArrayList<>();
    for (OrderedNode part : parts) {
      part.keys()
          .forEach(
              key ->
                  keys.add(key.toBuilder().setColumnIndex(columns.size() + keys.size()).build()));
      List<Expression> values = new ArrayList<>(columns);
      values.add(Expressions.createLiteral(extendedInputs.size(), Expressions.INTEGER));
      for (OrderedNode owner : parts) {
        for (SortKey key : owner.keys()) {
          Expression value = owner.node().getColumn(key.getColumnIndex());
          values.add(owner.equals(part) ? value : Expressions.createNull(value.getType()));
        }
      }
      extendedInputs.add(part.node().addProject(values));
    }
    return Optional.of(new OrderedNode(Nodes.createUnion(extendedInputs), keys));
  }
}
