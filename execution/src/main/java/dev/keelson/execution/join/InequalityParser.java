package dev.keelson.execution.join;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.DataType;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.execution.expression.function.FunctionLibrary;
import dev.keelson.execution.join.JoinInequality.Operand;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Finds the {@link JoinInequality} values that a conjunct of a join's condition implies. */
record InequalityParser(IntPredicate isProbeColumn) {
  /** The inputs that an expression reads. A nondeterministic call counts as reading both. */
  enum Inputs {
    NONE,
    PROBE,
    BUILD,
    BOTH;

    Inputs addInputs(Inputs other) {
      if (this == NONE || this == other) {
        return other;
      }
      return other == NONE ? this : BOTH;
    }

    boolean isOneInput() {
      return this == PROBE || this == BUILD;
    }
  }

  /** {@code smaller < greater}, or {@code smaller <= greater}. */
  record Comparison(Operand smaller, Operand greater, boolean isStrict) {}

  List<JoinInequality> parseConjunct(Expression conjunct) {
    List<Expression> pairTerms = new ArrayList<>();
    List<Expression> exemptions = new ArrayList<>();
    for (Expression disjunct : listDisjuncts(conjunct)) {
      (findInputs(disjunct).isOneInput() ? exemptions : pairTerms).add(disjunct);
    }
    if (pairTerms.size() != 1) {
      return List.of();
    }
    return ExpressionCompiler.listConjuncts(pairTerms.getFirst()).stream()
        .flatMap(this::listComparisons)
        .flatMap(comparison -> createInequality(comparison, exemptions).stream())
        .toList();
  }

  private Stream<Comparison> listComparisons(Expression condition) {
    return parseComparison(condition, false)
        .map(
            found ->
                Stream.concat(Stream.of(found), new DifferenceBounds(this).deriveBounds(found)))
        .orElseGet(() -> PrefixBounds.deriveBounds(condition));
  }

  /** Returns conditions of which one is true wherever {@code condition} is. */
  private static List<Expression> listDisjuncts(Expression condition) {
    return BuiltInScalar.getFunction(condition.getCall()) == BuiltInScalar.OR
        ? condition.getCall().getArgumentsList().stream()
            .flatMap(term -> listDisjuncts(term).stream())
            .toList()
        : List.of(condition);
  }

  private Optional<Comparison> parseComparison(Expression condition, boolean isNegated) {
    List<Expression> operands = condition.getCall().getArgumentsList();
    BuiltInScalar function = BuiltInScalar.getFunction(condition.getCall());
    boolean isStrict =
        isNegated != (function == BuiltInScalar.LESS || function == BuiltInScalar.GREATER);
    return switch (function) {
      case LESS, LESS_OR_EQUAL ->
          createComparison(isNegated ? operands.reversed() : operands, isStrict);
      case GREATER, GREATER_OR_EQUAL ->
          createComparison(isNegated ? operands : operands.reversed(), isStrict);
      case NOT -> parseComparison(operands.getFirst(), !isNegated);
      // It differs from the ordinary comparison only in being false for NaN.
      case IEEE_COMPARE ->
          !isNegated
                  && operands.getFirst().getLiteral().getBytesValue().toStringUtf8().startsWith("<")
                  && TypeCodec.decodeType(operands.getLast().getType()).isFloatingPoint()
              ? createComparison(operands.subList(1, 3), false)
              : Optional.empty();
      default -> Optional.empty();
    };
  }

  private Optional<Comparison> createComparison(List<Expression> operands, boolean isStrict) {
    return Optional.of(
        new Comparison(
            parseOperand(operands.getFirst()), parseOperand(operands.getLast()), isStrict));
  }

  /** In {@code time <= COALESCE(valid_to, time)}, a NULL exempts its row. */
  private Operand parseOperand(Expression value) {
    if (BuiltInScalar.getFunction(value.getCall()) == BuiltInScalar.COALESCE
        && findInputs(value) == Inputs.BOTH) {
      Expression first = value.getCall().getArguments(0);
      if (findInputs(first).isOneInput()) {
        return new Operand(
            first, Optional.of(createCall(BuiltInScalar.IS_NULL, DataType.BOOLEAN, first)));
      }
    }
    return new Operand(value);
  }

  private Optional<JoinInequality> createInequality(
      Comparison comparison, List<Expression> exemptions) {
    Inputs smallerInputs = findInputs(comparison.smaller.value());
    Inputs greaterInputs = findInputs(comparison.greater.value());
    if (!smallerInputs.isOneInput()
        || !greaterInputs.isOneInput()
        || smallerInputs == greaterInputs) {
      return Optional.empty();
    }
    Operand smaller = addExemptions(comparison.smaller, exemptions);
    Operand greater = addExemptions(comparison.greater, exemptions);
    return Optional.of(
        smallerInputs == Inputs.BUILD
            ? new JoinInequality(greater, smaller, true, comparison.isStrict)
            : new JoinInequality(smaller, greater, false, comparison.isStrict));
  }

  /** Adds those of {@code exemptions} that read the input of {@code operand}. */
  private Operand addExemptions(Operand operand, List<Expression> exemptions) {
    return new Operand(
        operand.value(),
        Stream.concat(operand.exemption().stream(), exemptions.stream())
            .filter(exemption -> findInputs(exemption) == findInputs(operand.value()))
            .reduce((left, right) -> createCall(BuiltInScalar.OR, DataType.BOOLEAN, left, right)));
  }

  Inputs findInputs(Expression value) {
    if (value.hasColumnIndex()) {
      return isProbeColumn.test(value.getColumnIndex()) ? Inputs.PROBE : Inputs.BUILD;
    }
    Inputs inputs = FunctionLibrary.isDeterministic(value.getCall()) ? Inputs.NONE : Inputs.BOTH;
    for (Expression argument : value.getCall().getArgumentsList()) {
      inputs = inputs.addInputs(findInputs(argument));
    }
    return inputs;
  }

  static Expression createString(ByteString bytes) {
    return Expression.newBuilder()
        .setType(TypeCodec.encodeType(DataType.VARCHAR))
        .setLiteral(Literal.newBuilder().setBytesValue(bytes))
        .build();
  }

  static Expression createCall(BuiltInScalar function, DataType type, Expression... arguments) {
    return Expression.newBuilder()
        .setType(TypeCodec.encodeType(type))
        .setCall(
            Call.newBuilder()
                .setFunctionName(function.getPlanName())
                .addAllArguments(List.of(arguments)))
        .build();
  }
}
