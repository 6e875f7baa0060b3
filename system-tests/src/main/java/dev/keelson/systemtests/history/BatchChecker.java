package dev.keelson.systemtests.history;

import com.google.common.collect.Sets;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.Outcome;
import dev.keelson.systemtests.history.Event.StatusRead;
import dev.keelson.systemtests.history.Event.Submission;
import dev.keelson.systemtests.history.Event.TableRead;
import dev.keelson.systemtests.history.Violation.Promise;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks each state of the tables to which every batch job appends its result. */
final class BatchChecker {
  private final List<TableRead> reads;
  private final Map<Long, BatchJob> jobsByNumber = new HashMap<>();
  private final Map<String, Violation> violationsByKey = new LinkedHashMap<>();

  /**
   * What clients know about one batch number.
   *
   * @param minVisibleMicros the latest time at which its commit is known not to have been decided
   * @param successMicros when a client was first told that it had succeeded
   */
  private record BatchJob(List<Long> summary, long minVisibleMicros, long successMicros) {}

  BatchChecker(History history, JobChecker jobs) {
    reads = HistoryChecker.listReads(history, Content.BATCH_RESULTS);
    history.listEvents(Submission.class).stream()
        .filter(submission -> submission.batchNumber() >= 0)
        .collect(Collectors.groupingBy(Submission::batchNumber))
        .forEach((number, attempts) -> jobsByNumber.put(number, createJob(number, attempts, jobs)));
  }

  /** Returns the first violation of each promise per table and batch number. */
  List<Violation> findViolations() {
    reads.forEach(this::checkRead);
    HistoryChecker.forEachOrderedPair(
        reads,
        (earlier, later) -> {
          for (long number : Sets.difference(listNumbers(earlier), listNumbers(later))) {
            addViolation(Promise.ATOMIC_OUTPUT, later, number, "has disappeared");
          }
        });
    return List.copyOf(violationsByKey.values());
  }

  private static BatchJob createJob(long number, List<Submission> attempts, JobChecker jobs) {
    long minVisibleMicros =
        attempts.stream()
            .filter(attempt -> attempt.outcome() != Outcome.REFUSED)
            .mapToLong(Submission::startMicros)
            .min()
            .orElse(Long.MAX_VALUE);
    long successMicros = Long.MAX_VALUE;
    for (Submission attempt : attempts) {
      for (StatusRead read : jobs.listReads(attempt.detail())) {
        switch (read.state()) {
          case QUEUED, RUNNING -> minVisibleMicros = Math.max(minVisibleMicros, read.startMicros());
          case FAILED, CANCELLED, STOPPED -> minVisibleMicros = Long.MAX_VALUE;
          case SUCCEEDED -> successMicros = Math.min(successMicros, read.endMicros());
          case COMMITTING, ABANDONED -> {}
          case null -> {}
        }
      }
    }
    return new BatchJob(BatchModel.computeSummary(number), minVisibleMicros, successMicros);
  }

  private void checkRead(TableRead read) {
    for (List<Long> row : read.rows()) {
      long number = row.getFirst();
      BatchJob job = jobsByNumber.get(number);
      if (job == null || job.minVisibleMicros() == Long.MAX_VALUE) {
        addViolation(
            Promise.ATOMIC_OUTPUT, read, number, "is visible but was refused, cancelled or failed");
      } else if (read.endMicros() < job.minVisibleMicros()) {
        addViolation(Promise.ATOMIC_OUTPUT, read, number, "is visible before its commit decision");
      } else if (!row.equals(job.summary())) {
        addViolation(Promise.IDENTICAL_OUTPUT, read, number, "has wrong, missing or extra rows");
      }
    }
    Set<Long> numbers = listNumbers(read);
    jobsByNumber.forEach(
        (number, job) -> {
          if (job.successMicros() < read.startMicros() && !numbers.contains(number)) {
            addViolation(Promise.ATOMIC_OUTPUT, read, number, "has succeeded but is not visible");
          }
        });
  }

  private static Set<Long> listNumbers(TableRead read) {
    return read.rows().stream().map(List::getFirst).collect(Collectors.toSet());
  }

  private void addViolation(Promise promise, TableRead read, long number, String problem) {
    violationsByKey.computeIfAbsent(
        promise + read.table() + number,
        _ ->
            Violation.create(
                promise,
                "Batch %d %s in %s, read from %d to %d us",
                number,
                problem,
                read.table(),
                read.startMicros(),
                read.endMicros()));
  }
}
