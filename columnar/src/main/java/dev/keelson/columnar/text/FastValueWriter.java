package dev.keelson.columnar.text;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.ValueText;
import java.time.LocalDate;

/** Writes numbers, dates and timestamps as {@link ValueText} spells them, without Java objects. */
public final class FastValueWriter {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
  private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final int DAYS_FROM_FIRST_MARCH = (int) -LocalDate.of(0, 3, 1).toEpochDay();
  private static final int DAYS_PER_400_YEARS = 146_097;
  private static final int DAYS_PER_4_YEARS = 1461;
  private static final int DAYS_PER_5_MONTHS = 153;
  private static final int WORD_LIMIT = 100_000_000;
  private static final long ZEROS = FastValueParser.createPattern("00000000");
  private static final long YEAR_MONTH = FastValueParser.createPattern("0000-00-");
  private static final long TIME = FastValueParser.createPattern("00:00:00");

  private FastValueWriter() {}

  /** Writes a stored value, or returns false and writes nothing. */
  public static boolean tryWriteLong(DataType type, long value, ByteWriter output) {
    switch (type.kind()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL -> {
        if (value == Long.MIN_VALUE) {
          return false;
        }
        writeDecimal(value, type.scale(), output);
      }
      case DOUBLE -> writeDouble(Double.longBitsToDouble(value), output);
      case DATE -> {
        return tryWriteDate(value, output);
      }
      case TIMESTAMP, TIMESTAMP_TZ -> {
        if (!tryWriteDate(Math.floorDiv(value, MICROS_PER_DAY), output)) {
          return false;
        }
        writeTime(Math.floorMod(value, MICROS_PER_DAY), output);
        if (type.kind() == TypeKind.TIMESTAMP_TZ) {
          output.writeByte('Z');
        }
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  public static void writeInteger(long value, ByteWriter output) {
    if (value >= 0) {
      writeMagnitude(value, output);
      return;
    }
    output.writeByte('-');
    if (value > -WORD_LIMIT) {
      writeMagnitude(-value, output);
    } else {
      writeMagnitude(-(value / WORD_LIMIT), output);
      writeDigits(-(value % WORD_LIMIT), Long.BYTES, output);
    }
  }

  private static void writeDecimal(long unscaled, int scale, ByteWriter output) {
    if (unscaled < 0) {
      output.writeByte('-');
    }
    long magnitude = Math.abs(unscaled);
    if (scale == 0) {
      writeMagnitude(magnitude, output);
    } else {
      long unit = FastValueParser.POWERS_OF_TEN[scale];
      writeMagnitude(magnitude / unit, output);
      output.writeByte('.');
      writeDigits(magnitude % unit, scale, output);
    }
  }

  private static void writeDouble(double value, ByteWriter output) {
    double magnitude = Math.abs(value);
    long scaled = (long) (magnitude * WORD_LIMIT + 0.5);
    // No other decimal of at most 15 digits has the same double, so this one is the shortest.
    if (magnitude >= 1e-3 && magnitude < 1e7 && (double) scaled / WORD_LIMIT == magnitude) {
      if (value < 0) {
        output.writeByte('-');
      }
      writeMagnitude(scaled / WORD_LIMIT, output);
      writeFraction((int) (scaled % WORD_LIMIT), output);
    } else {
      byte[] text = Double.toString(value).getBytes(US_ASCII);
      output.writeBytes(text, 0, text.length);
    }
  }

  private static boolean tryWriteDate(long epochDay, ByteWriter output) {
    if (epochDay < FIRST_DAY || epochDay > LAST_DAY) {
      return false;
    }
    // Centuries, years and months start in March here, so that each leap day ends its period.
    int centuryQuarters = 4 * ((int) epochDay + DAYS_FROM_FIRST_MARCH) + 3;
    int yearQuarters = (centuryQuarters % DAYS_PER_400_YEARS) | 3;
    int monthFifths = 5 * (yearQuarters % DAYS_PER_4_YEARS / 4) + 2;
    int month = monthFifths / DAYS_PER_5_MONTHS + 3;
    int year = 100 * (centuryQuarters / DAYS_PER_400_YEARS) + yearQuarters / DAYS_PER_4_YEARS;
    if (month > 12) {
      month -= 12;
      year++;
    }
    output.writeLong(splitDigits(10_000 * year + 10 * month) + YEAR_MONTH);
    int day = monthFifths % DAYS_PER_5_MONTHS / 5 + 1;
    writeWord((day / 10) | ((day % 10) << Byte.SIZE), 2, output);
    return true;
  }

  private static void writeTime(long microsOfDay, ByteWriter output) {
    int seconds = (int) (microsOfDay / MICROS_PER_SECOND);
    output.writeByte(' ');
    output.writeLong(
        splitDigits(seconds / 3600 * 1_000_000 + seconds / 60 % 60 * 1000 + seconds % 60) + TIME);
    int fraction = (int) (microsOfDay % MICROS_PER_SECOND);
    if (fraction > 0) {
      writeFraction(100 * fraction, output);
    }
  }

  /** Writes a point and eight digits without their trailing zeros, but at least one. */
  private static void writeFraction(int fraction, ByteWriter output) {
    long digits = splitDigits(fraction);
    output.writeByte('.');
    writeWord(digits, Long.BYTES - Long.numberOfLeadingZeros(digits | 1) / Byte.SIZE, output);
  }

  private static void writeMagnitude(long value, ByteWriter output) {
    if (value >= WORD_LIMIT) {
      writeMagnitude(value / WORD_LIMIT, output);
      writeDigits(value % WORD_LIMIT, Long.BYTES, output);
    } else {
      long digits = splitDigits((int) value);
      int zeroCount = Long.numberOfTrailingZeros(digits | Long.MIN_VALUE) / Byte.SIZE;
      writeWord(digits >>> (Byte.SIZE * zeroCount), Long.BYTES - zeroCount, output);
    }
  }

  /** Writes {@code value} with leading zeros. */
  private static void writeDigits(long value, int digitCount, ByteWriter output) {
    if (digitCount > Long.BYTES) {
      writeDigits(value / WORD_LIMIT, digitCount - Long.BYTES, output);
      writeWord(splitDigits((int) (value % WORD_LIMIT)), Long.BYTES, output);
    } else {
      writeWord(
          splitDigits((int) value) >>> (Byte.SIZE * (Long.BYTES - digitCount)), digitCount, output);
    }
  }

  private static void writeWord(long digits, int digitCount, ByteWriter output) {
    output.writeLong(digits + ZEROS);
    output.setSize(output.getSize() - Long.BYTES + digitCount);
  }

  /**
   * Returns the eight digits of {@code value}, the first in the lowest byte. Each step halves every
   * group of digits, and divides by multiplying with a reciprocal.
   */
  private static long splitDigits(int value) {
    long quadruples = (value / 10_000) | ((long) (value % 10_000) << 32);
    long hundreds = ((quadruples * 10_486) >>> 20) & 0x0000007F0000007FL;
    long pairs = hundreds | ((quadruples - 100 * hundreds) << 16);
    long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
    return tens | ((pairs - 10 * tens) << 8);
  }
}
