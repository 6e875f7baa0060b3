package dev.keelson.execution.expression.function.datetime;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.execution.expression.function.kernel.TimeUnit;
import java.time.LocalDate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Formats timestamps by a Java pattern that has only fixed-width numbers and punctuation. */
public final class DigitFormat {
  private static final Pattern FIELD = Pattern.compile("yyyy|MM|dd|HH|mm|ss");
  private static final Pattern DIGIT_PATTERN =
      Pattern.compile("(?:(?:%s|[-/:., _])(?<!([a-zA-Z])(?=\\1)))*+".formatted(FIELD));
  private static final long MIN_MICROS = TimeUnit.toMicros(LocalDate.of(1, 1, 1));
  private static final long END_MICROS = TimeUnit.toMicros(LocalDate.of(10_000, 1, 1));

  private static final int MIN_ROWS_PER_TEXT = 4;

  private final byte[] text;
  private final char[] letters;
  private final int[] fieldOffsets;

  /** The text changes only at multiples of this duration. */
  private final long resolutionMicros;

  private DigitFormat(String pattern) {
    text = pattern.getBytes(US_ASCII);
    letters = pattern.toCharArray();
    fieldOffsets = FIELD.matcher(pattern).results().mapToInt(MatchResult::start).toArray();
    long resolutionSeconds = 86_400;
    if (pattern.contains("ss")) {
      resolutionSeconds = 1;
    } else if (pattern.contains("mm")) {
      resolutionSeconds = 60;
    } else if (pattern.contains("HH")) {
      resolutionSeconds = 3600;
    }
    resolutionMicros = resolutionSeconds * TimeUnit.MICROS_PER_SECOND;
  }

  /** Returns null if {@code pattern} has anything else. */
  public static @Nullable DigitFormat compileFormat(String pattern) {
    return DIGIT_PATTERN.matcher(pattern).matches() ? new DigitFormat(pattern) : null;
  }

  /**
   * Returns the texts of {@code times} as a dictionary, or null unless the times span only a few
   * texts, as those of a batch of events do. It also returns null if one may be NULL.
   */
  public @Nullable Column tryFormatNearbyTimes(LongColumn times) {
    long[] values = times.getValues();
    int rowCount = times.getRowCount();
    long minMicros = END_MICROS;
    long maxMicros = MIN_MICROS;
    for (int row = 0; row < rowCount; row++) {
      minMicros = Math.min(minMicros, values[row]);
      maxMicros = Math.max(maxMicros, values[row]);
    }
    if (times.getNulls() != null
        || rowCount == 0
        || minMicros < MIN_MICROS
        || maxMicros >= END_MICROS) {
      return null;
    }
    long startMicros = minMicros - Math.floorMod(minMicros, resolutionMicros);
    long textCount = (maxMicros - startMicros) / resolutionMicros + 1;
    if (textCount > rowCount / MIN_ROWS_PER_TEXT) {
      return null;
    }
    BytesColumnBuilder texts = new BytesColumnBuilder((int) textCount);
    for (long micros = startMicros; micros <= maxMicros; micros += resolutionMicros) {
      tryAppend(micros, texts);
    }
    int[] textIndexes = new int[rowCount];
    for (int row = 0; row < rowCount && textCount > 1; row++) {
      textIndexes[row] = (int) ((values[row] - startMicros) / resolutionMicros);
    }
    return texts.build().gather(textIndexes, 0, rowCount);
  }

  /** Appends the text of {@code micros} if its year has at most four digits and no sign. */
  public boolean tryAppend(long micros, BytesColumnBuilder output) {
    if (micros < MIN_MICROS || micros >= END_MICROS) {
      return false;
    }
    LocalDate date = TimeUnit.toDate(micros);
    int second =
        (int) (Math.floorMod(micros, TimeUnit.MICROS_PER_DAY) / TimeUnit.MICROS_PER_SECOND);
    for (int offset : fieldOffsets) {
      switch (letters[offset]) {
        case 'y' -> {
          writeTwoDigits(offset, date.getYear() / 100);
          writeTwoDigits(offset + 2, date.getYear() % 100);
        }
        case 'M' -> writeTwoDigits(offset, date.getMonthValue());
        case 'd' -> writeTwoDigits(offset, date.getDayOfMonth());
        case 'H' -> writeTwoDigits(offset, second / 3600);
        case 'm' -> writeTwoDigits(offset, second / 60 % 60);
        default -> writeTwoDigits(offset, second % 60);
      }
    }
    output.appendBytes(text);
    return true;
  }

  private void writeTwoDigits(int offset, int value) {
    text[offset] = (byte) ('0' + value / 10);
    text[offset + 1] = (byte) ('0' + value % 10);
  }
}
