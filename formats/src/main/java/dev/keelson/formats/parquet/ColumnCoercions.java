package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.text.Utf8Validator;
import dev.keelson.formats.IntegerTypes;
import dev.keelson.formats.parquet.encoding.PageInput;
import dev.keelson.formats.text.TextValues;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/** Converts a file's values to a declared type. No conversion changes a value. */
final class ColumnCoercions {
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

  private ColumnCoercions() {}

  /** Returns a function that may modify its argument, a column without NULLs. */
  static UnaryOperator<Column> createCoercion(DataType source, DataType target) {
    if (source.equals(target) || hasSameRepresentation(source.kind(), target.kind())) {
      return UnaryOperator.identity();
    }
    if (source.kind() == TypeKind.VARBINARY && target.kind() == TypeKind.VARCHAR) {
      return ColumnCoercions::validateUtf8;
    }
    if (IntegerTypes.isInterval(source) && TextValues.isNumber(target)) {
      // A declared number is the stored count of microseconds or months.
      return createCoercion(DataType.BIGINT, target);
    }
    int sourceBitWidth = IntegerTypes.getBitWidth(source);
    int targetBitWidth = IntegerTypes.getBitWidth(target);
    if (sourceBitWidth > 0 && IntegerTypes.isInterval(target)) {
      throw new KeelsonException(
          ErrorCode.SCHEMA_MISMATCH,
          "its type is %s without a unit; expected %s. Declare the column as BIGINT to read the stored counts of all files"
              .formatted(source, target));
    }
    if (sourceBitWidth > 0 && targetBitWidth >= sourceBitWidth) {
      return UnaryOperator.identity();
    }
    if (sourceBitWidth > 0 && targetBitWidth > 0) {
      return values -> mapInPlace(values, value -> checkInteger(value, target, targetBitWidth));
    }
    if (sourceBitWidth > 0 && target.kind() == TypeKind.DOUBLE) {
      return values -> mapInPlace(values, ColumnCoercions::convertToDouble);
    }
    // pandas stores an integer column that has NULLs as DOUBLE, and dates as timestamps.
    if (source.isFloatingPoint() && targetBitWidth > 0) {
      return values ->
          mapInPlace(
              values, value -> checkInteger(convertToLong(value, target), target, targetBitWidth));
    }
    if (isTimestamp(source) && target.kind() == TypeKind.DATE) {
      return values -> mapInPlace(values, ColumnCoercions::convertToDate);
    }
    if (source.kind() == TypeKind.DATE && isTimestamp(target)) {
      return values -> mapInPlace(values, ColumnCoercions::convertToTimestamp);
    }
    if ((sourceBitWidth > 0 || source.kind() == TypeKind.DECIMAL)
        && target.kind() == TypeKind.DECIMAL) {
      return values -> rescaleDecimals(values, source.scale(), target);
    }
    if (TextValues.isNumber(source) && TextValues.isNumber(target)) {
      return values -> convertNumbers(values, source, target);
    }
    throw new KeelsonException(
        ErrorCode.SCHEMA_MISMATCH, "its type is %s; expected %s".formatted(source, target));
  }

  private static boolean isTimestamp(DataType type) {
    return type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMP_TZ;
  }

  private static Column convertNumbers(Column values, DataType source, DataType target) {
    ColumnBuilder result = ColumnBuilder.create(target.getLayout(), values.getRowCount());
    for (int index = 0; index < values.getRowCount(); index++) {
      Number value = (Number) requireNonNull(ColumnValues.getObject(source, values, index));
      ColumnValues.appendObject(result, target, convertNumber(value, source, target));
    }
    return result.build();
  }

  /** A floating-point value equals both its exact expansion and its shortest decimal spelling. */
  private static Number convertNumber(Number value, DataType source, DataType target) {
    if (source.isFloatingPoint() && target.isFloatingPoint()) {
      if (Double.compare(value.floatValue(), value.doubleValue()) != 0) {
        throw createInexactError(value, target);
      }
      return value;
    }
    try {
      // The shortest spelling of a large whole number replaces its last digits by zeros.
      BigDecimal decimal =
          source.isFloatingPoint() && value.doubleValue() == Math.rint(value.doubleValue())
              ? new BigDecimal(value.doubleValue())
              : new BigDecimal(value.toString());
      if (!target.isFloatingPoint()) {
        return decimal.setScale(target.scale(), RoundingMode.UNNECESSARY);
      }
      Number converted =
          target.kind() == TypeKind.REAL
              ? (Number) decimal.floatValue()
              : (Number) decimal.doubleValue();
      if (decimal.compareTo(new BigDecimal(converted.toString())) != 0
          && decimal.compareTo(new BigDecimal(converted.doubleValue())) != 0) {
        throw createInexactError(value, target);
      }
      return converted;
    } catch (ArithmeticException | NumberFormatException e) {
      throw createInexactError(value, target);
    }
  }

  static Column mapInPlace(Column column, LongUnaryOperator function) {
    long[] values = ((LongColumn) column).getValues();
    for (int index = 0; index < column.getRowCount(); index++) {
      values[index] = function.applyAsLong(values[index]);
    }
    return column;
  }

  static Int128Column widenToInt128(Column column) {
    if (column instanceof Int128Column wide) {
      return wide;
    }
    // Only a LongColumn may refer to an array of an ArrayArena.
    long[] lowWords = Arrays.copyOf(((LongColumn) column).getValues(), column.getRowCount());
    long[] highWords = new long[column.getRowCount()];
    Arrays.setAll(highWords, index -> lowWords[index] >> (Long.SIZE - 1));
    return new Int128Column(highWords.length, highWords, lowWords, null);
  }

  /** Writers disagree on whether a timestamp is an instant; INT96 does not say. */
  private static boolean hasSameRepresentation(TypeKind source, TypeKind target) {
    return switch (source) {
      case REAL -> target == TypeKind.DOUBLE;
      case VARCHAR -> target == TypeKind.VARBINARY;
      case TIMESTAMP -> target == TypeKind.TIMESTAMP_TZ;
      case TIMESTAMP_TZ -> target == TypeKind.TIMESTAMP;
      default -> false;
    };
  }

  private static long checkInteger(long value, DataType type, int bitWidth) {
    if (!IntegerTypes.fitsBitWidth(value, bitWidth)) {
      throw createOverflowError(value, type);
    }
    return value;
  }

  private static long convertToDouble(long value) {
    if ((long) (double) value != value || value == Long.MAX_VALUE) {
      throw createInexactError(value, DataType.DOUBLE);
    }
    return LongColumn.encodeDouble((double) value);
  }

  private static long convertToLong(long encodedValue, DataType type) {
    double value = Double.longBitsToDouble(encodedValue);
    if ((double) (long) value != value || value >= 0x1p63) {
      throw createInexactError(value, type);
    }
    return (long) value;
  }

  private static long convertToDate(long epochMicros) {
    if (epochMicros % MICROS_PER_DAY != 0) {
      throw createInexactError(Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS), DataType.DATE);
    }
    return epochMicros / MICROS_PER_DAY;
  }

  private static long convertToTimestamp(long epochDay) {
    if (Math.abs(epochDay) > Long.MAX_VALUE / MICROS_PER_DAY) {
      throw createInexactError(LocalDate.ofEpochDay(epochDay), DataType.TIMESTAMP);
    }
    return epochDay * MICROS_PER_DAY;
  }

  private static Column rescaleDecimals(Column column, int sourceScale, DataType type) {
    Int128Column values = widenToInt128(column);

    BigInteger limit = BigInteger.TEN.pow(type.precision());
    for (int index = 0; index < values.getRowCount(); index++) {
      BigDecimal stored = new BigDecimal(values.getBigInteger(index), sourceScale);
      BigDecimal rescaled = stored.setScale(type.scale(), RoundingMode.DOWN);
      if (rescaled.compareTo(stored) != 0) {
        throw createInexactError(stored, type);
      }
      BigInteger value = rescaled.unscaledValue();
      if (value.abs().compareTo(limit) >= 0) {
        throw createOverflowError(new BigDecimal(value, type.scale()), type);
      }
      values.getHighWords()[index] = value.shiftRight(Long.SIZE).longValue();
      values.getLowWords()[index] = value.longValue();
    }
    return type.getLayout() == ColumnLayout.INT128
        ? values
        : new LongColumn(values.getRowCount(), values.getLowWords(), null);
  }

  private static Column validateUtf8(Column column) {
    if (!Utf8Validator.isWellFormed((BytesColumn) column)) {
      throw PageInput.createFormatError(
          "a string is not valid UTF-8; declare the column as VARBINARY");
    }
    return column;
  }

  private static KeelsonException createOverflowError(Number value, DataType type) {
    return new KeelsonException(
        ErrorCode.NUMERIC_OVERFLOW, "value %s is out of range for %s".formatted(value, type));
  }

  private static KeelsonException createInexactError(Object value, DataType type) {
    return new KeelsonException(
        ErrorCode.SCHEMA_MISMATCH,
        "%s cannot hold the value %s exactly; declare the stored type and use CAST"
            .formatted(type, value));
  }
}
