package dev.keelson.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.systemtests.history.Event.Append;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.Quiescence;
import dev.keelson.systemtests.history.Event.TableRead;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RejectionCheckerTest {
  private static final long EVENT_COUNT = 15_000;

  private final History history = new History();
  private final List<List<Long>> deadLetters = new ArrayList<>();

  @BeforeEach
  void appendEvents() {
    history.addEvent(new Append(0, EVENT_COUNT));
    history.addEvent(new Quiescence(100));
    for (long sinkIndex = 0; sinkIndex < RejectionChecker.SINK_COUNT; sinkIndex++) {
      for (int partition = 0; partition < StreamModel.PARTITION_COUNT; partition++) {
        for (long id :
            SampledEvents.listIds(partition, TimedEvent.countEvents(EVENT_COUNT))
                .filter(SampledEvents::isRejected)
                .toArray()) {
          deadLetters.add(List.of(sinkIndex, id));
        }
      }
    }
  }

  @Test
  void acceptsGrowingPrefixes() {
    addRead(10, deadLetters.subList(0, 3));
    addRead(110, deadLetters);

    assertThat(new RejectionChecker(history).findViolations()).isEmpty();
  }

  @Test
  void rejectsRepeatedDeadLetter() {
    addRead(10, List.of(deadLetters.getFirst(), deadLetters.getFirst()));

    assertViolation("over a prefix");
  }

  @Test
  void rejectsSkippedDeadLetter() {
    addRead(10, deadLetters.subList(1, 3));

    assertViolation("over a prefix");
  }

  @Test
  void rejectsShrinkingTable() {
    addRead(10, deadLetters.subList(0, 3));
    addRead(20, deadLetters.subList(0, 2));

    assertViolation("lost rows");
  }

  @Test
  void rejectsIncompleteTableAfterQuiescence() {
    deadLetters.removeLast();
    addRead(110, deadLetters);

    assertViolation("lacks events");
  }

  private void addRead(long micros, List<List<Long>> rows) {
    history.addEvent(
        new TableRead(micros, micros + 1, "rejected", Content.REJECTED_EVENTS, "", rows));
  }

  private void assertViolation(String expectedText) {
    assertThat(new RejectionChecker(history).findViolations())
        .singleElement()
        .asString()
        .contains(expectedText);
  }
}
