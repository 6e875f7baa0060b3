package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.Release;

/**
 * Creates the accumulators of built-in aggregate functions. They use a call's name and types; the
 * caller applies its DISTINCT and FILTER clauses.
 */
public final class Accumulators {
  private Accumulators() {}

  /** Throws {@code UNSUPPORTED} for a call that has no intermediate state. */
  public static Accumulator createAccumulator(AggregateCall call) {
    AggregateFunctions.checkHasState(call);
    return switch (BuiltInAggregate.getFunction(call)) {
      case SUM -> createSum(call);
      case MAX, BOOL_OR -> createExtremum(getArgumentType(call), true);
      case MIN, BOOL_AND, ANY_VALUE -> createExtremum(getArgumentType(call), false);
      case BIT_AND, BIT_OR, BIT_XOR -> new BitwiseAccumulator(BuiltInAggregate.getFunction(call));
      case MAX_BY_LONG, MIN_BY_LONG -> new LongSelectionAccumulator(call);
      default -> createRetractable(call);
    };
  }

  public static boolean isRetractable(AggregateCall call) {
    BuiltInAggregate function = BuiltInAggregate.getFunction(call);
    return call.getClassName().isEmpty()
        && (AggregateFunctions.isCount(call)
            || function == BuiltInAggregate.SUM
            || function == BuiltInAggregate.AVG
            || Statistic.findStatistic(function).isPresent());
  }

  /** The state of a retractable {@code sum} has the types of that of {@code avg}. */
  public static RetractableAccumulator createRetractable(AggregateCall call) {
    AggregateFunctions.checkHasState(call);
    BuiltInAggregate function = BuiltInAggregate.getFunction(call);
    if (!isRetractable(call)) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "The aggregate function %s cannot retract rows".formatted(function));
    }
    return switch (function) {
      case COUNT, COUNT_IF -> new CountAccumulator(function == BuiltInAggregate.COUNT_IF);
      case SUM, AVG -> new CountedSumAccumulator(createSum(call), function == BuiltInAggregate.AVG);
      default ->
          new MomentAccumulator(
              Statistic.findStatistic(function).orElseThrow(),
              TypeCodec.decodeTypes(call.getArgumentTypesList()));
    };
  }

  private static SumAccumulator createSum(AggregateCall call) {
    DataType argumentType = getArgumentType(call);
    DataType resultType = TypeCodec.decodeType(call.getResultType());
    if (argumentType.isFloatingPoint()) {
      return new DoubleSumAccumulator(resultType, Release.getByNumber(call.getFormerRelease()));
    }
    return argumentType.getLayout() == ColumnLayout.LONG
        ? new LongSumAccumulator(argumentType, resultType)
        : new Int128SumAccumulator(argumentType, resultType);
  }

  private static Accumulator createExtremum(DataType type, boolean isMaximum) {
    return switch (type.getLayout()) {
      case LONG -> new LongExtremumAccumulator(isMaximum, type.isFloatingPoint());
      case INT128 -> new Int128ExtremumAccumulator(isMaximum);
      case BYTES -> new BytesExtremumAccumulator(isMaximum);
    };
  }

  private static DataType getArgumentType(AggregateCall call) {
    return TypeCodec.decodeType(call.getArgumentTypes(0));
  }
}
