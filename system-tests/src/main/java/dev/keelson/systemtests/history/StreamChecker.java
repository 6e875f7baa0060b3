package dev.keelson.systemtests.history;

import com.google.common.collect.Sets;
import dev.keelson.systemtests.history.Event.Append;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.StatusRead;
import dev.keelson.systemtests.history.Event.Submission;
import dev.keelson.systemtests.history.Event.TableRead;
import dev.keelson.systemtests.history.Violation.Promise;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks each state of the sinks of a chain of resumed stream jobs. */
final class StreamChecker {
  private final History history;
  private final JobChecker jobs;
  private final StreamJob job;
  private final PrefixModel model;
  private final List<TableRead> totalReads;
  private final NavigableMap<Long, Long> eventCountsByMicros = new TreeMap<>(Map.of(-1L, 0L));
  private final long quiescenceMicros;
  private final ReadViolations violations = new ReadViolations();

  static StreamChecker createTotalsChecker(History history, JobChecker jobs) {
    return new StreamChecker(
        history, jobs, StreamJob.TOTALS, Content.STREAM_TOTALS, new StreamModel());
  }

  static StreamChecker createOperatorChecker(History history, JobChecker jobs) {
    return new StreamChecker(
        history, jobs, StreamJob.OPERATORS, Content.OPERATOR_TOTALS, new OperatorModel());
  }

  private StreamChecker(
      History history, JobChecker jobs, StreamJob job, Content content, PrefixModel model) {
    this.job = job;
    this.model = model;
    this.history = history;
    this.jobs = jobs;
    totalReads = HistoryChecker.listReads(history, content);
    for (Append append : history.listEvents(Append.class)) {
      eventCountsByMicros.put(append.startMicros(), model.getPartitionLength(append.eventCount()));
    }
    quiescenceMicros = HistoryChecker.getQuiescenceMicros(history);
  }

  /** Returns the first violation of each kind per table. */
  List<Violation> findViolations() {
    Map<List<Long>, List<List<Long>>> rowsByPrefixLengths =
        totalReads.parallelStream()
            .filter(read -> !exceedsInput(read))
            .map(read -> model.getPrefixLengths(read.rows()))
            .distinct()
            .collect(Collectors.toMap(lengths -> lengths, model::computeRows));
    totalReads.forEach(read -> checkTotals(read, rowsByPrefixLengths));
    HistoryChecker.forEachOrderedPair(totalReads, this::checkGrowth);
    if (job == StreamJob.TOTALS) {
      checkDeadLetterReads();
    }
    checkIntervalsWithoutJob();
    return violations.listViolations();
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
                      Collections.min(model.getPrefixLengths(read.rows())));
              return missing == null ? 0 : Math.max(0, read.startMicros() - missing.getValue());
            })
        .sorted()
        .toArray();
  }

  private long getAppendedCount(long micros) {
    return Objects.requireNonNull(eventCountsByMicros.floorEntry(micros)).getValue();
  }

  private boolean exceedsInput(TableRead read) {
    return Collections.max(model.getPrefixLengths(read.rows()))
        > getAppendedCount(read.endMicros());
  }

  private void checkTotals(TableRead read, Map<List<Long>, List<List<Long>>> rowsByPrefixLengths) {
    List<Long> lengths = model.getPrefixLengths(read.rows());
    List<List<Long>> expectedRows = rowsByPrefixLengths.getOrDefault(lengths, List.of());
    long appendedCount = getAppendedCount(read.endMicros());
    if (exceedsInput(read)) {
      violations.addViolation(Promise.EXACTLY_ONCE, read, "has more events than were appended");
    } else if (!read.rows().equals(expectedRows)) {
      violations.addViolation(
          Promise.EXACTLY_ONCE,
          read,
          "is not the result over a prefix",
          Sets.symmetricDifference(Set.copyOf(read.rows()), Set.copyOf(expectedRows)));
    } else if (read.startMicros() > quiescenceMicros && Collections.min(lengths) < appendedCount) {
      violations.addViolation(
          Promise.BOUNDED_LAG, read, "lacks events after the faults have ended");
    }
  }

  private void checkGrowth(TableRead earlier, TableRead later) {
    List<Long> earlierLengths = model.getPrefixLengths(earlier.rows());
    List<Long> laterLengths = model.getPrefixLengths(later.rows());
    if (IntStream.range(0, StreamModel.PARTITION_COUNT)
        .anyMatch(partition -> laterLengths.get(partition) < earlierLengths.get(partition))) {
      violations.addViolation(Promise.EXACTLY_ONCE, later, "went backward");
    }
  }

  private void checkDeadLetterReads() {
    List<TableRead> reads = HistoryChecker.listReads(history, Content.DEAD_LETTERS);
    reads.forEach(this::checkDeadLetters);
    HistoryChecker.forEachOrderedPair(
        reads,
        (earlier, later) -> {
          if (later.rows().size() < earlier.rows().size()) {
            violations.addViolation(Promise.EXACTLY_ONCE, later, "lost dead letters");
          }
        });
  }

  private void checkDeadLetters(TableRead read) {
    long malformedCount = StreamModel.countMalformedRecords(getAppendedCount(read.endMicros()));
    long expectedCount =
        read.startMicros() > quiescenceMicros
            ? malformedCount
            : Math.min(malformedCount, read.rows().size());
    if (!read.rows().equals(StreamModel.computeDeadLetters(expectedCount))) {
      violations.addViolation(
          Promise.EXACTLY_ONCE, read, "does not hold each malformed record once");
    }
  }

  /**
   * From the end of a job until the next submission, no sink changes. They also agree, unless its
   * error says that it could not publish its last checkpoint.
   */
  private void checkIntervalsWithoutJob() {
    List<Submission> submissions =
        history.listEvents(Submission.class).stream()
            .filter(submission -> submission.batchNumber() == job.getBatchNumber())
            .toList();
    for (String jobId : submissions.stream().map(Submission::detail).distinct().toList()) {
      Optional<StatusRead> terminalRead = jobs.findFirstTerminalRead(jobId);
      boolean mayDiffer =
          terminalRead
              .filter(read -> read.error().contains("keeps its unpublished checkpoints"))
              .isPresent();
      long endMicros = terminalRead.map(StatusRead::endMicros).orElse(Long.MAX_VALUE);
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
      Map<String, TableRead> firstReadsByTable = new HashMap<>();
      for (TableRead read : reads) {
        TableRead expected =
            mayDiffer
                ? firstReadsByTable.computeIfAbsent(read.table(), _ -> read)
                : reads.getFirst();
        if (!read.rows().equals(expected.rows())) {
          violations.addViolation(
              Promise.ATOMIC_OUTPUT, read, "differs from another read after the end of its job");
        }
      }
    }
  }
}
