package dev.keelson.columnar;

import static java.time.temporal.ChronoField.NANO_OF_SECOND;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The SQL text of the Java objects of {@link ColumnValues}. Intervals use ISO 8601. */
public final class ValueText {
  private static final int MAX_QUOTED_LENGTH = 100;
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder()
          .appendPattern("HH:mm:ss")
          .appendFraction(NANO_OF_SECOND, 0, 6, true)
          .toFormatter(Locale.ROOT);
  private static final DateTimeFormatter TIMESTAMP_PARSER =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .optionalStart()
          .parseLenient()
          .appendOffset("+HH:mm", "Z")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  /** A month, day, hour, minute or second without its leading zero. */
  private static final Pattern SINGLE_DIGIT_FIELD = Pattern.compile("(?<![\\d.])\\d(?!\\d)");

  /** A date such as {@code 2027/01/03} or, without a time, {@code 20270103}. */
  private static final Pattern YEAR_FIRST_DATE =
      Pattern.compile("^(\\d{4})([/.]|(?=\\d{4}$))(\\d\\d)\\2(\\d\\d)");

  private ValueText() {}

  public static String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> "NULL";
      case BigDecimal decimal -> decimal.toPlainString();
      case byte[] bytes -> HexFormat.of().formatHex(bytes);
      case LocalTime time -> TIME_FORMAT.format(time);
      case LocalDateTime timestamp -> timestamp.toLocalDate() + " " + TIME_FORMAT.format(timestamp);
      case Instant instant -> formatValue(LocalDateTime.ofInstant(instant, ZoneOffset.UTC)) + "Z";
      case List<?> list ->
          list.stream().map(ValueText::formatValue).collect(Collectors.joining(", ", "[", "]"));
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(entry -> formatValue(entry.getKey()) + "=" + formatValue(entry.getValue()))
              .collect(Collectors.joining(", ", "{", "}"));
      default -> value.toString();
    };
  }

  /**
   * Parses a scalar. A timestamp with an offset is converted to UTC; one without is taken as UTC.
   *
   * @throws KeelsonException with {@code INVALID_CAST} if {@code text} is not of {@code type}
   */
  public static Object parseValue(DataType type, String text) {
    String stripped =
        switch (type.kind()) {
          case DATE, TIME, TIMESTAMP, TIMESTAMP_TZ ->
              YEAR_FIRST_DATE
                  .matcher(SINGLE_DIGIT_FIELD.matcher(text.strip()).replaceAll("0$0"))
                  .replaceFirst("$1-$3-$4");
          default -> text.strip();
        };
    try {
      return switch (type.kind()) {
        case VARCHAR -> text;
        case VARBINARY -> HexFormat.of().parseHex(stripped);
        case BOOLEAN -> parseBoolean(stripped);
        case TINYINT, SMALLINT, INTEGER, BIGINT -> Long.parseLong(stripped);
        case REAL, DOUBLE -> parseDouble(stripped, type);
        case DECIMAL -> new BigDecimal(stripped);
        case DATE ->
            LocalDate.parse(stripped.indexOf(':') < 0 ? stripped : removeTimeOfDay(stripped));
        case TIME -> LocalTime.parse(stripped);
        case TIMESTAMP -> LocalDateTime.ofInstant(parseInstant(stripped), ZoneOffset.UTC);
        case TIMESTAMP_TZ -> parseInstant(stripped);
        case INTERVAL_DAY -> Duration.parse(stripped);
        case INTERVAL_MONTH -> Period.parse(stripped);
        case ARRAY, MAP, ROW -> throw new IllegalArgumentException(type + " has no text input");
      };
    } catch (IllegalArgumentException | DateTimeException e) {
      String excerpt = text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH));
      throw new KeelsonException(
          ErrorCode.INVALID_CAST, "'%s' is not a valid %s".formatted(excerpt, type), e);
    }
  }

  private static double parseDouble(String text, DataType type) {
    if (text.isEmpty() || text.charAt(text.length() - 1) > '9') {
      // Java would also accept a type suffix, as in 1d.
      return switch (text.toLowerCase(Locale.ROOT)) {
        case "nan" -> Double.NaN;
        case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
        case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
        default -> throw new IllegalArgumentException("Expected a number");
      };
    }
    double value = type.kind() == TypeKind.REAL ? Float.parseFloat(text) : Double.parseDouble(text);
    if (Double.isInfinite(value)) {
      throw new IllegalArgumentException("The number is out of range");
    }
    return value;
  }

  private static String removeTimeOfDay(String timestamp) {
    var _ = parseInstant(timestamp);
    return timestamp.split("[ T]", 2)[0];
  }

  private static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "on", "1" -> true;
      case "false", "f", "no", "n", "off", "0" -> false;
      default -> throw new IllegalArgumentException("Expected true or false");
    };
  }

  private static Instant parseInstant(String text) {
    String isoText = text.indexOf(':') < 0 ? text + "T00:00" : text.replaceFirst(" ", "T");
    TemporalAccessor parsed =
        TIMESTAMP_PARSER.parseBest(
            isoText.replace(" ", ""), OffsetDateTime::from, LocalDateTime::from);
    return parsed instanceof LocalDateTime local
        ? local.toInstant(ZoneOffset.UTC)
        : Instant.from(parsed);
  }
}
