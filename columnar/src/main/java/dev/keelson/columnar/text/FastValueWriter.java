package dev.keelson.columnar.text;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import java.time.LocalDate;

/** Writes numbers, dates and timestamps as {@link ValueText} spells them, without Java objects. */
public final class FastValueWriter {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
  private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final int MAX_DIGIT_COUNT = 19;

  private FastValueWriter() {}

  /** Writes a stored value, or returns false and writes nothing. */
  public static boolean tryWriteLong(DataType type, long value, ByteWriter output) {
    switch (type.kind()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL -> writeDecimal(value, type.scale(), output);
      case DOUBLE -> {
        byte[] text = Double.toString(Double.longBitsToDouble(value)).getBytes(US_ASCII);
        output.writeBytes(text, 0, text.length);
      }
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

  private static void writeDecimal(long unscaled, int scale, ByteWriter output) {
    if (unscaled < 0) {
      output.writeByte('-');
    }
    // Digits come from the negative of the magnitude, which exists for Long.MIN_VALUE too.
    long remainder = unscaled < 0 ? unscaled : -unscaled;
    int digitCount = 1;
    for (long bound = -10; digitCount < MAX_DIGIT_COUNT && remainder <= bound; bound *= 10) {
      digitCount++;
    }
    int length = Math.max(digitCount, scale + 1) + (scale > 0 ? 1 : 0);
    byte[] bytes = output.reserve(length);
    int end = output.getSize() + length;
    for (int count = 0; count < length; count++) {
      if (count == scale && scale > 0) {
        bytes[end - 1 - count] = '.';
      } else {
        bytes[end - 1 - count] = (byte) ('0' - remainder % 10);
        remainder /= 10;
      }
    }
    output.setSize(end);
  }

  private static boolean tryWriteDate(long epochDay, ByteWriter output) {
    if (epochDay < FIRST_DAY || epochDay > LAST_DAY) {
      return false;
    }
    LocalDate date = LocalDate.ofEpochDay(epochDay);
    writeDigits(date.getYear(), 4, output);
    writeField('-', date.getMonthValue(), 2, output);
    writeField('-', date.getDayOfMonth(), 2, output);
    return true;
  }

  private static void writeTime(long microsOfDay, ByteWriter output) {
    int seconds = (int) (microsOfDay / MICROS_PER_SECOND);
    writeField(' ', seconds / 3600, 2, output);
    writeField(':', seconds / 60 % 60, 2, output);
    writeField(':', seconds % 60, 2, output);
    int fraction = (int) (microsOfDay % MICROS_PER_SECOND);
    if (fraction > 0) {
      int digitCount = 6;
      for (; fraction % 10 == 0; fraction /= 10) {
        digitCount--;
      }
      writeField('.', fraction, digitCount, output);
    }
  }

  private static void writeField(char separator, int value, int digitCount, ByteWriter output) {
    output.writeByte(separator);
    writeDigits(value, digitCount, output);
  }

  private static void writeDigits(int value, int digitCount, ByteWriter output) {
    byte[] bytes = output.reserve(digitCount);
    int start = output.getSize();
    for (int offset = start + digitCount - 1; offset >= start; offset--, value /= 10) {
      bytes[offset] = (byte) ('0' + value % 10);
    }
    output.setSize(start + digitCount);
  }
}
