package dev.keelson.columnar;

import java.util.List;
import java.util.stream.Collectors;

/**
 * A SQL type. Every type is nullable.
 *
 * @param precision the digit count of a DECIMAL, otherwise 0
 * @param scale the fractional digit count of a DECIMAL, otherwise 0
 * @param fields the component types of an ARRAY, MAP or ROW, otherwise empty
 */
public record DataType(TypeKind kind, int precision, int scale, List<Field> fields) {
  public static final int MAX_DECIMAL_PRECISION = 38;
  public static final int MAX_LONG_DECIMAL_PRECISION = 18;

  public static final DataType BOOLEAN = of(TypeKind.BOOLEAN);
  public static final DataType TINYINT = of(TypeKind.TINYINT);
  public static final DataType SMALLINT = of(TypeKind.SMALLINT);
  public static final DataType INTEGER = of(TypeKind.INTEGER);
  public static final DataType BIGINT = of(TypeKind.BIGINT);
  public static final DataType REAL = of(TypeKind.REAL);
  public static final DataType DOUBLE = of(TypeKind.DOUBLE);
  public static final DataType VARCHAR = of(TypeKind.VARCHAR);
  public static final DataType VARBINARY = of(TypeKind.VARBINARY);
  public static final DataType DATE = of(TypeKind.DATE);
  public static final DataType TIME = of(TypeKind.TIME);
  public static final DataType TIMESTAMP = of(TypeKind.TIMESTAMP);
  public static final DataType TIMESTAMP_TZ = of(TypeKind.TIMESTAMP_TZ);
  public static final DataType INTERVAL_DAY = of(TypeKind.INTERVAL_DAY);
  public static final DataType INTERVAL_MONTH = of(TypeKind.INTERVAL_MONTH);

  public DataType {
    fields = List.copyOf(fields);
  }

  /** Returns the type of a {@code kind} that has no parameters. */
  public static DataType of(TypeKind kind) {
    return new DataType(kind, 0, 0, List.of());
  }

  public static DataType ofDecimal(int precision, int scale) {
    if (precision < 1 || precision > MAX_DECIMAL_PRECISION || scale < 0 || scale > precision) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "DECIMAL(%d, %d) is not supported; expected 0 <= scale <= precision <= %d"
              .formatted(precision, scale, MAX_DECIMAL_PRECISION));
    }
    return new DataType(TypeKind.DECIMAL, precision, scale, List.of());
  }

  public static DataType ofArray(DataType elementType) {
    return new DataType(TypeKind.ARRAY, 0, 0, List.of(new Field("element", elementType)));
  }

  public ColumnLayout getLayout() {
    return switch (kind) {
      case VARCHAR, VARBINARY, ARRAY, MAP, ROW -> ColumnLayout.BYTES;
      case DECIMAL ->
          precision <= MAX_LONG_DECIMAL_PRECISION ? ColumnLayout.LONG : ColumnLayout.INT128;
      default -> ColumnLayout.LONG;
    };
  }

  public boolean isFloatingPoint() {
    return kind == TypeKind.REAL || kind == TypeKind.DOUBLE;
  }

  @Override
  public String toString() {
    return switch (kind) {
      case DECIMAL -> "DECIMAL(%d, %d)".formatted(precision, scale);
      case ARRAY, MAP, ROW ->
          fields.stream()
              .map(field -> (kind == TypeKind.ROW ? field.name() + " " : "") + field.type())
              .collect(Collectors.joining(", ", kind + "<", ">"));
      default -> kind.name();
    };
  }
}
