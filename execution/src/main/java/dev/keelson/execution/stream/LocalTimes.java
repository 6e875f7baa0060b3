package dev.keelson.execution.stream;

import com.google.common.math.LongMath;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Relates the local times of a zone to event time. */
final class LocalTimes {
  private static final long SECOND_MICROS = 1_000_000;

  /** Has an entry per zone in a running plan. */
  private static final Map<String, ZoneRules> RULES_BY_ZONE = new ConcurrentHashMap<>();

  private LocalTimes() {}

  /**
   * Returns the instant from which the clocks of {@code zoneId} never show a time before {@code
   * localMicros}.
   */
  static long findPassingMicros(long localMicros, String zoneId) {
    ZoneRules rules = RULES_BY_ZONE.computeIfAbsent(zoneId, id -> ZoneId.of(id).getRules());
    LocalDateTime previousTime =
        LocalDateTime.ofEpochSecond(
            Math.floorDiv(LongMath.saturatedSubtract(localMicros, 1), SECOND_MICROS),
            0,
            ZoneOffset.UTC);
    ZoneOffsetTransition transition = rules.getTransition(previousTime);
    if (transition != null && transition.isGap()) {
      return LongMath.saturatedMultiply(transition.toEpochSecond(), SECOND_MICROS);
    }
    // In an overlap, the clocks show that time again with the later offset.
    ZoneOffset offset =
        transition == null ? rules.getOffset(previousTime) : transition.getOffsetAfter();
    return LongMath.saturatedSubtract(localMicros, offset.getTotalSeconds() * SECOND_MICROS);
  }
}
