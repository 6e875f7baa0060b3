package dev.keelson.planner.sql;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;

/**
 * The distinct values of the outer columns that a correlated subquery reads. The subquery is
 * evaluated for all of them at once: each of its nodes emits its own fields, then the domain's
 * columns.
 *
 * @param node has one column per entry of {@code columns}, and no duplicate rows
 */
record Domain(List<OuterColumn> columns, LogicalNode node) {
  /** Returns the domain of an uncorrelated query: one row without columns. */
  static Domain createEmpty() {
    return new Domain(List.of(), Nodes.createValues(List.of(), List.of(List.of())));
  }

  /** A field of the current row of an enclosing query. */
  record OuterColumn(CorrelationId correlationId, int fieldIndex) {
    static OuterColumn of(RexFieldAccess access) {
      return new OuterColumn(
          ((RexCorrelVariable) access.getReferenceExpr()).id, access.getField().getIndex());
    }
  }

  boolean isEmpty() {
    return columns.isEmpty();
  }

  /** Returns the domain's part of {@code row}: its last columns. */
  List<Expression> getDomainColumns(List<Expression> row) {
    return row.subList(row.size() - columns.size(), row.size());
  }

  /** Returns the indexes of the domain's columns in the output of {@code node}. */
  List<Integer> listColumnIndexes(LogicalNode node) {
    return Nodes.listRange(node.getColumnCount() - columns.size(), node.getColumnCount());
  }

  /** Returns the outer columns that {@code relation} reads and does not define itself. */
  static List<OuterColumn> findOuterColumns(RelNode relation) {
    OuterColumnFinder finder = new OuterColumnFinder();
    relation.accept(finder);
    relation.getInputs().forEach(input -> finder.columns.addAll(findOuterColumns(input)));
    return finder.columns.stream()
        .filter(column -> !relation.getVariablesSet().contains(column.correlationId()))
        .toList();
  }

  static boolean isCorrelated(RelNode relation) {
    return !findOuterColumns(relation).isEmpty();
  }

  /** Returns the outer columns that {@code expression} or one of its subqueries reads. */
  static List<OuterColumn> findOuterColumns(RexNode expression) {
    OuterColumnFinder finder = new OuterColumnFinder();
    expression.accept(finder);
    return List.copyOf(finder.columns);
  }

  private static final class OuterColumnFinder extends RexShuttle {
    private final Set<OuterColumn> columns = new LinkedHashSet<>();

    @Override
    public RexNode visitFieldAccess(RexFieldAccess access) {
      if (access.getReferenceExpr() instanceof RexCorrelVariable) {
        columns.add(OuterColumn.of(access));
      }
      return super.visitFieldAccess(access);
    }

    @Override
    public RexNode visitSubQuery(RexSubQuery subquery) {
      columns.addAll(findOuterColumns(subquery.rel));
      return super.visitSubQuery(subquery);
    }
  }
}
