package dev.keelson.planner.expression;

import static java.util.Objects.requireNonNull;

import dev.keelson.execution.expression.function.FunctionLibrary;
import dev.keelson.protocol.plan.Call;
import java.util.Locale;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.SqlOperandCountRanges;
import org.apache.calcite.sql.type.SqlReturnTypeInference;

/**
 * A built-in function that is not in the SQL standard. The validator only derives its result type;
 * its kernel checks the argument types, when the translated call is compiled.
 */
final class LibraryFunction extends SqlFunction {
  private final boolean isDeterministic;

  /** Takes the minimum number of arguments that {@code returnType} reads. */
  LibraryFunction(String name, int minArgumentCount, SqlReturnTypeInference returnType) {
    super(
        name.toUpperCase(Locale.ROOT),
        SqlKind.OTHER_FUNCTION,
        binding -> makeNullable(requireNonNull(returnType.inferReturnType(binding))),
        null,
        OperandTypes.variadic(SqlOperandCountRanges.from(minArgumentCount)),
        // The parser gives a call of DATE_TRUNC this category, and resolution requires a match.
        name.equals("date_trunc") ? SqlFunctionCategory.TIMEDATE : SqlFunctionCategory.SYSTEM);
    this.isDeterministic =
        FunctionLibrary.isDeterministic(Call.newBuilder().setFunctionName(name).build());
  }

  static RelDataType makeNullable(RelDataType type) {
    return TypeMapping.TYPE_FACTORY.createTypeWithNullability(type, true);
  }

  @Override
  public boolean isDeterministic() {
    return isDeterministic;
  }
}
