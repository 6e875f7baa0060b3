package dev.keelson.master.stream;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.plan.Failure;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * Decides whether and when a stream job restarts. Data errors, other task errors and worker crashes
 * have separate limits. An unreachable server or a silent worker never fails the job.
 *
 * <p>A crash counts only if the job could have shown progress. An execution that starts while the
 * sinks are behind can take no checkpoint and reads no input, so its crashes are not recorded.
 */
final class RestartPolicy {
  static final long WINDOW_MILLIS = 10 * 60_000;

  /** A data error is retried once. */
  private static final int MAX_DATA_ERROR_COUNT = 2;

  private static final int MAX_TASK_ERROR_COUNT = 10;

  /** Of worker crashes with no progress between them. */
  private static final int MAX_CRASH_COUNT = 5;

  private static final long MIN_RESTART_DELAY_MILLIS = 50;
  private static final long MAX_RESTART_DELAY_MILLIS = 3000;

  /**
   * The workers of a paused rack become silent at different times, which can take several moves.
   */
  private static final int IMMEDIATE_RELOCATION_COUNT = 3;

  private static final long MIN_RELOCATION_DELAY_MILLIS = 1000;
  private static final long MAX_RELOCATION_DELAY_MILLIS = 30_000;

  private static final int MAX_DOUBLING_COUNT = 16;

  private final Deque<Long> dataErrorTimes = new ArrayDeque<>();
  private final Deque<Long> taskErrorTimes = new ArrayDeque<>();
  private int relocationCountSinceProgress;
  private int crashCount;
  private long outageStartMillis = Long.MAX_VALUE;
  private int restartCountSinceProgress;

  /** Returns the job's failure if {@code failure} exceeds its limit. */
  Optional<Failure> recordTaskFailure(Failure failure, long nowMillis) {
    boolean isExhausted =
        switch (FailureCodec.getErrorCode(failure).getCategory()) {
          case EXTERNAL -> false;
          case REQUEST, DATA -> recordEvent(dataErrorTimes, nowMillis) >= MAX_DATA_ERROR_COUNT;
          case RESOURCE, INTERNAL -> recordEvent(taskErrorTimes, nowMillis) >= MAX_TASK_ERROR_COUNT;
        };
    return isExhausted ? Optional.of(failure) : Optional.empty();
  }

  /** Returns the job's failure if its tasks appear to crash the workers. */
  Optional<Failure> recordCrash(String workerId) {
    if (++crashCount < MAX_CRASH_COUNT) {
      return Optional.empty();
    }
    return Optional.of(
        FailureCodec.createFailure(
            ErrorCode.WORKER_CRASHED,
            "%d consecutive executions ended with a worker crash before they made progress; the last was on worker %s"
                .formatted(crashCount, workerId)));
  }

  /**
   * Records that an outage of a server, not a crash, has kept an execution from making progress.
   * Returns whether it has lasted long enough to try another worker.
   */
  boolean recordOutage(long nowMillis) {
    crashCount = 0;
    outageStartMillis = Math.min(outageStartMillis, nowMillis);
    return nowMillis - outageStartMillis >= ReaderRelocationPolicy.ISOLATED_READER_DELAY_MILLIS;
  }

  void recordRelocation() {
    relocationCountSinceProgress++;
  }

  void recordProgress() {
    outageStartMillis = Long.MAX_VALUE;
    crashCount = 0;
    restartCountSinceProgress = 0;
    relocationCountSinceProgress = 0;
  }

  /** Counts a restart and returns its delay. */
  long recordRestart() {
    return computeBackoff(
        MIN_RESTART_DELAY_MILLIS, MAX_RESTART_DELAY_MILLIS, restartCountSinceProgress++);
  }

  /**
   * Returns how long a worker must be suspect before the job moves off it. The delay grows only
   * while moves bring no progress, as in a cluster whose workers are all overloaded.
   */
  long getRelocationDelayMillis() {
    int doublingCount = relocationCountSinceProgress - IMMEDIATE_RELOCATION_COUNT;
    return doublingCount < 0
        ? 0
        : computeBackoff(MIN_RELOCATION_DELAY_MILLIS, MAX_RELOCATION_DELAY_MILLIS, doublingCount);
  }

  private static long computeBackoff(long minMillis, long maxMillis, int doublingCount) {
    return Math.min(maxMillis, minMillis << Math.min(doublingCount, MAX_DOUBLING_COUNT));
  }

  /** Returns the number of events in the window, including the new one. */
  private static int recordEvent(Deque<Long> times, long nowMillis) {
    times.removeIf(time -> nowMillis - time >= WINDOW_MILLIS);
    times.addLast(nowMillis);
    return times.size();
  }
}
