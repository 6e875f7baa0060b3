package dev.keelson.planner.logical;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.ClosureEvaluator;
import dev.keelson.execution.expression.function.FunctionLibrary;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/** Builds, inspects and rewrites expressions. */
public final class Expressions {
  public static final TypeDescriptor BOOLEAN = TypeCodec.encodeType(DataType.BOOLEAN);
  public static final TypeDescriptor INTEGER = TypeCodec.encodeType(DataType.INTEGER);
  public static final TypeDescriptor BIGINT = TypeCodec.encodeType(DataType.BIGINT);
  public static final TypeDescriptor DOUBLE = TypeCodec.encodeType(DataType.DOUBLE);
  public static final TypeDescriptor VARCHAR = TypeCodec.encodeType(DataType.VARCHAR);
  public static final Expression TRUE = createLiteral(1, BOOLEAN);
  public static final Expression FALSE = createLiteral(0, BOOLEAN);

  private Expressions() {}

  public static Expression createColumn(int columnIndex, TypeDescriptor type) {
    Cancellation.checkInterrupt();
    return Expression.newBuilder().setType(type).setColumnIndex(columnIndex).build();
  }

  public static Expression createLiteral(long value, TypeDescriptor type) {
    return createLiteral(Literal.newBuilder().setLongValue(value).build(), type);
  }

  public static Expression createLiteral(Literal value, TypeDescriptor type) {
    return Expression.newBuilder().setType(type).setLiteral(value).build();
  }

  public static Expression createString(String value) {
    return createLiteral(
        Literal.newBuilder().setBytesValue(ByteString.copyFromUtf8(value)).build(), VARCHAR);
  }

  public static Expression createNull(TypeDescriptor type) {
    return createLiteral(Literal.getDefaultInstance(), type);
  }

  public static Expression createCall(
      BuiltInScalar function, TypeDescriptor type, Expression... arguments) {
    return createCall(function, type, List.of(arguments));
  }

  public static Expression createCall(
      BuiltInScalar function, TypeDescriptor type, List<Expression> arguments) {
    return Expression.newBuilder()
        .setType(type)
        .setCall(
            Call.newBuilder().setFunctionName(function.getPlanName()).addAllArguments(arguments))
        .build();
  }

  public static Expression compareWithInteger(
      BuiltInScalar function, Expression operand, long value) {
    return createCall(function, BOOLEAN, operand, createLiteral(value, operand.getType()));
  }

  /** Returns {@code value} as {@code type}, without a cast if it needs none. */
  public static Expression createCast(Expression value, TypeDescriptor type) {
    if (value.getType().equals(type)) {
      return value;
    }
    return isNull(value) ? createNull(type) : createCall(BuiltInScalar.CAST, type, value);
  }

  /**
   * Returns {@code value} where {@code condition} is true. Elsewhere it is NULL and not evaluated.
   */
  public static Expression maskValue(Expression value, Expression condition) {
    return condition.equals(TRUE)
        ? value
        : createCall(
            BuiltInScalar.CASE, value.getType(), condition, value, createNull(value.getType()));
  }

  public static TypeKind getTypeKind(TypeDescriptor type) {
    return TypeKind.valueOf(type.getKind());
  }

  public static List<TypeDescriptor> getTypes(List<Expression> expressions) {
    return expressions.stream().map(Expression::getType).toList();
  }

  public static boolean isNull(Expression expression) {
    return expression.hasLiteral()
        && expression.getLiteral().getValueCase() == Literal.ValueCase.VALUE_NOT_SET;
  }

  public static boolean isCall(Expression expression, BuiltInScalar function) {
    return BuiltInScalar.getFunction(expression.getCall()) == function;
  }

  /** Returns the arguments of a call, and an empty list for any other expression. */
  public static List<Expression> getArguments(Expression expression) {
    Cancellation.checkInterrupt();
    return expression.getCall().getArgumentsList();
  }

  /** Returns whether every evaluation on the same row gives the same value. */
  public static boolean isDeterministic(Expression expression) {
    if (!expression.hasCall()) {
      return true;
    }
    Call call = expression.getCall();
    return FunctionLibrary.isDeterministic(call)
        && call.getArgumentsList().stream().allMatch(Expressions::isDeterministic);
  }

  /**
   * Returns the index of {@code value} in {@code values}. A new or nondeterministic value is
   * appended.
   */
  public static int findOrAddValue(List<Expression> values, Expression value) {
    if (isDeterministic(value)) {
      return Nodes.findOrAdd(values, value);
    }
    values.add(value);
    return values.size() - 1;
  }

  /** Returns the operands of nested ANDs in order, without those that are the literal TRUE. */
  public static List<Expression> splitConjuncts(Expression condition) {
    return splitOperands(condition, BuiltInScalar.AND).stream()
        .filter(term -> !term.equals(TRUE))
        .toList();
  }

  /** Returns the operands of nested calls of the associative function {@code function}. */
  public static List<Expression> splitOperands(Expression expression, BuiltInScalar function) {
    if (!isCall(expression, function)) {
      return List.of(expression);
    }
    List<Expression> operands = new ArrayList<>();
    getArguments(expression).forEach(term -> operands.addAll(splitOperands(term, function)));
    return operands;
  }

  public static Expression combineConjuncts(List<Expression> conjuncts) {
    return combineTerms(BuiltInScalar.AND, conjuncts, TRUE);
  }

  public static Expression combineDisjuncts(List<Expression> disjuncts) {
    return combineTerms(BuiltInScalar.OR, disjuncts, FALSE);
  }

  private static Expression combineTerms(
      BuiltInScalar function, List<Expression> terms, Expression identity) {
    return switch (terms.size()) {
      case 0 -> identity;
      case 1 -> terms.getFirst();
      default -> createCall(function, BOOLEAN, terms);
    };
  }

  /** Returns the indexes of the columns that {@code expression} reads. */
  public static BitSet findColumns(Expression expression) {
    return findColumns(List.of(expression));
  }

  public static BitSet findColumns(List<Expression> expressions) {
    BitSet columns = new BitSet();
    expressions.forEach(expression -> addColumns(expression, columns));
    return columns;
  }

  private static void addColumns(Expression expression, BitSet columns) {
    if (expression.hasColumnIndex()) {
      columns.set(expression.getColumnIndex());
    }
    getArguments(expression).forEach(argument -> addColumns(argument, columns));
  }

  /** Replaces each column reference by the expression that {@code replacements} gives for it. */
  public static Expression substituteColumns(
      Expression expression, IntFunction<Expression> replacements) {
    return expression.hasColumnIndex()
        ? replacements.apply(expression.getColumnIndex())
        : mapArguments(expression, argument -> substituteColumns(argument, replacements));
  }

  public static List<Expression> substituteAll(
      List<Expression> expressions, IntFunction<Expression> replacements) {
    return expressions.stream().map(term -> substituteColumns(term, replacements)).toList();
  }

  /** Replaces each column index by the one that {@code mapping} gives for it. */
  public static Expression remapColumns(Expression expression, IntUnaryOperator mapping) {
    return expression.hasColumnIndex()
        ? createColumn(mapping.applyAsInt(expression.getColumnIndex()), expression.getType())
        : mapArguments(expression, argument -> remapColumns(argument, mapping));
  }

  /** Applies {@code mapping} to the direct arguments of a call. */
  public static Expression mapArguments(Expression expression, UnaryOperator<Expression> mapping) {
    if (!expression.hasCall()) {
      return expression;
    }
    Call.Builder call = expression.getCall().toBuilder().clearArguments();
    getArguments(expression).forEach(argument -> call.addArguments(mapping.apply(argument)));
    return expression.toBuilder().setCall(call).build();
  }

  /** Also maps the serialized body of TRY or of a lambda, which has its own column indexes. */
  public static Expression mapArgumentsAndBody(
      Expression expression, UnaryOperator<Expression> mapping) {
    return expression.hasCall()
        ? expression.toBuilder()
            .setCall(ClosureEvaluator.mapBody(mapArguments(expression, mapping).getCall(), mapping))
            .build()
        : expression;
  }
}
