package dev.keelson.formats.parquet;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.text.Utf8Validator;
import dev.keelson.formats.IntegerTypes;
import dev.keelson.formats.parquet.encoding.PageInput;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/** Converts a file's values to a declared type. No conversion changes a value. */
final class ColumnCoercions {
  private ColumnCoercions() {}

  /** Returns a function that may modify its argument, a column without NULLs. */
  static UnaryOperator<Column> createCoercion(DataType source, DataType target) {
    if (source.equals(target) || hasSameRepresentation(source.kind(), target.kind())) {
      return UnaryOperator.identity();
    }
    if (source.kind() == TypeKind.VARBINARY && target.kind() == TypeKind.VARCHAR) {
      return ColumnCoercions::validateUtf8;
    }
    int sourceBitWidth = IntegerTypes.getBitWidth(source);
    int targetBitWidth = IntegerTypes.getBitWidth(target);
    if (sourceBitWidth > 0 && targetBitWidth >= sourceBitWidth) {
      return UnaryOperator.identity();
    }
    if (sourceBitWidth > 0 && targetBitWidth > 0) {
      return values -> mapInPlace(values, value -> checkInteger(value, target, targetBitWidth));
    }
    if (sourceBitWidth > 0 && sourceBitWidth < Long.SIZE && target.kind() == TypeKind.DOUBLE) {
      return values -> mapInPlace(values, value -> LongColumn.encodeDouble((double) value));
    }
    if ((sourceBitWidth > 0 || source.kind() == TypeKind.DECIMAL)
        && target.kind() == TypeKind.DECIMAL
        && target.scale() >= source.scale()) {
      return values -> rescaleDecimals(values, target.scale() - source.scale(), target);
    }
    throw new KeelsonException(
        ErrorCode.SCHEMA_MISMATCH, "its type is %s; expected %s".formatted(source, target));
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
    long[] lowWords = ((LongColumn) column).getValues();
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

  private static Column rescaleDecimals(Column column, int digitCount, DataType type) {
    Int128Column values = widenToInt128(column);
    BigInteger factor = BigInteger.TEN.pow(digitCount);
    BigInteger limit = BigInteger.TEN.pow(type.precision());
    for (int index = 0; index < values.getRowCount(); index++) {
      BigInteger value = values.getBigInteger(index).multiply(factor);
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
}
