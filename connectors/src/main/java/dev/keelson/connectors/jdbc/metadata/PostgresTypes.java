package dev.keelson.connectors.jdbc.metadata;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The PostgreSQL names and input text of SQL types. */
public final class PostgresTypes {
  private static final Pattern NUMERIC = Pattern.compile("numeric\\((\\d+),(\\d+)\\)");

  /** The number of fractional digits that PostgreSQL gives an average or quotient such as 1 / 3. */
  private static final int QUOTIENT_SCALE = 20;

  private PostgresTypes() {}

  /** Returns the type for a result of {@code format_type}; VARCHAR if no other holds its values. */
  public static DataType inferType(String typeName) {
    Matcher numeric = NUMERIC.matcher(typeName);
    if (numeric.matches()) {
      int precision = Integer.parseInt(numeric.group(1));
      int scale = Integer.parseInt(numeric.group(2));
      return precision <= DataType.MAX_DECIMAL_PRECISION && scale <= precision
          ? DataType.ofDecimal(precision, scale)
          : DataType.VARCHAR;
    }
    return switch (typeName.replaceFirst("\\(\\d+\\)", "")) {
      case "boolean" -> DataType.BOOLEAN;
      case "smallint" -> DataType.SMALLINT;
      case "integer" -> DataType.INTEGER;
      case "bigint" -> DataType.BIGINT;
      case "real" -> DataType.REAL;
      case "double precision" -> DataType.DOUBLE;
      case "bytea" -> DataType.VARBINARY;
      case "date" -> DataType.DATE;
      case "time without time zone" -> DataType.TIME;
      case "timestamp without time zone" -> DataType.TIMESTAMP;
      case "timestamp with time zone" -> DataType.TIMESTAMP_TZ;
      default -> DataType.VARCHAR;
    };
  }

  /** As {@link #inferType}, except that a number is never text, which would sort differently. */
  static DataType inferSourceType(String typeName) {
    DataType type = inferType(typeName);
    if (!type.equals(DataType.VARCHAR) || !typeName.matches("numeric(\\(.*\\))?")) {
      return type;
    }
    Matcher numeric = NUMERIC.matcher(typeName);
    int scale = numeric.matches() ? Integer.parseInt(numeric.group(2)) : QUOTIENT_SCALE;
    return DataType.ofDecimal(DataType.MAX_DECIMAL_PRECISION, Math.min(scale, QUOTIENT_SCALE));
  }

  public static String getTypeName(Field column) {
    DataType type = column.type();
    return switch (type.kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DATE, TIME, TIMESTAMP -> type.kind().name();
      case TINYINT -> "SMALLINT";
      case DOUBLE -> "DOUBLE PRECISION";
      case DECIMAL -> type.toString();
      case VARCHAR -> "TEXT";
      case VARBINARY -> "BYTEA";
      case TIMESTAMP_TZ -> "TIMESTAMPTZ";
      case INTERVAL_DAY, INTERVAL_MONTH -> "INTERVAL";
      case ARRAY, MAP, ROW ->
          throw new KeelsonException(
              ErrorCode.UNSUPPORTED,
              "Column %s has type %s, which the JDBC sink does not support"
                  .formatted(column.name(), type));
    };
  }

  public static @Nullable String[] formatValues(DataType type, Column column) {
    @Nullable String[] texts = new String[column.getRowCount()];
    for (int row = 0; row < texts.length; row++) {
      String text = ColumnValues.getText(type, column, row);
      texts[row] = text == null ? null : adaptText(type, text);
    }
    return texts;
  }

  private static String adaptText(DataType type, String text) {
    return switch (type.kind()) {
      case VARBINARY -> "\\x" + text;
      case DATE, TIMESTAMP, TIMESTAMP_TZ -> adaptYear(text);
      default -> text;
    };
  }

  /** ISO 8601 signs years above 9999 and has a year 0, which PostgreSQL calls 1 BC. */
  private static String adaptYear(String text) {
    int yearEnd = text.indexOf('-', 1);
    int year = Integer.parseInt(text, 0, yearEnd, 10);
    if (year > 0) {
      return text.charAt(0) == '+' ? text.substring(1) : text;
    }
    return String.format(Locale.ROOT, "%04d%s BC", 1 - year, text.substring(yearEnd));
  }
}
