package dev.keelson.systemtests.history;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.systemtests.history.Event.CommitOutcome;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.DeltaAudit;
import dev.keelson.systemtests.history.Event.Fault;
import dev.keelson.systemtests.history.Event.FileRemoval;
import dev.keelson.systemtests.history.Event.InputTransaction;
import dev.keelson.systemtests.history.Event.LedgerWrite;
import dev.keelson.systemtests.history.Event.StaleWrite;
import dev.keelson.systemtests.history.Event.StatusRead;
import dev.keelson.systemtests.history.Event.Submission;
import dev.keelson.systemtests.history.Event.TableRead;
import dev.keelson.systemtests.history.Event.TokenRead;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Counts the events of a history, which shows what a run has covered. */
final class HistorySummary {
  private HistorySummary() {}

  static String formatSummary(History history) {
    JobChecker jobs = new JobChecker(history);
    List<Submission> submissions = history.listEvents(Submission.class);
    Map<String, Object> lines = new LinkedHashMap<>();
    lines.put("faults", countByKey(history.listEvents(Fault.class).stream(), Fault::kind));
    lines.put("submissions", countByKey(submissions.stream(), Submission::outcome));
    lines.put(
        "jobs",
        countByKey(
            submissions.stream()
                .map(Submission::detail)
                .distinct()
                .flatMap(jobId -> jobs.findFirstTerminalRead(jobId).stream()),
            HistorySummary::describeEnd));
    lines.put(
        "table reads",
        countByKey(
            history.listEvents(TableRead.class).stream(),
            read -> read.queryId().isEmpty() ? read.content().name() : "through Keelson"));
    lines.put("rows at the end", countLastRows(history));
    lines.put(
        "ledger writes",
        countByKey(
            history.listEvents(LedgerWrite.class).stream(),
            write ->
                "%s%s %s"
                    .formatted(
                        write.isExternal() ? "external " : "", write.kind(), write.state())));
    lines.put(
        "catalog reads",
        countByKey(
            history.listEvents(Event.CatalogRead.class).stream(),
            read -> read.appendNumbers().isEmpty() ? "empty" : "with views"));
    lines.put(
        "ledger versions that remove files",
        countByKey(history.listEvents(FileRemoval.class).stream(), FileRemoval::operation));
    lines.put(
        "tables of the resolution client's jobs",
        countByKey(
            history.listEvents(CommitOutcome.class).stream(),
            outcome ->
                "%s %s %s"
                    .formatted(
                        outcome.state(),
                        outcome.isPublished() ? "with" : "without",
                        outcome.table())));
    lines.put(
        "successful scripts",
        countByKey(history.listEvents(Event.SchemaWrite.class).stream(), Event.SchemaWrite::kind));
    lines.put("schema reads", history.listEvents(Event.SchemaRead.class).size());
    lines.put("input transactions", history.listEvents(InputTransaction.class).size());
    lines.put(
        "highest attempt by epoch",
        history.listEvents(TokenRead.class).stream()
            .collect(
                Collectors.toMap(TokenRead::epoch, TokenRead::attempt, Math::max, TreeMap::new)));
    lines.put(
        "stale writes",
        countByKey(
            history.listEvents(StaleWrite.class).stream(),
            write ->
                write.staleField()
                    + " "
                    + Objects.requireNonNullElse(write.errorCode(), "applied")));
    List<DeltaAudit> audits = history.listEvents(DeltaAudit.class);
    lines.put(
        "Delta files",
        "%d replaced, %d deleted"
            .formatted(
                audits.stream().mapToInt(DeltaAudit::removedCount).sum(),
                audits.stream().mapToInt(DeltaAudit::deletedCount).sum()));
    long[] lagMicros = StreamChecker.createTotalsChecker(history, jobs).computeLagMicros();
    if (lagMicros.length > 0) {
      lines.put(
          "stream lag, including faults and restarts",
          "median %d ms, maximum %d ms"
              .formatted(
                  lagMicros[lagMicros.length / 2] / 1000, lagMicros[lagMicros.length - 1] / 1000));
    }
    return lines.entrySet().stream()
        .filter(line -> !line.getValue().equals(Map.of()))
        .map(line -> "  %s: %s%n".formatted(line.getKey(), line.getValue()))
        .collect(Collectors.joining());
  }

  static <T, K> Map<K, Long> countByKey(Stream<T> values, Function<T, K> keyFunction) {
    return values.collect(Collectors.groupingBy(keyFunction, TreeMap::new, Collectors.counting()));
  }

  private static String describeEnd(StatusRead read) {
    return read.state()
        + Arrays.stream(ErrorCode.values())
            .filter(read::hasErrorCode)
            .map(code -> " with " + code)
            .collect(Collectors.joining());
  }

  private static Map<String, Integer> countLastRows(History history) {
    Map<String, Integer> rowCounts = new TreeMap<>();
    for (Content content :
        List.of(
            Content.DEAD_LETTERS,
            Content.LATE_EVENTS,
            Content.FINAL_ROWS,
            Content.REJECTED_EVENTS,
            Content.LEDGER)) {
      HistoryChecker.listReads(history, content)
          .forEach(read -> rowCounts.put(read.table(), read.rows().size()));
    }
    return rowCounts;
  }
}
