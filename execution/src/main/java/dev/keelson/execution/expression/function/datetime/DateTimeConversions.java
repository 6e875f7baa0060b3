package dev.keelson.execution.expression.function.datetime;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.arithmetic.DateTimeArithmetic;
import dev.keelson.execution.expression.function.cast.CastFunctions;
import dev.keelson.execution.expression.function.kernel.ArgumentCache;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.TimeUnit;
import dev.keelson.execution.expression.function.kernel.Types;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.Release;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The functions that convert timestamps to and from text, numbers and other time zones. */
public final class DateTimeConversions {
  /**
   * PostgreSQL reads these names as standard time. In Java and Spark they have daylight saving
   * time.
   */
  private static final Map<String, ZoneOffset> OFFSETS_BY_ABBREVIATION =
      Map.of(
          "WET",
          ZoneOffset.UTC,
          "CET",
          ZoneOffset.ofHours(1),
          "MET",
          ZoneOffset.ofHours(1),
          "EET",
          ZoneOffset.ofHours(2));

  private static final ZoneId SESSION_ZONE = ZoneId.of("UTC");

  private DateTimeConversions() {}

  public static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.function()) {
      case DATE_FORMAT -> bindFormatter(call, DateTimeFormats::compileJavaPattern);
      case TO_CHAR -> bindFormatter(call, DateTimeFormats::compileEither);
      case TO_CHAR_V0 -> bindFormatter(call, DateTimeFormats::compileAsFirstRelease);
      case TO_TIMESTAMP_V0 -> bindParser(call);
      case DAYNAME -> bindFixedFormatter(call, "EEE");
      case MONTHNAME -> bindFixedFormatter(call, "MMM");
      case DAYNAME_V1 -> bindFixedFormatter(call, "EEEE");
      case MONTHNAME_V1 -> bindFixedFormatter(call, "MMMM");
      case TO_DATE, TO_TIMESTAMP -> bindParser(call);
      case MAKE_DATE ->
          call.bindLongs(
              "iii",
              (arguments, row) -> ColumnValues.encodeLong(DataType.DATE, getDate(arguments, row)));
      case MAKE_TIMESTAMP -> bindMakeTimestamp(call);
      case UNIX_SECONDS -> bindToEpoch(call, TimeUnit.SECOND);
      case UNIX_MILLIS -> bindToEpoch(call, TimeUnit.MILLISECOND);
      case UNIX_MICROS -> bindToEpoch(call, TimeUnit.MICROSECOND);
      case TIMESTAMP_SECONDS -> bindFromEpoch(call, TimeUnit.SECOND);
      case TIMESTAMP_MILLIS -> bindFromEpoch(call, TimeUnit.MILLISECOND);
      case TIMESTAMP_MICROS -> bindFromEpoch(call, TimeUnit.MICROSECOND);
      case TIMEZONE ->
          call.getKind(1) == TypeKind.TIMESTAMP_TZ
              ? bindZoneShift(call, "st", -1, 0)
              : bindZoneShift(call, "st", 0, -1);
      case FROM_UTC_TIMESTAMP -> bindZoneShift(call, "ts", -1, 1);
      case TO_UTC_TIMESTAMP, TO_UTC_TIMESTAMP_V1 -> bindZoneShift(call, "ts", 1, -1);
      case CONVERT_TIMEZONE, CONVERT_TIMEZONE_V1 -> bindZoneShift(call, "sst", 0, 1);
      default -> null;
    };
  }

  private static long getMicros(
      CallSignature call, Column[] arguments, int argumentIndex, int row) {
    return Math.multiplyExact(
        RowKernels.getLong(arguments[argumentIndex], row),
        DateTimeArithmetic.getMicroScale(call.getType(argumentIndex)));
  }

  private static ZonedDateTime toDateTime(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).atZone(SESSION_ZONE);
  }

  private static Kernel bindFormatter(
      CallSignature call, Function<String, DateTimeFormatter> compiler) {
    ArgumentCache<DateTimeFormatter> formatters = createFormatterCache(call, compiler);
    boolean hasDate = call.getKind(0) != TypeKind.TIME;
    DigitFormat digits =
        hasDate
                && call.function() == BuiltInScalar.DATE_FORMAT
                && call.findConstant(1) instanceof BytesColumn pattern
            ? DigitFormat.compileFormat(pattern.getString(0))
            : null;
    Kernel rowKernel =
        call.bindBytes(
            "ts",
            (arguments, row, output) -> {
              long micros = getMicros(call, arguments, 0, row);
              if (digits == null || !digits.tryAppend(micros, output)) {
                output.appendString(
                    formatters
                        .getValue(arguments, row)
                        .format(hasDate ? toDateTime(micros) : toDateTime(micros).toLocalTime()));
              }
            });
    if (digits == null || call.getKind(0) == TypeKind.DATE) {
      return rowKernel;
    }
    return (arguments, rowCount) -> {
      Column texts = digits.tryFormatNearbyTimes((LongColumn) arguments[0]);
      return texts == null ? rowKernel.computeColumn(arguments, rowCount) : texts;
    };
  }

  private static ArgumentCache<DateTimeFormatter> createFormatterCache(
      CallSignature call, Function<String, DateTimeFormatter> compiler) {
    return new ArgumentCache<>(
        call,
        1,
        pattern -> {
          boolean isJavaPattern =
              call.function() == BuiltInScalar.DATE_FORMAT
                  || DateTimeFormats.isJavaPattern(pattern);
          if (isJavaPattern && !call.isBefore(Release.FOURTH)) {
            ForeignPatterns.checkPattern(pattern);
          }
          return compiler.apply(pattern);
        });
  }

  private static Kernel bindFixedFormatter(CallSignature call, String pattern) {
    DateTimeFormatter formatter = DateTimeFormats.compileJavaPattern(pattern);
    return call.bindBytes(
        "t",
        (arguments, row, output) ->
            output.appendString(formatter.format(toDateTime(getMicros(call, arguments, 0, row)))));
  }

  private static Kernel bindParser(CallSignature call) {
    if (call.getArgumentCount() == 1) {
      return Types.isNumeric(call.getType(0)) && Types.isTimestamp(call.resultType())
          ? bindFromEpoch(call, TimeUnit.SECOND)
          : CastFunctions.bindRoundingCast(call);
    }
    ArgumentCache<DateTimeFormatter> formatters =
        createFormatterCache(
            call,
            call.function() == BuiltInScalar.TO_TIMESTAMP_V0
                ? DateTimeFormats::compileAsFirstRelease
                : DateTimeFormats::compileParser);
    TypeKind kind = call.resultType().kind();
    if (kind == TypeKind.DATE && !call.isBefore(Release.THIRD)) {
      return call.bindLongs(
          "ss",
          (arguments, row) ->
              DateTimeFormats.parseDate(
                  formatters.getValue(arguments, row), RowKernels.getString(arguments[0], row)));
    }
    return call.bindLongs(
        "ss",
        (arguments, row) ->
            DateTimeArithmetic.fromMicros(
                DateTimeFormats.parseTimestamp(
                    formatters.getValue(arguments, row),
                    RowKernels.getString(arguments[0], row),
                    !call.isBefore(Release.THIRD)),
                kind));
  }

  private static LocalDate getDate(Column[] arguments, int row) {
    int year = getInt(arguments[0], row);
    if (year == 0) {
      throw new DateTimeException("The year is 0; expected -1 for 1 BC");
    }
    return LocalDate.of(
        year < 0 ? year + 1 : year, getInt(arguments[1], row), getInt(arguments[2], row));
  }

  private static int getInt(Column column, int row) {
    return Math.toIntExact(RowKernels.getLong(column, row));
  }

  private static Kernel bindMakeTimestamp(CallSignature call) {
    call.checkArguments("iiiiin");
    Kernel toMicros = CastFunctions.bindCast(call.getType(5), DataType.ofDecimal(8, 6));
    Kernel kernel =
        RowKernels.computeLongs(
            (arguments, row) -> {
              long micros = RowKernels.getLong(arguments[5], row);
              ChronoField.SECOND_OF_MINUTE.checkValidValue(
                  Math.floorDiv(micros, TimeUnit.MICROS_PER_SECOND));
              LocalDateTime minute =
                  getDate(arguments, row)
                      .atTime(getInt(arguments[3], row), getInt(arguments[4], row));
              return Math.addExact(ColumnValues.encodeLong(DataType.TIMESTAMP, minute), micros);
            });
    return (arguments, rowCount) -> {
      Column[] converted = arguments.clone();
      converted[5] = toMicros.computeColumn(new Column[] {arguments[5]}, rowCount);
      return kernel.computeColumn(converted, rowCount);
    };
  }

  private static Kernel bindToEpoch(CallSignature call, TimeUnit unit) {
    return call.bindLongs(
        "t",
        (arguments, row) ->
            Math.floorDiv(getMicros(call, arguments, 0, row), unit.getMicroCount()));
  }

  private static Kernel bindFromEpoch(CallSignature call, TimeUnit unit) {
    call.checkArguments("n");
    // The unscaled value of a DECIMAL with this scale is a number of microseconds.
    int scale = String.valueOf(unit.getMicroCount()).length() - 1;
    return CastFunctions.bindCast(
        call.getType(0), DataType.ofDecimal(DataType.MAX_LONG_DECIMAL_PRECISION, scale));
  }

  /**
   * Converts a time of day from one zone to another. An index of -1 stands for UTC. A time in a gap
   * is taken as standard time. In an overlap, Spark's functions choose the earlier instant, and
   * PostgreSQL's the later one.
   */
  private static Kernel bindZoneShift(
      CallSignature call, String pattern, int sourceIndex, int targetIndex) {
    ArgumentCache<ZoneId> sources =
        sourceIndex < 0
            ? null
            : new ArgumentCache<>(call, sourceIndex, name -> parseZone(call, name));
    ArgumentCache<ZoneId> targets =
        targetIndex < 0
            ? null
            : new ArgumentCache<>(call, targetIndex, name -> parseZone(call, name));
    int valueIndex = pattern.indexOf('t');
    boolean prefersEarlier =
        call.function() == BuiltInScalar.TO_UTC_TIMESTAMP
            || call.function() == BuiltInScalar.CONVERT_TIMEZONE;
    return call.bindLongs(
        pattern,
        (arguments, row) -> {
          long micros = getMicros(call, arguments, valueIndex, row);
          ZoneId source = sources == null ? ZoneOffset.UTC : sources.getValue(arguments, row);
          ZoneId target = targets == null ? ZoneOffset.UTC : targets.getValue(arguments, row);
          long utcMicros = sources == null ? micros : convertToUtc(micros, source, prefersEarlier);
          Instant instant =
              Instant.ofEpochSecond(Math.floorDiv(utcMicros, TimeUnit.MICROS_PER_SECOND));
          return Math.addExact(
              utcMicros,
              target.getRules().getOffset(instant).getTotalSeconds() * TimeUnit.MICROS_PER_SECOND);
        });
  }

  private static long convertToUtc(long localMicros, ZoneId zone, boolean prefersEarlier) {
    ZonedDateTime earlier = toDateTime(localMicros).toLocalDateTime().atZone(zone);
    return ColumnValues.encodeLong(
        DataType.TIMESTAMP_TZ,
        (prefersEarlier ? earlier : earlier.withLaterOffsetAtOverlap()).toInstant());
  }

  /** Delays loading the zone names until a call needs one. */
  private static final class ZoneIds {
    static final Map<String, String> BY_UPPER_CASE_NAME =
        ZoneId.getAvailableZoneIds().stream()
            .collect(Collectors.toUnmodifiableMap(id -> id.toUpperCase(Locale.ROOT), id -> id));
  }

  /** Returns the zone {@code name}, unless it is invalid or its meaning depends on the function. */
  public static Optional<ZoneId> findZone(String name) {
    String upperCaseName = name.toUpperCase(Locale.ROOT);
    try {
      return Optional.of(getZone(upperCaseName))
          .filter(
              zone ->
                  !OFFSETS_BY_ABBREVIATION.containsKey(upperCaseName)
                      || zone.normalized().equals(OFFSETS_BY_ABBREVIATION.get(upperCaseName)));
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }

  private static ZoneId getZone(String upperCaseName) {
    return ZoneId.of(ZoneIds.BY_UPPER_CASE_NAME.getOrDefault(upperCaseName, upperCaseName));
  }

  private static ZoneId parseZone(CallSignature call, String name) {
    String upperCaseName = name.toUpperCase(Locale.ROOT);
    ZoneOffset offset = OFFSETS_BY_ABBREVIATION.get(upperCaseName);
    if (offset != null
        && call.function() == BuiltInScalar.TIMEZONE
        && !call.isBefore(Release.THIRD)) {
      return offset;
    }
    try {
      return getZone(upperCaseName);
    } catch (DateTimeException e) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The time zone is '%s'; expected a name such as Europe/Warsaw or an offset such as +01:00"
              .formatted(name),
          e);
    }
  }
}
