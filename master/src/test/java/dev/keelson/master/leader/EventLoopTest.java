package dev.keelson.master.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class EventLoopTest {
  private final AtomicLong nowMillis = new AtomicLong();
  private final AtomicInteger wakeupCount = new AtomicInteger();
  private final EventLoop loop = new EventLoop(1, nowMillis::get, wakeupCount::incrementAndGet);
  private final List<String> executedEvents = new ArrayList<>();

  @Test
  void runsBatchedEventsInOrderAtTheEarliestDeadline() {
    addEvent("a", 20);
    addEvent("b", 10);
    addEvent("c", 30);

    assertThat(runIterationAt(9)).isEmpty();
    assertThat(runIterationAt(10)).containsExactly("a", "b", "c");
    addEvent("d", 10);
    assertThat(runIterationAt(19)).isEmpty();
    assertThat(runIterationAt(20)).containsExactly("d");
    assertThat(wakeupCount).hasValue(0);
  }

  @Test
  void eventWithoutDelayWakesTheLoopAndFollowsTheDelayedOnes() {
    addEvent("a", 20);
    addEvent("b", 0);
    assertThat(wakeupCount).hasValue(1);
    loop.execute(() -> executedEvents.add("c"));

    assertThat(runIterationAt(0)).containsExactly("a", "b", "c");
  }

  private void addEvent(String name, long maxDelayMillis) {
    loop.executeBatched(() -> executedEvents.add(name), Duration.ofMillis(maxDelayMillis));
  }

  private List<String> runIterationAt(long timeMillis) {
    nowMillis.set(timeMillis);
    executedEvents.clear();
    var _ = loop.runIteration(() -> 0);
    return List.copyOf(executedEvents);
  }
}
