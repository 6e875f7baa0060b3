package dev.keelson.execution.expression.function.datetime;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.arithmetic.Arithmetic;
import dev.keelson.execution.expression.function.arithmetic.DateTimeArithmetic;
import dev.keelson.execution.expression.function.arithmetic.IntegerArithmeticKernel;
import dev.keelson.execution.expression.function.cast.CastFunctions;
import dev.keelson.execution.expression.function.kernel.ArenaKernel;
import dev.keelson.execution.expression.function.kernel.ArgumentCache;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.LongArrays;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.TimeUnit;
import dev.keelson.execution.expression.function.kernel.Types;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAdjusters;
import java.util.Locale;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Functions of dates, times and timestamps. */
public final class DateTimeFunctions {
  private DateTimeFunctions() {}

  public static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.function()) {
      case EXTRACT, DATE_PART -> bindField(call, "sa", call.getConstantString(0));
      case YEAR,
          QUARTER,
          MONTH,
          WEEK,
          DAY,
          DAYOFMONTH,
          DAYOFYEAR,
          DAYOFWEEK,
          HOUR,
          MINUTE,
          SECOND ->
          bindField(call, "a", call.getFunctionName());
      case TIMESTAMPDIFF -> bindDifference(call);
      case TIMESTAMPADD -> bindAddition(call);
      case DATE_BIN -> bindBinning(call);
      case DATE_ADD -> bindDateShift(call, TimeUnit.DAY, 1);
      case DATE_SUB -> bindDateShift(call, TimeUnit.DAY, -1);
      case ADD_MONTHS -> bindDateShift(call, TimeUnit.MONTH, 1);
      case LAST_DAY ->
          CastFunctions.castArguments(
              call, DataType.DATE, RowKernels.mapLongs(DateTimeFunctions::findLastDay));

      case MONTHS_BETWEEN -> bindMonthsBetween(call);
      case NEXT_DAY -> bindNextDay(call);
      case DATE_TRUNC -> bindRounding(call, false);
      default -> null;
    };
  }

  /** Binds a call with a unit and a timestamp, in either order. */
  public static Kernel bindRounding(CallSignature call, boolean isCeiling) {
    int valueIndex = Types.isDateTime(call.getType(0)) ? 0 : 1;
    call.checkArguments(valueIndex == 0 ? "ts" : "st");
    TimeUnit unit = TimeUnit.parseUnit(call.getConstantString(1 - valueIndex));
    long scale = DateTimeArithmetic.getMicroScale(call.getType(valueIndex));
    TypeKind resultKind = call.resultType().kind();
    return RowKernels.computeLongs(
        (arguments, rowIndex) -> {
          long micros =
              Math.multiplyExact(RowKernels.getLong(arguments[valueIndex], rowIndex), scale);
          long floor = unit.truncateTimestamp(micros);
          return DateTimeArithmetic.fromMicros(
              isCeiling && floor != micros ? unit.addUnits(floor, 1) : floor, resultKind);
        });
  }

  /**
   * Binds {@code date_bin(stride, timestamp, origin)}, which rounds down to a multiple of the
   * stride.
   */
  private static Kernel bindBinning(CallSignature call) {
    call.checkArguments("att");
    if (call.getKind(0) != TypeKind.INTERVAL_DAY
        || call.getKind(1) == TypeKind.DATE
        || call.getKind(1) != call.getKind(2)) {
      throw call.createUnsupportedError();
    }
    return RowKernels.computeLongs(
        (arguments, rowIndex) -> {
          long strideMicros = RowKernels.getLong(arguments[0], rowIndex);
          if (strideMicros <= 0) {
            throw new KeelsonException(
                ErrorCode.INVALID_ARGUMENT,
                "The stride of DATE_BIN is %d microseconds; expected more than 0"
                    .formatted(strideMicros));
          }
          long micros = RowKernels.getLong(arguments[1], rowIndex);
          return micros
              - Math.floorMod(micros - RowKernels.getLong(arguments[2], rowIndex), strideMicros);
        });
  }

  private static long findLastDay(long days) {
    LocalDate date = LocalDate.ofEpochDay(days);
    return date.withDayOfMonth(date.lengthOfMonth()).toEpochDay();
  }

  private static Kernel bindDateShift(CallSignature call, TimeUnit unit, long sign) {
    call.checkArguments("ti");
    long scale = DateTimeArithmetic.getMicroScale(call.getType(0));
    return RowKernels.mapLongPairs(
        (value, count) ->
            DateTimeArithmetic.fromMicros(
                unit.addUnits(Math.multiplyExact(value, scale), Math.multiplyExact(count, sign)),
                TypeKind.DATE));
  }

  private static Kernel bindField(CallSignature call, String pattern, String field) {
    call.checkArguments(pattern);
    DataType type = call.argumentTypes().getLast();
    if (call.resultType().kind() != TypeKind.DECIMAL) {
      return call.narrowResult(bindIntegerField(field, type));
    }
    // The stored value of a field with a fraction is a number of microseconds.
    LongUnaryOperator microseconds = DateTimeFields.findExtractor("MICROSECOND", type);
    long scale = type.kind() == TypeKind.DATE ? TimeUnit.MICROS_PER_DAY : 1;
    return RowKernels.mapLongs(
        field.equalsIgnoreCase("EPOCH") ? value -> Math.multiplyExact(value, scale) : microseconds);
  }

  private static Kernel bindIntegerField(String field, DataType type) {
    boolean isTimestamp = type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMP_TZ;
    if (isTimestamp && DateTimeFields.isDateField(field)) {
      return RowKernels.chainKernels(
          (ArenaKernel) CastFunctions::convertTimestampsToDates,
          new DayTableKernel(bindIntegerField(field, DataType.DATE), 0));
    }
    Kernel timeKernel = isTimestamp ? DateTimeFields.findTimeOfDayKernel(field) : null;
    return timeKernel != null
        ? timeKernel
        : RowKernels.mapLongs(DateTimeFields.findExtractor(field, type));
  }

  private static Kernel bindMonthsBetween(CallSignature call) {
    call.checkArguments("tt");
    return CastFunctions.castArguments(
        call, DataType.TIMESTAMP, RowKernels.mapLongPairs(DateTimeFunctions::countMonths));
  }

  /**
   * As in Spark, a partial month has 31 days, only whole seconds count, and the result has eight
   * fractional digits.
   */
  private static long countMonths(long endMicros, long startMicros) {
    LocalDate end = TimeUnit.toDate(endMicros);
    LocalDate start = TimeUnit.toDate(startMicros);
    double months =
        (double) ChronoUnit.MONTHS.between(start.withDayOfMonth(1), end.withDayOfMonth(1));
    boolean areLastDays =
        end.getDayOfMonth() == end.lengthOfMonth()
            && start.getDayOfMonth() == start.lengthOfMonth();
    if (!areLastDays && end.getDayOfMonth() != start.getDayOfMonth()) {
      long seconds =
          TimeUnit.getMicrosOfMonth(endMicros) / TimeUnit.MICROS_PER_SECOND
              - TimeUnit.getMicrosOfMonth(startMicros) / TimeUnit.MICROS_PER_SECOND;
      months += seconds / (31.0 * TimeUnit.MICROS_PER_DAY / TimeUnit.MICROS_PER_SECOND);
    }
    return LongColumn.encodeDouble(Math.round(months * 1e8) / 1e8);
  }

  private static Kernel bindNextDay(CallSignature call) {
    ArgumentCache<DayOfWeek> days = new ArgumentCache<>(call, 1, DateTimeFunctions::parseWeekday);
    long scale = DateTimeArithmetic.getMicroScale(call.getType(0));
    return call.bindLongs(
        "ts",
        (arguments, row) ->
            TimeUnit.toDate(Math.multiplyExact(RowKernels.getLong(arguments[0], row), scale))
                .with(TemporalAdjusters.next(days.getValue(arguments, row)))
                .toEpochDay());
  }

  private static DayOfWeek parseWeekday(String name) {
    for (DayOfWeek day : DayOfWeek.values()) {
      if (name.length() >= 2 && day.name().startsWith(name.toUpperCase(Locale.ROOT))) {
        return day;
      }
    }
    throw new KeelsonException(
        ErrorCode.INVALID_ARGUMENT,
        "The day of the week is '%s'; expected an English name such as Mon".formatted(name));
  }

  private static Kernel bindDifference(CallSignature call) {
    call.checkArguments("stt");
    TimeUnit unit = TimeUnit.parseUnit(call.getConstantString(0));
    long startScale = DateTimeArithmetic.getMicroScale(call.getType(1));
    long endScale = DateTimeArithmetic.getMicroScale(call.getType(2));
    if (!unit.isMonthBased() && startScale == 1 && endScale == 1) {
      return call.narrowResult(createFixedUnitDifference(unit.getMicroCount()));
    }
    return call.narrowResult(
        RowKernels.mapLongPairs(
            (start, end) ->
                unit.countUnits(
                    Math.multiplyExact(start, startScale), Math.multiplyExact(end, endScale))));
  }

  private static Kernel createFixedUnitDifference(long microCount) {
    Kernel subtraction = new IntegerArithmeticKernel(Arithmetic.SUBTRACT, DataType.INTERVAL_DAY);
    return (ArenaKernel)
        (arguments, rowCount, arena) -> {
          Column differences =
              subtraction.computeColumn(new Column[] {arguments[2], arguments[1]}, rowCount, arena);
          long[] values = arena.allocateLongs(rowCount);
          LongArrays.divideByConstant(
              ((LongColumn) differences).getValues(), microCount, rowCount, values);
          return new LongColumn(rowCount, values, differences.getNulls());
        };
  }

  private static Kernel bindAddition(CallSignature call) {
    call.checkArguments("sit");
    TimeUnit unit = TimeUnit.parseUnit(call.getConstantString(0));
    long scale = DateTimeArithmetic.getMicroScale(call.getType(2));
    TypeKind resultKind = call.resultType().kind();
    if (resultKind == TypeKind.DATE && unit.compareTo(TimeUnit.DAY) < 0) {
      throw call.createUnsupportedError();
    }
    return RowKernels.mapLongPairs(
        (count, value) ->
            DateTimeArithmetic.fromMicros(
                unit.addUnits(Math.multiplyExact(value, scale), count), resultKind));
  }
}
