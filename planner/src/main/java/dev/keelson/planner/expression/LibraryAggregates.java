package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlOperandTypeChecker;
import org.apache.calcite.sql.type.SqlReturnTypeInference;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.apache.calcite.util.Optionality;
import org.jspecify.annotations.Nullable;

/** The aggregate functions that Calcite lacks, or whose result type differs from PostgreSQL's. */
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
    List<SqlOperator> functions = new ArrayList<>();
    for (String name :
        List.of("CORR", "COVAR_POP", "COVAR_SAMP", "REGR_SLOPE", "REGR_INTERCEPT", "REGR_R2")) {
      functions.add(new Aggregate(name, DOUBLE, OperandTypes.NUMERIC_NUMERIC, Optionality.IGNORED));
    }
    for (String name : List.of("MAX_BY", "MIN_BY", "ARG_MAX", "ARG_MIN")) {
      functions.add(
          new Aggregate(
              name, ReturnTypes.ARG0_FORCE_NULLABLE, OperandTypes.ANY_ANY, Optionality.FORBIDDEN));
    }
    functions.add(
        new Aggregate("COUNT_IF", ReturnTypes.BIGINT, OperandTypes.BOOLEAN, Optionality.IGNORED));
    functions.add(new Aggregate("MEDIAN", DOUBLE, OperandTypes.NUMERIC, Optionality.FORBIDDEN));
    functions.add(PERCENTILE_CONT);
    return functions;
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
