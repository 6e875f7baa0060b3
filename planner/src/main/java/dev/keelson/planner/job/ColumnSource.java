package dev.keelson.planner.job;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** An output column of a node, which can be traced to the columns that it copies. */
record ColumnSource(LogicalNode node, int column) {
  /** Returns the column that the condition of {@code join} reads at {@code column}. */
  static ColumnSource findJoinInput(LogicalNode join, int column) {
    int probeColumnCount = join.getInput(0).getColumnCount();
    return column < probeColumnCount
        ? new ColumnSource(join.getInput(0), column)
        : new ColumnSource(join.getInput(1), column - probeColumnCount);
  }

  /** Returns whether this column has all values of a column from which {@code other} is copied. */
  boolean containsValues(ColumnSource other) {
    return !Collections.disjoint(listSources(false), other.listSources(true));
  }

  private List<ColumnSource> listSources(boolean allowsFilters) {
    return Stream.iterate(
            Optional.of(this),
            Optional::isPresent,
            source -> source.orElseThrow().findInput(allowsFilters))
        .map(Optional::orElseThrow)
        .toList();
  }

  private Optional<ColumnSource> findInput(boolean allowsFilters) {
    PlanNode operator = node.getOperator();
    if (operator.hasProject()) {
      Expression value = operator.getProject().getProjections(column);
      return value.hasColumnIndex()
              && (allowsFilters || Nodes.listConjuncts(operator.getProject()).isEmpty())
          ? Optional.of(new ColumnSource(node.getInput(0), value.getColumnIndex()))
          : Optional.empty();
    }
    if (column < operator.getAggregate().getKeyColumnsCount()) {
      return Optional.of(
          new ColumnSource(node.getInput(0), operator.getAggregate().getKeyColumns(column)));
    }
    if (operator.hasWindow() && column < node.getInput(0).getColumnCount()) {
      return Optional.of(new ColumnSource(node.getInput(0), column));
    }
    return operator.hasJoin() && allowsFilters
        ? Optional.of(findJoinInput(node, operator.getJoin().getOutputColumns(column)))
        : Optional.empty();
  }
}
