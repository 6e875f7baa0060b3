package dev.keelson.planner.sql;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.expression.Coercions;
import dev.keelson.planner.expression.LiteralTranslator;
import dev.keelson.planner.expression.RexTranslator;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.RepeatUnion;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.TableFunctionScan;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.core.Uncollect;
import org.apache.calcite.rel.core.Values;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;

/** Translates Calcite's relational algebra to logical nodes, and decorrelates it on the way. */
final class RelTranslator {
  private static final long MAX_ROW_COUNT = Long.MAX_VALUE / 2;

  private final Catalog catalog;
  private final RexTranslator expressions;
  private final Set<LogicalNode> namedNodes = new HashSet<>();

  RelTranslator(Catalog catalog, RexTranslator expressions) {
    this.catalog = catalog;
    this.expressions = expressions;
  }

  /** Gives {@code name} to the nodes of this query, down to the tables and views that it reads. */
  void nameNodes(LogicalNode node, String name) {
    if (namedNodes.add(node)) {
      node.setName(name).getInputs().forEach(input -> nameNodes(input, name));
    }
  }

  RexTranslator getExpressions() {
    return expressions;
  }

  /** Returns a node that emits the fields of {@code relation}, then the domain's columns. */
  LogicalNode translateRelation(RelNode relation, Domain domain) {
    if (!domain.isEmpty() && !Domain.isCorrelated(relation)) {
      return Joins.createJoin(
          JoinNode.Type.INNER,
          translateRelation(relation, Domain.createEmpty()),
          domain.node(),
          List.of());
    }
    return switch (relation) {
      case TableScan scan -> {
        String name = scan.getTable().getQualifiedName().getLast();
        LogicalNode node = catalog.findRelation(name).orElseThrow().getNode();
        namedNodes.add(node);
        yield node;
      }
      case RelNode _ when UnnestTranslator.isRowExpansion(relation) -> {
        RowScope scope = new RowScope(this, domain.node(), domain);
        yield scope.projectRow(UnnestTranslator.expandRow(scope, relation, false));
      }
      case Uncollect uncollect -> {
        RowScope scope = createScope(uncollect.getInput(), domain);
        List<Expression> collections =
            scope
                .getNode()
                .getColumns()
                .subList(0, uncollect.getInput().getRowType().getFieldCount());
        yield scope.projectRow(
            UnnestTranslator.unnestCollections(scope, collections, uncollect, false));
      }
      case RepeatUnion _ ->
          throw createUnsupportedError("WITH RECURSIVE in a subquery, instead of a view,");
      case Values values -> translateValues(values);
      case Project project -> translateProject(project, domain);
      case Filter filter -> {
        RowScope scope = createScope(filter.getInput(), domain);
        List<Expression> columns = scope.getNode().getColumns();
        applyConjuncts(scope, RelOptUtil.conjunctions(filter.getCondition()));
        yield scope.getNode().addProject(columns);
      }
      case Aggregate aggregate ->
          new AggregateTranslator(this, aggregate, domain).translateAggregate();
      case Join join -> new JoinTranslator(this, join, domain).translateJoin();
      case Correlate correlate -> translateLateralJoin(correlate, domain);
      case SetOp operation -> translateSetOperation(operation, domain);
      case Sort sort -> translateSort(sort, domain);
      case TableFunctionScan scan
          when WindowTableFunctions.isWindowFunction(scan) && domain.isEmpty() ->
          WindowTableFunctions.translateFunction(scan, translateRelation(scan.getInput(0), domain));
      default -> throw createUnsupportedError(relation.getRelTypeName().replace("Logical", ""));
    };
  }

  RowScope createScope(RelNode input, Domain domain) {
    return new RowScope(this, translateRelation(input, domain), domain);
  }

  /**
   * Applies the conjuncts without subqueries first, which makes the subqueries' domains small. One
   * that may fail and follows a subquery is applied again at the end, and only then can fail.
   */
  void applyConjuncts(RowScope scope, List<RexNode> conjuncts) {
    List<RexNode> subqueryConjuncts = new ArrayList<>();
    List<Expression> simpleConjuncts = new ArrayList<>();
    List<RexNode> guardedConjuncts = new ArrayList<>();
    for (RexNode conjunct : conjuncts) {
      if (hasSubquery(conjunct)) {
        subqueryConjuncts.add(conjunct);
        continue;
      }
      Expression condition = scope.translateExpression(conjunct);
      if (subqueryConjuncts.isEmpty() || !Predicates.needsGuard(condition)) {
        simpleConjuncts.add(condition);
      } else {
        guardedConjuncts.add(conjunct);
        if (Expressions.isDeterministic(condition)) {
          simpleConjuncts.add(Predicates.tolerateFailure(condition));
        }
      }
    }
    scope.setNode(scope.getNode().addFilter(simpleConjuncts));
    subqueryConjuncts.forEach(
        conjunct -> new SubqueryTranslator(this, scope).applyConjunct(conjunct));
    scope.setNode(scope.getNode().addFilter(scope.translateExpressions(guardedConjuncts)));
  }

  static boolean hasSubquery(RexNode expression) {
    return RexUtil.SubQueryFinder.find(expression) != null;
  }

  private static LogicalNode translateValues(Values values) {
    List<TypeDescriptor> types = TypeMapping.toDescriptors(values.getRowType());
    List<List<Literal>> rows = new ArrayList<>();
    for (List<RexLiteral> tuple : values.getTuples()) {
      List<Literal> row = new ArrayList<>();
      for (RexLiteral literal : tuple) {
        row.add(LiteralTranslator.encodeLiteral(literal, types.get(row.size())));
      }
      rows.add(row);
    }
    return Nodes.createValues(types, rows);
  }

  private LogicalNode translateProject(Project project, Domain domain) {
    RowScope scope = createScope(project.getInput(), domain);
    new WindowTranslator(expressions, scope).addWindows(project.getProjects());
    return scope.projectRow(scope.translateExpressions(project.getProjects()));
  }

  private LogicalNode translateLateralJoin(Correlate correlate, Domain domain) {
    RowScope scope = createScope(correlate.getLeft(), domain);
    int leftFieldCount = correlate.getLeft().getRowType().getFieldCount();
    List<Expression> fields = scope.getNode().getColumns().subList(0, leftFieldCount);
    List<Expression> rightFields =
        UnnestTranslator.isRowExpansion(correlate.getRight())
            ? UnnestTranslator.expandRow(
                scope, correlate.getRight(), correlate.getJoinType() == JoinRelType.LEFT)
            : new SubqueryTranslator(this, scope)
                .joinRelation(
                    JoinTranslator.translateType(correlate.getJoinType()), correlate.getRight());
    return scope.projectRow(Nodes.concatenate(fields, rightFields));
  }

  private LogicalNode translateSetOperation(SetOp operation, Domain domain) {
    List<TypeDescriptor> types = TypeMapping.toDescriptors(operation.getRowType());
    List<LogicalNode> inputs = new ArrayList<>();
    for (RelNode input : operation.getInputs()) {
      LogicalNode node = translateRelation(input, domain);
      List<Expression> columns = node.getColumns();
      for (int index = 0; index < types.size(); index++) {
        columns.set(index, Expressions.createCast(columns.get(index), types.get(index)));
      }
      inputs.add(node.addProject(columns));
    }
    if (operation.kind == SqlKind.UNION) {
      LogicalNode union = Nodes.createUnion(inputs);
      return operation.all ? union : Nodes.createDistinct(union);
    }
    JoinNode.Type type =
        operation.kind == SqlKind.INTERSECT ? JoinNode.Type.SEMI : JoinNode.Type.ANTI;
    LogicalNode result = inputs.getFirst();
    List<Integer> allColumns = Nodes.listRange(0, result.getColumnCount());
    for (LogicalNode input : inputs.subList(1, inputs.size())) {
      // With ALL, the n-th copy of a row matches the n-th copy in the other input.
      LogicalNode probe = numberDuplicates(result, operation.all);
      LogicalNode build = numberDuplicates(input, operation.all);
      result = Joins.filterByRows(type, probe, build).selectColumns(allColumns);
    }
    return result;
  }

  /** Makes the rows of {@code input} distinct, by numbering its duplicates or by dropping them. */
  private static LogicalNode numberDuplicates(LogicalNode input, boolean keepsDuplicates) {
    return keepsDuplicates
        ? WindowTranslator.addRowNumber(
            input, Nodes.listRange(0, input.getColumnCount()), List.of())
        : Nodes.createDistinct(input);
  }

  private LogicalNode translateSort(Sort sort, Domain domain) {
    RowScope scope = createScope(sort.getInput(), domain);
    LogicalNode original = scope.getNode();
    SortNode.Builder operator = SortNode.newBuilder();
    for (RelFieldCollation key : sort.getCollation().getFieldCollations()) {
      Expression column =
          scope.addColumn(Coercions.toOrderKey(original.getColumn(key.getFieldIndex())));
      operator.addKeys(
          createSortKey(column.getColumnIndex(), key.getDirection(), key.nullDirection));
    }
    LogicalNode input = scope.getNode();
    if (sort.offset != null) {
      operator.setOffset(getRowCount(sort.offset));
    }
    if (sort.fetch != null) {
      operator.setLimit(getRowCount(sort.fetch));
    }
    if (domain.isEmpty()) {
      return LogicalNode.create(PlanNode.newBuilder().setSort(operator), input.getTypes(), input)
          .addProject(original.getColumns());
    }
    LogicalNode numbered =
        WindowTranslator.addRowNumber(
            input, domain.listColumnIndexes(original), operator.getKeysList());
    Expression rowNumber = numbered.getColumn(input.getColumnCount());
    long lastRowNumber = operator.hasLimit() ? operator.getLimit() : MAX_ROW_COUNT;
    return numbered.addProject(
        List.of(
            Expressions.compareWithInteger(
                "less_or_equal", rowNumber, operator.getOffset() + lastRowNumber),
            Expressions.compareWithInteger("greater", rowNumber, operator.getOffset())),
        original.getColumns());
  }

  private static long getRowCount(RexNode count) {
    if (!(count instanceof RexLiteral literal)) {
      throw createUnsupportedError("A LIMIT or OFFSET that is not an integer literal");
    }
    return Objects.requireNonNull(literal.getValueAs(BigDecimal.class))
        .min(BigDecimal.valueOf(MAX_ROW_COUNT))
        .longValue();
  }

  /** By default NULL is the largest value. */
  static SortKey createSortKey(
      int columnIndex,
      RelFieldCollation.Direction direction,
      RelFieldCollation.NullDirection nullDirection) {
    return SortKey.newBuilder()
        .setColumnIndex(columnIndex)
        .setIsDescending(direction.isDescending())
        .setNullsFirst(
            nullDirection == RelFieldCollation.NullDirection.UNSPECIFIED
                ? direction.isDescending()
                : nullDirection == RelFieldCollation.NullDirection.FIRST)
        .build();
  }

  static KeelsonException createUnsupportedError(String feature) {
    return new KeelsonException(ErrorCode.UNSUPPORTED, feature + " is not supported");
  }
}
