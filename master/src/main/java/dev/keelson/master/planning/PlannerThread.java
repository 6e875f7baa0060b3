package dev.keelson.master.planning;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.keelson.columnar.Cancellation;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** A thread with a deep stack. It is reused, because starting one costs as much as a small plan. */
final class PlannerThread extends Thread implements Cancellation.SupervisedThread {
  // The planner recurses over the nesting of a script, which the lexer and ExpansionLimit bound.
  // Only the pages that a script touches are resident.
  private static final long STACK_BYTES = 128 << 20;
  private static final int MAX_IDLE_COUNT = 16;
  private static final BlockingQueue<PlannerThread> IDLE_THREADS =
      new ArrayBlockingQueue<>(MAX_IDLE_COUNT);

  private record Task(Runnable body, Runnable pause) {}

  private static final Task EXIT = new Task(() -> {}, () -> {});

  private final BlockingQueue<Task> tasks = new LinkedBlockingQueue<>();
  private Task currentTask = EXIT;

  private PlannerThread() {
    super(null, null, "planner", STACK_BYTES, false);
    setName("planner-" + threadId());
    setDaemon(true);
  }

  /** Returns an idle thread. The caller must release or retire it. */
  static PlannerThread acquireThread() {
    PlannerThread thread = IDLE_THREADS.poll();
    if (thread == null) {
      thread = new PlannerThread();
      thread.start();
    }
    return thread;
  }

  /** {@code pause} runs whenever {@code body} polls for its cancellation. */
  void startTask(Runnable body, Runnable pause) {
    tasks.add(new Task(body, pause));
  }

  /** Allows reuse. The thread's task must have ended without an interrupt. */
  void releaseThread() {
    if (!IDLE_THREADS.offer(this)) {
      retireThread();
    }
  }

  /** Ends the thread after its task, which frees its stack. */
  void retireThread() {
    tasks.add(EXIT);
  }

  @Override
  public void run() {
    while (!(currentTask = Uninterruptibles.takeUninterruptibly(tasks)).equals(EXIT)) {
      currentTask.body().run();
      currentTask = EXIT;
    }
  }

  @Override
  public void waitForSupervisor() {
    currentTask.pause().run();
  }
}
