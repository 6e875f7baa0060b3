package dev.keelson.worker.batch;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Decides which attempts run. Resource groups and their jobs share the slots' time: a free slot
 * goes to the job with the best claim, and a task that has run for a time slice is suspended in
 * favor of such a job. See journal/resource-groups.md. A suspended task keeps its state. Belongs to
 * the event loop, and has no clock.
 */
final class SlotPool {
  static final Duration TIME_SLICE = Duration.ofMillis(100);

  /** Whatever its weight, a task runs this often, so that its open connections do not time out. */
  private static final Duration MAX_SUSPENSION = Duration.ofSeconds(5);

  /** The limit instead of that for a task that has only started to read ahead. */
  private static final Duration MAX_READ_AHEAD_WAIT = Duration.ofSeconds(20);

  /** Suspended tasks may outnumber the slots by this much. Each has a thread and buffers. */
  private static final int EXTRA_SUSPENDED_TASK_COUNT = 16;

  /** Bounds the upload buffers of the tasks that have yielded their slots. */
  private static final int MAX_YIELDED_TASKS_PER_SLOT = 3;

  private static final int MAX_COPY_COUNT = 2;

  /**
   * A job with this many times the share of another suspends its tasks after the short time slice.
   */
  private static final int DOMINANT_SHARE_FACTOR = 8;

  private static final Duration SHORT_TIME_SLICE = Duration.ofMillis(5);

  /** A job with a share of this many slots starts tasks however many are suspended. */
  private static final double MIN_EXEMPT_SLOT_SHARE = 0.25;

  private static final double MIN_MEMORY_WEIGHT = 0.25;

  private final int slotCount;
  private final Function<Attempt, RunHandle> runStarter;
  private final Map<String, JobShare> jobs = new LinkedHashMap<>();

  // The started tasks, with the time at which each entered its state, the oldest first.
  private final Map<Attempt, Long> runningTasks = new LinkedHashMap<>();
  private final Map<Attempt, Long> suspendedTasks = new LinkedHashMap<>();
  private final Set<Attempt> yieldedTasks = new HashSet<>();
  // Those of `suspendedTasks` that have not had a slot yet.
  private final Set<Attempt> readAheadTasks = new HashSet<>();
  private List<JobShare> runnableJobs = List.of();
  private int copyCount;
  private long nowNanos;

  SlotPool(int slotCount, Function<Attempt, RunHandle> runStarter) {
    this.slotCount = slotCount;
    this.runStarter = runStarter;
  }

  int getRunningTaskCount() {
    return runningTasks.size();
  }

  /** Returns a view of the ids of the jobs with tasks that have started or wait for a slot. */
  Set<String> getJobIds() {
    return jobs.keySet();
  }

  int getSuspendedTaskCount() {
    return suspendedTasks.size() - readAheadTasks.size();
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
    updateShares();
    serveJobs(
        job -> runningTasks.size() < slotCount && (isResuming(job) || allowsFurtherTask(job)));
    startTinyTasks(queue);
    serveJobs(this::trySuspendTaskFor);
    if (jobs.size() == 1 && getSuspendedTaskCount() == 0) {
      jobs.values().forEach(this::startReadAhead);
    }
  }

  /**
   * Starts the next scan of each slot as a suspended task. It requests its first data and stops at
   * its first batch, so the storage is busy while the slot's current task ends.
   */
  private void startReadAhead(JobShare job) {
    for (Attempt task : Iterables.limit(job.waitingTasks, slotCount)) {
      if (task.run == null && !task.benefitsFromReadAhead) {
        return;
      }
      if (task.run == null) {
        job.startedTaskCount++;
        suspendedTasks.put(task, nowNanos);
        readAheadTasks.add(task);
        task.run = runStarter.apply(task);
        task.run.setSuspended(true);
      }
    }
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
      JobShare job =
          Collections.min(
              candidates,
              Comparator.comparing((JobShare other) -> !isOverdue(other))
                  .thenComparing(JobShare.CLAIM_ORDER));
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
    readAheadTasks.remove(attempt);
    yieldedTasks.remove(attempt);
    attempt.awaitsStorage = false;
    getJob(attempt).startedTaskCount--;
  }

  /**
   * The time that a job could not use, because it had no task or could not start one, is no debt of
   * the others.
   */
  private void chargeJobs(long timeNanos) {
    double elapsedNanos = (double) (timeNanos - nowNanos);
    nowNanos = timeNanos;
    runningTasks.keySet().forEach(task -> getJob(task).addCredit(-elapsedNanos));
    double minDebtNanos = Double.POSITIVE_INFINITY;
    for (JobShare job : runnableJobs) {
      job.addCredit(job.share * runningTasks.size() * elapsedNanos);
      if (!job.waitingTasks.isEmpty()) {
        minDebtNanos = Math.min(minDebtNanos, Math.max(0, job.getRelativeDebt()));
      }
    }
    for (JobShare job : runnableJobs) {
      job.forgiveDebt(minDebtNanos);
    }
  }

  /** A group's share goes to those of its jobs that can run. */
  private void updateShares() {
    JobShare.divideShares(
        jobs.values(),
        (job, share) -> {
          job.nominalShare = share;
          job.share = share;
        });
    runnableJobs =
        jobs.values().stream()
            .filter(job -> job.startedTaskCount > 0 || allowsFurtherTask(job))
            .toList();
    JobShare.divideShares(runnableJobs, (job, share) -> job.share = share);
  }

  /**
   * Returns the memory of a task by job id, relative to that of a task of the job with the most.
   */
  Map<String, Double> getMemoryWeights() {
    if (jobs.size() < 2) {
      return Map.of();
    }
    ToDoubleFunction<JobShare> taskShare =
        job -> Math.min(1, job.nominalShare * slotCount / Math.max(1, job.startedTaskCount));
    double maxTaskShare = jobs.values().stream().mapToDouble(taskShare).max().orElseThrow();
    return Map.copyOf(
        Maps.transformValues(
            jobs, job -> Math.max(MIN_MEMORY_WEIGHT, taskShare.applyAsDouble(job) / maxTaskShare)));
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

  private boolean isResuming(JobShare waitingJob) {
    return suspendedTasks.containsKey(waitingJob.waitingTasks.getFirst());
  }

  private boolean isOverdue(JobShare waitingJob) {
    Attempt task = waitingJob.waitingTasks.getFirst();
    return nowNanos - suspendedTasks.getOrDefault(task, nowNanos)
        > (readAheadTasks.contains(task) ? MAX_READ_AHEAD_WAIT : MAX_SUSPENSION).toNanos();
  }

  private boolean canPreempt(JobShare waitingJob, JobShare runningJob, long runNanos) {
    if (waitingJob.isEligible() && waitingJob.share >= DOMINANT_SHARE_FACTOR * runningJob.share) {
      return runNanos >= SHORT_TIME_SLICE.toNanos();
    }
    if (runNanos < TIME_SLICE.toNanos()) {
      return false;
    }
    // A job's own tasks take turns too, because one may wait for a join table that another builds.
    return waitingJob.equals(runningJob)
        ? isResuming(waitingJob)
            && (!readAheadTasks.contains(waitingJob.waitingTasks.getFirst())
                || isOverdue(waitingJob))
        : isOverdue(waitingJob)
            || runningJob.getRelativeDebt() >= Math.max(0, waitingJob.getRelativeDebt());
  }

  private boolean trySuspendTaskFor(JobShare job) {
    if (!isResuming(job) && !canStartExtraTask(job)) {
      return false;
    }
    Optional<Attempt> preemptedTask =
        runningTasks.entrySet().stream()
            .filter(entry -> canPreempt(job, getJob(entry.getKey()), nowNanos - entry.getValue()))
            .map(Map.Entry::getKey)
            .max(Comparator.comparingDouble(task -> getJob(task).getRelativeDebt()));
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
    // The tolerance keeps a share of exactly N slots from being rounded up to N + 1 tasks.
    return job.startedTaskCount < slotCount * job.nominalShare * (1 - 1e-9)
        && allowsFurtherTask(job);
  }

  /** Each exempt job starts at most its share of extra tasks, so the total stays bounded. */
  private boolean allowsFurtherTask(JobShare job) {
    return suspendedTasks.size() < slotCount + EXTRA_SUSPENDED_TASK_COUNT
        || (slotCount * job.nominalShare >= MIN_EXEMPT_SLOT_SHARE
            && job.startedTaskCount < slotCount * job.nominalShare);
  }

  private void runTask(Attempt task) {
    runningTasks.put(task, nowNanos);
    if (suspendedTasks.remove(task) != null) {
      readAheadTasks.remove(task);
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
        task.getId().getStage().getJobId(), _ -> new JobShare(task.assignment));
  }
}
