package dev.keelson.execution.expression.function.trino;

import static dev.keelson.execution.expression.function.kernel.RowKernels.getLong;

import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.kernel.ArgumentCache;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Decimals;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.TimeUnit;
import dev.keelson.spi.function.BuiltInScalar;
import java.time.ZoneId;
import java.util.function.LongUnaryOperator;

/**
 * Calendar arithmetic on instants, in the zone that the last argument names. A unit is the first
 * argument.
 */
final class ZonedFunctions {
  private static final int MICROSECOND_PRECISION = 6;

  private ZonedFunctions() {}

  static Kernel bindFunction(CallSignature call) {
    if (call.function() == BuiltInScalar.ROUND_TIME) {
      return RowKernels.mapLongPairs(
          call.resultType().kind() == TypeKind.TIME
              ? (micros, precision) -> roundMicros(micros, precision) % TimeUnit.MICROS_PER_DAY
              : ZonedFunctions::roundMicros);
    }
    ArgumentCache<ZoneId> zones =
        new ArgumentCache<>(call, call.getArgumentCount() - 1, TimeZones::parseZone);
    if (call.getArgumentCount() == 2) {
      return RowKernels.computeLongs(
          call.function() == BuiltInScalar.ZONED_LOCAL
              ? (arguments, row) ->
                  TimeZones.toLocal(getLong(arguments[0], row), zones.getValue(arguments, row))
              : (arguments, row) ->
                  TimeZones.toInstant(getLong(arguments[0], row), zones.getValue(arguments, row)));
    }
    TimeUnit unit = TimeUnit.parseUnit(call.getConstantString(0));
    return RowKernels.computeLongs(
        switch (call.function()) {
          case ZONED_TRUNC ->
              (arguments, row) ->
                  adjustInstant(
                      getLong(arguments[1], row),
                      zones.getValue(arguments, row),
                      unit,
                      unit::truncateTimestamp);
          case ZONED_ADD ->
              (arguments, row) ->
                  adjustInstant(
                      getLong(arguments[2], row),
                      zones.getValue(arguments, row),
                      unit,
                      local -> unit.addUnits(local, getLong(arguments[1], row)));
          default ->
              (arguments, row) ->
                  countUnits(
                      unit,
                      getLong(arguments[1], row),
                      getLong(arguments[2], row),
                      zones.getValue(arguments, row));
        });
  }

  /** A tie rounds toward the future. */
  static long roundMicros(long micros, long precision) {
    long unitMicros = Decimals.getPowerOfTen(MICROSECOND_PRECISION - (int) precision);
    return Math.floorDiv(Math.addExact(micros, unitMicros / 2), unitMicros) * unitMicros;
  }

  /** A unit below a day measures elapsed time, and so keeps the offset. */
  private static long adjustInstant(
      long instant, ZoneId zone, TimeUnit unit, LongUnaryOperator adjustment) {
    long offset = TimeZones.getOffsetMicros(instant, zone);
    long local = adjustment.applyAsLong(Math.addExact(instant, offset));
    return unit.compareTo(TimeUnit.DAY) < 0
        ? local - offset
        : TimeZones.toInstant(local, zone, offset);
  }

  private static long countUnits(TimeUnit unit, long start, long end, ZoneId zone) {
    return unit.compareTo(TimeUnit.DAY) < 0
        ? unit.countUnits(start, end)
        : countCalendarUnits(unit, TimeZones.toLocal(start, zone), TimeZones.toLocal(end, zone));
  }

  /** A month is complete on the last day of a month that lacks the day of the earlier time. */
  private static long countCalendarUnits(TimeUnit unit, long start, long end) {
    if (end < start) {
      return -countCalendarUnits(unit, /* start= */ end, /* end= */ start);
    }
    long count = unit.countUnits(start, end);
    return unit.isMonthBased() && unit.addUnits(start, count + 1) <= end ? count + 1 : count;
  }
}
