package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Locale;

/** The units of date and time arithmetic, applied to timestamps in microseconds. */
public enum TimeUnit {
  MICROSECOND(1, 0),
  MILLISECOND(1_000, 0),
  SECOND(1_000_000, 0),
  MINUTE(60_000_000, 0),
  HOUR(3_600_000_000L, 0),
  DAY(86_400_000_000L, 0),
  WEEK(7 * 86_400_000_000L, 0),
  MONTH(0, 1),
  QUARTER(0, 3),
  YEAR(0, 12),
  DECADE(0, 120),
  CENTURY(0, 1_200),
  MILLENNIUM(0, 12_000);

  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;

  /** 1970-01-01 is a Thursday, and weeks start on Monday. */
  private static final long WEEK_OFFSET_MICROS = 3 * MICROS_PER_DAY;

  private final long microCount;
  private final int monthCount;

  TimeUnit(long microCount, int monthCount) {
    this.microCount = microCount;
    this.monthCount = monthCount;
  }

  /** Accepts the singular and the plural in any case. */
  public static TimeUnit parseUnit(String name) {
    String upperName =
        switch (name.toUpperCase(Locale.ROOT)) {
          case "YYYY", "YY" -> "YEAR";
          case "MM", "MON" -> "MONTH";
          case "DD" -> "DAY";
          case String other -> other.replace("SQL_TSI_", "");
        };
    for (TimeUnit unit : values()) {
      if (upperName.equals(unit.name()) || upperName.equals(unit.name() + "S")) {
        return unit;
      }
    }
    throw new KeelsonException(
        ErrorCode.UNSUPPORTED,
        "The time unit is '%s'; expected one of %s".formatted(name, Arrays.toString(values())));
  }

  public boolean isMonthBased() {
    return monthCount != 0;
  }

  /** Returns the length of a unit that is not month-based. */
  public long getMicroCount() {
    return microCount;
  }

  public static LocalDate toDate(long micros) {
    return LocalDate.ofEpochDay(Math.floorDiv(micros, MICROS_PER_DAY));
  }

  public static long toMicros(LocalDate date) {
    return Math.multiplyExact(date.toEpochDay(), MICROS_PER_DAY);
  }

  /** Adds {@code count} units. A day that the resulting month lacks becomes its last day. */
  public long addUnits(long micros, long count) {
    if (monthCount == 0) {
      return Math.addExact(micros, Math.multiplyExact(count, microCount));
    }
    LocalDate date = toDate(micros).plusMonths(Math.multiplyExact(count, monthCount));
    return Math.addExact(toMicros(date), Math.floorMod(micros, MICROS_PER_DAY));
  }

  /** Returns the number of whole units from {@code start} to {@code end}. */
  public long countUnits(long start, long end) {
    if (monthCount == 0) {
      return Math.subtractExact(end, start) / microCount;
    }
    long months = getMonthIndex(toDate(end)) - getMonthIndex(toDate(start));
    long remainder = getMicrosOfMonth(end) - getMicrosOfMonth(start);
    if (months != 0 && Long.signum(remainder) == -Long.signum(months)) {
      months -= Long.signum(months);
    }
    return months / monthCount;
  }

  /** Returns the start of the unit that contains {@code micros}. */
  public long truncateTimestamp(long micros) {
    if (monthCount == 0) {
      long shifted = this == WEEK ? Math.addExact(micros, WEEK_OFFSET_MICROS) : micros;
      return Math.subtractExact(micros, Math.floorMod(shifted, microCount));
    }
    long monthIndex = getMonthIndex(toDate(micros));
    // Centuries and millennia start in a year that ends in 1.
    int offset = this == CENTURY || this == MILLENNIUM ? 12 : 0;
    monthIndex -= Math.floorMod(monthIndex - offset, monthCount);
    return toMicros(
        LocalDate.of((int) Math.floorDiv(monthIndex, 12), Math.floorMod(monthIndex, 12) + 1, 1));
  }

  private static long getMonthIndex(LocalDate date) {
    return date.getYear() * 12L + date.getMonthValue() - 1;
  }

  public static long getMicrosOfMonth(long micros) {
    return toDate(micros).getDayOfMonth() * MICROS_PER_DAY + Math.floorMod(micros, MICROS_PER_DAY);
  }
}
