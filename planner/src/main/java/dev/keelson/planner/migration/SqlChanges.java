package dev.keelson.planner.migration;

import static dev.keelson.planner.migration.CallMatchers.matchAggregate;
import static dev.keelson.planner.migration.CallMatchers.matchArgument;
import static dev.keelson.planner.migration.CallMatchers.matchArgumentType;
import static dev.keelson.planner.migration.CallMatchers.matchFunction;
import static dev.keelson.planner.migration.CallMatchers.matchNumber;
import static dev.keelson.planner.migration.CallMatchers.matchText;
import static dev.keelson.planner.migration.CallMatchers.matchType;
import static dev.keelson.planner.migration.MeaningChange.declareForAggregates;
import static dev.keelson.planner.migration.MeaningChange.declareForCalls;

import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.expression.function.datetime.DateTimeFormats;
import dev.keelson.execution.expression.function.datetime.ForeignPatterns;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.Release;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The changes to the results and types of functions, oldest first. */
final class SqlChanges {
  static final List<MeaningChange> CHANGES =
      List.of(
          declareForCalls(
              "round-ties",
              Release.SECOND,
              "ROUND(x, 0) of a floating-point tie gives the even neighbor, as ROUND(x) does",
              matchFunction(BuiltInScalar.ROUND)
                  .and(matchType(TypeKind.REAL, TypeKind.DOUBLE))
                  .and(matchNumber(1, digitCount -> digitCount == 0))),
          declareForCalls(
              "to-char-names",
              Release.SECOND,
              "TO_CHAR writes a name in the letter case of its token, and SSSS is the second of the day",
              matchFunction(BuiltInScalar.TO_CHAR)
                  .and(matchText(1, "MON|DAY|DY|mon|day|dy|[ap]m|(?i:SSSS)"))),
          declareForCalls(
              "two-digit-years",
              Release.SECOND,
              "YY in a template is a year from 1970 to 2069",
              matchFunction(BuiltInScalar.TO_DATE, BuiltInScalar.TO_TIMESTAMP)
                  .and(matchText(1, "(?i)(?<!Y)YY(?!Y)"))),
          declareForCalls(
              "day-names",
              Release.SECOND,
              "DAYNAME and MONTHNAME give three letters",
              matchFunction(BuiltInScalar.DAYNAME, BuiltInScalar.MONTHNAME)),
          declareForCalls(
              "years-bc",
              Release.SECOND,
              "Years before 1 have no year 0",
              matchFunction(
                      BuiltInScalar.YEAR, BuiltInScalar.MAKE_DATE, BuiltInScalar.MAKE_TIMESTAMP)
                  .or(
                      matchFunction(BuiltInScalar.EXTRACT, BuiltInScalar.DATE_PART)
                          .and(matchText(0, "(?i)^(YEAR|ISOYEAR|CENTURY|MILLENNIUM)")))),
          declareForCalls(
              "ambiguous-local-times",
              Release.SECOND,
              "A local time in a repeated hour is the earlier instant",
              matchFunction(BuiltInScalar.TO_UTC_TIMESTAMP, BuiltInScalar.CONVERT_TIMEZONE)),
          declareForCalls(
              "interval-fractions",
              Release.SECOND,
              "A quotient of an interval is rounded, and a fraction of a month or of a DATE is an error",
              SqlChanges::mayHaveIntervalFraction),
          declareForCalls(
              "decimal-buckets",
              Release.SECOND,
              "WIDTH_BUCKET of exact numbers no longer converts them to DOUBLE",
              matchFunction(BuiltInScalar.WIDTH_BUCKET)),
          declareForCalls(
              "power-special-cases",
              Release.SECOND,
              "POWER of NaN and of infinities follows PostgreSQL",
              matchFunction(BuiltInScalar.POWER)),
          declareForCalls(
              "shift-distances",
              Release.SECOND,
              "A shift by more bits than its type has is an error",
              matchFunction(BuiltInScalar.SHIFTLEFT, BuiltInScalar.SHIFTRIGHT)),
          declareForCalls(
              "locate-start",
              Release.SECOND,
              "LOCATE from a position below 1 gives 0",
              matchFunction(BuiltInScalar.LOCATE).and(matchNumber(2, start -> start < 1))),
          declareForCalls(
              "character-classes",
              Release.SECOND,
              "[[:digit:]] and its relatives are character classes",
              FirstReleaseFunctions.IS_REGEX_CALL.and(
                  matchText(1, FirstReleaseFunctions.POSIX_CLASS))),
          declareForCalls(
              "array-edge-cases",
              Release.SECOND,
              "ARRAY_POSITION and ARRAY_REMOVE find NULL, STRING_TO_ARRAY of '' is empty, and SEQUENCE can descend",
              matchFunction(
                  BuiltInScalar.ARRAY_POSITION,
                  BuiltInScalar.ARRAY_REMOVE,
                  BuiltInScalar.STRING_TO_ARRAY,
                  BuiltInScalar.SEQUENCE)),
          declareForCalls(
              "text-to-time",
              Release.THIRD,
              "Text with an offset or with over six fractional digits can give another time or date",
              matchFunction(BuiltInScalar.CAST, BuiltInScalar.TRY_CAST)
                  .and(call -> hasConversion(call, SqlChanges::isTextToTime))),
          declareForCalls(
              "implicit-conversions",
              Release.THIRD,
              "An implicit conversion fails if it would drop digits",
              matchFunction(BuiltInScalar.EXACT_CAST, BuiltInScalar.TRY_EXACT_CAST)
                  .and(call -> hasConversion(call, SqlChanges::mayDropDigits))),
          declareForCalls(
              "parsed-zones",
              Release.THIRD,
              "With a zone in the template, TO_DATE gives the written date, and TO_TIMESTAMP respects a named standard time",
              matchFunction(BuiltInScalar.TO_DATE, BuiltInScalar.TO_TIMESTAMP)
                  .and(matchText(1, "[VXZvxz]|(?<!M)O|of"))),
          declareForCalls(
              "at-time-zone",
              Release.THIRD,
              "AT TIME ZONE no longer shifts an instant backward, and CET, MET, EET and WET have no summer time",
              matchFunction(BuiltInScalar.TIMEZONE, BuiltInScalar.AT_TIME_ZONE)),
          declareForCalls(
              "extracted-fields",
              Release.THIRD,
              "EXTRACT(DAYOFWEEK) counts from 1, and an interval that starts with HOUR has no days",
              matchFunction(BuiltInScalar.EXTRACT)
                  .and(matchText(0, "(?i)^DOW$"))
                  .or(
                      matchFunction(BuiltInScalar.EXTRACT, BuiltInScalar.DATE_PART)
                          .and(matchText(0, "(?i)^(HOUR|DAY)S?$"))
                          .and(matchArgument(1, matchType(TypeKind.INTERVAL_DAY))))),
          declareForCalls(
              "overlaps-null",
              Release.THIRD,
              "OVERLAPS of a period with a NULL start follows PostgreSQL",
              matchFunction(BuiltInScalar.OVERLAPS)),
          declareForCalls(
              "real-rounding",
              Release.THIRD,
              "ROUND and TRUNC of a REAL use its shortest decimal text",
              matchFunction(
                      BuiltInScalar.ROUND,
                      BuiltInScalar.BROUND,
                      BuiltInScalar.TRUNC,
                      BuiltInScalar.FLOOR,
                      BuiltInScalar.CEIL)
                  .and(matchArgument(0, matchType(TypeKind.REAL)))),
          declareForCalls(
              "last-bucket",
              Release.THIRD,
              "WIDTH_BUCKET keeps a value just below the upper bound in the last bucket",
              matchFunction(BuiltInScalar.WIDTH_BUCKET)),
          declareForCalls(
              "nanvl-null",
              Release.THIRD,
              "NANVL(x, NULL) is x unless x is NaN",
              matchFunction(BuiltInScalar.NANVL)),
          declareForCalls(
              "pattern-escapes",
              Release.THIRD,
              "An escaped letter in SIMILAR TO is a character class, and the ESCAPE of ILIKE keeps its letter case",
              matchFunction(BuiltInScalar.SIMILAR_TO)
                  .and(matchText(1, "\\\\"))
                  .or(
                      matchFunction(BuiltInScalar.SIMILAR_TO, BuiltInScalar.ILIKE)
                          .and(matchText(2, ".")))),
          declareForCalls(
              "empty-matches",
              Release.THIRD,
              "An empty match no longer occurs inside a supplementary character",
              matchFunction(BuiltInScalar.REGEXP_COUNT, BuiltInScalar.REGEXP_EXTRACT_ALL)),
          declareForCalls(
              "binary-overlay",
              Release.THIRD,
              "OVERLAY of a VARBINARY counts bytes",
              matchFunction(BuiltInScalar.OVERLAY).and(matchType(TypeKind.VARBINARY))),
          declareForCalls(
              "substring-index",
              Release.THIRD,
              "SUBSTRING_INDEX with a negative count searches from the end",
              matchFunction(BuiltInScalar.SUBSTRING_INDEX).and(matchNumber(2, count -> count < 0))),
          declareForCalls(
              "json-path-filters",
              Release.THIRD,
              "A JSON path with a filter or a method is an error",
              matchFunction(
                      BuiltInScalar.JSON_VALUE,
                      BuiltInScalar.JSON_QUERY,
                      BuiltInScalar.JSON_EXISTS,
                      BuiltInScalar.GET_JSON_OBJECT,
                      BuiltInScalar.JSON_ARRAY_LENGTH)
                  .and(matchText(1, "[?()<>=]"))),
          declareForAggregates(
              "floating-point-averages",
              Release.THIRD,
              "AVG of REAL and DOUBLE divides the exact sum, which can change the last digit",
              matchAggregate(BuiltInAggregate.AVG)
                  .and(matchArgumentType(TypeKind.REAL, TypeKind.DOUBLE))),
          declareForAggregates(
              "percentiles",
              Release.THIRD,
              "Percentiles respect their window frame, and their last digit can change",
              matchAggregate(
                  BuiltInAggregate.MEDIAN,
                  BuiltInAggregate.PERCENTILE_CONT,
                  BuiltInAggregate.PERCENTILE_DISC)),
          declareForAggregates(
              "decimal-statistics",
              Release.THIRD,
              "The last digit of a variance or another statistic of a wide DECIMAL can change",
              matchArgumentType(TypeKind.DECIMAL)
                  .and(
                      call ->
                          AggregateFunctions.isStatistic(
                              BuiltInAggregate.getFunction(call.getFunction())))),
          declareForAggregates(
              "nested-value-order",
              Release.THIRD,
              "ARRAY_AGG, ANY_VALUE, MAX_BY and MIN_BY compare nested values in SQL order",
              matchAggregate(
                      BuiltInAggregate.ARRAY_AGG,
                      BuiltInAggregate.ANY_VALUE,
                      BuiltInAggregate.MODE,
                      BuiltInAggregate.MAX_BY,
                      BuiltInAggregate.MIN_BY,
                      BuiltInAggregate.MAX_BY_LONG,
                      BuiltInAggregate.MIN_BY_LONG)
                  .and(matchArgumentType(TypeKind.ARRAY, TypeKind.MAP, TypeKind.ROW))),
          declareForAggregates(
              "month-frames",
              Release.THIRD,
              "A RANGE frame in months has all of its rows near a month's end",
              call ->
                  Stream.of(call.getFrameStart(), call.getFrameEnd())
                      .filter(FrameBound::hasOffset)
                      .map(FrameBound::getOffset)
                      .anyMatch(matchType(TypeKind.INTERVAL_MONTH))),
          declareForCalls(
              "foreign-date-patterns",
              Release.FOURTH,
              "A Java date pattern with a token of another dialect, such as YYYY, DD or %m, is an error",
              matchFunction(BuiltInScalar.DATE_FORMAT)
                  .and(matchText(1, SqlChanges::hasForeignToken))
                  .or(
                      matchFunction(
                              BuiltInScalar.TO_CHAR,
                              BuiltInScalar.TO_DATE,
                              BuiltInScalar.TO_TIMESTAMP)
                          .and(
                              matchText(
                                  1,
                                  text ->
                                      DateTimeFormats.isJavaPattern(text)
                                          && hasForeignToken(text))))),
          declareForCalls(
              "array-slice-negative",
              Release.FOURTH,
              "ARRAY_SLICE counts a negative index from the end",
              matchFunction(BuiltInScalar.ARRAY_SLICE)
                  .and(matchNumber(1, first -> first < 0).or(matchNumber(2, last -> last < 0)))),
          declareForCalls(
              "slice-bounds",
              Release.FOURTH,
              "SLICE with the start 0 or a negative length is an error",
              matchFunction(BuiltInScalar.SLICE)
                  .and(
                      matchNumber(1, start -> start == 0)
                          .or(matchNumber(2, length -> length < 0)))),
          declareForCalls(
              "hex-negative",
              Release.FOURTH,
              "HEX of a negative integer has 16 digits",
              matchFunction(BuiltInScalar.HEX)
                  .and(
                      matchArgument(
                          0, matchType(TypeKind.TINYINT, TypeKind.SMALLINT, TypeKind.INTEGER)))),
          declareForCalls(
              "character-sets",
              Release.FOURTH,
              "ENCODE and DECODE fail instead of replacing a character",
              matchFunction(BuiltInScalar.ENCODE)
                  .and(matchText(1, "(?i)ASCII|8859"))
                  .or(matchFunction(BuiltInScalar.DECODE).and(matchText(1, "(?i)ASCII|UTF")))),
          declareForCalls(
              "months-between-seconds",
              Release.FOURTH,
              "MONTHS_BETWEEN ignores the fractions of seconds",
              matchFunction(BuiltInScalar.MONTHS_BETWEEN)
                  .and(
                      call ->
                          !Expressions.getArguments(call).stream()
                              .allMatch(matchType(TypeKind.DATE)))),
          declareForCalls(
              "url-keys",
              Release.FOURTH,
              "PARSE_URL with a key gives NULL for every part other than QUERY",
              matchFunction(BuiltInScalar.PARSE_URL)
                  .and(matchArgument(2, _ -> true))
                  .and(matchText(1, part -> !part.equalsIgnoreCase("QUERY")))),
          declareForCalls(
              "concat-arrays",
              Release.FOURTH,
              "CONCAT of arrays is an array instead of their joined text",
              matchFunction(BuiltInScalar.CONCAT)
                  .and(
                      call ->
                          Expressions.getArguments(call).stream()
                                  .anyMatch(matchType(TypeKind.ARRAY))
                              && Expressions.getArguments(call).stream()
                                  .allMatch(matchType(TypeKind.ARRAY).or(Expressions::isNull)))),
          declareForCalls(
              "trino-word-boundaries",
              Release.FIFTH,
              "In Trino's dialect, a word boundary takes the superscripts 1 to 3 and the fractions of Latin-1 as parts of a word",
              matchFunction(BuiltInScalar.TRINO_REGEXP).and(matchText(1, "\\\\[bB]"))),
          declareForCalls(
                  "trino-decimal-casts",
                  Release.FIFTH,
                  "In Trino's dialect, a decimal with over 15 digits can give another last digit as a double, and one with over 7 as a real",
                  SqlChanges::isTrinoDecimalCast)
              .includeJobs(FoldedConstants::hasConvertedDecimal),
          declareForCalls(
                  "trino-two-digit-years",
                  Release.FIFTH,
                  "In Trino's dialect, yy in parse_datetime is a year from 80 years before the submission to 19 years after it, instead of 1970 to 2069",
                  matchFunction(BuiltInScalar.PATTERN_PARSE).and(matchArgument(4, _ -> true)))
              .includeJobs(FoldedConstants::hasTwoDigitYear));

  private SqlChanges() {}

  static boolean isTrinoDecimalCast(Expression call) {
    return matchFunction(BuiltInScalar.IEEE_MATH).and(matchText(0, "^decimal$")).test(call);
  }

  private static boolean hasForeignToken(String pattern) {
    return ForeignPatterns.findForeignToken(pattern).isPresent();
  }

  private static boolean mayHaveIntervalFraction(Expression call) {
    Predicate<Expression> mayHavePartOfDay =
        matchType(TypeKind.INTERVAL_DAY)
            .and(
                interval ->
                    !interval.hasLiteral()
                        || interval.getLiteral().getLongValue() % TimeUnit.DAYS.toMicros(1) != 0);
    return switch (BuiltInScalar.getFunction(call.getCall())) {
      case ADD, SUBTRACT ->
          matchType(TypeKind.DATE).test(call)
              && Expressions.getArguments(call).stream().anyMatch(mayHavePartOfDay);
      case MULTIPLY -> matchType(TypeKind.INTERVAL_MONTH).test(call);
      case DIVIDE -> matchType(TypeKind.INTERVAL_MONTH, TypeKind.INTERVAL_DAY).test(call);
      default -> false;
    };
  }

  private static boolean hasConversion(
      Expression cast, BiPredicate<TypeKind, TypeKind> isSelected) {
    return hasConversion(cast.getCall().getArguments(0).getType(), cast.getType(), isSelected);
  }

  private static boolean hasConversion(
      TypeDescriptor source, TypeDescriptor target, BiPredicate<TypeKind, TypeKind> isSelected) {
    return isSelected.test(Expressions.getTypeKind(source), Expressions.getTypeKind(target))
        || IntStream.range(0, Math.min(source.getFieldsCount(), target.getFieldsCount()))
            .anyMatch(
                index ->
                    hasConversion(
                        source.getFields(index).getType(),
                        target.getFields(index).getType(),
                        isSelected));
  }

  private static boolean isTextToTime(TypeKind source, TypeKind target) {
    return source == TypeKind.VARCHAR
        && List.of(TypeKind.TIME, TypeKind.TIMESTAMP, TypeKind.TIMESTAMP_TZ).contains(target);
  }

  private static boolean mayDropDigits(TypeKind source, TypeKind target) {
    return switch (source) {
      case VARCHAR ->
          isTextToTime(source, target) || target == TypeKind.REAL || target == TypeKind.DOUBLE;
      case REAL, DOUBLE -> target == TypeKind.DECIMAL;
      case DECIMAL -> target == TypeKind.REAL;
      default -> false;
    };
  }
}
