package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.FunctionDeclaration;
import dev.keelson.spi.function.FunctionProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCallBinding;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlAvgAggFunction;
import org.apache.calcite.sql.fun.SqlSumAggFunction;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.SqlOperandTypeChecker;
import org.apache.calcite.sql.type.SqlReturnTypeInference;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.apache.calcite.util.Optionality;
import org.jspecify.annotations.Nullable;

/** The Calcite operators of the aggregate functions whose signatures the registry declares. */
public final class LibraryAggregates {
  private static final SqlReturnTypeInference DOUBLE =
      _ -> TypeMapping.toCalciteType(DataType.DOUBLE);

  private static final SqlOperator PERCENTILE_CONT =
      new Aggregate(
          "PERCENTILE_CONT",
          DOUBLE,
          OperandTypes.UNIT_INTERVAL_NUMERIC_LITERAL,
          Optionality.MANDATORY);

  private LibraryAggregates() {}

  /**
   * Rebinds the calls of PERCENTILE_CONT in {@code query}. The parser binds them, without a lookup,
   * to a function that returns the type of the ordered values.
   */
  public static void rebindPercentiles(SqlNode query) {
    query.accept(
        new SqlBasicVisitor<@Nullable Void>() {
          @Override
          public @Nullable Void visit(SqlCall call) {
            if (call instanceof SqlBasicCall basicCall
                && call.getKind() == SqlKind.PERCENTILE_CONT) {
              basicCall.setOperator(PERCENTILE_CONT);
            }
            return super.visit(call);
          }
        });
  }

  static List<SqlOperator> createFunctions() {
    List<SqlOperator> operators = new ArrayList<>(List.of(PERCENTILE_CONT));
    operators.add(new Sum());
    operators.add(new Average());
    for (BuiltInAggregate function : BuiltInAggregate.values()) {
      FunctionDeclaration declaration = function.getDeclaration();
      if (declaration.getSyntax() == FunctionDeclaration.Syntax.CALL) {
        for (String name : function.getSqlNames()) {
          operators.add(
              new Aggregate(
                  name.toUpperCase(Locale.ROOT),
                  Signatures.createInference(declaration),
                  Signatures.createCountChecker(declaration),
                  function.hasProperty(FunctionProperty.ORDERED)
                      ? Optionality.FORBIDDEN
                      : Optionality.IGNORED));
        }
      }
    }
    return operators;
  }

  private static final class Sum extends SqlSumAggFunction {
    Sum() {
      super(TypeMapping.TYPE_FACTORY.createUnknownType());
    }

    @Override
    public boolean checkOperandTypes(SqlCallBinding binding, boolean throwsOnFailure) {
      return SqlTypeUtil.isInterval(binding.getOperandType(0))
          || super.checkOperandTypes(binding, throwsOnFailure);
    }
  }

  private static final class Average extends SqlAvgAggFunction {
    Average() {
      super(SqlKind.AVG);
    }

    @Override
    public boolean checkOperandTypes(SqlCallBinding binding, boolean throwsOnFailure) {
      return SqlTypeUtil.isInterval(binding.getOperandType(0))
          || super.checkOperandTypes(binding, throwsOnFailure);
    }
  }

  private static final class Aggregate extends SqlAggFunction {
    Aggregate(
        String name,
        SqlReturnTypeInference resultType,
        SqlOperandTypeChecker operandTypes,
        Optionality groupOrder) {
      super(
          name,
          null,
          SqlKind.OTHER_FUNCTION,
          resultType,
          null,
          operandTypes,
          SqlFunctionCategory.SYSTEM,
          false,
          false,
          groupOrder);
    }
  }
}
