package dev.keelson.execution.expression.function.datetime;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.kernel.ArenaKernel;
import dev.keelson.execution.expression.function.kernel.TimeUnit;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.Locale;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The fields of EXTRACT. */
final class DateTimeFields {
  private static final long MICROS_PER_MINUTE = 60 * TimeUnit.MICROS_PER_SECOND;
  private static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;

  private DateTimeFields() {}

  /** Returns the function from a stored value of {@code type} to its field {@code name}. */
  static LongUnaryOperator findExtractor(String name, DataType type) {
    String field = normalizeName(name);
    LongUnaryOperator extractor =
        switch (type.kind()) {
          case INTERVAL_MONTH -> findMonthIntervalExtractor(field);
          case INTERVAL_DAY -> findDayIntervalExtractor(field);
          case TIME -> findTimeExtractor(field);
          case DATE, TIMESTAMP, TIMESTAMP_TZ -> findTimestampExtractor(field, type);
          default -> null;
        };
    if (extractor == null) {
      throw new KeelsonException(ErrorCode.UNSUPPORTED, "%s has no field %s".formatted(type, name));
    }
    return extractor;
  }

  /** Returns whether the field {@code name} of a timestamp depends only on its date. */
  static boolean isDateField(String name) {
    return findDateExtractor(normalizeName(name)) != null;
  }

  /** Returns a kernel without a call per row, if {@code name} is a timestamp's hour or minute. */
  static @Nullable ArenaKernel findTimeOfDayKernel(String name) {
    boolean isHour = normalizeName(name).equals("HOUR");
    if (!isHour && !normalizeName(name).equals("MINUTE")) {
      return null;
    }
    return (arguments, rowCount, arena) -> {
      LongColumn timestamps = (LongColumn) arguments[arguments.length - 1];
      long[] micros = timestamps.getValues();
      long[] values = arena.allocateLongs(rowCount);
      for (int row = 0; row < rowCount; row++) {
        values[row] =
            isHour
                ? Math.floorMod(micros[row], TimeUnit.MICROS_PER_DAY) / MICROS_PER_HOUR
                : Math.floorMod(micros[row], MICROS_PER_HOUR) / MICROS_PER_MINUTE;
      }
      return new LongColumn(rowCount, values, timestamps.getNulls());
    };
  }

  private static String normalizeName(String name) {
    return name.toUpperCase(Locale.ROOT).replaceFirst("S$", "");
  }

  private static @Nullable LongUnaryOperator findTimestampExtractor(String field, DataType type) {
    boolean isDate = type.kind() == TypeKind.DATE;
    if (field.equals("EPOCH")) {
      return value -> isDate ? value * 86_400 : Math.floorDiv(value, TimeUnit.MICROS_PER_SECOND);
    }
    LongUnaryOperator ofDays = findDateExtractor(field);
    if (ofDays != null) {
      return isDate
          ? ofDays
          : micros -> ofDays.applyAsLong(Math.floorDiv(micros, TimeUnit.MICROS_PER_DAY));
    }
    LongUnaryOperator ofTime = findTimeExtractor(field);
    if (ofTime == null) {
      return null;
    }
    return value -> isDate ? 0 : ofTime.applyAsLong(Math.floorMod(value, TimeUnit.MICROS_PER_DAY));
  }

  private static @Nullable LongUnaryOperator findDateExtractor(String field) {
    return switch (field) {
      case "MILLENNIUM" ->
          days -> skipZero(Math.ceilDiv(LocalDate.ofEpochDay(days).getYear(), 1000));
      case "CENTURY" -> days -> skipZero(Math.ceilDiv(LocalDate.ofEpochDay(days).getYear(), 100));
      case "DECADE" -> days -> Math.floorDiv(LocalDate.ofEpochDay(days).getYear(), 10);
      case "YEAR" -> days -> skipZero(LocalDate.ofEpochDay(days).getYear());
      case "ISOYEAR" -> days -> skipZero(LocalDate.ofEpochDay(days).get(IsoFields.WEEK_BASED_YEAR));
      case "QUARTER" -> days -> (LocalDate.ofEpochDay(days).getMonthValue() + 2) / 3;
      case "MONTH" -> days -> LocalDate.ofEpochDay(days).getMonthValue();
      case "WEEK" -> days -> LocalDate.ofEpochDay(days).get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "DAY", "DAYOFMONTH" -> days -> LocalDate.ofEpochDay(days).getDayOfMonth();
      case "DOY", "DAYOFYEAR" -> days -> LocalDate.ofEpochDay(days).getDayOfYear();
      case "DOW" -> days -> Math.floorMod(days + 4, 7);
      case "DAYOFWEEK" -> days -> Math.floorMod(days + 4, 7) + 1;
      case "ISODOW" -> days -> Math.floorMod(days + 3, 7) + 1;
      default -> null;
    };
  }

  private static @Nullable LongUnaryOperator findTimeExtractor(String field) {
    return switch (field) {
      case "EPOCH" -> micros -> micros / TimeUnit.MICROS_PER_SECOND;
      case "HOUR" -> micros -> micros % TimeUnit.MICROS_PER_DAY / MICROS_PER_HOUR;
      case "MINUTE" -> micros -> micros % MICROS_PER_HOUR / MICROS_PER_MINUTE;
      case "SECOND" -> micros -> micros % MICROS_PER_MINUTE / TimeUnit.MICROS_PER_SECOND;
      case "MILLISECOND" -> micros -> micros % MICROS_PER_MINUTE / 1000;
      case "MICROSECOND" -> micros -> micros % MICROS_PER_MINUTE;
      default -> null;
    };
  }

  private static @Nullable LongUnaryOperator findDayIntervalExtractor(String field) {
    return field.equals("DAY")
        ? micros -> micros / TimeUnit.MICROS_PER_DAY
        : findTimeExtractor(field);
  }

  private static @Nullable LongUnaryOperator findMonthIntervalExtractor(String field) {
    return switch (field) {
      case "YEAR" -> months -> months / 12;
      case "MONTH" -> months -> months % 12;
      default -> null;
    };
  }

  /** There is no year, century or millennium 0: the one before 1 is -1. */
  private static long skipZero(long number) {
    return number > 0 ? number : number - 1;
  }
}
