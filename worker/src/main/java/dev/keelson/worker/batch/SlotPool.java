package dev.keelson.worker.batch;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Decides which attempts run. Jobs share the slots' time in proportion to their weights: a free
 * slot goes to the job that has used the least, and a task that has run for a time slice is
 * suspended in favor of such a job. A suspended task keeps its state. Belongs to the event loop,
 * and has no clock.
 */
final class SlotPool {
  static final Duration TIME_SLICE = Duration.ofMillis(100);

  /** Whatever its weight, a task runs this often, so that its open connections do not time out. */
  private static final Duration MAX_SUSPENSION = Duration.ofSeconds(5);

  /** Suspended tasks may outnumber the slots by this much. Each has a thread and buffers. */
  private static final int EXTRA_SUSPENDED_TASK_COUNT = 16;

  /** Bounds the upload buffers of the tasks that have yielded their slots. */
  private static final int MAX_YIELDED_TASKS_PER_SLOT = 3;

  private static final int MAX_COPY_COUNT = 2;

  private static final class JobShare {
    final int weight;
    // The suspended tasks, and then the ready ones in the order of their priority.
    final Deque<Attempt> waitingTasks = new ArrayDeque<>();
    int startedTaskCount;
    // The slot time divided by the weight, relative to the waiting job that has used the least.
    double usageNanos;

    JobShare(int weight) {
      this.weight = weight;
    }
  }

  private final int slotCount;
  private final Function<Attempt, RunHandle> runStarter;
  private final Map<String, JobShare> jobs = new LinkedHashMap<>();

  // The started tasks, with the time at which each entered its state, the oldest first.
  private final Map<Attempt, Long> runningTasks = new LinkedHashMap<>();
  private final Map<Attempt, Long> suspendedTasks = new LinkedHashMap<>();
  private final Set<Attempt> yieldedTasks = new HashSet<>();
  private int copyCount;
  private long nowNanos;

  SlotPool(int slotCount, Function<Attempt, RunHandle> runStarter) {
    this.slotCount = slotCount;
    this.runStarter = runStarter;
  }

  int getRunningTaskCount() {
    return runningTasks.size();
  }

  int getSuspendedTaskCount() {
    return suspendedTasks.size();
  }

  /** Returns whether the passing of time alone can change the assignment of slots. */
  boolean isContended() {
    return !suspendedTasks.isEmpty()
        || (jobs.size() > 1 && jobs.values().stream().anyMatch(job -> !job.waitingTasks.isEmpty()));
  }

  /** Starts, suspends and resumes attempts. {@code queue} has all attempts in order of priority. */
  void assignSlots(List<Attempt> queue, long timeNanos) {
    chargeJobs(timeNanos);
    yieldSlots();
    collectWaitingTasks(queue);
    serveJobs(_ -> runningTasks.size() < slotCount);
    startTinyTasks(queue);
    serveJobs(this::trySuspendTaskFor);
  }

  private void yieldSlots() {
    for (Attempt task : runningTasks.keySet()) {
      if (task.awaitsStorage
          && !task.assignment.getIsIsolated()
          && yieldedTasks.size() < MAX_YIELDED_TASKS_PER_SLOT * slotCount) {
        yieldedTasks.add(task);
      }
    }
    yieldedTasks.forEach(runningTasks::remove);
  }

  /**
   * Runs the next task of the job with the best claim, for as long as {@code slotSource} has slots.
   */
  private void serveJobs(Predicate<JobShare> slotSource) {
    List<JobShare> candidates = new ArrayList<>(jobs.values());
    candidates.removeIf(job -> job.waitingTasks.isEmpty());
    while (!candidates.isEmpty()) {
      JobShare job = Collections.min(candidates, this::compareClaims);
      boolean hasSlot = slotSource.test(job);
      if (hasSlot) {
        runTask(job.waitingTasks.removeFirst());
      }
      if (!hasSlot || job.waitingTasks.isEmpty()) {
        candidates.remove(job);
      }
    }
  }

  /** A tiny task may take one of as many extra slots as there are regular ones. */
  private void startTinyTasks(List<Attempt> queue) {
    long tinyTaskCount = runningTasks.keySet().stream().filter(task -> task.isTiny).count();
    for (Attempt task : queue) {
      if (task.isTiny
          && task.isTask()
          && tinyTaskCount < slotCount
          && getJob(task).waitingTasks.remove(task)) {
        tinyTaskCount++;
        runTask(task);
      }
    }
  }

  void releaseSlot(Attempt attempt, long timeNanos) {
    attempt.run = null;
    if (!attempt.isTask()) {
      copyCount--;
      return;
    }
    chargeJobs(timeNanos);
    runningTasks.remove(attempt);
    suspendedTasks.remove(attempt);
    yieldedTasks.remove(attempt);
    attempt.awaitsStorage = false;
    getJob(attempt).startedTaskCount--;
  }

  /**
   * Only time during which a job waits counts, so a job cannot save up a claim while it is idle.
   */
  private void chargeJobs(long timeNanos) {
    for (Attempt task : runningTasks.keySet()) {
      JobShare job = getJob(task);
      job.usageNanos += (double) (timeNanos - nowNanos) / job.weight;
    }
    nowNanos = timeNanos;
    double minUsageNanos = Double.POSITIVE_INFINITY;
    for (JobShare job : jobs.values()) {
      if (!job.waitingTasks.isEmpty()) {
        minUsageNanos = Math.min(minUsageNanos, job.usageNanos);
      }
    }
    for (JobShare job : jobs.values()) {
      job.usageNanos = Math.max(0, job.usageNanos - minUsageNanos);
    }
  }

  /** Starts copies and isolated tasks, and queues the other tasks by job. */
  private void collectWaitingTasks(List<Attempt> queue) {
    jobs.values().forEach(job -> job.waitingTasks.clear());
    suspendedTasks.keySet().forEach(task -> getJob(task).waitingTasks.add(task));
    boolean isIsolating =
        runningTasks.keySet().stream().anyMatch(task -> task.assignment.getIsIsolated());
    for (Attempt attempt : queue) {
      if (!attempt.isReady() || (attempt.isTask() ? isIsolating : copyCount == MAX_COPY_COUNT)) {
        continue;
      }
      if (!attempt.isTask()) {
        copyCount++;
        attempt.run = runStarter.apply(attempt);
      } else if (attempt.assignment.getIsIsolated()) {
        isIsolating = true;
        if (jobs.values().stream().allMatch(SlotPool::isIdle)) {
          runTask(attempt);
        }
      } else {
        getJob(attempt).waitingTasks.add(attempt);
      }
    }
    jobs.values().removeIf(SlotPool::isIdle);
  }

  private static boolean isIdle(JobShare job) {
    return job.startedTaskCount == 0 && job.waitingTasks.isEmpty();
  }

  /** Orders two waiting jobs by their claim to the next slot. */
  private int compareClaims(JobShare first, JobShare second) {
    int order = Double.compare(getEffectiveUsage(first), getEffectiveUsage(second));
    return order != 0
        ? order
        : Double.compare(
            (double) first.startedTaskCount / first.weight,
            (double) second.startedTaskCount / second.weight);
  }

  private double getEffectiveUsage(JobShare waitingJob) {
    long suspensionNanos =
        nowNanos - suspendedTasks.getOrDefault(waitingJob.waitingTasks.getFirst(), nowNanos);
    return suspensionNanos > MAX_SUSPENSION.toNanos() ? -1 : waitingJob.usageNanos;
  }

  private boolean trySuspendTaskFor(JobShare job) {
    boolean isResuming = suspendedTasks.containsKey(job.waitingTasks.getFirst());
    if (!isResuming && !canStartExtraTask(job)) {
      return false;
    }
    // A job's own tasks take turns too, because one may wait for a join table that another builds.
    Optional<Attempt> preemptedTask =
        runningTasks.entrySet().stream()
            .filter(entry -> nowNanos - entry.getValue() >= TIME_SLICE.toNanos())
            .map(Map.Entry::getKey)
            .filter(task -> isResuming || !getJob(task).equals(job))
            .max(Comparator.comparingDouble(task -> getJob(task).usageNanos))
            .filter(task -> getJob(task).usageNanos >= getEffectiveUsage(job));
    preemptedTask.ifPresent(
        task -> {
          runningTasks.remove(task);
          suspendedTasks.put(task, nowNanos);
          task.isTiny = false;
          Objects.requireNonNull(task.run).setSuspended(true);
        });
    return preemptedTask.isPresent();
  }

  /** Started tasks hold memory, so a job starts only as many as it needs to use its share. */
  private boolean canStartExtraTask(JobShare job) {
    long totalWeight = jobs.values().stream().mapToLong(other -> other.weight).sum();
    return job.startedTaskCount * totalWeight < (long) slotCount * job.weight
        && suspendedTasks.size() < slotCount + EXTRA_SUSPENDED_TASK_COUNT;
  }

  private void runTask(Attempt task) {
    runningTasks.put(task, nowNanos);
    if (suspendedTasks.remove(task) != null) {
      Objects.requireNonNull(task.run).setSuspended(false);
    } else {
      getJob(task).startedTaskCount++;
      task.run = runStarter.apply(task);
      // The run may include further tasks, which then need no slot of their own.
      getJob(task)
          .waitingTasks
          .removeIf(other -> other.run != null && !suspendedTasks.containsKey(other));
    }
  }

  private JobShare getJob(Attempt task) {
    return jobs.computeIfAbsent(
        task.getId().getStage().getJobId(),
        _ -> new JobShare(Math.max(1, task.assignment.getJobWeight())));
  }
}
