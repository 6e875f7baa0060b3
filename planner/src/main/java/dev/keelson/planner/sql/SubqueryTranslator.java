package dev.keelson.planner.sql;

import static dev.keelson.planner.logical.Expressions.BIGINT;
import static dev.keelson.planner.logical.Expressions.BOOLEAN;
import static dev.keelson.planner.logical.Expressions.createCall;

import com.google.common.collect.ImmutableSet;
import com.google.common.graph.Traverser;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.expression.Comparisons;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.planner.relational.BoundRelation;
import dev.keelson.planner.relational.BoundRelation.Aggregate;
import dev.keelson.planner.relational.BoundRelation.Filter;
import dev.keelson.planner.relational.BoundRelation.Project;
import dev.keelson.planner.relational.Operation;
import dev.keelson.planner.relational.RexNodes;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.SqlVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;

/** Turns the subqueries of one operator into joins with its input row. See {@link Domain}. */
final class SubqueryTranslator {
  /**
   * A subquery's rows for all outer rows.
   *
   * @param node emits {@code fieldCount} fields, then one column per entry of {@code outerValues}
   */
  private record Subquery(LogicalNode node, List<Expression> outerValues) {
    int getFieldCount() {
      return node.getColumnCount() - outerValues.size();
    }

    List<Integer> listDomainColumns() {
      return Nodes.listRange(getFieldCount(), node.getColumnCount());
    }

    /** Returns one row of {@code calls} per outer row for which the subquery has rows. */
    Subquery aggregateRows(List<AggregateCall> calls) {
      LogicalNode aggregate = Nodes.createAggregate(node, listDomainColumns(), calls);
      int keyCount = outerValues.size();
      return new Subquery(
          aggregate.selectColumns(
              Nodes.concatenate(
                  Nodes.listRange(keyCount, aggregate.getColumnCount()),
                  Nodes.listRange(0, keyCount))),
          outerValues);
    }
  }

  /** The parts of a call of {@link Operation.Subquery}. */
  private record SubqueryCall(
      SqlKind kind, BoundRelation relation, List<RexNode> comparedValues, List<RexNode> arguments) {
    static SubqueryCall splitCall(RexCall call) {
      Operation.Subquery operation = RexNodes.getOperation(call, Operation.Subquery.class);
      List<RexNode> operands = call.getOperands();
      return new SubqueryCall(
          operation.kind(),
          operation.relation(),
          operands.subList(0, operation.comparedCount()),
          operands.subList(operation.comparedCount(), operands.size()));
    }
  }

  private final RelTranslator translator;
  private final RowScope scope;

  /** A condition that cannot fail, and holds in each row that needs the subquery's value. */
  private final Expression guard;

  private boolean isPartial;

  SubqueryTranslator(RelTranslator translator, RowScope scope) {
    this(translator, scope, Expressions.TRUE);
  }

  SubqueryTranslator(RelTranslator translator, RowScope scope, Expression guard) {
    this.translator = translator;
    this.scope = scope;
    this.guard = guard;
  }

  /** Guards change the state of a stream job, so the initial SQL version has none. */
  private boolean usesGuards() {
    return translator.getSqlVersion() > SqlVersions.INITIAL;
  }

  /** Returns whether the translated value is valid only in the rows that pass the guard. */
  boolean hasAppliedGuard() {
    return isPartial && !guard.equals(Expressions.TRUE);
  }

  /** Returns whether the translated value can fail for an outer row that does not need it. */
  boolean isPartial() {
    return isPartial;
  }

  /**
   * Masks the values that can fail. They become columns, because the guards of later subqueries
   * repeat them.
   */
  private List<Expression> applyGuard(List<Expression> values) {
    isPartial = true;
    return guard.equals(Expressions.TRUE)
        ? values
        : values.stream()
            .map(
                value ->
                    Predicates.needsGuard(value)
                        ? scope.addColumn(Expressions.maskValue(value, guard))
                        : value)
            .toList();
  }

  /** Keeps the rows that satisfy {@code conjunct}, with a semi or anti join where possible. */
  void applyConjunct(RexNode conjunct) {
    boolean isNegated = conjunct.isA(SqlKind.NOT);
    RexNode operand = isNegated ? ((RexCall) conjunct).getOperands().getFirst() : conjunct;
    if (RexNodes.findOperation(operand) instanceof Operation.Subquery subquery
        && (subquery.kind() == SqlKind.EXISTS
            || (subquery.kind() == SqlKind.EQUALS && !isNegated))) {
      applyFilteringJoin(
          isNegated ? JoinNode.Type.ANTI : JoinNode.Type.SEMI,
          SubqueryCall.splitCall((RexCall) operand));
    } else {
      Expression condition = scope.translateExpression(conjunct);
      scope.setNode(scope.getNode().addFilter(List.of(condition)));
    }
  }

  private void applyFilteringJoin(JoinNode.Type type, SubqueryCall subquery) {
    List<Expression> operands = scope.translateExpressions(subquery.comparedValues());
    BoundRelation body = subquery.relation();
    List<RexNode> outputs = List.of();
    if (body instanceof Project project
        && RexNodes.findCalls(project.outputs(), Operation.WindowFunction.class).isEmpty()
        && project.outputs().stream().noneMatch(RelTranslator::hasSubquery)) {
      outputs = project.outputs();
      body = project.input();
    }
    if (body instanceof Filter filter
        && !(subquery.relation().isCorrelated() && translator.readsDomain(filter.input()))
        && (operands.isEmpty() || !outputs.isEmpty())
        && canApplySubqueriesFirst(filter)
        && !(usesGuards()
            && subquery.relation().isCorrelated()
            && translator.hasRandomCall(Nodes.concatenate(outputs, List.of(filter.condition()))))) {
      joinFilter(type, filter, operands, outputs, scope.translateExpressions(subquery.arguments()));
    } else {
      joinSubquery(
          type,
          planSubquery(subquery.relation(), subquery.arguments(), false),
          fields -> createEqualities(operands, fields));
    }
  }

  /** Returns whether each conjunct with a subquery can be evaluated before the correlated ones. */
  private boolean canApplySubqueriesFirst(Filter filter) {
    boolean followsCorrelatedTerm = false;
    for (RexNode term : RexNodes.splitConjuncts(filter.condition())) {
      if (RelTranslator.hasSubquery(term)
          && (isCorrelated(term)
              || (followsCorrelatedTerm
                  && usesGuards()
                  && translator.matchesTerm(term, Predicates::needsGuard)))) {
        return false;
      }
      followsCorrelatedTerm |= isCorrelated(term);
    }
    return true;
  }

  /** Joins without a domain: the correlated conjuncts of {@code filter} are the join condition. */
  private void joinFilter(
      JoinNode.Type type,
      Filter filter,
      List<Expression> operands,
      List<RexNode> outputs,
      List<Expression> arguments) {

    RowScope innerScope = translator.createScope(filter.input(), Domain.createEmpty());
    List<RexNode> innerConjuncts = new ArrayList<>();
    List<RexNode> joinConjuncts = new ArrayList<>();
    for (RexNode term : RexNodes.splitConjuncts(filter.condition())) {
      // A correlated conjunct may be what removes the rows for which a later one fails.
      boolean followsJoin =
          isCorrelated(term)
              || (usesGuards()
                  && !joinConjuncts.isEmpty()
                  && !RelTranslator.hasSubquery(term)
                  && Predicates.needsGuard(innerScope.translateExpression(term)));
      (followsJoin ? joinConjuncts : innerConjuncts).add(term);
    }
    translator.applyConjuncts(innerScope, innerConjuncts);
    LogicalNode probe = scope.getNode();
    LogicalNode build = innerScope.getNode();
    List<Expression> columns = Joins.listInputColumns(probe, build);
    RowScope joinScope =
        new RowScope(
            translator, probe, columns.subList(probe.getColumnCount(), columns.size()), arguments);
    List<Expression> condition =
        Nodes.concatenate(
            joinScope.translateExpressions(joinConjuncts),
            createEqualities(operands, joinScope.translateExpressions(outputs)));
    scope.setNode(Joins.createJoin(type, probe, build, condition));
  }

  private static boolean isCorrelated(RexNode expression) {
    return RexNodes.hasCall(expression, Operation.Parameter.class);
  }

  /** Joins each row with its rows of {@code relation}, and returns that relation's fields. */
  List<Expression> joinRelation(
      JoinNode.Type type, BoundRelation relation, List<RexNode> arguments) {
    if (usesGuards()
        && !Joins.isFiltering(type)
        && relation instanceof Project project
        && isRandomSelectList(project)) {
      RowScope selectList =
          new RowScope(
              translator, scope.getNode(), List.of(), scope.translateExpressions(arguments));
      return selectList.translateExpressions(project.outputs());
    }
    return joinSubquery(type, planSubquery(relation, arguments, true), _ -> List.of());
  }

  /** Returns whether {@code project} is a random SELECT without FROM, which needs no join. */
  private boolean isRandomSelectList(Project project) {
    return project.input().equals(BoundRelation.createOneRow())
        && project.isCorrelated()
        && RexNodes.findCalls(project.outputs(), Operation.WindowFunction.class).isEmpty()
        && project.outputs().stream().noneMatch(RelTranslator::hasSubquery)
        && translator.hasRandomCall(project.outputs());
  }

  /** Appends the columns from which the returned expression computes the subquery's value. */
  Expression translateValue(RexCall expression) {
    SubqueryCall call = SubqueryCall.splitCall(expression);
    if (call.kind() == SqlKind.SCALAR_QUERY
        && call.relation() instanceof Project project
        && shouldDeferOutput(project)) {
      List<Expression> fields =
          joinSubquery(
              JoinNode.Type.LEFT, planSubquery(project.input(), List.of(), true), _ -> List.of());
      return new RowScope(translator, scope.getNode(), fields, List.of())
          .translateExpression(project.outputs().getFirst());
    }
    List<Expression> operands = scope.translateExpressions(call.comparedValues());
    if (usesGuards()) {
      // The joins and the result each evaluate the operands.
      operands =
          (operands.stream().anyMatch(Predicates::needsGuard) ? applyGuard(operands) : operands)
              .stream().map(scope::addColumnIfNondeterministic).toList();
    }
    Subquery subquery =
        planSubquery(call.relation(), call.arguments(), call.kind() == SqlKind.SCALAR_QUERY);
    return switch (call.kind()) {
      case SCALAR_QUERY -> translateScalar(subquery, hasAtMostOneRow(call.relation()));
      case EXISTS -> isPositive(joinAggregates(subquery, countRows()).getFirst());
      default -> translateQuantified(call.kind(), operands, subquery);
    };
  }

  /**
   * Returns whether {@code project} can fail for its only row, and is therefore computed in the
   * outer rows that need it. A condition keeps a column instead, which can become a runtime filter.
   */
  private boolean shouldDeferOutput(Project project) {
    RexNode output = project.outputs().getFirst();
    return usesGuards()
        && !translator.isStream()
        && (!scope.isCondition() || !guard.equals(Expressions.TRUE))
        && project.input() instanceof Aggregate
        && hasAtMostOneRow(project)
        && !project.isCorrelated()
        && RexNodes.isDeterministic(output)
        && !RelTranslator.hasSubquery(output)
        && !RexNodes.hasCall(output, Operation.WindowFunction.class)
        && translator.matchesTerm(output, Predicates::needsGuard);
  }

  private Expression translateScalar(Subquery subquery, boolean hasAtMostOneRow) {
    if (!hasAtMostOneRow && subquery.outerValues().isEmpty() && !translator.isStream()) {
      // Only a join without the check for a second row can be reordered, so check before the join.
      LogicalNode emptyRow = Nodes.createValues(List.of(), List.of(List.of()));
      return translateScalar(
          new Subquery(
              Joins.createJoin(JoinNode.Type.SINGLE, emptyRow, subquery.node(), List.of()),
              List.of()),
          true);
    }
    return joinSubquery(
            hasAtMostOneRow ? JoinNode.Type.LEFT : JoinNode.Type.SINGLE, subquery, _ -> List.of())
        .getFirst();
  }

  private Expression translateQuantified(
      SqlKind kind, List<Expression> operands, Subquery subquery) {
    if (operands.size() == 1 && kind == SqlKind.EQUALS) {
      return translateIn(operands.getFirst(), subquery);
    }
    return operands.size() == 1 && areScalar(operands) && !translator.isStream()
        ? compareWithExtremes(kind, operands.getFirst(), subquery)
        : translateSome(kind, operands, subquery);
  }

  private static boolean areScalar(List<Expression> values) {
    return values.stream().allMatch(value -> value.getType().getFieldsCount() == 0);
  }

  /** An inequality holds for some candidate only if it does for the least or the greatest. */
  private Expression compareWithExtremes(SqlKind kind, Expression operand, Subquery subquery) {
    List<Expression> columns = subquery.node().getColumns();
    List<Expression> keys =
        Expressions.getArguments(Comparisons.createComparison(kind, operand, columns.getFirst()));
    columns.set(0, keys.getLast());
    LogicalNode candidates = subquery.node().addProject(columns);
    List<Expression> key = List.of(candidates.getColumn(0));
    List<Expression> results =
        joinAggregates(
            new Subquery(candidates, subquery.outerValues()),
            Nodes.createAggregateCall(BuiltInAggregate.MIN, keys.getLast().getType(), key),
            Nodes.createAggregateCall(BuiltInAggregate.MAX, keys.getLast().getType(), key),
            countRows(),
            Nodes.createAggregateCall(BuiltInAggregate.COUNT, BIGINT, key));
    Expression hasMatch =
        createCall(
            BuiltInScalar.OR,
            BOOLEAN,
            Comparisons.createComparison(kind, keys.getFirst(), results.get(0)),
            Comparisons.createComparison(kind, keys.getFirst(), results.get(1)));
    return createQuantifiedResult(hasMatch, operand, results.subList(2, 4));
  }

  private static boolean hasAtMostOneRow(BoundRelation relation) {
    return switch (relation) {
      case Project project -> hasAtMostOneRow(project.input());
      case Filter filter -> hasAtMostOneRow(filter.input());
      case Aggregate aggregate ->
          aggregate.keys().isEmpty() && aggregate.groupingSets().size() == 1;
      default -> false;
    };
  }

  private Expression translateIn(Expression operand, Subquery subquery) {
    LogicalNode candidates = subquery.node();
    AggregateCall countValues =
        Nodes.createAggregateCall(BuiltInAggregate.COUNT, BIGINT, List.of(candidates.getColumn(0)));
    // DISTINCT applies to the comparison keys, because different candidates can have equal keys.
    List<Expression> columns = candidates.getColumns();
    List<Expression> keys =
        Expressions.getArguments(
            Comparisons.createComparison(SqlKind.EQUALS, operand, columns.getFirst()));
    columns.set(0, keys.getLast());
    Expression match =
        joinSubquery(
                JoinNode.Type.LEFT,
                new Subquery(
                    Nodes.createDistinct(candidates.addProject(columns)), subquery.outerValues()),
                fields ->
                    List.of(
                        createCall(
                            BuiltInScalar.EQUAL, BOOLEAN, keys.getFirst(), fields.getFirst())))
            .getFirst();
    return createQuantifiedResult(
        createCall(BuiltInScalar.IS_NOT_NULL, BOOLEAN, match),
        operand,
        joinAggregates(subquery, countRows(), countValues));
  }

  /**
   * The result is unknown if there is no match, there are candidates, and a NULL is compared.
   *
   * @param counts the numbers of all candidates and of those that are not NULL
   */
  private static Expression createQuantifiedResult(
      Expression hasMatch, Expression operand, List<Expression> counts) {
    Expression comparesNull =
        createCall(
            BuiltInScalar.OR,
            BOOLEAN,
            createCall(BuiltInScalar.IS_NULL, BOOLEAN, operand),
            createCall(BuiltInScalar.LESS, BOOLEAN, counts.getLast(), counts.getFirst()));
    return createCall(
        BuiltInScalar.CASE,
        BOOLEAN,
        hasMatch,
        Expressions.TRUE,
        createCall(BuiltInScalar.AND, BOOLEAN, isPositive(counts.getFirst()), comparesNull),
        Expressions.createNull(BOOLEAN),
        Expressions.FALSE);
  }

  /** Compares each distinct value of {@code operands} with every row of the subquery. */
  private Expression translateSome(SqlKind kind, List<Expression> operands, Subquery subquery) {
    List<Expression> outerValues = Nodes.concatenate(operands, subquery.outerValues());
    LogicalNode outerRows = Nodes.createDistinct(scope.getNode().addProject(outerValues));
    List<Expression> columns = Joins.listInputColumns(outerRows, subquery.node());
    List<Expression> innerColumns = columns.subList(outerValues.size(), columns.size());
    List<Expression> domainEqualities =
        Joins.createNullSafeEqualities(
            columns.subList(operands.size(), outerValues.size()),
            innerColumns.subList(operands.size(), innerColumns.size()));
    LogicalNode pairs =
        kind == SqlKind.EQUALS && areScalar(operands) && !translator.isStream()
            ? NullableRowJoin.joinRows(outerRows, subquery.node(), operands.size())
            : Joins.createJoin(JoinNode.Type.INNER, outerRows, subquery.node(), domainEqualities);
    Expression comparison =
        Comparisons.compareFields(
            kind, columns.subList(0, operands.size()), innerColumns.subList(0, operands.size()));
    LogicalNode outcomes =
        pairs.addProject(
            Nodes.concatenate(
                List.of(comparison, createCall(BuiltInScalar.IS_NULL, BOOLEAN, comparison)),
                outerRows.getColumns()));
    List<Expression> results =
        joinAggregates(
            new Subquery(outcomes, outerValues),
            Nodes.createAggregateCall(
                BuiltInAggregate.BOOL_OR, BOOLEAN, List.of(outcomes.getColumn(0))),
            Nodes.createAggregateCall(
                BuiltInAggregate.BOOL_OR, BOOLEAN, List.of(outcomes.getColumn(1))));
    return createCall(
        BuiltInScalar.CASE,
        BOOLEAN,
        results.getFirst(),
        Expressions.TRUE,
        results.getLast(),
        Expressions.createNull(BOOLEAN),
        Expressions.FALSE);
  }

  private static AggregateCall countRows() {
    return Nodes.createAggregateCall(BuiltInAggregate.COUNT, BIGINT, List.of());
  }

  private static Expression isPositive(Expression count) {
    return createCall(
        BuiltInScalar.COALESCE,
        BOOLEAN,
        Expressions.compareWithInteger(BuiltInScalar.GREATER, count, 0),
        Expressions.FALSE);
  }

  private static List<Expression> createEqualities(
      List<Expression> operands, List<Expression> fields) {
    return IntStream.range(0, operands.size())
        .mapToObj(
            index ->
                Comparisons.createComparison(
                    SqlKind.EQUALS, operands.get(index), fields.get(index)))
        .toList();
  }

  /**
   * Outer rows with equal arguments share one evaluation, unless that would share a random value.
   *
   * @param joinsAllRows whether each outer row is joined with all its rows of {@code relation}
   */
  private Subquery planSubquery(
      BoundRelation relation, List<RexNode> arguments, boolean joinsAllRows) {
    if (!relation.isCorrelated()) {
      LogicalNode rows = translator.translateRelation(relation, Domain.createEmpty());
      // Within a correlated subquery, the rows of the scope depend on that subquery's guard.
      boolean isGuarded = !guard.equals(Expressions.TRUE) || !scope.getDomainColumns().isEmpty();
      if (usesGuards() && isGuarded && !translator.isStream()) {
        skipIfUnneeded(rows);
      }
      return new Subquery(rows, List.of());
    }
    List<Expression> outerValues = scope.translateExpressions(arguments);
    Domain domain = createDomain(outerValues);
    LogicalNode rows = translator.translateRelation(relation, domain);
    if (!usesGuards()) {
      return new Subquery(rows, outerValues);
    }
    RandomCalls randomCalls = translator.getRandomCalls();
    List<LogicalNode> randomNodes =
        domain.findReaders(rows).stream().filter(randomCalls::isRandom).toList();
    if (randomNodes.isEmpty()) {
      return restrictDomain(domain, new Subquery(rows, outerValues));
    }
    if (translator.isStream()) {
      throw createRandomStreamError(randomCalls.listRandomClassNames(randomNodes.getFirst()));
    }
    if (joinsAllRows
        && randomNodes.equals(List.of(rows))
        && rows.getOperator().hasProject()
        && Nodes.listConjuncts(rows.getOperator().getProject()).stream()
            .noneMatch(randomCalls::isRandom)) {
      return computeOutputsPerRow(restrictDomain(domain, new Subquery(rows, outerValues)));
    }
    randomNodes.forEach(randomCalls::recordEvaluationPerRow);
    List<Expression> uniqueValues = addRowId(outerValues);
    Domain rowDomain = createDomain(uniqueValues);
    return restrictDomain(
        rowDomain, new Subquery(translator.translateRelation(relation, rowDomain), uniqueValues));
  }

  private Domain createDomain(List<Expression> outerValues) {
    // The position of a filter determines the state of a stream job.
    LogicalNode values =
        translator.isStream()
            ? scope.getNode().addProject(outerValues)
            : Domain.markAsDomain(scope.getNode().addProject(List.of(), outerValues));
    return new Domain(Nodes.createDistinct(values));
  }

  private List<Expression> addRowId(List<Expression> outerValues) {
    return Nodes.concatenate(outerValues, List.of(scope.addRowId()));
  }

  private static KeelsonException createRandomStreamError(List<String> classNames) {
    return new KeelsonException(
        ErrorCode.UNSUPPORTED,
        "A stream job cannot compute a random value in a correlated subquery, because outer rows would share it; "
            + (classNames.isEmpty()
                ? "call RAND or UUID in the outer query"
                : "call the Java function %s in the outer query or, if it is not random, add DETERMINISTIC to its CREATE FUNCTION"
                    .formatted(classNames.getFirst())));
  }

  /** Keeps the outer rows that do not need {@code subquery} from the expressions that can fail. */
  private Subquery restrictDomain(Domain domain, Subquery subquery) {
    if (!domain.canCauseFailure(subquery.node()) && !scope.hasStoredOperand()) {
      return subquery;
    }
    domain.restrictValues(
        scope.getNode().addProject(Expressions.splitConjuncts(guard), subquery.outerValues()));
    return new Subquery(subquery.node(), applyGuard(subquery.outerValues()));
  }

  /**
   * Computes a random select list per outer row, and the rest of the subquery per distinct outer
   * value.
   */
  private Subquery computeOutputsPerRow(Subquery subquery) {
    ProjectNode project = subquery.node().getOperator().getProject();
    List<Expression> outputs = project.getProjectionsList();
    List<Expression> outerValues = addRowId(subquery.outerValues());
    LogicalNode outerRows =
        Domain.markAsDomain(
            scope.getNode().addProject(Expressions.splitConjuncts(guard), outerValues));
    isPartial = true;
    LogicalNode rows = subquery.node().getInput(0).addFilter(Nodes.listConjuncts(project));
    List<Expression> columns = Joins.listInputColumns(rows, outerRows);
    List<Expression> conjuncts =
        Joins.createNullSafeEqualities(
            outputs.subList(subquery.getFieldCount(), outputs.size()),
            columns.subList(rows.getColumnCount(), columns.size()));
    return new Subquery(
        Joins.createJoin(JoinNode.Type.INNER, rows, outerRows, conjuncts)
            .addProject(Nodes.concatenate(outputs, List.of(columns.getLast()))),
        outerValues);
  }

  /**
   * Empties the inputs of the nodes of the uncorrelated {@code subquery} that can fail, unless an
   * outer row passes the guard.
   */
  private void skipIfUnneeded(LogicalNode subquery) {
    List<Expression> marker = List.of(Expressions.TRUE);
    Domain demand = new Domain(Nodes.createDistinct(scope.getNode().addProject(marker)));
    demand.restrictValues(scope.getNode().addProject(Expressions.splitConjuncts(guard), marker));
    // A semi join between a filter and its join would keep the filter from becoming a hash key.
    Set<LogicalNode> rowOperators =
        translator.listOwnNodes(subquery).stream()
            .filter(node -> node.getOperator().hasProject() || node.getOperator().hasJoin())
            .collect(ImmutableSet.toImmutableSet());
    Traverser<LogicalNode> inputs =
        Traverser.forGraph(
            node -> node.getInputs().stream().filter(rowOperators::contains).toList());
    List<LogicalNode> fallibleNodes = rowOperators.stream().filter(Domain::needsGuard).toList();
    for (LogicalNode node : ImmutableSet.copyOf(inputs.breadthFirst(fallibleNodes))) {
      isPartial = true;
      for (int index = 0; index < node.getInputs().size(); index++) {
        if (!rowOperators.contains(node.getInput(index))) {
          node.setInput(
              index,
              Joins.createJoin(JoinNode.Type.SEMI, node.getInput(index), demand.node(), List.of()));
        }
      }
    }
  }

  /** Returns the results of {@code calls}, which may be NULL if the subquery has no rows. */
  private List<Expression> joinAggregates(Subquery subquery, AggregateCall... calls) {
    return joinSubquery(JoinNode.Type.LEFT, subquery.aggregateRows(List.of(calls)), _ -> List.of());
  }

  private List<Expression> joinSubquery(
      JoinNode.Type type,
      Subquery subquery,
      Function<List<Expression>, List<Expression>> createConjuncts) {
    LogicalNode probe = scope.getNode();
    List<Expression> columns = Joins.listInputColumns(probe, subquery.node());
    int fieldEnd = probe.getColumnCount() + subquery.getFieldCount();
    List<Expression> fields = columns.subList(probe.getColumnCount(), fieldEnd);
    List<Expression> conjuncts = new ArrayList<>(createConjuncts.apply(fields));
    conjuncts.addAll(
        Joins.createNullSafeEqualities(
            subquery.outerValues(), columns.subList(fieldEnd, columns.size())));
    scope.setNode(Joins.createJoin(type, probe, subquery.node(), conjuncts));
    return Joins.isFiltering(type) ? List.of() : fields;
  }
}
