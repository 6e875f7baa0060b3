package dev.keelson.planner.sql;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.sql.Domain.OuterColumn;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;

/** Translates one join. Within a correlated subquery, its inputs also match on the domain. */
final class JoinTranslator {
  private final RelTranslator translator;
  private final Join join;
  private final JoinNode.Type type;
  private final Domain domain;
  private final Domain rightDomain;
  private final int leftFieldCount;
  private final RowScope left;
  private final RowScope right;
  private final List<Expression> leftFields;
  private final List<Expression> rightFields;

  JoinTranslator(RelTranslator translator, Join join, Domain domain) {
    this.translator = translator;
    this.join = join;
    this.type = translateType(join.getJoinType());
    this.domain = domain;
    boolean rightNeedsDomain =
        Joins.emitsUnmatchedRows(type, 1)
            || Domain.isCorrelated(join.getRight())
            || RelTranslator.hasSubquery(join.getCondition());
    this.rightDomain = rightNeedsDomain ? domain : Domain.createEmpty();
    this.leftFieldCount = join.getLeft().getRowType().getFieldCount();
    this.left = translator.createScope(join.getLeft(), domain);
    this.leftFields = left.getNode().getColumns().subList(0, leftFieldCount);

    LogicalNode rightNode = translator.translateRelation(join.getRight(), rightDomain);
    List<Expression> rightColumns = rightNode.getColumns();
    this.rightFields = rightColumns.subList(0, join.getRight().getRowType().getFieldCount());
    // The condition numbers the right fields after the left ones.
    this.right =
        new RowScope(
            translator,
            rightNode,
            rightDomain,
            Nodes.concatenate(leftFields, rightFields),
            rightDomain.getDomainColumns(rightColumns));
  }

  static JoinNode.Type translateType(JoinRelType type) {
    return switch (type) {
      case INNER, LEFT, RIGHT, FULL -> JoinNode.Type.valueOf(type.name());
      default -> throw RelTranslator.createUnsupportedError(type + " JOIN");
    };
  }

  LogicalNode translateJoin() {
    Map<RexSubQuery, Expression> leftValues = new LinkedHashMap<>();
    Map<RexSubQuery, Expression> rightValues = new LinkedHashMap<>();
    if (type != JoinNode.Type.INNER) {
      computeSubqueries(leftValues, rightValues);
    }
    List<Expression> fields = Nodes.concatenate(leftFields, shiftAll(rightFields));
    List<Expression> rightDomainColumns = shiftAll(right.getDomainColumns());
    List<Expression> conjuncts =
        new ArrayList<>(
            Joins.createNullSafeEqualities(rightDomainColumns, left.getDomainColumns()));
    LogicalNode innerJoin =
        Joins.createJoin(JoinNode.Type.INNER, left.getNode(), right.getNode(), conjuncts);
    RowScope scope = new RowScope(translator, innerJoin, domain, fields, left.getDomainColumns());
    if (type == JoinNode.Type.INNER) {
      translator.applyConjuncts(scope, RelOptUtil.conjunctions(join.getCondition()));
      return scope.projectRow(fields);
    }

    leftValues.forEach(scope::putComputedValue);
    rightValues.forEach((subquery, value) -> scope.putComputedValue(subquery, shiftRight(value)));
    conjuncts.add(scope.translateExpression(join.getCondition()));
    List<Expression> outputs = new ArrayList<>(fields);
    for (int index = 0; index < domain.columns().size(); index++) {
      Expression column = left.getDomainColumns().get(index);
      outputs.add(
          Joins.emitsUnmatchedRows(type, 1)
              ? Expressions.createCall(
                  "coalesce", column.getType(), column, rightDomainColumns.get(index))
              : column);
    }
    return Joins.createJoin(type, left.getNode(), right.getNode(), conjuncts).addProject(outputs);
  }

  /** An outer join needs its whole condition at once, so each subquery is computed on an input. */
  private void computeSubqueries(
      Map<RexSubQuery, Expression> leftValues, Map<RexSubQuery, Expression> rightValues) {
    join.getCondition()
        .accept(
            new RexShuttle() {
              @Override
              public RexNode visitSubQuery(RexSubQuery subquery) {
                List<Integer> fieldIndexes = findFields(subquery);
                if (fieldIndexes.stream().allMatch(field -> field < leftFieldCount)) {
                  leftValues.put(subquery, left.resolveReference(subquery));
                } else if (fieldIndexes.stream().allMatch(field -> field >= leftFieldCount)) {
                  rightValues.put(subquery, right.resolveReference(subquery));
                } else {
                  throw RelTranslator.createUnsupportedError(
                      "A subquery that reads both inputs of an outer join");
                }
                return subquery;
              }
            });
  }

  private List<Integer> findFields(RexSubQuery subquery) {
    return IntStream.concat(
            RelOptUtil.InputFinder.bits(subquery).asList().stream().mapToInt(Integer::intValue),
            Domain.findOuterColumns(subquery).stream()
                .filter(column -> !domain.columns().contains(column))
                .mapToInt(OuterColumn::fieldIndex))
        .boxed()
        .toList();
  }

  private Expression shiftRight(Expression expression) {
    return Expressions.remapColumns(expression, column -> column + left.getNode().getColumnCount());
  }

  private List<Expression> shiftAll(List<Expression> expressions) {
    return expressions.stream().map(this::shiftRight).toList();
  }
}
