package dev.keelson.planner.expression;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Folds constants with the kernels themselves, and normalizes disjunctions. */
final class Simplifier {
  private Simplifier() {}

  static Expression simplifyExpression(Expression original) {
    Expression expression = Expressions.mapArguments(original, Simplifier::simplifyExpression);
    if (!expression.hasCall()) {
      return expression;
    }
    if (Expressions.getArguments(expression).stream().allMatch(Expression::hasLiteral)) {
      return Expressions.isDeterministic(expression) ? foldConstant(expression) : expression;
    }
    return Expressions.isCall(expression, "or") && Expressions.isDeterministic(expression)
        ? factorDisjunction(Expressions.splitOperands(expression, "or"))
        : expression;
  }

  private static Expression foldConstant(Expression expression) {
    Column column;
    try {
      column =
          new ExpressionCompiler(Simplifier.class.getClassLoader())
              .compileProjection(List.of(expression))
              .projectRows(new RowBatch(1))
              .getColumn(0);
    } catch (KeelsonException e) {
      // An error such as division by zero must occur only if a row reaches the expression.
      return expression;
    }
    if (column.isNull(0)) {
      return Expressions.createNull(expression.getType());
    }
    Literal.Builder literal = Literal.newBuilder();
    switch (column) {
      case LongColumn longs -> literal.setLongValue(longs.getValues()[0]);
      case BytesColumn bytes -> literal.setBytesValue(ByteString.copyFrom(bytes.getBytes(0)));
      case Int128Column _ -> {
        Object value = ColumnValues.getObject(Coercions.getType(expression), column, 0);
        BigDecimal decimal = (BigDecimal) Objects.requireNonNull(value);
        literal.setBytesValue(ByteString.copyFrom(decimal.unscaledValue().toByteArray()));
      }
    }
    return Expressions.createLiteral(literal.build(), expression.getType());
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
      if ((Expressions.isCall(disjunct, "equal") || Expressions.isCall(disjunct, "in"))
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
                        arguments.size() == 2 ? "equal" : "in", Expressions.BOOLEAN, arguments)
                    : term.expression()));
    return Expressions.combineDisjuncts(merged);
  }
}
