package dev.keelson.worker.batch;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.ExchangeSize;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The wall-clock times of an attempt's steps, which it logs at DEBUG for {@code
 * benchmarks/cluster/profile-job.py}. A step that was not reached has the time 0.
 */
final class AttemptTimeline {
  private static final Logger logger = LoggerFactory.getLogger(AttemptTimeline.class);

  private final long assignTimeMillis = System.currentTimeMillis();
  private long readyTimeMillis;
  private long startTimeMillis;
  private @Nullable AttemptResult result;

  /** Records that the attempt's shuffle inputs are complete. */
  void recordReadiness() {
    readyTimeMillis = System.currentTimeMillis();
  }

  /** Records that the attempt, or the first attempt of its chain, has started. */
  void recordStart() {
    startTimeMillis = System.currentTimeMillis();
  }

  void recordResult(AttemptResult attemptResult) {
    result = attemptResult;
  }

  /** Logs the timeline of an attempt that has succeeded, failed or been cancelled just now. */
  void logEnd(Assignment assignment) {
    if (!logger.isDebugEnabled()) {
      return;
    }
    AttemptId id = assignment.getAttempt();
    logger.debug(
        "job={} stage={} task={} kind={} assigned={} ready={} started={} ended={} succeeded={} rows={}",
        id.getStage().getJobId(),
        id.getStage().getStageId(),
        id.getTaskIndex(),
        assignment.getKind(),
        assignTimeMillis,
        readyTimeMillis,
        startTimeMillis,
        System.currentTimeMillis(),
        result != null,
        result == null
            ? 0
            : result.getExchangesList().stream().mapToLong(ExchangeSize::getRowCount).sum());
  }
}
