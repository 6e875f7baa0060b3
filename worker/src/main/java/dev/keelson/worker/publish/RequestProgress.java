package dev.keelson.worker.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.control.SinkMarker;
import dev.keelson.protocol.control.WriteOutcome;
import dev.keelson.spi.publish.WriteTracker;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** The response to one request as far as it is known, and the gate for its writes. Thread-safe. */
final class RequestProgress {
  private final PublishResponse.Builder response = PublishResponse.newBuilder();
  private final SortedSet<Integer> runningSinkIndexes = new TreeSet<>();
  private int currentSinkIndex;
  private volatile boolean isCancelled;

  synchronized void setCurrentSink(int sinkIndex) {
    checkCancellation();
    currentSinkIndex = sinkIndex;
  }

  /** Starts a step that may run beside those of other sinks, until {@link #endSinkStep}. */
  synchronized void beginSinkStep(int sinkIndex) {
    checkCancellation();
    runningSinkIndexes.add(sinkIndex);
  }

  synchronized void endSinkStep(int sinkIndex) {
    runningSinkIndexes.remove(sinkIndex);
  }

  synchronized void setOutcome(int sinkIndex, WriteOutcome outcome) {
    response.putOutcomes(sinkIndex, outcome);
  }

  /** Runs the {@code publication} of a commit to fenced tables, and records its outcome. */
  void trackPublication(List<Integer> sinkIndexes, Runnable publication) {
    try {
      publication.run();
    } catch (KeelsonException e) {
      if (e.getErrorCode().isSinkRejection()) {
        sinkIndexes.forEach(this::recordRefusal);
      }
      throw e;
    }
    setOutcomes(sinkIndexes, WriteOutcome.WRITE_PUBLISHED);
  }

  synchronized void recordRefusal(int sinkIndex) {
    if (!response.containsOutcomes(sinkIndex)) {
      setOutcome(sinkIndex, WriteOutcome.WRITE_REFUSED);
    }
  }

  /** Returns the tracker of sinks that one atomic write changes. */
  WriteTracker createTracker(List<Integer> sinkIndexes) {
    return createTracker(sinkIndexes, () -> {});
  }

  /** {@code writeCheck} runs just before each write, and throws to prevent it. */
  WriteTracker createTracker(List<Integer> sinkIndexes, Runnable writeCheck) {
    return new WriteTracker() {
      private WriteOutcome outcomeBeforeWrite = WriteOutcome.WRITE_UNKNOWN;

      @Override
      public void reportAbsent() {
        setOutcomes(sinkIndexes, WriteOutcome.WRITE_ABSENT);
      }

      @Override
      public void beginWrite() {
        writeCheck.run();
        outcomeBeforeWrite =
            getResponse().getOutcomesOrDefault(sinkIndexes.getFirst(), WriteOutcome.WRITE_NOT_SENT);
        setOutcomes(sinkIndexes, WriteOutcome.WRITE_UNKNOWN);
      }

      @Override
      public void reportFailedWrite() {
        setOutcomes(sinkIndexes, outcomeBeforeWrite);
      }
    };
  }

  private synchronized void setOutcomes(List<Integer> sinkIndexes, WriteOutcome outcome) {
    checkCancellation();
    sinkIndexes.forEach(sinkIndex -> setOutcome(sinkIndex, outcome));
  }

  synchronized void addRejectedRows(int rowCount, String warning) {
    response.setRejectedRowCount(response.getRejectedRowCount() + rowCount).addWarnings(warning);
  }

  synchronized void addWarnings(List<String> warnings) {
    response.addAllWarnings(warnings);
  }

  synchronized void addDamagedUri(String uri) {
    response.addDamagedUris(uri);
  }

  synchronized void addMarker(SinkMarker marker) {
    response.addMarkers(marker);
  }

  synchronized void reportPendingDeletions() {
    response.setHasPendingDeletions(true);
  }

  synchronized void addSinkWarnings(List<String> warnings) {
    response.addAllSinkWarnings(warnings);
  }

  /** Attributes {@code error} to a sink whose step is running, or else to the current sink. */
  synchronized void recordFailure(Throwable error) {
    recordFailure(
        runningSinkIndexes.isEmpty() ? currentSinkIndex : runningSinkIndexes.first(), error);
  }

  /** The first failure is the one reported. */
  synchronized void recordFailure(int sinkIndex, Throwable error) {
    if (!response.hasFailure()) {
      response.setSinkIndex(sinkIndex).setFailure(FailureCodec.encodeFailure(error));
    }
  }

  /** Prevents all further writes, and ends the request at its next sink or pending write. */
  synchronized void cancelRequest() {
    isCancelled = true;
    recordFailure(
        new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, "The table has not answered in time"));
  }

  void checkCancellation() {
    if (isCancelled) {
      throw new KeelsonException(ErrorCode.CANCELLED, "The publisher is closed");
    }
  }

  synchronized PublishResponse getResponse() {
    return response.build();
  }
}
