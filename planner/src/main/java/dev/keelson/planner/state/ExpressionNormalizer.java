package dev.keelson.planner.state;

import dev.keelson.planner.expression.Simplifier;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Gives equivalent expressions one form before two plans are compared. It starts with the planner's
 * own {@link Simplifier}, so a new rule there also applies to the plans of earlier releases. Each
 * rewrite keeps the value of its expression for every row, including rows with NULL.
 */
final class ExpressionNormalizer {
  /** The expansion of IN repeats its operand, so this bounds the growth of nested calls. */
  private static final int MAX_EXPANSION_BYTES = 16 << 10;

  private ExpressionNormalizer() {}

  static StreamPlan normalizePlan(StreamPlan plan) {
    return new PlanRewriter(ExpressionNormalizer::normalizeExpression, UnaryOperator.identity())
        .rewritePlan(plan);
  }

  private static Expression normalizeExpression(Expression expression) {
    return normalizeCalls(
        PlanRewriter.rewriteCalls(
            Simplifier.simplifyExpression(expression), ExpressionNormalizer::restoreDecimalCast));
  }

  /** Skips the bodies of TRY and lambdas, as the state descriptions that e39a200f stored do. */
  private static Expression normalizeCalls(Expression expression) {
    return expression.hasCall()
        ? normalizeCall(Expressions.mapArguments(expression, ExpressionNormalizer::normalizeCalls))
        : expression;
  }

  /** Earlier plans have a CAST here. The change trino-decimal-casts covers the last digit. */
  private static Expression restoreDecimalCast(Expression call) {
    List<Expression> arguments = Expressions.getArguments(call);
    return Expressions.isCall(call, BuiltInScalar.IEEE_MATH)
            && arguments.getFirst().equals(Expressions.createString("decimal"))
        ? Expressions.createCast(arguments.getLast(), call.getType())
        : call;
  }

  /** Returns whether the value of {@code call} is the same for each order of its arguments. */
  static boolean isCommutative(Expression call) {
    return switch (BuiltInScalar.getFunction(call.getCall())) {
      case AND, OR, EQUAL, NOT_EQUAL, IS_DISTINCT_FROM, ADD, MULTIPLY -> true;
      default -> false;
    };
  }

  private static Expression normalizeCall(Expression call) {
    List<Expression> arguments = Expressions.getArguments(call);
    return switch (BuiltInScalar.getFunction(call.getCall())) {
      case GREATER -> createCondition(BuiltInScalar.LESS, arguments.reversed());
      case GREATER_OR_EQUAL -> createCondition(BuiltInScalar.LESS_OR_EQUAL, arguments.reversed());
      case AND -> Expressions.combineConjuncts(Expressions.splitConjuncts(call));
      case OR -> Expressions.combineDisjuncts(Expressions.splitOperands(call, BuiltInScalar.OR));
      case NOT -> negateCondition(arguments.getFirst());
      case IN -> expandList(call);
      case CAST ->
          arguments.getFirst().getType().equals(call.getType()) ? arguments.getFirst() : call;
      default -> call;
    };
  }

  private static Expression expandList(Expression call) {
    List<Expression> arguments = Expressions.getArguments(call);
    Expression operand = arguments.getFirst();
    if ((long) operand.getSerializedSize() * arguments.size() > MAX_EXPANSION_BYTES) {
      return call;
    }
    return Expressions.combineDisjuncts(
        arguments.stream()
            .skip(1)
            .map(candidate -> createCondition(BuiltInScalar.EQUAL, List.of(operand, candidate)))
            .toList());
  }

  private static Expression negateCondition(Expression condition) {
    List<Expression> arguments = Expressions.getArguments(condition);
    return switch (BuiltInScalar.getFunction(condition.getCall())) {
      case NOT -> arguments.getFirst();
      case EQUAL -> createCondition(BuiltInScalar.NOT_EQUAL, arguments);
      case NOT_EQUAL -> createCondition(BuiltInScalar.EQUAL, arguments);
      case IS_NULL -> createCondition(BuiltInScalar.IS_NOT_NULL, arguments);
      case IS_NOT_NULL -> createCondition(BuiltInScalar.IS_NULL, arguments);
      case AND -> Expressions.combineDisjuncts(negateAll(arguments));
      case OR -> Expressions.combineConjuncts(negateAll(arguments));
      default -> createCondition(BuiltInScalar.NOT, List.of(condition));
    };
  }

  private static List<Expression> negateAll(List<Expression> conditions) {
    return conditions.stream().map(ExpressionNormalizer::negateCondition).toList();
  }

  private static Expression createCondition(BuiltInScalar function, List<Expression> arguments) {
    return Expressions.createCall(function, Expressions.BOOLEAN, arguments);
  }
}
