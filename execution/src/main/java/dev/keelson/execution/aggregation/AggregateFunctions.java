package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.FunctionProperty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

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

  private AggregateFunctions() {}

  /** Returns {@code call} without DISTINCT, if repeated rows do not change its result. */
  public static AggregateCall removeRedundantDistinct(AggregateCall call) {
    return call.getIsDistinct()
            && BuiltInAggregate.getFunction(call).hasProperty(FunctionProperty.IDEMPOTENT)
        ? call.toBuilder().clearIsDistinct().build()
        : call;
  }

  /** Returns whether {@code function} accepts these argument types. */
  public static boolean isSupported(BuiltInAggregate function, List<DataType> argumentTypes) {
    boolean isUnary = argumentTypes.size() == 1;
    boolean isBinary = argumentTypes.size() == 2;
    boolean areNumeric = argumentTypes.stream().allMatch(AggregateFunctions::isNumeric);
    return switch (function) {
      case COUNT -> true;
      case SUM, AVG -> isUnary && isSummable(argumentTypes.getFirst());
      case MIN, MAX, MODE -> isUnary && argumentTypes.getFirst().fields().isEmpty();
      case ANY_VALUE, ARRAY_AGG -> isUnary;
      case STRING_AGG ->
          (isUnary || isBinary) && argumentTypes.stream().allMatch(DataType.VARCHAR::equals);
      case BOOL_AND, BOOL_OR, COUNT_IF -> argumentTypes.equals(List.of(DataType.BOOLEAN));
      case BIT_AND, BIT_OR, BIT_XOR -> isUnary && isInteger(argumentTypes.getFirst());
      case MAX_BY_LONG, MIN_BY_LONG ->
          isBinary
              && argumentTypes.stream().allMatch(type -> type.getLayout() == ColumnLayout.LONG);
      case MEDIAN -> isUnary && areNumeric;
      case PERCENTILE_CONT -> isBinary && areNumeric;
      case PERCENTILE_DISC, MAX_BY, MIN_BY ->
          isBinary && argumentTypes.getLast().fields().isEmpty();
      default ->
          areNumeric
              && Statistic.findStatistic(function)
                  .filter(statistic -> statistic.getArgumentCount() == argumentTypes.size())
                  .isPresent();
    };
  }

  /** Returns whether {@code function} is computed from the moments of its arguments as DOUBLE. */
  public static boolean isStatistic(BuiltInAggregate function) {
    return Statistic.findStatistic(function).isPresent();
  }

  /** Returns whether the result of {@code call} for no rows is 0 and not NULL. */
  public static boolean isCount(AggregateCall call) {
    return BuiltInAggregate.getFunction(call) == BuiltInAggregate.COUNT
        || BuiltInAggregate.getFunction(call) == BuiltInAggregate.COUNT_IF;
  }

  /** Returns whether {@code call} can run as a PARTIAL and a FINAL step. */
  public static boolean isDecomposable(AggregateCall call) {
    return !call.getIsDistinct() && !needsAllRows(call);
  }

  /** Returns whether {@code call} consumes a group's rows in order and has no mergeable state. */
  static boolean needsAllRows(AggregateCall call) {
    return !call.getClassName().isEmpty()
        || BuiltInAggregate.getFunction(call).hasProperty(FunctionProperty.ORDERED);
  }

  /**
   * Returns the types of the columns that a PARTIAL step emits for {@code call}. They depend only
   * on its name and argument types.
   */
  public static List<DataType> getIntermediateTypes(AggregateCall call) {
    checkHasState(call);
    List<DataType> argumentTypes = TypeCodec.decodeTypes(call.getArgumentTypesList());
    Optional<Statistic> statistic = Statistic.findStatistic(BuiltInAggregate.getFunction(call));
    if (statistic.isPresent()) {
      List<DataType> types = new ArrayList<>();
      Collections.nCopies(statistic.get().getSumCount(), DOUBLE_SUM_TYPES).forEach(types::addAll);
      types.add(DataType.BIGINT);
      return List.copyOf(types);
    }
    return switch (BuiltInAggregate.getFunction(call)) {
      case COUNT, COUNT_IF -> List.of(DataType.BIGINT);
      case SUM -> getSumTypes(argumentTypes.getFirst());
      case AVG -> {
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
    if (needsAllRows(call) || !isSupported(BuiltInAggregate.getFunction(call), argumentTypes)) {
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
