package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import java.math.RoundingMode;
import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystemImpl;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/** Replaces the Calcite defaults that lose digits, pad strings or overflow. */
final class SqlTypeSystem extends RelDataTypeSystemImpl {
  static final int MICROSECOND_PRECISION = 6;
  private static final int MIN_QUOTIENT_SCALE = 16;
  private static final int MAX_QUOTIENT_SCALE = 20;
  private static final int MIN_AVERAGE_SCALE = 6;
  private static final int MIN_PRODUCT_SCALE = 18;
  private static final int MAX_PRECISION = DataType.MAX_DECIMAL_PRECISION;

  @Override
  public int getMaxPrecision(SqlTypeName typeName) {
    if (typeName == SqlTypeName.DECIMAL) {
      return MAX_PRECISION;
    }
    if (SqlTypeName.STRING_TYPES.contains(typeName)) {
      return Integer.MAX_VALUE;
    }
    return hasFractionalSeconds(typeName) ? MICROSECOND_PRECISION : super.getMaxPrecision(typeName);
  }

  @Override
  public int getDefaultPrecision(SqlTypeName typeName) {
    return hasFractionalSeconds(typeName)
        ? MICROSECOND_PRECISION
        : super.getDefaultPrecision(typeName);
  }

  static boolean hasFractionalSeconds(SqlTypeName typeName) {
    return SqlTypeName.DATETIME_TYPES.contains(typeName) && typeName != SqlTypeName.DATE;
  }

  @Override
  public int getMaxScale(SqlTypeName typeName) {
    return typeName == SqlTypeName.DECIMAL ? MAX_PRECISION : super.getMaxScale(typeName);
  }

  @Override
  public RoundingMode roundingMode() {
    return RoundingMode.HALF_UP;
  }

  @Override
  public boolean shouldConvertRaggedUnionTypesToVarying() {
    return true;
  }

  @Override
  public RelDataType deriveSumType(RelDataTypeFactory factory, RelDataType argument) {
    if (SqlTypeUtil.isDecimal(argument)) {
      return createDecimal(factory, argument, argument.getScale());
    }
    return SqlTypeUtil.isIntType(argument)
        ? createType(factory, argument, SqlTypeName.BIGINT)
        : deriveAvgAggType(factory, argument);
  }

  @Override
  public RelDataType deriveAvgAggType(RelDataTypeFactory factory, RelDataType argument) {
    if (SqlTypeUtil.isDecimal(argument)) {
      return createDecimal(factory, argument, Math.max(MIN_AVERAGE_SCALE, argument.getScale()));
    }
    return SqlTypeUtil.isNumeric(argument)
        ? createType(factory, argument, SqlTypeName.DOUBLE)
        : argument;
  }

  @Override
  public RelDataType deriveCovarType(
      RelDataTypeFactory factory, RelDataType left, RelDataType right) {
    return createType(factory, left, SqlTypeName.DOUBLE);
  }

  /** A product is exact up to 18 fractional digits. Further ones yield to its integer digits. */
  @Override
  public @Nullable RelDataType deriveDecimalMultiplyType(
      RelDataTypeFactory factory, RelDataType left, RelDataType right) {
    RelDataType type = super.deriveDecimalMultiplyType(factory, left, right);
    if (type == null || type.getPrecision() < MAX_PRECISION) {
      return type;
    }
    int integerDigitCount =
        left.getPrecision() - left.getScale() + right.getPrecision() - right.getScale();
    int maxScale = Math.max(MIN_PRODUCT_SCALE, MAX_PRECISION - integerDigitCount);
    return factory.createSqlType(
        SqlTypeName.DECIMAL, MAX_PRECISION, Math.min(type.getScale(), maxScale));
  }

  /** Keeps at least 16 fractional digits, because a later product magnifies the rounding error. */
  @Override
  public @Nullable RelDataType deriveDecimalDivideType(
      RelDataTypeFactory factory, RelDataType dividend, RelDataType divisor) {
    if (super.deriveDecimalDivideType(factory, dividend, divisor) == null) {
      return null;
    }
    int integerDigitCount = dividend.getPrecision() - dividend.getScale() + divisor.getScale();
    int exactScale = dividend.getScale() + divisor.getPrecision() + 1;
    int scale =
        Math.max(MIN_QUOTIENT_SCALE, Math.min(exactScale, MAX_PRECISION - integerDigitCount));
    return factory.createSqlType(
        SqlTypeName.DECIMAL, Math.min(MAX_PRECISION, integerDigitCount + scale), scale);
  }

  /**
   * Limits a DECIMAL quotient to 20 fractional digits, or those of an operand. A sum or a common
   * type keeps the scale, and needs the other digits for its integer part.
   */
  static RelDataType limitQuotientScale(RelDataType quotient, List<RelDataType> operandTypes) {
    int maxScale =
        operandTypes.stream().mapToInt(RelDataType::getScale).reduce(MAX_QUOTIENT_SCALE, Math::max);
    return SqlTypeUtil.isDecimal(quotient) && quotient.getScale() > maxScale
        ? TypeMapping.toCalciteType(
            DataType.ofDecimal(quotient.getPrecision() - quotient.getScale() + maxScale, maxScale))
        : quotient;
  }

  private static RelDataType createType(
      RelDataTypeFactory factory, RelDataType argument, SqlTypeName typeName) {
    return factory.createTypeWithNullability(
        factory.createSqlType(typeName), argument.isNullable());
  }

  private static RelDataType createDecimal(
      RelDataTypeFactory factory, RelDataType argument, int scale) {
    return factory.createTypeWithNullability(
        factory.createSqlType(SqlTypeName.DECIMAL, MAX_PRECISION, scale), argument.isNullable());
  }
}
