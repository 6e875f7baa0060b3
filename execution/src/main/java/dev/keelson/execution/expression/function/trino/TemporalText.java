package dev.keelson.execution.expression.function.trino;

import com.google.common.base.Strings;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.kernel.Decimals;
import dev.keelson.execution.expression.function.kernel.TimeUnit;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text of dates, times and intervals in Trino's casts, literals and protocol. */
public final class TemporalText {
  private static final String DATE = "(?<year>[-+]?\\d{%d,9})-(?<month>\\d\\d?)-(?<day>\\d\\d?)";
  private static final String TIME =
      "(?<hour>\\d\\d?):(?<minute>\\d\\d?)(?::(?<second>\\d\\d?)(?:\\.(?<fraction>\\d+))?)?";
  private static final Pattern DATE_TEXT = Pattern.compile(DATE.formatted(1));
  private static final Pattern TIME_TEXT = Pattern.compile(TIME);
  private static final Pattern TIMESTAMP_TEXT =
      Pattern.compile(DATE.formatted(4) + "(?: (?:" + TIME + ")?\\s*(?<zone>.+)?)?");
  private static final Pattern ISO_TEXT =
      Pattern.compile(
          "(?<year>[-+]?\\d{1,9})(?:-(?<month>\\d\\d?)(?:-(?<day>\\d\\d?))?)?(?:[Tt](?:(?<hour>\\d\\d?)(?::(?<minute>\\d\\d?)(?::(?<second>\\d\\d?)(?:[.,](?<fraction>\\d{1,9}))?)?)?)?(?<zone>[Zz]|[-+]\\d\\d(?::?\\d\\d)?)?)?");

  /**
   * Week dates, ordinal dates, fractions of hours or minutes, times without a date, and offsets
   * with seconds.
   */
  private static final Pattern OTHER_ISO_TEXT =
      Pattern.compile(
          "(?i)[-+]?\\d+-(W\\d.*|\\d{3}(T.*)?)|T\\d.*|[-+\\d]+T(\\d+(:\\d+)?[.,]\\d.*|.*[-+]\\d\\d:?\\d\\d:?\\d\\d.*)");

  private static final int MICROSECOND_PRECISION = 6;
  private static final int MAX_YEAR = 71_000;

  /**
   * A parsed time or timestamp.
   *
   * @param fraction the digits after the seconds
   */
  public record ParsedTime(long wholeSecondMicros, String fraction, Optional<ZoneId> zone) {
    /** Returns the local time, rounded half up to {@code precision} digits. */
    public long roundMicros(int precision) {
      boolean roundsUp = fraction.length() > precision && fraction.charAt(precision) >= '5';
      return truncateMicros(precision)
          + (roundsUp ? Decimals.getPowerOfTen(MICROSECOND_PRECISION - precision) : 0);
    }

    long truncateMicros(int precision) {
      return wholeSecondMicros
          + Long.parseLong(
              Strings.padEnd(
                  fraction.substring(0, Math.min(precision, fraction.length())),
                  MICROSECOND_PRECISION,
                  '0'));
    }
  }

  private TemporalText() {}

  /** Formats a stored {@code value}. Only an instant needs {@code zone}. */
  public static String formatValue(TypeKind kind, long value, int precision, ZoneId zone) {
    StringBuilder text = new StringBuilder();
    switch (kind) {
      case DATE -> text.append(LocalDate.ofEpochDay(value));
      case TIME -> appendTime(text, value, precision);
      case TIMESTAMP ->
          appendTime(text.append(TimeUnit.toDate(value)).append(' '), value, precision);
      case TIMESTAMP_TZ ->
          text.append(
                  formatValue(TypeKind.TIMESTAMP, TimeZones.toLocal(value, zone), precision, zone))
              .append(' ')
              .append(zone.getId());
      case INTERVAL_MONTH ->
          text.append(value < 0 ? "-" : "")
              .append(Math.abs(value) / 12)
              .append('-')
              .append(Math.abs(value) % 12);
      default -> {
        if (value % 1000 != 0) {
          throw new KeelsonException(
              ErrorCode.UNSUPPORTED,
              "An interval has %d microseconds; Trino's intervals have whole milliseconds"
                  .formatted(value));
        }
        appendTime(
            text.append(value < 0 ? "-" : "")
                .append(Math.abs(value) / TimeUnit.MICROS_PER_DAY)
                .append(' '),
            Math.abs(value),
            3);
      }
    }
    return text.toString();
  }

  private static void appendTime(StringBuilder text, long micros, int precision) {
    long microsOfDay = Math.floorMod(micros, TimeUnit.MICROS_PER_DAY);
    long seconds = microsOfDay / TimeUnit.MICROS_PER_SECOND;
    appendDigits(text, seconds / 3600, 2);
    appendDigits(text.append(':'), seconds / 60 % 60, 2);
    appendDigits(text.append(':'), seconds % 60, 2);
    if (precision > 0) {
      appendDigits(
          text.append('.'),
          microsOfDay / Decimals.getPowerOfTen(MICROSECOND_PRECISION - precision),
          precision);
    }
  }

  private static void appendDigits(StringBuilder text, long value, int digitCount) {
    for (int exponent = digitCount - 1; exponent >= 0; exponent--) {
      text.append((char) ('0' + value / Decimals.getPowerOfTen(exponent) % 10));
    }
  }

  /** Returns the days since 1970. */
  public static long parseDate(String text) {
    return readDate(matchText(DATE_TEXT, text.trim(), "date")).toEpochDay();
  }

  public static ParsedTime parseTime(String text) {
    return readTime(matchText(TIME_TEXT, text, "time"), 0, null);
  }

  public static ParsedTime parseTimestamp(String text) {
    return readTimestamp(matchText(TIMESTAMP_TEXT, text.trim(), "timestamp"));
  }

  public static ParsedTime parseIsoTimestamp(String text) {
    if (!ISO_TEXT.matcher(text).matches() && OTHER_ISO_TEXT.matcher(text).matches()) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "The ISO 8601 form of '%.100s' is not supported; expected a form such as 2027-01-31T10:00:00Z"
              .formatted(text));
    }
    return readTimestamp(matchText(ISO_TEXT, text, "ISO 8601 timestamp"));
  }

  private static Matcher matchText(Pattern pattern, String text, String typeName) {
    Matcher fields = pattern.matcher(text);
    if (!fields.matches()) {
      throw StrictCasts.createCastError(text, typeName);
    }
    return fields;
  }

  private static ParsedTime readTimestamp(Matcher fields) {
    return readTime(fields, TimeUnit.toMicros(readDate(fields)), fields.group("zone"));
  }

  private static LocalDate readDate(Matcher fields) {
    int year = readField(fields, "year", 0);
    if (Math.abs(year) > MAX_YEAR) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "The year is %d; expected -%2$d to %2$d".formatted(year, MAX_YEAR));
    }
    try {
      return LocalDate.of(year, readField(fields, "month", 1), readField(fields, "day", 1));
    } catch (DateTimeException _) {
      throw StrictCasts.createCastError(fields.group(), "date");
    }
  }

  private static ParsedTime readTime(Matcher fields, long dateMicros, @Nullable String zoneName) {
    try {
      LocalTime time =
          LocalTime.of(
              readField(fields, "hour", 0),
              readField(fields, "minute", 0),
              readField(fields, "second", 0));
      return new ParsedTime(
          dateMicros + time.toSecondOfDay() * TimeUnit.MICROS_PER_SECOND,
          Strings.nullToEmpty(fields.group("fraction")),
          Optional.ofNullable(zoneName).map(TimeZones::parseZone));
    } catch (DateTimeException _) {
      throw StrictCasts.createCastError(fields.group(), "time");
    }
  }

  private static int readField(Matcher fields, String name, int defaultValue) {
    return fields.group(name) instanceof String digits ? Integer.parseInt(digits) : defaultValue;
  }
}
