package dev.keelson.execution.expression;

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

  static ExpressionCompiler createCompiler() {
    return new ExpressionCompiler(TestExpressions.class.getClassLoader());
  }

  static List<Object> evaluateRows(Expression expression, RowBatch batch) {
    RowBatch result = createCompiler().compileProjection(List.of(expression)).projectRows(batch);
    return TestOperators.readRows(List.of(TypeCodec.decodeType(expression.getType())), result)
        .stream()
        .map(List::getFirst)
        .toList();
  }
}
