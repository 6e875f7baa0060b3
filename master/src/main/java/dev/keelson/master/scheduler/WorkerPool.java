package dev.keelson.master.scheduler;

import dev.keelson.master.membership.Exclusion;
import dev.keelson.master.membership.SlowWorkerDetector;
import dev.keelson.master.membership.WorkerRegistry;
import dev.keelson.master.membership.WorkerStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The workers of the registry, with the indexes that dispatching needs. */
final class WorkerPool {

  private static final int MAX_RESERVED_PERCENT = 10;
  private static final double MIN_LATE_TASK_FACTOR = 1.25;

  private final WorkerRegistry registry;
  private final SlowWorkerDetector slowWorkers;
  private final Map<Integer, ScheduledWorker> workers = new LinkedHashMap<>();
  private final List<ScheduledWorker> usableWorkers = new ArrayList<>();
  private final Set<ScheduledWorker> shortQueueWorkers = new LinkedHashSet<>();
  private final UploadRate uploadRate = new UploadRate();
  private final WorkerLossRate lossRate = new WorkerLossRate();
  private Set<String> streamWorkerIds = Set.of();
  private int slotCount;
  private long taskMemoryBytes;
  private int cursor;
  // Increases with every change of which workers run tasks or serve outputs.
  private long version;
  private long indexedVersion;

  WorkerPool(WorkerRegistry registry, SlowWorkerDetector slowWorkers) {
    this.slowWorkers = slowWorkers;
    this.registry = registry;
  }

  /** Forgets a lost worker, which has no attempts and no registered outputs. */
  void removeWorker(int workerIndex) {
    workers.remove(workerIndex);
  }

  ScheduledWorker getOrAddWorker(WorkerStatus status) {
    return workers.computeIfAbsent(status.index(), _ -> new ScheduledWorker(status));
  }

  @Nullable ScheduledWorker findWorker(int workerIndex) {
    return workers.get(workerIndex);
  }

  Collection<ScheduledWorker> getWorkers() {
    return workers.values();
  }

  UploadRate getUploadRate() {
    return uploadRate;
  }

  WorkerLossRate getLossRate() {
    return lossRate;
  }

  long getVersion() {
    return version;
  }

  void recordChange() {
    version++;
  }

  /** Returns the workers that can run tasks. */
  List<ScheduledWorker> getUsableWorkers() {
    refreshIndexes();
    return usableWorkers;
  }

  int getSlotCount() {
    refreshIndexes();
    return slotCount;
  }

  /** Returns the sum over the workers that can run tasks. */
  long getTaskMemoryBytes() {
    refreshIndexes();
    return taskMemoryBytes;
  }

  /** Returns a copy of the workers that can run tasks and have a short queue or an idle slot. */
  List<ScheduledWorker> listShortQueueWorkers() {
    refreshIndexes();
    return new ArrayList<>(shortQueueWorkers);
  }

  /** Must follow every change of {@code worker.slotAttempts}. */
  void recordLoadChange(ScheduledWorker worker) {
    if (worker.canRunTasks() && worker.hasShortQueue()) {
      shortQueueWorkers.add(worker);
    } else {
      shortQueueWorkers.remove(worker);
    }
  }

  /** Returns the next usable worker in round-robin order that satisfies {@code condition}. */
  @Nullable ScheduledWorker findNextWorker(Predicate<ScheduledWorker> condition) {
    List<ScheduledWorker> candidates = getUsableWorkers();
    for (int count = 0; count < candidates.size(); count++) {
      cursor = (cursor + 1) % candidates.size();
      if (condition.test(candidates.get(cursor))) {
        return candidates.get(cursor);
      }
    }
    return null;
  }

  /**
   * Returns a worker on which {@code task} has not failed, or else the one with the earliest
   * failure, so that retries reach all workers in turn.
   */
  @Nullable ScheduledWorker findWorkerFor(ScheduledTask task) {
    ScheduledWorker worker = findNextWorker(other -> other.isSuitableFor(task));
    if (worker != null || task.failures == null) {
      return worker;
    }
    return task.failures.failedWorkers.stream()
        .filter(other -> other.acceptsAttemptOf(task))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether a worker that has not crashed with {@code task} is available or reserved. */
  boolean hasUncrashedWorker(ScheduledTask task) {
    return getUsableWorkers().stream()
        .anyMatch(
            other ->
                !task.hasCrashedOn(other)
                    && (other.isolatedTask != null || other.acceptsAttemptOf(task)));
  }

  void setStreamWorkers(Set<String> workerIds) {
    streamWorkerIds = workerIds;
  }

  /**
   * Keeps batch tasks off the workers that host stream tasks, if they are a small share of the
   * cluster. Thread priorities protect a stream's CPU time, but not its packets from a shuffle.
   */
  void reserveWorkers() {
    long aliveCount = workers.values().stream().filter(ScheduledWorker::isAlive).count();
    boolean isWithinReservationLimit =
        100L * streamWorkerIds.size() <= MAX_RESERVED_PERCENT * aliveCount;
    for (ScheduledWorker worker : workers.values()) {
      boolean isReserved =
          isWithinReservationLimit && streamWorkerIds.contains(worker.status.getWorkerId());
      if (worker.isReserved != isReserved) {
        worker.isReserved = isReserved;
        recordChange();
      }
    }
  }

  /** Keeps new outputs off the workers with a full disk, unless no usable worker has space. */
  void avoidFullWorkers() {
    boolean hasSpace = getUsableWorkers().stream().anyMatch(worker -> !worker.disk.isFull());
    for (ScheduledWorker worker : workers.values()) {
      boolean isAvoided = hasSpace && worker.disk.isFull();
      if (worker.isAvoidedForDiskSpace != isAvoided) {
        worker.isAvoidedForDiskSpace = isAvoided;
        recordChange();
      }
    }
  }

  /** Stops giving tasks to {@code worker} for a while, unless too many get none already. */
  boolean tryExcludeWorker(ScheduledWorker worker, String reason) {
    boolean isExcluded = registry.tryExcludeWorker(worker.status.getWorkerId(), reason);
    if (isExcluded) {
      worker.blamedFailureCount = 0;
    }
    return isExcluded;
  }

  void setOutputAccess(ScheduledWorker worker, Exclusion.OutputAccess access) {
    registry.setOutputAccess(worker.status.getWorkerId(), access);
  }

  /** Ends all exclusions if no other worker is left. */
  void readmitLastWorkers() {
    if (getUsableWorkers().isEmpty()) {
      workers.values().forEach(worker -> registry.readmitWorker(worker.status.getWorkerId()));
    }
  }

  /** Ends an exclusion that {@link #tryExcludeWorker} has started. */
  void readmitWorker(ScheduledWorker worker) {
    if (!worker.status.isSlow()) {
      registry.readmitWorker(worker.status.getWorkerId());
    }
  }

  /**
   * Records that {@code task} has run for {@code runSeconds} on {@code worker}, which may be slow.
   */
  void recordRunTime(ScheduledWorker worker, ScheduledTask task, double runSeconds) {
    double delaySeconds = runSeconds - MIN_LATE_TASK_FACTOR * task.estimateRunSeconds();
    if (delaySeconds > 0) {
      slowWorkers.recordDelay(worker.status.getWorkerId(), 1e3 * delaySeconds);
    }
  }

  private void refreshIndexes() {
    if (indexedVersion == version) {
      return;
    }
    indexedVersion = version;
    usableWorkers.clear();
    slotCount = 0;
    taskMemoryBytes = 0;
    for (ScheduledWorker worker : workers.values()) {
      if (worker.canRunTasks()) {
        usableWorkers.add(worker);
        slotCount += worker.getSlotCount();
        taskMemoryBytes += worker.status.descriptor().getTaskMemoryBytes();
      }
      recordLoadChange(worker);
    }
    double precedingSlotCount = 0;
    for (ScheduledWorker worker : usableWorkers) {
      worker.shareStart = precedingSlotCount / slotCount;
      precedingSlotCount += worker.getSlotCount();
      worker.shareEnd = precedingSlotCount / slotCount;
    }
  }
}
