package dev.keelson.planner.sql;

import dev.keelson.planner.expression.Guard;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.BoundRelation.Join;
import dev.keelson.planner.relational.Operation;
import dev.keelson.planner.relational.RexNodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.SqlVersions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;

/** Translates one join. Within a correlated subquery, its inputs also match on the domain. */
final class JoinTranslator {
  private final RelTranslator translator;
  private final Join join;
  private final JoinNode.Type type;
  private final Domain domain;
  private final RowScope left;
  private final RowScope right;
  private final List<Expression> leftFields;
  private final List<Expression> rightFields;

  /** Identifies the rows of each input if equal rows can have different matches. */
  private final Map<RowScope, Expression> rowIds = new HashMap<>();

  JoinTranslator(RelTranslator translator, Join join, Domain domain) {
    this.translator = translator;
    this.join = join;
    this.type = join.type();
    this.domain = domain;
    boolean rightNeedsDomain =
        Joins.emitsUnmatchedRows(type, 1)
            || (!domain.isEmpty() && translator.readsDomain(join.right()))
            || RelTranslator.hasSubquery(join.condition());
    Domain rightDomain = rightNeedsDomain ? domain : Domain.createEmpty();
    this.left = translator.createScope(join.left(), domain);
    this.leftFields = domain.getFields(left.getNode().getColumns());

    LogicalNode rightNode = translator.translateRelation(join.right(), rightDomain);
    List<Expression> rightColumns = rightNode.getColumns();
    this.rightFields = rightDomain.getFields(rightColumns);
    // The condition numbers the right fields after the left ones.
    this.right =
        new RowScope(
            translator,
            rightNode,
            Nodes.concatenate(leftFields, rightFields),
            rightDomain.getDomainColumns(rightColumns));
  }

  LogicalNode translateJoin() {
    if (join.isAsOf() && (translator.isStream() || RelTranslator.hasSubquery(join.condition()))) {
      throw RelTranslator.createUnsupportedError(
          translator.isStream()
              ? "ASOF JOIN in a stream job"
              : "A subquery in the condition of ASOF JOIN");
    }
    Map<RexNode, Expression> leftValues = new LinkedHashMap<>();
    Map<RexNode, Expression> rightValues = new LinkedHashMap<>();
    LogicalNode leftInput = left.getNode();
    LogicalNode rightInput = right.getNode();
    if (type != JoinNode.Type.INNER) {
      computeSubqueries(leftValues, rightValues);
    }
    // Only an inner join evaluates a subquery after the operands that read the other input.
    boolean startsWithInnerJoin =
        (type == JoinNode.Type.INNER && !join.isAsOf())
            || ((left.hasPartialSubquery() || right.hasPartialSubquery())
                && !translator.isStream()
                && !needsSubqueryAsKey());
    if (startsWithInnerJoin) {
      boolean isDeterministic =
          RexNodes.isDeterministic(join.condition())
              && hasDeterministicSubqueries(left, leftInput)
              && hasDeterministicSubqueries(right, rightInput);
      left.setNode(leftInput);
      right.setNode(rightInput);
      if (!isDeterministic) {
        List.of(left, right).forEach(input -> rowIds.put(input, input.addRowId()));
      }
    }
    List<Expression> fields = Nodes.concatenate(leftFields, shiftAll(rightFields));
    List<Expression> rightDomainColumns = shiftAll(right.getDomainColumns());
    List<Expression> conjuncts =
        new ArrayList<>(
            Joins.createNullSafeEqualities(rightDomainColumns, left.getDomainColumns()));
    LogicalNode innerJoin =
        Joins.createJoin(JoinNode.Type.INNER, left.getNode(), right.getNode(), conjuncts);
    RowScope scope = new RowScope(translator, innerJoin, fields, left.getDomainColumns());
    if (startsWithInnerJoin) {
      translator.applyConjuncts(scope, RexNodes.splitConjuncts(join.condition()));
      List<LogicalNode> parts = new ArrayList<>(List.of(scope.projectRow(fields)));
      for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
        if (Joins.emitsUnmatchedRows(type, inputIndex)) {
          parts.add(selectUnmatchedRows(inputIndex, scope.getNode()));
        }
      }
      return Nodes.createUnion(parts);
    }

    leftValues.forEach(scope::putComputedValue);
    rightValues.forEach((subquery, value) -> scope.putComputedValue(subquery, shiftRight(value)));
    conjuncts.add(scope.translateExpression(join.condition()));
    List<Expression> outputs = new ArrayList<>(fields);
    for (int index = 0; index < domain.getColumnCount(); index++) {
      Expression column = left.getDomainColumns().get(index);
      outputs.add(
          Joins.emitsUnmatchedRows(type, 1)
              ? Expressions.createCall(
                  BuiltInScalar.COALESCE, column.getType(), column, rightDomainColumns.get(index))
              : column);
    }
    LogicalNode result =
        join.isAsOf()
            ? AsOfJoins.createJoin(type, left.getNode(), right.getNode(), conjuncts)
            : Joins.createJoin(type, left.getNode(), right.getNode(), conjuncts);
    return result.addProject(outputs);
  }

  /** Returns whether the nodes that {@code scope} has added to {@code input} are deterministic. */
  private boolean hasDeterministicSubqueries(RowScope scope, LogicalNode input) {
    Set<LogicalNode> inputNodes = Set.copyOf(translator.listOwnNodes(input));
    return translator.listOwnNodes(scope.getNode()).stream()
        .allMatch(node -> inputNodes.contains(node) || Nodes.isDeterministic(node.getOperator()));
  }

  /**
   * Returns whether every hash key has a subquery, so that the join is a cross join without them.
   */
  private boolean needsSubqueryAsKey() {
    List<RexNode> keys =
        RexNodes.splitConjuncts(join.condition()).stream().filter(this::isKey).toList();
    return !keys.isEmpty() && keys.stream().allMatch(RelTranslator::hasSubquery);
  }

  private boolean isKey(RexNode conjunct) {
    if (!conjunct.isA(SqlKind.EQUALS) && !conjunct.isA(SqlKind.IS_NOT_DISTINCT_FROM)) {
      return false;
    }
    List<Set<Integer>> inputIndexes =
        ((RexCall) conjunct).getOperands().stream().map(this::findInputIndexes).toList();
    return inputIndexes.contains(Set.of(0)) && inputIndexes.contains(Set.of(1));
  }

  private Set<Integer> findInputIndexes(RexNode expression) {
    return RexNodes.findFields(List.of(expression)).stream()
        .map(field -> field < leftFields.size() ? 0 : 1)
        .collect(Collectors.toSet());
  }

  /** Returns the output rows for the rows of one input that are in none of {@code pairs}. */
  private LogicalNode selectUnmatchedRows(int inputIndex, LogicalNode pairs) {
    RowScope input = inputIndex == 0 ? left : right;

    List<Expression> nulls =
        Expressions.getTypes(inputIndex == 0 ? rightFields : leftFields).stream()
            .map(Expressions::createNull)
            .toList();
    List<Expression> fields =
        inputIndex == 0
            ? Nodes.concatenate(leftFields, nulls)
            : Nodes.concatenate(nulls, rightFields);
    // Rows that are equal in the fields of a deterministic condition have the same matches.
    List<Expression> keys = new ArrayList<>(input.getDomainColumns());
    RexNodes.findFields(List.of(join.condition())).stream()
        .map(fields::get)
        .filter(Expression::hasColumnIndex)
        .forEach(keys::add);
    Optional.ofNullable(rowIds.get(input)).ifPresent(keys::add);
    LogicalNode matches = pairs.addProject(inputIndex == 0 ? keys : shiftAll(keys));
    List<Expression> columns = Joins.listInputColumns(input.getNode(), matches);
    return Joins.createJoin(
            JoinNode.Type.ANTI,
            input.getNode(),
            matches,
            Joins.createNullSafeEqualities(
                keys, columns.subList(columns.size() - keys.size(), columns.size())))
        .addProject(Nodes.concatenate(fields, input.getDomainColumns()));
  }

  /** An outer join needs its whole condition at once, so each subquery is computed on an input. */
  private void computeSubqueries(
      Map<RexNode, Expression> leftValues, Map<RexNode, Expression> rightValues) {
    for (RexCall subquery :
        RexNodes.findCalls(List.of(join.condition()), Operation.Subquery.class)) {
      List<Integer> fieldIndexes = RexNodes.findFields(List.of(subquery));
      if (fieldIndexes.stream().allMatch(field -> field < leftFields.size())) {
        leftValues.put(
            subquery,
            left.resolveReference(
                subquery, findGuard(subquery, left, field -> field < leftFields.size())));
      } else if (fieldIndexes.stream().allMatch(field -> field >= leftFields.size())) {
        rightValues.put(
            subquery,
            right.resolveReference(
                subquery, findGuard(subquery, right, field -> field >= leftFields.size())));
      } else {
        translator
            .getExpressions()
            .reportErrors(
                subquery.getParserPosition(),
                () -> {
                  throw RelTranslator.createUnsupportedError(
                      "A subquery that reads both inputs of an outer join");
                });
      }
    }
  }

  /**
   * Returns the guard of {@code subquery} from the earlier operands that read only {@code input}.
   */
  private Guard findGuard(RexCall subquery, RowScope input, Predicate<Integer> isInputField) {
    Guard guard = Guard.NONE;
    RexNode node = join.condition();
    while (translator.getSqlVersion() > SqlVersions.INITIAL && node instanceof RexCall call) {
      List<RexNode> enclosingOperands =
          call.getOperands().stream()
              .filter(operand -> !RexNodes.findNodes(List.of(operand), subquery::equals).isEmpty())
              .toList();
      if (enclosingOperands.size() != 1) {
        break;
      }
      node = enclosingOperands.getFirst();
      int count = call.getOperands().indexOf(node);
      List<Expression> earlierOperands = new ArrayList<>();
      for (RexNode operand : call.getOperands().subList(0, count)) {
        if (!RelTranslator.hasSubquery(operand)
            && RexNodes.findFields(List.of(operand)).stream().allMatch(isInputField)) {
          earlierOperands.add(input.translateExpression(operand));
        } else {
          // The substitute lets every row reach the subquery.
          earlierOperands.add(
              call.isA(SqlKind.CASE) && earlierOperands.size() == count - 1
                  ? Expressions.TRUE
                  : Expressions.createNull(Expressions.BOOLEAN));
        }
      }
      guard = guard.enterOperand(call.getKind(), earlierOperands);
    }
    return guard;
  }

  private Expression shiftRight(Expression expression) {
    return Expressions.remapColumns(expression, column -> column + left.getNode().getColumnCount());
  }

  private List<Expression> shiftAll(List<Expression> expressions) {
    return expressions.stream().map(this::shiftRight).toList();
  }
}
