package dev.keelson.planner.expression;

import dev.keelson.api.function.AggregateFunction;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.UserFunction;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import java.util.List;
import java.util.Locale;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlTableFunction;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlOperandCountRanges;
import org.apache.calcite.sql.type.SqlReturnTypeInference;
import org.apache.calcite.util.Optionality;

/** The Calcite operators of user-defined functions. */
public final class UserOperators {
  private UserOperators() {}

  public static SqlOperator createOperator(String name, Class<?> functionClass) {
    if (AggregateFunction.class.isAssignableFrom(functionClass)) {
      return new Aggregate(
          name,
          functionClass.getName(),
          UserFunction.getAggregateResultType(functionClass).sqlType());
    }
    UserFunction function = new UserFunction(functionClass);
    return function.isTableFunction() ? new Table(name, function) : new Scalar(name, function);
  }

  /** A function whose arguments are cast to its parameter types. */
  static sealed class Scalar extends SqlFunction {
    private final UserFunction function;

    Scalar(String name, UserFunction function) {
      this(name, function, _ -> TypeMapping.toCalciteType(function.getResultType()));
    }

    Scalar(String name, UserFunction function, SqlReturnTypeInference returnType) {
      super(
          name,
          SqlKind.OTHER_FUNCTION,
          returnType,
          null,
          OperandTypes.variadic(SqlOperandCountRanges.of(function.getParameterTypes().size())),
          SqlFunctionCategory.SYSTEM);
      this.function = function;
    }

    @Override
    public boolean isDeterministic() {
      return false;
    }

    /** The call of a table function returns its rows as an ARRAY. */
    Expression createCall(List<Expression> arguments) {
      Call.Builder call =
          Call.newBuilder()
              .setFunctionName(getName().toLowerCase(Locale.ROOT))
              .setClassName(function.getClassName());
      for (DataType parameterType : function.getParameterTypes()) {
        Expression argument = arguments.get(call.getArgumentsCount());
        call.addArguments(Coercions.castImplicitly(argument, TypeCodec.encodeType(parameterType)));
      }
      return Expression.newBuilder()
          .setType(TypeCodec.encodeType(function.getResultType()))
          .setCall(call)
          .build();
    }
  }

  /** An aggregate function, which accepts any arguments. */
  public static final class Aggregate extends SqlAggFunction {
    private final String className;

    Aggregate(String name, String className, DataType resultType) {
      super(
          name,
          null,
          SqlKind.OTHER_FUNCTION,
          _ -> TypeMapping.toCalciteType(resultType),
          null,
          OperandTypes.variadic(SqlOperandCountRanges.from(1)),
          SqlFunctionCategory.SYSTEM,
          false,
          false,
          Optionality.OPTIONAL);
      this.className = className;
    }

    public String getClassName() {
      return className;
    }
  }

  private static final class Table extends Scalar implements SqlTableFunction {
    private final RelDataType rowType;

    Table(String name, UserFunction function) {
      super(name, function, ReturnTypes.CURSOR);
      DataType element = function.getResultType().fields().getFirst().type();
      this.rowType =
          TypeMapping.toRowType(
              element.kind() == TypeKind.ROW
                  ? element.fields()
                  : List.of(new Field(name, element)));
    }

    @Override
    public SqlReturnTypeInference getRowTypeInference() {
      return _ -> rowType;
    }
  }
}
