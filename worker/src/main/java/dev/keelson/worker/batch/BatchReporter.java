package dev.keelson.worker.batch;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptFailure;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.AttemptStatus;
import dev.keelson.protocol.control.BatchReport;
import dev.keelson.protocol.control.PartitionHistogram;
import dev.keelson.protocol.control.SubscriptionStatus;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.transport.Transport;
import dev.keelson.worker.runtime.EventLoop;
import dev.keelson.worker.runtime.WorkerDirectory;
import dev.keelson.worker.shuffle.ExchangeInput;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Collects what the leader must learn, and sends it as one report. Belongs to the event loop. */
final class BatchReporter {
  private static final int MAX_RESULT_BYTES = Transport.MAX_FRAME_BYTES / 8;
  private static final long MIN_SLOW_UPLOAD_MICROS = 1_000_000;
  private static final Duration MAX_SLOW_UPLOAD_AGE = Duration.ofMinutes(10);

  private final WorkerDirectory workers;
  private final EventLoop eventLoop;
  private final Consumer<BatchReport> sender;
  private final BatchReport.Builder pendingReport = BatchReport.newBuilder();

  // A new leader needs these even after the task's exchanges are deleted.
  private final Map<AttemptId, AttemptResult> sinkResults = new HashMap<>();
  private long pendingResultBytes;
  private @Nullable AttemptResult slowUpload;
  private long slowUploadNanos;

  BatchReporter(WorkerDirectory workers, EventLoop eventLoop, Consumer<BatchReport> sender) {
    this.workers = workers;
    this.eventLoop = eventLoop;
    this.sender = sender;
  }

  /** Reports an oversized result as a failure, because its frame would close the connection. */
  void reportResult(AttemptResult result) {
    if (result.getSerializedSize() > MAX_RESULT_BYTES) {
      reportFailure(
          result.getAttempt(),
          FailureCodec.createFailure(
              ErrorCode.LIMIT_EXCEEDED,
              "The task's report has %d bytes; expected at most %d"
                  .formatted(result.getSerializedSize(), MAX_RESULT_BYTES)));
      return;
    }
    if (pendingResultBytes >= MAX_RESULT_BYTES) {
      sendReport();
    }
    pendingResultBytes += result.getSerializedSize();
    pendingReport.addResults(result);
    retainSinkResult(result);
    if (result.getKind() == Assignment.Kind.UPLOAD
        && result.getRunTimeMicros() >= MIN_SLOW_UPLOAD_MICROS) {
      slowUpload = result;
      slowUploadNanos = System.nanoTime();
    }
  }

  void retainSinkResult(AttemptResult result) {
    if (result.getSinkOutputsCount() + result.getResultOutputsCount() > 0) {
      sinkResults.put(result.getAttempt(), result.toBuilder().clearExchanges().build());
    }
  }

  void reportFailure(AttemptId attempt, Failure failure) {
    pendingReport.addFailures(AttemptFailure.newBuilder().setAttempt(attempt).setFailure(failure));
  }

  void reportLostOutput(AttemptId attempt) {
    pendingReport.addLostOutputs(attempt);
  }

  void reportSubscription(SubscriptionStatus status) {
    pendingReport.addSubscriptions(status);
  }

  void reportHistograms(List<PartitionHistogram> histograms) {
    pendingReport.addAllHistograms(histograms);
  }

  /** Reports the status of {@code attempt} if it differs from the last one reported. */
  void updateStatus(Attempt attempt) {
    ExchangeInput input = attempt.findInput(ExchangeInput.State.BLOCKED);
    if (input == null
        && !attempt.isUploading
        && attempt.reportedStatus.getState() == AttemptStatus.State.ACTIVE) {
      return;
    }
    AttemptStatus.Builder status = attempt.createActiveStatus().toBuilder();
    if (input != null) {
      status
          .setState(AttemptStatus.State.BLOCKED)
          .setMissingStage(input.getStage())
          .addAllMissingMapIndexes(input.getFirstMissingMaps())
          .addAllUnreachableWorkerIndexes(workers.getIndexes(input.getUnreachableSources()));
    }
    if (!status.build().equals(attempt.reportedStatus)) {
      attempt.reportedStatus = status.build();
      pendingReport.addStatuses(attempt.reportedStatus);
    }
  }

  void sendReport() {
    BatchReport report = pendingReport.build();
    pendingResultBytes = 0;
    if (report.getSerializedSize() > 0) {
      pendingReport.clear();
      sender.accept(report);
    }
  }

  /**
   * Returns the state for a registration, which replaces the pending report. If the results do not
   * fit one frame, the largest follow in reports after the current event.
   */
  BatchReport createState(Collection<Attempt> attempts, List<AttemptResult> storedOutputs) {
    pendingReport.clear();
    BatchReport.Builder state = BatchReport.newBuilder();
    if (slowUpload != null && System.nanoTime() - slowUploadNanos < MAX_SLOW_UPLOAD_AGE.toNanos()) {
      state.setSlowUpload(slowUpload);
    }
    for (Attempt attempt : attempts) {
      // BLOCKED names workers by index, so it is reported once the new directory has arrived.
      attempt.reportedStatus = attempt.createActiveStatus();
      state.addStatuses(attempt.reportedStatus);
    }
    Map<AttemptId, AttemptResult> results = new HashMap<>(sinkResults);
    for (AttemptResult output : storedOutputs) {
      results.merge(
          output.getAttempt(),
          output,
          (sinks, _) -> sinks.toBuilder().addAllExchanges(output.getExchangesList()).build());
    }
    Deque<AttemptResult> unsentResults =
        results.values().stream()
            .sorted(Comparator.comparingInt(AttemptResult::getSerializedSize))
            .collect(Collectors.toCollection(ArrayDeque::new));
    moveResults(unsentResults, state);
    while (!unsentResults.isEmpty()) {
      BatchReport.Builder report = BatchReport.newBuilder();
      moveResults(unsentResults, report);
      eventLoop.execute(() -> sender.accept(report.build()));
    }
    return state.build();
  }

  private static void moveResults(Deque<AttemptResult> results, BatchReport.Builder report) {
    for (long byteCount = 0; byteCount < MAX_RESULT_BYTES && !results.isEmpty(); ) {
      byteCount += results.getFirst().getSerializedSize();
      report.addResults(results.removeFirst());
    }
  }

  void removeJobs(Collection<String> jobIds) {
    sinkResults.keySet().removeIf(id -> jobIds.contains(id.getStage().getJobId()));
  }
}
