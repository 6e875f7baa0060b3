package dev.keelson.execution.expression.function.trino;

import com.google.common.base.Strings;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.expression.function.kernel.ArgumentCache;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.spi.function.Release;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Parses one text by a {@link TimePattern}. A partial date defaults to 2000-01-01, and a missing
 * one to 1970-01-01.
 */
final class TimePatternParser {
  private static final LocalDate DEFAULT_DATE = LocalDate.of(2000, 1, 1);
  private static final int DEFAULT_FIRST_TWO_DIGIT_YEAR = 1970;
  private static final int MAX_DIGIT_COUNT = 9;

  private final String text;
  private final int firstTwoDigitYear;
  private final Map<ChronoField, Integer> values = new TreeMap<>(Comparator.reverseOrder());
  private int offset;

  private TimePatternParser(String text, int firstTwoDigitYear) {
    this.firstTwoDigitYear = firstTwoDigitYear;
    this.text = text;
  }

  /**
   * The arguments are the text, its zone, optionally the first year that two digits can stand for,
   * the pattern and its syntax.
   */
  static Kernel bindParser(CallSignature call) {
    ArgumentCache<ZoneId> zones = new ArgumentCache<>(call, 1, TimeZones::parseZone);
    ArgumentCache<TimePattern> patterns = TimePattern.bindPattern(call);
    boolean hasFirstYear = call.getArgumentCount() == 5 && !call.isBefore(Release.FIFTH);
    return RowKernels.computeLongs(
        (arguments, row) ->
            TimeZones.toFirstInstant(
                new TimePatternParser(
                        RowKernels.getString(arguments[0], row),
                        hasFirstYear
                            ? Math.toIntExact(RowKernels.getLong(arguments[2], row))
                            : DEFAULT_FIRST_TWO_DIGIT_YEAR)
                    .parseMicros(patterns.getValue(arguments, row).elements()),
                zones.getValue(arguments, row)));
  }

  private long parseMicros(List<TimePattern.Element> elements) {
    for (int index = 0; index < elements.size(); index++) {
      boolean precedesNumber =
          index + 1 < elements.size()
              && elements.get(index + 1).field() != null
              && !elements.get(index + 1).isName();
      parseElement(elements.get(index), precedesNumber);
    }
    requireMatch(offset == text.length());
    LocalDateTime time =
        (values.keySet().stream().anyMatch(ChronoField::isDateBased)
                ? DEFAULT_DATE
                : LocalDate.EPOCH)
            .atStartOfDay();
    for (Map.Entry<ChronoField, Integer> value : values.entrySet()) {
      time = time.with(value.getKey(), value.getValue());
    }
    return ColumnValues.encodeLong(DataType.TIMESTAMP, time);
  }

  private void parseElement(TimePattern.Element element, boolean precedesNumber) {
    if (element.field() == null) {
      requireMatch(acceptText(element.literal()));
      return;
    }
    if (!(element.field() instanceof ChronoField field)
        || field == ChronoField.DAY_OF_WEEK
        || field == ChronoField.OFFSET_SECONDS) {
      throw TimePattern.createUnsupportedError("Parsing the field " + element.field());
    }
    if (element.isName()) {
      values.put(field, parseName(field));
    } else if (element.isYear()) {
      values.put(field, parseYear(element.width(), element.isMySql() || precedesNumber));
    } else if (field == ChronoField.MILLI_OF_SECOND) {
      values.put(
          field,
          Integer.parseInt(
              Strings.padEnd(
                      readDigits(element.isMySql() ? MAX_DIGIT_COUNT : element.width()), 3, '0')
                  .substring(0, 3)));
    } else {
      values.put(
          field,
          Integer.parseInt(
              readDigits(
                  Math.clamp(
                      element.width(),
                      field == ChronoField.DAY_OF_YEAR ? 3 : 2,
                      MAX_DIGIT_COUNT))));
    }
  }

  private int parseYear(int width, boolean hasFixedWidth) {
    int start = offset;
    if (!(width == 2 && hasFixedWidth) && !acceptText("-")) {
      var _ = acceptText("+");
    }
    int digitCount =
        readDigits(hasFixedWidth ? Math.min(width, MAX_DIGIT_COUNT) : MAX_DIGIT_COUNT).length();
    int year = Integer.parseInt(text, start, offset, 10);
    requireMatch(width != 2 || !hasFixedWidth || digitCount == 2);
    return width == 2 && digitCount == 2 && offset - start == 2
        ? firstTwoDigitYear + Math.floorMod(year - firstTwoDigitYear, 100)
        : year;
  }

  private int parseName(ChronoField field) {
    int value = (int) field.range().getMinimum();
    while (!acceptText(TimePattern.getName(field, value, true))
        && !acceptText(TimePattern.getName(field, value, false))) {
      requireMatch(++value <= field.range().getMaximum());
    }
    return value;
  }

  private String readDigits(int maxCount) {
    int start = offset;
    while (offset < text.length()
        && offset - start < maxCount
        && text.charAt(offset) >= '0'
        && text.charAt(offset) <= '9') {
      offset++;
    }
    requireMatch(offset > start);
    return text.substring(start, offset);
  }

  private boolean acceptText(String expected) {
    boolean isMatch = text.regionMatches(true, offset, expected, 0, expected.length());
    offset += isMatch ? expected.length() : 0;
    return isMatch;
  }

  private void requireMatch(boolean isMatch) {
    if (!isMatch) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "'%.100s' does not match the date pattern at character %d".formatted(text, offset + 1));
    }
  }
}
