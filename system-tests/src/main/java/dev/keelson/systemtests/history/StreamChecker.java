package dev.keelson.systemtests.history;

import dev.keelson.systemtests.history.Event.Append;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.Quiescence;
import dev.keelson.systemtests.history.Event.StatusRead;
import dev.keelson.systemtests.history.Event.Submission;
import dev.keelson.systemtests.history.Event.TableRead;
import dev.keelson.systemtests.history.Violation.Promise;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Checks each state of the sinks of a chain of resumed stream jobs. */
final class StreamChecker {
  private final History history;
  private final JobChecker jobs;
  private final List<TableRead> totalReads;
  private final NavigableMap<Long, Long> eventCountsByMicros = new TreeMap<>(Map.of(-1L, 0L));
  private final long quiescenceMicros;
  private final Map<List<Long>, List<List<Long>>> totalsByPrefixLengths = new HashMap<>();
  private final Map<String, Violation> violationsByKey = new LinkedHashMap<>();

  StreamChecker(History history, JobChecker jobs) {
    this.history = history;
    this.jobs = jobs;
    totalReads = HistoryChecker.listReads(history, Content.STREAM_TOTALS);
    for (Append append : history.listEvents(Append.class)) {
      eventCountsByMicros.put(append.startMicros(), append.eventCount());
    }
    quiescenceMicros =
        history.listEvents(Quiescence.class).stream()
            .mapToLong(Quiescence::startMicros)
            .min()
            .orElse(Long.MAX_VALUE);
  }

  /** Returns the first violation of each kind per table. */
  List<Violation> findViolations() {
    totalReads.forEach(this::checkTotals);
    HistoryChecker.forEachOrderedPair(totalReads, this::checkGrowth);
    List<TableRead> deadLetterReads = HistoryChecker.listReads(history, Content.DEAD_LETTERS);
    deadLetterReads.forEach(this::checkDeadLetters);
    HistoryChecker.forEachOrderedPair(
        deadLetterReads,
        (earlier, later) -> {
          if (later.rows().size() < earlier.rows().size()) {
            addViolation(Promise.EXACTLY_ONCE, later, "lost dead letters");
          }
        });
    checkIntervalsWithoutJob();
    return List.copyOf(violationsByKey.values());
  }

  /**
   * Returns, for each direct read, the age of the oldest appended event that it lacks, in ascending
   * order.
   */
  long[] computeLagMicros() {
    NavigableMap<Long, Long> microsByEventCount = new TreeMap<>();
    eventCountsByMicros.forEach((micros, count) -> microsByEventCount.put(count, micros));
    return totalReads.stream()
        .filter(read -> read.queryId().isEmpty())
        .mapToLong(
            read -> {
              Map.Entry<Long, Long> missing =
                  microsByEventCount.higherEntry(
                      Collections.min(StreamModel.getPrefixLengths(read.rows())));
              return missing == null ? 0 : Math.max(0, read.startMicros() - missing.getValue());
            })
        .sorted()
        .toArray();
  }

  private long getAppendedCount(long micros) {
    return Objects.requireNonNull(eventCountsByMicros.floorEntry(micros)).getValue();
  }

  private void checkTotals(TableRead read) {
    List<Long> lengths = StreamModel.getPrefixLengths(read.rows());
    long appendedCount = getAppendedCount(read.endMicros());
    if (Collections.max(lengths) > appendedCount) {
      addViolation(Promise.EXACTLY_ONCE, read, "has more events than were appended");
    } else if (!read.rows()
        .equals(totalsByPrefixLengths.computeIfAbsent(lengths, StreamModel::computeTotals))) {
      addViolation(Promise.EXACTLY_ONCE, read, "is not the result over a prefix");
    } else if (read.startMicros() > quiescenceMicros && Collections.min(lengths) < appendedCount) {
      addViolation(Promise.BOUNDED_LAG, read, "lacks events after the faults have ended");
    }
  }

  private void checkGrowth(TableRead earlier, TableRead later) {
    List<Long> earlierLengths = StreamModel.getPrefixLengths(earlier.rows());
    List<Long> laterLengths = StreamModel.getPrefixLengths(later.rows());
    if (IntStream.range(0, StreamModel.PARTITION_COUNT)
        .anyMatch(partition -> laterLengths.get(partition) < earlierLengths.get(partition))) {
      addViolation(Promise.EXACTLY_ONCE, later, "went backward");
    }
  }

  private void checkDeadLetters(TableRead read) {
    long malformedCount = StreamModel.countMalformedRecords(getAppendedCount(read.endMicros()));
    long expectedCount =
        read.startMicros() > quiescenceMicros
            ? malformedCount
            : Math.min(malformedCount, read.rows().size());
    if (!read.rows().equals(StreamModel.computeDeadLetters(expectedCount))) {
      addViolation(Promise.EXACTLY_ONCE, read, "does not hold each malformed record once");
    }
  }

  /** From the end of a job until the next submission, all sinks show its last checkpoint. */
  private void checkIntervalsWithoutJob() {
    List<Submission> submissions =
        history.listEvents(Submission.class).stream()
            .filter(submission -> submission.batchNumber() == Submission.STREAM)
            .toList();
    for (String jobId : submissions.stream().map(Submission::detail).distinct().toList()) {
      long endMicros =
          jobs.findFirstTerminalRead(jobId).map(StatusRead::endMicros).orElse(Long.MAX_VALUE);
      long nextMicros =
          submissions.stream()
              .mapToLong(Submission::startMicros)
              .filter(micros -> micros > endMicros)
              .min()
              .orElse(Long.MAX_VALUE);
      List<TableRead> reads =
          totalReads.stream()
              .filter(read -> read.startMicros() > endMicros && read.endMicros() < nextMicros)
              .toList();
      for (TableRead read : reads) {
        if (!read.rows().equals(reads.getFirst().rows())) {
          addViolation(
              Promise.ATOMIC_OUTPUT, read, "differs from another read after the end of its job");
        }
      }
    }
  }

  private void addViolation(Promise promise, TableRead read, String problem) {
    violationsByKey.computeIfAbsent(
        read.table() + problem,
        _ -> Violation.create(promise, "%s %s: %s", read.table(), problem, read));
  }
}
