package dev.keelson.master.scheduler;

import dev.keelson.master.membership.Exclusion;
import dev.keelson.master.membership.WorkerStatus;
import dev.keelson.protocol.control.AttemptId;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The scheduler's view of one worker. */
final class ScheduledWorker {
  static final Comparator<ScheduledWorker> PREFERENCE_ORDER =
      Comparator.<ScheduledWorker>comparingInt(worker -> worker.slotAttempts.size())
          .thenComparingDouble(worker -> worker.speed.getSlowdown());

  final int index;
  WorkerStatus status;
  // Increases whenever the worker's reported state is discarded, which invalidates its copies.
  int registrationNumber;
  // The worker's part of the interval from 0 to 1, which the usable workers divide by their slots.
  double shareStart;
  double shareEnd;
  // All unfinished attempts.
  final Map<AttemptId, Attempt> attempts = new LinkedHashMap<>();
  // The attempts that run or queue for a slot, in the order of their assignment.
  final LinkedHashSet<Attempt> slotAttempts = new LinkedHashSet<>();
  // How many of them have the reason RECOVERY.
  int recoveryAttemptCount;
  // The number of blocked attempts per stage; no entry is 0.
  final Map<ScheduledStage, Integer> blockedCounts = new HashMap<>();
  // A task that must run alone. The worker gets no other task until that attempt has ended.
  @Nullable ScheduledTask isolatedTask;
  // When it will have sent the inputs of the tasks that other workers took from it.
  long sendEndMillis = Long.MIN_VALUE;
  final WorkerDisk disk = new WorkerDisk();
  final WorkerSpeed speed = new WorkerSpeed();
  final WorkerOutage outage = new WorkerOutage();

  // Whether the tasks that write exchanges go to other workers, which have disk space left.
  boolean isAvoidedForDiskSpace;

  // Whether the worker is leaving, and can stop without causing a recomputation.
  boolean isDrained;
  // Whether the exit or loss since its latest registration has been handled.
  boolean hasEnded;
  // The time with which the loss rate counts this worker while it is not alive.
  long lossMillis = Attempt.NEVER;
  // Since when the worker has been slow and has had outputs to copy.
  long evacuationStartMillis = Attempt.NEVER;
  // Whether the worker is left to the stream tasks that it hosts.
  boolean isReserved;

  // The number of tasks that failed here and then succeeded elsewhere, since the last exclusion.
  int blamedFailureCount;
  // The workers that could not fetch from this one while both were ALIVE.
  final BitSet disconnectedReaders = new BitSet();

  ScheduledWorker(WorkerStatus status) {
    this.index = status.index();
    this.status = status;
  }

  int getSlotCount() {
    return status.descriptor().getSlotCount();
  }

  boolean isAlive() {
    return status.isAlive();
  }

  boolean canServeOutputs() {
    return isAlive() && status.getOutputAccess() != Exclusion.OutputAccess.NONE;
  }

  /** Returns whether other workers copy this one's needed outputs, and serve them in its place. */
  boolean isPartlyReachable() {
    return status.getOutputAccess() == Exclusion.OutputAccess.COPIED;
  }

  /** Returns whether the worker's outputs need no copy on another worker. */
  boolean retainsOutputs() {
    return !status.isLeaving() && !isPartlyReachable();
  }

  boolean canRunTasks() {
    return status.isAvailable() && !isReserved;
  }

  boolean acceptsTasks() {
    return canRunTasks() && isolatedTask == null;
  }

  /**
   * Blocked attempts free their slots, so without this limit the first worker to block would
   * collect all of the stage's remaining tasks.
   */
  boolean acceptsTasksOf(ScheduledStage stage) {
    return acceptsTasks()
        && !(isAvoidedForDiskSpace && stage.hasExchanges())
        && stage.placement.admitsWorker(index)
        && stage.broadcastHolders.admitsWorker(index)
        && blockedCounts.getOrDefault(stage, 0) < getSlotCount();
  }

  boolean isSuitableFor(ScheduledTask task) {
    return !task.hasFailedOn(this) && acceptsAttemptOf(task);
  }

  boolean acceptsAttemptOf(ScheduledTask task) {
    for (Attempt attempt : task.attempts) {
      if (attempt.worker.equals(this)) {
        return false;
      }
    }
    return acceptsTasksOf(task.stage) && !(isAvoidedForDiskSpace && task.failures != null);
  }

  /** Returns the relative run time of the stage's tasks here. That of a scan depends on storage. */
  double getSlowdown(ScheduledStage stage) {
    return stage.hasScans ? 1 : speed.getSlowdown();
  }

  boolean hasIdleSlot() {
    return slotAttempts.size() < getSlotCount();
  }

  /** Returns whether fewer attempts are queued than one more round of the slots would start. */
  boolean hasShortQueue() {
    return slotAttempts.size() < 2 * getSlotCount();
  }
}
