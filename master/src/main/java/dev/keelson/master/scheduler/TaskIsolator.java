package dev.keelson.master.scheduler;

import dev.keelson.columnar.Backoff;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reserves a worker for each task that must run alone, and starts the task once that worker has
 * finished its queue.
 *
 * <p>Invariant: a worker is reserved for at most one task. A task with a reservation is in no
 * queue, so giving the reservation up makes its job's lineage stale.
 */
final class TaskIsolator {
  // The timeout doubles with each move, so it eventually exceeds the run time of ordinary tasks.
  private static final long INITIAL_TIMEOUT_MILLIS = 10_000;

  /** The wait for another worker, after which a task returns to an idle one that it has crashed. */
  private static final Backoff RETURN_BACKOFF = new Backoff(30_000, 480_000);

  /** After this many crashes on its returns, a task runs beside the tasks of another worker. */
  private static final int MAX_RETURN_COUNT = 2;

  private static final class Reservation {
    final ScheduledTask task;
    final long returnMillis;
    // Null while the workers that the task can use are reserved for other tasks.
    @Nullable ScheduledWorker worker;
    long startMillis;
    long timeoutMillis = INITIAL_TIMEOUT_MILLIS;

    Reservation(ScheduledTask task, ScheduledWorker worker, long startMillis) {
      this.task = task;
      this.worker = worker;
      this.startMillis = startMillis;
      returnMillis =
          startMillis
              + RETURN_BACKOFF.getDelayMillis(
                  task.failures == null ? 0 : task.failures.inconclusiveCrashCount);
    }

    void setWorker(@Nullable ScheduledWorker target) {
      if (worker != null) {
        worker.isolatedTask = null;
      }
      worker = target;
      if (target != null) {
        target.isolatedTask = task;
      }
    }
  }

  private final WorkerPool workers;
  private final BiConsumer<ScheduledTask, ScheduledWorker> taskStarter;
  private final Map<ScheduledTask, Reservation> reservations = new LinkedHashMap<>();

  TaskIsolator(WorkerPool workers, BiConsumer<ScheduledTask, ScheduledWorker> taskStarter) {
    this.workers = workers;
    this.taskStarter = taskStarter;
  }

  /** Reserves {@code worker}, which accepts tasks, unless {@code task} has a reservation. */
  void reserveWorker(ScheduledTask task, ScheduledWorker worker, long nowMillis) {
    if (reservations.putIfAbsent(task, new Reservation(task, worker, nowMillis)) == null) {
      worker.isolatedTask = task;
    }
  }

  void startIsolatedTasks(long nowMillis) {
    reservations.values().removeIf(reservation -> tryEndReservation(reservation, nowMillis));
  }

  private boolean tryEndReservation(Reservation reservation, long nowMillis) {
    ScheduledTask task = reservation.task;
    ScheduledWorker worker = reservation.worker;
    ScheduledJob job = task.stage.job;
    if ((worker != null && !worker.canRunTasks())
        || job.isRemoved
        || job.findStage(task.stage.key) == null
        || !task.needsAttempt()
        || (!task.canDownload() && task.findUnavailableInput() != null)) {
      cancelReservation(reservation);
      return true;
    }
    // Another crash of the same worker would not show whether the task or the worker is faulty.
    // That worker runs other tasks while this one waits.
    boolean avoidsCrashedWorkers = workers.hasUncrashedWorker(task);
    if (worker == null || (avoidsCrashedWorkers && task.hasCrashedOn(worker))) {
      worker = findWorker(task, avoidsCrashedWorkers);
      reservation.startMillis = nowMillis;
      reservation.setWorker(worker);
    }
    if (nowMillis >= reservation.returnMillis
        && (worker == null || !worker.slotAttempts.isEmpty())) {
      if (worker != null && worker.hasIdleSlot() && needsSharedAttempt(task, worker)) {
        reservation.setWorker(null);
        taskStarter.accept(task, worker);
        return true;
      }
      ScheduledWorker idleWorker =
          workers.findNextWorker(
              other -> other.slotAttempts.isEmpty() && other.acceptsAttemptOf(task));
      if (idleWorker != null) {
        worker = idleWorker;
        reservation.setWorker(worker);
      }
    }
    if (worker == null) {
      if (workers.getUsableWorkers().stream().anyMatch(other -> other.isolatedTask != null)) {
        return false;
      }
      cancelReservation(reservation);
      return true;
    }
    if (worker.slotAttempts.isEmpty()) {
      taskStarter.accept(task, worker);
      return true;
    }
    if (nowMillis - reservation.startMillis > reservation.timeoutMillis) {
      ScheduledWorker target = findWorker(task, avoidsCrashedWorkers);
      if (target != null) {
        reservation.setWorker(target);
        reservation.startMillis = nowMillis;
        reservation.timeoutMillis *= 2;
      }
    }
    return false;
  }

  /**
   * Such an attempt cannot fail the job, but shows whether the task also crashes {@code worker}.
   */
  private static boolean needsSharedAttempt(ScheduledTask task, ScheduledWorker worker) {
    return task.failures != null
        && task.failures.inconclusiveCrashCount >= MAX_RETURN_COUNT
        && !task.hasCrashedOn(worker)
        && !FailurePolicy.hasCrashedEnoughWorkers(task);
  }

  private static void cancelReservation(Reservation reservation) {
    reservation.setWorker(null);
    reservation.task.stage.job.isLineageStale = true;
  }

  private @Nullable ScheduledWorker findWorker(ScheduledTask task, boolean avoidsCrashedWorkers) {
    ScheduledWorker worker = workers.findWorkerFor(task);
    return worker != null && avoidsCrashedWorkers && task.hasCrashedOn(worker)
        ? workers.findNextWorker(other -> !task.hasCrashedOn(other) && other.acceptsAttemptOf(task))
        : worker;
  }
}
