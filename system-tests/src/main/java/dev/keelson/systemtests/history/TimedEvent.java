package dev.keelson.systemtests.history;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * An input event of the stream jobs with joins and windows. Partitions 0 and 1 are the left table,
 * and 2 and 3 the right one.
 *
 * @param id unique, and the only number of ten digits in the event
 * @param key the join key, which about two events of each table share
 * @param seconds the event time, which is even and slightly out of order
 */
record TimedEvent(int partition, long id, long key, long seconds) {
  static final int WATERMARK_DELAY_SECONDS = 120;
  static final int PARTITIONS_PER_TABLE = 2;

  /** Only the first quarter of each cycle has events that are behind the watermark. */
  static final int CYCLE_EVENT_COUNT = 400;

  private static final long FIRST_ID = 1_000_000_000;
  static final int APPENDED_EVENTS_PER_TIMED_EVENT = 15;
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss", Locale.ROOT).withZone(ZoneOffset.UTC);

  static TimedEvent create(int partition, long index) {
    long id = getId(partition, index);
    SplittableRandom random = new SplittableRandom(id);
    long key = index + random.nextInt(8);
    int disorderSeconds = isDelayed(id) ? random.nextInt(50, 300) * 2 : random.nextInt(3) * 2;
    return new TimedEvent(partition, id, key, getNominalSeconds(index) - disorderSeconds);
  }

  static long getId(int partition, long index) {
    return FIRST_ID + index * StreamModel.PARTITION_COUNT + partition;
  }

  /** Returns the events of a prefix of each partition. */
  static List<TimedEvent> listEvents(List<Long> prefixLengths) {
    List<TimedEvent> events = new ArrayList<>();
    for (int partition = 0; partition < prefixLengths.size(); partition++) {
      for (long index = 0; index < prefixLengths.get(partition); index++) {
        events.add(create(partition, index));
      }
    }
    return events;
  }

  /**
   * Returns the events per partition at the time of an {@link Event.Append} of {@code eventCount}.
   */
  static long countEvents(long eventCount) {
    return eventCount / APPENDED_EVENTS_PER_TIMED_EVENT;
  }

  /** Returns the time of an event that is in order. A gap after every 23 events ends a session. */
  static long getNominalSeconds(long index) {
    return 10_000 + 2 * index + index / 23 * 16;
  }

  /** Returns whether the event {@code id} may arrive after the watermark has passed it. */
  static boolean isDelayed(long id) {
    long index = (id - FIRST_ID) / StreamModel.PARTITION_COUNT;
    return index % CYCLE_EVENT_COUNT < CYCLE_EVENT_COUNT / 4 && index % 10 == 7;
  }

  boolean isLeft() {
    return partition < PARTITIONS_PER_TABLE;
  }

  String formatJson() {
    return "{\"p\":%d,\"id\":%d,\"k\":%d,\"t\":\"%s\"}"
        .formatted(partition, id, key, TIME_FORMAT.format(Instant.ofEpochSecond(seconds)));
  }
}
