package dev.keelson.columnar;

import java.time.Duration;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the durations in job and table options. */
public final class Durations {
  /** Describes the accepted form, for an error message. */
  public static final String SYNTAX =
      "an integer and a unit (ms, s, min, h or d), such as '500 ms'";

  private static final Pattern DURATION = Pattern.compile("(\\d{1,9}) *(ms|s|min|h|d)");

  private Durations() {}

  /** Returns nothing if {@code text} does not have the form of {@link #SYNTAX}. */
  public static Optional<Duration> parseDuration(String text) {
    Matcher matcher = DURATION.matcher(text.strip());
    if (!matcher.matches()) {
      return Optional.empty();
    }
    long count = Long.parseLong(matcher.group(1));
    return Optional.of(
        switch (matcher.group(2)) {
          case "ms" -> Duration.ofMillis(count);
          case "s" -> Duration.ofSeconds(count);
          case "min" -> Duration.ofMinutes(count);
          case "h" -> Duration.ofHours(count);
          default -> Duration.ofDays(count);
        });
  }
}
