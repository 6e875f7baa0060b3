package dev.keelson.worker.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operating system's priority of one thread, which {@link Thread#setPriority} does not change.
 * Only Linux has a nice value per thread, so this does nothing elsewhere. Thread-safe.
 */
final class ThreadPriority {
  private static final Logger logger = LoggerFactory.getLogger(ThreadPriority.class);
  private static final int PRIO_PROCESS = 0;
  private static final int NO_THREAD_ID = -1;

  private final int threadId = findCurrentThreadId();

  /** Refers to the calling thread. */
  ThreadPriority() {}

  static int findCurrentThreadId() {
    try {
      return Integer.parseInt(
          String.valueOf(Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName()));
    } catch (IOException | UnsupportedOperationException e) {
      return NO_THREAD_ID;
    }
  }

  /**
   * Adds to the nice value, for the rest of the thread's life. Each 3 about halve its CPU share.
   */
  void increaseNiceValue(int increment) {
    if (threadId == NO_THREAD_ID) {
      return;
    }
    try {
      MethodHandle getPriority =
          findFunction("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
      MethodHandle setPriority =
          findFunction(
              "setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
      int niceValue = (int) getPriority.invokeExact(PRIO_PROCESS, threadId);
      var _ = (int) setPriority.invokeExact(PRIO_PROCESS, threadId, niceValue + increment);
    } catch (Throwable e) {
      logger.warn("Cannot lower the priority of thread {}: {}", threadId, e.toString());
    }
  }

  private static MethodHandle findFunction(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
