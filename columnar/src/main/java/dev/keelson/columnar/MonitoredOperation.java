package dev.keelson.columnar;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Work that the cluster waits for. It consists of the tasks of {@link #prepareTask}, and those that
 * they start through {@link BackgroundThreads#startTask}. It advances while one of them has {@link
 * ThreadActivity} or is in {@link #awaitOtherOperation}. Thread-safe.
 */
public final class MonitoredOperation {
  private static final ThreadLocal<Member> CURRENT_MEMBER = new ThreadLocal<>();
  private static final int MAX_FRAME_COUNT = 24;

  /** The period in which a thread waits for another operation. */
  public interface Wait extends AutoCloseable {
    @Override
    void close();
  }

  /**
   * An operation that has stopped advancing.
   *
   * @param error has the code {@link ErrorCode#OPERATION_STALLED}
   * @param isInSystemCall whether a thread is blocked in a file system, and not inside the process
   */
  public record Stall(
      MonitoredOperation operation,
      KeelsonException error,
      boolean isInSystemCall,
      String threadStacks) {}

  private final class Member {
    final Thread thread = Thread.currentThread();
    final ThreadActivity activity = new ThreadActivity(thread);
    volatile boolean isAwaitingOtherOperation;

    MonitoredOperation getOperation() {
      return MonitoredOperation.this;
    }

    boolean pollProgress() {
      return activity.pollProgress(isAwaitingOtherOperation);
    }
  }

  private final Set<MonitoredOperation> runningOperations;
  private final String description;
  private final long timeoutMillis;
  private final Consumer<Stall> stallHandler;
  private final Set<Member> members = new LinkedHashSet<>();
  private int unstartedTaskCount;
  private long idleMillis;

  MonitoredOperation(
      Set<MonitoredOperation> runningOperations,
      String description,
      long timeoutMillis,
      Consumer<Stall> stallHandler) {
    this.runningOperations = runningOperations;
    this.description = description;
    this.timeoutMillis = timeoutMillis;
    this.stallHandler = stallHandler;
  }

  /**
   * Returns a task that runs {@code task} as a part of this operation. The caller must give it to a
   * thread at once, because the operation stalls if it never starts.
   */
  public synchronized Runnable prepareTask(Runnable task) {
    unstartedTaskCount++;
    runningOperations.add(this);
    return () -> runTask(task);
  }

  private void runTask(Runnable task) {
    Member member = new Member();
    addMember(member);
    CURRENT_MEMBER.set(member);
    try {
      task.run();
    } finally {
      CURRENT_MEMBER.remove();
      removeMember(member);
    }
  }

  /** Returns a task that belongs to the calling thread's operation, if there is one. */
  static Runnable inheritOperation(Runnable task) {
    Member member = CURRENT_MEMBER.get();
    return member == null ? task : member.getOperation().prepareTask(task);
  }

  /**
   * Exempts the calling thread while it waits for work that is itself monitored, so that only the
   * cause of a stall is replaced.
   */
  public static Wait awaitOtherOperation() {
    Member member = CURRENT_MEMBER.get();
    if (member == null || member.isAwaitingOtherOperation) {
      return () -> {};
    }
    member.isAwaitingOtherOperation = true;
    return () -> member.isAwaitingOtherOperation = false;
  }

  private synchronized void addMember(Member member) {
    unstartedTaskCount--;
    members.add(member);
  }

  private synchronized void removeMember(Member member) {
    members.remove(member);
    idleMillis = 0;
    if (hasEnded()) {
      runningOperations.remove(this);
    }
  }

  private boolean hasEnded() {
    return members.isEmpty() && unstartedTaskCount == 0;
  }

  String getDescription() {
    return description;
  }

  /** Returns whether the operation has stalled, and still does not advance. */
  synchronized boolean isHung() {
    return idleMillis > timeoutMillis;
  }

  /** Calls the handler once the timeout has passed. */
  void checkProgress(long elapsedMillis) {
    Stall stall;
    synchronized (this) {
      if (hasEnded() || members.stream().filter(Member::pollProgress).count() > 0) {
        idleMillis = 0;
        return;
      }
      boolean hadStalled = idleMillis >= timeoutMillis;
      idleMillis += elapsedMillis;
      if (hadStalled || idleMillis < timeoutMillis) {
        return;
      }
      stall = describeStall();
    }
    stallHandler.accept(stall);
  }

  /** Ends the waits of the operation's threads, as far as they are interruptible. */
  public synchronized void interruptThreads() {
    members.forEach(member -> member.thread.interrupt());
  }

  private Stall describeStall() {
    return new Stall(
        this,
        new KeelsonException(
            ErrorCode.OPERATION_STALLED,
            "%s has made no progress for %d ms".formatted(description, timeoutMillis)),
        members.stream().anyMatch(member -> member.activity.isInSystemCall()),
        members.stream().map(member -> formatStack(member.thread)).collect(Collectors.joining()));
  }

  private static String formatStack(Thread thread) {
    return Arrays.stream(thread.getStackTrace())
        .limit(MAX_FRAME_COUNT)
        .map(frame -> "\n\tat " + frame)
        .collect(Collectors.joining("", "\n\"" + thread.getName() + "\" " + thread.getState(), ""));
  }
}
