package dev.keelson.cli.node;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An amount of memory, written as a whole number with the suffix k, m, g or t (powers of 1,024).
 */
public record MemorySize(long bytes) {
  private static final Pattern SYNTAX =
      Pattern.compile("(\\d{1,12})([kmgt])(i?b)?", Pattern.CASE_INSENSITIVE);

  public static MemorySize parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (matcher.matches()) {
      long count = Long.parseLong(matcher.group(1));
      int shift = 10 * (1 + "kmgt".indexOf(matcher.group(2).toLowerCase(Locale.ROOT)));
      if (Long.numberOfLeadingZeros(count) > shift) {
        return new MemorySize(count << shift);
      }
    }
    throw new IllegalArgumentException(
        "memory size is '%s'; expected a value such as 512m or 2g".formatted(text));
  }

  public long toMebibytes() {
    return bytes >> 20;
  }

  @Override
  public String toString() {
    return toMebibytes() + "m";
  }
}
