package dev.keelson.planner.sql;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import java.util.List;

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
}
