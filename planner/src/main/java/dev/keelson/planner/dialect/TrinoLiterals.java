package dev.keelson.planner.dialect;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.trino.StrictCasts;
import dev.keelson.execution.expression.function.trino.TemporalText;
import dev.keelson.execution.expression.function.trino.TimeZones;
import dev.keelson.spi.function.BuiltInScalar;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNumericLiteral;

/** Gives literals Trino's types, and refuses an invalid one at once. */
record TrinoLiterals(Calls calls) {
  private static final List<String> INTERVAL_UNITS =
      List.of("YEAR", "MONTH", "DAY", "HOUR", "MINUTE", "SECOND");

  /** Months for the first two units, and milliseconds for the others. */
  private static final List<Integer> UNIT_SIZES =
      List.of(12, 1, 86_400_000, 3_600_000, 60_000, 1000);

  private static final List<String> UNIT_SEPARATORS = List.of("", "-", "", " ", ":", ":");
  private static final int DAY_INDEX = 2;

  static RexNode convertLiteral(SqlLiteral literal) {
    return switch (literal) {
      case SqlNumericLiteral number -> convertNumber(number);
      case SqlCharStringLiteral text -> Calls.createString(text.getValueAs(String.class));
      default ->
          switch (literal.getTypeName()) {
            case NULL -> Calls.createNull(TrinoType.UNKNOWN);
            case BINARY -> Calls.createBytes(literal.getValueAs(byte[].class));
            case BOOLEAN ->
                literal.getValue() == null
                    ? Calls.createNull(TrinoType.BOOLEAN)
                    : Calls.createBoolean(literal.booleanValue());
            default ->
                throw new KeelsonException(
                    ErrorCode.UNSUPPORTED,
                    "The literal %s is not supported in Trino's dialect".formatted(literal));
          };
    };
  }

  private static RexNode convertNumber(SqlNumericLiteral number) {
    BigDecimal value = number.getValueAs(BigDecimal.class);
    if (!number.isExact()) {
      return Calls.createNumber(value, TrinoType.DOUBLE);
    }
    if (value.scale() > 0) {
      return createDecimal(value);
    }
    int bitCount = value.unscaledValue().bitLength();
    if (bitCount >= Long.SIZE) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "%1$s is out of range for bigint; write DECIMAL '%1$s'".formatted(value));
    }
    return Calls.createNumber(
        value, bitCount < Integer.SIZE ? TrinoType.INTEGER : TrinoType.BIGINT);
  }

  static RexNode createDecimal(BigDecimal value) {
    DataType type = DataType.ofDecimal(Math.max(value.precision(), value.scale()), value.scale());
    return Calls.createNumber(value, TrinoType.createDecimal(type.precision(), type.scale()));
  }

  /** Parses the text after the name of a type that has a fixed width. */
  RexNode parseLiteral(TrinoKind kind, String text) {
    return switch (kind) {
      case DECIMAL -> {
        if (!text.matches("[-+]?(\\d{1,80}\\.?\\d{0,80}|\\.\\d{1,80})")) {
          throw new KeelsonException(
              ErrorCode.INVALID_SQL, "'%.100s' is not a valid decimal".formatted(text));
        }
        yield createDecimal(new BigDecimal(text));
      }
      case TIME, TIMESTAMP -> {
        TemporalText.ParsedTime time =
            kind == TrinoKind.TIME
                ? TemporalText.parseTime(text)
                : TemporalText.parseTimestamp(text);
        TrinoType type = TrinoType.createTime(kind, time.fraction().length(), "");
        long micros = time.roundMicros(type.precision());
        yield time.zone()
            .map(
                zone ->
                    createStoredValue(
                        TimeZones.toFirstInstant(micros, zone),
                        TrinoType.createTime(
                            TrinoKind.TIMESTAMP_WITH_TIME_ZONE, type.precision(), zone.getId())))
            .orElseGet(() -> createStoredValue(micros, type));
      }
      default -> {
        DataType type = DataType.of(TypeKind.valueOf(kind.name()));
        Object parsedValue = StrictCasts.parseValue(type.kind(), text, 0, TimeZones.UTC);
        if (parsedValue.equals(-0.0) || parsedValue.equals(-0.0f)) {
          yield calls.createCall(
              BuiltInScalar.NEGATE, TrinoType.createSimple(kind), parseLiteral(kind, "0"));
        }
        long value = ColumnValues.encodeLong(type, parsedValue);
        yield kind.isInteger()
            ? Calls.createNumber(BigDecimal.valueOf(value), TrinoType.createSimple(kind))
            : createStoredValue(value, TrinoType.createSimple(kind));
      }
    };
  }

  RexNode parseInterval(String text, boolean isNegated, String firstUnit, String lastUnit) {
    int firstIndex = INTERVAL_UNITS.indexOf(firstUnit);
    int lastIndex = INTERVAL_UNITS.indexOf(lastUnit);
    if (firstIndex < 0
        || lastIndex < firstIndex
        || (firstIndex < DAY_INDEX && lastIndex >= DAY_INDEX)) {
      throw new KeelsonException(
          ErrorCode.SYNTAX_ERROR,
          "The interval's unit is invalid; expected one of %s, or a range such as DAY TO SECOND"
              .formatted(INTERVAL_UNITS));
    }
    String pattern = "";
    for (int index = lastIndex; index >= firstIndex; index--) {
      String number =
          index == INTERVAL_UNITS.size() - 1 ? "(\\d{1,10}(?:\\.\\d{1,3})?)" : "(\\d{1,10})";
      pattern =
          index == firstIndex
              ? number + pattern
              : "(?:" + UNIT_SEPARATORS.get(index) + number + pattern + ")?";
    }
    Matcher fields = Pattern.compile("[-+]?" + pattern).matcher(text);
    if (!fields.matches()) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "'%.100s' is not a valid interval from %s to %s".formatted(text, firstUnit, lastUnit));
    }
    long count = 0;
    for (int group = 1; group <= fields.groupCount() && fields.group(group) != null; group++) {
      count +=
          new BigDecimal(fields.group(group))
              .multiply(BigDecimal.valueOf(UNIT_SIZES.get(firstIndex + group - 1)))
              .longValueExact();
    }
    long signedCount = text.startsWith("-") != isNegated ? -count : count;
    return firstIndex < DAY_INDEX
        ? createStoredValue(
            Math.toIntExact(signedCount), TrinoType.createSimple(TrinoKind.INTERVAL_YEAR_TO_MONTH))
        : createStoredValue(
            Math.multiplyExact(signedCount, 1000),
            TrinoType.createSimple(TrinoKind.INTERVAL_DAY_TO_SECOND));
  }

  private RexNode createStoredValue(long value, TrinoType type) {
    return calls.retypeValue(Calls.createLong(value), type);
  }
}
