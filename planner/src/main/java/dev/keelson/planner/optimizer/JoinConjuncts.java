package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Divides a join's condition and the filter on its output among its inputs and itself. */
final class JoinConjuncts {
  private static final Set<BuiltInScalar> NULL_PROPAGATING_FUNCTIONS =
      Set.of(
          BuiltInScalar.ADD,
          BuiltInScalar.SUBTRACT,
          BuiltInScalar.MULTIPLY,
          BuiltInScalar.DIVIDE,
          BuiltInScalar.NEGATE,
          BuiltInScalar.CAST,
          BuiltInScalar.NOT,
          BuiltInScalar.LIKE);

  private final JoinNode join;
  private final int probeColumnCount;
  private final JoinNode.Type type;
  private final Set<Expression> condition;
  private final List<List<Expression>> inputConjuncts =
      List.of(new ArrayList<>(), new ArrayList<>());
  private final List<Expression> remainingConjuncts = new ArrayList<>();

  /** Divides the conjuncts of {@code node} and {@code filter}, which is over its output. */
  JoinConjuncts(LogicalNode node, List<Expression> filter) {
    join = node.getOperator().getJoin();
    probeColumnCount = node.getInput(0).getColumnCount();
    condition = new LinkedHashSet<>(Joins.listConjuncts(node));
    type = strengthenType(filter.stream().map(this::mapToInputs).toList());

    for (Expression original : filter) {
      Expression conjunct = mapToInputs(original);
      if (type == JoinNode.Type.INNER) {
        condition.add(conjunct);
      } else if (readsOnly(conjunct, 0) && !Joins.emitsUnmatchedRows(type, 1)) {
        pushFilter(original, 0);
      } else if (readsOnly(conjunct, 1) && !Joins.emitsUnmatchedRows(type, 0)) {
        pushFilter(original, 1);
      } else {
        remainingConjuncts.add(original);
      }
    }
    for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
      if (!Joins.emitsUnmatchedRows(type, inputIndex)) {
        pushCondition(inputIndex);
      }
    }
    for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
      if (!Joins.emitsUnmatchedRows(type, inputIndex)) {
        copyAcrossEqualities(inputIndex);
      }
    }
  }

  /** Returns the join without keys. */
  JoinNode.Builder buildOperator() {
    JoinNode.Builder result =
        JoinNode.newBuilder().setType(type).addAllOutputColumns(join.getOutputColumnsList());
    return condition.isEmpty()
        ? result
        : result.setResidualCondition(Expressions.combineConjuncts(List.copyOf(condition)));
  }

  /** Returns conjuncts over the columns of one input. */
  List<Expression> getInputConjuncts(int inputIndex) {
    int offset = inputIndex * probeColumnCount;
    return inputConjuncts.get(inputIndex).stream()
        .map(conjunct -> Expressions.remapColumns(conjunct, column -> column - offset))
        .toList();
  }

  /** Returns the conjuncts of the filter that must stay above the join. */
  List<Expression> getRemainingConjuncts() {
    return remainingConjuncts;
  }

  private Expression mapToInputs(Expression conjunct) {
    return Expressions.remapColumns(conjunct, join::getOutputColumns);
  }

  /** An outer join whose padded rows the filter drops does not need to emit them. */
  private JoinNode.Type strengthenType(List<Expression> filter) {
    if (!Joins.canSwapInputs(join.getType())) {
      return join.getType();
    }
    boolean keepsProbe =
        Joins.emitsUnmatchedRows(join.getType(), 0)
            && filter.stream().noneMatch(conjunct -> rejectsNulls(conjunct, 1));
    boolean keepsBuild =
        Joins.emitsUnmatchedRows(join.getType(), 1)
            && filter.stream().noneMatch(conjunct -> rejectsNulls(conjunct, 0));
    if (keepsProbe) {
      return keepsBuild ? JoinNode.Type.FULL : JoinNode.Type.LEFT;
    }
    return keepsBuild ? JoinNode.Type.RIGHT : JoinNode.Type.INNER;
  }

  private boolean rejectsNulls(Expression conjunct, int inputIndex) {
    boolean testsFirstArgument =
        Expressions.isCall(conjunct, BuiltInScalar.IS_NOT_NULL)
            || Expressions.isCall(conjunct, BuiltInScalar.IN);
    return propagatesNull(
        testsFirstArgument ? Expressions.getArguments(conjunct).getFirst() : conjunct, inputIndex);
  }

  /** Returns whether {@code expression} is NULL if all columns of an input are. */
  private boolean propagatesNull(Expression expression, int inputIndex) {
    if (expression.hasColumnIndex()) {
      return readsOnly(expression, inputIndex);
    }
    BuiltInScalar function = BuiltInScalar.getFunction(expression.getCall());
    return (Predicates.isComparison(expression) || NULL_PROPAGATING_FUNCTIONS.contains(function))
        && Expressions.getArguments(expression).stream()
            .anyMatch(argument -> propagatesNull(argument, inputIndex));
  }

  private void pushFilter(Expression original, int inputIndex) {
    Expression conjunct = mapToInputs(original);
    boolean isGuarded =
        Predicates.needsGuard(conjunct)
            && (Joins.isFiltering(type) || !remainingConjuncts.isEmpty());
    inputConjuncts.get(inputIndex).add(isGuarded ? Predicates.tolerateFailure(conjunct) : conjunct);
    if (isGuarded) {
      remainingConjuncts.add(original);
    }
  }

  private void pushCondition(int inputIndex) {
    for (Expression conjunct : List.copyOf(condition)) {
      if (!Expressions.isDeterministic(conjunct)) {
        continue;
      }
      if (readsOnly(conjunct, inputIndex)) {
        boolean needsGuard = Predicates.needsGuard(conjunct);
        inputConjuncts
            .get(inputIndex)
            .add(needsGuard ? Predicates.tolerateFailure(conjunct) : conjunct);
        if (!needsGuard) {
          condition.remove(conjunct);
        }
      } else if (Expressions.isCall(conjunct, BuiltInScalar.OR)
          && !readsOnly(conjunct, 1 - inputIndex)) {
        pushImpliedDisjunction(conjunct, inputIndex);
      }
    }
  }

  /** From {@code (a1 AND b1) OR (a2 AND b2)} follows {@code a1 OR a2}. */
  private void pushImpliedDisjunction(Expression disjunction, int inputIndex) {
    List<Expression> disjuncts = new ArrayList<>();
    for (Expression disjunct : Expressions.splitOperands(disjunction, BuiltInScalar.OR)) {
      disjuncts.add(
          Expressions.combineConjuncts(
              Expressions.splitConjuncts(disjunct).stream()
                  .filter(term -> readsOnly(term, inputIndex) && Predicates.isInfallible(term))
                  .toList()));
    }
    if (!disjuncts.contains(Expressions.TRUE)) {
      inputConjuncts.get(inputIndex).add(Expressions.combineDisjuncts(disjuncts));
    }
  }

  /** From {@code a = b} and {@code a < 5} follows {@code b < 5}. */
  private void copyAcrossEqualities(int inputIndex) {
    for (Expression equality : condition) {
      List<Expression> operands = Expressions.getArguments(equality);
      if (!Expressions.isCall(equality, BuiltInScalar.EQUAL)
          || !operands.stream().allMatch(Expression::hasColumnIndex)) {
        continue;
      }
      int targetIndex = readsOnly(operands.getFirst(), inputIndex) ? 0 : 1;
      Expression target = operands.get(targetIndex);
      Expression source = operands.get(1 - targetIndex);
      for (Expression conjunct : inputConjuncts.get(1 - inputIndex)) {
        if (readsOnly(target, inputIndex)
            && isSimpleComparison(conjunct)
            && Expressions.getArguments(conjunct).getFirst().equals(source)) {
          inputConjuncts.get(inputIndex).add(Expressions.substituteColumns(conjunct, _ -> target));
        }
      }
    }
  }

  /** Returns whether {@code conjunct} compares a column with literals, which cannot fail. */
  private static boolean isSimpleComparison(Expression conjunct) {
    List<Expression> arguments = Expressions.getArguments(conjunct);
    return (Predicates.isComparison(conjunct) || Expressions.isCall(conjunct, BuiltInScalar.IN))
        && arguments.getFirst().hasColumnIndex()
        && arguments.stream().skip(1).allMatch(Expression::hasLiteral);
  }

  private boolean readsOnly(Expression expression, int inputIndex) {
    BitSet columns = Expressions.findColumns(expression);
    return inputIndex == 0
        ? columns.length() <= probeColumnCount
        : columns.previousSetBit(probeColumnCount - 1) < 0;
  }
}
