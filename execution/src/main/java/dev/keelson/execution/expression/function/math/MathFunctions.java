package dev.keelson.execution.expression.function.math;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.arithmetic.Arithmetic;
import dev.keelson.execution.expression.function.cast.CastFunctions;
import dev.keelson.execution.expression.function.datetime.DateTimeFunctions;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Decimals;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Types;
import dev.keelson.spi.function.Release;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Mathematical and bitwise functions. They use {@link StrictMath}, because the result of {@link
 * Math} may differ between machines and between interpreted and compiled code.
 */
public final class MathFunctions {
  private MathFunctions() {}

  public static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.function()) {
      case FLOOR -> bindRounding(call, RoundingMode.FLOOR);
      case CEIL -> bindRounding(call, RoundingMode.CEILING);
      case ROUND -> bindRounding(call, RoundingMode.HALF_UP);
      case ROUND_V0 -> bindRounding(call, RoundingMode.HALF_UP);
      case BROUND -> RoundingFunctions.bindRounding(call, RoundingMode.HALF_EVEN);
      case DIV -> bindIntegers(call, MathFunctions::divideIntegers);
      case LOG1P -> bindUnary(call, StrictMath::log1p);
      case EXPM1 -> bindUnary(call, StrictMath::expm1);
      case HYPOT -> bindBinary(call, StrictMath::hypot);
      case NANVL -> bindBinary(call, (value, other) -> Double.isNaN(value) ? other : value);
      case REPLACE_NAN -> MathFunctions::replaceNans;
      case WIDTH_BUCKET -> bindWidthBucket(call);
      case TRUNC -> bindRounding(call, RoundingMode.DOWN);
      case SIGN -> bindUnary(call, Math::signum);
      case SQRT -> bindUnary(call, Math::sqrt);
      case CBRT -> bindUnary(call, StrictMath::cbrt);
      case EXP -> bindUnary(call, StrictMath::exp);
      case LN -> bindUnary(call, value -> StrictMath.log(checkPositive(value)));
      case LOG10 -> bindUnary(call, value -> StrictMath.log10(checkPositive(value)));
      case LOG2 -> bindUnary(call, value -> computeLogarithm(2, value));
      case LOG ->
          call.getArgumentCount() == 1
              ? bindUnary(call, value -> StrictMath.log10(checkPositive(value)))
              : bindBinary(call, MathFunctions::computeLogarithm);
      case POWER -> bindBinary(call, MathFunctions::computePower);
      case SIN -> bindUnary(call, StrictMath::sin);
      case COS -> bindUnary(call, StrictMath::cos);
      case TAN -> bindUnary(call, StrictMath::tan);
      case COT -> bindUnary(call, value -> 1 / StrictMath.tan(value));
      case ASIN -> bindUnary(call, StrictMath::asin);
      case ACOS -> bindUnary(call, StrictMath::acos);
      case ATAN -> bindUnary(call, StrictMath::atan);
      case ATAN2 -> bindBinary(call, StrictMath::atan2);
      case SINH -> bindUnary(call, StrictMath::sinh);
      case COSH -> bindUnary(call, StrictMath::cosh);
      case TANH -> bindUnary(call, StrictMath::tanh);
      case DEGREES -> bindUnary(call, StrictMath::toDegrees);
      case RADIANS -> bindUnary(call, StrictMath::toRadians);
      case PI -> RowKernels.computeLongs((_, _) -> LongColumn.encodeDouble(Math.PI));
      case ISNAN -> bindTest(call, bits -> Double.isNaN(Double.longBitsToDouble(bits)));
      case ISINF -> bindTest(call, bits -> Double.isInfinite(Double.longBitsToDouble(bits)));
      case BITAND -> bindIntegers(call, (left, right) -> left & right);
      case BITOR -> bindIntegers(call, (left, right) -> left | right);
      case BITXOR -> bindIntegers(call, (left, right) -> left ^ right);
      case BITNOT -> bindInteger(call, value -> ~value);
      case BIT_COUNT -> bindInteger(call, Long::bitCount);
      case SHIFTLEFT ->
          bindIntegers(call, (value, distance) -> value << checkShift(call, distance));
      case SHIFTRIGHT ->
          bindIntegers(call, (value, distance) -> value >> checkShift(call, distance));
      default -> null;
    };
  }

  private static Kernel bindRounding(CallSignature call, RoundingMode mode) {
    return Types.isNumeric(call.getType(0))
        ? RoundingFunctions.bindRounding(call, mode)
        : DateTimeFunctions.bindRounding(call, mode == RoundingMode.CEILING);
  }

  private static long divideIntegers(long dividend, long divisor) {
    if (divisor == 0) {
      throw Arithmetic.DIVIDE.createDivisionByZeroError(String.valueOf(dividend));
    }
    return Math.divideExact(dividend, divisor);
  }

  private static Kernel bindWidthBucket(CallSignature call) {
    call.checkArguments("nnni");
    return call.argumentTypes().stream().allMatch(Types::isExactNumeric)
        ? RowKernels.computeLongs((arguments, row) -> findExactBucket(call, arguments, row))
        : CastFunctions.castArguments(
            call,
            DataType.DOUBLE,
            RowKernels.computeLongs((arguments, row) -> findBucket(call, arguments, row)));
  }

  private static long findExactBucket(CallSignature call, Column[] arguments, int row) {
    BigDecimal start = Decimals.getDecimal(arguments[1], row, call.getType(1).scale());
    BigDecimal width =
        Decimals.getDecimal(arguments[2], row, call.getType(2).scale()).subtract(start);
    BigDecimal count = Decimals.getDecimal(arguments[3], row, 0);
    if (count.signum() <= 0 || width.signum() == 0) {
      throw createBucketError(count, width);
    }
    BigDecimal position =
        Decimals.getDecimal(arguments[0], row, call.getType(0).scale())
            .subtract(start)
            .multiply(count)
            .divide(width, 0, RoundingMode.FLOOR);
    return position.signum() < 0 ? 0 : Math.incrementExact(position.min(count).longValue());
  }

  private static KeelsonException createBucketError(Number count, Number width) {
    return new KeelsonException(
        ErrorCode.INVALID_ARGUMENT,
        "width_bucket has %s buckets over a width of %s; expected at least 1, a width other than 0, and no NaN"
            .formatted(count, width));
  }

  /** Takes a value, two bounds and a bucket count. Values outside get 0 and the count plus 1. */
  private static long findBucket(CallSignature call, Column[] arguments, int row) {
    double start = RowKernels.getDouble(arguments[1], row);
    double width = RowKernels.getDouble(arguments[2], row) - start;
    double count = RowKernels.getDouble(arguments[3], row);
    double position = count * (RowKernels.getDouble(arguments[0], row) - start) / width;
    if (count < 1 || width == 0 || Double.isNaN(position) || Double.isInfinite(width)) {
      throw createBucketError(count, width);
    }
    // The position of a value just before the end may be rounded up to the count.
    boolean isBeforeEnd =
        Math.signum(
                RowKernels.getDouble(arguments[2], row) - RowKernels.getDouble(arguments[0], row))
            == Math.signum(width);
    return (long)
        Math.clamp(
            Math.floor(position) + 1,
            0,
            isBeforeEnd && !call.isBefore(Release.THIRD) ? count : count + 1);
  }

  /** Returns NaN if the power is undefined. Java's special cases differ from PostgreSQL's. */
  private static double computePower(double base, double exponent) {
    if ((base == 0 && exponent < 0) || (base < 0 && exponent != Math.rint(exponent))) {
      return Double.NaN;
    }
    return base == 1 || (base == -1 && Double.isInfinite(exponent))
        ? 1
        : StrictMath.pow(base, exponent);
  }

  private static double checkPositive(double value) {
    return value > 0 ? value : Double.NaN;
  }

  private static double computeLogarithm(double base, double value) {
    double result = StrictMath.log(checkPositive(value)) / StrictMath.log(checkPositive(base));
    double nearest = Math.rint(result);
    return StrictMath.pow(base, nearest) == value ? nearest : result;
  }

  private static long checkShift(CallSignature call, long distance) {
    int bitCount = call.getKind(0) == TypeKind.BIGINT ? Long.SIZE : Integer.SIZE;
    if (distance < 0 || distance >= bitCount) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The shift distance is %d; expected 0 to %d".formatted(distance, bitCount - 1));
    }
    return distance;
  }

  private static Kernel bindUnary(CallSignature call, DoubleUnaryOperator function) {
    call.checkArguments("n");
    return bindDoubles(
        call,
        RowKernels.mapLongs(
            bits -> {
              double value = Double.longBitsToDouble(bits);
              return checkResult(call, function.applyAsDouble(value), value, value);
            }));
  }

  private static Kernel bindBinary(CallSignature call, DoubleBinaryOperator function) {
    call.checkArguments("nn");
    return bindDoubles(
        call,
        RowKernels.mapLongPairs(
            (leftBits, rightBits) -> {
              double left = Double.longBitsToDouble(leftBits);
              double right = Double.longBitsToDouble(rightBits);
              return checkResult(call, function.applyAsDouble(left, right), left, right);
            }));
  }

  private static Column replaceNans(Column[] arguments, int rowCount) {
    ColumnBuilder output = ColumnBuilder.create(ColumnLayout.LONG, rowCount);
    for (int row = 0; row < rowCount; row++) {
      boolean isNan =
          !arguments[0].isNull(row)
              && Double.isNaN(Double.longBitsToDouble(RowKernels.getLong(arguments[0], row)));
      output.appendRow(arguments[isNan ? 1 : 0], row);
    }
    return output.build();
  }

  private static Kernel bindDoubles(CallSignature call, Kernel kernel) {
    return RowKernels.chainKernels(
        CastFunctions.castArguments(call, DataType.DOUBLE, kernel),
        CastFunctions.bindCast(DataType.DOUBLE, call.resultType()));
  }

  private static Kernel bindTest(CallSignature call, LongPredicate predicate) {
    call.checkArguments("n");
    return CastFunctions.castArguments(
        call, DataType.DOUBLE, RowKernels.mapLongs(bits -> predicate.test(bits) ? 1 : 0));
  }

  private static Kernel bindInteger(CallSignature call, LongUnaryOperator function) {
    call.checkArguments("i");
    return call.narrowResult(RowKernels.mapLongs(function));
  }

  private static Kernel bindIntegers(CallSignature call, LongBinaryOperator function) {
    call.checkArguments("ii");
    return call.narrowResult(RowKernels.mapLongPairs(function));
  }

  /** Rejects NaN from arguments that are not NaN, and infinity from finite arguments. */
  private static long checkResult(CallSignature call, double result, double left, double right) {
    boolean isUndefined = Double.isNaN(result) && !Double.isNaN(left) && !Double.isNaN(right);
    if (isUndefined
        || (Double.isInfinite(result) && Double.isFinite(left) && Double.isFinite(right))) {
      String text =
          "%s(%s)"
              .formatted(
                  call.getFunctionName(),
                  call.getArgumentCount() == 1 ? left : left + ", " + right);
      throw isUndefined
          ? new KeelsonException(ErrorCode.INVALID_ARGUMENT, text + " is undefined")
          : Decimals.createOverflowError(text, DataType.DOUBLE);
    }
    return LongColumn.encodeDouble(result);
  }
}
