package dev.keelson.formats;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import dev.keelson.spi.read.ReaderWarnings;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Warns of the columns whose types drop digits of the values that are read. */
public final class RoundingWarnings {
  private RoundingWarnings() {}

  /** Returns whether {@code type} drops digits of the parsed {@code value}, and warns if so. */
  public static boolean reportIfRounded(String column, DataType type, @Nullable Object value) {
    return switch (value) {
      case BigDecimal decimal when type.kind() == TypeKind.DECIMAL ->
          reportIfScaleExceeded(column, type, decimal);
      case TemporalAccessor time when time.isSupported(ChronoField.NANO_OF_SECOND) ->
          reportIfSubMicrosecond(column, time.getLong(ChronoField.NANO_OF_SECOND));
      case Duration duration -> reportIfSubMicrosecond(column, duration.toNanosPart());
      case List<?> values ->
          IntStream.range(0, values.size())
              .anyMatch(
                  index ->
                      reportIfRounded(
                          column,
                          type.fields().get(type.kind() == TypeKind.ROW ? index : 0).type(),
                          values.get(index)));
      case Map<?, ?> map ->
          map.entrySet().stream()
              .anyMatch(
                  entry ->
                      reportIfRounded(column, type.fields().getFirst().type(), entry.getKey())
                          || reportIfRounded(
                              column, type.fields().getLast().type(), entry.getValue()));
      case null, default -> false;
    };
  }

  /** Returns whether {@code nanos} is no whole number of microseconds, and warns if so. */
  public static boolean reportIfSubMicrosecond(String column, long nanos) {
    if (nanos % 1000 == 0) {
      return false;
    }
    ReaderWarnings.reportWarning(
        "Column %s has times with nanoseconds, which are rounded down to microseconds, so different times can compare as equal"
            .formatted(column));
    return true;
  }

  private static boolean reportIfScaleExceeded(String column, DataType type, BigDecimal value) {
    if (value.scale() <= type.scale() || value.stripTrailingZeros().scale() <= type.scale()) {
      return false;
    }
    ReaderWarnings.reportWarning(
        "Column %s has values with more fractional digits than %s, which are rounded; declare a larger scale to keep them"
            .formatted(column, type));
    return true;
  }
}
