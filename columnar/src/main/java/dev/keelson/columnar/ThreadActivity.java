package dev.keelson.columnar;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Samples whether a thread makes progress: it runs, or it waits for a server. Each client of a
 * server has its own timeout, and another node would have to wait just as long. See
 * journal/stalled-operations.md.
 */
public final class ThreadActivity {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int MAX_FRAME_COUNT = 12;
  private static final List<String> SOCKET_CLASS_PREFIXES =
      List.of("java.net.Socket", "sun.nio.ch.SelectorImpl");

  /**
   * Kafka's clients, pgJDBC's login and the JDK's HTTP client use their sockets on other threads.
   */
  private static final List<String> CLIENT_CLASS_PREFIXES =
      List.of("org.apache.kafka.", "org.postgresql.Driver", "jdk.internal.net.http.");

  private final long threadId;
  private long lastUsage = -1;

  public ThreadActivity(Thread thread) {
    threadId = thread.threadId();
  }

  /** Returns whether the thread has made progress since the last call. Not thread-safe. */
  public boolean pollProgress() {
    return pollProgress(false);
  }

  /** With {@code allowsWait}, a wait for another thread counts as progress too. */
  boolean pollProgress(boolean allowsWait) {
    // Some kernels count CPU time only in ticks, and a short step usually allocates.
    long usage = THREADS.getThreadCpuTime(threadId) + THREADS.getThreadAllocatedBytes(threadId);
    if (usage != lastUsage) {
      lastUsage = usage;
      return true;
    }
    // Only a request for stack frames stops the other threads.
    if (allowsWait && isWaiting(THREADS.getThreadInfo(threadId))) {
      return true;
    }
    ThreadInfo thread = THREADS.getThreadInfo(threadId, MAX_FRAME_COUNT);
    return isAwaitingServer(thread) || isAwaitingServer(findLockOwner(thread));
  }

  /**
   * Returns whether the thread, or its lock's owner, is in the operating system, as during a file's
   * read.
   */
  boolean isInSystemCall() {
    ThreadInfo thread = THREADS.getThreadInfo(threadId);
    return isInNativeCode(thread) || isInNativeCode(findLockOwner(thread));
  }

  private static @Nullable ThreadInfo findLockOwner(@Nullable ThreadInfo thread) {
    return thread == null || thread.getLockOwnerId() <= 0
        ? null
        : THREADS.getThreadInfo(thread.getLockOwnerId(), MAX_FRAME_COUNT);
  }

  private static boolean isAwaitingServer(@Nullable ThreadInfo thread) {
    return thread != null
        && ((isWaiting(thread) && hasFrame(thread, CLIENT_CLASS_PREFIXES))
            || (isInNativeCode(thread) && hasFrame(thread, SOCKET_CLASS_PREFIXES)));
  }

  private static boolean isWaiting(@Nullable ThreadInfo thread) {
    return thread != null
        && !thread.isSuspended()
        && (thread.getThreadState() == Thread.State.WAITING
            || thread.getThreadState() == Thread.State.TIMED_WAITING);
  }

  private static boolean isInNativeCode(@Nullable ThreadInfo thread) {
    return thread != null && !thread.isSuspended() && thread.isInNative();
  }

  private static boolean hasFrame(ThreadInfo thread, List<String> classPrefixes) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> classPrefixes.stream().anyMatch(frame.getClassName()::startsWith));
  }
}
