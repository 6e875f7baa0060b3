package dev.keelson.master.stall;

import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.columnar.MonitoredOperation;
import dev.keelson.columnar.StallMonitor;
import dev.keelson.master.raft.LeadershipLostException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Monitors the work of one epoch's leader. If a part of it hangs, the leader resigns, and its
 * successor repeats the work in a later epoch. Thread-safe.
 */
public final class LeaderOperations implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(LeaderOperations.class);

  private final StallMonitor monitor =
      new StallMonitor(
          StallMonitor.DEFAULT_TIMEOUT,
          stall ->
              logger.warn("{}; its threads:{}", stall.error().getMessage(), stall.threadStacks()));
  private final long epoch;
  private final int stallCount;
  private final Runnable resignation;

  /** {@code stallCount} is the number of this master's recent epochs that a stall has ended. */
  public LeaderOperations(long epoch, int stallCount, Runnable resignation) {
    this.epoch = epoch;
    this.stallCount = stallCount;
    this.resignation = resignation;
  }

  /** Returns a task that must then be run; see {@link MonitoredOperation#prepareTask}. */
  public Runnable prepareTask(String description, Runnable task) {
    return prepareTask(description, task, _ -> {});
  }

  /** As above. After a stall, {@code abandonment} gets the error for whoever waits for the task. */
  public Runnable prepareTask(
      String description, Runnable task, Consumer<RuntimeException> abandonment) {
    return monitor
        .createOperation(
            description,
            stallCount,
            stall -> {
              // A script can name a file system that hangs on every master, and no job may depose
              // the leader. Other checks cover the master's own disk and the cluster's storage.
              if (!stall.isInSystemCall()) {
                resignation.run();
                abandonment.accept(new LeadershipLostException(epoch));
                stall.operation().interruptThreads();
              }
            })
        .prepareTask(task);
  }

  /** Runs {@code request} on another thread, so that the caller can answer even if it hangs. */
  public <T> T callRequest(String description, Callable<T> request) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Runnable task =
        () -> {
          try {
            result.complete(request.call());
          } catch (Exception | Error e) {
            result.completeExceptionally(e);
          }
        };
    BackgroundThreads.startDetachedTask(
        "leader-request", prepareTask(description, task, result::completeExceptionally));
    return BackgroundThreads.getResult(result);
  }

  @Override
  public void close() {
    monitor.close();
  }
}
