package dev.keelson.master.commit;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.plan.Failure;

/** The failures of one {@link SinkOperation}, which determine when and whether it is repeated. */
final class OperationFailures {
  /** How long a decided commit is retried after an error that an operator could still repair. */
  static final long REPAIR_TIMEOUT_MILLIS = 300_000;

  private static final long INITIAL_DELAY_MILLIS = 20;
  private static final long MAX_DELAY_MILLIS = 1000;
  private static final int MAX_ERROR_COUNT = 3;
  private static final int MAX_CALL_FAILURE_COUNT = 2;

  /** Beyond this count, the operation itself probably ends the workers' processes. */
  private static final int MAX_LOST_PUBLISHER_COUNT = 10;

  private int failureCount;
  // The failures that are not outages.
  private int errorCount;
  private long firstErrorMillis;
  private int lostPublisherCount;

  /** Returns whether the table itself has refused the commit, so that no worker could apply it. */
  static boolean isRejection(Failure failure) {
    return switch (FailureCodec.getErrorCode(failure)) {
      case ROW_REJECTED, SINK_CONFLICT, SCHEMA_MISMATCH -> true;
      default -> false;
    };
  }

  /** Records the failure in {@code response}, and returns whether to repeat the operation. */
  boolean recordFailure(SinkOperation operation, PublishResponse response, long nowMillis) {
    ErrorCode code = FailureCodec.getErrorCode(response.getFailure());
    // A sink reports a stale epoch to a deposed leader, which must not fail the job for it.
    boolean isOutage =
        code.getCategory() == ErrorCode.Category.EXTERNAL || code == ErrorCode.STALE_EPOCH;
    failureCount++;
    lostPublisherCount = 0;
    if (!isOutage && errorCount++ == 0) {
      firstErrorMillis = nowMillis;
    }
    boolean isRejection = isRejection(response.getFailure());
    // A permission, a mount or an environment variable may be missing on one worker only.
    boolean isPermanent = isRejection || (!isOutage && errorCount >= MAX_ERROR_COUNT);
    return switch (operation) {
      case SinkOperation.Call _ -> !isPermanent && failureCount < MAX_CALL_FAILURE_COUNT;
      case SinkOperation.Verification _ -> !isPermanent;
      case SinkOperation.Publication _ -> {
        // A stream job can be resumed, but a batch job that ends now leaves some tables changed.
        boolean endsAtOnce =
            operation.submission().getIsStream()
                ? code.getCategory() == ErrorCode.Category.DATA
                    || code.getCategory() == ErrorCode.Category.REQUEST
                : isRejection && response.getCompletedSinkIndexesCount() == 0;
        yield !isPermanent || (!endsAtOnce && nowMillis - firstErrorMillis < REPAIR_TIMEOUT_MILLIS);
      }
    };
  }

  /** Records that a worker disconnected during the operation, and returns whether to repeat it. */
  boolean recordLostPublisher() {
    return ++lostPublisherCount < MAX_LOST_PUBLISHER_COUNT;
  }

  boolean isFirstFailure() {
    return failureCount == 1;
  }

  /** The first retry has no delay, because it runs on another worker. */
  long getRetryDelayMillis() {
    return failureCount <= 1
        ? 0
        : Math.min(MAX_DELAY_MILLIS, INITIAL_DELAY_MILLIS << Math.min(failureCount - 2, 10));
  }
}
