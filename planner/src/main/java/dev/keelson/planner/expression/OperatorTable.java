package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.FunctionDeclaration;
import dev.keelson.spi.function.SqlVersions;
import java.util.ArrayList;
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
import org.apache.calcite.sql.SqlTableFunction;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.util.SqlOperatorTables;

/** The operators that the validator knows. Of Calcite's functions, it knows the registered ones. */
public final class OperatorTable {
  private static final List<SqlOperator> LIBRARY_OPERATORS =
      List.of(
          SqlLibraryOperators.ARRAY_AGG,
          SqlLibraryOperators.BOOL_AND,
          SqlLibraryOperators.BOOL_OR,
          SqlLibraryOperators.DATE,
          SqlLibraryOperators.IF,
          SqlLibraryOperators.IFNULL,
          SqlLibraryOperators.ILIKE,
          SqlLibraryOperators.RLIKE,
          SqlLibraryOperators.NOT_RLIKE,
          SqlLibraryOperators.NOT_ILIKE,
          SqlLibraryOperators.NVL,
          SqlLibraryOperators.STRING_AGG,
          SqlLibraryOperators.TRANSLATE3,
          SqlLibraryOperators.TRY_CAST);

  private static final SqlOperatorTable BUILT_IN_OPERATORS =
      new OverridingOperatorTable(
          SqlOperatorTables.of(createOperators()),
          SqlOperatorTables.chain(
              SqlStdOperatorTable.instance(), SqlOperatorTables.of(LIBRARY_OPERATORS)),
          OperatorTable::isRegistered);

  private static final SqlOperatorTable CURRENT_OPERATORS =
      new OverridingOperatorTable(
          SqlOperatorTables.of(createDivision()), BUILT_IN_OPERATORS, _ -> true);

  private OperatorTable() {}

  private static SqlOperator createDivision() {
    SqlBinaryOperator standard = SqlStdOperatorTable.DIVIDE;
    return new SqlBinaryOperator(
        standard.getName(),
        standard.getKind(),
        standard.getLeftPrec(),
        true,
        binding ->
            SqlTypeSystem.limitQuotientScale(
                standard.inferReturnType(binding), binding.collectOperandTypes()),
        standard.getOperandTypeInference(),
        standard.getOperandTypeChecker());
  }

  private static List<SqlOperator> createOperators() {
    List<SqlOperator> operators = new ArrayList<>(LibraryAggregates.createFunctions());
    operators.addAll(CommonTypeOperators.createOperators());
    operators.add(new AdditiveOperator(SqlStdOperatorTable.PLUS));
    operators.add(new AdditiveOperator(SqlStdOperatorTable.MINUS));
    operators.add(
        new SqlBinaryOperator(
            "%",
            SqlKind.MOD,
            SqlStdOperatorTable.PERCENT_REMAINDER.getLeftPrec(),
            true,
            Signatures.createInference(BuiltInScalar.MOD.getDeclaration()),
            null,
            OperandTypes.NUMERIC_NUMERIC));
    operators.add(
        new SqlFunction(
            "TIMESTAMPDIFF",
            SqlKind.TIMESTAMP_DIFF,
            OperatorTable::inferDifferenceType,
            null,
            SqlStdOperatorTable.TIMESTAMP_DIFF.getOperandTypeChecker(),
            SqlFunctionCategory.TIMEDATE));
    // Calcite's own check of these operands fails with an assertion.
    for (SqlBinaryOperator regex :
        List.of(
            SqlStdOperatorTable.POSIX_REGEX_CASE_SENSITIVE,
            SqlStdOperatorTable.POSIX_REGEX_CASE_INSENSITIVE,
            SqlStdOperatorTable.NEGATED_POSIX_REGEX_CASE_SENSITIVE,
            SqlStdOperatorTable.NEGATED_POSIX_REGEX_CASE_INSENSITIVE)) {
      operators.add(
          new SqlBinaryOperator(
              regex.getName(),
              regex.getKind(),
              regex.getLeftPrec(),
              true,
              ReturnTypes.BOOLEAN_NULLABLE,
              null,
              OperandTypes.STRING_STRING));
    }
    for (BuiltInScalar function : BuiltInScalar.values()) {
      if (function.getDeclaration().getSyntax() == FunctionDeclaration.Syntax.CALL) {
        function.getSqlNames().forEach(name -> operators.add(new LibraryFunction(name, function)));
      }
    }
    return operators;
  }

  /** The translators refuse an unregistered operator that is no function, and a table function. */
  private static boolean isRegistered(SqlOperator operator) {
    return !(operator instanceof SqlFunction)
        || operator instanceof SqlTableFunction
        || BuiltInScalar.getBySqlName(operator.getName()) != BuiltInScalar.NONE
        || BuiltInAggregate.getBySqlName(operator.getName()) != BuiltInAggregate.NONE;
  }

  /**
   * Calcite's INTEGER result overflows at 36 minutes of microseconds or 25 days of milliseconds.
   */
  private static RelDataType inferDifferenceType(SqlOperatorBinding binding) {
    if ((binding.getOperandType(1).getSqlTypeName() == SqlTypeName.TIME)
        != (binding.getOperandType(2).getSqlTypeName() == SqlTypeName.TIME)) {
      throw Signatures.createError(binding, "TIMESTAMPDIFF has one TIME; expected two or none");
    }
    boolean isSubsecond =
        binding instanceof SqlCallBinding call
            && call.operand(0) instanceof SqlIntervalQualifier unit
            && Convertlets.getUnitName(unit).matches("(MILLI|MICRO|NANO)SECONDS?");
    return TypeMapping.toCalciteType(isSubsecond ? DataType.BIGINT : DataType.INTEGER);
  }

  public static boolean isBuiltIn(String name) {
    return BUILT_IN_OPERATORS.getOperatorList().stream()
        .anyMatch(operator -> operator.getName().equalsIgnoreCase(name));
  }

  /** Returns the built-in operators and {@code functions}. */
  public static SqlOperatorTable addFunctions(Collection<SqlOperator> functions, int sqlVersion) {
    SqlOperatorTable operators =
        sqlVersion == SqlVersions.INITIAL ? BUILT_IN_OPERATORS : CURRENT_OPERATORS;
    return functions.isEmpty()
        ? operators
        : SqlOperatorTables.chain(operators, SqlOperatorTables.of(functions));
  }
}
