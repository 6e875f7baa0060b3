package dev.keelson.planner.expression;

import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.ExplicitOperatorBinding;
import org.apache.calcite.sql.SqlCallBinding;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.fun.SqlArrayValueConstructor;
import org.apache.calcite.sql.fun.SqlLeadLagAggFunction;
import org.apache.calcite.sql.fun.SqlMapValueConstructor;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlOperandCountRanges;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/** Replaces the Calcite operators that cast their operands by rules of their own. */
final class CommonTypeOperators {
  private CommonTypeOperators() {}

  static List<SqlOperator> createOperators() {
    return List.of(
        new ArrayConstructor(),
        new MapConstructor(),
        createNullIf(),
        new LeadOrLag(SqlKind.LEAD),
        new LeadOrLag(SqlKind.LAG),
        createSelection(SqlKind.COALESCE),
        createSelection(SqlKind.LEAST),
        createSelection(SqlKind.GREATEST));
  }

  /** {@link Comparisons} checks and converts the arguments. */
  private static SqlOperator createNullIf() {
    return new SqlFunction(
        SqlKind.NULLIF.name(),
        SqlKind.NULLIF,
        ReturnTypes.ARG0_FORCE_NULLABLE,
        null,
        OperandTypes.variadic(SqlOperandCountRanges.of(2)),
        SqlFunctionCategory.SYSTEM);
  }

  /** Creates a function that returns one of its arguments. */
  private static SqlOperator createSelection(SqlKind kind) {
    return new SqlFunction(
        kind.name(),
        kind,
        binding -> ResultTypes.getCommonType(binding, binding.collectOperandTypes()),
        null,
        OperandTypes.ONE_OR_MORE,
        SqlFunctionCategory.SYSTEM) {
      /** Calcite swaps the operands of LEAST and GREATEST in order to compare two calls. */
      @Override
      public @Nullable SqlOperator reverse() {
        return getKind() == SqlKind.COALESCE ? null : this;
      }
    };
  }

  /** Calcite adds casts only to a binding that has the syntax of the call. */
  private static SqlOperatorBinding hideSyntax(SqlOperatorBinding binding) {
    return new ExplicitOperatorBinding(binding, binding.collectOperandTypes());
  }

  private static final class ArrayConstructor extends SqlArrayValueConstructor {
    @Override
    public boolean checkOperandTypes(SqlCallBinding binding, boolean throwsOnFailure) {
      return binding.getOperandCount() == 0 || super.checkOperandTypes(binding, throwsOnFailure);
    }

    /** The elements of an empty array have the type of NULL, so they take any other type. */
    @Override
    public RelDataType inferReturnType(SqlOperatorBinding binding) {
      return binding.getOperandCount() == 0
          ? TypeMapping.TYPE_FACTORY.createArrayType(
              TypeMapping.TYPE_FACTORY.createSqlType(SqlTypeName.NULL), -1)
          : super.inferReturnType(hideSyntax(binding));
    }
  }

  private static final class MapConstructor extends SqlMapValueConstructor {
    @Override
    public RelDataType inferReturnType(SqlOperatorBinding binding) {
      return super.inferReturnType(hideSyntax(binding));
    }
  }

  private static final class LeadOrLag extends SqlLeadLagAggFunction {
    LeadOrLag(SqlKind kind) {
      super(kind);
    }

    @Override
    public boolean checkOperandTypes(SqlCallBinding binding, boolean throwsOnFailure) {
      return (binding.getOperandCount() == 3 && SqlTypeUtil.isNumeric(binding.getOperandType(1)))
          || super.checkOperandTypes(binding, throwsOnFailure);
    }

    @Override
    public RelDataType inferReturnType(SqlOperatorBinding binding) {
      return binding.getOperandCount() < 3
          ? super.inferReturnType(binding)
          : ResultTypes.getCommonType(
              binding, List.of(binding.getOperandType(0), binding.getOperandType(2)));
    }
  }
}
