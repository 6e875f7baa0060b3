package dev.keelson.planner.sql;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.JoinComparison;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.NearestMatches;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Translates the condition of an ASOF JOIN. */
final class AsOfJoins {
  private AsOfJoins() {}

  /** Returns a join that pairs each left row only with its nearest match. It emits all columns. */
  static LogicalNode createJoin(
      JoinNode.Type type, LogicalNode left, LogicalNode right, List<Expression> conditions) {
    int leftCount = left.getColumnCount();
    List<Expression> rightFilters = new ArrayList<>();
    List<Expression> rightKeys = new ArrayList<>();
    List<JoinComparison> comparisons = new ArrayList<>();
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct :
        Expressions.splitConjuncts(Expressions.combineConjuncts(conditions))) {
      if (!Expressions.isDeterministic(conjunct)) {
        throw RelTranslator.createUnsupportedError("A nondeterministic condition of ASOF JOIN");
      }
      if (readsOnlyRight(conjunct, leftCount)) {
        rightFilters.add(Expressions.remapColumns(conjunct, column -> column - leftCount));
        continue;
      }
      conjuncts.add(conjunct);
      Optional<JoinComparison> comparison = JoinComparison.parseConjunct(conjunct, leftCount);
      comparison.ifPresent(comparisons::add);
      if (comparison.isEmpty() && Expressions.findColumns(conjunct).length() > leftCount) {
        rightKeys.add(
            findRightKey(conjunct, leftCount).orElseThrow(AsOfJoins::createConditionError));
      }
    }
    if (comparisons.size() != 1) {
      throw createConditionError();
    }
    return new NearestMatches(comparisons.getFirst(), rightKeys, List.of(), 1, false)
        .restrictJoin(Joins.createJoin(type, left, right.addFilter(rightFilters), conjuncts));
  }

  private static Optional<Expression> findRightKey(Expression conjunct, int leftCount) {
    boolean isNegated = Expressions.isCall(conjunct, BuiltInScalar.NOT);
    Expression call = isNegated ? Expressions.getArguments(conjunct).getFirst() : conjunct;
    List<Expression> operands = Expressions.getArguments(call);
    return Expressions.isCall(
                call, isNegated ? BuiltInScalar.IS_DISTINCT_FROM : BuiltInScalar.EQUAL)
            && operands.stream()
                .anyMatch(operand -> Expressions.findColumns(operand).length() <= leftCount)
        ? operands.stream().filter(operand -> readsOnlyRight(operand, leftCount)).findFirst()
        : Optional.empty();
  }

  private static boolean readsOnlyRight(Expression value, int leftCount) {
    return Expressions.findColumns(value).nextSetBit(0) >= leftCount;
  }

  private static KeelsonException createConditionError() {
    return new KeelsonException(
        ErrorCode.INVALID_SQL,
        "The condition of ASOF JOIN must compare the two inputs exactly once with <, <=, > or >=, and otherwise only with = or IS NOT DISTINCT FROM");
  }
}
