package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.Assignment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Assigns ready tasks to workers. Jobs share slots by the {@link SharePolicy}, and recovery has a
 * budget. Tasks are assigned ahead of need, so that a worker fetches for several at once and never
 * waits for the leader; a worker that runs dry takes over tasks that are still queued elsewhere.
 */
final class Dispatcher {
  private static final double MAX_QUEUED_SECONDS = 4;

  private static final int MAX_QUEUE_DEPTH = 32;
  // A stage is assigned at once if each slot gets little time or many tasks.
  private static final double MAX_DIVIDED_SECONDS = 0.75;
  private static final int MIN_DIVIDED_TASKS_PER_SLOT = 32;
  private static final int MAX_DIVIDED_TASKS_PER_SLOT = 512;
  // A worker gets at most this multiple of the mean share because it holds the tasks' input.
  private static final double MAX_LOCAL_SHARE_FACTOR = 2;
  // It gets more if they take less than this time, besides that of fetching their input elsewhere.
  private static final double MAX_LOCAL_QUEUE_SECONDS = 0.1;

  private static final int TINY_PRIORITY = 0;
  private static final int FAIR_SHARE_PRIORITY = 1;
  static final int NORMAL_PRIORITY = 2;
  private static final int BACKUP_PRIORITY = 3;

  private final WorkerPool workers;
  private final AttemptTracker attempts;
  private final TaskIsolator isolator;

  // The state of one call of dispatchTasks.
  private final List<ScheduledJob> readyJobs = new ArrayList<>();
  private final Map<TaskQueue, Double> queueDepths = new HashMap<>();
  private RecoveryBudget recoveryBudget;
  private SharePolicy sharePolicy = new SharePolicy(List.of(), 0);
  private long nowMillis;
  // See hasSlack.
  private boolean allowsSlackTasks;
  private boolean hasDeferredSlackTasks;

  Dispatcher(WorkerPool workers, AttemptTracker attempts) {
    this.workers = workers;
    this.attempts = attempts;
    recoveryBudget = new RecoveryBudget(List.of(), workers, attempts);
    isolator =
        new TaskIsolator(
            workers,
            (task, worker) ->
                startTask(task, worker, task.getAttemptReason(), FAIR_SHARE_PRIORITY));
  }

  void dispatchTasks(Collection<ScheduledJob> jobs, long nowMillis) {
    this.nowMillis = nowMillis;
    readyJobs.clear();
    hasDeferredSlackTasks = false;
    queueDepths.clear();
    recoveryBudget = new RecoveryBudget(jobs, workers, attempts);
    sharePolicy = new SharePolicy(jobs, workers.getSlotCount());
    if (jobs.stream().anyMatch(SharePolicy::hasLimit)) {
      workers.getWorkers().stream()
          .filter(worker -> !worker.isAlive() && !worker.status.isLost())
          .forEach(sharePolicy::addSilentWorker);
    }
    for (ScheduledJob job : jobs) {
      if (!job.readyTasks.isEmpty() && !FailurePolicy.hasPostponedFailure(job)) {
        readyJobs.add(job);
      }
    }
    if (!readyJobs.isEmpty() && workers.getSlotCount() > 0) {
      for (ScheduledJob job : readyJobs) {
        job.readyTasks.listQueues().stream()
            .filter(this::isWorthDividing)
            .forEach(this::divideQueue);
      }
      List<ScheduledWorker> candidates = workers.listShortQueueWorkers();
      candidates.sort(ScheduledWorker.PREFERENCE_ORDER);
      fillIdleSlots(candidates, false);
      fillIdleSlots(candidates, true);
      for (ScheduledJob job : List.copyOf(readyJobs)) {
        startRecoveries(job);
        assignPriorityTasks(job);
      }
      candidates.forEach(this::fillQueue);
    }
    isolator.startIsolatedTasks(nowMillis);
    jobs.forEach(job -> job.vacatedWorkers.clear());
  }

  /**
   * Returns whether the last {@link #dispatchTasks} has left idle slots to {@link
   * #dispatchSlackTasks}.
   */
  boolean hasDeferredSlackTasks() {
    return hasDeferredSlackTasks;
  }

  /**
   * Fills the slots that are still idle after {@link #rebalanceQueues} with the tasks of stages
   * that have slack.
   */
  void dispatchSlackTasks() {
    if (hasDeferredSlackTasks) {
      allowsSlackTasks = true;
      fillIdleSlots(workers.listShortQueueWorkers(), false);
      fillIdleSlots(workers.listShortQueueWorkers(), true);
      allowsSlackTasks = false;
    }
  }

  boolean isAtGroupLimit(ScheduledJob job) {
    return sharePolicy.isAtLimit(job);
  }

  /** Returns whether reruns of {@code job} wait for the recovery budget. */
  boolean isRecoveryThrottled(ScheduledJob job) {
    return recoveryBudget.isThrottled(job);
  }

  /** Moves attempts that wait in a long queue to workers with idle slots. */
  void rebalanceQueues(NetworkCosts costs, long nowMillis) {
    this.nowMillis = nowMillis;
    List<ScheduledWorker> sources = new ArrayList<>();
    List<ScheduledWorker> targets = new ArrayList<>();
    for (ScheduledWorker worker : workers.getUsableWorkers()) {
      if (worker.slotAttempts.size() > worker.getSlotCount()) {
        sources.add(worker);
      } else if (worker.hasIdleSlot() && worker.acceptsTasks()) {
        targets.add(worker);
      }
    }
    if (sources.isEmpty() || targets.isEmpty()) {
      return;
    }
    targets.sort(ScheduledWorker.PREFERENCE_ORDER);
    Deque<ScheduledWorker> idleWorkers = new ArrayDeque<>(targets);
    PriorityQueue<ScheduledWorker> busyWorkers =
        new PriorityQueue<>(
            Comparator.comparingDouble(
                worker ->
                    -worker.speed.getSlowdown()
                        * worker.slotAttempts.size()
                        / worker.getSlotCount()));
    busyWorkers.addAll(sources);
    MovePolicy policy = new MovePolicy(costs, workers.getSlotCount(), nowMillis);
    while (!idleWorkers.isEmpty() && !busyWorkers.isEmpty()) {
      ScheduledWorker source = busyWorkers.remove();
      ScheduledWorker target = idleWorkers.getFirst();
      List<Attempt> movedAttempts = policy.selectAttempts(source, target);
      if (movedAttempts.isEmpty()) {
        continue;
      }
      idleWorkers.removeFirst();
      movedAttempts.forEach(moved -> moveAttempt(moved, target));
      if (target.hasIdleSlot()) {
        idleWorkers.addLast(target);
      }
      if (source.slotAttempts.size() > source.getSlotCount()) {
        busyWorkers.add(source);
      }
    }
  }

  private void moveAttempt(Attempt attempt, ScheduledWorker target) {
    attempts.cancelAttempt(attempt);
    attempt.task.formerWorker = attempt.worker;
    attempt.task.formerRegistrationNumber = attempt.worker.registrationNumber;
    startTask(attempt.task, target, attempt.reason, NORMAL_PRIORITY);
  }

  /**
   * Returns whether to assign all of a stage's tasks at once, so that each worker fetches their
   * input in one round of requests and needs no further assignment.
   */
  private boolean isWorthDividing(TaskQueue queue) {
    ScheduledStage stage = queue.stage;
    double tasksPerSlot = (double) queue.getSize() / workers.getSlotCount();
    return queue.reason == AttemptReason.FIRST_RUN
        && !stage.hasScans
        && !SharePolicy.hasLimit(stage.job)
        && !isTiny(stage)
        && 2 * queue.getSize() > stage.tasks.length
        && tasksPerSlot <= MAX_DIVIDED_TASKS_PER_SLOT
        && tasksPerSlot * stage.getMeanTaskSeconds() <= MAX_QUEUED_SECONDS
        && (tasksPerSlot >= MIN_DIVIDED_TASKS_PER_SLOT
            || (tasksPerSlot * stage.getMeanTaskSeconds() <= MAX_DIVIDED_SECONDS
                && stage.inputs.countSources() >= NetworkCosts.MIN_REQUEST_COUNT));
  }

  private void divideQueue(TaskQueue queue) {
    ScheduledStage stage = queue.stage;
    List<ScheduledWorker> candidates = new ArrayList<>(workers.getUsableWorkers());
    candidates.removeIf(worker -> !worker.acceptsTasksOf(stage));
    double maxLocalTasksPerSlot =
        Math.max(
            MAX_LOCAL_SHARE_FACTOR * queue.getSize() / workers.getSlotCount(),
            (MAX_LOCAL_QUEUE_SECONDS + stage.placement.getFetchSeconds())
                / stage.getMeanTaskSeconds());
    for (ScheduledWorker worker : candidates) {
      assignLocalTasks(
          queue, worker, (int) Math.ceil(maxLocalTasksPerSlot * worker.getSlotCount()));
    }
    List<ScheduledTask> tasks = candidates.isEmpty() ? List.of() : queue.removeUnplacedTasks();
    if (!tasks.isEmpty()) {
      Map<ScheduledWorker, List<ScheduledTask>> shares =
          TaskDivider.divideTasks(tasks, candidates, stage.placement.getMaxWorkerCount());
      shares.forEach((worker, share) -> share.forEach(task -> queue.addTask(task, worker, false)));
      shares.forEach((worker, share) -> assignLocalTasks(queue, worker, share.size()));
    }
  }

  private void assignLocalTasks(TaskQueue queue, ScheduledWorker worker, int maxCount) {
    for (int count = 0; count < maxCount && queue.countLocalTasks(worker) > 0; count++) {
      var _ = tryAssignTask(queue, worker, false, NORMAL_PRIORITY);
    }
  }

  /** Gives each worker with an idle slot one task in turn, until no slot or no task is left. */
  private void fillIdleSlots(List<ScheduledWorker> candidates, boolean allowsRemoteInput) {
    Deque<ScheduledWorker> remaining = new ArrayDeque<>(candidates);
    while (!remaining.isEmpty() && !readyJobs.isEmpty()) {
      ScheduledWorker worker = remaining.removeFirst();
      if (worker.hasIdleSlot() && assignNextTask(worker, allowsRemoteInput) != null) {
        remaining.addLast(worker);
      }
    }
  }

  private void fillQueue(ScheduledWorker worker) {
    int depth = 1;
    while (worker.slotAttempts.size() < (1 + depth) * worker.getSlotCount()) {
      TaskQueue queue = assignNextTask(worker, false);
      if (queue == null) {
        return;
      }
      depth = computeQueueDepth(queue, worker);
    }
  }

  /**
   * Returns how many tasks each slot should have waiting behind its running task. The remainder of
   * the division goes to the workers that finish first.
   */
  private int computeQueueDepth(TaskQueue queue, ScheduledWorker worker) {
    double maxDepth = MAX_QUEUED_SECONDS / Math.max(1e-3, queue.stage.getMeanTaskSeconds());
    double meanDepth =
        queueDepths.computeIfAbsent(queue, _ -> (queue.getSize() + 1.0) / workers.getSlotCount());
    double share = (1 + meanDepth) / worker.getSlowdown(queue.stage) - 1;
    return (int) Math.clamp(Math.min(share, maxDepth), 1, MAX_QUEUE_DEPTH);
  }

  /** Assigns a task of the job with the lowest weighted usage, and returns the task's queue. */
  private @Nullable TaskQueue assignNextTask(ScheduledWorker worker, boolean allowsRemoteInput) {
    readyJobs.removeIf(job -> job.readyTasks.isEmpty());
    if (!worker.acceptsTasks()) {
      return null;
    }
    readyJobs.sort(sharePolicy::compareClaims);
    for (ScheduledJob job : readyJobs) {
      for (TaskQueue queue : job.readyTasks.listQueues()) {
        boolean isBackup = queue.reason == AttemptReason.BACKUP;
        if (!isBackup && !allowsSlackTasks && hasSlack(queue.stage)) {
          hasDeferredSlackTasks |= worker.hasIdleSlot();
          continue;
        }
        if ((worker.hasIdleSlot() || !isBackup)
            && worker.acceptsTasksOf(queue.stage)
            && tryAssignTask(
                queue, worker, allowsRemoteInput, isBackup ? BACKUP_PRIORITY : NORMAL_PRIORITY)) {
          return queue;
        }
      }
    }
    return null;
  }

  /**
   * Returns whether {@code stage} should only fill the slots that the last tasks of a longer
   * sequence leave idle. Its queued tasks would delay the next stage of that sequence, and leave no
   * work for its end.
   */
  private static boolean hasSlack(ScheduledStage stage) {
    return !stage.isReadyLeaf
        && stage.getMeanTaskSeconds() > MAX_LOCAL_QUEUE_SECONDS
        && !stage.readsAhead
        && stage.job.stages.stream()
            .anyMatch(
                other ->
                    other.remainingDepth > stage.remainingDepth
                        && other.attemptCount > 0
                        && other.outstandingTaskCount > other.uploads.getCount());
  }

  /** Puts tiny stages, and the tasks of a job below its fair share, ahead of the queued tasks. */
  private void assignPriorityTasks(ScheduledJob job) {
    double fairShare = sharePolicy.getContestedSlotCount(job);
    double maxAttemptCount = sharePolicy.getGuaranteedAttemptCount(job);
    for (TaskQueue queue : job.readyTasks.listQueues()) {
      boolean isTiny = isTiny(queue.stage);
      while (queue.reason != AttemptReason.BACKUP
          && queue.getSize() > 0
          && (isTiny || job.slotAttemptCount < maxAttemptCount)) {
        ScheduledWorker worker = queue.findInputHolder();
        if (worker == null && !isTiny) {
          worker = job.vacatedWorkers.pollFirst();
        }
        if (worker == null || !worker.acceptsTasksOf(queue.stage)) {
          worker = workers.findNextWorker(other -> other.acceptsTasksOf(queue.stage));
        }
        int priority = job.slotAttemptCount < fairShare ? FAIR_SHARE_PRIORITY : NORMAL_PRIORITY;
        if (worker == null || !tryAssignTask(queue, worker, true, priority)) {
          break;
        }
      }
    }
  }

  /**
   * Puts one rerun per slot ahead of the queued tasks. The stages of a recovery are serial, so the
   * job's other tasks can use the slots that those stages leave idle.
   */
  private void startRecoveries(ScheduledJob job) {
    for (TaskQueue queue : job.readyTasks.listQueues()) {
      Predicate<ScheduledWorker> isAvailable =
          worker ->
              worker.acceptsTasksOf(queue.stage)
                  && worker.recoveryAttemptCount < worker.getSlotCount();
      while (queue.reason == AttemptReason.RECOVERY && queue.getSize() > 0) {
        ScheduledWorker worker = queue.findInputHolder();
        if (worker == null || !isAvailable.test(worker)) {
          worker = workers.findNextWorker(isAvailable);
        }
        if (worker == null || !tryAssignTask(queue, worker, true, FAIR_SHARE_PRIORITY)) {
          break;
        }
      }
    }
  }

  private boolean isTiny(ScheduledStage stage) {
    return stage.isTiny(workers.getSlotCount());
  }

  private boolean tryAssignTask(
      TaskQueue queue, ScheduledWorker worker, boolean allowsRemoteInput, int priority) {
    ScheduledJob job = queue.stage.job;
    // The previous task of the same pass may have reserved the worker.
    if (!worker.acceptsTasks()
        || sharePolicy.isAtLimit(queue)
        || (queue.reason != AttemptReason.FIRST_RUN && isRecoveryThrottled(job))) {
      return false;
    }
    ScheduledTask task =
        job.readyTasks.pollTask(queue, worker, allowsRemoteInput, new FinishEstimator(nowMillis));
    if (task == null) {
      return false;
    }
    ScheduledWorker target =
        worker.isSuitableFor(task)
            ? worker
            : Objects.requireNonNullElse(workers.findWorkerFor(task), worker);
    if (task.attempts.stream()
        .anyMatch(other -> other.isProducer() && other.worker.equals(target))) {
      return true;
    }
    if (task.requiresIsolation()) {
      // A reservation for a straggler's backup would keep a further worker from all other tasks.
      if (task.attempts.stream()
          .noneMatch(other -> other.isProducer() && other.worker.canRunTasks())) {
        isolator.reserveWorker(task, target, nowMillis);
      }
    } else {
      startTask(task, target, queue.reason, isTiny(queue.stage) ? TINY_PRIORITY : priority);
    }
    return true;
  }

  private void startTask(
      ScheduledTask task, ScheduledWorker worker, AttemptReason reason, int priority) {
    Assignment.Builder assignment =
        Assignment.newBuilder()
            .setKind(task.canDownload() ? Assignment.Kind.DOWNLOAD : Assignment.Kind.COMPUTE)
            .setPriority(priority)
            .setIsIsolated(task.equals(worker.isolatedTask));
    if (reason == AttemptReason.BACKUP) {
      task.stage.job.backupAttemptCount++;
    }

    task.stage.placement.addWorker(worker.index);
    task.stage.job.lastAssignmentMillis = nowMillis;
    sharePolicy.recordAssignment(task.stage.job);
    attempts.startAttempt(task, worker, reason, assignment, nowMillis);
  }
}
