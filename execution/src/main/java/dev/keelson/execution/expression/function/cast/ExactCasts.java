package dev.keelson.execution.expression.function.cast;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.execution.expression.function.kernel.Decimals;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.NestedKernels;
import dev.keelson.execution.expression.function.kernel.NumericCasts;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Slice;
import dev.keelson.execution.expression.function.kernel.Types;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** The casts that fail where CAST would round, truncate or shift a value. */
final class ExactCasts {
  /** A decimal of up to 15 digits is the shortest text of the nearest DOUBLE. */
  private static final long MAX_SHORT_DECIMAL = 999_999_999_999_999L;

  private ExactCasts() {}

  @FunctionalInterface
  private interface RowCheck {
    boolean isExact(Column input, Column result, int rowIndex);
  }

  static Kernel bindCast(DataType source, DataType target) {
    Kernel cast = bindInitialCast(source, target);
    if (cast.equals(Kernel.IDENTITY)) {
      return cast;
    }
    if (Types.isNested(source) && Types.isNested(target)) {
      return NestedKernels.bindCast(source, target, ExactCasts::bindCast);
    }
    if (source.kind() == TypeKind.VARCHAR) {
      Kernel parser =
          addCheck(
              CastFunctions.bindRoundingCast(source, target),
              source,
              target,
              createTextCheck(target));
      return addCheck(parser, source, target, createPrecisionCheck(target));
    }
    if (source.isFloatingPoint() && target.kind() == TypeKind.DECIMAL) {
      return addRoundTripCheck(
          NumericCasts.bindFloatToDecimal(source, target, true),
          CastFunctions.bindCast(target, source),
          source,
          target);
    }
    return source.kind() == TypeKind.DECIMAL && target.kind() == TypeKind.REAL
        ? addRoundTripCheck(
            CastFunctions.bindCast(source, target),
            NumericCasts.bindFloatToDecimal(target, source, true),
            source,
            target)
        : cast;
  }

  /** Binds an explicit cast in which only text changes its type, to TIMESTAMP. */
  static Kernel bindLocalTimeCast(DataType source, DataType target) {
    Kernel cast = CastFunctions.bindRoundingCast(source, target);
    if (cast.equals(Kernel.IDENTITY)) {
      return cast;
    }
    return Types.isNested(source)
        ? NestedKernels.bindCast(source, target, ExactCasts::bindLocalTimeCast)
        : addCheck(cast, source, target, createTextCheck(target));
  }

  /**
   * Binds the cast of the release 272d3c3b. It may round the text of a time or a floating-point
   * number, and a large floating-point number that becomes a DECIMAL.
   */
  static Kernel bindInitialCast(DataType source, DataType target) {
    Kernel cast = CastFunctions.bindCast(source, target);
    if (cast.equals(Kernel.IDENTITY)) {
      return cast;
    }
    if (Types.isNested(source) && Types.isNested(target)) {
      return NestedKernels.bindCast(source, target, ExactCasts::bindInitialCast);
    }
    if (source.kind() == TypeKind.VARCHAR) {
      return addCheck(cast, source, target, createTextCheck(target));
    }
    if (source.kind() == TypeKind.DOUBLE && target.kind() == TypeKind.REAL) {
      return addCheck(
          cast,
          source,
          target,
          (input, _, rowIndex) -> isReal(RowKernels.getDouble(input, rowIndex)));
    }
    if (Types.isExactNumeric(source) && target.kind() == TypeKind.DOUBLE) {
      return addCheck(
          cast,
          source,
          target,
          (input, result, rowIndex) ->
              compareWithNearest(
                      input, rowIndex, source.scale(), RowKernels.getDouble(result, rowIndex))
                  == 0);
    }
    return addRoundTripCheck(cast, CastFunctions.bindCast(target, source), source, target);
  }

  private static Kernel addRoundTripCheck(
      Kernel cast, Kernel inverse, DataType source, DataType target) {
    return (arguments, rowCount) -> {
      Column result = cast.computeColumn(arguments, rowCount);
      Column restored = inverse.computeColumn(new Column[] {result}, rowCount);
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        if (!result.isNull(rowIndex)
            && ValueOrder.compareValues(arguments[0], rowIndex, restored, rowIndex, 0) != 0) {
          throw createError(source, target, arguments[0], rowIndex);
        }
      }
      return result;
    };
  }

  /**
   * Compares an exact number with the DOUBLE {@code nearest} to it. A DOUBLE with a fraction stands
   * for its shortest decimal text, so 0.1 equals 0.1e0.
   */
  static int compareWithNearest(Column column, int rowIndex, int scale, double nearest) {
    long lowWord =
        column instanceof Int128Column wide
            ? wide.getLowWords()[rowIndex]
            : RowKernels.getLong(column, rowIndex);
    boolean isWide =
        column instanceof Int128Column wide && wide.getHighWords()[rowIndex] != lowWord >> 63;
    if (!isWide && lowWord >= -MAX_SHORT_DECIMAL && lowWord <= MAX_SHORT_DECIMAL) {
      return 0;
    }
    return Decimals.getDecimal(column, rowIndex, scale)
        .compareTo(
            nearest == Math.rint(nearest) ? new BigDecimal(nearest) : BigDecimal.valueOf(nearest));
  }

  private static boolean isReal(double value) {
    return (float) value == value
        || Double.compare(Double.parseDouble(Float.toString((float) value)), value) == 0;
  }

  private static RowCheck createTextCheck(DataType target) {
    Slice text = new Slice();
    return switch (target.kind()) {
      case DECIMAL ->
          (input, result, rowIndex) ->
              new BigDecimal(RowKernels.getString(input, rowIndex).strip())
                      .compareTo(Decimals.getDecimal(result, rowIndex, target.scale()))
                  == 0;
      case DATE -> (input, _, rowIndex) -> isMidnight(text.readRow(input, rowIndex));
      case TIMESTAMP -> (input, _, rowIndex) -> hasZeroOffset(text.readRow(input, rowIndex));
      default -> (_, _, _) -> true;
    };
  }

  private static RowCheck createPrecisionCheck(DataType target) {
    Slice text = new Slice();
    return switch (target.kind()) {
      case TIME, TIMESTAMP, TIMESTAMP_TZ ->
          (input, _, rowIndex) -> hasWholeMicroseconds(text.readRow(input, rowIndex));
      case REAL, DOUBLE ->
          (input, result, rowIndex) ->
              keepsDigits(
                  RowKernels.getString(input, rowIndex).strip(),
                  RowKernels.getDouble(result, rowIndex),
                  target);
      default -> (_, _, _) -> true;
    };
  }

  /**
   * Returns whether {@code value} has all digits of {@code text}, such as those of 0.1 or
   * 0.10000000000000001.
   */
  private static boolean keepsDigits(String text, double value, DataType type) {
    BigDecimal written;
    try {
      written = new BigDecimal(text).stripTrailingZeros();
    } catch (NumberFormatException _) {
      // The text is NaN, an infinity or hexadecimal.
      return true;
    }
    BigDecimal shortest =
        new BigDecimal(
            type.kind() == TypeKind.REAL ? Float.toString((float) value) : Double.toString(value));
    return shortest.compareTo(written) == 0
        || new BigDecimal(value, new MathContext(written.precision(), RoundingMode.HALF_EVEN))
                .compareTo(written)
            == 0;
  }

  private static boolean hasWholeMicroseconds(Slice text) {
    int digitCount = 0;
    for (int index = findColon(text); index < text.end; index++) {
      digitCount = text.data[index] >= '0' && text.data[index] <= '9' ? digitCount + 1 : 0;
      if (digitCount > 6 && text.data[index] != '0') {
        return false;
      }
    }
    return true;
  }

  private static boolean isMidnight(Slice text) {
    int colonIndex = findColon(text);
    return colonIndex == text.end || areDigitsZero(text, colonIndex - "HH".length());
  }

  private static boolean hasZeroOffset(Slice text) {
    int index = findColon(text);
    while (index < text.end && text.data[index] != '+' && text.data[index] != '-') {
      index++;
    }
    return areDigitsZero(text, index);
  }

  private static int findColon(Slice text) {
    int index = text.start;
    while (index < text.end && text.data[index] != ':') {
      index++;
    }
    return index;
  }

  private static boolean areDigitsZero(Slice text, int startIndex) {
    for (int index = startIndex; index < text.end; index++) {
      if (text.data[index] >= '1' && text.data[index] <= '9') {
        return false;
      }
    }
    return true;
  }

  private static Kernel addCheck(Kernel cast, DataType source, DataType target, RowCheck check) {
    return (arguments, rowCount) -> {
      Column result = cast.computeColumn(arguments, rowCount);
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        if (!result.isNull(rowIndex) && !check.isExact(arguments[0], result, rowIndex)) {
          throw createError(source, target, arguments[0], rowIndex);
        }
      }
      return result;
    };
  }

  private static KeelsonException createError(
      DataType source, DataType target, Column input, int rowIndex) {
    String value = ColumnValues.getText(source, input, rowIndex);
    return new KeelsonException(
        ErrorCode.INVALID_CAST,
        target.kind() == TypeKind.TIMESTAMP
                && input instanceof BytesColumn
                && !hasZeroOffset(new Slice().readRow(input, rowIndex))
            ? "'%s' has a time zone offset, which a TIMESTAMP cannot hold; cast it to TIMESTAMP_LTZ"
                .formatted(value)
            : "The %s value %s is not exactly representable as %s; add a CAST to round it"
                .formatted(source, value, target));
  }
}
