package dev.keelson.systemtests.history;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import dev.keelson.systemtests.history.Event.TableRead;
import dev.keelson.systemtests.history.Violation.Promise;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects the first violation of each kind per table, because later reads repeat it. */
final class ReadViolations {
  private static final int MAX_PRINTED_ROW_COUNT = 40;

  private final Map<String, Violation> violationsByKey = new LinkedHashMap<>();

  void addViolation(Promise promise, TableRead read, String problem) {
    addViolation(promise, read, problem, read.rows());
  }

  /** Adds a violation of the exactly-once promise unless {@code wrongRows} is empty. */
  void checkEmpty(TableRead read, String problem, Collection<List<Long>> wrongRows) {
    if (!wrongRows.isEmpty()) {
      addViolation(Promise.EXACTLY_ONCE, read, problem, wrongRows);
    }
  }

  void checkNoLostRows(TableRead earlier, TableRead later) {
    if (!earlier.rows().equals(later.rows())) {
      checkEmpty(
          later,
          "lost rows",
          Multisets.difference(
              HashMultiset.create(earlier.rows()), HashMultiset.create(later.rows())));
    }
  }

  List<Violation> listViolations() {
    return List.copyOf(violationsByKey.values());
  }

  /** Adds a violation that prints {@code rows} instead of the rows of {@code read}. */
  void addViolation(Promise promise, TableRead read, String problem, Collection<List<Long>> rows) {
    violationsByKey.computeIfAbsent(
        read.table() + problem,
        _ ->
            Violation.create(
                promise,
                "%s %s, read from %d to %d us: %d rows, such as %s",
                read.table(),
                problem,
                read.startMicros(),
                read.endMicros(),
                rows.size(),
                rows.stream().limit(MAX_PRINTED_ROW_COUNT).toList()));
  }
}
