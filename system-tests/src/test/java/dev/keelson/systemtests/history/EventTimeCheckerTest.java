package dev.keelson.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.keelson.systemtests.history.Event.Append;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.Quiescence;
import dev.keelson.systemtests.history.Event.TableRead;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Changes one thing at a time in the valid tables of a job with one late event. */
final class EventTimeCheckerTest {
  private static final long PARTITION_LENGTH = TimedEvent.CYCLE_EVENT_COUNT;
  private static final TimedEvent DELAYED_EVENT = TimedEvent.create(0, 57);

  private final List<List<Long>> windows = computeFinalWindows(DELAYED_EVENT);

  @Test
  void acceptsDelayedEventInEitherTable() {
    assertThat(findViolations(List.of(windows), DELAYED_EVENT)).isEmpty();
    assertThat(findViolations(List.of(computeFinalWindows()))).isEmpty();
  }

  @Test
  void rejectsEventThatIsInNeitherTable() {
    assertThat(findViolations(List.of(windows)))
        .anyMatch(text -> text.contains("wrong or repeated"));
  }

  @Test
  void rejectsEventThatIsInBothTables() {
    assertThat(findViolations(List.of(computeFinalWindows()), DELAYED_EVENT))
        .anyMatch(text -> text.contains("wrong or repeated"));
  }

  @Test
  void rejectsRepeatedLateEvent() {
    assertThat(findViolations(List.of(windows), DELAYED_EVENT, DELAYED_EVENT))
        .singleElement(STRING)
        .contains("repeats a late event");
  }

  @Test
  void rejectsLateEventWithinWatermarkDelay() {
    TimedEvent event = TimedEvent.create(0, 200);

    assertThat(findViolations(List.of(computeFinalWindows(event)), event))
        .singleElement(STRING)
        .contains("within the watermark delay");
  }

  @Test
  void rejectsRepeatedWindow() {
    List<List<Long>> rows = Stream.concat(windows.stream(), windows.stream().limit(1)).toList();

    assertThat(findViolations(List.of(rows), DELAYED_EVENT))
        .singleElement(STRING)
        .contains("wrong or repeated");
  }

  @Test
  void rejectsMissingWindow() {
    assertThat(findViolations(List.of(windows.subList(1, windows.size())), DELAYED_EVENT))
        .singleElement(STRING)
        .contains("lacks final rows");
  }

  @Test
  void rejectsWindowThatDisappearsAndReturns() {
    assertThat(findViolations(List.of(windows, windows.subList(0, 2), windows), DELAYED_EVENT))
        .singleElement(STRING)
        .contains("lost rows");
  }

  private static List<List<Long>> computeFinalWindows(TimedEvent... lateEvents) {
    List<TimedEvent> events =
        TimedEvent.listEvents(Collections.nCopies(StreamModel.PARTITION_COUNT, PARTITION_LENGTH));
    events.removeAll(List.of(lateEvents));
    return StreamQuery.TUMBLE
        .computeRows(events)
        .filter(row -> row.getFirst() <= EventTimeChecker.getFinalSeconds(PARTITION_LENGTH))
        .toList();
  }

  private static List<String> findViolations(
      List<List<List<Long>>> windowStates, TimedEvent... lateEvents) {
    History history = new History();
    history.addEvent(new Append(0, PARTITION_LENGTH * TimedEvent.APPENDED_EVENTS_PER_TIMED_EVENT));
    history.addEvent(new Quiescence(1));
    long micros = 0;
    for (List<List<Long>> rows : windowStates) {
      micros += 10;
      history.addEvent(
          new TableRead(
              micros,
              micros + 1,
              StreamQuery.TUMBLE.getFinalTableName(),
              Content.FINAL_ROWS,
              "",
              rows));
    }
    List<List<Long>> lateRows = Stream.of(lateEvents).map(event -> List.of(event.id())).toList();
    history.addEvent(new TableRead(micros, micros + 1, "late", Content.LATE_EVENTS, "", lateRows));
    return new EventTimeChecker(history)
        .findViolations().stream().map(Violation::description).toList();
  }
}
