package dev.keelson.execution.aggregation;

import dev.keelson.columnar.DataType;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Aggregates lists of Java objects in arbitrary precision. */
final class NaiveAggregation {
  private NaiveAggregation() {}

  /** Groups by the first {@code keyCount} columns. */
  static List<List<Object>> aggregateRows(
      List<List<Object>> rows, int keyCount, List<AggregateCall> calls) {
    Map<List<Object>, List<List<Object>>> groups = new HashMap<>();
    if (keyCount == 0) {
      groups.put(List.of(), new ArrayList<>());
    }
    rows.forEach(
        row -> groups.computeIfAbsent(row.subList(0, keyCount), _ -> new ArrayList<>()).add(row));
    List<List<Object>> results = new ArrayList<>();
    groups.forEach(
        (key, groupRows) -> {
          List<Object> result = new ArrayList<>(key);
          calls.forEach(call -> result.add(computeCall(call, groupRows)));
          results.add(result);
        });
    return results;
  }

  @SuppressWarnings("unchecked") // Every generated value is Comparable.
  static Object computeCall(AggregateCall call, List<List<Object>> rows) {
    Stream<Object> stream =
        rows.stream()
            .filter(
                row ->
                    !call.hasFilterColumn()
                        || Objects.equals(true, row.get(call.getFilterColumn())))
            .map(
                row ->
                    call.getArgumentColumnsCount() == 0 ? 1 : row.get(call.getArgumentColumns(0)))
            .filter(Objects::nonNull);
    List<Object> values = (call.getIsDistinct() ? stream.distinct() : stream).toList();
    if (values.isEmpty() && !call.getFunctionName().equals("count")) {
      return null;
    }
    Comparator<Object> order = (left, right) -> ((Comparable<Object>) left).compareTo(right);
    DataType resultType = TypeCodec.decodeType(call.getResultType());
    return switch (call.getFunctionName()) {
      case "count" -> (long) values.size();
      case "min", "bool_and" -> values.stream().min(order).orElseThrow();
      case "max", "bool_or" -> values.stream().max(order).orElseThrow();
      case "sum" -> divideSum(sumValues(values), 1, resultType);
      case "avg" -> divideSum(sumValues(values), values.size(), resultType);
      case "var_pop" -> computeVariance(values);
      default -> throw new IllegalArgumentException(call.getFunctionName());
    };
  }

  private static BigDecimal sumValues(List<Object> values) {
    return values.stream()
        .map(NaiveAggregation::toDecimal)
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private static BigDecimal toDecimal(Object value) {
    return value instanceof Double number
        ? new BigDecimal(number)
        : new BigDecimal(value.toString());
  }

  private static Object divideSum(BigDecimal sum, int divisor, DataType type) {
    return switch (type.kind()) {
      // The extra digits keep a tie exact, and any other quotient on its side of a tie.
      case DOUBLE ->
          sum.divide(BigDecimal.valueOf(divisor), new MathContext(sum.precision() + 100))
              .doubleValue();
      case BIGINT -> sum.longValueExact();
      default -> sum.divide(BigDecimal.valueOf(divisor), type.scale(), RoundingMode.HALF_UP);
    };
  }

  private static double computeVariance(List<Object> values) {
    BigDecimal count = BigDecimal.valueOf(values.size());
    BigDecimal sum = sumValues(values);
    return values.stream()
        .map(value -> toDecimal(value).multiply(count).subtract(sum).pow(2))
        .reduce(BigDecimal.ZERO, BigDecimal::add)
        .divide(count.pow(3), MathContext.DECIMAL128)
        .doubleValue();
  }
}
