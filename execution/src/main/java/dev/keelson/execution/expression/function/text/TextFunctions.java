package dev.keelson.execution.expression.function.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.expression.function.kernel.ArgumentCache;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.spi.function.Release;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Spark's and Flink's functions that format, compare or take apart text. They decode each row. */
public final class TextFunctions {
  private static final long MAX_EDIT_DISTANCE_STEPS = 1_000_000_000;
  private static final int MAX_FRACTION_DIGITS = 400;

  /** A width or precision of more than four digits, with which one value could fill the heap. */
  private static final Pattern LARGE_FORMAT_WIDTH = Pattern.compile("%[^a-zA-Z%]*\\d{5}");

  private TextFunctions() {}

  /** Computes one row's result, or null for NULL. */
  @FunctionalInterface
  private interface RowFunction {
    @Nullable Object computeRow(Column[] arguments, int row);
  }

  public static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.function()) {
      case SUBSTRING_INDEX ->
          bindRows(call, "ssi", (arguments, row) -> findDelimitedPart(call, arguments, row));
      case LEVENSHTEIN -> call.bindLongs("ss", TextFunctions::computeEditDistance);
      case STR_TO_MAP -> bindRows(call, "sss", TextFunctions::parseMap);
      case FORMAT_NUMBER ->
          bindRows(call, "ni", (arguments, row) -> formatNumber(call.getType(0), arguments, row));
      case FORMAT_STRING -> bindFormat(call);
      case PARSE_URL -> bindRows(call, "ss[s", TextFunctions::findUrlPart);
      case URL_ENCODE ->
          bindRows(
              call, "s", (arguments, row) -> URLEncoder.encode(getText(arguments, 0, row), UTF_8));
      case URL_DECODE ->
          bindRows(
              call, "s", (arguments, row) -> URLDecoder.decode(getText(arguments, 0, row), UTF_8));
      default -> null;
    };
  }

  private static String getText(Column[] arguments, int argumentIndex, int row) {
    return RowKernels.getString(arguments[argumentIndex], row);
  }

  private static List<String> splitText(String text, String delimiter, int maxCount) {
    return List.of(Pattern.compile(delimiter, Pattern.LITERAL).split(text, maxCount));
  }

  private static Kernel bindRows(CallSignature call, String pattern, RowFunction function) {
    call.checkArguments(pattern);
    return RowKernels.writeRows(
        call.resultType(),
        (arguments, row, output) ->
            ColumnValues.appendObject(
                output, call.resultType(), computeChecked(call, function, arguments, row)));
  }

  private static @Nullable Object computeChecked(
      CallSignature call, RowFunction function, Column[] arguments, int row) {
    try {
      return function.computeRow(arguments, row);
    } catch (IllegalArgumentException e) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT, "%s failed: %s".formatted(call.getFunctionName(), e), e);
    }
  }

  /** Returns the text before the n-th delimiter, or for a negative n after the n-th last one. */
  private static String findDelimitedPart(CallSignature call, Column[] arguments, int row) {
    String delimiter = getText(arguments, 1, row);
    if (delimiter.isEmpty()) {
      return "";
    }
    String text = getText(arguments, 0, row);
    if (RowKernels.getLong(arguments[2], row) < 0 && !call.isBefore(Release.THIRD)) {
      // Occurrences of the delimiter may overlap, so the search starts at the end.
      int start = text.length();
      for (long count = RowKernels.getLong(arguments[2], row); count < 0 && start >= 0; count++) {
        start = text.lastIndexOf(delimiter, start - delimiter.length());
      }
      return start < 0 ? text : text.substring(start + delimiter.length());
    }
    List<String> parts = splitText(text, delimiter, -1);
    int count = Math.clamp(RowKernels.getLong(arguments[2], row), -parts.size(), parts.size());
    return String.join(
        delimiter,
        count < 0 ? parts.subList(parts.size() + count, parts.size()) : parts.subList(0, count));
  }

  private static long computeEditDistance(Column[] arguments, int row) {
    int[] left = getText(arguments, 0, row).codePoints().toArray();
    int[] right = getText(arguments, 1, row).codePoints().toArray();
    if ((long) left.length * right.length > MAX_EDIT_DISTANCE_STEPS) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The arguments of levenshtein have %d and %d characters; expected a product of at most %d"
              .formatted(left.length, right.length, MAX_EDIT_DISTANCE_STEPS));
    }
    int[] distances = IntStream.rangeClosed(0, right.length).toArray();
    for (int codePoint : left) {
      int diagonal = distances[0]++;
      for (int index = 0; index < right.length; index++) {
        int substitution = diagonal + (codePoint == right[index] ? 0 : 1);
        diagonal = distances[index + 1];
        distances[index + 1] = Math.min(substitution, Math.min(diagonal, distances[index]) + 1);
      }
    }
    return distances[right.length];
  }

  /** The last value of a repeated key wins. */
  private static Map<String, @Nullable String> parseMap(Column[] arguments, int row) {
    Map<String, @Nullable String> map = new HashMap<>();
    for (String entry : splitText(getText(arguments, 0, row), getText(arguments, 1, row), -1)) {
      List<String> parts = splitText(entry, getText(arguments, 2, row), 2);
      map.put(parts.getFirst(), parts.size() == 2 ? parts.getLast() : null);
    }
    return map;
  }

  /** Groups thousands, and rounds a tie to even. */
  private static @Nullable String formatNumber(DataType type, Column[] arguments, int row) {
    int digitCount = Math.clamp(RowKernels.getLong(arguments[1], row), -1, MAX_FRACTION_DIGITS);
    if (digitCount < 0) {
      return null;
    }
    BigDecimal value =
        new BigDecimal(String.valueOf(ColumnValues.getText(type, arguments[0], row)));
    return String.format(
        Locale.US, "%,." + digitCount + "f", value.setScale(digitCount, RoundingMode.HALF_EVEN));
  }

  /** A NULL value is formatted as {@code null}. */
  private static Kernel bindFormat(CallSignature call) {
    call.checkArguments("s" + "a".repeat(Math.max(0, call.getArgumentCount() - 1)));
    ArgumentCache<String> formats = new ArgumentCache<>(call, 0, TextFunctions::checkFormat);
    RowFunction function =
        (arguments, row) -> {
          @Nullable Object[] values = new Object[arguments.length - 1];
          for (int index = 1; index < arguments.length; index++) {
            values[index - 1] = ColumnValues.getObject(call.getType(index), arguments[index], row);
          }
          return arguments[0].isNull(row)
              ? null
              : String.format(Locale.US, formats.getValue(arguments, row), values);
        };
    return RowKernels.writeBytesWithNulls(
        (arguments, row, output) ->
            ColumnValues.appendObject(
                output, DataType.VARCHAR, computeChecked(call, function, arguments, row)));
  }

  private static String checkFormat(String format) {
    if (LARGE_FORMAT_WIDTH.matcher(format).find()) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The format '%s' has a width or precision above 9999".formatted(format));
    }
    return format;
  }

  /** Text that is no URL has no parts, and only the query has keys. */
  private static @Nullable String findUrlPart(Column[] arguments, int row) {
    URI url;
    try {
      url = new URI(getText(arguments, 0, row));
    } catch (URISyntaxException _) {
      return null;
    }
    String query = url.getRawQuery();
    String part = getText(arguments, 1, row).toUpperCase(Locale.ROOT);
    if (arguments.length > 2 && !part.equals("QUERY")) {
      return null;
    }
    return switch (part) {
      case "PROTOCOL" -> url.getScheme();
      case "AUTHORITY" -> url.getRawAuthority();
      case "USERINFO" -> url.getRawUserInfo();
      case "HOST" -> url.getHost();
      case "PATH" -> url.getRawPath();
      case "FILE" -> query == null ? url.getRawPath() : url.getRawPath() + "?" + query;
      case "QUERY" ->
          query == null || arguments.length == 2
              ? query
              : findParameter(query, getText(arguments, 2, row) + "=");
      case "REF" -> url.getRawFragment();
      default -> null;
    };
  }

  private static @Nullable String findParameter(String query, String prefix) {
    return splitText(query, "&", -1).stream()
        .filter(parameter -> parameter.startsWith(prefix))
        .map(parameter -> parameter.substring(prefix.length()))
        .findFirst()
        .orElse(null);
  }
}
