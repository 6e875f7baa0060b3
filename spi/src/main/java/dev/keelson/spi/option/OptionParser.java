package dev.keelson.spi.option;

import com.google.common.base.Splitter;
import dev.keelson.columnar.Durations;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;

/**
 * Converts the text of a job option to its value.
 *
 * @param expectation describes the valid texts; it follows "expected" in an error message
 * @param conversion returns nothing for an invalid text
 */
public record OptionParser<T>(String expectation, Function<String, Optional<T>> conversion) {
  public static final OptionParser<Boolean> BOOLEAN =
      createChoiceParser(List.of("true", "false")).mapValue(Boolean::parseBoolean);

  public static final OptionParser<Double> NON_NEGATIVE_NUMBER =
      new OptionParser<>(
          "a number of at least 0",
          text -> matchPattern(text, "\\d{1,9}(\\.\\d+)?").map(Double::parseDouble));

  public static final OptionParser<Duration> POSITIVE_DURATION =
      new OptionParser<>(
          Durations.SYNTAX + ", above 0",
          text -> Durations.parseDuration(text).filter(Duration::isPositive));

  public static final OptionParser<Duration> SIGNED_DURATION =
      new OptionParser<>(
          Durations.SYNTAX + ", optionally with a minus sign",
          text ->
              text.startsWith("-")
                  ? Durations.parseDuration(text.substring(1)).map(Duration::negated)
                  : Durations.parseDuration(text));

  /** Parses a time in UTC to microseconds since the Unix epoch. */
  public static final OptionParser<Long> TIMESTAMP_MICROS =
      new OptionParser<>(
          "a timestamp such as 2024-01-31 12:00:00", OptionParser::parseTimestampMicros);

  public static OptionParser<Integer> createIntegerParser(int min, int max) {
    return new OptionParser<>(
        "an integer from %d to %d".formatted(min, max),
        text ->
            matchPattern(text, "[0-9]{1,18}")
                .map(Long::parseLong)
                .filter(value -> value >= min && value <= max)
                .map(Long::intValue));
  }

  /** Accepts the names of the constants in lower case, with hyphens for underscores. */
  public static <E extends Enum<E>> OptionParser<E> createEnumParser(Class<E> enumClass) {
    E[] constants = enumClass.getEnumConstants();
    List<String> choices =
        Arrays.stream(constants)
            .map(constant -> constant.name().toLowerCase(Locale.ROOT).replace('_', '-'))
            .toList();
    return createChoiceParser(choices).mapValue(text -> constants[choices.indexOf(text)]);
  }

  /** Accepts any text that is not blank. */
  public static OptionParser<String> createTextParser(String expectation) {
    return new OptionParser<>(
        expectation, text -> text.isBlank() ? Optional.empty() : Optional.of(text));
  }

  public static OptionParser<String> createLabelParser() {
    return new OptionParser<>(
        "1 to 200 printable characters without ${env:NAME}, which only a table's options can read; write ${key} and pass -D key=VALUE",
        text ->
            Optional.of(text)
                .filter(key -> !key.contains("${env:"))
                .filter(key -> !key.isBlank() && key.matches("[^\\p{Cc}\\p{Cs}]{1,200}")));
  }

  public static OptionParser<List<String>> createListParser(String elementDescription) {
    return createTextParser(elementDescription + ", separated by commas")
        .mapValue(Splitter.on(',').trimResults().omitEmptyStrings()::splitToList);
  }

  public Optional<T> parseText(String text) {
    return conversion.apply(text);
  }

  public <R> OptionParser<R> mapValue(Function<T, R> mapper) {
    return new OptionParser<>(expectation, text -> parseText(text).map(mapper));
  }

  private static OptionParser<String> createChoiceParser(List<String> choices) {
    return new OptionParser<>(
        "one of " + choices, text -> Optional.of(text).filter(choices::contains));
  }

  private static Optional<String> matchPattern(String text, String pattern) {
    return text.matches(pattern) ? Optional.of(text) : Optional.empty();
  }

  private static Optional<Long> parseTimestampMicros(String text) {
    try {
      Instant time = LocalDateTime.parse(text.replace(' ', 'T')).toInstant(ZoneOffset.UTC);
      return Optional.of(ChronoUnit.MICROS.between(Instant.EPOCH, time));
    } catch (DateTimeException | ArithmeticException e) {
      return Optional.empty();
    }
  }
}
