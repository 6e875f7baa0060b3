package dev.keelson.planner.binder;

import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.BoundRelation;
import dev.keelson.planner.relational.Operation;
import dev.keelson.planner.relational.RexNodes;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Binds one SELECT, with the ORDER BY and LIMIT that follow it. All expressions are first bound
 * over the row of the FROM clause. If the query aggregates, {@link Grouping} then rewrites them.
 */
final class SelectBinder {
  private final SqlSelect select;
  private final Scope scope;
  private final List<Column> outputs;

  /** The outputs, then the sort keys that are no outputs, over the fields of {@link #relation}. */
  private final List<RexNode> values;

  private BoundRelation relation;

  SelectBinder(SqlSelect select, QueryContext context) {
    FromItem from = FromBinder.bindClause(select.getFrom(), context);
    this.select = select;
    this.relation = from.relation();
    this.scope =
        context.createScope(from.namespace()).addWindows(new NamedWindows(select.getWindowList()));
    this.outputs = SelectList.bindItems(select.getSelectList(), scope);
    this.values = new ArrayList<>(Column.listValues(outputs));
  }

  BoundQuery bindSelect(@Nullable SqlOrderBy orderBy) {
    SqlNode where = select.getWhere();
    if (where != null) {
      addFilter(
          ExpressionBinder.requireScalar(
              new ExpressionBinder(scope).bindCondition(where, "WHERE"), "WHERE"));
    }
    ExpressionBinder outputExpressions = new ExpressionBinder(scope.preferAliases(outputs));
    List<SortItem> sortItems = orderBy == null ? List.of() : SortItem.parseItems(orderBy.orderList);
    List<Integer> sortFields =
        sortItems.stream().map(item -> addSortKey(item.key(), outputExpressions)).toList();
    SqlNode qualify = select.getQualify();
    if (qualify != null) {
      values.add(outputExpressions.bindCondition(qualify, "QUALIFY"));
    }
    if (isAggregation()) {
      addAggregate();
    }
    if (qualify != null) {
      addProject(List.copyOf(values));
      addFilter(values.removeLast());
    }
    if (select.isDistinct()) {
      List<RexNode> keys = addProject(values.stream().distinct().toList());
      relation =
          new BoundRelation.Aggregate(
              relation, keys, List.of(ImmutableBitSet.range(keys.size())), List.of());
    }
    if (orderBy != null) {
      List<RexNode> fields = addProject(List.copyOf(values));
      relation =
          new BoundRelation.Sort(
              relation,
              sortFields.stream().map(fields::get).toList(),
              SortItem.listOrders(sortItems),
              getRowCount(orderBy.offset).orElse(0),
              getRowCount(orderBy.fetch));
    }
    return BoundQuery.createQuery(
        new BoundRelation.Project(relation, List.copyOf(values.subList(0, outputs.size()))),
        outputs);
  }

  private int addSortKey(SqlNode key, ExpressionBinder expressions) {
    int index =
        Nodes.findOrAdd(
            values,
            SelectList.findByOrdinal(outputs, key)
                .orElseGet(() -> expressions.bindExpression(key)));
    if (select.isDistinct() && index >= outputs.size()) {
      throw new BindException(
          key, "With SELECT DISTINCT, each key of ORDER BY must be in the select list");
    }
    return index;
  }

  /** An aggregate in the WINDOW clause counts even if no function uses its window. */
  private boolean isAggregation() {
    List<RexNode> windowKeys =
        scope.windows().listKeys().stream()
            .map(new ExpressionBinder(scope)::bindExpression)
            .toList();
    return select.getGroup() != null
        || select.getHaving() != null
        || !RexNodes.findCalls(Nodes.concatenate(values, windowKeys), Operation.Aggregation.class)
            .isEmpty();
  }

  private void addAggregate() {
    Grouping grouping =
        new Grouping(
            relation,
            Objects.requireNonNullElse(select.getGroup(), SqlNodeList.EMPTY),
            scope,
            outputs);
    values.replaceAll(grouping::rewriteExpression);
    Optional<RexNode> having =
        Optional.ofNullable(select.getHaving())
            .map(
                node ->
                    new ExpressionBinder(scope.addAliases(outputs, grouping::isKey))
                        .bindCondition(node, "HAVING"))
            .map(condition -> ExpressionBinder.requireNoWindowFunction(condition, "HAVING"))
            .map(grouping::rewriteExpression);
    relation = grouping.createAggregate();
    having.ifPresent(this::addFilter);
  }

  private void addFilter(RexNode condition) {
    if (!condition.isAlwaysTrue()) {
      relation = new BoundRelation.Filter(relation, condition);
    }
  }

  /**
   * Computes {@code projections}, which contain all {@link #values}, and returns the new fields.
   */
  private List<RexNode> addProject(List<RexNode> projections) {
    List<RexNode> fields = new ArrayList<>();
    projections.forEach(value -> fields.add(new RexInputRef(fields.size(), value.getType())));
    for (int index = 0; index < values.size(); index++) {
      // Two calls of a function such as RAND are equal, but each has a field of its own.
      values.set(
          index,
          fields.get(
              projections.size() == values.size()
                  ? index
                  : projections.indexOf(values.get(index))));
    }
    relation = new BoundRelation.Project(relation, projections);
    return fields;
  }

  /** The upper bound keeps the sum of an offset and a limit from overflowing. */
  private static OptionalLong getRowCount(@Nullable SqlNode count) {
    return count instanceof SqlLiteral literal
        ? OptionalLong.of(
            literal
                .getValueAs(BigDecimal.class)
                .min(BigDecimal.valueOf(BoundRelation.Sort.MAX_ROW_COUNT))
                .longValue())
        : OptionalLong.empty();
  }
}
