package dev.keelson.master.membership;

import dev.keelson.columnar.ErrorCode;

/** The data errors that a worker's own mounts or credentials can cause. */
public final class WorkerSpecificErrors {
  // This share of the workers may have such an error without failing a job.
  private static final int MAX_AFFECTED_PERCENT = 10;

  private WorkerSpecificErrors() {}

  public static boolean includesCode(ErrorCode code) {
    return code == ErrorCode.PATH_NOT_FOUND || code == ErrorCode.ACCESS_DENIED;
  }

  /** Returns how many more attempts {@code code} gets than other data errors. */
  public static int countExtraAttempts(ErrorCode code, int workerCount) {
    return includesCode(code) ? workerCount * MAX_AFFECTED_PERCENT / 100 : 0;
  }
}
