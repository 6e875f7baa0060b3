package dev.keelson.execution.expression.function;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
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
final class MathFunctions {
  private MathFunctions() {}

  static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.functionName()) {
      case "floor" -> bindRounding(call, RoundingMode.FLOOR);
      case "ceil", "ceiling" -> bindRounding(call, RoundingMode.CEILING);
      case "round" -> bindRounding(call, RoundingMode.HALF_UP);
      case "bround" -> RoundingFunctions.bindRounding(call, RoundingMode.HALF_EVEN);
      case "div" -> bindIntegers(call, MathFunctions::divideIntegers);
      case "log1p" -> bindUnary(call, StrictMath::log1p);
      case "expm1" -> bindUnary(call, StrictMath::expm1);
      case "hypot" -> bindBinary(call, StrictMath::hypot);
      case "nanvl" -> bindBinary(call, (value, other) -> Double.isNaN(value) ? other : value);
      case "width_bucket" -> {
        call.checkArguments("nnni");
        yield CastFunctions.castArguments(
            call, DataType.DOUBLE, RowKernels.computeLongs(MathFunctions::findBucket));
      }
      case "truncate", "trunc" -> bindRounding(call, RoundingMode.DOWN);
      case "sign" -> bindUnary(call, Math::signum);
      case "sqrt" -> bindUnary(call, Math::sqrt);
      case "cbrt" -> bindUnary(call, StrictMath::cbrt);
      case "exp" -> bindUnary(call, StrictMath::exp);
      case "ln" -> bindUnary(call, value -> StrictMath.log(checkPositive(value)));
      case "log10" -> bindUnary(call, value -> StrictMath.log10(checkPositive(value)));
      case "log2" -> bindUnary(call, value -> computeLogarithm(2, value));
      case "log" ->
          call.getArgumentCount() == 1
              ? bindUnary(call, value -> StrictMath.log10(checkPositive(value)))
              : bindBinary(call, MathFunctions::computeLogarithm);
      case "power", "pow" -> bindBinary(call, StrictMath::pow);
      case "sin" -> bindUnary(call, StrictMath::sin);
      case "cos" -> bindUnary(call, StrictMath::cos);
      case "tan" -> bindUnary(call, StrictMath::tan);
      case "cot" -> bindUnary(call, value -> 1 / StrictMath.tan(value));
      case "asin" -> bindUnary(call, StrictMath::asin);
      case "acos" -> bindUnary(call, StrictMath::acos);
      case "atan" -> bindUnary(call, StrictMath::atan);
      case "atan2" -> bindBinary(call, StrictMath::atan2);
      case "sinh" -> bindUnary(call, StrictMath::sinh);
      case "cosh" -> bindUnary(call, StrictMath::cosh);
      case "tanh" -> bindUnary(call, StrictMath::tanh);
      case "degrees" -> bindUnary(call, StrictMath::toDegrees);
      case "radians" -> bindUnary(call, StrictMath::toRadians);
      case "pi" -> RowKernels.computeLongs((_, _) -> LongColumn.encodeDouble(Math.PI));
      case "isnan" -> bindTest(call, bits -> Double.isNaN(Double.longBitsToDouble(bits)));
      case "isinf" -> bindTest(call, bits -> Double.isInfinite(Double.longBitsToDouble(bits)));
      case "bitand" -> bindIntegers(call, (left, right) -> left & right);
      case "bitor" -> bindIntegers(call, (left, right) -> left | right);
      case "bitxor" -> bindIntegers(call, (left, right) -> left ^ right);
      case "bitnot" -> bindInteger(call, value -> ~value);
      case "bit_count", "bitcount" -> bindInteger(call, Long::bitCount);
      case "shiftleft" -> bindIntegers(call, (value, distance) -> value << checkShift(distance));
      case "shiftright" -> bindIntegers(call, (value, distance) -> value >> checkShift(distance));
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

  /** Takes a value, two bounds and a bucket count. Values outside get 0 and the count plus 1. */
  private static long findBucket(Column[] arguments, int row) {
    double start = RowKernels.getDouble(arguments[1], row);
    double width = RowKernels.getDouble(arguments[2], row) - start;
    double count = RowKernels.getDouble(arguments[3], row);
    double position = count * (RowKernels.getDouble(arguments[0], row) - start) / width;
    if (count < 1 || width == 0 || Double.isNaN(position)) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "width_bucket has %s buckets over a width of %s; expected at least 1, a width other than 0, and no NaN"
              .formatted(count, width));
    }
    return (long) Math.clamp(Math.floor(position) + 1, 0, count + 1);
  }

  private static double checkPositive(double value) {
    return value > 0 ? value : Double.NaN;
  }

  private static double computeLogarithm(double base, double value) {
    double result = StrictMath.log(checkPositive(value)) / StrictMath.log(checkPositive(base));
    double nearest = Math.rint(result);
    return StrictMath.pow(base, nearest) == value ? nearest : result;
  }

  private static long checkShift(long distance) {
    if (distance < 0 || distance >= Long.SIZE) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The shift distance is %d; expected 0 to 63".formatted(distance));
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
    return CastFunctions.narrowResult(call, RowKernels.mapLongs(function));
  }

  private static Kernel bindIntegers(CallSignature call, LongBinaryOperator function) {
    call.checkArguments("ii");
    return CastFunctions.narrowResult(call, RowKernels.mapLongPairs(function));
  }

  /** Rejects NaN from arguments that are not NaN, and infinity from finite arguments. */
  private static long checkResult(CallSignature call, double result, double left, double right) {
    boolean isUndefined = Double.isNaN(result) && !Double.isNaN(left) && !Double.isNaN(right);
    if (isUndefined
        || (Double.isInfinite(result) && Double.isFinite(left) && Double.isFinite(right))) {
      String text =
          "%s(%s)"
              .formatted(
                  call.functionName(), call.getArgumentCount() == 1 ? left : left + ", " + right);
      throw isUndefined
          ? new KeelsonException(ErrorCode.INVALID_ARGUMENT, text + " is undefined")
          : Decimals.createOverflowError(text, DataType.DOUBLE);
    }
    return LongColumn.encodeDouble(result);
  }
}
