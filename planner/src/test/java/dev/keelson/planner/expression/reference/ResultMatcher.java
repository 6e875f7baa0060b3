package dev.keelson.planner.expression.reference;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.ValueText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Period;
import java.time.temporal.Temporal;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares a value of Keelson with the JSON form of a reference engine's value. */
record ResultMatcher(Dialect dialect) {
  /** The engines use different libraries for transcendental functions. */
  private static final int MAX_ULP_COUNT = 2;

  /** The reference engines round after each row of an aggregate, and Keelson only once. */
  private static final double AGGREGATE_TOLERANCE = 1e-12;

  private static final Pattern TRANSCENDENTAL_CALL =
      Pattern.compile("(CBRT|EXP|LN|LOG|POW|HYPOT|A?(SIN|COS|TAN)|COT|DEGREES|RADIANS)\\w*\\(");

  /** The calls whose DECIMAL result is rounded to the scale of its type. */
  private static final Pattern ROUNDED_CALL = Pattern.compile(" [/*] |(AVG|MEAN)\\(");

  private static final Pattern OVERFLOW_TYPE =
      Pattern.compile("out of range for (\\w+)(?:\\((\\d+), (\\d+)\\))?");
  private static final int MIN_ROUNDED_SCALE = 6;
  private static final int MIN_POSTGRES_QUOTIENT_PRECISION = 16;

  boolean matchesValue(
      CallTemplate template, DataType type, @Nullable Object actual, JsonNode expected) {
    if (actual == null || expected.isNull()) {
      return actual == null && expected.isNull();
    }
    return switch (actual) {
      case Boolean flag -> expected.isBoolean() && flag == expected.booleanValue();
      case Number number -> matchesNumber(template, number, expected);
      case Map<?, ?> map ->
          expected.isObject()
              && map.size() == expected.size()
              && map.entrySet().stream()
                  .allMatch(
                      entry ->
                          matchesValue(
                              template,
                              type.fields().getLast().type(),
                              entry.getValue(),
                              expected.path(ValueText.formatValue(entry.getKey()))));
      case List<?> components -> {
        List<JsonNode> nodes = ImmutableList.copyOf(expected);
        yield (type.kind() == TypeKind.ROW ? expected.isContainerNode() : expected.isArray())
            && nodes.size() == components.size()
            && IntStream.range(0, nodes.size())
                .allMatch(
                    index ->
                        matchesValue(
                            template,
                            NestedValues.getComponentType(type, index),
                            components.get(index),
                            nodes.get(index)));
      }
      default -> expected.isTextual() && matchesText(actual, expected.textValue());
    };
  }

  /** Returns whether {@code error} reports an overflow of a type that {@code expected} exceeds. */
  static boolean isOverflow(String error, JsonNode expected) {
    Matcher type = OVERFLOW_TYPE.matcher(error);
    if (!type.find()) {
      return false;
    }
    if (!expected.isNumber()) {
      return expected.asText().matches("NaN|-?Infinity");
    }
    BigInteger value = expected.decimalValue().toBigInteger();
    return switch (type.group(1)) {
      case "TINYINT" -> value.bitLength() >= Byte.SIZE;
      case "SMALLINT" -> value.bitLength() >= Short.SIZE;
      case "INTEGER" -> value.bitLength() >= Integer.SIZE;
      case "BIGINT" -> value.bitLength() >= Long.SIZE;
      case "DECIMAL" ->
          value
                  .abs()
                  .compareTo(
                      BigInteger.TEN.pow(
                          Integer.parseInt(type.group(2)) - Integer.parseInt(type.group(3))))
              >= 0;
      default -> false;
    };
  }

  private static boolean matchesNumber(CallTemplate template, Number actual, JsonNode expected) {
    if (!expected.isNumber()) {
      return !Double.isFinite(actual.doubleValue()) && actual.toString().equals(expected.asText());
    }
    if (actual instanceof Float number) {
      return number == expected.decimalValue().floatValue();
    }
    if (actual instanceof Double number) {
      double value = expected.doubleValue();
      double tolerance =
          template.readsRows()
              ? AGGREGATE_TOLERANCE * Math.abs(value)
              : TRANSCENDENTAL_CALL.matcher(template.expression()).lookingAt()
                  ? MAX_ULP_COUNT * Math.ulp(value)
                  : 0;
      return Math.abs(number - value) <= tolerance;
    }
    BigDecimal decimal = new BigDecimal(actual.toString());
    BigDecimal reference = expected.decimalValue();
    if (decimal.scale() < MIN_ROUNDED_SCALE
        || !ROUNDED_CALL.matcher(template.expression()).find()) {
      return decimal.compareTo(reference) == 0;
    }
    int scale =
        reference.precision() >= MIN_POSTGRES_QUOTIENT_PRECISION
            ? Math.min(decimal.scale(), reference.scale())
            : decimal.scale();
    return decimal
            .setScale(scale, RoundingMode.HALF_UP)
            .compareTo(reference.setScale(scale, RoundingMode.HALF_UP))
        == 0;
  }

  private boolean matchesText(Object actual, String expected) {
    return switch (actual) {
      case byte[] bytes -> formatBytes(bytes).equals(expected);
      case Duration duration ->
          expected.matches("P(-?\\d+D)?(T.*)?") && Duration.parse(expected).equals(duration);
      case Period period ->
          expected.equals(period.isZero() ? "PT0S" : period.normalized().toString());
      case Temporal time ->
          normalizeTime(ValueText.formatValue(time)).equals(normalizeTime(expected));
      default -> actual.equals(expected);
    };
  }

  private String formatBytes(byte[] bytes) {
    return switch (dialect) {
      case SPARK -> Base64.getEncoder().encodeToString(bytes);
      case DUCKDB ->
          IntStream.range(0, bytes.length)
              .mapToObj(
                  index ->
                      bytes[index] >= ' ' && bytes[index] <= '~'
                          ? Character.toString(bytes[index])
                          : "\\x%02X".formatted(bytes[index]))
              .collect(Collectors.joining());
      case POSTGRES, KEELSON -> "\\x" + HexFormat.of().formatHex(bytes);
    };
  }

  /** Removes what the engines write differently. A DATE equals its midnight. */
  private static String normalizeTime(String text) {
    String isoText = text;
    if (text.endsWith(" BC")) {
      int year = 1 - Integer.parseInt(text.substring(0, 4));
      isoText =
          (year == 0 ? "0000" : "%05d".formatted(year)) + text.substring(4, text.length() - 3);
    }
    return isoText
        .replace('T', ' ')
        .replaceAll("^\\+|(Z|\\+00(:00)?)$", "")
        .replaceFirst("\\.0+$|(\\.\\d*?[1-9])0+$", "$1")
        .replaceFirst(" 00:00:00$", "");
  }
}
