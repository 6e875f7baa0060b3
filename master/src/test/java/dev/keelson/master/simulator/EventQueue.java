package dev.keelson.master.simulator;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. Events at the same time run in the order in which they were added. */
final class EventQueue {
  private record Event(long timeMillis, long sequenceNumber, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequenceNumber));
  private long nowMillis;
  private long nextSequenceNumber;

  long getNowMillis() {
    return nowMillis;
  }

  void addEvent(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, nextSequenceNumber++, action));
  }

  /** Returns whether {@code condition} became true within {@code timeoutMillis}. */
  boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMillis = nowMillis + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().timeMillis() > deadlineMillis) {
        nowMillis = deadlineMillis;
        return false;
      }
      Event event = events.remove();
      nowMillis = event.timeMillis();
      event.action().run();
    }
    return true;
  }
}
