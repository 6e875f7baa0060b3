package dev.keelson.planner.optimizer;

import dev.keelson.execution.expression.function.FunctionLibrary;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.SqlVersions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** Turns the equalities between a join's inputs into hash keys. */
final class JoinKeys {
  /** Two expressions that a conjunct requires to be equal. */
  record Equality(Expression left, Expression right, boolean matchesNulls) {
    static Optional<Equality> parseConjunct(Expression conjunct) {
      boolean isNegated = Expressions.isCall(conjunct, BuiltInScalar.NOT);
      Expression call = isNegated ? Expressions.getArguments(conjunct).getFirst() : conjunct;
      List<Expression> operands = Expressions.getArguments(call);
      return Expressions.isCall(
                  call, isNegated ? BuiltInScalar.IS_DISTINCT_FROM : BuiltInScalar.EQUAL)
              && canEvaluatePerRow(call)
          ? Optional.of(new Equality(operands.getFirst(), operands.getLast(), isNegated))
          : Optional.empty();
    }

    Equality swapOperands() {
      return new Equality(right, left, matchesNulls);
    }
  }

  private JoinKeys() {}

  static void extractKeys(LogicalNode node) {
    LogicalNode probe = node.getInput(0);
    LogicalNode build = node.getInput(1);
    int probeCount = probe.getColumnCount();
    List<Expression> probeColumns = probe.getColumns();
    List<Expression> buildColumns = build.getColumns();
    JoinNode original = node.getOperator().getJoin();
    JoinNode.Builder join = JoinNode.newBuilder().setType(original.getType());
    List<Expression> residual = new ArrayList<>();
    List<Expression> conjuncts = Joins.listConjuncts(node);
    boolean hasDeterministicKey =
        hasKey(conjuncts.stream().filter(Expressions::isDeterministic).toList(), probeCount);
    for (Expression conjunct : conjuncts) {
      Optional<Equality> key = findKey(conjunct, probeCount);
      if (!Expressions.isDeterministic(conjunct)) {
        // A Java function may fail for the rows that another key excludes.
        key =
            hasDeterministicKey || join.getProbeKeyColumnsCount() > 0
                ? Optional.empty()
                : key.map(equality -> moveGuardsIntoKey(equality, residual, probeCount));
      }
      if (key.isEmpty()) {
        residual.add(conjunct);
        continue;
      }
      Expression buildKey =
          Expressions.remapColumns(key.get().right(), column -> column - probeCount);
      join.addProbeKeyColumns(Expressions.findOrAddValue(probeColumns, key.get().left()))
          .addBuildKeyColumns(Expressions.findOrAddValue(buildColumns, buildKey))
          .addNullsMatch(key.get().matchesNulls());
    }
    IntUnaryOperator shift =
        column -> column < probeCount ? column : column - probeCount + probeColumns.size();
    original
        .getOutputColumnsList()
        .forEach(column -> join.addOutputColumns(shift.applyAsInt(column)));
    if (!residual.isEmpty()) {
      join.setResidualCondition(
          Expressions.remapColumns(Expressions.combineConjuncts(residual), shift));
    }
    node.replaceWith(
        Joins.createJoin(join, probe.addProject(probeColumns), build.addProject(buildColumns)));
  }

  /**
   * Returns {@code key} with operands that are NULL, and not evaluated, for the rows that a
   * conjunct of {@code residual} on their input excludes. Removes the conjuncts that the result
   * implies.
   */
  private static Equality moveGuardsIntoKey(
      Equality key, List<Expression> residual, int probeCount) {
    List<Expression> probeGuards = new ArrayList<>();
    List<Expression> buildGuards = new ArrayList<>();
    boolean followsPairCondition = false;
    for (Expression conjunct : List.copyOf(residual)) {
      BitSet columns = Expressions.findColumns(conjunct);
      boolean readsOnlyProbe = columns.length() <= probeCount;
      if ((!readsOnlyProbe && columns.nextSetBit(0) < probeCount) || !canEvaluatePerRow(conjunct)) {
        followsPairCondition = true;
      } else if (!followsPairCondition || !Predicates.needsGuard(conjunct)) {
        (readsOnlyProbe ? probeGuards : buildGuards).add(conjunct);
        if (!key.matchesNulls()) {
          residual.remove(conjunct);
        }
      }
    }
    return new Equality(
        Expressions.maskValue(key.left(), Expressions.combineConjuncts(probeGuards)),
        Expressions.maskValue(key.right(), Expressions.combineConjuncts(buildGuards)),
        key.matchesNulls());
  }

  static boolean hasKey(List<Expression> conjuncts, int probeCount) {
    return conjuncts.stream().anyMatch(conjunct -> findKey(conjunct, probeCount).isPresent());
  }

  /** Returns {@code conjunct} as the equality of a probe key and a build key, if it is one. */
  static Optional<Equality> findKey(Expression conjunct, int probeCount) {
    Optional<Equality> parsed = Equality.parseConjunct(conjunct);
    return parsed
        .filter(equality -> isKey(equality, probeCount))
        .or(() -> parsed.map(Equality::swapOperands).filter(pair -> isKey(pair, probeCount)));
  }

  /**
   * Returns whether {@code value} may be evaluated once per input row instead of once per pair.
   * That holds for a Java function, but not for RAND, with which a condition samples the pairs.
   */
  private static boolean canEvaluatePerRow(Expression value) {
    Call call = value.getCall();
    return (FunctionLibrary.isDeterministic(call)
            || (!call.getClassName().isEmpty() && call.getSqlVersion() > SqlVersions.INITIAL))
        && call.getArgumentsList().stream().allMatch(JoinKeys::canEvaluatePerRow);
  }

  private static boolean isKey(Equality equality, int probeColumnCount) {
    BitSet left = Expressions.findColumns(equality.left());
    BitSet right = Expressions.findColumns(equality.right());
    return !left.isEmpty()
        && left.length() <= probeColumnCount
        && right.nextSetBit(0) >= probeColumnCount;
  }
}
