package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;

/**
 * Creates the accumulators of built-in aggregate functions. They use a call's name and types; the
 * caller applies its DISTINCT and FILTER clauses.
 */
public final class Accumulators {
  private Accumulators() {}

  /** Throws {@code UNSUPPORTED} for a call that has no intermediate state. */
  public static Accumulator createAccumulator(AggregateCall call) {
    AggregateFunctions.checkHasState(call);
    return switch (call.getFunctionName()) {
      case "sum" -> createSum(call);
      case "max", "bool_or" -> createExtremum(getArgumentType(call), true);
      case "min", "bool_and", "any_value" -> createExtremum(getArgumentType(call), false);
      case "bit_and", "bit_or", "bit_xor" -> new BitwiseAccumulator(call.getFunctionName());
      default -> createRetractable(call);
    };
  }

  public static boolean isRetractable(AggregateCall call) {
    String name = call.getFunctionName();
    return call.getClassName().isEmpty()
        && (AggregateFunctions.isCount(call)
            || name.equals("sum")
            || name.equals("avg")
            || Statistic.findStatistic(name).isPresent());
  }

  /** The state of a retractable {@code sum} has the types of that of {@code avg}. */
  public static RetractableAccumulator createRetractable(AggregateCall call) {
    AggregateFunctions.checkHasState(call);
    String name = call.getFunctionName();
    if (!isRetractable(call)) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED, "The aggregate function %s cannot retract rows".formatted(name));
    }
    return switch (name) {
      case "count", "count_if" -> new CountAccumulator(name.equals("count_if"));
      case "sum", "avg" -> new CountedSumAccumulator(createSum(call), name.equals("avg"));
      default ->
          new MomentAccumulator(
              Statistic.findStatistic(name).orElseThrow(),
              TypeCodec.decodeTypes(call.getArgumentTypesList()));
    };
  }

  private static SumAccumulator createSum(AggregateCall call) {
    DataType argumentType = getArgumentType(call);
    DataType resultType = TypeCodec.decodeType(call.getResultType());
    if (argumentType.isFloatingPoint()) {
      return new DoubleSumAccumulator(resultType);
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
