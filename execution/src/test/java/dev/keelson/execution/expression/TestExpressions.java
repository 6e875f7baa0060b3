package dev.keelson.execution.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.TestOperators;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import java.util.List;

/** Builds expressions. */
final class TestExpressions {
  private TestExpressions() {}

  static Expression createColumn(int columnIndex, DataType type) {
    return Expression.newBuilder()
        .setType(TypeCodec.encodeType(type))
        .setColumnIndex(columnIndex)
        .build();
  }

  static Expression createConstant(DataType type, Object value) {
    Literal literal = Literals.createLiteral(ColumnValues.createConstant(type, value, 1), 0);
    return Expression.newBuilder().setType(TypeCodec.encodeType(type)).setLiteral(literal).build();
  }

  static Expression createCall(String name, DataType type, Expression... arguments) {
    return Expression.newBuilder()
        .setType(TypeCodec.encodeType(type))
        .setCall(Call.newBuilder().setFunctionName(name).addAllArguments(List.of(arguments)))
        .build();
  }

  /** Returns a compiler that generates a loop for every expression that can have one. */
  static ExpressionCompiler createCompiler() {
    return new ExpressionCompiler(TestExpressions.class.getClassLoader(), 0);
  }

  /** Checks that kernels and generated loops agree, and returns their results. */
  static List<Object> evaluateRows(Expression expression, RowBatch batch) {
    List<Object> results = evaluateRows(createCompiler(), expression, batch);
    assertThat(
            evaluateRows(
                new ExpressionCompiler(TestExpressions.class.getClassLoader(), Long.MAX_VALUE),
                expression,
                batch))
        .isEqualTo(results);
    return results;
  }

  private static List<Object> evaluateRows(
      ExpressionCompiler compiler, Expression expression, RowBatch batch) {
    RowBatch result = compiler.compileProjection(List.of(expression)).projectRows(batch);
    return TestOperators.readRows(List.of(TypeCodec.decodeType(expression.getType())), result)
        .stream()
        .map(List::getFirst)
        .toList();
  }
}
