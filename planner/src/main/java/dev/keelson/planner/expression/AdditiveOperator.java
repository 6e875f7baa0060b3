package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlBinaryOperator;
import org.apache.calcite.sql.SqlCallBinding;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Calcite's {@code +} or {@code -} with PostgreSQL's date arithmetic: a date and a number of days,
 * the difference of two dates or timestamps, and a date and a part of a day, which gives a
 * timestamp.
 */
final class AdditiveOperator extends SqlBinaryOperator {
  private final SqlBinaryOperator standardOperator;

  AdditiveOperator(SqlBinaryOperator standardOperator) {
    super(
        standardOperator.getName(),
        standardOperator.getKind(),
        standardOperator.getLeftPrec(),
        true,
        standardOperator.getReturnTypeInference(),
        standardOperator.getOperandTypeInference(),
        standardOperator.getOperandTypeChecker());
    this.standardOperator = standardOperator;
  }

  SqlBinaryOperator getStandardOperator() {
    return standardOperator;
  }

  @Override
  public boolean checkOperandTypes(SqlCallBinding binding, boolean throwOnFailure) {
    return findDateTimeResult(binding) != null || super.checkOperandTypes(binding, throwOnFailure);
  }

  @Override
  public RelDataType inferReturnType(SqlOperatorBinding binding) {
    DataType type = findDateTimeResult(binding);
    return type == null ? super.inferReturnType(binding) : TypeMapping.toCalciteType(type);
  }

  private @Nullable DataType findDateTimeResult(SqlOperatorBinding binding) {
    RelDataType left = binding.getOperandType(0);
    RelDataType right = binding.getOperandType(1);
    if (getKind() == SqlKind.PLUS) {
      return SqlTypeUtil.isDatetime(left)
          ? findShiftResult(left, right)
          : findShiftResult(right, left);
    }
    if (SqlTypeUtil.isDatetime(left)
        && SqlTypeUtil.isDatetime(right)
        && (left.getSqlTypeName() == SqlTypeName.TIME)
            == (right.getSqlTypeName() == SqlTypeName.TIME)) {
      return isDate(left) && isDate(right) ? DataType.INTEGER : DataType.INTERVAL_DAY;
    }
    return findShiftResult(left, right);
  }

  private static @Nullable DataType findShiftResult(RelDataType base, RelDataType shift) {
    SqlIntervalQualifier interval = shift.getIntervalQualifier();
    if (interval == null || !SqlTypeUtil.isDatetime(base)) {
      return isDate(base) && SqlTypeUtil.isIntType(shift) ? DataType.DATE : null;
    }
    boolean isWholeDays =
        interval.isYearMonth() || shift.getSqlTypeName() == SqlTypeName.INTERVAL_DAY;
    return isDate(base) && !isWholeDays ? DataType.TIMESTAMP : TypeMapping.toDataType(base);
  }

  private static boolean isDate(RelDataType type) {
    return type.getSqlTypeName() == SqlTypeName.DATE;
  }
}
