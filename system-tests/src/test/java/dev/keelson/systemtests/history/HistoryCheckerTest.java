package dev.keelson.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.systemtests.history.Event.AccessProbe;
import dev.keelson.systemtests.history.Event.Append;
import dev.keelson.systemtests.history.Event.ClientFailure;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.DeltaAudit;
import dev.keelson.systemtests.history.Event.Drain;
import dev.keelson.systemtests.history.Event.EndRequest;
import dev.keelson.systemtests.history.Event.ExpectedError;
import dev.keelson.systemtests.history.Event.Outcome;
import dev.keelson.systemtests.history.Event.Quiescence;
import dev.keelson.systemtests.history.Event.StaleWrite;
import dev.keelson.systemtests.history.Event.StatusRead;
import dev.keelson.systemtests.history.Event.Submission;
import dev.keelson.systemtests.history.Event.TableRead;
import dev.keelson.systemtests.history.Event.TokenRead;
import dev.keelson.systemtests.history.Violation.Promise;
import dev.keelson.systemtests.nemesis.WorkerDrain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Adds one anomaly at a time to a valid history. */
final class HistoryCheckerTest {
  private static final List<Long> FIRST_RESULT = BatchModel.computeSummary(0);
  private static final List<Long> SECOND_RESULT = BatchModel.computeSummary(2);

  /** Batch 0 succeeds, batch 2 is cancelled, and the stream job is stopped and resumed. */
  private static final List<Event> VALID_EVENTS =
      List.of(
          new Submission(0, 5, "first", 0, Outcome.UNKNOWN, "timeout"),
          new Submission(6, 10, "first", 0, Outcome.ACKNOWLEDGED, "job-1"),
          readStatus(20, "job-1", JobState.RUNNING),
          readStatus(30, "job-1", JobState.COMMITTING),
          readStatus(40, "job-1", JobState.SUCCEEDED),
          new Submission(6, 10, "second", 2, Outcome.ACKNOWLEDGED, "job-2"),
          new EndRequest(15, "job-2", JobState.CANCELLED),
          readStatus(20, "job-2", JobState.CANCELLED),
          new Submission(6, 10, "third", 4, Outcome.REFUSED, "no quorum"),
          readBatches(10, "left", "", List.of()),
          readBatches(33, "left", "", List.of(FIRST_RESULT)),
          readBatches(36, "right", "", List.of()),
          readBatches(50, "right", "", List.of(FIRST_RESULT)),
          new Submission(
              0, 5, "stream", StreamJob.TOTALS.getBatchNumber(), Outcome.ACKNOWLEDGED, "job-3"),
          new Append(1, 20),
          new Append(50, 1000),
          readTotals(20, computeTotals(10, 12, 0, 20)),
          new EndRequest(25, "job-3", JobState.STOPPED),
          readStatus(30, "job-3", JobState.STOPPED),
          readTotals(35, computeTotals(15, 15, 15, 20)),
          new Submission(
              45, 48, "resumed", StreamJob.TOTALS.getBatchNumber(), Outcome.ACKNOWLEDGED, "job-4"),
          new Quiescence(90),
          readTotals(95, computeTotals(1000, 1000, 1000, 1000)),
          readDeadLetters(95, 0, 998),
          new EndRequest(100, "job-4", JobState.STOPPED),
          readStatus(110, "job-4", JobState.STOPPED),
          new TokenRead(10, "left", 1, 1),
          new TokenRead(20, "left", 3, 1),
          new StaleWrite(30, "left", "epoch", "STALE_EPOCH"),
          new Submission(
              60, 61, "second job", Submission.CONFLICT, Outcome.INVALID, "SINK_CONFLICT"),
          readRows(60, "operators", Content.OPERATOR_TOTALS, computeOperatorTotals(30, 20, 25, 40)),
          new Drain(60, new WorkerDrain("worker-1", List.of("DRAINING", "DRAINED"), 0, List.of())),
          new DeltaAudit("totals", 5, 2, List.of(), List.of()),
          new AccessProbe("a wrong token", false));

  @Test
  void acceptsValidHistory() {
    assertThat(findViolations(List.of())).isEmpty();
  }

  @Test
  void acceptsConcurrentReadsInEitherOrder() {
    assertThat(
            findViolations(
                List.of(new TableRead(31, 39, "left", Content.BATCH_RESULTS, "", List.of()))))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"other_totals, 0", "totals, 1"})
  void unpublishedCheckpointsLetSinksDifferButNotChange(String table, int expectedViolationCount) {
    assertThat(
            findViolations(
                List.of(
                    new StatusRead(
                        28,
                        29,
                        "job-3",
                        JobState.STOPPED,
                        "The job keeps its unpublished checkpoints"),
                    readRows(40, table, Content.STREAM_TOTALS, computeTotals(20, 20, 20, 20)))))
        .hasSize(expectedViolationCount);
  }

  static Stream<Arguments> listAnomalies() {
    List<List<Long>> shiftedTotals = new ArrayList<>(computeTotals(20, 20, 20, 20));
    List<Long> row = shiftedTotals.removeLast();
    shiftedTotals.add(List.of(row.get(0), row.get(1), row.get(2), row.get(3) + 7, row.get(4)));
    List<List<Long>> withoutJoinedRow = new ArrayList<>(computeOperatorTotals(50, 50, 50, 50));
    withoutJoinedRow.remove(StreamModel.PARTITION_COUNT);
    Submission otherJob = new Submission(60, 61, "other", 6, Outcome.ACKNOWLEDGED, "job-5");
    return Stream.of(
        createAnomaly(
            Promise.IDENTICAL_OUTPUT,
            "wrong, missing or extra rows",
            readBatches(60, "left", "", List.of(List.of(0L, 2 * FIRST_RESULT.getLast())))),
        createAnomaly(
            Promise.ATOMIC_OUTPUT,
            "Batch 2 is visible but",
            readBatches(60, "left", "", List.of(FIRST_RESULT, SECOND_RESULT))),
        createAnomaly(
            Promise.ATOMIC_OUTPUT,
            "Batch 4 is visible but",
            readBatches(60, "left", "", List.of(FIRST_RESULT, BatchModel.computeSummary(4)))),
        createAnomaly(
            Promise.ATOMIC_OUTPUT,
            "before its commit decision",
            readBatches(15, "left", "", List.of(FIRST_RESULT))),
        createAnomaly(
            Promise.ATOMIC_OUTPUT, "has disappeared", readBatches(37, "left", "", List.of())),
        createAnomaly(
            Promise.ATOMIC_OUTPUT,
            "has succeeded but is not visible",
            readBatches(45, "right", "", List.of())),
        createAnomaly(
            Promise.ATOMIC_OUTPUT,
            "saw different commits",
            readBatches(36, "left", "query", List.of(FIRST_RESULT)),
            readBatches(36, "right", "query", List.of())),
        createAnomaly(
            Promise.ATOMIC_OUTPUT, "contradicts", readStatus(60, "job-2", JobState.RUNNING)),
        createAnomaly(
            Promise.ATOMIC_OUTPUT, "contradicts", readStatus(12, "job-2", JobState.COMMITTING)),
        createAnomaly(
            Promise.ATOMIC_OUTPUT,
            "after the end of its job",
            readTotals(40, computeTotals(20, 20, 20, 20))),
        createAnomaly(Promise.EXACTLY_ONCE, "over a prefix", readTotals(60, shiftedTotals)),
        createAnomaly(
            Promise.EXACTLY_ONCE, "went backward", readTotals(60, computeTotals(99, 14, 99, 99))),
        createAnomaly(
            Promise.EXACTLY_ONCE,
            "than were appended",
            readTotals(47, computeTotals(21, 20, 20, 20))),
        createAnomaly(Promise.EXACTLY_ONCE, "record once", readDeadLetters(60, 0, 0)),
        createAnomaly(Promise.EXACTLY_ONCE, "record once", readDeadLetters(92, 0)),
        createAnomaly(
            Promise.BOUNDED_LAG,
            "lacks events",
            readTotals(92, computeTotals(1000, 999, 999, 999))),
        createAnomaly(Promise.DURABLE_SUBMISSION, "state=null", readStatus(60, "job-1", null)),
        createAnomaly(
            Promise.DURABLE_SUBMISSION,
            "conflicts with job job-1",
            new Submission(60, 61, "first", 0, Outcome.ACKNOWLEDGED, "job-5"),
            readStatus(70, "job-5", JobState.SUCCEEDED)),
        createAnomaly(Promise.FENCING, "follows epoch 3", new TokenRead(30, "left", 2, 1)),
        createAnomaly(
            Promise.FENCING, "follows epoch 3, attempt 1", new TokenRead(30, "left", 3, 0)),
        createAnomaly(
            Promise.COMPLETION,
            "No client requested",
            otherJob,
            new ExpectedError(62, "job-5", ErrorCode.SINK_CONFLICT),
            new StatusRead(70, 71, "job-5", JobState.FAILED, "ROW_REJECTED: too long")),
        createAnomaly(Promise.FENCING, "was applied", new StaleWrite(40, "left", "epoch", null)),
        createAnomaly(
            Promise.EXACTLY_ONCE,
            "over a prefix",
            readRows(70, "operators", Content.OPERATOR_TOTALS, withoutJoinedRow)),
        createAnomaly(
            Promise.EXACTLY_ONCE,
            "went backward",
            readRows(
                70, "operators", Content.OPERATOR_TOTALS, computeOperatorTotals(30, 19, 25, 40))),
        createAnomaly(
            Promise.EXACTLY_ONCE,
            "sinks of another job",
            new Submission(
                60, 61, "third job", Submission.CONFLICT, Outcome.ACKNOWLEDGED, "job-5")),
        createAnomaly(
            Promise.DRAIN,
            "in use",
            new Drain(70, new WorkerDrain("worker-1", List.of("DRAINING", "ALIVE"), 0, List.of()))),
        createAnomaly(
            Promise.DRAIN,
            "in use",
            new Drain(70, new WorkerDrain("worker-1", List.of("DRAINED"), 0, List.of("job-4")))),
        createAnomaly(
            Promise.CLEANUP,
            "lacks 1 files",
            new DeltaAudit("left", 5, 2, List.of("live.parquet"), List.of())),
        createAnomaly(
            Promise.CLEANUP,
            "keeps 1 expired files",
            new DeltaAudit("left", 5, 2, List.of(), List.of("old.parquet"))),
        createAnomaly(
            Promise.ACCESS_CONTROL,
            "has succeeded",
            new AccessProbe("a request without TLS", true)),
        createAnomaly(Promise.COMPLETION, "did not end", otherJob),
        createAnomaly(
            Promise.COMPLETION,
            "No client requested",
            otherJob,
            readStatus(70, "job-5", JobState.FAILED)),
        createAnomaly(
            Promise.COMPLETION, "Timed out", new ClientFailure(60, "client", "Timed out")));
  }

  @ParameterizedTest
  @MethodSource("listAnomalies")
  void rejectsAnomaly(Promise expectedPromise, String expectedText, List<Event> events) {
    assertThat(findViolations(events))
        .singleElement()
        .satisfies(
            violation -> {
              assertThat(violation.promise()).isEqualTo(expectedPromise);
              assertThat(violation.description()).contains(expectedText);
            });
  }

  private static List<Violation> findViolations(List<Event> addedEvents) {
    History history = new History();
    VALID_EVENTS.forEach(history::addEvent);
    addedEvents.forEach(history::addEvent);
    return HistoryChecker.findViolations(history);
  }

  private static Arguments createAnomaly(Promise promise, String text, Event... events) {
    return Arguments.of(promise, text, List.of(events));
  }

  private static Event readStatus(long micros, String jobId, @Nullable JobState state) {
    return new StatusRead(micros, micros + 1, jobId, state, "");
  }

  private static Event readBatches(
      long micros, String table, String queryId, List<List<Long>> rows) {
    return new TableRead(micros, micros + 1, table, Content.BATCH_RESULTS, queryId, rows);
  }

  private static Event readRows(long micros, String table, Content content, List<List<Long>> rows) {
    return new TableRead(micros, micros + 1, table, content, "", rows);
  }

  private static List<List<Long>> computeOperatorTotals(long... prefixLengths) {
    return new OperatorModel().computeRows(Arrays.stream(prefixLengths).boxed().toList());
  }

  private static Event readTotals(long micros, List<List<Long>> rows) {
    return new TableRead(micros, micros + 1, "totals", Content.STREAM_TOTALS, "", rows);
  }

  private static Event readDeadLetters(long micros, long... offsets) {
    List<List<Long>> rows = Arrays.stream(offsets).mapToObj(List::of).toList();
    return new TableRead(micros, micros + 1, "dead_letters", Content.DEAD_LETTERS, "", rows);
  }

  private static List<List<Long>> computeTotals(long... prefixLengths) {
    return new StreamModel().computeRows(Arrays.stream(prefixLengths).boxed().toList());
  }
}
