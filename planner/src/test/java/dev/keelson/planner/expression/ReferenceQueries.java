package dev.keelson.planner.expression;

import dev.keelson.columnar.TypeKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Rewrites a query of {@link ExpressionGenerator} so that PostgreSQL follows a rule in which
 * Keelson differs from it, and thus computes the expected rows.
 */
final class ReferenceQueries {
  private static final Pattern FLOAT_VALUE =
      Pattern.compile("CAST\\('([^']*)' AS (REAL|DOUBLE PRECISION)\\)");
  private static final Pattern EXACT_VALUE =
      Pattern.compile("CAST\\('[^']*' AS (\\w*INT\\w*|DECIMAL\\([^)]*\\))\\)|(?<=[( ])\\d+\\.\\d+");
  private static final Pattern DOUBLE_FUNCTION =
      Pattern.compile("SELECT (SQRT|EXP|LN|LOG|POWER)\\(");
  private static final Pattern CONVERTED_VALUE =
      Pattern.compile(
          "CAST\\((?:CASE WHEN k = 1 THEN )?CAST\\(('[^']*') AS (?:BIGINT|DECIMAL\\([^)]*\\))\\)(?: END)? AS DOUBLE PRECISION\\)");
  private static final Pattern STATISTIC = Pattern.compile("(VAR_POP|STDDEV_SAMP)\\(x\\)");
  private static final Pattern NUMBER_VALUE =
      Pattern.compile(
          "CAST\\('([-\\d.e]+)' AS (REAL|DOUBLE PRECISION|BIGINT|DECIMAL\\([^)]*\\))\\)|'?(\\d+\\.\\d+)'?");
  private static final Pattern ARRAY_VALUE = Pattern.compile("ARRAY(\\[[^]]*])");
  private static final Pattern INSTANT_VALUE = Pattern.compile("CAST\\('[^']*' AS TIMESTAMPTZ\\)");
  private static final Pattern BOOLEAN_VALUE = Pattern.compile("CAST\\('\\w+' AS BOOLEAN\\)|TRUE");
  private static final Pattern INTERVAL_VALUE = Pattern.compile("INTERVAL '1' DAY");

  private ReferenceQueries() {}

  /** Returns the equivalent of {@code query}, whose result in Keelson has {@code resultTypes}. */
  static String rewriteQuery(String query, List<TypeKind> resultTypes) {
    if (DOUBLE_FUNCTION.matcher(query).lookingAt()) {
      return EXACT_VALUE.matcher(query).replaceAll("CAST($0 AS DOUBLE PRECISION)");
    }
    if (STATISTIC.matcher(query).find()) {
      // Keelson rounds the arguments to DOUBLE, and then computes exactly.
      String rounded = NUMBER_VALUE.matcher(query).replaceAll(ReferenceQueries::formatExactDouble);
      return STATISTIC.matcher(rounded).replaceAll("$1(ROUND(x::NUMERIC, 100))");
    }
    return resultTypes.contains(TypeKind.VARCHAR)
        ? replaceValuesByText(query)
        : replaceFloatsByDecimals(query);
  }

  private static String replaceFloatsByDecimals(String query) {
    String folded = CONVERTED_VALUE.matcher(query).replaceAll("CAST($1 AS DOUBLE PRECISION)");
    return FLOAT_VALUE
        .matcher(folded)
        .replaceAll(
            value -> {
              Number number = parseFloat(value);
              // A cast takes the shortest decimal text, also of a whole number.
              boolean isCast = folded.substring(value.end()).matches("( END)? AS DECIMAL.*");
              return "CAST('%s' AS NUMERIC)"
                  .formatted(isCast ? number : formatComparedValue(number.doubleValue()));
            });
  }

  private static String replaceValuesByText(String query) {
    String result =
        FLOAT_VALUE.matcher(query).replaceAll(value -> "TEXT '%s'".formatted(parseFloat(value)));
    result =
        ARRAY_VALUE
            .matcher(result)
            .replaceAll(array -> "TEXT '%s'".formatted(array.group(1).replace("'", "")));
    result = INSTANT_VALUE.matcher(result).replaceAll("REPLACE($0::TEXT, '+00', 'Z')");
    result = INTERVAL_VALUE.matcher(result).replaceAll("INTERVAL '24' HOUR");
    return BOOLEAN_VALUE.matcher(result).replaceAll("$0::TEXT");
  }

  private static String formatExactDouble(MatchResult value) {
    double number =
        value.group(1) == null
            ? Double.parseDouble(value.group(3))
            : parseFloat(value).doubleValue();
    return "CAST('%s' AS NUMERIC)".formatted(new BigDecimal(number));
  }

  private static Number parseFloat(MatchResult value) {
    if (value.group(2).equals("REAL")) {
      return Float.valueOf(value.group(1));
    }
    return Double.valueOf(value.group(1));
  }

  /** A comparison takes a whole number exactly, and a fraction as its shortest decimal text. */
  private static String formatComparedValue(double value) {
    return Double.isFinite(value) && value == Math.rint(value)
        ? new BigDecimal(value).toPlainString()
        : Double.toString(value);
  }
}
