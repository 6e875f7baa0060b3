package dev.keelson.master.leader;

import dev.keelson.columnar.MonitoredOperation;
import dev.keelson.master.raft.LeadershipLostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
public final class EventLoop implements Executor {
  // Bounds the delay of timers and assignments while reports keep arriving.
  private static final int MAX_EVENTS_PER_ITERATION = 2000;

  private final long epoch;
  private final LongSupplier clock;
  private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
  private final Map<Thread, CompletableFuture<?>> pendingCalls = new ConcurrentHashMap<>();
  private final Runnable wakeup;
  private final List<Runnable> delayedEvents = new ArrayList<>();

  /** The earliest deadline of the {@code delayedEvents}. */
  private long deadlineMillis = Long.MAX_VALUE;

  private volatile boolean started;
  private volatile boolean stopped;

  /** {@code wakeup} makes the loop's owner call {@link #runIteration} soon. */
  public EventLoop(long epoch, LongSupplier clock, Runnable wakeup) {
    this.epoch = epoch;
    this.clock = clock;
    this.wakeup = wakeup;
  }

  /** The caller invokes {@link #runEvents} on {@code thread}. */
  static EventLoop createForThread(long epoch, Thread thread) {
    long startMillis = System.currentTimeMillis();
    long startNanos = System.nanoTime();
    return new EventLoop(
        epoch,
        () -> startMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
        () -> LockSupport.unpark(thread));
  }

  /** Returns a monotonic time that started at the wall clock's. Thread-safe. */
  long getNowMillis() {
    return clock.getAsLong();
  }

  /** Queues {@code event}. It never runs if the loop stops first. */
  @Override
  public void execute(Runnable event) {
    executeLazily(event);
    wakeup.run();
  }

  /**
   * Queues {@code event} for the next iteration without starting one, which costs a scheduler pass.
   */
  public void executeLazily(Runnable event) {
    if (!stopped) {
      events.add(event);
    }
  }

  /**
   * Queues {@code event} after {@code maxDelay}, together with all other delayed events and in the
   * order of these calls. Only an iteration or a further call notices that the delay has elapsed.
   */
  void executeBatched(Runnable event, Duration maxDelay) {
    synchronized (delayedEvents) {
      delayedEvents.add(event);
      deadlineMillis = Math.min(deadlineMillis, getNowMillis() + maxDelay.toMillis());
    }
    if (queueDueEvents()) {
      wakeup.run();
    }
  }

  private boolean queueDueEvents() {
    synchronized (delayedEvents) {
      if (getNowMillis() < deadlineMillis) {
        return false;
      }
      delayedEvents.forEach(this::executeLazily);
      delayedEvents.clear();
      deadlineMillis = Long.MAX_VALUE;
      return true;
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
    try (var _ = MonitoredOperation.awaitOtherOperation()) {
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
   * As {@link #call}, but returns nothing at once while the leader reads the inherited stream jobs,
   * which lasts as long as a storage outage. The operator must be able to see and cancel them
   * meanwhile.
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
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(runIteration(iterationEnd)));
    }
  }

  /** Runs one group of events, and returns the longest time in milliseconds until the next call. */
  public long runIteration(LongSupplier iterationEnd) {
    var _ = queueDueEvents();
    Runnable event;
    for (int eventCount = 0;
        eventCount < MAX_EVENTS_PER_ITERATION && (event = events.poll()) != null;
        eventCount++) {
      event.run();
    }
    long timeoutMillis = iterationEnd.getAsLong();
    return events.isEmpty() ? timeoutMillis : 0;
  }

  /** Throws {@link LeadershipLostException} once the epoch has ended. Thread-safe. */
  void checkRunning() {
    if (stopped) {
      throw new LeadershipLostException(epoch);
    }
  }

  void stop() {
    stopped = true;
    pendingCalls.values().forEach(call -> call.cancel(false));
    wakeup.run();
  }
}
