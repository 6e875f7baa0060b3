package dev.keelson.execution.expression.function.trino;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.expression.function.kernel.TimeUnit;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.regex.Pattern;

/** Converts between instants and local times, both in microseconds since 1970. */
public final class TimeZones {
  public static final ZoneId UTC = ZoneId.of("UTC");

  private static final Pattern UTC_NAME = Pattern.compile("(?i)(Etc/)?(UTC?|GMT)|Z");
  private static final int MAX_OFFSET_SECONDS = 14 * 3600;

  private TimeZones() {}

  /** Returns the zone under the name that Trino shows for it. */
  public static ZoneId parseZone(String name) {
    try {
      ZoneId zone = UTC_NAME.matcher(name).matches() ? UTC : ZoneId.of(name);
      if (!(zone.normalized() instanceof ZoneOffset offset)) {
        return zone;
      }
      if (Math.abs(offset.getTotalSeconds()) <= MAX_OFFSET_SECONDS
          && offset.getTotalSeconds() % 60 == 0) {
        return offset.getTotalSeconds() == 0 ? UTC : offset;
      }
    } catch (DateTimeException _) {
      // The error below names the expected forms.
    }
    throw new KeelsonException(
        ErrorCode.INVALID_ARGUMENT,
        "The time zone is '%.100s'; expected a name such as Europe/Berlin, or an offset such as +01:00"
            .formatted(name));
  }

  static ZoneOffset getOffset(long instantMicros, ZoneId zone) {
    return zone.getRules()
        .getOffset(Instant.ofEpochSecond(Math.floorDiv(instantMicros, TimeUnit.MICROS_PER_SECOND)));
  }

  static long getOffsetMicros(long instantMicros, ZoneId zone) {
    return toMicros(getOffset(instantMicros, zone));
  }

  static long toLocal(long instantMicros, ZoneId zone) {
    return Math.addExact(instantMicros, getOffsetMicros(instantMicros, zone));
  }

  /**
   * A skipped time moves forward. A repeated one gets the offset that the zone has when UTC shows
   * that time.
   */
  static long toInstant(long localMicros, ZoneId zone) {
    LocalDateTime local = toDateTime(localMicros);
    ZoneOffsetTransition transition = zone.getRules().getTransition(local);
    return localMicros
        - (transition != null && transition.isOverlap()
            ? getOffsetMicros(localMicros, zone)
            : toMicros(zone.getRules().getOffset(local)));
  }

  /** Like {@link #toInstant(long, ZoneId)}, but keeps {@code offsetMicros} wherever it is valid. */
  static long toInstant(long localMicros, ZoneId zone, long offsetMicros) {
    long instant = localMicros - offsetMicros;
    return getOffsetMicros(instant, zone) == offsetMicros ? instant : toInstant(localMicros, zone);
  }

  /** A skipped time moves forward, and a repeated one is the earlier instant. */
  static long toEarlierInstant(long localMicros, ZoneId zone) {
    return localMicros - toMicros(zone.getRules().getOffset(toDateTime(localMicros)));
  }

  /** A skipped time is an error, and a repeated one is the earlier instant. */
  public static long toFirstInstant(long localMicros, ZoneId zone) {
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(toDateTime(localMicros));
    if (offsets.isEmpty()) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The time %s does not exist in %s".formatted(toDateTime(localMicros), zone));
    }
    return localMicros - toMicros(offsets.getFirst());
  }

  static LocalDateTime toDateTime(long localMicros) {
    return (LocalDateTime) ColumnValues.decodeLong(DataType.TIMESTAMP, localMicros);
  }

  private static long toMicros(ZoneOffset offset) {
    return offset.getTotalSeconds() * TimeUnit.MICROS_PER_SECOND;
  }
}
