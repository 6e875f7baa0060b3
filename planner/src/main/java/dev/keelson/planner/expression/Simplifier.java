package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.planner.logical.TimeShift;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.SqlVersions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Folds constants with the kernels themselves, and normalizes disjunctions. */
public final class Simplifier {
  /** A call whose value is this much larger than the call stays in the plan; each task folds it. */
  private static final int MAX_FOLDING_GROWTH_BYTES = 1 << 10;

  private Simplifier() {}

  public static Expression simplifyExpression(Expression original) {
    Expression expression = Expressions.mapArguments(original, Simplifier::simplifyExpression);
    // A literal cannot hold the negative zero that SIGNED_ZERO returns.
    if (!expression.hasCall() || Expressions.isCall(expression, BuiltInScalar.SIGNED_ZERO)) {
      return expression;
    }
    if (Expressions.getArguments(expression).stream().allMatch(Expression::hasLiteral)) {
      return Expressions.isDeterministic(expression) ? foldConstant(expression) : expression;
    }
    if (Predicates.isComparison(expression)) {
      return removeInstantCast(expression);
    }
    return Expressions.isCall(expression, BuiltInScalar.OR)
            && Expressions.isDeterministic(expression)
        ? factorDisjunction(Expressions.splitOperands(expression, BuiltInScalar.OR))
        : expression;
  }

  /**
   * In UTC a TIMESTAMP and an instant have the same stored value. Converting a constant instant
   * instead of a TIMESTAMP column lets a scan use the column's statistics.
   */
  private static Expression removeInstantCast(Expression comparison) {
    TypeDescriptor timestamp = TypeCodec.encodeType(DataType.TIMESTAMP);
    Predicate<Expression> isInstantCast =
        operand ->
            Expressions.isCall(operand, BuiltInScalar.CAST)
                && operand.getCall().getSqlVersion() > SqlVersions.INITIAL
                && TimeShift.isTimestamp(operand)
                && operand.getCall().getArguments(0).getType().equals(timestamp);
    return Expressions.getArguments(comparison).stream()
            .allMatch(isInstantCast.or(Expression::hasLiteral))
        ? Expressions.mapArguments(
            comparison,
            operand ->
                operand.hasLiteral()
                    ? operand.toBuilder().setType(timestamp).build()
                    : operand.getCall().getArguments(0))
        : comparison;
  }

  /** Keeps a call that fails, because its error must occur only if a row reaches it. */
  private static Expression foldConstant(Expression expression) {
    try {
      return new ExpressionCompiler(Simplifier.class.getClassLoader())
          .evaluateConstant(expression)
          .map(value -> Expressions.createLiteral(value, expression.getType()))
          .filter(
              literal ->
                  literal.getSerializedSize()
                      <= expression.getSerializedSize() + MAX_FOLDING_GROWTH_BYTES)
          .orElse(expression);
    } catch (KeelsonException _) {
      // Validation reports an unsupported call, with its position.
      return expression;
    }
  }

  /** Rewrites {@code (a AND b) OR (a AND c)} to {@code a AND (b OR c)}, which exposes join keys. */
  private static Expression factorDisjunction(List<Expression> disjuncts) {
    List<Expression> common =
        Predicates.findCommonConjuncts(
            disjuncts.stream().map(Expressions::splitConjuncts).toList());
    List<Expression> remainders = new ArrayList<>();
    for (Expression disjunct : disjuncts) {
      List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(disjunct));
      conjuncts.removeAll(common);
      remainders.add(Expressions.combineConjuncts(conjuncts));
    }
    if (!remainders.contains(Expressions.TRUE)) {
      common.add(mergeEqualities(remainders));
    }
    return Expressions.combineConjuncts(common);
  }

  /** Rewrites {@code x = 1 OR x = 2} to {@code x IN (1, 2)}. */
  private static Expression mergeEqualities(List<Expression> disjuncts) {
    // Maps an operand to its candidates, and any other disjunct to no candidates.
    record Term(Expression expression, boolean isOperand) {}
    Map<Term, List<Expression>> terms = new LinkedHashMap<>();
    for (Expression disjunct : disjuncts) {
      List<Expression> arguments = Expressions.getArguments(disjunct);
      if ((Expressions.isCall(disjunct, BuiltInScalar.EQUAL)
              || Expressions.isCall(disjunct, BuiltInScalar.IN))
          && arguments.stream().skip(1).allMatch(Expression::hasLiteral)) {
        terms
            .computeIfAbsent(
                new Term(arguments.getFirst(), true),
                term -> new ArrayList<>(List.of(term.expression())))
            .addAll(arguments.subList(1, arguments.size()));
      } else {
        terms.put(new Term(disjunct, false), List.of());
      }
    }
    List<Expression> merged = new ArrayList<>();
    terms.forEach(
        (term, arguments) ->
            merged.add(
                term.isOperand()
                    ? Expressions.createCall(
                        arguments.size() == 2 ? BuiltInScalar.EQUAL : BuiltInScalar.IN,
                        Expressions.BOOLEAN,
                        arguments)
                    : term.expression()));
    return Expressions.combineDisjuncts(merged);
  }
}
