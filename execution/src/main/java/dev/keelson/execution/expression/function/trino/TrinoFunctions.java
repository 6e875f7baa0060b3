package dev.keelson.execution.expression.function.trino;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import org.jspecify.annotations.Nullable;

/**
 * The kernels that only Trino's dialect reaches, because its values differ from those of all
 * others.
 */
public final class TrinoFunctions {
  private TrinoFunctions() {}

  public static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.function()) {
      case IEEE_MATH -> IeeeFunctions.bindMath(call);
      case IEEE_COMPARE -> IeeeFunctions.bindComparison(call);
      case SIGNED_MATH -> SignedZeros.bindMath(call);
      case SIGNED_ZERO -> SignedZeros.bindTextOperand(call);
      case STRICT_FORMAT -> StrictCasts.bindFormatter(call);
      case STRICT_PARSE -> StrictCasts.bindParser(call);
      case WRITTEN_ZONE -> StrictCasts.bindZoneReader(call);
      case ROUND_TIME, ZONED_LOCAL, ZONED_INSTANT, ZONED_TRUNC, ZONED_ADD, ZONED_DIFF ->
          ZonedFunctions.bindFunction(call);
      case PATTERN_FORMAT -> TimePattern.bindFormatter(call);
      case PATTERN_PARSE -> TimePatternParser.bindParser(call);
      case SIGNED_SUBSTR, SPLIT_FIELD, SPLIT_LIMITED, DECODE_UTF8, TO_RADIX, FROM_RADIX ->
          TrinoStrings.bindFunction(call);
      case JSON_SELECT -> JsonSelection.bindFunction(call);
      case JSON_NORMALIZE, JSON_TO_VALUE, VALUE_TO_JSON -> JsonCasts.bindFunction(call);
      case RAISE_INVALID ->
          RowKernels.writeRows(
              call.resultType(),
              (arguments, row, _) -> {
                throw new KeelsonException(
                    ErrorCode.INVALID_ARGUMENT, RowKernels.getString(arguments[0], row));
              });
      default -> null;
    };
  }
}
