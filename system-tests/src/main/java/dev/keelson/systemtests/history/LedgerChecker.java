package dev.keelson.systemtests.history;

import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import dev.keelson.api.client.JobState;
import dev.keelson.systemtests.history.Event.CatalogRead;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.FileRemoval;
import dev.keelson.systemtests.history.Event.LedgerWrite;
import dev.keelson.systemtests.history.Event.LedgerWrite.Kind;
import dev.keelson.systemtests.history.Event.TableRead;
import dev.keelson.systemtests.history.Violation.Promise;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that the versions of the ledger are those of a serial order of its writers.
 *
 * <p>Each version must add the rows of one append, apply one rewrite or deletion, or change
 * nothing. A rewrite may skip the latest appends, which then follow it in the serial order, but
 * none that was visible before it started.
 */
final class LedgerChecker {
  private final History history;
  private final SampledEvents events;
  private final Map<Long, LedgerWrite> writesByNumber;
  private final Set<Long> appliedNumbers = new HashSet<>();
  private final Map<LedgerRow.Key, Long> visibleMicrosByKey = new HashMap<>();
  private final ReadViolations violations = new ReadViolations();
  private Map<LedgerRow.Key, LedgerRow> previousRows = Map.of();

  LedgerChecker(History history) {
    this.history = history;
    events = new SampledEvents(history);
    writesByNumber = Maps.uniqueIndex(history.listEvents(LedgerWrite.class), LedgerWrite::number);
  }

  /** Returns whether the stream job has caught up. A lost row must not turn into a timeout. */
  static boolean hasLastEvents(List<List<Long>> rows, long eventCount) {
    Set<Long> ids =
        rows.stream().map(values -> LedgerRow.fromValues(values).id()).collect(Collectors.toSet());
    return IntStream.range(0, StreamModel.PARTITION_COUNT)
        .allMatch(
            partition ->
                SampledEvents.listIds(partition, TimedEvent.countEvents(eventCount)).max().stream()
                    .allMatch(ids::contains));
  }

  List<Violation> findViolations() {
    // One reader records every version, in order.
    HistoryChecker.listReads(history, Content.LEDGER).forEach(this::checkVersion);
    List<Violation> result = new ArrayList<>(violations.listViolations());
    for (LedgerWrite write : writesByNumber.values()) {
      if (write.state() == JobState.FAILED && !hasPossibleConflict(write)) {
        result.add(Violation.create(Promise.COMPLETION, "%s had no conflicting writer", write));
      }
    }
    history.listEvents(CatalogRead.class).stream()
        .filter(read -> !hasViewsOfSuccessfulAppends(read))
        .findFirst()
        .ifPresent(
            read ->
                result.add(
                    Violation.create(
                        Promise.ATOMIC_OUTPUT,
                        "%s contradicts the outcomes of the appends",
                        read)));
    return result;
  }

  private boolean hasViewsOfSuccessfulAppends(CatalogRead read) {
    Set<Long> unexpectedNumbers = new HashSet<>(read.appendNumbers());
    for (LedgerWrite write : writesByNumber.values()) {
      if (write.kind() == Kind.APPEND
          && !write.isExternal()
          && write.state() == JobState.SUCCEEDED
          && !unexpectedNumbers.remove(write.number())
          && write.endMicros() < read.startMicros()) {
        return false;
      }
    }
    return unexpectedNumbers.isEmpty();
  }

  /** The stream job's compaction can fail an overwrite, but never a correction. */
  private boolean hasPossibleConflict(LedgerWrite write) {
    return write.kind() != Kind.APPEND
        && history.listEvents(FileRemoval.class).stream()
            .filter(
                removal ->
                    write.kind() == Kind.REWRITE || !removal.operation().equals("Keelson OPTIMIZE"))
            .anyMatch(
                removal ->
                    removal.startMicros() <= write.endMicros()
                        && write.startMicros() <= removal.endMicros());
  }

  private void checkVersion(TableRead read) {
    Map<LedgerRow.Key, LedgerRow> rows = new LinkedHashMap<>();
    read.rows().stream().map(LedgerRow::fromValues).forEach(row -> rows.put(row.getKey(), row));
    if (rows.size() < read.rows().size()) {
      violations.addViolation(Promise.SERIALIZABLE_COMMITS, read, "has duplicate rows");
    }
    checkDeletion(read, rows);
    checkAppend(
        read,
        rows.values().stream().filter(row -> !previousRows.containsKey(row.getKey())).toList());
    checkRewrite(read, rows);
    for (LedgerWrite write : writesByNumber.values()) {
      if (write.state() == JobState.SUCCEEDED
          && write.endMicros() < read.startMicros()
          && !appliedNumbers.contains(write.number())) {
        addViolation(read, "lacks a write that has succeeded", write.number());
      }
    }
    events.checkPrefixes(
        read,
        rows.values().stream()
            .filter(row -> row.appendNumber() == LedgerRow.STREAM_NUMBER)
            .map(LedgerRow::id)
            .toList(),
        _ -> true,
        violations);
    previousRows = rows;
  }

  private void checkDeletion(TableRead read, Map<LedgerRow.Key, LedgerRow> rows) {
    List<LedgerRow> removedRows =
        previousRows.values().stream().filter(row -> !rows.containsKey(row.getKey())).toList();
    if (removedRows.size() == 1
        && removedRows.getFirst().id() == LedgerRow.DELETABLE_ID
        && writesByNumber.get(-removedRows.getFirst().appendNumber())
            instanceof LedgerWrite deletion
        && deletion.startMicros() <= read.endMicros()
        && previousRows.entrySet().containsAll(rows.entrySet())) {
      checkWrite(read, deletion.number());
    } else {
      checkEmpty(read, "lost rows", removedRows.stream());
    }
  }

  private void checkAppend(TableRead read, List<LedgerRow> addedRows) {
    addedRows.forEach(row -> visibleMicrosByKey.put(row.getKey(), read.endMicros()));
    if (addedRows.stream()
        .allMatch(row -> row.equals(new LedgerRow(LedgerRow.STREAM_NUMBER, row.id(), 0, 0)))) {
      return;
    }
    long number = addedRows.getLast().appendNumber();
    if (addedRows.equals(LedgerRow.listAppendedRows(number))) {
      checkWrite(read, number);
    } else {
      checkEmpty(read, "gained rows that are not those of one append", addedRows.stream());
    }
  }

  private void checkRewrite(TableRead read, Map<LedgerRow.Key, LedgerRow> rows) {
    MapDifference<LedgerRow.Key, LedgerRow> difference = Maps.difference(previousRows, rows);
    Collection<MapDifference.ValueDifference<LedgerRow>> changes =
        difference.entriesDiffering().values();
    if (changes.isEmpty()) {
      return;
    }
    long number = changes.iterator().next().rightValue().rewriteNumber();
    checkWrite(read, number);
    checkEmpty(
        read,
        "lost an update",
        changes.stream()
            .filter(change -> !change.leftValue().applyRewrite(number).equals(change.rightValue()))
            .map(MapDifference.ValueDifference::rightValue));
    LedgerWrite write = writesByNumber.get(number);
    long minSnapshotMicros =
        difference.entriesDiffering().keySet().stream()
            .mapToLong(this::getVisibleMicros)
            .reduce(write == null ? 0 : write.startMicros(), Math::max);
    checkEmpty(
        read,
        "has rows that a later rewrite skipped",
        difference.entriesInCommon().values().stream()
            .filter(row -> getVisibleMicros(row.getKey()) <= minSnapshotMicros));
  }

  /** Checks the write {@code number}, whose effect {@code read} is the first to show. */
  private void checkWrite(TableRead read, long number) {
    LedgerWrite write = writesByNumber.get(number);
    if (write == null || write.state() != JobState.SUCCEEDED) {
      addViolation(read, "shows a write that did not succeed", number);
    }
    if (!appliedNumbers.add(number)) {
      addViolation(read, "shows a write for the second time", number);
    }
  }

  private long getVisibleMicros(LedgerRow.Key key) {
    return Objects.requireNonNull(visibleMicrosByKey.get(key));
  }

  private void addViolation(TableRead read, String problem, long writeNumber) {
    violations.addViolation(
        Promise.SERIALIZABLE_COMMITS, read, problem, List.of(List.of(writeNumber)));
  }

  private void checkEmpty(TableRead read, String problem, Stream<LedgerRow> wrongRows) {
    List<List<Long>> values = wrongRows.map(LedgerRow::toValues).toList();
    if (!values.isEmpty()) {
      violations.addViolation(Promise.SERIALIZABLE_COMMITS, read, problem, values);
    }
  }
}
