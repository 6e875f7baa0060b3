package dev.keelson.connectors.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.LongColumn;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Parses the usual spellings of numbers and timestamps from padded arrays, without allocating.
 * Every method returns {@link #FAILED} for any other text, which the general parser then decides.
 */
final class FastValueParser {
  static final long FAILED = Long.MIN_VALUE;

  private static final int MAX_DIGIT_COUNT = 18;
  private static final long MAX_EXACT_DOUBLE = 1L << 53;
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
  private static final int DATE_LENGTH = "2027-01-04".length();
  private static final int TIMESTAMP_LENGTH = "2027-01-04 15:19:33".length();
  private static final int MICROSECOND_DIGIT_COUNT = 6;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(MAX_DIGIT_COUNT + 1).toArray();
  private static final byte[] TRUE_TEXT = "true".getBytes(UTF_8);
  private static final byte[] FALSE_TEXT = "false".getBytes(UTF_8);
  private static final int FIRST_YEAR = 1900;
  private static final int YEAR_COUNT = 300;
  private static final long[] MONTH_START_DAYS = createMonthStartDays();

  private FastValueParser() {}

  static long parseInteger(byte[] bytes, int start, int end) {
    boolean isNegative = bytes[start] == '-';
    long magnitude = parseDigits(bytes, isNegative ? start + 1 : start, end);
    return isNegative ? -magnitude : magnitude; // FAILED is its own negation.
  }

  /** Returns the unscaled value, if the text has at most {@code scale} fractional digits. */
  static long parseDecimal(byte[] bytes, int start, int end, int precision, int scale) {
    int point = ByteSearch.findByte(bytes, start, end, (byte) '.');
    boolean isNegative = bytes[start] == '-';
    int fractionLength = Math.max(0, end - point - 1);
    long whole = parseDigits(bytes, isNegative ? start + 1 : start, point);
    long fraction = point == end ? 0 : parseDigits(bytes, point + 1, end);
    int wholeDigitCount = Math.min(precision, MAX_DIGIT_COUNT) - scale;
    if ((whole | fraction) < 0
        || fractionLength > scale
        || wholeDigitCount < 0
        || whole >= POWERS_OF_TEN[wholeDigitCount]) {
      return FAILED;
    }
    long magnitude =
        whole * POWERS_OF_TEN[scale] + fraction * POWERS_OF_TEN[scale - fractionLength];
    return isNegative ? -magnitude : magnitude;
  }

  /** Returns the canonical bits. The quotient of two exact doubles is correctly rounded. */
  static long parseDouble(byte[] bytes, int start, int end) {
    int scale = Math.max(0, end - ByteSearch.findByte(bytes, start, end, (byte) '.') - 1);
    long unscaled = parseDecimal(bytes, start, end, MAX_DIGIT_COUNT, scale);
    if (unscaled < -MAX_EXACT_DOUBLE || unscaled > MAX_EXACT_DOUBLE) {
      return FAILED;
    }
    return LongColumn.encodeDouble((double) unscaled / POWERS_OF_TEN[scale]);
  }

  static long parseBoolean(byte[] bytes, int start, int end) {
    if (Arrays.equals(bytes, start, end, TRUE_TEXT, 0, TRUE_TEXT.length)) {
      return 1;
    }
    return Arrays.equals(bytes, start, end, FALSE_TEXT, 0, FALSE_TEXT.length) ? 0 : FAILED;
  }

  static long parseDate(byte[] bytes, int start, int end) {
    if (end - start != DATE_LENGTH || bytes[start + 4] != '-' || bytes[start + 7] != '-') {
      return FAILED;
    }
    int yearIndex =
        100 * parseTwoDigits(bytes, start) + parseTwoDigits(bytes, start + 2) - FIRST_YEAR;
    int monthIndex = parseTwoDigits(bytes, start + 5) - 1;
    int dayIndex = parseTwoDigits(bytes, start + 8) - 1;
    if ((yearIndex | monthIndex | dayIndex) < 0 || yearIndex >= YEAR_COUNT || monthIndex >= 12) {
      return FAILED;
    }
    long day = MONTH_START_DAYS[12 * yearIndex + monthIndex] + dayIndex;
    return day < MONTH_START_DAYS[12 * yearIndex + monthIndex + 1] ? day : FAILED;
  }

  static long parseTimestamp(byte[] bytes, int start, int end) {
    if (end - start < TIMESTAMP_LENGTH
        || (bytes[start + DATE_LENGTH] != ' ' && bytes[start + DATE_LENGTH] != 'T')
        || bytes[start + 13] != ':'
        || bytes[start + 16] != ':') {
      return FAILED;
    }
    long day = parseDate(bytes, start, start + DATE_LENGTH);
    int hour = parseTwoDigits(bytes, start + 11);
    int minute = parseTwoDigits(bytes, start + 14);
    int second = parseTwoDigits(bytes, start + 17);
    long micros =
        parseFraction(bytes, start + TIMESTAMP_LENGTH, bytes[end - 1] == 'Z' ? end - 1 : end);
    if (day == FAILED
        || (hour | minute | second | micros) < 0
        || hour > 23
        || minute > 59
        || second > 59) {
      return FAILED;
    }
    return day * MICROS_PER_DAY + (3600 * hour + 60 * minute + second) * MICROS_PER_SECOND + micros;
  }

  private static long parseFraction(byte[] bytes, int start, int end) {
    int digitCount = end - start - 1;
    if (digitCount < 1 || digitCount > MICROSECOND_DIGIT_COUNT || bytes[start] != '.') {
      return start == end ? 0 : FAILED;
    }
    long digits = parseWord(bytes, start + 1, digitCount);
    return digits < 0 ? FAILED : digits * POWERS_OF_TEN[MICROSECOND_DIGIT_COUNT - digitCount];
  }

  private static long parseDigits(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length < 1 || length > MAX_DIGIT_COUNT) {
      return FAILED;
    }
    int firstLength = ((length - 1) & 7) + 1;
    long value = parseWord(bytes, start, firstLength);
    for (int offset = start + firstLength; offset < end; offset += Long.BYTES) {
      long digits = parseWord(bytes, offset, Long.BYTES);
      value = (value | digits) < 0 ? FAILED : value * POWERS_OF_TEN[Long.BYTES] + digits;
    }
    return value;
  }

  /** Parses 1 to 8 digits by combining neighbors in three steps: pairs, quadruples, and all. */
  private static long parseWord(byte[] bytes, int start, int length) {
    long word = LittleEndian.getLong(bytes, start);
    int shift = Byte.SIZE * (Long.BYTES - length);
    if (ByteSearch.matchNonDigit(word) << shift != 0) {
      return FAILED;
    }
    long digits = (word & 0x0F0F0F0F0F0F0F0FL) << shift;
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long quadruples = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
    return (quadruples * 10_000 + (quadruples >>> 32)) & 0xFFFFFFFFL;
  }

  /** Returns a number below -10,000 if either byte is not a digit. */
  private static int parseTwoDigits(byte[] bytes, int start) {
    int tens = bytes[start] - '0';
    int ones = bytes[start + 1] - '0';
    return (tens | ones | (9 - tens) | (9 - ones)) < 0 ? Short.MIN_VALUE : 10 * tens + ones;
  }

  private static long[] createMonthStartDays() {
    return IntStream.rangeClosed(0, 12 * YEAR_COUNT)
        .mapToLong(index -> LocalDate.of(FIRST_YEAR + index / 12, 1 + index % 12, 1).toEpochDay())
        .toArray();
  }
}
