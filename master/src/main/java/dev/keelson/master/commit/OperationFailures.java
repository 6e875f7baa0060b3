package dev.keelson.master.commit;

import dev.keelson.columnar.Backoff;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.PublishResponse;
import java.util.HashSet;
import java.util.OptionalInt;
import java.util.Set;

/** The failures of one {@link SinkOperation}, which determine when and whether it is repeated. */
final class OperationFailures {
  /** How long a stream's commit is retried after an error of a worker, such as a lack of memory. */
  static final long REPAIR_TIMEOUT_MILLIS = 300_000;

  /** From this count on, the operation itself probably ends the workers' processes. */
  static final int MAX_CRASH_COUNT = 10;

  static final long INITIAL_CRASH_DELAY_MILLIS = 60_000;
  private static final Backoff CRASH_BACKOFF = new Backoff(INITIAL_CRASH_DELAY_MILLIS, 3_600_000);
  private static final Backoff RETRY_BACKOFF = new Backoff(20, 1000);
  private static final int MAX_ERROR_COUNT = 3;
  private static final int MAX_CALL_FAILURE_COUNT = 2;

  /** Each stall lengthens the timeout, so a call gets about two minutes in all. */
  private static final int MAX_CALL_STALL_COUNT = 5;

  private int failureCount;
  private int stallCount;
  private long firstFailureMillis;
  // The failures that are not outages.
  private int errorCount;
  private long firstErrorMillis;
  // The worker processes that have disconnected during the operation since its last response.
  private final Set<PublisherPool.WorkerProcess> disconnectedProcesses = new HashSet<>();

  // The crashes that earlier leaders have counted since that response.
  private int inheritedCrashCount;
  private int loggedCrashCount;

  void inheritCrashes(int crashCount) {
    inheritedCrashCount = crashCount;
    loggedCrashCount = crashCount;
  }

  /** Returns the crash count if it has changed since the last call. */
  OptionalInt pollCrashCount() {
    int previousCount = loggedCrashCount;
    loggedCrashCount = Math.toIntExact(countCrashes());
    return loggedCrashCount == previousCount
        ? OptionalInt.empty()
        : OptionalInt.of(loggedCrashCount);
  }

  /** Records the failure in {@code response}, and returns whether a retry is worthwhile. */
  boolean recordFailure(SinkOperation operation, PublishResponse response, long nowMillis) {
    ErrorCode code = FailureCodec.getErrorCode(response.getFailure());
    // A sink reports a stale epoch to a deposed leader, which must not fail the job for it.
    boolean isOutage =
        code.getCategory() == ErrorCode.Category.EXTERNAL || code == ErrorCode.STALE_EPOCH;
    if (failureCount++ == 0) {
      firstFailureMillis = nowMillis;
    }
    disconnectedProcesses.clear();
    inheritedCrashCount = 0;
    if (code == ErrorCode.OPERATION_STALLED) {
      stallCount++;
    }
    boolean allowsCallRetry =
        failureCount - stallCount < MAX_CALL_FAILURE_COUNT && stallCount < MAX_CALL_STALL_COUNT;
    if (isOutage) {
      return !(operation instanceof SinkOperation.Call) || allowsCallRetry;
    }
    if (errorCount++ == 0) {
      firstErrorMillis = nowMillis;
    }
    // A permission, a mount or an environment variable may be missing on one worker only.
    boolean isPermanent = code.isSinkRejection() || errorCount >= MAX_ERROR_COUNT;
    return switch (operation) {
      case SinkOperation.Call _ -> !isPermanent && allowsCallRetry;
      case SinkOperation.Verification _, SinkOperation.Probe _, SinkOperation.OutcomeProbe _ ->
          !isPermanent;
      case SinkOperation.Publication _ -> {
        boolean awaitsRepair =
            operation.submission().getIsStream()
                && code.getCategory() != ErrorCode.Category.DATA
                && code.getCategory() != ErrorCode.Category.REQUEST;
        yield !isPermanent
            || (awaitsRepair && nowMillis - firstErrorMillis < REPAIR_TIMEOUT_MILLIS);
      }
    };
  }

  void recordDisconnection(PublisherPool.WorkerProcess process) {
    disconnectedProcesses.add(process);
  }

  /** A process that only reconnects does not count. */
  boolean isCrashingWorkers() {
    return countCrashes() >= MAX_CRASH_COUNT;
  }

  long countCrashes() {
    return inheritedCrashCount
        + disconnectedProcesses.stream().filter(PublisherPool.WorkerProcess::hasCrashed).count();
  }

  /** Returns the delay that follows the latest crash, if {@link #isCrashingWorkers}. */
  long getCrashDelayMillis() {
    return CRASH_BACKOFF.getDelayMillis(countCrashes() - MAX_CRASH_COUNT);
  }

  long getStallMillis(long nowMillis) {
    return nowMillis - firstFailureMillis;
  }

  /** Returns the number of attempts whose publisher has stopped advancing. */
  int getStallCount() {
    return stallCount;
  }

  static boolean isStall(PublishResponse response) {
    return response.hasFailure()
        && FailureCodec.getErrorCode(response.getFailure()) == ErrorCode.OPERATION_STALLED;
  }

  boolean isFirstFailure() {
    return failureCount == 1;
  }

  /** The first retry has no delay, because it runs on another worker. */
  long getRetryDelayMillis() {
    return RETRY_BACKOFF.getDelayMillis(failureCount - 2L);
  }
}
