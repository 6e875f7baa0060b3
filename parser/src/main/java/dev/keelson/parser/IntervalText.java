package dev.keelson.parser;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.parser.SqlParserPos;

/** The interval strings of PostgreSQL and Spark that contain their units, as in '1 day 2 hours'. */
public final class IntervalText {
  private static final int MAX_LENGTH = 200;
  private static final Pattern TERM =
      Pattern.compile(
          "(?i)(-?\\d*\\.?\\d+)\\s*(year|month|mon|week|day|hour|minute|min|second|sec|millisecond)s?\\b");

  private IntervalText() {}

  public static boolean hasUnits(String text) {
    return text.length() <= MAX_LENGTH
        && !text.isBlank()
        && TERM.matcher(text).replaceAll("").isBlank();
  }

  /** Returns the literal for a string that {@link #hasUnits} accepts. */
  public static SqlLiteral createLiteral(SqlParserPos position, String text) {
    List<MatchResult> terms = TERM.matcher(text).results().toList();
    TimeUnit lastUnit = getUnit(terms.getLast());
    // The multiplier of a unit is a number of months or of milliseconds.
    BigDecimal total = BigDecimal.ZERO;
    for (MatchResult term : terms) {
      if (getUnit(term).yearMonth != lastUnit.yearMonth) {
        throw SyntaxException.createUnsupported(
            position, "An interval of both months and smaller units");
      }
      total = total.add(new BigDecimal(term.group(1)).multiply(getUnit(term).multiplier));
    }
    // The unit decides whether a DATE plus the interval is a DATE.
    boolean keepsUnit =
        lastUnit != TimeUnit.MILLISECOND && total.remainder(lastUnit.multiplier).signum() == 0;
    TimeUnit unit = keepsUnit ? lastUnit : lastUnit.yearMonth ? TimeUnit.MONTH : TimeUnit.SECOND;
    // The type's leading field decides whether EXTRACT finds days.
    if (!isDayUnit(unit)
        && terms.stream().map(IntervalText::getUnit).anyMatch(IntervalText::isDayUnit)) {
      return createDayToSecondLiteral(position, total);
    }
    String count = total.divide(unit.multiplier).stripTrailingZeros().toPlainString();
    return SqlLiteral.createInterval(
        1, count, new SqlIntervalQualifier(unit, null, position), position);
  }

  private static boolean isDayUnit(TimeUnit unit) {
    return unit == TimeUnit.DAY || unit == TimeUnit.WEEK;
  }

  private static SqlLiteral createDayToSecondLiteral(
      SqlParserPos position, BigDecimal totalMillis) {
    BigDecimal[] days = totalMillis.abs().divideAndRemainder(TimeUnit.DAY.multiplier);
    BigDecimal[] minutes = days[1].divideAndRemainder(TimeUnit.MINUTE.multiplier);
    int minuteCount = minutes[0].intValue();
    String text =
        "%s %s:%s:%s"
            .formatted(
                days[0].toBigInteger(),
                minuteCount / 60,
                minuteCount % 60,
                minutes[1].movePointLeft(3).stripTrailingZeros().toPlainString());
    return SqlLiteral.createInterval(
        totalMillis.signum() < 0 ? -1 : 1,
        text,
        new SqlIntervalQualifier(TimeUnit.DAY, TimeUnit.SECOND, position),
        position);
  }

  private static TimeUnit getUnit(MatchResult term) {
    String name = term.group(2).toUpperCase(Locale.ROOT);
    return switch (name) {
      case "MON" -> TimeUnit.MONTH;
      case "MIN" -> TimeUnit.MINUTE;
      case "SEC" -> TimeUnit.SECOND;
      default -> TimeUnit.valueOf(name);
    };
  }
}
