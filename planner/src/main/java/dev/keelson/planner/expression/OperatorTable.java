package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import java.util.Collection;
import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlBinaryOperator;
import org.apache.calcite.sql.SqlCallBinding;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.fun.SqlBasicAggFunction;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.util.SqlOperatorTables;
import org.jspecify.annotations.Nullable;

/** The functions that the validator knows. The kernels decide which of them are supported. */
public final class OperatorTable {
  private static final List<SqlOperator> LIBRARY_OPERATORS =
      List.of(
          SqlLibraryOperators.ARRAY_AGG,
          SqlLibraryOperators.BOOL_AND,
          SqlLibraryOperators.BOOL_OR,
          SqlLibraryOperators.DATE,
          SqlLibraryOperators.GREATEST_PG,
          SqlLibraryOperators.IF,
          SqlLibraryOperators.IFNULL,
          SqlLibraryOperators.ILIKE,
          SqlLibraryOperators.LEAST_PG,
          SqlLibraryOperators.RLIKE,
          SqlLibraryOperators.NOT_RLIKE,
          SqlLibraryOperators.NOT_ILIKE,
          SqlLibraryOperators.NVL,
          SqlLibraryOperators.STRING_AGG,
          SqlLibraryOperators.TRANSLATE3,
          SqlLibraryOperators.TRY_CAST);

  private static final SqlOperatorTable BUILT_IN_OPERATORS =
      new OverridingOperatorTable(
          SqlOperatorTables.chain(
              SqlOperatorTables.of(
                  new AdditiveOperator(SqlStdOperatorTable.PLUS),
                  new AdditiveOperator(SqlStdOperatorTable.MINUS),
                  new SqlBinaryOperator(
                      "%",
                      SqlKind.MOD,
                      SqlStdOperatorTable.PERCENT_REMAINDER.getLeftPrec(),
                      true,
                      OperatorTable::inferRemainderType,
                      null,
                      OperandTypes.NUMERIC_NUMERIC),
                  new SqlFunction(
                      "MOD",
                      SqlKind.MOD,
                      OperatorTable::inferRemainderType,
                      null,
                      OperandTypes.NUMERIC_NUMERIC,
                      SqlFunctionCategory.NUMERIC),
                  new SqlFunction(
                      "TIMESTAMPDIFF",
                      SqlKind.TIMESTAMP_DIFF,
                      OperatorTable::inferDifferenceType,
                      null,
                      SqlStdOperatorTable.TIMESTAMP_DIFF.getOperandTypeChecker(),
                      SqlFunctionCategory.TIMEDATE),
                  new SqlFunction(
                      "SIGN",
                      SqlKind.OTHER_FUNCTION,
                      OperatorTable::inferSignType,
                      null,
                      SqlStdOperatorTable.SIGN.getOperandTypeChecker(),
                      SqlFunctionCategory.NUMERIC),
                  LibraryFunctions.createRound(),
                  createVariance("STDDEV"),
                  createVariance("STDDEV_POP"),
                  createVariance("STDDEV_SAMP"),
                  createVariance("VARIANCE"),
                  createVariance("VAR_POP"),
                  createVariance("VAR_SAMP")),
              SqlOperatorTables.of(LibraryAggregates.createFunctions())),
          SqlOperatorTables.chain(
              SqlStdOperatorTable.instance(),
              SqlOperatorTables.of(LIBRARY_OPERATORS),
              SqlOperatorTables.of(LibraryFunctions.createFunctions())));

  private OperatorTable() {}

  /** Calcite's remainder casts a DOUBLE to a DECIMAL, which has 15 fractional digits. */
  private static @Nullable RelDataType inferRemainderType(SqlOperatorBinding binding) {
    boolean isApproximate =
        binding.collectOperandTypes().stream().anyMatch(SqlTypeUtil::isApproximateNumeric);
    return (isApproximate ? ReturnTypes.DOUBLE_NULLABLE : ReturnTypes.NULLABLE_MOD)
        .inferReturnType(binding);
  }

  /**
   * Calcite's INTEGER result overflows at 36 minutes of microseconds or 25 days of milliseconds.
   */
  private static RelDataType inferDifferenceType(SqlOperatorBinding binding) {
    boolean isSubsecond =
        binding instanceof SqlCallBinding call
            && call.operand(0) instanceof SqlIntervalQualifier unit
            && Convertlets.getUnitName(unit).matches("(MILLI|MICRO|NANO)SECONDS?");
    return TypeMapping.toCalciteType(isSubsecond ? DataType.BIGINT : DataType.INTEGER);
  }

  /** Calcite's SIGN keeps its argument's type, but a DECIMAL(p, p) cannot hold 1. */
  private static RelDataType inferSignType(SqlOperatorBinding binding) {
    RelDataType type = binding.getOperandType(0);
    return SqlTypeUtil.isDecimal(type) && type.getPrecision() <= type.getScale()
        ? TypeMapping.toCalciteType(DataType.ofDecimal(1, 0))
        : type;
  }

  /** Calcite gives these the type of AVG, which is a DECIMAL for a DECIMAL argument. */
  private static SqlOperator createVariance(String name) {
    return SqlBasicAggFunction.create(
            name, SqlKind.OTHER_FUNCTION, ReturnTypes.DOUBLE_FORCE_NULLABLE, OperandTypes.NUMERIC)
        .withFunctionType(SqlFunctionCategory.NUMERIC);
  }

  public static boolean isBuiltIn(String name) {
    return BUILT_IN_OPERATORS.getOperatorList().stream()
        .anyMatch(operator -> operator.getName().equalsIgnoreCase(name));
  }

  /** Returns the built-in operators and {@code functions}. */
  public static SqlOperatorTable addFunctions(Collection<SqlOperator> functions) {
    return functions.isEmpty()
        ? BUILT_IN_OPERATORS
        : SqlOperatorTables.chain(BUILT_IN_OPERATORS, SqlOperatorTables.of(functions));
  }
}
