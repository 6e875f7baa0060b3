package dev.keelson.execution.expression.function.datetime;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** Compiles the patterns with which timestamps are formatted and parsed. Names are English. */
public final class DateTimeFormats {
  /** PostgreSQL's template tokens and their Java patterns. A token precedes its prefixes. */
  private static final List<List<String>> TEMPLATE_TOKENS =
      List.of(
          List.of("YYYY", "uuuu"),
          List.of("YY", "uu"),
          List.of("MONTH", "MMMM"),
          List.of("MON", "MMM"),
          List.of("MM", "MM"),
          List.of("DAY", "EEEE"),
          List.of("DY", "EEE"),
          List.of("DDD", "DDD"),
          List.of("DD", "dd"),
          List.of("HH24", "HH"),
          List.of("HH12", "hh"),
          List.of("HH", "hh"),
          List.of("MI", "mm"),
          List.of("SSSSS", ""),
          List.of("SSSS", ""),
          List.of("SS", "ss"),
          List.of("MS", "SSS"),
          List.of("US", "SSSSSS"),
          List.of("AM", "a"),
          List.of("PM", "a"),
          List.of("Q", "Q"));

  private static final Pattern JAVA_MONTH = Pattern.compile("MM|\\bM\\b");
  private static final Pattern JAVA_ZONE = Pattern.compile("[XxZzVvO]");
  private static final Pattern QUOTED_OR_OPTIONAL_PART = Pattern.compile("'[^']*+'|\\[[^]]*+]");
  private static final Pattern PADDED_NUMBER = Pattern.compile("MM|dd|DDD|HH|hh|mm|ss");
  private static final int MIN_TWO_DIGIT_YEAR = 1970;

  private DateTimeFormats() {}

  /** Returns whether {@code pattern} is a Java pattern and not a PostgreSQL template. */
  public static boolean isJavaPattern(String pattern) {
    return pattern.contains("yy") && JAVA_MONTH.matcher(pattern).find();
  }

  /**
   * Returns whether each text that matches the Java pattern {@code pattern} has an offset or a
   * zone.
   */
  public static boolean requiresZone(String pattern) {
    return isJavaPattern(pattern)
        && JAVA_ZONE.matcher(QUOTED_OR_OPTIONAL_PART.matcher(pattern).replaceAll("")).find();
  }

  /** Compiles a pattern of {@link DateTimeFormatter}, as Spark and Flink use. */
  static DateTimeFormatter compileJavaPattern(String pattern) {
    try {
      // Strict resolution needs an era for the letter y.
      return finishFormatter(
          new DateTimeFormatterBuilder()
              .parseCaseInsensitive()
              .appendPattern(pattern)
              .parseDefaulting(ChronoField.ERA, 1));
    } catch (IllegalArgumentException e) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The pattern '%s' is invalid: %s".formatted(pattern, e.getMessage()),
          e);
    }
  }

  /** Compiles a PostgreSQL template. Letters that are no token must be in double quotes. */
  private static DateTimeFormatter compileTemplate(
      String template, boolean isFirstRelease, boolean isParser) {
    DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    boolean isQuoted = false;
    int position = 0;
    while (position < template.length()) {
      char character = template.charAt(position);
      if (!isQuoted && Character.isLetter(character)) {
        List<String> token = findToken(template, position);
        int end = position + token.getFirst().length();
        if (isParser
            && PADDED_NUMBER.matcher(token.getLast()).matches()
            && isSeparator(template, position - 1)
            && isSeparator(template, end)) {
          builder.appendPattern(token.getLast().substring(0, 1));
        } else if (!isFirstRelease) {
          appendToken(builder, token, template.substring(position, end));
        } else if (token.getLast().isEmpty()) {
          builder.appendPattern("ss").appendPattern("ss");
        } else {
          builder.appendPattern(token.getLast());
        }
        position = end;
      } else {
        isQuoted ^= character == '"';
        builder.appendLiteral(character == '"' ? "" : String.valueOf(character));
        position++;
      }
    }
    return finishFormatter(builder);
  }

  /** A position outside {@code template} counts as a separator. */
  private static boolean isSeparator(String template, int position) {
    return position < 0
        || position >= template.length()
        || !Character.isLetterOrDigit(template.charAt(position));
  }

  private static void appendToken(
      DateTimeFormatterBuilder builder, List<String> token, String spelling) {
    String pattern = token.getLast();
    switch (token.getFirst()) {
      case "YY" -> builder.appendValueReduced(ChronoField.YEAR, 2, 2, MIN_TWO_DIGIT_YEAR);
      case "SSSS", "SSSSS" -> builder.appendValue(ChronoField.SECOND_OF_DAY);
      case "MONTH", "MON" -> appendNames(builder, ChronoField.MONTH_OF_YEAR, pattern, spelling);
      case "DAY", "DY" -> appendNames(builder, ChronoField.DAY_OF_WEEK, pattern, spelling);
      case "AM", "PM" -> appendNames(builder, ChronoField.AMPM_OF_DAY, pattern, spelling);
      default -> builder.appendPattern(pattern);
    }
  }

  /** The names have the letter case of {@code spelling}: MON gives FEB, and Mon gives Feb. */
  private static void appendNames(
      DateTimeFormatterBuilder builder, ChronoField field, String pattern, String spelling) {
    DateTimeFormatter formatter = DateTimeFormatter.ofPattern(pattern, Locale.US);
    Map<Long, String> names = new HashMap<>();
    for (long value = field.range().getMinimum(); value <= field.range().getMaximum(); value++) {
      String name = formatter.format(LocalDate.EPOCH.atStartOfDay().with(field, value));
      if (Character.isLowerCase(spelling.charAt(0))) {
        name = name.toLowerCase(Locale.ROOT);
      } else if (Character.isUpperCase(spelling.charAt(1))) {
        name = name.toUpperCase(Locale.ROOT);
      }
      names.put(value, name);
    }
    builder.appendText(field, names);
  }

  /**
   * Compiles a Java pattern if it has {@code yy} and a month in Java's form, and otherwise a
   * template.
   */
  static DateTimeFormatter compileEither(String pattern) {
    return isJavaPattern(pattern)
        ? compileJavaPattern(pattern)
        : compileTemplate(pattern, false, false);
  }

  /**
   * As {@link #compileEither}, but a number between separators in a template needs no leading zero.
   */
  static DateTimeFormatter compileParser(String pattern) {
    return isJavaPattern(pattern)
        ? compileJavaPattern(pattern)
        : compileTemplate(pattern, false, true);
  }

  /**
   * As {@link #compileEither}, with the tokens of f316c2a, on which stored stream state depends.
   */
  static DateTimeFormatter compileAsFirstRelease(String pattern) {
    return isJavaPattern(pattern)
        ? compileJavaPattern(pattern)
        : compileTemplate(pattern, true, false);
  }

  /**
   * Returns microseconds, in UTC if the text has an offset. The time of day defaults to midnight.
   *
   * @param resolvesOverlap whether an offset or a zone's abbreviation selects one of two equal
   *     local times
   */
  static long parseTimestamp(DateTimeFormatter formatter, String text, boolean resolvesOverlap) {
    TemporalAccessor parsed = formatter.parse(text);
    if (resolvesOverlap && parsed.isSupported(ChronoField.INSTANT_SECONDS)) {
      return ColumnValues.encodeLong(DataType.TIMESTAMP_TZ, Instant.from(parsed));
    }
    LocalTime time = parsed.query(TemporalQueries.localTime());
    if (time == null
        && (parsed.isSupported(ChronoField.HOUR_OF_AMPM)
            || parsed.isSupported(ChronoField.MINUTE_OF_HOUR))) {
      throw new DateTimeException("The pattern needs a 24-hour field, or AM or PM");
    }
    ZoneId zone = Objects.requireNonNullElse(parsed.query(TemporalQueries.zone()), ZoneOffset.UTC);
    Instant instant =
        getDate(parsed).atTime(time == null ? LocalTime.MIDNIGHT : time).atZone(zone).toInstant();
    return ColumnValues.encodeLong(DataType.TIMESTAMP_TZ, instant);
  }

  /** Returns the written date in days, whatever the offset of {@code text}. */
  static long parseDate(DateTimeFormatter formatter, String text) {
    return ColumnValues.encodeLong(DataType.DATE, getDate(formatter.parse(text)));
  }

  /** A month without a day stands for its first day. */
  private static LocalDate getDate(TemporalAccessor parsed) {
    return parsed.isSupported(ChronoField.DAY_OF_MONTH)
        ? LocalDate.from(parsed)
        : YearMonth.from(parsed).atDay(1);
  }

  private static List<String> findToken(String template, int position) {
    for (List<String> token : TEMPLATE_TOKENS) {
      if (template.regionMatches(true, position, token.getFirst(), 0, token.getFirst().length())) {
        return token;
      }
    }
    throw new KeelsonException(
        ErrorCode.INVALID_ARGUMENT,
        "The template '%s' has an unsupported token at position %d"
            .formatted(template, position + 1));
  }

  private static DateTimeFormatter finishFormatter(DateTimeFormatterBuilder builder) {
    return builder.toFormatter(Locale.US).withResolverStyle(ResolverStyle.STRICT);
  }
}
