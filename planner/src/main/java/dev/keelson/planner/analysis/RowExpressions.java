package dev.keelson.planner.analysis;

import com.google.common.collect.Lists;
import dev.keelson.columnar.Field;
import dev.keelson.planner.binder.HiddenNames;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.script.ExpressionText;
import dev.keelson.planner.script.QueryBuilder;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.AliasedRows;
import dev.keelson.planner.sql.AliasedRows.Alias;
import dev.keelson.planner.sql.ScriptScope;
import dev.keelson.protocol.plan.JoinNode;
import java.util.List;
import java.util.Optional;

/**
 * Compiles the expressions of the statement on table {@code name}, by composing queries around
 * them.
 */
record RowExpressions(ScriptScope scope, QueryAnalyzer queries, Token name) {
  /** Returns {@code rows} with a further column for each of {@code values}. */
  LogicalNode appendColumns(LogicalNode rows, List<Alias> aliases, List<ExpressionText> values) {
    AliasedRows input = new AliasedRows(HiddenNames.createName("input"), rows, aliases);
    QueryBuilder query = selectColumns(input.listHiddenColumns());
    values.forEach(value -> query.addSyntax(",").addExpression(value));
    return compileQuery(query.addSyntax("FROM").addIdentifier(input.hiddenName()), input);
  }

  /** Returns the rows for which {@code condition} is true, or all rows without one. */
  LogicalNode filterRows(LogicalNode rows, Alias alias, Optional<ExpressionText> condition) {
    AliasedRows input = new AliasedRows(HiddenNames.createName("input"), rows, List.of(alias));
    QueryBuilder query =
        selectColumns(input.listHiddenColumns())
            .addSyntax("FROM")
            .addIdentifier(input.hiddenName());
    condition.ifPresent(text -> query.addSyntax("WHERE").addExpression(text));
    return compileQuery(query, input);
  }

  /**
   * Returns a join that has the columns of the node of {@code left}, and then those of {@code
   * right}.
   */
  LogicalNode joinRows(
      AliasedRows left, JoinNode.Type type, AliasedRows right, ExpressionText condition) {
    QueryBuilder query =
        selectColumns(Nodes.concatenate(left.listHiddenColumns(), right.listHiddenColumns()))
            .addSyntax("FROM")
            .addIdentifier(left.hiddenName())
            .addSyntax(type + " JOIN")
            .addIdentifier(right.hiddenName())
            .addSyntax("ON")
            .addExpression(condition);
    return scope.compileWithRelation(left.hiddenName(), left, () -> compileQuery(query, right));
  }

  private QueryBuilder selectColumns(List<Field> columns) {
    return new QueryBuilder(name)
        .addSyntax("SELECT")
        .addIdentifiers(Lists.transform(columns, Field::name));
  }

  private LogicalNode compileQuery(QueryBuilder query, AliasedRows input) {
    return scope
        .compileWithRelation(
            input.hiddenName(),
            input,
            () -> queries.compileOutput(name, query.buildQuery(), name.value()))
        .node();
  }
}
