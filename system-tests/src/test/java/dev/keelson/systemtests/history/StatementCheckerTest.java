package dev.keelson.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The schema has the result "old" from time 10, and gets "new" between the times 20 and 40. */
final class StatementCheckerTest {
  @ParameterizedTest
  @CsvSource({
    "old, old, new, new, 0",
    "old, new, new, new, 0",
    "old, old, old, new, 0",
    "new, new, new, new, 1",
    "old, new, old, new, 1",
    "old, old, old, old, 1",
    "old, partial, new, new, 1"
  })
  void acceptsOnlyLinearizableReads(
      String before,
      String firstConcurrent,
      String secondConcurrent,
      String after,
      int expectedViolationCount) {
    History history = new History();
    history.addEvent(new Event.SchemaWrite(0, 10, "s", "CREATE_SCHEMA", List.of("old")));
    history.addEvent(new Event.SchemaWrite(20, 40, "s", "MERGE", List.of("new")));
    Map.of(15, before, 25, firstConcurrent, 35, secondConcurrent, 45, after)
        .forEach(
            (micros, result) ->
                history.addEvent(new Event.SchemaRead(micros, micros + 1L, "s", 0, result)));

    assertThat(new StatementChecker(history).findViolations()).hasSize(expectedViolationCount);
  }
}
