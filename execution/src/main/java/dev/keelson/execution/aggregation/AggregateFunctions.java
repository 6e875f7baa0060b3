package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The built-in aggregate functions: their signatures and the columns of their intermediate states.
 *
 * <p>The planner chooses a call's result type. {@code sum} and {@code avg} of exact numbers can
 * return any integer or DECIMAL type, or DOUBLE; they round half away from zero. Statistics and
 * interpolated percentiles return DOUBLE. A percentile has the arguments fraction and value, and is
 * ordered by the value.
 */
public final class AggregateFunctions {
  private static final List<DataType> DOUBLE_SUM_TYPES =
      List.of(DataType.DOUBLE, DataType.DOUBLE, DataType.VARBINARY);

  private static final Set<String> ORDERED_FUNCTIONS =
      Set.of(
          "string_agg",
          "array_agg",
          "median",
          "percentile_cont",
          "percentile_disc",
          "mode",
          "max_by",
          "min_by");

  private static final Set<String> IDEMPOTENT_FUNCTIONS =
      Set.of(
          "min",
          "max",
          "any_value",
          "bool_and",
          "bool_or",
          "bit_and",
          "bit_or",
          "max_by",
          "min_by");

  private AggregateFunctions() {}

  /** Returns {@code call} without DISTINCT, if repeated rows do not change its result. */
  public static AggregateCall removeRedundantDistinct(AggregateCall call) {
    return call.getIsDistinct()
            && call.getClassName().isEmpty()
            && IDEMPOTENT_FUNCTIONS.contains(call.getFunctionName())
        ? call.toBuilder().clearIsDistinct().build()
        : call;
  }

  /** Returns whether a built-in function has this lower-case name and these argument types. */
  public static boolean isSupported(String functionName, List<DataType> argumentTypes) {
    boolean isUnary = argumentTypes.size() == 1;
    boolean isBinary = argumentTypes.size() == 2;
    boolean areNumeric = argumentTypes.stream().allMatch(AggregateFunctions::isNumeric);
    return switch (functionName) {
      case "count" -> true;
      case "sum", "avg" -> isUnary && isSummable(argumentTypes.getFirst());
      case "min", "max", "mode" -> isUnary && argumentTypes.getFirst().fields().isEmpty();
      case "any_value", "array_agg" -> isUnary;
      case "string_agg" ->
          (isUnary || isBinary) && argumentTypes.stream().allMatch(DataType.VARCHAR::equals);
      case "bool_and", "bool_or", "count_if" -> argumentTypes.equals(List.of(DataType.BOOLEAN));
      case "bit_and", "bit_or", "bit_xor" -> isUnary && isInteger(argumentTypes.getFirst());
      case "median" -> isUnary && areNumeric;
      case "percentile_cont" -> isBinary && areNumeric;
      case "percentile_disc", "max_by", "min_by" ->
          isBinary && argumentTypes.getLast().fields().isEmpty();
      default ->
          areNumeric
              && Statistic.findStatistic(functionName)
                  .filter(statistic -> statistic.getArgumentCount() == argumentTypes.size())
                  .isPresent();
    };
  }

  /** Returns whether the result of {@code call} for no rows is 0 and not NULL. */
  public static boolean isCount(AggregateCall call) {
    return call.getFunctionName().equals("count") || call.getFunctionName().equals("count_if");
  }

  /** Returns whether {@code call} can run as a PARTIAL and a FINAL step. */
  public static boolean isDecomposable(AggregateCall call) {
    return !call.getIsDistinct() && !needsAllRows(call);
  }

  /** Returns whether {@code call} consumes a group's rows in order and has no mergeable state. */
  static boolean needsAllRows(AggregateCall call) {
    return !call.getClassName().isEmpty() || ORDERED_FUNCTIONS.contains(call.getFunctionName());
  }

  /**
   * Returns the types of the columns that a PARTIAL step emits for {@code call}. They depend only
   * on its name and argument types.
   */
  public static List<DataType> getIntermediateTypes(AggregateCall call) {
    checkHasState(call);
    List<DataType> argumentTypes = TypeCodec.decodeTypes(call.getArgumentTypesList());
    Optional<Statistic> statistic = Statistic.findStatistic(call.getFunctionName());
    if (statistic.isPresent()) {
      List<DataType> types = new ArrayList<>();
      Collections.nCopies(statistic.get().getSumCount(), DOUBLE_SUM_TYPES).forEach(types::addAll);
      types.add(DataType.BIGINT);
      return List.copyOf(types);
    }
    return switch (call.getFunctionName()) {
      case "count", "count_if" -> List.of(DataType.BIGINT);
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
    return isInteger(type) || type.isFloatingPoint() || type.kind() == TypeKind.DECIMAL;
  }

  private static boolean isInteger(DataType type) {
    return switch (type.kind()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT -> true;
      default -> false;
    };
  }
}
