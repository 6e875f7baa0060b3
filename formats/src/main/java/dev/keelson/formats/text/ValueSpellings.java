package dev.keelson.formats.text;

import static java.util.Objects.requireNonNullElse;

import java.time.Month;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites the other unambiguous spellings of dates and numbers to those of SQL. */
public final class ValueSpellings {
  private static final String ZONE =
      "(?: ?(?:z|utc|gmt)?(?:(?<zoneHour>[+-]\\d\\d):?(?<zoneMinute>\\d\\d)?)?)";
  private static final String TIME =
      "(?:(?:,? +|t)(?<hour>\\d\\d?)(?<rest>:\\d\\d(?::\\d\\d(?:[.,]\\d+)?)?)(?: ?(?<half>[ap])m)?"
          + ZONE
          + ")?";
  private static final Pattern SLASH_DATE =
      compileDate("(?<day>\\d\\d?)[/-](?<month>\\d\\d?)[/-](?<year>\\d{4})");
  private static final Pattern POINT_DATE =
      compileDate("(?<day>\\d\\d?)\\.(?<month>\\d\\d?)\\.(?<year>\\d{4})");
  private static final List<Pattern> DATES =
      List.of(
          compileDate("(?<year>\\d{4})[/.-](?<month>\\d\\d?)[/.-](?<day>\\d\\d?)"),
          POINT_DATE,
          compileDate("(?<day>\\d\\d?)[ -](?<month>[a-z]{3,9})[ -](?<year>\\d{4})"),
          compileDate("(?<month>[a-z]{3,9}) (?<day>\\d\\d?),? (?<year>\\d{4})"));
  private static final Pattern GROUPED_NUMBER =
      Pattern.compile("[+-]?[1-9]\\d{0,2}(,\\d{3})+(\\.\\d+)?");
  private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");
  private static final char MINUS_SIGN = '\u2212';

  private ValueSpellings() {}

  /**
   * Returns {@code text} if it has none of the spellings. A month has a number or an English name.
   */
  static String normalizeDate(String text) {
    for (Pattern pattern : DATES) {
      Matcher date = pattern.matcher(text);
      if (date.matches()) {
        return formatDate(date, date.group("month"), date.group("day"));
      }
    }
    return text;
  }

  /** Returns whether {@code text} is a date such as 01/02/2024, which two orders can spell. */
  public static boolean needsDateOrder(String text) {
    return SLASH_DATE.matcher(text).matches();
  }

  /** Returns {@code text} unless it starts with a numeric day and month in either order. */
  public static String applyDateOrder(String text, boolean isDayFirst) {
    Matcher date = (needsDateOrder(text) ? SLASH_DATE : POINT_DATE).matcher(text);
    return date.matches()
        ? formatDate(
            date,
            date.group(isDayFirst ? "month" : "day"),
            date.group(isDayFirst ? "day" : "month"))
        : text;
  }

  /** Returns whether the separator of {@code text} may start a fraction or a group, as in 1.234. */
  public static boolean needsDecimalSeparator(String text) {
    return AMBIGUOUS_NUMBER.matcher(text.replace(MINUS_SIGN, '-')).matches();
  }

  /** Removes the commas of a number with a decimal point, if they are between groups of three. */
  public static String removeGroupSeparators(String text) {
    String signed = text.replace(MINUS_SIGN, '-');
    return GROUPED_NUMBER.matcher(signed).matches() ? signed.replace(",", "") : signed;
  }

  static String normalizeNumber(String text) {
    String signed = text.replace(MINUS_SIGN, '-');
    return needsDecimalSeparator(signed) ? signed : removeGroupSeparators(signed);
  }

  private static Pattern compileDate(String date) {
    return Pattern.compile(date + TIME, Pattern.CASE_INSENSITIVE);
  }

  private static String formatDate(Matcher date, String month, String day) {
    String text =
        date.group("year")
            + "-"
            + padNumber(parseMonth(month))
            + "-"
            + padNumber(Integer.parseInt(day));
    if (date.group("hour") == null) {
      return text;
    }
    int hour = Integer.parseInt(date.group("hour"));
    if (date.group("half") != null && hour <= 12) {
      hour = hour % 12 + (date.group("half").equalsIgnoreCase("p") ? 12 : 0);
    }
    return text + " " + padNumber(hour) + date.group("rest").replace(',', '.') + formatOffset(date);
  }

  private static String formatOffset(Matcher date) {
    String hours = date.group("zoneHour");
    return hours == null ? "" : hours + ":" + requireNonNullElse(date.group("zoneMinute"), "00");
  }

  /** Returns 0, which no date has, for an unknown name. */
  private static int parseMonth(String text) {
    return Character.isDigit(text.charAt(0))
        ? Integer.parseInt(text)
        : Arrays.stream(Month.values())
            .filter(month -> month.name().startsWith(text.toUpperCase(Locale.ROOT)))
            .mapToInt(Month::getValue)
            .findFirst()
            .orElse(0);
  }

  private static String padNumber(int value) {
    return (value < 10 ? "0" : "") + value;
  }
}
