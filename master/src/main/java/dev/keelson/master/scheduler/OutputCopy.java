package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.AttemptId;

/** A task's output on one worker, as reported during that worker's registration. */
record OutputCopy(ScheduledWorker worker, int registrationNumber, AttemptId attemptId) {
  boolean isRegistered() {
    return worker.registrationNumber == registrationNumber;
  }

  boolean isReachable() {
    return isRegistered() && worker.canServeOutputs();
  }
}
