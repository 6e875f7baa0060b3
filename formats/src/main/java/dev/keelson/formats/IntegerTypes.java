package dev.keelson.formats;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;

/** The ranges of the SQL integer types. */
public final class IntegerTypes {
  private IntegerTypes() {}

  /** Returns 0 unless {@code type} is an integer type. */
  public static int getBitWidth(DataType type) {
    return switch (type.kind()) {
      case TINYINT -> Byte.SIZE;
      case SMALLINT -> Short.SIZE;
      case INTEGER -> Integer.SIZE;
      case BIGINT -> Long.SIZE;
      default -> 0;
    };
  }

  public static boolean fitsBitWidth(long value, int bitWidth) {
    return value << -bitWidth >> -bitWidth == value;
  }

  /** Returns whether files store {@code type} as a count of microseconds or months. */
  public static boolean isInterval(DataType type) {
    return type.kind() == TypeKind.INTERVAL_DAY || type.kind() == TypeKind.INTERVAL_MONTH;
  }
}
