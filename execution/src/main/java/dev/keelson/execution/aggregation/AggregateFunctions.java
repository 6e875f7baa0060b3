package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;

/**
 * The built-in aggregate functions: their signatures and the columns of their intermediate states.
 *
 * <p>The planner chooses a call's result type. {@code sum} and {@code avg} of exact numbers can
 * return any integer or DECIMAL type, or DOUBLE; they round half away from zero. Variances and
 * standard deviations return DOUBLE.
 */
public final class AggregateFunctions {
  private static final List<DataType> DOUBLE_SUM_TYPES =
      List.of(DataType.DOUBLE, DataType.DOUBLE, DataType.VARBINARY);

  private AggregateFunctions() {}

  /** Returns whether a built-in function has this lower-case name and these argument types. */
  public static boolean isSupported(String functionName, List<DataType> argumentTypes) {
    boolean isUnary = argumentTypes.size() == 1;
    return switch (functionName) {
      case "count" -> true;
      case "sum", "avg" -> isUnary && isSummable(argumentTypes.getFirst());
      case "min", "max" -> isUnary && argumentTypes.getFirst().fields().isEmpty();
      case "any_value", "array_agg" -> isUnary;
      case "string_agg" ->
          (isUnary || argumentTypes.size() == 2)
              && argumentTypes.stream().allMatch(DataType.VARCHAR::equals);
      case "bool_and", "bool_or" -> argumentTypes.equals(List.of(DataType.BOOLEAN));
      default -> isVariance(functionName) && isUnary && isNumeric(argumentTypes.getFirst());
    };
  }

  /** Returns whether {@code call} can run as a PARTIAL and a FINAL step. */
  public static boolean isDecomposable(AggregateCall call) {
    return !call.getIsDistinct() && !needsAllRows(call);
  }

  /** Returns whether {@code call} consumes a group's rows in order and has no mergeable state. */
  static boolean needsAllRows(AggregateCall call) {
    return !call.getClassName().isEmpty()
        || call.getFunctionName().equals("string_agg")
        || call.getFunctionName().equals("array_agg");
  }

  /**
   * Returns the types of the columns that a PARTIAL step emits for {@code call}. They depend only
   * on its name and argument types.
   */
  public static List<DataType> getIntermediateTypes(AggregateCall call) {
    checkHasState(call);
    List<DataType> argumentTypes = TypeCodec.decodeTypes(call.getArgumentTypesList());
    if (isVariance(call.getFunctionName())) {
      List<DataType> types = new ArrayList<>(DOUBLE_SUM_TYPES);
      types.addAll(DOUBLE_SUM_TYPES);
      types.add(DataType.BIGINT);
      return List.copyOf(types);
    }
    return switch (call.getFunctionName()) {
      case "count" -> List.of(DataType.BIGINT);
      case "sum" -> getSumTypes(argumentTypes.getFirst());
      case "avg" -> {
        List<DataType> types = new ArrayList<>(getSumTypes(argumentTypes.getFirst()));
        types.add(DataType.BIGINT);
        yield List.copyOf(types);
      }
      default -> argumentTypes;
    };
  }

  /** Throws {@code UNSUPPORTED} unless {@code call} has an {@link Accumulator}. */
  static void checkHasState(AggregateCall call) {
    List<DataType> argumentTypes = TypeCodec.decodeTypes(call.getArgumentTypesList());
    if (needsAllRows(call) || !isSupported(call.getFunctionName(), argumentTypes)) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "The aggregate function %s with arguments %s is not supported here"
              .formatted(call.getFunctionName(), argumentTypes));
    }
  }

  static boolean isVariance(String functionName) {
    return switch (functionName) {
      case "variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop" -> true;
      default -> false;
    };
  }

  private static List<DataType> getSumTypes(DataType argumentType) {
    if (argumentType.isFloatingPoint()) {
      return DOUBLE_SUM_TYPES;
    }
    // The wrapped sum, then the signed count of times that it wrapped.
    return argumentType.getLayout() == ColumnLayout.LONG
        ? List.of(DataType.BIGINT, DataType.BIGINT)
        : List.of(DataType.ofDecimal(DataType.MAX_DECIMAL_PRECISION, 0), DataType.BIGINT);
  }

  private static boolean isSummable(DataType type) {
    return isNumeric(type)
        || type.kind() == TypeKind.INTERVAL_DAY
        || type.kind() == TypeKind.INTERVAL_MONTH;
  }

  private static boolean isNumeric(DataType type) {
    return switch (type.kind()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, DECIMAL -> true;
      default -> false;
    };
  }
}
