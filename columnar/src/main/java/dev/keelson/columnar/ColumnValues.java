package dev.keelson.columnar;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Period;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts between columns and Java objects or SQL text, one value at a time. Not for hot paths.
 *
 * <p>The Java classes are Boolean, Byte, Short, Integer, Long, Float, Double, BigDecimal, String,
 * byte[], LocalDate, LocalTime, LocalDateTime, Instant, Duration, Period, List (ARRAY and ROW) and
 * Map. On input, a numeric type accepts any Number, a temporal type accepts a Long as its stored
 * value, and every scalar type accepts its SQL text as a String.
 */
public final class ColumnValues {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final int NANOS_PER_MICRO = 1_000;

  private ColumnValues() {}

  public static Column createColumn(DataType type, List<? extends @Nullable Object> values) {
    ColumnBuilder builder = ColumnBuilder.create(type.getLayout(), values.size());
    for (Object value : values) {
      appendObject(builder, type, value);
    }
    return builder.build();
  }

  /** Returns a column of {@code rowCount} copies of {@code value}. */
  public static Column createConstant(DataType type, @Nullable Object value, int rowCount) {
    ColumnBuilder builder = ColumnBuilder.create(type.getLayout(), 1);
    appendObject(builder, type, value);
    return RowBatches.repeatRow(builder.build(), 0, rowCount);
  }

  public static RowBatch createBatch(
      List<DataType> types, List<? extends List<? extends @Nullable Object>> rows) {
    RowBatchBuilder builder = RowBatchBuilder.forTypes(types, rows.size());
    for (List<? extends @Nullable Object> row : rows) {
      for (int index = 0; index < types.size(); index++) {
        appendObject(builder.getColumnBuilder(index), types.get(index), row.get(index));
      }
      builder.finishRow();
    }
    return builder.build();
  }

  public static List<List<@Nullable Object>> getRows(List<DataType> types, RowBatch batch) {
    List<List<@Nullable Object>> rows = new ArrayList<>(batch.getRowCount());
    for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
      List<@Nullable Object> row = new ArrayList<>(types.size());
      for (int index = 0; index < types.size(); index++) {
        row.add(getObject(types.get(index), batch.getColumn(index), rowIndex));
      }
      rows.add(row);
    }
    return rows;
  }

  /** Returns the SQL text of a value, without quotes, or null if it is NULL. */
  public static @Nullable String getText(DataType type, Column column, int rowIndex) {
    Object value = getObject(type, column, rowIndex);
    return value == null ? null : ValueText.formatValue(value);
  }

  public static @Nullable Object getObject(DataType type, Column column, int rowIndex) {
    if (column.isNull(rowIndex)) {
      return null;
    }
    return switch (column) {
      case LongColumn longs -> decodeLong(type, longs.getLong(rowIndex));
      case Int128Column decimals -> new BigDecimal(decimals.getBigInteger(rowIndex), type.scale());
      case BytesColumn strings ->
          switch (type.kind()) {
            case VARCHAR -> strings.getString(rowIndex);
            case VARBINARY -> strings.getBytes(rowIndex);
            default -> NestedValues.decodeObject(type, strings.getBytes(rowIndex));
          };
    };
  }

  /**
   * Appends {@code value}, or nothing if it fails.
   *
   * @throws KeelsonException with {@code INVALID_CAST} or {@code NUMERIC_OVERFLOW} if {@code value}
   *     is not a value of {@code type}
   */
  public static void appendObject(ColumnBuilder builder, DataType type, @Nullable Object value) {
    if (value == null) {
      builder.appendNull();
      return;
    }
    try {
      Object object = value instanceof String text ? ValueText.parseValue(type, text) : value;
      switch (builder) {
        case LongColumnBuilder longs -> longs.appendLong(encodeLong(type, object));
        case Int128ColumnBuilder decimals -> decimals.appendBigInteger(getUnscaled(type, object));
        case BytesColumnBuilder strings -> {
          switch (type.kind()) {
            case VARCHAR -> strings.appendString((String) object);
            case VARBINARY -> strings.appendBytes((byte[]) object);
            default -> strings.appendBytes(NestedValues.encodeObject(type, object));
          }
        }
      }
    } catch (ArithmeticException e) {
      throw new KeelsonException(
          ErrorCode.NUMERIC_OVERFLOW, "%s is out of range for %s".formatted(value, type), e);
    } catch (ClassCastException | NumberFormatException e) {
      throw new KeelsonException(
          ErrorCode.INVALID_CAST,
          "A %s cannot be converted to %s".formatted(value.getClass().getName(), type),
          e);
    }
  }

  /** Returns the Java object for the stored {@code value} of a 64-bit {@code type}. */
  public static Object decodeLong(DataType type, long value) {
    return switch (type.kind()) {
      case BOOLEAN -> value != 0;
      case TINYINT -> (byte) value;
      case SMALLINT -> (short) value;
      case INTEGER -> (int) value;
      case REAL -> (float) Double.longBitsToDouble(value);
      case DOUBLE -> Double.longBitsToDouble(value);
      case DECIMAL -> BigDecimal.valueOf(value, type.scale());
      case DATE -> LocalDate.ofEpochDay(value);
      case TIME -> LocalTime.ofNanoOfDay(value * NANOS_PER_MICRO);
      case TIMESTAMP -> LocalDateTime.ofInstant(toInstant(value), ZoneOffset.UTC);
      case TIMESTAMP_TZ -> toInstant(value);
      case INTERVAL_DAY -> Duration.of(value, ChronoUnit.MICROS);
      case INTERVAL_MONTH -> Period.ofMonths((int) value).normalized();
      default -> value;
    };
  }

  /** Returns the stored value of {@code object} in a 64-bit {@code type}. */
  public static long encodeLong(DataType type, Object object) {
    return switch (type.kind()) {
      case BOOLEAN -> (Boolean) object ? 1 : 0;
      case TINYINT -> toBigDecimal(object).byteValueExact();
      case SMALLINT -> toBigDecimal(object).shortValueExact();
      case INTEGER -> toBigDecimal(object).intValueExact();
      case BIGINT -> toBigDecimal(object).longValueExact();
      case REAL -> LongColumn.encodeDouble(((Number) object).floatValue());
      case DOUBLE -> LongColumn.encodeDouble(((Number) object).doubleValue());
      case DECIMAL -> getUnscaled(type, object).longValueExact();
      default -> encodeTemporal(object);
    };
  }

  private static long encodeTemporal(Object object) {
    return switch (object) {
      case LocalDate date -> Math.toIntExact(date.toEpochDay());
      case LocalTime time -> time.toNanoOfDay() / NANOS_PER_MICRO;
      case LocalDateTime timestamp -> encodeTemporal(timestamp.toInstant(ZoneOffset.UTC));
      case Instant instant -> toMicros(instant.getEpochSecond(), instant.getNano());
      case Duration duration -> toMicros(duration.toSeconds(), duration.toNanosPart());
      case Period period when period.getDays() != 0 ->
          throw new KeelsonException(
              ErrorCode.INVALID_CAST,
              "The period %s has days; expected only years and months".formatted(period));
      case Period period -> Math.toIntExact(period.toTotalMonths());
      default -> ((Number) object).longValue();
    };
  }

  private static long toMicros(long seconds, int nanos) {
    return Math.addExact(Math.multiplyExact(seconds, MICROS_PER_SECOND), nanos / NANOS_PER_MICRO);
  }

  private static Instant toInstant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  private static BigInteger getUnscaled(DataType type, Object object) {
    BigDecimal value = toBigDecimal(object);
    // Checked before rescaling, which would take unbounded time for an exponent such as
    // 1e999999999.
    long integerDigitCount = (long) value.precision() - value.scale();
    if (value.signum() == 0 || integerDigitCount < -type.scale()) {
      return BigInteger.ZERO;
    }
    if (integerDigitCount <= type.precision()) {
      BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
      if (rounded.precision() <= type.precision()) {
        return rounded.unscaledValue();
      }
    }
    throw new ArithmeticException("The value has more than %d digits".formatted(type.precision()));
  }

  private static BigDecimal toBigDecimal(Object object) {
    return switch ((Number) object) {
      case BigDecimal decimal -> decimal;
      case Long integer -> BigDecimal.valueOf(integer);
      case Number number -> new BigDecimal(number.toString());
    };
  }
}
