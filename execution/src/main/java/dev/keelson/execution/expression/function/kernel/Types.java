package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;

/** Classifies types. */
public final class Types {
  private Types() {}

  public static boolean isInteger(DataType type) {
    return switch (type.kind()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT -> true;
      default -> false;
    };
  }

  /** Returns whether {@code type} is an integer or a DECIMAL. An integer has scale 0. */
  public static boolean isExactNumeric(DataType type) {
    return isInteger(type) || type.kind() == TypeKind.DECIMAL;
  }

  public static boolean isNumeric(DataType type) {
    return isExactNumeric(type) || type.isFloatingPoint();
  }

  public static boolean isString(DataType type) {
    return type.kind() == TypeKind.VARCHAR || type.kind() == TypeKind.VARBINARY;
  }

  public static boolean isNested(DataType type) {
    return !type.fields().isEmpty();
  }

  public static boolean isDateTime(DataType type) {
    return switch (type.kind()) {
      case DATE, TIME, TIMESTAMP, TIMESTAMP_TZ -> true;
      default -> false;
    };
  }

  public static boolean isTimestamp(DataType type) {
    return type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMP_TZ;
  }

  public static boolean isInterval(DataType type) {
    return type.kind() == TypeKind.INTERVAL_DAY || type.kind() == TypeKind.INTERVAL_MONTH;
  }

  /** Returns the largest stored value of an exact type that has the LONG layout. */
  public static long getMaxValue(DataType type) {
    return switch (type.kind()) {
      case TINYINT -> Byte.MAX_VALUE;
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER, DATE, INTERVAL_MONTH -> Integer.MAX_VALUE;
      case DECIMAL -> Decimals.getPowerOfTen(type.precision()) - 1;
      default -> Long.MAX_VALUE;
    };
  }

  public static long getMinValue(DataType type) {
    return type.kind() == TypeKind.DECIMAL ? -getMaxValue(type) : -getMaxValue(type) - 1;
  }
}
