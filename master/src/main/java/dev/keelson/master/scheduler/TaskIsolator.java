package dev.keelson.master.scheduler;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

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

  private static final class Reservation {
    final ScheduledTask task;
    ScheduledWorker worker;
    long startMillis;
    long timeoutMillis = INITIAL_TIMEOUT_MILLIS;

    Reservation(ScheduledTask task, ScheduledWorker worker, long startMillis) {
      this.task = task;
      this.worker = worker;
      this.startMillis = startMillis;
    }

    void setWorker(ScheduledWorker target) {
      worker.isolatedTask = null;
      worker = target;
      target.isolatedTask = task;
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
    if (!worker.canRunTasks()
        || job.isRemoved
        || job.findStage(task.stage.key) == null
        || !task.needsAttempt()
        || (!task.canDownload() && task.findUnavailableInput() != null)) {
      worker.isolatedTask = null;
      job.isLineageStale = true;
      return true;
    }
    // Another crash of the same worker would not show whether the task or the worker is faulty.
    if (task.hasCrashedOn(worker)) {
      ScheduledWorker target =
          workers.findNextWorker(
              other -> !task.hasCrashedOn(other) && other.acceptsAttemptOf(task));
      if (target != null) {
        reservation.startMillis = nowMillis;
        reservation.setWorker(target);
        return tryEndReservation(reservation, nowMillis);
      }
      if (expectsOtherWorker(task)) {
        return false;
      }
    }
    if (worker.slotAttempts.isEmpty()) {
      taskStarter.accept(task, worker);
      return true;
    }
    if (nowMillis - reservation.startMillis > reservation.timeoutMillis) {
      moveReservation(reservation, nowMillis);
    }
    return false;
  }

  /**
   * Returns whether a worker that has not crashed with {@code task} is reserved for a task that
   * waits for no other worker. Reservations therefore cannot wait for each other in a cycle.
   */
  private boolean expectsOtherWorker(ScheduledTask task) {
    return workers.getUsableWorkers().stream()
        .anyMatch(
            other ->
                !task.hasCrashedOn(other)
                    && other.isolatedTask != null
                    && !other.isolatedTask.hasCrashedOn(other));
  }

  private void moveReservation(Reservation reservation, long nowMillis) {
    reservation.startMillis = nowMillis;
    ScheduledWorker target = workers.findWorkerFor(reservation.task);
    if (target != null) {
      reservation.setWorker(target);
      reservation.timeoutMillis *= 2;
    }
  }
}
