package dev.keelson.master.leader;

import dev.keelson.master.raft.LeadershipLostException;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The one thread that calls the state machines of an epoch. Events must not block. */
final class EventLoop implements Executor {
  // Bounds the delay of timers and assignments while reports keep arriving.
  private static final int MAX_EVENTS_PER_ITERATION = 2000;

  private final long epoch;
  private final long startMillis = System.currentTimeMillis();
  private final long startNanos = System.nanoTime();
  private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
  private final Map<Thread, CompletableFuture<?>> pendingCalls = new ConcurrentHashMap<>();
  private final Thread thread;
  private volatile boolean started;
  private volatile boolean stopped;

  /** The caller invokes {@link #runEvents} on {@code thread}. */
  EventLoop(long epoch, Thread thread) {
    this.epoch = epoch;
    this.thread = thread;
  }

  /** Returns a monotonic time that started at the wall clock's. Thread-safe. */
  long getNowMillis() {
    return startMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Queues {@code event}. It never runs if the loop stops first. */
  @Override
  public void execute(Runnable event) {
    executeLazily(event);
    LockSupport.unpark(thread);
  }

  /**
   * Queues {@code event} for the next iteration without starting one, which costs a scheduler pass.
   */
  void executeLazily(Runnable event) {
    if (!stopped) {
      events.add(event);
    }
  }

  /** Blocks another thread until the loop has evaluated {@code query}, which must not throw. */
  <T> T call(Supplier<T> query) {
    return awaitResult(result -> result.complete(query.get()));
  }

  /** Blocks another thread until the future that the loop gives to {@code request} is completed. */
  <T> T awaitResult(Consumer<CompletableFuture<T>> request) {
    CompletableFuture<T> result = new CompletableFuture<>();
    pendingCalls.put(Thread.currentThread(), result);
    try {
      execute(() -> request.accept(result));
      if (stopped) {
        result.cancel(false);
      }
      return result.join();
    } catch (CancellationException _) {
      throw new LeadershipLostException(epoch);
    } finally {
      var _ = pendingCalls.remove(Thread.currentThread());
    }
  }

  /**
   * As {@link #call}, but returns nothing at once while the leader reads the inherited jobs, which
   * lasts as long as a storage outage. The operator must be able to see and cancel them meanwhile.
   */
  <T> Optional<T> tryCall(Supplier<T> query) {
    return started ? Optional.of(call(query)) : Optional.empty();
  }

  /**
   * Runs events until {@link #stop}. After each group of events it calls {@code iterationEnd},
   * which returns the longest time in milliseconds until its next call.
   */
  void runEvents(LongSupplier iterationEnd) {
    started = true;
    while (!stopped) {
      Runnable event;
      for (int eventCount = 0;
          eventCount < MAX_EVENTS_PER_ITERATION && (event = events.poll()) != null;
          eventCount++) {
        event.run();
      }
      long timeoutMillis = iterationEnd.getAsLong();
      if (events.isEmpty()) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
      }
    }
  }

  void stop() {
    stopped = true;
    pendingCalls.values().forEach(call -> call.cancel(false));
    LockSupport.unpark(thread);
  }
}
