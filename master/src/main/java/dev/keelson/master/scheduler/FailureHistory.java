package dev.keelson.master.scheduler;

import java.util.ArrayList;
import java.util.List;

/** The failures of one task, counted by cause. */
final class FailureHistory {
  final List<ScheduledWorker> failedWorkers = new ArrayList<>();
  int errorCount;
  // The number of worker processes that ended while the task was assigned to them.
  int crashCount;
  // The disk failures since the last eviction of outputs, and the time of the first of them.
  int diskFailureCount;
  long firstDiskFailureMillis;

  long outageStartMillis = Attempt.NEVER;
  long retryMillis;
  String lastMessage = "";
}
