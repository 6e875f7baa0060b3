package dev.keelson.columnar.text;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.LongColumn;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Parses the usual spellings of numbers and timestamps from padded arrays, a word at a time. Every
 * method returns {@link #FAILED} for any other text, which the general parser then decides.
 */
public final class FastValueParser {
  public static final long FAILED = Long.MIN_VALUE;

  private static final int MAX_DIGIT_COUNT = 18;
  private static final long MAX_EXACT_DOUBLE = 1L << 53;
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
  private static final int DATE_LENGTH = "2027-01-04".length();
  private static final int TIMESTAMP_LENGTH = "2027-01-04 15:19:33".length();
  private static final int MILLISECOND_TIMESTAMP_LENGTH = TIMESTAMP_LENGTH + ".123".length();
  private static final int MICROSECOND_DIGIT_COUNT = 6;
  static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(MAX_DIGIT_COUNT + 1).toArray();
  private static final byte[] TRUE_TEXT = "true".getBytes(UTF_8);
  private static final byte[] FALSE_TEXT = "false".getBytes(UTF_8);
  private static final long LOW_NIBBLES = 0x0F0F0F0F0F0F0F0FL;
  private static final long YEAR_MONTH = createPattern("0000-00-");
  private static final long MONTH_DAY = createPattern("00-00-00");
  private static final long TIME = createPattern("00:00:00");
  private static final long MILLISECONDS = createPattern("0:00.000");
  private static final int FIRST_YEAR = 1900;
  private static final int YEAR_COUNT = 300;
  private static final long[] MONTH_START_DAYS = createMonthStartDays();

  private FastValueParser() {}

  /**
   * Returns the stored value, or for a DECIMAL its low word. The range of an integer is unchecked.
   */
  public static long parseValue(DataType type, byte[] bytes, int start, int end) {
    return switch (type.kind()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT -> parseInteger(bytes, start, end);
      case TIMESTAMP, TIMESTAMP_TZ -> parseTimestamp(bytes, start, end);
      case DATE -> parseDate(bytes, start, end);
      case DOUBLE -> parseDouble(bytes, start, end);
      case DECIMAL -> parseDecimal(bytes, start, end, type.precision(), type.scale());
      case BOOLEAN -> parseBoolean(bytes, start, end);
      default -> FAILED;
    };
  }

  public static long parseInteger(byte[] bytes, int start, int end) {
    int length = end - start;
    long value = length > 0 && length <= Long.BYTES ? parseWord(bytes, start, length) : FAILED;
    return value == FAILED ? parseSignedInteger(bytes, start, end) : value;
  }

  private static long parseSignedInteger(byte[] bytes, int start, int end) {
    boolean isNegative = bytes[start] == '-';
    long magnitude = parseDigits(bytes, isNegative ? start + 1 : start, end);
    return isNegative ? -magnitude : magnitude; // FAILED is its own negation.
  }

  /** Returns the unscaled value, if the text has at most {@code scale} fractional digits. */
  public static long parseDecimal(byte[] bytes, int start, int end, int precision, int scale) {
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
  public static long parseDouble(byte[] bytes, int start, int end) {
    int scale = Math.max(0, end - ByteSearch.findByte(bytes, start, end, (byte) '.') - 1);
    long unscaled = parseDecimal(bytes, start, end, MAX_DIGIT_COUNT, scale);
    if (unscaled < -MAX_EXACT_DOUBLE || unscaled > MAX_EXACT_DOUBLE) {
      return FAILED;
    }
    return LongColumn.encodeDouble((double) unscaled / POWERS_OF_TEN[scale]);
  }

  public static long parseBoolean(byte[] bytes, int start, int end) {
    if (Arrays.equals(bytes, start, end, TRUE_TEXT, 0, TRUE_TEXT.length)) {
      return 1;
    }
    return Arrays.equals(bytes, start, end, FALSE_TEXT, 0, FALSE_TEXT.length) ? 0 : FAILED;
  }

  public static long parseDate(byte[] bytes, int start, int end) {
    return end - start == DATE_LENGTH
        ? toEpochDay(
            parseMonth(LittleEndian.getLong(bytes, start)),
            parsePairs(LittleEndian.getLong(bytes, start + 2), MONTH_DAY) >> 48)
        : FAILED;
  }

  public static long parseTimestamp(byte[] bytes, int start, int end) {
    long micros = parseSeconds(bytes, start, end);
    long minuteMicros = micros == FAILED ? FAILED : parseMinute(bytes, start);
    return minuteMicros == FAILED ? FAILED : minuteMicros + micros;
  }

  /** Parses the first 16 bytes of a timestamp, which end with its minute. */
  private static long parseMinute(byte[] bytes, int start) {
    int monthIndex = parseMonth(LittleEndian.getLong(bytes, start));
    return monthIndex < 0
        ? FAILED
        : parseMinute(monthIndex, LittleEndian.getLong(bytes, start + Long.BYTES));
  }

  /** Returns an index for the month {@code YYYY-MM-} in {@code word}, or -1 for any other text. */
  public static int parseMonth(long word) {
    long pairs = parsePairs(word, YEAR_MONTH);
    int yearIndex = (int) (100 * (pairs & 0xFF) + ((pairs >>> 16) & 0xFF)) - FIRST_YEAR;
    int monthIndex = (int) ((pairs >>> 40) & 0xFF) - 1;
    return (pairs | yearIndex | monthIndex) < 0 || yearIndex >= YEAR_COUNT || monthIndex >= 12
        ? -1
        : 12 * yearIndex + monthIndex;
  }

  /**
   * Returns the timestamp of {@code DD HH:MM} in {@code word}, in a month of {@link #parseMonth}.
   */
  public static long parseMinute(int monthIndex, long word) {
    long pairs = parseDayPairs(word);
    long day = toEpochDay(monthIndex, pairs);
    int hour = (int) (pairs >>> 24) & 0xFF;
    int minute = (int) (pairs >>> 48) & 0xFF;
    return day == FAILED || hour > 23 || minute > 59
        ? FAILED
        : ((24 * day + hour) * 60 + minute) * (60 * MICROS_PER_SECOND);
  }

  /** Replaces the space or the T after the day by a separator that a pattern can have. */
  private static long parseDayPairs(long word) {
    long separator = (word >>> 16) & 0xFF;
    return separator == ' ' || separator == 'T'
        ? parsePairs(word ^ ((separator ^ ':') << 16), TIME)
        : FAILED;
  }

  /** Returns the microseconds by which a timestamp follows its minute. */
  public static long parseSeconds(byte[] bytes, int start, int end) {
    if (end - start < TIMESTAMP_LENGTH) {
      return FAILED;
    }
    if (end - start == MILLISECOND_TIMESTAMP_LENGTH) {
      // One word has the last digit of the minute, the seconds and the milliseconds.
      long word = LittleEndian.getLong(bytes, end - Long.BYTES);
      long pairs = parsePairs(word, MILLISECONDS);
      long seconds = (pairs >>> 16) & 0xFF;
      if (pairs >= 0 && seconds <= 59) {
        return 1000 * (1000 * seconds + 10 * ((pairs >>> 40) & 0xFF) + ((word >>> 56) & 0xF));
      }
    }
    return parseOtherSeconds(bytes, start, end);
  }

  private static long parseOtherSeconds(byte[] bytes, int start, int end) {
    long time = parsePairs(LittleEndian.getLong(bytes, start + DATE_LENGTH + 1), TIME);
    long second = (time >>> 48) & 0xFF;
    long micros =
        parseFraction(bytes, start + TIMESTAMP_LENGTH, bytes[end - 1] == 'Z' ? end - 1 : end);
    return (time | micros) < 0 || second > 59 ? FAILED : second * MICROS_PER_SECOND + micros;
  }

  /**
   * The lowest byte of {@code dayPair} is the day of the month. Either argument may be negative.
   */
  private static long toEpochDay(int monthIndex, long dayPair) {
    long dayIndex = (dayPair & 0xFF) - 1;
    if ((dayPair | monthIndex | dayIndex) < 0) {
      return FAILED;
    }
    long day = MONTH_START_DAYS[monthIndex] + dayIndex;
    return day < MONTH_START_DAYS[monthIndex + 1] ? day : FAILED;
  }

  /**
   * Returns a word whose byte i is the number of the digits i and i + 1 of {@code word}, if it has
   * digits where {@code pattern} has zeros and equals it elsewhere.
   */
  private static long parsePairs(long word, long pattern) {
    long digits = word ^ pattern;
    // Separators, unlike '0', have a bit set in their lower half.
    long separators = ((pattern & LOW_NIBBLES) + LOW_NIBBLES) & 0x1010101010101010L;
    long overflows = digits | (digits + 0x7676767676767676L + (separators >>> 4) * 9);
    return ByteSearch.matchNonAscii(overflows) == 0 ? 10 * digits + (digits >>> Byte.SIZE) : FAILED;
  }

  private static long parseFraction(byte[] bytes, int start, int end) {
    int digitCount = end - start - 1;
    if (digitCount < 1 || digitCount > MICROSECOND_DIGIT_COUNT || bytes[start] != '.') {
      return start == end ? 0 : FAILED;
    }
    long digits = parseWord(bytes, start + 1, digitCount);
    return digits < 0 ? FAILED : digits * POWERS_OF_TEN[MICROSECOND_DIGIT_COUNT - digitCount];
  }

  /** Parses 1 to 18 digits without a sign. */
  public static long parseDigits(byte[] bytes, int start, int end) {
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
    long digits = (word & LOW_NIBBLES) << shift;
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long quadruples = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
    return (quadruples * 10_000 + (quadruples >>> 32)) & 0xFFFFFFFFL;
  }

  static long createPattern(String text) {
    return LittleEndian.getLong(text.getBytes(US_ASCII), 0);
  }

  private static long[] createMonthStartDays() {
    return IntStream.rangeClosed(0, 12 * YEAR_COUNT)
        .mapToLong(index -> LocalDate.of(FIRST_YEAR + index / 12, 1 + index % 12, 1).toEpochDay())
        .toArray();
  }
}
