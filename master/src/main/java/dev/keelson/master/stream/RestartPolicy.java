package dev.keelson.master.stream;

import com.google.common.primitives.Ints;
import dev.keelson.columnar.Backoff;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.master.membership.WorkerSpecificErrors;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.log.StreamFailures;
import dev.keelson.protocol.plan.Failure;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether and when a stream job restarts. Data errors, other task errors and worker crashes
 * have separate limits. An unreachable server never fails the job, and a silent worker counts only
 * once it is LOST.
 *
 * <p>A crash counts only if the job could have shown progress. An execution that starts while the
 * sinks are behind can take no checkpoint and reads no input, so its crashes are not recorded.
 */
final class RestartPolicy {
  static final long WINDOW_MILLIS = 10 * 60_000;

  /** A data error is retried once. */
  private static final int MAX_DATA_ERROR_COUNT = 2;

  private static final int MAX_TASK_ERROR_COUNT = 10;

  /** An execution may complete a few checkpoints before it needs the storage or more disk space. */
  private static final long MIN_STABLE_MILLIS = 30_000;

  private static final int MIN_STABLE_CHECKPOINT_COUNT = 3;

  /** It exceeds the pauses that a job tolerates, and doubles while moves do not help. */
  private static final Backoff STORAGE_TIMEOUTS = new Backoff(30_000, WINDOW_MILLIS);

  /** Of worker crashes with no progress between them. */
  private static final int MAX_CRASH_COUNT = 5;

  /** The limit while workers also crash without the job's tasks, as for a batch task. */
  private static final int MAX_CHURN_CRASH_COUNT = 15;

  /** A job completes although one in this many workers is lost. */
  private static final int WORKERS_PER_TOLERATED_LOSS = 10;

  /** Beyond {@link #MAX_CRASH_COUNT}, other jobs get this long to recover from each crash. */
  private static final long EXTRA_CRASH_DELAY_MILLIS = 30_000;

  /**
   * The restart after the second crash waits until this long after the first. Each further crash
   * quadruples the time, so that one fault that kills workers over several seconds cannot reach
   * {@link #MAX_CRASH_COUNT}.
   */
  private static final Backoff CRASH_BACKOFF = new Backoff(1000, 16_000);

  private static final Backoff RESTART_BACKOFF = new Backoff(50, 3000);

  /**
   * The workers of a paused rack become silent at different times, which can take several moves.
   */
  private static final int IMMEDIATE_RELOCATION_COUNT = 3;

  private static final Backoff RELOCATION_BACKOFF = new Backoff(1000, 30_000);

  private final Deque<Long> dataErrorTimes = new ArrayDeque<>();
  private final Deque<Long> taskErrorTimes = new ArrayDeque<>();
  // The silent workers that the job has left since its last progress.
  private final Set<String> silencedWorkerIds = new LinkedHashSet<>();
  private int relocationCountSinceProgress;
  private long firstRelocationMillis;
  private long lastRelocationMillis;
  private int crashCount;
  // Replaces MAX_CRASH_COUNT if it is higher, until `crashCount` is reset.
  private int raisedCrashLimit;
  private long crashBackoffStartMillis;
  private long outageStartMillis = Long.MAX_VALUE;
  private int restartCountSinceProgress;
  private long diskFailureStartMillis = Long.MAX_VALUE;
  private long lastRestartMillis = Long.MIN_VALUE / 2;
  private int progressCountSinceRestart;
  // Since the last stable execution.
  private int outageRestartCount;
  private int storageTimeoutCount;
  private int stallCount;
  private boolean isOutageRestart;

  /** Continues with the {@code failures} that earlier leaders have logged. */
  RestartPolicy(StreamFailures failures, long nowMillis) {
    crashCount = failures.getCrashCount();
    raisedCrashLimit = failures.getRaisedCrashLimit();
    crashBackoffStartMillis = nowMillis;
    // An earlier leader's clock may have been ahead.
    failures
        .getDataErrorTimesMillisList()
        .forEach(time -> dataErrorTimes.add(Math.min(time, nowMillis)));
    failures
        .getTaskErrorTimesMillisList()
        .forEach(time -> taskErrorTimes.add(Math.min(time, nowMillis)));
    silencedWorkerIds.addAll(failures.getSilencedWorkerIdsList());
    relocationCountSinceProgress = silencedWorkerIds.size();
  }

  StreamFailures getFailures() {
    return StreamFailures.newBuilder()
        .setCrashCount(crashCount)
        .setRaisedCrashLimit(raisedCrashLimit)
        .addAllDataErrorTimesMillis(dataErrorTimes)
        .addAllTaskErrorTimesMillis(taskErrorTimes)
        .addAllSilencedWorkerIds(silencedWorkerIds)
        .build();
  }

  /** Returns the job's failure if {@code failure} exceeds its limit. */
  Optional<Failure> recordTaskFailure(Failure failure, int workerCount, long nowMillis) {
    ErrorCode code = FailureCodec.getErrorCode(failure);
    if (code == ErrorCode.LOCAL_DISK_FAILURE) {
      // Another job may hold the space for a while.
      diskFailureStartMillis = Math.min(diskFailureStartMillis, nowMillis);
      isOutageRestart = true;
      return nowMillis - diskFailureStartMillis >= WINDOW_MILLIS
          ? Optional.of(failure)
          : Optional.empty();
    }
    boolean isExhausted =
        switch (code.getCategory()) {
          case EXTERNAL -> false;
          case REQUEST, DATA ->
              recordEvent(dataErrorTimes, nowMillis)
                  >= MAX_DATA_ERROR_COUNT
                      + WorkerSpecificErrors.countExtraAttempts(code, workerCount);
          case RESOURCE, INTERNAL -> recordEvent(taskErrorTimes, nowMillis) >= MAX_TASK_ERROR_COUNT;
        };
    return isExhausted ? Optional.of(failure) : Optional.empty();
  }

  /** Returns whether the next execution should show progress sooner than its interval would. */
  boolean hasRepeatedCrashes() {
    return crashCount + silencedWorkerIds.size() > 1;
  }

  /**
   * Precedes the count of a crash or a silence. Losses that the job has not caused can hit it many
   * times in a row if it runs on over a tenth of the workers.
   */
  void recordWorkerShare(int jobWorkerCount, int workerCount) {
    if (jobWorkerCount * WORKERS_PER_TOLERATED_LOSS > workerCount) {
      raiseCrashLimit(0, workerCount);
    }
  }

  /** Records the crash of a worker that has had no task of the job since its last progress. */
  void recordUnrelatedCrash(int workerCount) {
    if (crashCount > 0 || !silencedWorkerIds.isEmpty()) {
      raiseCrashLimit(MAX_CHURN_CRASH_COUNT, workerCount);
    }
  }

  private void raiseCrashLimit(int minLimit, int workerCount) {
    raisedCrashLimit =
        Ints.max(raisedCrashLimit, minLimit, workerCount / WORKERS_PER_TOLERATED_LOSS + 1);
  }

  /** Returns the job's failure if its tasks appear to crash the workers. */
  Optional<Failure> recordCrash(String workerId) {
    if (++crashCount < Math.max(MAX_CRASH_COUNT, raisedCrashLimit)) {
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
   *
   * @param stallMillis for how long the execution had been waiting for its checkpoint
   */
  boolean recordOutage(long stallMillis, long nowMillis) {
    crashCount = 0;
    raisedCrashLimit = 0;
    isOutageRestart = true;
    outageStartMillis = Math.min(outageStartMillis, nowMillis - stallMillis);
    return nowMillis - outageStartMillis >= ReaderRelocationPolicy.ISOLATED_READER_DELAY_MILLIS;
  }

  /** Returns how long a worker's request to the storage may be unanswered before the job moves. */
  long getStorageTimeoutMillis() {
    return STORAGE_TIMEOUTS.getDelayMillis(storageTimeoutCount);
  }

  void recordStorageTimeout() {
    storageTimeoutCount++;
  }

  void recordStall() {
    stallCount++;
  }

  /** Returns how many executions have had a stalled task since the last stable one. */
  int getStallCount() {
    return stallCount;
  }

  void recordRelocation(String workerId, boolean mayBeCrash, long nowMillis) {
    if (relocationCountSinceProgress++ == 0) {
      firstRelocationMillis = nowMillis;
    }
    lastRelocationMillis = nowMillis;
    if (mayBeCrash) {
      silencedWorkerIds.add(workerId);
    }
  }

  /** Returns the job's failure if its tasks appear to silence the workers. */
  Optional<Failure> recordLoss(String workerId) {
    if (!silencedWorkerIds.remove(workerId)) {
      return Optional.empty();
    }
    if (lastRelocationMillis - firstRelocationMillis < CRASH_BACKOFF.maxDelayMillis()) {
      // One fault can silence several workers in this time, so they count as one crash.
      silencedWorkerIds.clear();
    }
    return recordCrash(workerId);
  }

  /** Returns whether the execution is stable, which ends an outage. */
  boolean recordProgress(long nowMillis) {
    silencedWorkerIds.clear();
    crashCount = 0;
    raisedCrashLimit = 0;
    restartCountSinceProgress = 0;
    relocationCountSinceProgress = 0;
    if (++progressCountSinceRestart < MIN_STABLE_CHECKPOINT_COUNT
        || nowMillis - lastRestartMillis < MIN_STABLE_MILLIS) {
      return false;
    }
    outageStartMillis = Long.MAX_VALUE;
    diskFailureStartMillis = Long.MAX_VALUE;
    outageRestartCount = 0;
    storageTimeoutCount = 0;
    stallCount = 0;
    return true;
  }

  /** Counts a restart and returns its delay. */
  long recordRestart(long nowMillis) {
    lastRestartMillis = nowMillis;
    progressCountSinceRestart = 0;
    int doublingCount =
        Math.max(restartCountSinceProgress++, isOutageRestart ? outageRestartCount++ : 0);
    isOutageRestart = false;
    long delayMillis = RESTART_BACKOFF.getDelayMillis(doublingCount);
    if (crashCount < 2) {
      crashBackoffStartMillis = nowMillis;
      return delayMillis;
    }
    if (crashCount >= MAX_CRASH_COUNT) {
      return EXTRA_CRASH_DELAY_MILLIS;
    }
    long crashBackoffMillis = CRASH_BACKOFF.getDelayMillis(2L * (crashCount - 2));
    return Math.max(delayMillis, crashBackoffStartMillis + crashBackoffMillis - nowMillis);
  }

  /**
   * Returns how long a worker must be suspect before the job moves off it. The delay grows only
   * while moves bring no progress, as in a cluster whose workers are all overloaded.
   */
  long getRelocationDelayMillis() {
    return RELOCATION_BACKOFF.getDelayMillis(
        (long) relocationCountSinceProgress - IMMEDIATE_RELOCATION_COUNT);
  }

  /** Returns the number of events in the window, including the new one. */
  private static int recordEvent(Deque<Long> times, long nowMillis) {
    times.removeIf(time -> nowMillis - time >= WINDOW_MILLIS);
    times.addLast(nowMillis);
    return times.size();
  }
}
