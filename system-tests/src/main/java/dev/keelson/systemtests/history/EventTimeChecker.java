package dev.keelson.systemtests.history;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.keelson.systemtests.history.Event.Append;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.Quiescence;
import dev.keelson.systemtests.history.Event.TableRead;
import dev.keelson.systemtests.history.Violation.Promise;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks the tables of final rows and of late events. Which delayed events are late depends on the
 * timing, so the expected rows are those of all events that the dead-letter table lacks at the end.
 */
final class EventTimeChecker {
  static final List<StreamQuery> QUERIES =
      List.of(StreamQuery.TUMBLE, StreamQuery.HOP, StreamQuery.SESSION, StreamQuery.INTERVAL_JOIN);

  /** The watermark passes a row that is this much older than the last event. */
  private static final long FINAL_AGE_SECONDS = TimedEvent.WATERMARK_DELAY_SECONDS + 30;

  /** Every query has a row in any interval of this length. */
  private static final long MAX_ROW_DISTANCE_SECONDS = 400;

  private final History history;
  private final long partitionLength;
  private final ReadViolations violations = new ReadViolations();

  EventTimeChecker(History history) {
    this.history = history;
    partitionLength =
        TimedEvent.countEvents(
            history.listEvents(Append.class).stream()
                .mapToLong(Append::eventCount)
                .max()
                .orElse(0));
  }

  /** Returns the time up to which all rows are final once the job has read all its input. */
  static long getFinalSeconds(long partitionLength) {
    return TimedEvent.getNominalSeconds(partitionLength) - FINAL_AGE_SECONDS;
  }

  /** Returns whether the job has closed a window that lies after the last delayed event. */
  static boolean hasRecentRow(List<List<Long>> rows, long partitionLength) {
    return !rows.isEmpty()
        && rows.getLast().getFirst() >= getFinalSeconds(partitionLength) - MAX_ROW_DISTANCE_SECONDS;
  }

  List<Violation> findViolations() {
    List<TableRead> lateReads = HistoryChecker.listReads(history, Content.LATE_EVENTS);
    List<TableRead> finalReads = HistoryChecker.listReads(history, Content.FINAL_ROWS);
    lateReads.forEach(this::checkLateEvents);
    HistoryChecker.forEachOrderedPair(lateReads, violations::checkNoLostRows);
    HistoryChecker.forEachOrderedPair(finalReads, violations::checkNoLostRows);
    // Before quiescence, the set of late events is incomplete.
    if (!history.listEvents(Quiescence.class).isEmpty() && !lateReads.isEmpty()) {
      Set<Long> lateIds =
          lateReads.getLast().rows().stream().map(List::getFirst).collect(Collectors.toSet());
      List<TimedEvent> events =
          TimedEvent.listEvents(Collections.nCopies(StreamModel.PARTITION_COUNT, partitionLength))
              .stream()
              .filter(event -> !lateIds.contains(event.id()))
              .toList();
      for (StreamQuery query : QUERIES) {
        checkFinalRows(
            finalReads.stream()
                .filter(read -> read.table().equals(query.getFinalTableName()))
                .toList(),
            HashMultiset.create(query.computeRows(events).toList()));
      }
    }
    return violations.listViolations();
  }

  private void checkLateEvents(TableRead read) {
    if (Set.copyOf(read.rows()).size() < read.rows().size()) {
      violations.addViolation(Promise.EXACTLY_ONCE, read, "repeats a late event");
    }
    violations.checkEmpty(
        read,
        "has events that were within the watermark delay",
        read.rows().stream().filter(row -> !TimedEvent.isDelayed(row.getFirst())).toList());
  }

  /** The reads of a table only grow, so the last one has every row that was ever visible. */
  private void checkFinalRows(List<TableRead> reads, Multiset<List<Long>> expectedRows) {
    if (reads.isEmpty()) {
      return;
    }
    TableRead lastRead = reads.getLast();
    Multiset<List<Long>> rows = HashMultiset.create(lastRead.rows());
    violations.checkEmpty(
        lastRead, "has wrong or repeated rows", Multisets.difference(rows, expectedRows));
    violations.checkEmpty(
        lastRead,
        "lacks final rows",
        Multisets.difference(expectedRows, rows).stream()
            .filter(row -> row.getFirst() <= getFinalSeconds(partitionLength))
            .toList());
  }
}
