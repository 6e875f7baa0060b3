package dev.keelson.execution.expression.function.cast;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatches;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.NestedKernels;
import dev.keelson.execution.expression.function.kernel.NumericCasts;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.SpeculativeKernel;
import dev.keelson.execution.expression.function.kernel.TimeUnit;
import dev.keelson.execution.expression.function.kernel.Types;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.Release;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** CAST and TRY_CAST. The session time zone is UTC. */
public final class CastFunctions {
  private CastFunctions() {}

  public static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.function()) {
      case CAST -> bindCall(call, false);
      case EXACT_CAST, LOCAL_TIME_CAST -> bindCall(call, true);
      case TRY_CAST -> bindTryCast(call, false);
      case TRY_EXACT_CAST -> bindTryCast(call, true);
      case REJECT_OFFSET -> TextCasts.bindOffsetCheck(call);
      case ROUND_TIME_TEXT -> TextCasts.bindTimeRounding(call);
      case SATURATING_CAST -> ComparisonKeys.bindSaturatingCast(call);
      case NUMBER_KEY -> ComparisonKeys.bindNumberKey(call);
      default -> null;
    };
  }

  /** Returns a kernel that casts every argument to {@code type} and then applies {@code kernel}. */
  public static Kernel castArguments(CallSignature call, DataType type, Kernel kernel) {
    List<Kernel> casts = new ArrayList<>();
    for (DataType argumentType : call.argumentTypes()) {
      casts.add(bindCast(argumentType, type));
    }
    if (Collections.frequency(casts, Kernel.IDENTITY) == casts.size()) {
      return kernel;
    }
    return (arguments, rowCount) -> {
      Column[] converted = new Column[arguments.length];
      for (int index = 0; index < converted.length; index++) {
        converted[index] =
            casts.get(index).computeColumn(new Column[] {arguments[index]}, rowCount);
      }
      return kernel.computeColumn(converted, rowCount);
    };
  }

  public static Kernel bindCast(DataType source, DataType target) {
    if (source.equals(target)) {
      return Kernel.IDENTITY;
    }
    if (Types.isNumeric(source) && Types.isNumeric(target)) {
      return NumericCasts.bindCast(source, target);
    }
    if (source.kind() == TypeKind.VARCHAR) {
      return TextCasts.bindParser(target);
    }
    if (target.kind() == TypeKind.VARCHAR) {
      return TextCasts.bindFormatter(source);
    }
    if (source.kind() == TypeKind.BOOLEAN && Types.isNumeric(target)) {
      return NumericCasts.bindCast(DataType.TINYINT, target);
    }
    if (Types.isNumeric(source) && target.kind() == TypeKind.BOOLEAN) {
      return RowKernels.chainKernels(
          bindCast(source, DataType.DOUBLE), RowKernels.mapLongs(bits -> bits == 0 ? 0 : 1));
    }
    if (Types.isNested(source)
        && source.kind() == target.kind()
        && source.fields().size() == target.fields().size()) {
      return NestedKernels.bindCast(source, target, CastFunctions::bindCast);
    }
    Kernel kernel = bindDateTimeCast(source, target);
    if (kernel == null) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED, "A cast from %s to %s is not supported".formatted(source, target));
    }
    return kernel;
  }

  private static Kernel bindCall(CallSignature call, boolean isExact) {
    call.checkArguments("a");
    Column constant = call.constants().getFirst();
    if (constant != null && constant.isNull(0)) {
      return (_, rowCount) -> RowBatches.createNullColumn(call.resultType().getLayout(), rowCount);
    }
    if (!isExact) {
      return bindRoundingCast(call);
    }
    if (call.isBefore(Release.THIRD)) {
      return ExactCasts.bindInitialCast(call.getType(0), call.resultType());
    }
    return call.function() == BuiltInScalar.EXACT_CAST
        ? ExactCasts.bindCast(call.getType(0), call.resultType())
        : ExactCasts.bindLocalTimeCast(call.getType(0), call.resultType());
  }

  /** Binds the explicit cast of the call's argument to its result type. */
  public static Kernel bindRoundingCast(CallSignature call) {
    return call.isBefore(Release.THIRD)
        ? bindCast(call.getType(0), call.resultType())
        : bindRoundingCast(call.getType(0), call.resultType());
  }

  /** Unlike {@link #bindCast}, accepts the text of a time with an offset without a colon. */
  public static Kernel bindRoundingCast(DataType source, DataType target) {
    Kernel cast = bindCast(source, target);
    if (Types.isNested(source) && Types.isNested(target) && !cast.equals(Kernel.IDENTITY)) {
      return NestedKernels.bindCast(source, target, CastFunctions::bindRoundingCast);
    }
    return source.kind() == TypeKind.VARCHAR && Types.isDateTime(target)
        ? TextCasts.bindDateTimeParser(target)
        : cast;
  }

  private static @Nullable Kernel bindDateTimeCast(DataType source, DataType target) {
    if (Types.isTimestamp(source)) {
      return switch (target.kind()) {
        case TIMESTAMP, TIMESTAMP_TZ -> Kernel.IDENTITY;
        case DATE -> (SpeculativeKernel) CastFunctions::convertTimestampsToDates;
        case TIME -> RowKernels.mapLongs(micros -> Math.floorMod(micros, TimeUnit.MICROS_PER_DAY));
        default -> null;
      };
    }
    return source.kind() == TypeKind.DATE && Types.isTimestamp(target)
        ? RowKernels.mapLongs(days -> Math.multiplyExact(days, TimeUnit.MICROS_PER_DAY))
        : null;
  }

  /** Returns the dates of the last argument, which is a timestamp. */
  public static Column convertTimestampsToDates(
      Column[] arguments, int rowCount, ArrayArena arena) {
    LongColumn timestamps = (LongColumn) arguments[arguments.length - 1];
    long[] input = timestamps.getValues();
    long[] values = arena.allocateLongs(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long sign = input[rowIndex] >> 63;
      values[rowIndex] = ((input[rowIndex] ^ sign) / TimeUnit.MICROS_PER_DAY) ^ sign;
    }
    return new LongColumn(rowCount, values, timestamps.getNulls());
  }

  /** An invalid value gives NULL. A valid one that an exact cast would change still fails. */
  private static Kernel bindTryCast(CallSignature call, boolean isExact) {
    Kernel plainCast = bindCall(call, false);
    Kernel cast = isExact ? bindCall(call, true) : plainCast;
    Kernel rowKernel =
        RowKernels.writeRows(
            call.resultType(),
            (arguments, rowIndex, output) -> {
              Column[] row = {arguments[0].slice(rowIndex, 1)};
              Column result;
              try {
                result = plainCast.computeColumn(row, 1);
              } catch (KeelsonException | ArithmeticException | DateTimeException _) {
                output.appendNull();
                return;
              }
              output.appendRow(isExact ? cast.computeColumn(row, 1) : result, 0);
            });
    return (arguments, rowCount) -> {
      try {
        return cast.computeColumn(arguments, rowCount);
      } catch (KeelsonException | ArithmeticException | DateTimeException _) {
        return rowKernel.computeColumn(arguments, rowCount);
      }
    };
  }
}
