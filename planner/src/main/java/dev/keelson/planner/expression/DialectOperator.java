package dev.keelson.planner.expression;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.FunctionProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSpecialOperator;

/** A call whose types a dialect has already resolved, so that it needs only its translation. */
public final class DialectOperator extends SqlSpecialOperator {
  /** Gives its first operand another type with the same stored values. */
  public static final SqlOperator RETYPE =
      new DialectOperator(
          "RETYPE", true, (type, operands) -> retypeValue(operands.getFirst(), type));

  /** An instant, and the zone of each row for the functions that read it. */
  public static final SqlOperator WITH_ZONE =
      new DialectOperator("WITH_ZONE", true, (_, operands) -> operands.getFirst());

  /** The serialized form of its operand, whose leaves are literals and {@link #CLOSURE_COLUMN}s. */
  public static final SqlOperator CLOSURE =
      new DialectOperator(
          "CLOSURE",
          true,
          (type, operands) ->
              Expressions.createLiteral(
                  Literal.newBuilder().setBytesValue(operands.getFirst().toByteString()).build(),
                  type));

  /** The parameter or captured value with the index in its operand. */
  public static final SqlOperator CLOSURE_COLUMN =
      new DialectOperator(
          "CLOSURE_COLUMN",
          true,
          (type, operands) ->
              Expressions.createColumn(
                  (int) operands.getFirst().getLiteral().getLongValue(), type));

  private final boolean isDeterministic;
  private final BiFunction<TypeDescriptor, List<Expression>, Expression> translation;

  private DialectOperator(
      String name,
      boolean isDeterministic,
      BiFunction<TypeDescriptor, List<Expression>, Expression> translation) {
    super("$" + name, SqlKind.OTHER_FUNCTION);
    this.isDeterministic = isDeterministic;
    this.translation = translation;
  }

  /** Returns the operator that passes its operands to the kernel of {@code function}. */
  public static SqlOperator createOperator(BuiltInScalar function) {
    return new DialectOperator(
        function.name(),
        !function.hasProperty(FunctionProperty.NONDETERMINISTIC),
        (type, operands) ->
            function == BuiltInScalar.CAST
                ? Expressions.createCast(operands.getFirst(), type)
                : Expressions.createCall(function, type, operands));
  }

  @Override
  public boolean isDeterministic() {
    return isDeterministic;
  }

  /** The translation of DECIMAL arithmetic may have fewer digits than its operand's type. */
  Expression translateCall(RexCall call, List<Expression> arguments) {
    List<Expression> operands = new ArrayList<>();
    call.getOperands()
        .forEach(
            operand ->
                operands.add(
                    Expressions.createCast(
                        arguments.get(operands.size()),
                        TypeMapping.toDescriptor(operand.getType()))));
    return translation.apply(TypeMapping.toDescriptor(call.getType()), operands);
  }

  private static Expression retypeValue(Expression value, TypeDescriptor type) {
    return value.hasLiteral()
        ? value.toBuilder().setType(type).build()
        : Expressions.createCast(value, type);
  }
}
