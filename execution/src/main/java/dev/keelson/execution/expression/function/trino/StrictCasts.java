package dev.keelson.execution.expression.function.trino;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.kernel.ArgumentCache;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.FunctionLimitException;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.TimeUnit;
import java.math.BigDecimal;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.time.ZoneId;
import java.util.Locale;

/**
 * Trino's casts to and from VARCHAR. Their arguments are the value, a precision of seconds and a
 * time zone.
 */
public final class StrictCasts {
  /** In place of a precision, selects the syntax of ISO 8601, of which milliseconds are kept. */
  public static final int ISO_SYNTAX = -1;

  private static final int MAX_NUMBER_LENGTH = 2000;

  private StrictCasts() {}

  static Kernel bindFormatter(CallSignature call) {
    TypeKind kind = call.getKind(0);
    if (call.getType(0).isFloatingPoint()) {
      DecimalFormat format = createNumberFormat(kind);
      return RowKernels.writeBytes(
          (arguments, row, output) ->
              output.appendString(formatNumber(format, RowKernels.getDouble(arguments[0], row))));
    }
    ArgumentCache<ZoneId> zones = new ArgumentCache<>(call, 2, TimeZones::parseZone);
    return RowKernels.writeBytes(
        (arguments, row, output) ->
            output.appendString(
                TemporalText.formatValue(
                    kind,
                    RowKernels.getLong(arguments[0], row),
                    (int) RowKernels.getLong(arguments[1], row),
                    zones.getValue(arguments, row))));
  }

  static DecimalFormat createNumberFormat(TypeKind kind) {
    return new DecimalFormat(
        "0.0" + "#".repeat(kind == TypeKind.REAL ? 5 : 19) + "E0",
        DecimalFormatSymbols.getInstance(Locale.ROOT));
  }

  static String formatNumber(DecimalFormat format, double value) {
    if (value == 0) {
      return 1 / value > 0 ? "0E0" : "-0E0";
    }
    return Double.isFinite(value) ? format.format(value) : Double.toString(value);
  }

  static Kernel bindParser(CallSignature call) {
    DataType type = call.resultType();
    ArgumentCache<ZoneId> zones = new ArgumentCache<>(call, 2, TimeZones::parseZone);
    return RowKernels.writeRows(
        type,
        (arguments, row, output) ->
            ColumnValues.appendObject(
                output,
                type,
                parseValue(
                    type.kind(),
                    RowKernels.getString(arguments[0], row),
                    (int) RowKernels.getLong(arguments[1], row),
                    zones.getValue(arguments, row))));
  }

  /** The result is the zone in the text of a timestamp, or else the zone argument. */
  static Kernel bindZoneReader(CallSignature call) {
    return RowKernels.writeBytes(
        (arguments, row, output) ->
            output.appendString(
                parseTimestamp(
                        RowKernels.getString(arguments[0], row),
                        (int) RowKernels.getLong(arguments[1], row))
                    .zone()
                    .map(ZoneId::getId)
                    .orElseGet(() -> RowKernels.getString(arguments[2], row))));
  }

  public static TemporalText.ParsedTime parseTimestamp(String text, int precision) {
    return precision == ISO_SYNTAX
        ? TemporalText.parseIsoTimestamp(text)
        : TemporalText.parseTimestamp(text);
  }

  /** Returns an object that {@link ColumnValues} accepts for a type of this {@code kind}. */
  public static Object parseValue(TypeKind kind, String text, int precision, ZoneId zone) {
    try {
      return switch (kind) {
        case BOOLEAN ->
            switch (text.toLowerCase(Locale.ROOT)) {
              case "true", "t", "1" -> true;
              case "false", "f", "0" -> false;
              default -> throw createCastError(text, "boolean");
            };
        case REAL -> Float.parseFloat(text);
        case DOUBLE -> Double.parseDouble(text);
        case DECIMAL -> parseDecimal(text);
        case DATE -> TemporalText.parseDate(text);
        case TIME -> TemporalText.parseTime(text).roundMicros(precision) % TimeUnit.MICROS_PER_DAY;
        case TIMESTAMP -> TemporalText.parseTimestamp(text).roundMicros(precision);
        case TIMESTAMP_TZ -> {
          TemporalText.ParsedTime time = parseTimestamp(text, precision);
          yield precision == ISO_SYNTAX
              ? TimeZones.toFirstInstant(time.truncateMicros(3), time.zone().orElse(zone))
              : TimeZones.toEarlierInstant(time.roundMicros(precision), time.zone().orElse(zone));
        }
        default -> Long.parseLong(text.trim());
      };
    } catch (NumberFormatException _) {
      throw createCastError(text, kind.name().toLowerCase(Locale.ROOT));
    }
  }

  /** The time to parse a number is quadratic in its length. */
  private static BigDecimal parseDecimal(String text) {
    if (text.length() > MAX_NUMBER_LENGTH && text.matches("[-+.\\deE]*")) {
      throw new FunctionLimitException(
          "A number has %d characters; expected at most %d"
              .formatted(text.length(), MAX_NUMBER_LENGTH),
          null);
    }
    return new BigDecimal(text);
  }

  static KeelsonException createCastError(String text, String typeName) {
    return new KeelsonException(
        ErrorCode.INVALID_CAST, "'%.100s' is not a valid %s".formatted(text, typeName));
  }
}
