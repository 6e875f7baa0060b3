package dev.keelson.planner.sql;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.expression.Coercions;
import dev.keelson.planner.expression.RexTranslator;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.planner.logical.Recursions;
import dev.keelson.planner.relational.BoundRelation;
import dev.keelson.planner.relational.BoundRelation.Aggregate;
import dev.keelson.planner.relational.BoundRelation.Filter;
import dev.keelson.planner.relational.BoundRelation.Join;
import dev.keelson.planner.relational.BoundRelation.LateralJoin;
import dev.keelson.planner.relational.BoundRelation.Project;
import dev.keelson.planner.relational.BoundRelation.Recursion;
import dev.keelson.planner.relational.BoundRelation.RecursionRows;
import dev.keelson.planner.relational.BoundRelation.Scan;
import dev.keelson.planner.relational.BoundRelation.SetOperation;
import dev.keelson.planner.relational.BoundRelation.Shared;
import dev.keelson.planner.relational.BoundRelation.Sort;
import dev.keelson.planner.relational.BoundRelation.TimeWindows;
import dev.keelson.planner.relational.BoundRelation.Unnest;
import dev.keelson.planner.relational.BoundRelation.Values;
import dev.keelson.planner.relational.Operation;
import dev.keelson.planner.relational.RexNodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.SqlVersions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;

/** Translates bound relational algebra to logical nodes, and decorrelates it on the way. */
final class RelTranslator {
  private final ScriptScope scriptScope;
  private final RexTranslator expressions;
  private final Set<LogicalNode> namedNodes = new HashSet<>();
  private final Set<BoundRelation> randomOperands = Sets.newIdentityHashSet();
  private final Set<LateralJoin> lateralJoins = Sets.newIdentityHashSet();

  /** Only the references to a correlated item of WITH share their right input. */
  private final Set<BoundRelation> lateralInputs = Sets.newIdentityHashSet();

  private final Map<BoundRelation, LogicalNode> sharedNodes = new HashMap<>();

  RelTranslator(ScriptScope scriptScope, RexTranslator expressions) {
    this.scriptScope = scriptScope;
    this.expressions = expressions;
  }

  /** In a stream job the form of a subquery determines the stored state, so it must stay fixed. */
  boolean isStream() {
    return scriptScope.readsUnboundedTable();
  }

  /** Returns whether the aggregates of a group or a window need a {@link SharedRowOrder}. */
  boolean needsSharedRowOrder() {
    return scriptScope.findDialect().isPresent();
  }

  /** Translates a query without parameters, and gives {@code name} to its new nodes. */
  LogicalNode translateQuery(BoundRelation query, String name) {
    LogicalNode node = translateRelation(query, Domain.createEmpty());
    nameNodes(node, name);
    return node;
  }

  private void nameNodes(LogicalNode node, String name) {
    if (namedNodes.add(node)) {
      node.setName(name).getInputs().forEach(input -> nameNodes(input, name));
    }
  }

  /** Returns the nodes of {@code query} that belong to no table, view or item of WITH. */
  List<LogicalNode> listOwnNodes(LogicalNode query) {
    Traverser<LogicalNode> inputs =
        Traverser.forGraph(node -> namedNodes.contains(node) ? List.of() : node.getInputs());
    return Streams.stream(inputs.breadthFirst(query))
        .filter(node -> !namedNodes.contains(node))
        .toList();
  }

  int getSqlVersion() {
    return scriptScope.getSqlVersion();
  }

  RandomCalls getRandomCalls() {
    return scriptScope.getRandomCalls();
  }

  RexTranslator getExpressions() {
    return expressions;
  }

  /** Returns a node that emits the fields of {@code relation}, then the domain's columns. */
  LogicalNode translateRelation(BoundRelation relation, Domain domain) {
    Cancellation.checkInterrupt();
    if (!domain.isEmpty() && !readsDomain(relation)) {
      return Joins.createJoin(
          JoinNode.Type.INNER,
          translateRelation(relation, Domain.createEmpty()),
          domain.node(),
          List.of());
    }
    return switch (relation) {
      case Scan scan -> {
        Relation table = scriptScope.findRelation(scan.name()).orElseThrow();
        LogicalNode node = scan.version().map(table::getVersion).orElse(table).getNode();
        namedNodes.add(node);
        yield node;
      }
      case Shared shared -> {
        if (!sharedNodes.containsKey(shared)) {
          sharedNodes.put(shared, translateQuery(shared.getDefinition(), shared.getName()));
        }
        yield Objects.requireNonNull(sharedNodes.get(shared));
      }
      case Recursion recursion ->
          Recursions.createRecursion(
              recursion.id(),
              translateRelation(recursion.anchor(), domain),
              translateRelation(recursion.step(), domain),
              recursion.isDistinct());
      case RecursionRows rows ->
          sharedNodes.computeIfAbsent(
              rows,
              _ ->
                  Recursions.createParameter(
                      rows.id(), Recursions.NEW_ROWS, toDescriptors(rows.types())));
      case Unnest unnest -> {
        RowScope scope = new RowScope(this, domain.node(), domain);
        yield scope.projectRow(UnnestTranslator.expandRow(scope, unnest, false));
      }
      case Values values -> translateValues(values, domain);
      case Project project -> translateProject(project, domain);
      case Filter filter -> {
        RowScope scope = createScope(filter.input(), domain);
        List<Expression> columns = scope.getNode().getColumns();
        applyConjuncts(scope, RexNodes.splitConjuncts(filter.condition()));
        yield scope.getNode().addProject(columns);
      }
      case Aggregate aggregate ->
          new AggregateTranslator(this, aggregate, domain).translateAggregate();
      case Join join -> new JoinTranslator(this, join, domain).translateJoin();
      case LateralJoin join -> translateLateralJoin(join, domain);
      case BoundRelation.TemporalJoin join when domain.isEmpty() ->
          new TemporalJoinTranslator(
                  this,
                  join,
                  translateRelation(join.left(), domain),
                  scriptScope.findRelation(join.table()).orElseThrow().getVersionedRows())
              .translateJoin();
      case BoundRelation.TemporalJoin _ ->
          throw createUnsupportedError("FOR SYSTEM_TIME AS OF in a query that reads an outer row");
      case SetOperation operation -> translateSetOperation(operation, domain);
      case Sort sort -> translateSort(sort, domain);
      case TimeWindows windows when domain.isEmpty() ->
          WindowTableFunctions.translateFunction(
              windows, translateRelation(windows.input(), domain));
      case TimeWindows windows ->
          throw createUnsupportedError(windows.kind() + " of a query that reads an outer row");
    };
  }

  /**
   * Returns whether {@code relation}, a part of a correlated subquery, differs between outer rows.
   */
  boolean readsDomain(BoundRelation relation) {
    return relation.isCorrelated()
        || randomOperands.contains(relation)
        || (getSqlVersion() > SqlVersions.INITIAL && hasRandomClause(relation));
  }

  /** A projection ends the search, because an uncorrelated subquery in FROM is computed once. */
  private boolean hasRandomClause(BoundRelation relation) {
    return switch (relation) {
      case Filter _, Join _, LateralJoin _, Aggregate _ ->
          isRandomOperator(relation)
              || relation.listInputs().stream().anyMatch(this::hasRandomClause);
      default -> false;
    };
  }

  private boolean hasRandomOperator(BoundRelation relation) {
    return Streams.stream(Traverser.forTree(BoundRelation::listInputs).breadthFirst(relation))
        .anyMatch(this::isRandomOperator);
  }

  private boolean isRandomOperator(BoundRelation relation) {
    return hasRandomCall(relation.listExpressions())
        || (relation instanceof LateralJoin join && hasRandomOperator(join.right()));
  }

  /** Returns whether {@code terms} or their correlated subqueries have a random call. */
  boolean hasRandomCall(List<? extends RexNode> terms) {
    return !RexNodes.findNodes(terms, this::isRandomCall).isEmpty();
  }

  private boolean isRandomCall(RexNode term) {
    return switch (RexNodes.findOperation(term)) {
      case Operation.Subquery subquery ->
          subquery.relation().isCorrelated() && hasRandomOperator(subquery.relation());
      case Operation.Aggregation call -> getRandomCalls().isRandom(call.function());
      case Operation.WindowFunction call -> getRandomCalls().isRandom(call.function());
      case null, default ->
          term instanceof RexCall call
              && !call.getOperator().isDeterministic()
              && matchesTerm(term, getRandomCalls()::isRandom);
    };
  }

  /**
   * Returns whether {@code term} satisfies {@code predicate} outside the relations of its
   * subqueries.
   */
  boolean matchesTerm(RexNode term, Predicate<Expression> predicate) {
    List<RexNode> references = new ArrayList<>();
    Expression expression =
        expressions.translateExpression(
            term,
            (reference, _) ->
                Expressions.createColumn(
                    Nodes.findOrAdd(references, reference),
                    TypeMapping.toDescriptor(reference.getType())));
    return predicate.test(expression)
        || references.stream()
            .anyMatch(
                reference ->
                    reference instanceof RexCall subquery
                        && subquery.getOperands().stream()
                            .anyMatch(operand -> matchesTerm(operand, predicate)));
  }

  private static List<TypeDescriptor> toDescriptors(List<RelDataType> types) {
    return types.stream().map(TypeMapping::toDescriptor).toList();
  }

  RowScope createScope(BoundRelation input, Domain domain) {
    return new RowScope(this, translateRelation(input, domain), domain);
  }

  /**
   * Applies the conjuncts without subqueries first, which makes the subqueries' domains small. One
   * that may fail and follows a subquery is applied again at the end, and only then can fail.
   */
  void applyConjuncts(RowScope scope, List<RexNode> conjuncts) {
    scope.markAsCondition();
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
    return RexNodes.hasCall(expression, Operation.Subquery.class);
  }

  /** The rows of constants become one node, and each other row becomes a projection. */
  private LogicalNode translateValues(Values values, Domain domain) {
    List<LogicalNode> parts = new ArrayList<>();
    List<List<Literal>> constantRows = new ArrayList<>();
    for (List<RexNode> row : values.rows()) {
      RowScope scope = new RowScope(this, domain.node(), domain);
      List<Expression> fields = scope.translateExpressions(row);
      if (domain.isEmpty() && fields.stream().allMatch(Expression::hasLiteral)) {
        constantRows.add(fields.stream().map(Expression::getLiteral).toList());
      } else {
        parts.add(scope.projectRow(fields));
      }
    }
    if (!constantRows.isEmpty()) {
      parts.add(Nodes.createValues(toDescriptors(values.types()), constantRows));
    }
    return Nodes.createUnion(parts);
  }

  private LogicalNode translateProject(Project project, Domain domain) {
    RowScope scope = createScope(project.input(), domain);
    new WindowTranslator(expressions, scope).addWindows(project.outputs());
    return scope.projectRow(scope.translateExpressions(project.outputs()));
  }

  /** UNNEST expands each left row in place, so it needs neither a domain nor a join. */
  private LogicalNode translateLateralJoin(LateralJoin join, Domain domain) {
    if (getSqlVersion() > SqlVersions.INITIAL
        && lateralJoins.add(join)
        && !lateralInputs.add(join.right())
        && hasRandomOperator(join.right())) {
      // Each reference would get other values.
      throw createUnsupportedError(
          "A second reference to an item of WITH that reads an outer row and may be random");
    }
    RowScope scope = createScope(join.left(), domain);
    List<Expression> fields = new ArrayList<>(domain.getFields(scope.getNode().getColumns()));
    if (join.right() instanceof Unnest unnest) {
      List<RexNode> collections =
          unnest.collections().stream()
              .map(collection -> RexNodes.substituteParameters(collection, join.arguments()))
              .toList();
      fields.addAll(
          UnnestTranslator.expandRow(
              scope,
              new Unnest(collections, unnest.expandsRows(), unnest.hasOrdinality()),
              join.type() == JoinNode.Type.LEFT));
    } else {
      fields.addAll(
          new SubqueryTranslator(this, scope)
              .joinRelation(join.type(), join.right(), join.arguments()));
    }
    return scope.projectRow(fields);
  }

  /**
   * Returns the operands of a chain of unions, so that its length does not add to the plan's depth.
   * A stream job keeps its pairs, by which its state is identified.
   */
  private List<BoundRelation> listUnionOperands(SetOperation union, Domain domain) {
    List<BoundRelation> operands = new ArrayList<>(List.of(union.right()));
    BoundRelation first = union.left();
    while (!isStream()
        && domain.isEmpty()
        && first instanceof SetOperation inner
        && inner.kind() == SqlKind.UNION
        && (inner.keepsDuplicates() || !union.keepsDuplicates())) {
      operands.add(inner.right());
      first = inner.left();
    }
    operands.add(first);
    return operands.reversed();
  }

  private LogicalNode translateSetOperation(SetOperation operation, Domain domain) {
    if (!domain.isEmpty() && getSqlVersion() > SqlVersions.INITIAL) {
      addRandomOperands(operation);
    }
    if (operation.kind() == SqlKind.UNION) {
      LogicalNode union =
          Nodes.createUnion(
              listUnionOperands(operation, domain).stream()
                  .map(operand -> translateRelation(operand, domain))
                  .toList());
      return operation.keepsDuplicates() ? union : Nodes.createDistinct(union);
    }
    LogicalNode left = translateRelation(operation.left(), domain);
    LogicalNode right = translateRelation(operation.right(), domain);
    // With ALL, the n-th copy of a row matches the n-th copy in the other input.
    return Joins.filterByRows(
            operation.kind() == SqlKind.INTERSECT ? JoinNode.Type.SEMI : JoinNode.Type.ANTI,
            numberDuplicates(left, operation.keepsDuplicates()),
            numberDuplicates(right, operation.keepsDuplicates()))
        .selectColumns(Nodes.listRange(0, left.getColumnCount()));
  }

  /**
   * The select lists of a correlated set operation belong to it, although they read no outer row.
   */
  private void addRandomOperands(BoundRelation relation) {
    if ((relation instanceof SetOperation
            || relation instanceof Sort
            || relation instanceof Project)
        && hasRandomOperator(relation)
        && randomOperands.add(relation)) {
      relation.listInputs().forEach(this::addRandomOperands);
    }
  }

  /** Makes the rows of {@code input} distinct, by numbering its duplicates or by dropping them. */
  private static LogicalNode numberDuplicates(LogicalNode input, boolean keepsDuplicates) {
    return keepsDuplicates
        ? WindowTranslator.addRowNumber(
            input, Nodes.listRange(0, input.getColumnCount()), List.of())
        : Nodes.createDistinct(input);
  }

  private LogicalNode translateSort(Sort sort, Domain domain) {
    RowScope scope = createScope(sort.input(), domain);
    LogicalNode original = scope.getNode();
    SortNode.Builder operator = SortNode.newBuilder().setOffset(sort.offset());
    sort.limit().ifPresent(operator::setLimit);
    for (Expression key : scope.translateExpressions(sort.keys())) {
      int columnIndex = scope.addColumn(Coercions.toOrderKey(key)).getColumnIndex();
      operator.addKeys(sort.orders().get(operator.getKeysCount()).toSortKey(columnIndex));
    }
    LogicalNode input = scope.getNode();
    if (domain.isEmpty()) {
      return LogicalNode.create(PlanNode.newBuilder().setSort(operator), input.getTypes(), input)
          .addProject(original.getColumns());
    }
    LogicalNode numbered =
        WindowTranslator.addRowNumber(
            input, domain.listColumnIndexes(original), operator.getKeysList());
    Expression rowNumber = numbered.getColumn(input.getColumnCount());
    long lastRowNumber = sort.limit().orElse(Sort.MAX_ROW_COUNT);
    return numbered.addProject(
        List.of(
            Expressions.compareWithInteger(
                BuiltInScalar.LESS_OR_EQUAL, rowNumber, operator.getOffset() + lastRowNumber),
            Expressions.compareWithInteger(BuiltInScalar.GREATER, rowNumber, operator.getOffset())),
        original.getColumns());
  }

  static KeelsonException createUnsupportedError(String feature) {
    return new KeelsonException(ErrorCode.UNSUPPORTED, feature + " is not supported");
  }
}
