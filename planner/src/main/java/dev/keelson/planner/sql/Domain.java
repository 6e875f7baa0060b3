package dev.keelson.planner.sql;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The distinct values of a correlated subquery's parameters. The subquery is evaluated for all of
 * them at once: each of its nodes emits its own fields, then the domain's columns.
 *
 * @param node has one column per parameter, and no duplicate rows
 */
record Domain(LogicalNode node) {
  /** Returns the domain of an uncorrelated query: one row without columns. */
  static Domain createEmpty() {
    return new Domain(Nodes.createValues(List.of(), List.of(List.of())));
  }

  int getColumnCount() {
    return node.getColumnCount();
  }

  boolean isEmpty() {
    return getColumnCount() == 0;
  }

  /** Returns the relation's own part of {@code row}: its first columns. */
  List<Expression> getFields(List<Expression> row) {
    return row.subList(0, row.size() - getColumnCount());
  }

  /** Returns the domain's part of {@code row}: its last columns. */
  List<Expression> getDomainColumns(List<Expression> row) {
    return row.subList(row.size() - getColumnCount(), row.size());
  }

  /** Returns the indexes of the domain's columns in the output of {@code rows}. */
  List<Integer> listColumnIndexes(LogicalNode rows) {
    return Nodes.listRange(rows.getColumnCount() - getColumnCount(), rows.getColumnCount());
  }

  /**
   * Returns whether an expression of {@code subquery} that runs on rows of this domain needs a
   * guard.
   */
  boolean canCauseFailure(LogicalNode subquery) {
    return findReaders(subquery).stream().anyMatch(Domain::needsGuard);
  }

  /** Returns the nodes of {@code subquery} that run on rows of this domain. */
  Set<LogicalNode> findReaders(LogicalNode subquery) {
    Set<LogicalNode> readers = new LinkedHashSet<>(Set.of(node));
    for (LogicalNode part : new LogicalPlan(List.of(subquery)).listNodes()) {
      if (part.getInputs().stream().anyMatch(readers::contains)) {
        readers.add(part);
      }
    }
    return readers;
  }

  static boolean needsGuard(LogicalNode node) {
    return listExpressions(node).stream().anyMatch(Predicates::needsGuard);
  }

  static List<Expression> listExpressions(LogicalNode node) {
    PlanNode operator = node.getOperator();
    return Nodes.concatenate(
        Nodes.listExpressions(operator.getProject()),
        List.of(operator.getJoin().getResidualCondition()));
  }

  /**
   * Takes the values from the projection {@code values}, which later filters of the outer rows
   * restrict too.
   */
  void restrictValues(LogicalNode values) {
    node.setInput(0, markAsDomain(values));
  }

  /**
   * Lets the filters of the other consumers of its input restrict the projection {@code values}.
   */
  static LogicalNode markAsDomain(LogicalNode values) {
    PlanNode.Builder operator = values.getOperator().toBuilder();
    operator.getProjectBuilder().setIsSubqueryDomain(true);
    values.setOperator(operator);
    return values;
  }
}
