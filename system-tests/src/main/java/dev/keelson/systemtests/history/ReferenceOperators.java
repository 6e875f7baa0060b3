package dev.keelson.systemtests.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Joins and windows over {@link TimedEvent}s, computed without Keelson. */
final class ReferenceOperators {
  /** An event of one table, and the events of the other table that match it. */
  record Match(TimedEvent event, List<TimedEvent> partners) {}

  /** The aggregates of one window of one partition. */
  record Window(long endSeconds, long partition, long eventCount, long idSum) {}

  private ReferenceOperators() {}

  /** Matches each event with those of the other table that have its key and a close time. */
  static Stream<Match> matchEvents(List<TimedEvent> events, long maxDistanceSeconds) {
    Map<Long, List<TimedEvent>> eventsByKey =
        events.stream().collect(Collectors.groupingBy(TimedEvent::key));
    return events.stream()
        .map(
            event ->
                new Match(
                    event,
                    eventsByKey.getOrDefault(event.key(), List.of()).stream()
                        .filter(other -> other.isLeft() != event.isLeft())
                        .filter(
                            other ->
                                Math.abs(other.seconds() - event.seconds()) <= maxDistanceSeconds)
                        .toList()));
  }

  /** Computes tumbling windows if {@code slideSeconds} equals {@code sizeSeconds}. */
  static Stream<Window> computeHoppingWindows(
      List<TimedEvent> events, long slideSeconds, long sizeSeconds) {
    List<Window> windows = new ArrayList<>();
    for (List<TimedEvent> partition : sortGroups(events, TimedEvent::partition)) {
      Map<Long, List<TimedEvent>> eventsByEnd = new HashMap<>();
      for (TimedEvent event : partition) {
        for (long end = (event.seconds() / slideSeconds + 1) * slideSeconds;
            end - sizeSeconds <= event.seconds();
            end += slideSeconds) {
          eventsByEnd.computeIfAbsent(end, _ -> new ArrayList<>()).add(event);
        }
      }
      eventsByEnd.forEach((end, members) -> windows.add(createWindow(end, members)));
    }
    return windows.stream();
  }

  static Stream<Window> computeSessions(List<TimedEvent> events, long gapSeconds) {
    List<Window> windows = new ArrayList<>();
    for (List<TimedEvent> partition : sortGroups(events, TimedEvent::partition)) {
      int startIndex = 0;
      for (int index = 0; index < partition.size(); index++) {
        long end = partition.get(index).seconds() + gapSeconds;
        if (index + 1 == partition.size() || partition.get(index + 1).seconds() > end) {
          windows.add(createWindow(end, partition.subList(startIndex, index + 1)));
          startIndex = index + 1;
        }
      }
    }
    return windows.stream();
  }

  /** Groups the events by {@code keyFunction}, and orders each group by time and id. */
  static Collection<List<TimedEvent>> sortGroups(
      List<TimedEvent> events, ToLongFunction<TimedEvent> keyFunction) {
    return events.stream()
        .sorted(Comparator.comparingLong(TimedEvent::seconds).thenComparingLong(TimedEvent::id))
        .collect(Collectors.groupingBy(keyFunction::applyAsLong))
        .values();
  }

  private static Window createWindow(long endSeconds, List<TimedEvent> members) {
    return new Window(
        endSeconds,
        members.getFirst().partition(),
        members.size(),
        members.stream().mapToLong(TimedEvent::id).sum());
  }
}
