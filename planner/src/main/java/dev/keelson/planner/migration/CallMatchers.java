package dev.keelson.planner.migration;

import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The predicates from which {@link SqlChanges} builds its entries. */
final class CallMatchers {
  private CallMatchers() {}

  static Predicate<Expression> matchFunction(BuiltInScalar... functions) {
    return call -> List.of(functions).contains(BuiltInScalar.getFunction(call.getCall()));
  }

  static Predicate<Expression> matchType(TypeKind... kinds) {
    return expression -> List.of(kinds).contains(Expressions.getTypeKind(expression.getType()));
  }

  static Predicate<Expression> matchArgument(int index, Predicate<Expression> isSelected) {
    return call ->
        index < call.getCall().getArgumentsCount()
            && isSelected.test(call.getCall().getArguments(index));
  }

  /** Matches a call whose argument {@code index} contains {@code regex}, or is not a literal. */
  static Predicate<Expression> matchText(int index, String regex) {
    return matchText(index, Pattern.compile(regex).asPredicate());
  }

  static Predicate<Expression> matchText(int index, Predicate<String> isSelected) {
    return matchArgument(
        index,
        text ->
            !text.hasLiteral()
                || isSelected.test(text.getLiteral().getBytesValue().toStringUtf8()));
  }

  /** Matches a call whose argument {@code index} is selected, or is not a literal. */
  static Predicate<Expression> matchNumber(int index, LongPredicate isSelected) {
    return matchArgument(
        index,
        number -> !number.hasLiteral() || isSelected.test(number.getLiteral().getLongValue()));
  }

  static Predicate<WindowCall> matchAggregate(BuiltInAggregate... functions) {
    return call -> List.of(functions).contains(BuiltInAggregate.getFunction(call.getFunction()));
  }

  static Predicate<WindowCall> matchArgumentType(TypeKind... kinds) {
    return call ->
        call.getFunction().getArgumentTypesList().stream()
            .map(Expressions::getTypeKind)
            .anyMatch(List.of(kinds)::contains);
  }
}
