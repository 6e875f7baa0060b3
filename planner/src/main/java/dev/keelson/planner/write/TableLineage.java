package dev.keelson.planner.write;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The columns and rows from which the rows of a sink are computed. */
final class TableLineage {
  /** The joins whose condition holds for each row that they emit. */
  private static final Set<JoinNode.Type> MATCHING_JOIN_TYPES =
      Set.of(JoinNode.Type.INNER, JoinNode.Type.SEMI);

  private final Set<ColumnSource> writtenColumns = new HashSet<>();

  /** The nodes whose rows become written rows, even if none of their values is written. */
  private final Set<LogicalNode> rowSources = new HashSet<>();

  /** {@code rows} emits the written rows. */
  TableLineage(LogicalNode rows) {
    writtenColumns.addAll(ColumnSource.listOutputs(rows));
    rowSources.add(rows);
    for (LogicalNode node : new LogicalPlan(List.of(rows)).listNodes().reversed()) {
      for (ColumnSource output : ColumnSource.listOutputs(node)) {
        if (writtenColumns.contains(output)) {
          writtenColumns.addAll(output.listOperands());
        }
      }
      if (node.getOperator().hasJoin()
          && MATCHING_JOIN_TYPES.contains(node.getOperator().getJoin().getType())) {
        addEquatedColumns(node);
      }
      for (int inputIndex = 0; inputIndex < node.getInputs().size(); inputIndex++) {
        if (rowSources.contains(node) && emitsRowsOfInput(node, inputIndex)) {
          rowSources.add(node.getInput(inputIndex));
        }
      }
    }
  }

  /** Returns whether a written row or value is computed from the rows of {@code node}. */
  boolean isWritten(LogicalNode node) {
    return rowSources.contains(node) || hasWrittenColumn(node);
  }

  /** Returns false for an input that {@code node} only looks up or tests. */
  private boolean emitsRowsOfInput(LogicalNode node, int inputIndex) {
    return switch (node.getKind()) {
      case JOIN -> {
        JoinNode.Type type = node.getOperator().getJoin().getType();
        yield switch (type) {
          case FULL -> true;
          case SEMI -> inputIndex == 0 || !Joins.listConjuncts(node).isEmpty();
          default -> !Joins.emitsUnmatchedRows(type, 1 - inputIndex);
        };
      }
      case AGGREGATE ->
          node.getOperator().getAggregate().getKeyColumnsCount() > 0 || hasWrittenColumn(node);
      default -> true;
    };
  }

  private boolean hasWrittenColumn(LogicalNode node) {
    return ColumnSource.listOutputs(node).stream().anyMatch(writtenColumns::contains);
  }

  private static boolean isEquality(Expression conjunct) {
    return Expressions.isCall(conjunct, BuiltInScalar.EQUAL)
        || (Expressions.isCall(conjunct, BuiltInScalar.NOT)
            && Expressions.isCall(
                conjunct.getCall().getArguments(0), BuiltInScalar.IS_DISTINCT_FROM));
  }

  /** A query gives the same rows whichever of two joined columns it selects. */
  private void addEquatedColumns(LogicalNode join) {
    for (Expression conjunct : Joins.listConjuncts(join)) {
      List<ColumnSource> columns =
          Expressions.findColumns(conjunct).stream()
              .mapToObj(column -> ColumnSource.findInput(join, column))
              .toList();
      if (isEquality(conjunct) && columns.stream().anyMatch(writtenColumns::contains)) {
        writtenColumns.addAll(columns);
      }
    }
  }
}
