package dev.keelson.execution.expression.function.arithmetic;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.cast.CastFunctions;
import dev.keelson.execution.expression.function.kernel.ArenaKernel;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.LongArrays;
import dev.keelson.execution.expression.function.kernel.Nulls;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.TimeUnit;
import dev.keelson.execution.expression.function.kernel.Types;
import dev.keelson.spi.function.Release;
import java.util.ArrayList;
import java.util.List;

/** The arithmetic operators on dates, times, timestamps and intervals. */
public final class DateTimeArithmetic {
  private DateTimeArithmetic() {}

  static Kernel bindOperator(CallSignature call, Arithmetic operator) {
    DataType left = call.getType(0);
    DataType right = call.getType(1);
    boolean isAdditive = operator == Arithmetic.ADD || operator == Arithmetic.SUBTRACT;
    long sign = operator == Arithmetic.ADD ? 1 : -1;
    if (isAdditive && Types.isInterval(left) && left.equals(right)) {
      return new IntegerArithmeticKernel(operator, left);
    }
    if (operator == Arithmetic.SUBTRACT && Types.isDateTime(left) && Types.isDateTime(right)) {
      return bindDifference(call);
    }
    if (isAdditive && Types.isDateTime(left)) {
      return bindShift(call, 0, sign);
    }
    if (operator == Arithmetic.ADD && Types.isDateTime(right)) {
      return bindShift(call, 1, sign);
    }
    boolean isScaling = operator == Arithmetic.MULTIPLY || operator == Arithmetic.DIVIDE;
    if (isScaling && Types.isInterval(left) && Types.isNumeric(right)) {
      return bindScaling(call, 0, operator);
    }
    if (operator == Arithmetic.MULTIPLY && Types.isNumeric(left) && Types.isInterval(right)) {
      return bindScaling(call, 1, operator);
    }
    throw call.createUnsupportedError();
  }

  /** Returns the number of microseconds in one stored unit of a date, time or timestamp type. */
  public static long getMicroScale(DataType type) {
    return type.kind() == TypeKind.DATE ? TimeUnit.MICROS_PER_DAY : 1;
  }

  /** Converts microseconds to the stored value of a date, time or timestamp type. */
  public static long fromMicros(long micros, TypeKind kind) {
    return switch (kind) {
      case DATE -> Math.floorDiv(micros, TimeUnit.MICROS_PER_DAY);
      case TIME -> Math.floorMod(micros, TimeUnit.MICROS_PER_DAY);
      default -> micros;
    };
  }

  private static Kernel bindDifference(CallSignature call) {
    TimeUnit unit =
        switch (call.resultType().kind()) {
          case INTERVAL_DAY -> TimeUnit.MICROSECOND;
          case INTERVAL_MONTH -> TimeUnit.MONTH;
          case INTEGER, BIGINT -> TimeUnit.DAY;
          default -> throw call.createUnsupportedError();
        };
    long endScale = getMicroScale(call.getType(0));
    long startScale = getMicroScale(call.getType(1));
    return RowKernels.mapLongPairs(
        (end, start) ->
            unit.countUnits(
                Math.multiplyExact(start, startScale), Math.multiplyExact(end, endScale)));
  }

  /** Binds the sum of the argument at {@code baseIndex} and an interval or a number of days. */
  private static Kernel bindShift(CallSignature call, int baseIndex, long sign) {
    TimeUnit unit =
        switch (call.getKind(1 - baseIndex)) {
          case INTERVAL_DAY -> TimeUnit.MICROSECOND;
          case INTERVAL_MONTH -> TimeUnit.MONTH;
          case TINYINT, SMALLINT, INTEGER, BIGINT -> TimeUnit.DAY;
          default -> throw call.createUnsupportedError();
        };
    long scale = getMicroScale(call.getType(baseIndex));
    TypeKind resultKind = call.resultType().kind();
    Kernel rowKernel =
        RowKernels.mapLongPairs(
            (left, right) -> {
              long base = Math.multiplyExact(baseIndex == 0 ? left : right, scale);
              long count = Math.multiplyExact(baseIndex == 0 ? right : left, sign);
              long micros = unit.addUnits(base, count);
              if (resultKind == TypeKind.DATE && micros % TimeUnit.MICROS_PER_DAY != 0) {
                throw new KeelsonException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A DATE is shifted by %d microseconds; expected whole days, or a cast to TIMESTAMP"
                        .formatted(count));
              }
              return fromMicros(micros, resultKind);
            });
    if (unit != TimeUnit.MICROSECOND || scale != 1 || !Types.isTimestamp(call.resultType())) {
      return rowKernel;
    }
    return (ArenaKernel)
        (arguments, rowCount, arena) -> {
          long[] bases = ((LongColumn) arguments[baseIndex]).getValues();
          long[] shifts = ((LongColumn) arguments[1 - baseIndex]).getValues();
          long[] values = arena.allocateLongs(rowCount);
          boolean isExact =
              sign > 0
                  ? LongArrays.addArrays(bases, shifts, rowCount, values)
                  : LongArrays.subtractArrays(bases, shifts, rowCount, values)
                      && LongArrays.isInRange(shifts, rowCount, -Long.MAX_VALUE, Long.MAX_VALUE);
          return isExact
              ? Nulls.createMaskedColumn(rowCount, values, Nulls.mergeNulls(arguments, rowCount))
              : rowKernel.computeColumn(arguments, rowCount, arena);
        };
  }

  /**
   * Binds the product or quotient of the interval at {@code intervalIndex} and a number. A fraction
   * of a microsecond is rounded, and a fraction of a month is an error.
   */
  private static Kernel bindScaling(CallSignature call, int intervalIndex, Arithmetic operator) {
    DataType factorType = call.getType(1 - intervalIndex);
    DataType type = call.resultType();
    boolean isInMonths = type.kind() == TypeKind.INTERVAL_MONTH;
    if (Types.isInteger(factorType) && operator == Arithmetic.MULTIPLY) {
      return new IntegerArithmeticKernel(operator, type);
    }
    if (Types.isInteger(factorType) && !isInMonths) {
      return new DecimalArithmeticKernel(
          operator,
          CallSignature.create(call.function(), DataType.BIGINT, DataType.BIGINT, factorType));
    }
    List<DataType> types = new ArrayList<>(call.argumentTypes());
    types.set(intervalIndex, DataType.BIGINT);
    CallSignature numericCall =
        new CallSignature(call.function(), type, types, call.constants(), call.release());
    return RowKernels.chainKernels(
        CastFunctions.castArguments(
            numericCall, DataType.DOUBLE, new FloatArithmeticKernel(operator, DataType.DOUBLE)),
        isInMonths
            ? RowKernels.mapLongs(bits -> toWholeMonths(call, bits))
            : CastFunctions.bindCast(DataType.DOUBLE, DataType.BIGINT));
  }

  private static long toWholeMonths(CallSignature call, long bits) {
    double monthCount = Double.longBitsToDouble(bits);
    // The conversion of a DECIMAL factor and the operation each round once, as in 100 * 0.07.
    double tolerance = call.isBefore(Release.THIRD) ? 0 : 2 * Math.ulp(monthCount);
    if (Math.abs(monthCount - Math.rint(monthCount)) > tolerance || Double.isNaN(monthCount)) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "An interval has %s months; expected a whole number".formatted(monthCount));
    }
    return Math.toIntExact(Math.round(monthCount));
  }
}
