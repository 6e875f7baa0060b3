package dev.keelson.formats.parquet;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.Optional;
import java.util.TimeZone;
import java.util.concurrent.TimeUnit;

/**
 * Converts values of the calendar of {@link GregorianCalendar}, which Spark 2 and Hive write, to
 * the proleptic Gregorian calendar. Dates differ before 1582-10-15, and time zone offsets before
 * 1900.
 */
final class LegacyCalendar {
  private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long FIRST_STANDARD_TIME_SECOND =
      Instant.parse("1900-01-01T00:00:00Z").getEpochSecond();

  private LegacyCalendar() {}

  static long rebaseDate(long epochDay) {
    return epochDay >= FIRST_GREGORIAN_DAY
        ? epochDay
        : getWrittenTime(TimeUnit.DAYS.toSeconds(epochDay), TimeZone.getTimeZone(ZoneOffset.UTC))
            .toLocalDate()
            .toEpochDay();
  }

  static long rebaseTimestamp(long epochMicros, Optional<TimeZone> writerZone) {
    long epochSecond = Math.floorDiv(epochMicros, MICROS_PER_SECOND);
    if (epochSecond >= FIRST_STANDARD_TIME_SECOND) {
      return epochMicros;
    }
    TimeZone zone =
        writerZone.orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.UNSUPPORTED,
                    ("timestamp %s is before 1900 in the legacy Julian calendar, and the file does not name"
                            + " its time zone; rewrite the file with Spark 3.2 or later")
                        .formatted(Instant.ofEpochSecond(epochSecond))));
    long rebasedSecond = getWrittenTime(epochSecond, zone).atZone(zone.toZoneId()).toEpochSecond();
    return epochMicros + (rebasedSecond - epochSecond) * MICROS_PER_SECOND;
  }

  private static LocalDateTime getWrittenTime(long epochSecond, TimeZone zone) {
    Calendar calendar = new GregorianCalendar(zone, Locale.ROOT);
    calendar.setTimeInMillis(TimeUnit.SECONDS.toMillis(epochSecond));
    int yearOfEra = calendar.get(Calendar.YEAR);
    int year = calendar.get(Calendar.ERA) == GregorianCalendar.AD ? yearOfEra : 1 - yearOfEra;
    // A Julian leap day that the Gregorian calendar lacks becomes March 1, as in Spark.
    return LocalDate.of(year, calendar.get(Calendar.MONTH) + 1, 1)
        .plusDays(calendar.get(Calendar.DAY_OF_MONTH) - 1)
        .atTime(
            calendar.get(Calendar.HOUR_OF_DAY),
            calendar.get(Calendar.MINUTE),
            calendar.get(Calendar.SECOND));
  }
}
