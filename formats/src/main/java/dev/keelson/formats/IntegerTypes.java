package dev.keelson.formats;

import dev.keelson.columnar.DataType;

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
}
