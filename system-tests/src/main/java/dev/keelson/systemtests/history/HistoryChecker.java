package dev.keelson.systemtests.history;

import dev.keelson.systemtests.history.Event.AccessProbe;
import dev.keelson.systemtests.history.Event.ClientFailure;
import dev.keelson.systemtests.history.Event.CommitOutcome;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.DeltaAudit;
import dev.keelson.systemtests.history.Event.Drain;
import dev.keelson.systemtests.history.Event.Quiescence;
import dev.keelson.systemtests.history.Event.StaleWrite;
import dev.keelson.systemtests.history.Event.TableRead;
import dev.keelson.systemtests.history.Event.TokenRead;
import dev.keelson.systemtests.history.Violation.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** Tests a history against the promises. It reads nothing but the history. */
final class HistoryChecker {
  private HistoryChecker() {}

  static List<Violation> findViolations(History history) {
    JobChecker jobs = new JobChecker(history);
    List<Violation> violations = new ArrayList<>(jobs.findViolations());
    violations.addAll(new BatchChecker(history, jobs).findViolations());
    violations.addAll(StreamChecker.createTotalsChecker(history, jobs).findViolations());
    violations.addAll(StreamChecker.createOperatorChecker(history, jobs).findViolations());
    violations.addAll(new EventTimeChecker(history).findViolations());
    violations.addAll(new RejectionChecker(history).findViolations());
    violations.addAll(new LedgerChecker(history).findViolations());
    violations.addAll(new StatementChecker(history).findViolations());
    checkCommitOutcomes(history, violations);
    checkOperations(history, violations);
    checkQueries(history, violations);
    checkFencing(history, violations);
    for (ClientFailure failure : history.listEvents(ClientFailure.class)) {
      violations.add(Violation.create(Promise.COMPLETION, "%s", failure));
    }
    return violations;
  }

  /** Returns {@code Long.MAX_VALUE} if the round did not reach quiescence. */
  static long getQuiescenceMicros(History history) {
    return history.listEvents(Quiescence.class).stream()
        .mapToLong(Quiescence::startMicros)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  static List<TableRead> listReads(History history, Content content) {
    return history.listEvents(TableRead.class).stream()
        .filter(read -> read.content() == content)
        .toList();
  }

  /**
   * Calls {@code consumer} with each read and the earlier reads of its table that ended before it
   * started. Pairs that follow from others by transitivity are left out.
   */
  static void forEachOrderedPair(List<TableRead> reads, BiConsumer<TableRead, TableRead> consumer) {
    for (List<TableRead> tableReads :
        reads.stream().collect(Collectors.groupingBy(TableRead::table)).values()) {
      List<TableRead> byEnd =
          tableReads.stream().sorted(Comparator.comparingLong(TableRead::endMicros)).toList();
      for (int index = 0; index < byEnd.size(); index++) {
        TableRead later = byEnd.get(index);
        long maxStartMicros = Long.MIN_VALUE;
        for (TableRead earlier : byEnd.subList(0, index).reversed()) {
          if (earlier.endMicros() < maxStartMicros) {
            break;
          }
          if (earlier.endMicros() < later.startMicros()) {
            consumer.accept(earlier, later);
            maxStartMicros = Math.max(maxStartMicros, earlier.startMicros());
          }
        }
      }
    }
  }

  /** The tables that one query reads are written by the same jobs, with the same content. */
  private static void checkQueries(History history, List<Violation> violations) {
    Map<String, TableRead> firstReads = new HashMap<>();
    for (TableRead read : history.listEvents(TableRead.class)) {
      TableRead first = firstReads.computeIfAbsent(read.queryId(), _ -> read);
      if (!read.queryId().isEmpty() && !first.rows().equals(read.rows())) {
        violations.add(
            Violation.create(
                Promise.ATOMIC_OUTPUT,
                "Query %s saw different commits in %s and %s",
                read.queryId(),
                first.table(),
                read.table()));
      }
    }
  }

  private static void checkCommitOutcomes(History history, List<Violation> violations) {
    List<TableRead> reads = listReads(history, Content.JOB_NUMBERS);
    for (CommitOutcome outcome : history.listEvents(CommitOutcome.class)) {
      reads.stream()
          .filter(read -> read.table().equals(outcome.table()) && contradicts(read, outcome))
          .findFirst()
          .ifPresent(
              read ->
                  violations.add(
                      Violation.create(
                          Promise.ATOMIC_OUTPUT,
                          "The read at %d us contradicts %s",
                          read.startMicros(),
                          outcome)));
    }
  }

  private static boolean contradicts(TableRead read, CommitOutcome outcome) {
    int rowCount = Collections.frequency(read.rows(), List.of(outcome.jobNumber()));
    int expectedRowCount = outcome.isPublished() ? 1 : 0;
    return read.startMicros() > outcome.endMicros()
        ? rowCount != expectedRowCount
        : rowCount > expectedRowCount;
  }

  private static void checkOperations(History history, List<Violation> violations) {
    for (Drain drain : history.listEvents(Drain.class)) {
      if (!drain.observation().leavesWorkerIdle()) {
        violations.add(Violation.create(Promise.DRAIN, "%s left the worker in use", drain));
      }
    }
    for (DeltaAudit audit : history.listEvents(DeltaAudit.class)) {
      if (!audit.missingUris().isEmpty()) {
        violations.add(
            Violation.create(
                Promise.CLEANUP,
                "%s lacks %d files, such as %s",
                audit.table(),
                audit.missingUris().size(),
                audit.missingUris().getFirst()));
      }
      if (!audit.expiredUris().isEmpty()) {
        violations.add(
            Violation.create(
                Promise.CLEANUP,
                "%s keeps %d expired files, such as %s",
                audit.table(),
                audit.expiredUris().size(),
                audit.expiredUris().getFirst()));
      }
    }
    for (AccessProbe probe : history.listEvents(AccessProbe.class)) {
      if (probe.hasSucceeded()) {
        violations.add(
            Violation.create(Promise.ACCESS_CONTROL, "%s has succeeded", probe.description()));
      }
    }
  }

  private static void checkFencing(History history, List<Violation> violations) {
    Comparator<TokenRead> tokenOrder =
        Comparator.comparingLong(TokenRead::epoch).thenComparingLong(TokenRead::attempt);
    Map<String, TokenRead> lastReadsByTable = new HashMap<>();
    for (TokenRead read : history.listEvents(TokenRead.class)) {
      TokenRead previous = lastReadsByTable.put(read.table(), read);
      if (previous != null && tokenOrder.compare(read, previous) < 0) {
        violations.add(
            Violation.create(
                Promise.FENCING,
                "%s follows epoch %d, attempt %d",
                read,
                previous.epoch(),
                previous.attempt()));
      }
    }
    for (StaleWrite write : history.listEvents(StaleWrite.class)) {
      if (write.errorCode() == null) {
        violations.add(Violation.create(Promise.FENCING, "%s was applied", write));
      }
    }
  }
}
