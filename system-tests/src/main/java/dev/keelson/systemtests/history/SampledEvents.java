package dev.keelson.systemtests.history;

import dev.keelson.systemtests.history.Event.Append;
import dev.keelson.systemtests.history.Event.TableRead;
import dev.keelson.systemtests.history.Violation.Promise;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A few {@link TimedEvent}s per second, for tables whose every row the history records. */
final class SampledEvents {
  /** Coprime with the partition count, so the sample has events of every partition. */
  private static final int SAMPLE_INTERVAL = 67;

  private static final int REJECTION_INTERVAL = 3;

  static final String ACCEPTANCE_CONDITION = "MOD(id, %d) <> 0".formatted(REJECTION_INTERVAL);

  /** Is NULL for the events that a sink must reject. */
  static final String ACCEPTED_ID_EXPRESSION =
      "CASE WHEN %s THEN id END".formatted(ACCEPTANCE_CONDITION);

  private final NavigableMap<Long, Long> partitionLengthsByMicros = new TreeMap<>(Map.of(-1L, 0L));
  private final long quiescenceMicros;

  SampledEvents(History history) {
    for (Append append : history.listEvents(Append.class)) {
      partitionLengthsByMicros.put(
          append.startMicros(), TimedEvent.countEvents(append.eventCount()));
    }
    quiescenceMicros = HistoryChecker.getQuiescenceMicros(history);
  }

  static String createQuery(String expressions) {
    return "SELECT %s FROM all_events WHERE MOD(id, %d) = 0"
        .formatted(expressions, SAMPLE_INTERVAL);
  }

  static boolean isRejected(long id) {
    return id % REJECTION_INTERVAL == 0;
  }

  static LongStream listIds(int partition, long partitionLength) {
    return LongStream.range(0, partitionLength)
        .map(index -> TimedEvent.getId(partition, index))
        .filter(id -> id % SAMPLE_INTERVAL == 0);
  }

  /**
   * Adds a violation unless {@code ids} are the sampled events that match {@code filter} in a
   * prefix of each partition. After quiescence, the prefixes must be complete.
   */
  void checkPrefixes(
      TableRead read, List<Long> ids, LongPredicate filter, ReadViolations violations) {
    long partitionLength =
        Objects.requireNonNull(partitionLengthsByMicros.floorEntry(read.endMicros())).getValue();
    Set<Long> distinctIds = Set.copyOf(ids);
    long prefixEventCount = 0;
    long appendedEventCount = 0;
    for (int partition = 0; partition < StreamModel.PARTITION_COUNT; partition++) {
      long[] appendedIds = listIds(partition, partitionLength).filter(filter).toArray();
      prefixEventCount += Arrays.stream(appendedIds).takeWhile(distinctIds::contains).count();
      appendedEventCount += appendedIds.length;
    }
    if (prefixEventCount != ids.size()) {
      violations.addViolation(Promise.EXACTLY_ONCE, read, "is not the result over a prefix");
    } else if (read.startMicros() > quiescenceMicros && prefixEventCount < appendedEventCount) {
      violations.addViolation(
          Promise.BOUNDED_LAG, read, "lacks events after the faults have ended");
    }
  }

  /**
   * Counts the sampled events that match {@code filter} after an {@link Append} of {@code
   * eventCount}.
   */
  static long countEvents(long eventCount, LongPredicate filter) {
    return IntStream.range(0, StreamModel.PARTITION_COUNT)
        .mapToLong(
            partition ->
                listIds(partition, TimedEvent.countEvents(eventCount)).filter(filter).count())
        .sum();
  }
}
