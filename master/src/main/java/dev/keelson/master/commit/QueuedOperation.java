package dev.keelson.master.commit;

import com.google.common.base.Preconditions;
import dev.keelson.protocol.control.PublishResponse;
import java.util.Optional;

/**
 * A {@link SinkOperation} in the coordinator's queue.
 *
 * <pre>
 * Waiting  its tables, its retry time and a publisher are available  -> Running
 * Running  a failure, or its publisher is replaced                   -> Waiting
 * any      success, a permanent failure, or its job gives up         -> Ended
 * </pre>
 */
final class QueuedOperation {
  private static final long SLOW_OPERATION_MILLIS = 3000;

  sealed interface OperationState {}

  /** {@code blockCause} is what the operation waits for after {@code retryMillis}, if anything. */
  record Waiting(long retryMillis, Optional<String> blockCause) implements OperationState {}

  record Running(PublisherAssignment publisher, long startMillis) implements OperationState {}

  /** The operation keeps its position in the queue until its result is in the log. */
  record Ended() implements OperationState {}

  final SinkOperation operation;
  final OperationFailures failures = new OperationFailures();
  private OperationState state = new Waiting(Long.MIN_VALUE, Optional.empty());
  private Optional<String> failureCause = Optional.empty();

  QueuedOperation(SinkOperation operation) {
    this.operation = operation;
  }

  OperationState getState() {
    return state;
  }

  /** Returns whether this verifies or publishes a commit of the job. */
  boolean isCommitOf(String jobId) {
    return !isCall() && operation.jobId().equals(jobId);
  }

  boolean isCall() {
    return operation instanceof SinkOperation.Call;
  }

  void markBlocked(String cause) {
    Preconditions.checkState(state instanceof Waiting, "state is %s", state);
    state = new Waiting(Long.MIN_VALUE, Optional.of(cause));
  }

  void markRunning(PublisherAssignment publisher, long nowMillis) {
    Preconditions.checkState(state instanceof Waiting, "state is %s", state);
    state = new Running(publisher, nowMillis);
  }

  void scheduleRetry(long retryMillis) {
    Preconditions.checkState(state instanceof Running, "state is %s", state);
    state = new Waiting(retryMillis, Optional.empty());
  }

  void markEnded() {
    state = new Ended();
  }

  /** Makes the failure in {@code response} the wait cause, and returns that. */
  String setFailureCause(PublishResponse response) {
    String cause =
        "%s failed and is being retried: %s"
            .formatted(describeStep(response), response.getFailure().getMessage());
    failureCause = Optional.of(cause);
    return cause;
  }

  /** Names the step at which {@code response} ended, as in "Publishing to table t". */
  String describeStep(PublishResponse response) {
    return getVerb()
        + " table "
        + operation.submission().getSinks(response.getSinkIndex()).getTable().getName();
  }

  Optional<String> findWaitCause(long nowMillis) {
    return switch (state) {
      case Waiting waiting -> waiting.blockCause().or(() -> failureCause);
      case Running running
          when failureCause.isEmpty()
              && nowMillis - running.startMillis() >= SLOW_OPERATION_MILLIS ->
          Optional.of(
              "%s the tables is slow: worker %s has not finished"
                  .formatted(getVerb(), running.publisher().workerId()));
      case Running _ -> failureCause;
      case Ended _ -> Optional.empty();
    };
  }

  private String getVerb() {
    return operation instanceof SinkOperation.Publication
        ? "Publishing to"
        : "Verifying the commit to";
  }
}
