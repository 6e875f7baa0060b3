package dev.keelson.execution.migration;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.FunctionLibrary;
import dev.keelson.execution.expression.function.arithmetic.Arithmetic;
import dev.keelson.execution.expression.function.arithmetic.IntegerArithmeticKernel;
import dev.keelson.execution.expression.function.cast.CastFunctions;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Types;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.Release;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The kernels for calls of {@link Release#FIRST}. They differ from their successors only for
 * unusual arguments, which a stream job must still retract as f316c2a added them.
 */
final class FirstReleaseKernels {
  /** The release f316c2a counted these fields through 0. */
  private static final Pattern YEAR_FIELD =
      Pattern.compile("(?i)(YEAR|ISOYEAR|CENTURY|MILLENNIUM)S?");

  /** Each binder gets the call with {@link Release#SECOND}. */
  private static final Map<BuiltInScalar, Function<CallSignature, Kernel>> BINDERS =
      Map.ofEntries(
          Map.entry(BuiltInScalar.YEAR, FirstReleaseKernels::bindField),
          Map.entry(BuiltInScalar.EXTRACT, FirstReleaseKernels::bindField),
          Map.entry(BuiltInScalar.DATE_PART, FirstReleaseKernels::bindField),
          Map.entry(BuiltInScalar.MAKE_DATE, FirstReleaseKernels::bindDateConstructor),
          Map.entry(BuiltInScalar.MAKE_TIMESTAMP, FirstReleaseKernels::bindDateConstructor),
          Map.entry(BuiltInScalar.POWER, FirstReleaseKernels::bindPower),
          Map.entry(BuiltInScalar.ADD, FirstReleaseKernels::bindDateShift),
          Map.entry(BuiltInScalar.SUBTRACT, FirstReleaseKernels::bindDateShift),
          Map.entry(BuiltInScalar.MULTIPLY, FirstReleaseKernels::bindIntervalScaling),
          Map.entry(BuiltInScalar.DIVIDE, FirstReleaseKernels::bindIntervalScaling),
          Map.entry(BuiltInScalar.SHIFTLEFT, FirstReleaseKernels::bindBitShift),
          Map.entry(BuiltInScalar.SHIFTRIGHT, FirstReleaseKernels::bindBitShift),
          Map.entry(BuiltInScalar.LOCATE, FirstReleaseKernels::bindLocate));

  private FirstReleaseKernels() {}

  static Kernel bindFunction(CallSignature call) {
    return BINDERS
        .getOrDefault(call.function(), ThirdReleaseKernels::bindFunction)
        .apply(createCall(call, call.resultType(), call.argumentTypes()));
  }

  private static CallSignature createCall(
      CallSignature call, DataType resultType, List<DataType> argumentTypes) {
    return new CallSignature(
        call.function(), resultType, argumentTypes, call.constants(), Release.SECOND);
  }

  private static Kernel bindField(CallSignature call) {
    Kernel kernel = FunctionLibrary.bindFunction(call);
    boolean isYear =
        call.function() == BuiltInScalar.YEAR
            || YEAR_FIELD.matcher(call.getConstantString(0)).matches();
    return isYear && Types.isDateTime(call.argumentTypes().getLast())
        ? RowKernels.chainKernels(kernel, RowKernels.mapLongs(year -> year < 0 ? year + 1 : year))
        : kernel;
  }

  private static Kernel bindDateConstructor(CallSignature call) {
    return ThirdReleaseKernels.convertArgument(
        FunctionLibrary.bindFunction(call), 0, year -> year > 0 ? year : Math.decrementExact(year));
  }

  private static Kernel bindPower(CallSignature call) {
    return CastFunctions.castArguments(
        call,
        DataType.DOUBLE,
        RowKernels.computeLongs(
            (arguments, row) -> {
              double base = RowKernels.getDouble(arguments[0], row);
              double exponent = RowKernels.getDouble(arguments[1], row);
              double power = StrictMath.pow(base, exponent);
              if (!Double.isFinite(power) && Double.isFinite(base) && Double.isFinite(exponent)) {
                throw new KeelsonException(
                    ErrorCode.INVALID_ARGUMENT,
                    "power(%s, %s) is %s; expected a finite result"
                        .formatted(base, exponent, power));
              }
              return LongColumn.encodeDouble(power);
            }));
  }

  /** A DATE lost the fraction of a day. */
  private static Kernel bindDateShift(CallSignature call) {
    return call.resultType().kind() == TypeKind.DATE
        ? RowKernels.chainKernels(
            FunctionLibrary.bindFunction(
                createCall(call, DataType.TIMESTAMP, call.argumentTypes())),
            CastFunctions.bindCast(DataType.TIMESTAMP, DataType.DATE))
        : FunctionLibrary.bindFunction(call);
  }

  /** The quotient by an integer was truncated, and any other fraction of a month was rounded. */
  private static Kernel bindIntervalScaling(CallSignature call) {
    boolean hasInteger = call.argumentTypes().stream().anyMatch(Types::isInteger);
    if (Types.isInterval(call.resultType())
        && hasInteger
        && call.function() == BuiltInScalar.DIVIDE) {
      return new IntegerArithmeticKernel(Arithmetic.DIVIDE, call.resultType());
    }
    return FunctionLibrary.bindFunction(
        call.resultType().kind() == TypeKind.INTERVAL_MONTH && !hasInteger
            ? createCall(call, DataType.INTERVAL_DAY, call.argumentTypes())
            : call);
  }

  /** The distance could be up to 63 for every type. */
  private static Kernel bindBitShift(CallSignature call) {
    return FunctionLibrary.bindFunction(
        createCall(call, call.resultType(), List.of(DataType.BIGINT, call.getType(1))));
  }

  private static Kernel bindLocate(CallSignature call) {
    return FunctionLibrary.bindFunction(
        new CallSignature(
            BuiltInScalar.POSITION,
            call.resultType(),
            call.argumentTypes(),
            call.constants(),
            call.release()));
  }
}
