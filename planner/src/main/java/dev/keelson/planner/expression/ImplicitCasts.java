package dev.keelson.planner.expression;

import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.implicit.TypeCoercionImpl;
import org.jspecify.annotations.Nullable;

/**
 * Calcite's type coercion, with microsecond precision for a time or timestamp target. Calcite casts
 * a string to the precision of the other operand, which would round it.
 */
public final class ImplicitCasts extends TypeCoercionImpl {
  public ImplicitCasts(RelDataTypeFactory typeFactory, SqlValidator validator) {
    super(typeFactory, validator);
  }

  @Override
  protected boolean coerceOperandType(
      @Nullable SqlValidatorScope scope, SqlCall call, int index, RelDataType targetType) {
    return super.coerceOperandType(
        scope, call, index, TypeMapping.widenFractionalSeconds(targetType));
  }

  @Override
  protected boolean coerceColumnType(
      @Nullable SqlValidatorScope scope, SqlNodeList columns, int index, RelDataType targetType) {
    return super.coerceColumnType(
        scope, columns, index, TypeMapping.widenFractionalSeconds(targetType));
  }
}
