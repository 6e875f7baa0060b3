package dev.keelson.worker.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets the operating system's priority of a thread, which {@link Thread#setPriority} does not. */
final class ThreadPriority {
  private static final Logger logger = LoggerFactory.getLogger(ThreadPriority.class);

  /** Gives a thread about a tenth of the CPU time of a competing thread of normal priority. */
  private static final int NICE_INCREMENT = 10;

  private ThreadPriority() {}

  /**
   * Lowers the priority of the calling thread for the rest of its life. Only Linux has a nice value
   * per thread, so this does nothing elsewhere.
   */
  static void lowerCurrentThread() {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return;
    }
    try {
      Linker linker = Linker.nativeLinker();
      MethodHandle nice =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("nice"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT));
      var _ = (int) nice.invokeExact(NICE_INCREMENT);
    } catch (Throwable e) {
      logger.warn(
          "Cannot lower the priority of thread {}: {}",
          Thread.currentThread().getName(),
          e.toString());
    }
  }
}
